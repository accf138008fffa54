package relay

import (
	"sync/atomic"
	"testing"
)

type testIntroducer struct {
	introduction  []byte
	receivedBytes atomic.Int64
}

func (i *testIntroducer) NeedsIntroduction() bool { return i.introduction == nil }
func (i *testIntroducer) GetIntroduction() []byte { return i.introduction }
func (i *testIntroducer) ReceiveIntroduction(data []byte, _ bool) {
	i.receivedBytes.Store(int64(len(data)))
}

// A membership proof has the 244 bytes of each voter in each epoch.
func TestRemovedReplicaOfALargeClusterReceivesItsIntroduction(t *testing.T) {
	const voterCount, epochCount = 200, 700
	c := newTestCluster(t, 2)
	removed, member := &testIntroducer{}, &testIntroducer{introduction: make([]byte, 244*voterCount*epochCount)}
	c.configs[0].Introducer, c.configs[1].Introducer, c.configs[1].Peers = removed, member, nil
	silentAddress := listen(t, "127.0.0.1:0").Addr().String()
	for id := uint32(2); id < voterCount; id++ {
		_, publicKey := deriveKey(byte(id))
		c.configs[0].Peers = append(c.configs[0].Peers, Peer{ID: id, Address: silentAddress, PublicKey: publicKey})
	}
	c.start(0, 1)
	c.waitUntil("the introduction arrives", func() bool { return removed.receivedBytes.Load() == int64(len(member.introduction)) })
}
