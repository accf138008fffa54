package operations

import (
	"os"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// startWithCheckpointedWrites returns a cluster whose checkpoints hold every acknowledged write.
func startWithCheckpointedWrites(t *testing.T) *fixture {
	f := startFixture(t, withFrequentCheckpoints())
	f.mustWriteProfiles(200)
	for index := range f.Replicas {
		f.waitForStatus(index, "has a checkpoint of the write", func(status api.Status) bool { return status.CheckpointHeight >= f.session.Height() })
	}
	return f
}

// No certificate can form before the third replica has a state, and no replica serves before that.
func TestStateSyncCompletesAQuorumAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	f := startWithCheckpointedWrites(t)
	f.Kill()
	requireNoError(t, os.RemoveAll(checkpoint.GetPaths(f.Replicas[2].Directory).State))
	for _, process := range f.Replicas[:3] {
		requireNoError(t, process.Start())
	}
	f.waitForStatus(2, "serves", func(status api.Status) bool { return status.State == api.Serving })
	f.mustWriteProfiles(10)
	f.requireAcknowledged(0, 1, 2)
}

func TestRestartedSurvivorCanBeBackedUpWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := startWithCheckpointedWrites(t)
	f.Kill()
	requireNoError(t, f.Replicas[0].Start())
	f.waitForStatus(0, "has opened its state", func(status api.Status) bool { return status.CheckpointHeight > 0 })
	path := f.backUpSoleSurvivor()
	f.Kill()
	f.removeData(0, 1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 1, 2, 3)
}
