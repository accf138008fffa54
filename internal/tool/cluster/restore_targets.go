package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
)

// restoreTargets lists the replicas that a restore writes. Before commit, it writes only to temporary directories. All
// that needs disk space happens there, so a restore that fails on a full disk changes nothing.
type restoreTargets struct {
	replicas []*restoreTarget
	// pending, unless nil, is the restore that this one continues. Its committed replicas are not in replicas.
	pending *pendingRestore
}

type restoreTarget struct {
	directory string
	// Each temporary directory is on the file system of its content's destination.
	rosterStaging, stateStaging, logStaging *temporaryDirectory
	// mayHaveIntent means that the temporary directories must stay until checkpoint.FinishRestore removes them.
	mayHaveIntent bool
}

func (r *restoreTarget) getStagedState() string {
	return filepath.Join(r.stateStaging.getPath(), "state")
}

func (r *restoreTarget) listStagingDirectories() []*temporaryDirectory {
	return slices.DeleteFunc([]*temporaryDirectory{r.rosterStaging, r.stateStaging, r.logStaging}, func(d *temporaryDirectory) bool { return d == nil })
}

// createStagingDirectories creates no other directory, because `mv data.old data` would move the old data into one
// that a killed restore had created.
func (r *restoreTarget) createStagingDirectories() (err error) {
	paths := checkpoint.GetPaths(r.directory)
	findParent := func(destination string) string {
		for _, candidate := range []string{destination, paths.Data} {
			if _, err := os.Lstat(candidate); err == nil {
				return candidate
			}
		}
		return r.directory
	}
	removeAbandonedDirectories(paths.Data)
	if r.rosterStaging, err = createTemporaryDirectory(r.directory); err != nil {
		return err
	}
	if r.stateStaging, err = createTemporaryDirectory(findParent(paths.State)); err != nil {
		return err
	}
	r.logStaging, err = createTemporaryDirectory(findParent(paths.Log))
	return err
}

// addDirectories adds those of directories that t lacks. It refuses one that has data.
func (t *restoreTargets) addDirectories(directories []string) error {
	for _, directory := range directories {
		if t.pending.isCommitted(directory) || slices.ContainsFunc(t.replicas, func(r *restoreTarget) bool { return r.directory == directory }) {
			continue
		}
		added := &restoreTarget{directory: directory}
		t.replicas = append(t.replicas, added)
		if err := added.createStagingDirectories(); err != nil {
			return err
		}
	}
	return t.checkNoData()
}

func (t *restoreTargets) checkNoData() error {
	for _, r := range t.replicas {
		if err := r.checkNoData(); err != nil {
			return fmt.Errorf("%w; stop every replica of the cluster and move its data away", err)
		}
	}
	return nil
}

func (r *restoreTarget) checkNoData() error {
	paths := checkpoint.GetPaths(r.directory)
	if _, err := readEmptyTree(paths.Data, filepath.Base(r.stateStaging.root), filepath.Base(r.logStaging.root)); err != nil {
		return err
	}
	// A replacement whose files were deleted is still a version, until Recover removes its directory.
	for _, directory := range []replaceable.Directory{paths.GetStateDirectory(), paths.GetLogDirectory()} {
		versions, err := directory.ListVersions()
		if err == nil && !versions.IsEmpty() {
			versions, err = directory.Recover()
		}
		if err != nil || !versions.IsEmpty() {
			return errors.Join(fmt.Errorf("%s is not empty", directory.Path), err)
		}
	}
	return nil
}

// stageReplicas gives each replica a copy of the first one's staged state, a log at position, roster and intent.
func (t *restoreTargets) stageReplicas(roster *membership.Roster, position consensus.Position, intent checkpoint.RestoreIntent) error {
	return runForEach(len(t.replicas), func(index int) error {
		r := t.replicas[index]
		if index > 0 {
			if err := copyStore(t.replicas[0].getStagedState(), r.getStagedState(), false); err != nil {
				return err
			}
		}
		return r.stage(roster, position, intent)
	})
}

func (r *restoreTarget) stage(roster *membership.Roster, position consensus.Position, intent checkpoint.RestoreIntent) error {
	staging, stagedLog := r.rosterStaging.getPath(), filepath.Join(r.logStaging.getPath(), "log")
	getRelativePath := func(path string) string {
		relativePath, _ := filepath.Rel(r.directory, path) // path is under r.directory.
		return relativePath
	}
	intent.StagedRoster = getRelativePath(filepath.Join(staging, membership.RosterFileName))
	intent.StagedState = getRelativePath(r.getStagedState())
	intent.StagedLog = getRelativePath(stagedLog)
	for _, directory := range r.listStagingDirectories() {
		intent.TemporaryDirectories = append(intent.TemporaryDirectories, getRelativePath(directory.root))
	}
	content, err := json.MarshalIndent(intent, "", "  ")
	if err != nil {
		return err
	}
	err = errors.Join(consensus.Bootstrap(stagedLog, position), roster.Save(staging),
		copyFile(filepath.Join(r.directory, membership.RosterFileName), filepath.Join(staging, checkpoint.GetPreviousRosterName(intent.Height))),
		atomicfile.Write(filepath.Join(staging, checkpoint.RestoreIntentName), append(content, '\n'), 0o644))
	for _, directory := range r.listStagingDirectories() {
		err = errors.Join(err, configfile.SyncDirectory(directory.getPath()), configfile.SyncDirectory(directory.root), configfile.SyncDirectory(filepath.Dir(directory.root)))
	}
	return err
}

// errUnfinishedIntent is wrapped by an error of commit from after every replica has got its intent.
var errUnfinishedIntent = errors.New("finish " + checkpoint.RestoreIntentName)

// commit gives every replica its intent before it finishes any. So after a crash, either an intent remains, from which
// the next restore continues, or no replica or every replica is restored.
func (t *restoreTargets) commit(fileSystem vfs.FS, height uint64) error {
	directories := t.pending.listUnfinished()
	for _, r := range t.replicas {
		r.mayHaveIntent, directories = true, append(directories, r.directory)
		for _, name := range []string{checkpoint.GetPreviousRosterName(height), checkpoint.RestoreIntentName} {
			if err := fileSystem.Rename(filepath.Join(r.rosterStaging.getPath(), name), filepath.Join(r.directory, name)); err != nil {
				return err
			}
			if err := configfile.SyncDirectory(r.directory); err != nil {
				return err
			}
		}
	}
	if err := runForEach(len(directories), func(index int) error { return checkpoint.FinishRestore(fileSystem, directories[index]) }); err != nil {
		return fmt.Errorf("%w: %w", errUnfinishedIntent, err)
	}
	return nil
}

func (t *restoreTargets) releaseStagingDirectories() {
	for _, r := range t.replicas {
		for _, directory := range r.listStagingDirectories() {
			// The next restore removes what remains.
			if r.mayHaveIntent {
				_ = directory.lock.Close()
			} else {
				_ = directory.remove()
			}
		}
	}
}
