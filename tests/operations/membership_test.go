package operations

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// getMemberArguments returns the command line of a `member` subcommand.
func (f *fixture) getMemberArguments(arguments ...string) []string {
	return slices.Concat([]string{"member"}, arguments, []string{"--cluster", f.ManifestPath(), "--key", f.AdminKeyPath()})
}

// addMember adds a replica without starting it, and returns its index.
func (f *fixture) addMember() int {
	index := len(f.Replicas)
	directory := cluster.ReplicaDirectory(f.Directory, index)
	requireContains(f.t, mustRunCommand(f.t, f.getMemberArguments("add", "--dir", directory, "--memory", "512MiB")...), "replica "+strconv.Itoa(index))
	f.Replicas = append(f.Replicas, cluster.NewProcess(directory, cluster.StartOptions{Executable: clustertest.GetExecutable(f.t)}))
	return index
}

// startReplicas starts some replicas and waits until they vote.
func (f *fixture) startReplicas(indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		requireNoError(f.t, f.Replicas[index].Start())
	}
	for _, index := range indexes {
		f.waitUntilVoting(index)
	}
}

func TestReplaceNeverChangesTheVoterCount(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{NonVoting: 2})
	stopLoad := f.startLoad()
	leader := f.findLeader()
	dead, kept := (leader+1)%4, (leader+2)%4
	requireCommandError(t, "cannot replace replica 5", f.getMemberArguments("replace", "5", "4")...)
	f.Replicas[dead].Kill()
	requireContains(t, mustRunCommand(t, f.getMemberArguments("replace", strconv.Itoa(dead), "4")...), "quorum is 3")
	mustRunCommand(t, f.getMemberArguments("replace", strconv.Itoa(leader), "5")...)
	// Each replacement took one epoch, so no signer set had five voters.
	f.waitForStatus(kept, "is in epoch 2", func(status api.Status) bool { return status.Epoch == 2 && status.VoterCount == 4 })
	f.waitUntilKeyIsErased(leader)
	stopLoad()

	// Both new voters are needed for a quorum.
	f.Kill()
	f.startReplicas(kept, 4, 5)
	f.requireAcknowledged(4, 5)
}

func TestSurvivorsRecoverFromACrashJustAfterARemoval(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		options   cluster.InitOptions
		dead      []int
		survivors []int
		quorum    string
	}{
		"2 to 1":                     {cluster.InitOptions{Replicas: 2}, nil, []int{1}, "1"},
		"3 to 2":                     {cluster.InitOptions{Replicas: 3, Quorum: 3}, nil, []int{1, 2}, "2"},
		"5 to 4 with one voter dead": {cluster.InitOptions{Replicas: 5, Quorum: 4}, []int{4}, []int{1, 2, 3}, "3"},
	} {
		for _, isCrashAtErasure := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/at the erasure=%t", name, isCrashAtErasure), func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, scenario.options)
				for _, index := range scenario.dead {
					f.Replicas[index].Kill()
				}
				// Unsaved writes make the checkpoint of the transition slow, except where a backup has saved them.
				for range 10 {
					f.mustWriteProfiles(1000)
				}
				mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, filepath.Join(t.TempDir(), "backup"))
				command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), f.getMemberArguments("remove", "0", "--quorum", scenario.quorum)...)
				requireNoError(t, command.Start())
				if isCrashAtErasure {
					f.waitUntilKeyIsErased(0)
					defer command.Wait() //nolint:errcheck // The crash may fail it.
				} else {
					requireNoError(t, command.Wait())
				}
				f.Kill()
				f.startReplicas(scenario.survivors...)
				f.requireAcknowledged(1)
			})
		}
	}
}

