package relay

import (
	"sync/atomic"
	"testing"
	"time"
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

// A replica that keeps dialing must not get every exchange that introductionInterval allows.
func TestRefusedDialersShareTheIntroductions(t *testing.T) {
	c := newTestCluster(t, 3)
	first, second := &testIntroducer{}, &testIntroducer{}
	c.configs[0].Introducer, c.configs[0].Peers = &testIntroducer{introduction: []byte("members")}, nil
	c.configs[1].Introducer, c.configs[2].Introducer = first, second
	c.start(0, 1)
	c.waitUntil("the first dialer has its introduction", func() bool { return first.receivedBytes.Load() > 0 })
	time.Sleep(incompatibleRedialDelay / 2)
	c.start(2)
	for deadline := time.Now().Add(time.Minute); second.receivedBytes.Load() == 0; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the second dialer has no introduction after 60 s")
		}
		for _, dialer := range c.networks[1:] {
			dialer.Send(Message{To: 0, Channel: ChannelConsensus, Payload: []byte("request")})
		}
	}
}
