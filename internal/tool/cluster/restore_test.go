package cluster_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

// restoreFixture is a stopped cluster of two replicas, whose data has been moved to data.old, and its backup.
type restoreFixture struct {
	*cluster.Cluster
	t          *testing.T
	backupPath string
}

func newRestoreFixture(t *testing.T) *restoreFixture {
	f := &restoreFixture{clustertest.Start(t, cluster.InitOptions{Replicas: 2}), t, filepath.Join(t.TempDir(), "backup")}
	_, err := cluster.Backup(t.Context(), cluster.BackupOptions{Directory: f.Directory, Path: f.backupPath})
	requireSuccess(t, err)
	f.Kill()
	for _, process := range f.Replicas {
		requireSuccess(t, os.Rename(process.DataDirectory(), process.DataDirectory()+".old"))
	}
	return f
}

// isVisibleChange is false for an operation before and after which a kill leaves the same files.
func isVisibleChange(operation errorfs.Op) bool {
	_, err := os.Lstat(operation.Path)
	switch operation.Kind {
	case errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll:
		return err == nil
	case errorfs.OpMkdirAll, errorfs.OpCreate:
		return err != nil
	default:
		return false
	}
}

// restoreUntil stops a restore before the first visible change for which shouldStop is true, and reports whether there was one.
func (f *restoreFixture) restoreUntil(directory string, shouldStop func(errorfs.Op) bool) bool {
	var isStopped atomic.Bool
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStopped.Load() || isVisibleChange(operation) && shouldStop(operation) {
			isStopped.Store(true)
			return errorfs.ErrInjected
		}
		return nil
	}))
	_, _, err := cluster.RestoreBackup(f.t.Context(), cluster.RestoreOptions{Directory: directory, BackupPath: f.backupPath, SkipsExpiryWait: true}, fileSystem)
	if !isStopped.Load() {
		requireSuccess(f.t, err)
	}
	return isStopped.Load()
}

func (f *restoreFixture) restore(directory string, height uint64) error {
	_, _, err := cluster.Restore(f.t.Context(), cluster.RestoreOptions{Directory: directory, BackupPath: f.backupPath, Height: height, SkipsExpiryWait: true})
	return err
}

// requireRestored checks that both replicas have the same restore, at height unless that is 0, and none of its temporary files.
func (f *restoreFixture) requireRestored(directory string, height uint64) {
	t := f.t
	t.Helper()
	var output strings.Builder
	requireSuccess(t, cluster.Check(t.Context(), directory, &output, io.Discard))
	if count := strings.Count(output.String(), "every synced record"); count != len(f.Replicas) {
		t.Fatalf("%d replicas have a log, expected %d", count, len(f.Replicas))
	}
	var digest []byte
	for index, process := range f.Replicas {
		replicaDirectory := cluster.ReplicaDirectory(directory, index)
		roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
		requireSuccess(t, err)
		if roster.RestoreHeight == 0 || height != 0 && roster.RestoreHeight != height || index > 0 && !bytes.Equal(roster.RestoreDigest, digest) {
			t.Fatalf("replica %d has the restore %d %x, expected %d %x", index, roster.RestoreHeight, roster.RestoreDigest, height, digest)
		}
		height, digest = roster.RestoreHeight, roster.RestoreDigest
		original, err := os.ReadFile(filepath.Join(process.Directory, membership.RosterFileName))
		requireSuccess(t, err)
		if kept, err := os.ReadFile(filepath.Join(replicaDirectory, checkpoint.GetPreviousRosterName(height))); !bytes.Equal(kept, original) {
			t.Fatalf("the copy of the roster is %s with error %v, expected %s", kept, err, original)
		}
	}
	requireSuccess(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (strings.HasPrefix(entry.Name(), ".proofjoin-temporary-") || strings.HasPrefix(entry.Name(), "state.") || strings.HasPrefix(entry.Name(), "log.")) {
			return errors.New(path + " remains")
		}
		return err
	}))
}

func TestRestoreThatStopsAtAnyOperationIsFinishedAtTheSameHeight(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t)
	for _, process := range f.Replicas {
		requireSuccess(t, os.RemoveAll(process.DataDirectory()+".old"))
	}
	for stopIndex := int64(0); ; stopIndex++ {
		directory := t.TempDir()
		requireSuccess(t, os.CopyFS(directory, os.DirFS(f.Directory)))
		var operationCount atomic.Int64
		if !f.restoreUntil(directory, func(errorfs.Op) bool { return operationCount.Add(1) > stopIndex }) {
			if stopIndex == 0 {
				t.Fatal("the restore has no operation to stop at")
			}
			return
		}
		var height uint64
		for index := range f.Replicas {
			intent, err := checkpoint.LoadRestoreIntent(cluster.ReplicaDirectory(directory, index))
			if requireSuccess(t, err); intent != nil {
				height = intent.Height
			}
		}
		// Without an intent, the restore has either not started or ended.
		if _, err := os.Stat(checkpoint.GetPaths(cluster.ReplicaDirectory(directory, 0)).Data); height != 0 || err != nil {
			requireSuccess(t, f.restore(directory, 0))
		}
		f.requireRestored(directory, height)
	}
}

