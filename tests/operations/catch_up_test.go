package operations

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// missWrites kills a replica other than 0, and certifies 50 writes and 5 s of blocks without it. Its replay would then take 100 s.
func (f *fixture) missWrites(index int) {
	f.Replicas[index].Kill()
	for range 50 {
		f.mustWriteProfiles(1)
	}
	requireNoError(f.t, f.Replicas[index].SetFaults(config.Faults{WriteCost: 2 * time.Second}))
	f.waitForStatus(0, "is 5 s ahead", func(status api.Status) bool { return status.CertifiedHeight > f.session.Height()+20 })
}

func (f *fixture) requireSyncOfMissedWrites(index int) {
	requireNoError(f.t, f.Replicas[index].Start())
	f.waitForStatus(index, "serves the writes", func(status api.Status) bool { return status.CertifiedHeight > f.session.Height() })
	requireContains(f.t, f.Replicas[index].ReadLogTail(), "in place of the replay", "state sync finished")
	requireNoError(f.t, f.Replicas[index].SetFaults(config.Faults{}))
	f.requireAcknowledged(index)
}

// No certificate forms without replica 1.
func TestVoterThatTheQuorumNeedsSyncsInPlaceOfTheReplay(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.missWrites(1)
	f.Replicas[2].Kill()
	f.requireSyncOfMissedWrites(1)
}

// Every new certificate is of an epoch that replica 1 reaches only at the end of its replay.
func TestVoterThatMissedAnEpochSyncsInPlaceOfTheReplay(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{NonVoting: 1})
	f.missWrites(1)
	mustRunCommand(t, f.getMemberArguments("replace", "2", "4")...)
	f.requireSyncOfMissedWrites(1)
}
