package operations

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestNewVoterFetchesTheEndOfTheEpochFromTheReplacedVoter(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	// The delay keeps replica 1 from storing the transition before its crash.
	f.Replicas[1].Kill()
	requireNoError(t, f.Replicas[1].SetFaults(config.Faults{TransitionDelay: time.Hour}))
	clustertest.StartAll(t, f.Cluster)
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), f.getMemberArguments("replace", "0", "1")...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The crash may fail it.
	f.waitForStatus(0, "has certified the end of its epoch", func(status api.Status) bool { return status.Epoch == 1 })
	f.Replicas[1].Kill()
	requireNoError(t, f.Replicas[1].SetFaults(config.Faults{}))
	// A power loss can take the last second of certificates.
	requireNoError(t, os.Remove(checkpoint.GetPaths(f.Replicas[1].Directory).Certificates))
	f.startReplicas(1)
	f.requireAcknowledged(1)
}