func isStateInstallation(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpRename && filepath.Base(operation.Path) == "state"
}

func TestServeFinishesAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t)
	if !f.restoreUntil(f.Directory, isStateInstallation) {
		t.Fatal("the restore has installed no state")
	}
	requireErrorText(t, cluster.Check(t.Context(), f.Directory, io.Discard, io.Discard), "is unfinished")
	requireErrorText(t, f.restore(f.Directory, 1), "expected the same backup and height")
	intent, err := checkpoint.LoadRestoreIntent(f.Replicas[0].Directory)
	requireSuccess(t, err)
	clustertest.StartAll(t, f.Cluster)
	if status, err := f.Replicas[1].FetchStatus(t.Context()); err != nil || status.CertifiedHeight <= intent.Height {
		t.Errorf("the certified height is %d with error %v, expected it above %d", status.CertifiedHeight, err, intent.Height)
	}
}

func TestInterruptedRestoreKeepsDataThatWasMovedBack(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t)
	f.restoreUntil(f.Directory, isStateInstallation)
	intent, err := checkpoint.LoadRestoreIntent(f.Replicas[0].Directory)
	requireSuccess(t, err)
	for _, process := range f.Replicas {
		data := process.DataDirectory()
		requireSuccess(t, errors.Join(os.RemoveAll(data), os.Rename(data+".old", data)))
		requireErrorText(t, checkpoint.FinishRestore(vfs.Default, process.Directory), "holds other data")
	}
	requireErrorText(t, f.restore(f.Directory, 0), "holds other data")

	// The operator goes back as the error describes.
	for _, process := range f.Replicas {
		requireSuccess(t, errors.Join(os.Remove(filepath.Join(process.Directory, checkpoint.RestoreIntentName)),
			os.Rename(filepath.Join(process.Directory, checkpoint.GetPreviousRosterName(intent.Height)), filepath.Join(process.Directory, membership.RosterFileName))))
	}
	clustertest.StartAll(t, f.Cluster)
}

func isIntentRemoval(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpRemove && filepath.Base(operation.Path) == checkpoint.RestoreIntentName
}

// restoreReplica restores the first replica. inject receives its operations in order.
func (f *restoreFixture) restoreReplica(inject errorfs.InjectorFunc) error {
	options := cluster.RestoreOptions{Directory: f.Replicas[0].Directory, BackupPath: f.backupPath, SkipsExpiryWait: true}
	_, _, err := cluster.RestoreBackup(f.t.Context(), options, errorfs.Wrap(vfs.Default, inject))
	return err
}

func TestRestoreSyncsTheRemovalOfItsTemporaryDirectoriesBeforeThatOfItsIntent(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t)
	paths := checkpoint.GetPaths(f.Replicas[0].Directory)
	requireSuccess(t, errors.Join(os.MkdirAll(paths.State, 0o700), os.MkdirAll(paths.Log, 0o700)))
	isSyncedByParent := map[string]bool{}
	var expected map[string]bool
	requireSuccess(t, f.restoreReplica(func(operation errorfs.Op) error {
		_, isParent := isSyncedByParent[operation.Path]
		switch {
		case expected != nil:
		case operation.Kind == errorfs.OpRemoveAll && strings.HasPrefix(filepath.Base(operation.Path), ".proofjoin-temporary-"):
			isSyncedByParent[filepath.Dir(operation.Path)] = false
		case operation.Kind == errorfs.OpOpenDir && isParent: // A restore opens a directory only to sync it.
			isSyncedByParent[operation.Path] = true
		case isIntentRemoval(operation):
			expected = map[string]bool{f.Replicas[0].Directory: true, paths.State: true, paths.Log: true}
		}
		return nil
	}))
	if len(expected) == 0 || !maps.Equal(isSyncedByParent, expected) {
		t.Errorf("the synced parents are %v, expected %v", isSyncedByParent, expected)
	}
}

func TestRestoreWhoseLastSyncFailsSaysToStartTheReplicas(t *testing.T) {
	t.Parallel()
	f, isRemoved := newRestoreFixture(t), false
	requireErrorText(t, f.restoreReplica(func(operation errorfs.Op) error {
		if isRemoved {
			return errorfs.ErrInjected
		}
		isRemoved = isIntentRemoval(operation)
		return nil
	}), "start the replicas without repeating the command")
	roster, err := membership.LoadRoster(filepath.Join(f.Replicas[0].Directory, membership.RosterFileName))
	requireSuccess(t, err)
	requireSuccess(t, f.restore(f.Replicas[1].Directory, roster.RestoreHeight))
	clustertest.StartAll(t, f.Cluster)
}
