package operations

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A copy of the cluster's directory during the wait has the files that a kill would leave.
func TestRestoreThatIsKilledAfterItsCopiesChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 4})
	backupPath, killed := f.takeBackup(), t.TempDir()
	f.Kill()
	f.removeData(0, 1, 2, 3)
	requireNoError(t, os.Mkdir(f.Replicas[2].DataDirectory(), 0o700)) // As an emptied mount point.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	progress := waitCanceler{func() {
		requireNoError(t, os.CopyFS(killed, os.DirFS(f.Directory)))
		cancel()
	}}
	if _, _, err := cluster.Restore(ctx, cluster.RestoreOptions{Directory: f.Directory, BackupPath: backupPath, Progress: progress}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error of the restore is %v, expected %v", err, context.Canceled)
	}
	requireStagedStateCount(t, f.Directory, 0)
	requireStagedStateCount(t, killed, len(f.Replicas))
	for _, directory := range []string{f.Directory, killed} {
		for index := range f.Replicas {
			replicaDirectory := cluster.ReplicaDirectory(directory, index)
			if roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName)); err != nil || roster.RestoreHeight != 0 {
				t.Errorf("the roster in %s is %+v with error %v, expected no restore height", replicaDirectory, roster, err)
			}
			if _, err := os.Stat(checkpoint.GetPaths(replicaDirectory).Data); (err == nil) != (index == 2) {
				t.Errorf("the stat of the data directory in %s has error %v, expected only replica 2 to have one", replicaDirectory, err)
			}
		}
	}
	mustRunCommand(t, "restore", "--dir", killed, backupPath)
	requireStagedStateCount(t, killed, 0)
}

func requireStagedStateCount(t *testing.T, directory string, expected int) {
	t.Helper()
	var staged []string
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if strings.Contains(path, ".proofjoin-temporary-") && filepath.Base(path) == "state" {
			staged = append(staged, path)
		}
		return err
	}))
	if len(staged) != expected {
		t.Errorf("the staged states are %q, expected %d", staged, expected)
	}
}

func TestRestoreKeepsDataThatWasMovedBackDuringItsWait(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	backupPath, data := f.takeBackup(), f.Replicas[0].DataDirectory()
	f.Kill()
	requireNoError(t, os.Rename(data, data+".old"))
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now.Add(time.Second)))
		progress := waitCanceler{func() { requireNoError(t, errors.Join(os.RemoveAll(data), os.Rename(data+".old", data))) }}
		_, _, err := cluster.Restore(t.Context(), cluster.RestoreOptions{Directory: f.Directory, BackupPath: backupPath, Progress: progress})
		if err == nil || !strings.Contains(err.Error(), "is not empty") {
			t.Errorf("the error of the restore is %v, expected that %s is not empty", err, data)
		}
	})
	mustRunCommand(t, "check", "--dir", f.Directory)
}
