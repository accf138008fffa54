package operations

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// startDisconnected starts a replica that listens on a port that its peers do not know, and dials only its own admin port.
func (f *fixture) startDisconnected(index int) {
	process := f.Replicas[index]
	settings := loadConfig(f.t, process)
	settings.PeerListen, settings.Peers = "127.0.0.1:0", slices.Repeat([]string{settings.AdminListen}, len(f.Replicas))
	requireNoError(f.t, settings.Save(process.Directory))
	requireNoError(f.t, process.Start())
	f.waitForStatus(index, "has opened its checkpoint", func(status api.Status) bool { return status.CheckpointHeight > 0 })
}

func TestBackupDoesNotUseADisconnectedReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	stale := f.Replicas[0]
	f.requireAcknowledged(0)
	requireNoError(t, stale.Stop())
	f.mustWriteProfiles(10)
	connected := loadConfig(t, stale)
	f.startDisconnected(0)

	stalePath := filepath.Join(t.TempDir(), "stale")
	requireCommandError(t, "--allow-loss", "backup", "--dir", stale.Directory, stalePath)
	if _, err := os.Stat(stalePath); err == nil {
		t.Errorf("%s exists, expected no file after a failed backup", stalePath)
	}
	mustRunCommand(t, "backup", "--dir", stale.Directory, "--allow-loss", stalePath)

	// A survivor that is restarted without a quorum serves no root, and still has the newest.
	f.requireAcknowledged(1)
	requireNoError(t, f.Replicas[1].Stop())
	f.Replicas[2].Kill()
	f.Replicas[3].Kill()
	requireNoError(t, errors.Join(stale.Stop(), f.Replicas[1].Start(), stale.Start()))
	for index := range 2 {
		f.waitForStatus(index, "has opened its checkpoint", func(status api.Status) bool { return status.CheckpointHeight > 0 })
	}
	requireCommandError(t, "--allow-loss", "backup", "--dir", stale.Directory, stalePath+"-again")

	// Either of two restarted voters may have an old disk.
	requireNoError(t, errors.Join(stale.Stop(), connected.Save(stale.Directory), stale.Start()))
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireCommandError(t, "2 of the 4 voters confirm that they have no later write, expected at least 3", "backup", "--dir", f.Replicas[1].Directory, backupPath)
	mustRunCommand(t, "backup", "--allow-loss", "--dir", f.Directory, backupPath)
	f.Kill()
	f.removeData(0, 1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}

func TestHalfOfTheVotersConfirmABackupIfTheyHaveNotRestarted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(10)
	f.waitUntilWritesAreCommitted(0)
	f.waitUntilWritesAreCommitted(1)
	f.Replicas[2].Kill()
	f.Replicas[3].Kill()
	header, err := cluster.Backup(t.Context(), cluster.BackupOptions{Directory: f.Directory, Path: filepath.Join(t.TempDir(), "backup")})
	if err != nil || header.Height < f.session.Height() {
		t.Errorf("the backup has height %d and the error %v, expected at least %d", header.Height, err, f.session.Height())
	}
}

func TestBackupOfAStaleReplicaThatReachesNoMemberIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.requireAcknowledged(0)
	requireNoError(t, f.Replicas[0].Stop())
	f.mustWriteProfiles(10)
	f.Kill()
	f.startDisconnected(0)
	requireCommandError(t, "1 of the 4 voters confirm", "backup", "--dir", f.Replicas[0].Directory, filepath.Join(t.TempDir(), "backup"))
	requireCommandError(t, "1 of the 4 voters confirm", "archive", "snapshot", "--dir", f.Replicas[0].Directory, t.TempDir())
}

func TestBackupRightAfterTheLossOfTheQuorumHasTheLastWriteOrIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.requireAcknowledged(0)
	requireNoError(t, f.Replicas[0].Stop())
	f.mustWriteProfiles(1)
	f.Replicas[2].Kill()
	f.Replicas[3].Kill()
	requireNoError(t, f.Replicas[0].Start())
	f.waitForStatus(0, "can supply a backup", func(status api.Status) bool { return status.BackupHeight > 0 })
	header, err := cluster.Backup(t.Context(), cluster.BackupOptions{Directory: f.Replicas[0].Directory, Path: filepath.Join(t.TempDir(), "backup")})
	if err == nil && header.Height < f.session.Height() {
		t.Errorf("the backup has height %d, expected at least %d", header.Height, f.session.Height())
	} else if err != nil {
		requireContains(t, err.Error(), "--allow-loss")
	}
}

func TestBackupIsRefusedBelowAnOutgoingVoter(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	incoming := f.Replicas[1]
	f.requireAcknowledged(1)
	mustRunCommand(t, "backup", "--dir", incoming.Directory, filepath.Join(t.TempDir(), "checkpoint"))
	requireNoError(t, incoming.Stop())
	f.mustWriteProfiles(10)
	requireNoError(t, f.loadRosterWithReplacements(1).Save(incoming.Directory))
	f.startDisconnected(1)
	requireCommandError(t, "0 of the 1 voters confirm", "backup", "--dir", incoming.Directory, filepath.Join(t.TempDir(), "backup"))
}

func TestFalseStatusCannotFailABackup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.Replicas[0].Kill()
	listener, err := net.Listen("tcp", loadConfig(t, f.Replicas[0]).ClientListen)
	requireNoError(t, err)
	falseStatus := api.Status{ClusterID: f.loadManifest().ClusterID.String(), CertifiedHeight: 1 << 60, BackupHeight: 1 << 60}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(falseStatus)
	})}}
	server.Start()
	defer server.Close()
	mustRunCommand(t, "backup", "--dir", f.Replicas[1].Directory, filepath.Join(t.TempDir(), "backup"))
}
