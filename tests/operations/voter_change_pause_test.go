package operations

import (
	"os"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// After the crash, only members.json has the ends of the epochs, and no voter of the first is left.
func TestVoterChangesNeedNoCheckpoint(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 2, NonVoting: 2})
	for _, process := range created.Replicas {
		requireNoError(t, process.SetFaults(config.Faults{CheckpointDelay: time.Hour}))
	}
	clustertest.StartAll(t, created)
	f := newFixture(t, created, proofjoin.Options{})
	mustRunCommand(t, f.getMemberArguments("replace", "0", "2")...)
	mustRunCommand(t, f.getMemberArguments("replace", "1", "3")...)
	f.mustWriteProfiles(1)

	f.Kill()
	for _, process := range f.Replicas[2:] {
		requireNoError(t, os.Remove(checkpoint.GetPaths(process.Directory).Certificates))
	}
	f.startReplicas(2, 3)
	f.requireAcknowledged(2, 3)
	f.waitForStatus(2, "has replayed both epochs without a checkpoint", func(status api.Status) bool { return status.Epoch == 2 && status.CheckpointHeight == 0 })
}
