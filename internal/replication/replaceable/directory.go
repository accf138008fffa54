// Package replaceable replaces the files of a directory atomically, from inside it. The directory itself is never
// renamed or removed, so it may be a symbolic link or a mount point, and may hold other files, such as lost+found.
package replaceable

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// These suffixes follow the directory's own name in the names of its entries, as in state/state.incoming.
const (
	// incomingSuffix names the subdirectory in which a replacement is built. Recover deletes it.
	incomingSuffix = ".incoming"
	// replacementSuffix names the subdirectory of a complete replacement.
	replacementSuffix = ".replacement"
	// discardedSuffix names a replacement that is being deleted.
	discardedSuffix = ".discarded"
	// movingSuffix names a replacement whose files are being moved to the top level.
	movingSuffix = ".moving"
	// obsoleteSuffix names an empty file that exists while the original is being deleted.
	obsoleteSuffix = ".obsolete"
)

// Directory holds up to two versions of some content: the original at its top level, and a replacement in a
// subdirectory. The replacement is the current version if it exists. The original stays untouched beside it, so
// the owner can go back until it calls DeleteOriginal. A replacement without an original becomes the original
// at the next Recover or Commit, because its files can move only while they are closed.
//
// Invariant: after a crash at any point and then Recover, each version is either complete or absent. Every
// method is durable when it returns. The caller ensures exclusive access.
type Directory struct {
	FS   vfs.FS
	Path string
	// IsContent reports whether a top-level entry belongs to the original. No other entry is ever deleted.
	IsContent func(name string) bool
}

// Versions says what a Directory holds.
type Versions struct {
	HasOriginal, HasReplacement bool
	// CurrentPath is the directory of the current version, or the top level if there is none.
	CurrentPath string
	// isDeleting and isMoving mean that DeleteOriginal or the move of a replacement is unfinished.
	isDeleting, isMoving bool
}

// IsEmpty reports whether there is no version.
func (v Versions) IsEmpty() bool { return !v.HasOriginal && !v.HasReplacement }

// NeedsRecovery reports whether the current version can be opened only after Recover.
func (v Versions) NeedsRecovery() bool { return v.isMoving || v.isDeleting && !v.HasReplacement }

func (d Directory) getName(suffix string) string { return d.FS.PathBase(d.Path) + suffix }
func (d Directory) getPath(suffix string) string { return d.FS.PathJoin(d.Path, d.getName(suffix)) }

// GetIncomingPath returns the subdirectory in which the caller builds the argument of Commit.
func (d Directory) GetIncomingPath() string { return d.getPath(incomingSuffix) }

// ListVersions writes nothing. A directory that does not exist is empty.
func (d Directory) ListVersions() (Versions, error) {
	names, err := d.FS.List(d.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Versions{}, err
	}
	hasEntry := func(suffix string) bool { return slices.Contains(names, d.getName(suffix)) }
	versions := Versions{HasReplacement: hasEntry(replacementSuffix), CurrentPath: d.Path, isDeleting: hasEntry(obsoleteSuffix), isMoving: hasEntry(movingSuffix)}
	versions.HasOriginal = versions.isMoving || !versions.isDeleting && slices.ContainsFunc(names, d.IsContent)
	if versions.HasReplacement {
		versions.CurrentPath = d.getPath(replacementSuffix)
	}
	return versions, nil
}

// Recover creates the directory if necessary, finishes interrupted operations, and deletes an uncommitted
// replacement. No version may be open.
func (d Directory) Recover() (Versions, error) {
	// This comes first, because those files may be what fills the disk.
	if err := d.FS.RemoveAll(d.GetIncomingPath()); err != nil {
		return Versions{}, err
	}
	if err := d.normalize(); err != nil {
		return Versions{}, err
	}
	return d.ListVersions()
}

// Commit makes the directory at source the replacement, instead of any earlier one. source must be durable and
// on the same file system. No version may be open.
func (d Directory) Commit(source string) error {
	if err := d.normalize(); err != nil {
		return err
	}
	if err := d.DiscardReplacement(); err != nil {
		return err
	}
	if err := d.FS.Rename(source, d.getPath(replacementSuffix)); err != nil {
		return err
	}
	return d.normalize()
}

// CommitEmpty is Commit for a replacement without files.
func (d Directory) CommitEmpty() error {
	if _, err := d.Recover(); err != nil {
		return err
	}
	if err := d.FS.MkdirAll(d.GetIncomingPath(), 0o700); err != nil {
		return err
	}
	return d.Commit(d.GetIncomingPath())
}

// DiscardReplacement deletes the replacement, if there is one, so that the original is current again.
func (d Directory) DiscardReplacement() error {
	discarded := d.getPath(discardedSuffix)
	if err := d.FS.RemoveAll(discarded); err != nil {
		return err
	}
	if err := d.FS.Rename(d.getPath(replacementSuffix), discarded); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := SyncDirectory(d.FS, d.Path); err != nil {
		return err
	}
	return errors.Join(d.FS.RemoveAll(discarded), SyncDirectory(d.FS, d.Path))
}

// DeleteOriginal deletes the original. The replacement may be open.
func (d Directory) DeleteOriginal() error {
	if err := CreateEmptyFile(d.FS, d.getPath(obsoleteSuffix)); err != nil {
		return err
	}
	names, err := d.FS.List(d.Path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !d.IsContent(name) {
			continue
		}
		if err := d.FS.RemoveAll(d.FS.PathJoin(d.Path, name)); err != nil {
			return err
		}
	}
	if err := SyncDirectory(d.FS, d.Path); err != nil {
		return err
	}
	if err := d.FS.Remove(d.getPath(obsoleteSuffix)); err != nil {
		return err
	}
	return SyncDirectory(d.FS, d.Path)
}

// normalize finishes interrupted operations, and moves a replacement without an original to the top level.
func (d Directory) normalize() error {
	if err := d.FS.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	// A killed process may have left renames that are visible and not yet durable.
	if err := errors.Join(SyncDirectory(d.FS, d.FS.PathDir(d.Path)), SyncDirectory(d.FS, d.Path)); err != nil {
		return err
	}
	if err := d.FS.RemoveAll(d.getPath(discardedSuffix)); err != nil {
		return err
	}
	versions, err := d.ListVersions()
	if err != nil {
		return err
	}
	if versions.isDeleting {
		if err := d.DeleteOriginal(); err != nil {
			return err
		}
	}
	if versions.HasReplacement && !versions.HasOriginal {
		if err := d.FS.Rename(d.getPath(replacementSuffix), d.getPath(movingSuffix)); err != nil {
			return err
		}
		if err := SyncDirectory(d.FS, d.Path); err != nil {
			return err
		}
	} else if !versions.isMoving {
		return nil
	}
	return d.finishMove()
}

func (d Directory) finishMove() error {
	moving := d.getPath(movingSuffix)
	names, err := d.FS.List(moving)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := d.FS.Rename(d.FS.PathJoin(moving, name), d.FS.PathJoin(d.Path, name)); err != nil {
			return err
		}
	}
	if err := SyncDirectory(d.FS, d.Path); err != nil {
		return err
	}
	if err := d.FS.RemoveAll(moving); err != nil {
		return err
	}
	return SyncDirectory(d.FS, d.Path)
}

// CreateEmptyFile durably creates a file at path, unless one exists. It needs no data block, so it works on most full disks.
func CreateEmptyFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}
