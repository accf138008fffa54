package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
	"github.com/proofjoin/proofjoin/internal/store"
)

// These name empty files among those of a store.
const (
	// corruptMarkName means that the store has failed verification.
	corruptMarkName = "corrupt"
	// supersedesMarkName means, in a replacement, that other replicas had all writes of the original.
	supersedesMarkName = "supersedes"
)

// Paths locates the entries of a replica's data directory. Data, State and Log may each be a symbolic link or a
// mount point, so nothing renames or removes them.
type Paths struct {
	Data string
	// State holds the store, Log the Raft log, and Signed the record of signed headers.
	State, Log, Signed string
	// PartialState holds the progress of a state sync that cannot work in place. It is inside State, which may be a volume.
	PartialState string
	// Certificates holds the CertificateFile.
	Certificates string
	// Purged holds the height up to which taken-down documents have been erased from State.
	Purged string
}

// GetPaths returns the paths under a replica's directory.
func GetPaths(replicaDirectory string) Paths {
	data := filepath.Join(replicaDirectory, config.DataDirectoryName)
	return Paths{
		Data: data, State: filepath.Join(data, "state"), Log: filepath.Join(data, "log"), Signed: filepath.Join(data, "signed"),
		Purged: filepath.Join(data, "purged.json"), Certificates: filepath.Join(data, "certificates"),
		PartialState: filepath.Join(data, "state", "state.partial"),
	}
}

// GetStateDirectory returns the versions of the store.
func (p Paths) GetStateDirectory() replaceable.Directory {
	return replaceable.Directory{FS: vfs.Default, Path: p.State, IsContent: isStateFileName}
}

func isStateFileName(name string) bool {
	return name == corruptMarkName || name == supersedesMarkName || store.IsFileName(name)
}

// GetLogDirectory returns the versions of the Raft log.
func (p Paths) GetLogDirectory() replaceable.Directory {
	return consensus.GetLogDirectory(vfs.Default, p.Log)
}

// CheckRestoreMarks refuses data of another cluster or restore than that of roster. The log has a mark of its own,
// because it names neither, and may be on a volume that was not replaced with the rest.
func (p Paths) CheckRestoreMarks(roster *membership.Roster) error {
	for _, directory := range []string{p.Data, p.Log} {
		if err := roster.CheckRestoreMark(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", directory, err)
		}
	}
	return nil
}

// CreateRestoreMarks creates Data and Log if necessary, and marks them as those of roster.
func (p Paths) CreateRestoreMarks(roster *membership.Roster) error {
	for _, directory := range []string{p.Data, p.Log} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if err := errors.Join(roster.CreateRestoreMark(directory), SyncDirectory(directory), SyncDirectory(filepath.Dir(directory))); err != nil {
			return err
		}
	}
	return nil
}

// MarkCorrupt records that the store in directory has failed verification. Its files stay, because they may be the only copy.
func MarkCorrupt(directory string) error {
	return replaceable.CreateEmptyFile(vfs.Default, filepath.Join(directory, corruptMarkName))
}

// UnmarkCorrupt undoes MarkCorrupt, if it was called.
func UnmarkCorrupt(directory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(directory, corruptMarkName)), SyncDirectory(directory))
}

// IsMarkedCorrupt reports whether MarkCorrupt was called for the store in directory.
func IsMarkedCorrupt(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, corruptMarkName))
	return err == nil
}

// MarkSuperseding records that the store in directory replaces one whose writes other replicas have.
func MarkSuperseding(directory string) error {
	return replaceable.CreateEmptyFile(vfs.Default, filepath.Join(directory, supersedesMarkName))
}

// IsOriginalRedundant reports whether the state has a replacement for which MarkSuperseding was called.
func (p Paths) IsOriginalRedundant() bool {
	versions, err := p.GetStateDirectory().ListVersions()
	if err != nil || !versions.HasReplacement {
		return false
	}
	_, err = os.Lstat(filepath.Join(versions.CurrentPath, supersedesMarkName))
	return err == nil
}

// DeleteRenamedIncoming deletes the unfinished state sync of an earlier release, which was beside State.
func (p Paths) DeleteRenamedIncoming() error { return os.RemoveAll(p.State + ".incoming") }

// DeleteRenamedCopies deletes the corrupt state and log that an earlier release has renamed. It follows no link,
// whose target may be in use again.
func (p Paths) DeleteRenamedCopies() error {
	return errors.Join(os.RemoveAll(p.State+".corrupt"), os.RemoveAll(p.Log+".corrupt"))
}