func TestRemovedVoterKeepsItsKeyUntilTheNewVotersHaveACertificate(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	// The old quorum is 0, 1 and 2. The new one needs replica 3.
	f.Replicas[3].Kill()
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), f.getMemberArguments("remove", "0", "--force", "--quorum", "3")...)
	requireNoError(t, command.Start())
	defer command.Wait() //nolint:errcheck // The restart may fail it.
	f.waitForStatus(0, "has stored the end of its epoch", func(status api.Status) bool {
		return status.Epoch == 1 && status.CheckpointHeight == status.CertifiedHeight
	})
	requireNoError(t, errors.Join(f.Replicas[0].Stop(), f.Replicas[0].Start()))
	f.waitForStatus(0, "runs again", func(status api.Status) bool { return status.Role == "removed" && status.CheckpointHeight > 0 })
	_, err := membership.LoadKeys(f.Replicas[0].Directory)
	requireNoError(t, err)
	f.startReplicas(3)
	f.waitUntilKeyIsErased(0)
}

// waitUntilKeyIsErased polls often, so that the caller can crash the cluster at that moment.
func (f *fixture) waitUntilKeyIsErased(index int) {
	f.t.Helper()
	path := filepath.Join(f.Replicas[index].Directory, membership.KeyFileName)
	for deadline := time.Now().Add(clustertest.ReadyTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return
		}
	}
	f.t.Fatalf("%s still exists after %s", path, clustertest.ReadyTimeout)
}

func TestPromotingAndRemovingAVoterUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(500)
	stopLoad := f.startLoad()

	added := f.addMember()
	requireCommandError(t, "replica 4 is not serving", f.getMemberArguments("promote", "4", "--quorum", "4")...)
	clustertest.StartAll(t, f.Cluster)
	f.waitForStatus(added, "is a non-voter", func(status api.Status) bool { return status.Role == "non-voter" && status.Epoch == 0 })
	requireContains(t, mustRunCommand(t, f.getMemberArguments("promote", "4", "--quorum", "4")...), "quorum is 4")
	f.waitUntilVoting(added)

	leader := int(*f.waitForStatus(added, "knows the leader", func(status api.Status) bool { return status.Leader != nil }).Leader)
	removed := min(leader, 3)
	requireContains(t, mustRunCommand(t, f.getMemberArguments("remove", strconv.Itoa(removed))...), "quorum is 3")
	f.waitForStatus(added, "is in epoch 2", func(status api.Status) bool { return status.Epoch == 2 && status.VoterCount == 4 })
	requireCommandError(t, `cannot change from "removed"`, f.getMemberArguments("promote", strconv.Itoa(removed))...)

	// The new voter is now needed for a quorum.
	f.Replicas[removed].Kill()
	stopped := (removed + 1) % 4
	f.Replicas[stopped].Kill()
	f.mustWriteProfiles(10)
	stopLoad()
	// The clients of requireAcknowledged hold only the first cluster.json.
	f.requireAcknowledged(added)
	if report := mustRunCommand(t, "status", "--cluster", f.ManifestPath()); !strings.Contains(report, f.getEndpoint(added)) || strings.Contains(report, f.getEndpoint(removed)) {
		t.Errorf("status should list the added replica and not the removed one:\n%s", report)
	}

	// A replica with an empty disk follows the epochs from its genesis voters.
	requireNoError(t, errors.Join(os.RemoveAll(f.Replicas[stopped].DataDirectory()), f.Replicas[stopped].Start()))
	f.waitUntilVoting(stopped)
	f.requireAcknowledged(stopped)
}

func TestClusterDirectoryIgnoresAReplicaThatWasRemovedWhileDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Directory, backupPath)
	f.Replicas[0].Kill()
	mustRunCommand(t, f.getMemberArguments("remove", "0", "--quorum", "3")...)
	requireNoError(t, f.Stop())

	up := startClusterUp(t, f.Directory)
	requireNoError(t, errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait()))
	// The roster of replica 0 has no change, and would restore the first epoch.
	f.removeData(0, 1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	f.startReplicas(1, 2, 3)
	f.waitForStatus(1, "is in epoch 1", func(status api.Status) bool { return status.Epoch == 1 && status.VoterCount == 3 })
	if _, err := os.Stat(f.Replicas[0].DataDirectory()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the removed replica was restored: %v", err)
	}
}

