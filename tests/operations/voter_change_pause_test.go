package operations

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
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

// No block of a new epoch executes until members.json is durable. TransitionDelay stands for a slow disk.
func TestKnownIssueVoterChangeWaitsForTheRosterFile(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"fast disk": 0, "slow disk": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			created := clustertest.Init(t, cluster.InitOptions{Replicas: 2, NonVoting: 1})
			for _, newVoter := range created.Replicas[1:] {
				requireNoError(t, newVoter.SetFaults(config.Faults{TransitionDelay: delay}))
			}
			clustertest.StartAll(t, created)
			f := newFixture(t, created, proofjoin.Options{})
			command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), f.getMemberArguments("replace", "0", "2")...)
			requireNoError(t, command.Start())
			t.Cleanup(func() { _ = command.Wait() }) // The end of the test may kill it.
			f.waitForStatus(0, "has certified the end of its epoch", func(status api.Status) bool { return status.Epoch == 1 })

			client, key := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: 4 * time.Second})
			writeProfile := func() error {
				_, err := client.NewSession().Write(t.Context(), key, social.PutProfile("ada", "Ada", ""))
				return err
			}
			if delay == 0 {
				clustertest.WaitUntil(t, "a write succeeds in the new epoch", writeProfile)
			} else if err := writeProfile(); !errors.Is(err, proofjoin.ErrUnavailable) && !errors.Is(err, proofjoin.ErrStaleRoot) {
				t.Errorf("the write has error %v, expected ErrUnavailable or ErrStaleRoot while the known issue exists", err)
			}
		})
	}
}

// The new voters certify nothing, so the removed one keeps running with its key.
func TestRemovedVoterRefusesRequestsOnceItsEpochHasEnded(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 2, NonVoting: 1})
	for _, newVoter := range created.Replicas[1:] {
		requireNoError(t, newVoter.SetFaults(config.Faults{TransitionDelay: time.Hour}))
	}
	clustertest.StartAll(t, created)
	f := newFixture(t, created, proofjoin.Options{})
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), f.getMemberArguments("replace", "0", "2")...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test may kill it.
	f.waitForStatus(0, "is draining", func(status api.Status) bool { return status.State == api.Draining && status.Epoch == 1 })
	if result := sendRequest(t, http.MethodGet, f.getEndpoint(0)+api.ReadyPath+"?"+api.AllowStaleParameter, nil); result.statusCode != http.StatusServiceUnavailable {
		t.Errorf("the readiness of the removed voter is %+v, expected no root to serve", result)
	}
}
