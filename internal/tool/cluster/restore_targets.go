package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// restoreTargets lists the replicas that a restore writes. Before installStagedStates, it writes only to their staging directories.
type restoreTargets struct {
	replicas []restoreTarget
}

type restoreTarget struct {
	directory, dataDirectory string
	originalRoster           []byte
	// staging is in dataDirectory if hadDataDirectory, since that may be on another file system. Otherwise it is
	// beside it, because `mv data.old data` would move the old data into one that a killed restore had created.
	staging          *temporaryDirectory
	hadDataDirectory bool
}

func (r restoreTarget) getStagedState() string { return filepath.Join(r.staging.getPath(), "state") }

// addDirectories adds those of directories that t lacks. It refuses one that has data.
func (t *restoreTargets) addDirectories(directories []string) (err error) {
	for _, directory := range directories {
		if slices.ContainsFunc(t.replicas, func(r restoreTarget) bool { return r.directory == directory }) {
			continue
		}
		added, stagingParent := restoreTarget{directory: directory, dataDirectory: checkpoint.GetPaths(directory).Data}, directory
		if _, err := os.Lstat(added.dataDirectory); err == nil {
			added.hadDataDirectory, stagingParent = true, added.dataDirectory
		}
		if added.originalRoster, err = os.ReadFile(filepath.Join(directory, membership.RosterFileName)); err != nil {
			return err
		}
		removeAbandonedDirectories(directory)
		if added.staging, err = createTemporaryDirectory(stagingParent); err != nil {
			return err
		}
		t.replicas = append(t.replicas, added)
	}
	return t.checkNoData()
}

func (t *restoreTargets) checkNoData() error {
	for _, r := range t.replicas {
		entries, err := os.ReadDir(r.dataDirectory)
		hasData := slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != filepath.Base(r.staging.root) })
		if hasData || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s is not empty; stop every replica of the cluster and move its data directory away", r.dataDirectory), err)
		}
	}
	return nil
}

// copyStagedState copies the staged state of the first replica to the others.
func (t *restoreTargets) copyStagedState() error {
	return runForEach(len(t.replicas)-1, func(index int) error {
		return copyStore(t.replicas[0].getStagedState(), t.replicas[index+1].getStagedState(), false)
	})
}

// installStagedStates gives each replica roster, its staged state, and a new log at position.
func (t *restoreTargets) installStagedStates(roster *membership.Roster, position consensus.Position) error {
	// The rosters come first: a crash must not leave a restored state beside the roster of the old cluster.
	for _, r := range t.replicas {
		if err := roster.Save(r.directory); err != nil {
			return err
		}
	}
	return runForEach(len(t.replicas), func(index int) error {
		r := t.replicas[index]
		if err := errors.Join(os.MkdirAll(r.dataDirectory, 0o700), roster.CreateRestoreMark(r.dataDirectory)); err != nil {
			return err
		}
		return installState(r.getStagedState(), r.directory, position)
	})
}

// revertInstallation deletes the states before it writes any roster, because they may have filled the disk.
func (t *restoreTargets) revertInstallation() (err error) {
	for _, r := range t.replicas {
		_ = errors.Join(os.RemoveAll(r.getStagedState()), removeContent(r.dataDirectory)) // It was empty or absent before.
		if !r.hadDataDirectory {
			_ = os.Remove(r.dataDirectory) // It may not have been created.
		}
	}
	for _, r := range t.replicas {
		path := filepath.Join(r.directory, membership.RosterFileName)
		if current, _ := os.ReadFile(path); !slices.Equal(current, r.originalRoster) {
			err = errors.Join(err, atomicfile.Write(path, r.originalRoster, 0o644), configfile.SyncDirectory(r.directory))
		}
	}
	return err
}

func (t *restoreTargets) removeStagingDirectories() {
	for _, r := range t.replicas {
		_ = r.staging.remove() // The next restore removes what remains.
	}
}