func TestRemovedReplicaErasesItsKeys(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	mustRunCommand(t, f.getMemberArguments("remove", "1", "--quorum", "1")...)
	f.waitUntilKeyIsErased(1)
	f.waitForStatus(1, "has stopped", func(status api.Status) bool { return status.State == api.Stopped })
	adminURL, err := f.Replicas[0].AdminURL()
	requireNoError(t, err)
	clustertest.WaitUntil(t, "the removed replica is disconnected", func() error {
		if metrics := sendRequest(t, http.MethodGet, adminURL+"/metrics", nil); !strings.Contains(string(metrics.body), "\nproofjoin_peer_connections 0\n") {
			return errors.New("a connection is open")
		}
		return nil
	})
	requireNoError(t, f.Replicas[1].Stop())
	requireCommandError(t, "removed from the cluster", "serve", "--dir", f.Replicas[1].Directory)
	f.requireAcknowledged(0)
}

func TestReplicaThatMissedAnEpochCatchesUp(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{NonVoting: 2})
	f.requireAcknowledged(4, 5)
	f.Replicas[5].Kill()
	mustRunCommand(t, f.getMemberArguments("promote", "4", "--quorum", "4")...)
	f.mustWriteProfiles(10)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(5)
	f.Kill()
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 4, 5)
}

func TestOddVoterCountNeedsAnExplicitQuorum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{NonVoting: 1})
	requireCommandError(t, "5 voters need an explicit quorum", f.getMemberArguments("promote", "4")...)
	requireCommandError(t, "3 voters need an explicit quorum", f.getMemberArguments("remove", "3")...)
	requireContains(t, mustRunCommand(t, f.getMemberArguments("remove", "3", "--quorum", "2")...), "quorum is 2")
	requireContains(t, mustRunCommand(t, f.getMemberArguments("remove", "4")...), "quorum is 2") // It is no voter.
	for _, index := range []int{2, 3, 4} {
		f.Replicas[index].Kill()
	}
	f.requireAcknowledged(0, 1)
}

func TestOnlyAnAdminChangesMembers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	key, keyPath := proofjoin.GenerateKey("user"), filepath.Join(t.TempDir(), "user.key")
	_, err := f.session.Write(t.Context(), f.key, proofjoin.CreateAccount(proofjoin.Account{Owner: "user", Keys: []proofjoin.PublicKey{key.PublicKey()}}))
	requireNoError(t, errors.Join(err, key.Save(keyPath)))
	requireCommandError(t, "permission", "member", "remove", "1", "--cluster", f.ManifestPath(), "--key", keyPath)
	requireCommandError(t, "replica 7 does not exist", f.getMemberArguments("remove", "7")...)
	requireCommandError(t, "voter", f.getMemberArguments("remove", "0")...)
}

func TestKeysGeneratedOnEachHost(t *testing.T) {
	t.Parallel()
	hostDirectories, directory := []string{t.TempDir(), t.TempDir()}, t.TempDir()
	var identities []string
	for _, host := range hostDirectories {
		mustRunCommand(t, "cluster", "keygen", "--dir", host)
		identities = append(identities, filepath.Join(host, membership.IdentityFileName))
	}
	requireCommandError(t, "already exists", "cluster", "keygen", "--dir", hostDirectories[0])
	mustRunCommand(t, "cluster", "init", "--dir", directory, "--replicas", "2", "--memory", "256MiB", "--identities", strings.Join(identities, ","))
	if keys, _ := filepath.Glob(filepath.Join(directory, "*", membership.KeyFileName)); len(keys) > 0 {
		t.Fatalf("cluster init wrote the keys %v", keys)
	}
	running := &cluster.Cluster{Directory: directory}
	t.Cleanup(running.Kill)
	for index, host := range hostDirectories {
		requireNoError(t, os.CopyFS(host, os.DirFS(cluster.ReplicaDirectory(directory, index))))
		running.Replicas = append(running.Replicas, cluster.NewProcess(host, cluster.StartOptions{Executable: clustertest.GetExecutable(t)}))
	}
	clustertest.StartAll(t, running)
	newFixture(t, running, proofjoin.Options{}).requireAcknowledged(0, 1)
}
