package operations

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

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

func TestReplacingAVoterUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(500)
	stopLoad := f.startLoad()

	added := f.addMember()
	requireCommandError(t, "replica 4 is not serving", f.getMemberArguments("promote", "4")...)
	clustertest.StartAll(t, f.Cluster)
	f.waitForStatus(added, "is a non-voter", func(status api.Status) bool { return status.Role == "non-voter" && status.Epoch == 0 })
	requireContains(t, mustRunCommand(t, f.getMemberArguments("promote", "4")...), "quorum is 4")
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
	mustRunCommand(t, f.getMemberArguments("remove", "0")...)
	requireNoError(t, f.Stop())

	up := startClusterUp(t, f.Directory)
	requireNoError(t, errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait()))
	// The roster of replica 0 has no change, and would admit the backup.
	for _, process := range f.Replicas {
		requireNoError(t, os.RemoveAll(process.DataDirectory()))
	}
	requireCommandError(t, "the backup has 0 membership changes", "restore", "--dir", f.Directory, backupPath)
}

func TestRemovedReplicaErasesItsKeys(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	mustRunCommand(t, f.getMemberArguments("remove", "1")...)
	clustertest.WaitUntil(t, "the key file is erased", func() error {
		if _, err := os.Stat(filepath.Join(f.Replicas[1].Directory, membership.KeyFileName)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(errors.New("the file exists"), err)
		}
		return nil
	})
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
	mustRunCommand(t, f.getMemberArguments("promote", "4")...)
	f.mustWriteProfiles(10)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(5)
	f.Kill()
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 4, 5)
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
