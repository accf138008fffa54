package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestBackupDoesNotUseADisconnectedReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	stale := f.Replicas[0]
	f.requireAcknowledged(0)
	requireNoError(t, stale.Stop())
	f.mustWriteProfiles(10)
	// Replica 0 listens on a port that its peers do not know, and dials only its own admin port.
	connected, disconnected := loadConfig(t, stale), loadConfig(t, stale)
	disconnected.PeerListen, disconnected.Peers = "127.0.0.1:0", slices.Repeat([]string{connected.AdminListen}, len(f.Replicas))
	requireNoError(t, disconnected.Save(stale.Directory))
	requireNoError(t, stale.Start())
	f.waitForStatus(0, "has opened its checkpoint", func(status api.Status) bool { return status.CheckpointHeight > 0 })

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

	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0, 1, 2, 3)
	requireNoError(t, connected.Save(stale.Directory))
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}
