package operations

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestNewVoterFetchesTheEndOfTheEpochFromTheReplacedVoter(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 2} {
		t.Run(strconv.Itoa(voterCount), func(t *testing.T) {
			t.Parallel()
			created := clustertest.Init(t, cluster.InitOptions{Replicas: voterCount, NonVoting: 1})
			remaining := []int{1, 2}[:voterCount]
			// The delay keeps the remaining replicas from storing the transition before their crash.
			for _, index := range remaining {
				requireNoError(t, created.Replicas[index].SetFaults(config.Faults{TransitionDelay: time.Hour}))
			}
			if voterCount == 1 {
				requireNoError(t, created.Replicas[0].SetFaults(rulesVersion3Faults))
			}
			clustertest.StartAll(t, created)
			f := newFixture(t, created, proofjoin.Options{})
			if voterCount == 1 {
				requireNoError(t, f.recordPromotion(1, new(uint32(0))))
			} else {
				command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), f.getMemberArguments("replace", "0", "2")...)
				requireNoError(t, command.Start())
				t.Cleanup(func() { _ = command.Wait() }) // The crash may fail it.
			}
			f.waitForStatus(0, "has certified the end of its epoch", func(status api.Status) bool { return status.Epoch == 1 })
			for _, index := range remaining {
				f.Replicas[index].Kill()
				requireNoError(t, f.Replicas[index].SetFaults(config.Faults{}))
				// A power loss can take the last second of certificates.
				requireNoError(t, os.Remove(checkpoint.GetPaths(f.Replicas[index].Directory).Certificates))
			}
			f.startReplicas(remaining...)
			f.requireAcknowledged(remaining...)
		})
	}
}

// withShortLogs returns the options of a cluster in which a short absence takes a state sync.
func withShortLogs() cluster.InitOptions {
	options := withFrequentCheckpoints()
	options.Settings.LogRetention = config.Duration(time.Second)
	return options
}

// replaceWithNewMember adds and starts a replica, which then replaces voter.
func (f *fixture) replaceWithNewMember(voter int) {
	f.t.Helper()
	added := f.addMember()
	requireNoError(f.t, f.Replicas[added].Start())
	f.t.Cleanup(f.Replicas[added].Kill)
	f.waitForStatus(added, "serves", func(status api.Status) bool { return status.State == api.Serving })
	mustRunCommand(f.t, f.getMemberArguments("replace", strconv.Itoa(voter), strconv.Itoa(added))...)
	f.waitUntilKeyIsErased(voter)
	f.Replicas[voter].Kill()
}

func TestVoterThatMissedReplacementsReturns(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		options        cluster.InitOptions
		replaced, dead []int
		losesDisk      bool
	}{
		"two, with an empty disk":           {cluster.InitOptions{}, []int{2, 3}, nil, true},
		"one, and the quorum needs it":      {withShortLogs(), []int{2}, []int{3}, false},
		"all of its peers, with its log":    {cluster.InitOptions{}, []int{1, 2, 3}, nil, false},
		"all of its peers, with empty disk": {cluster.InitOptions{}, []int{1, 2, 3}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, scenario.options)
			f.mustWriteProfiles(10)
			f.Replicas[0].Kill()
			for _, voter := range scenario.replaced {
				f.replaceWithNewMember(voter)
			}
			for _, index := range scenario.dead {
				seen := f.waitForStatus(1, "answers", func(api.Status) bool { return true })
				f.waitForStatus(1, "has truncated its log", func(status api.Status) bool { return status.CheckpointHeight > seen.CommittedHeight+12 })
				f.Replicas[index].Kill()
			}
			if scenario.losesDisk {
				f.removeData(0)
			}
			f.startReplicas(0)
			f.client, f.key = clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{f.getEndpoint(0)}})
			f.session = f.client.NewSession()
			f.requireAcknowledged(0)
		})
	}
}

func TestRemovedVoterErasesItsKeyAfterMissingLaterEpochs(t *testing.T) {
	t.Parallel()
	for name, restartsPeers := range map[string]bool{"while its peers accept it": false, "while its peers refuse it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{NonVoting: 2})
			f.Replicas[0].Kill()
			mustRunCommand(t, f.getMemberArguments("replace", "0", "4")...)
			mustRunCommand(t, f.getMemberArguments("replace", "1", "5")...)
			if restartsPeers {
				// At its start, a replica disconnects the members that earlier changes have removed.
				f.waitUntilKeyIsErased(1)
				f.Kill()
				f.startReplicas(2, 3, 4, 5)
			}
			requireNoError(t, f.Replicas[0].Start())
			f.waitUntilKeyIsErased(0)
		})
	}
}
