package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
)

// RestoreIntentName names the RestoreIntent in a replica's directory, and RestoreIntentVersion is its format.
const (
	RestoreIntentName    = "restore.json"
	RestoreIntentVersion = 1
)

// RestoreIntent is the commit point of a restore, which replaces a roster, a state and a log that may be on three file
// systems. All three are durable before it appears, so only renames remain, and whichever process finds it finishes them.
// Nothing reverts it: another replica may have finished its own, and the old data beside that would be a second chain.
//
// Its paths are relative to the replica's directory.
type RestoreIntent struct {
	Version int `json:"version"`
	// Height is where the cluster resumes, and BackupHeaderHash identifies the backup, in hexadecimal.
	Height           uint64 `json:"height"`
	BackupHeaderHash string `json:"backup_header_hash"`
	// Each staged path exists until it has been installed.
	StagedRoster string `json:"staged_roster"`
	StagedState  string `json:"staged_state"`
	StagedLog    string `json:"staged_log"`
	// TemporaryDirectories contain those, and are deleted last.
	TemporaryDirectories []string `json:"temporary_directories"`
}

// GetPreviousRosterName names the copy of the members.json that the restore at height has replaced.
func GetPreviousRosterName(height uint64) string {
	return fmt.Sprintf("members.before-restore-%d.json", height)
}

// LoadRestoreIntent returns nil if the replica has no unfinished restore.
func LoadRestoreIntent(replicaDirectory string) (*RestoreIntent, error) {
	path := filepath.Join(replicaDirectory, RestoreIntentName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	intent := &RestoreIntent{}
	if err := configfile.DecodeVersionedText(content, RestoreIntentVersion, intent); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, staged := range slices.Concat(intent.TemporaryDirectories, []string{intent.StagedRoster, intent.StagedState, intent.StagedLog}) {
		if !filepath.IsLocal(staged) || filepath.Clean(staged) == "." {
			return nil, fmt.Errorf("%s names %q, expected a path inside the replica's directory", path, staged)
		}
	}
	return intent, nil
}

// LoadRoster returns the roster that the restore gives the replica.
func (i *RestoreIntent) LoadRoster(replicaDirectory string) (*membership.Roster, error) {
	roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, i.StagedRoster))
	if errors.Is(err, fs.ErrNotExist) {
		roster, err = membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
	}
	if err == nil && roster.RestoreHeight != i.Height {
		return nil, i.explainConflict(replicaDirectory, fmt.Errorf("%s has restore_height %d", membership.RosterFileName, roster.RestoreHeight))
	}
	return roster, err
}

func (i *RestoreIntent) explainConflict(replicaDirectory string, cause error) error {
	return fmt.Errorf("the restore at height %d cannot be finished: %w; delete %s, and then repeat the restore or, only if no restored replica has started, go back to the old data and %s",
		i.Height, cause, filepath.Join(replicaDirectory, RestoreIntentName), GetPreviousRosterName(i.Height))
}

// stagedVersion is a store or a log that a restore has yet to install.
type stagedVersion struct {
	path        string
	destination replaceable.Directory
}

// listStagedVersions fails unless each of the state and the log is either staged or installed.
func (i *RestoreIntent) listStagedVersions(fileSystem vfs.FS, replicaDirectory string) (remaining []stagedVersion, err error) {
	paths := GetPaths(replicaDirectory)
	for _, staged := range []stagedVersion{{i.StagedState, paths.GetStateDirectory()}, {i.StagedLog, paths.GetLogDirectory()}} {
		staged.path, staged.destination.FS = filepath.Join(replicaDirectory, staged.path), fileSystem
		versions, err := staged.destination.ListVersions()
		if err != nil {
			return nil, err
		}
		_, err = fileSystem.Stat(staged.path)
		switch isStaged := err == nil; {
		case !isStaged && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case isStaged && !versions.IsEmpty():
			return nil, i.explainConflict(replicaDirectory, fmt.Errorf("%s holds other data", staged.destination.Path))
		case !isStaged && versions.IsEmpty():
			return nil, i.explainConflict(replicaDirectory, fmt.Errorf("%s is missing", staged.path))
		case isStaged:
			remaining = append(remaining, staged)
		}
	}
	return remaining, nil
}

// FinishRestore finishes the RestoreIntent of a stopped replica, if it has one. It can be repeated after a crash or an
// error. It changes nothing if other data has appeared since the intent was written. fileSystem is vfs.Default outside tests.
func FinishRestore(fileSystem vfs.FS, replicaDirectory string) error {
	intent, err := LoadRestoreIntent(replicaDirectory)
	if intent == nil {
		return err
	}
	roster, err := intent.LoadRoster(replicaDirectory)
	if err != nil {
		return err
	}
	remaining, err := intent.listStagedVersions(fileSystem, replicaDirectory)
	if err != nil {
		return err
	}
	paths := GetPaths(replicaDirectory)
	if err := paths.CheckRestoreMarks(roster); err != nil {
		return intent.explainConflict(replicaDirectory, err)
	}
	// The roster comes first, so that not even an earlier release finds a restored state beside the old roster. The
	// intent may not be durable yet, if its writer was killed.
	if err := replaceable.SyncDirectory(fileSystem, replicaDirectory); err != nil {
		return err
	}
	err = fileSystem.Rename(filepath.Join(replicaDirectory, intent.StagedRoster), filepath.Join(replicaDirectory, membership.RosterFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(paths.CreateRestoreMarks(roster), replaceable.SyncDirectory(fileSystem, replicaDirectory)); err != nil {
		return err
	}
	for _, staged := range remaining {
		if err := staged.destination.Commit(staged.path); err != nil {
			return err
		}
	}
	return intent.remove(fileSystem, replicaDirectory)
}

// remove is durable when it returns, because a replica may then change what the intent has installed.
func (i *RestoreIntent) remove(fileSystem vfs.FS, replicaDirectory string) error {
	// Recover makes a Commit durable that a killed process has left visible.
	paths := GetPaths(replicaDirectory)
	for _, directory := range []replaceable.Directory{paths.GetStateDirectory(), paths.GetLogDirectory()} {
		directory.FS = fileSystem
		if _, err := directory.Recover(); err != nil {
			return err
		}
	}
	for _, directory := range i.TemporaryDirectories {
		// Without the intent, nothing would remove a directory that a power loss has brought back.
		path := filepath.Join(replicaDirectory, directory)
		if err := errors.Join(fileSystem.RemoveAll(path), replaceable.SyncDirectory(fileSystem, filepath.Dir(path))); err != nil {
			return err
		}
	}
	if err := fileSystem.Remove(filepath.Join(replicaDirectory, RestoreIntentName)); err != nil {
		return err
	}
	return replaceable.SyncDirectory(fileSystem, replicaDirectory)
}
