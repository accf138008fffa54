package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

const (
	temporaryPrefix      = ".proofjoin-temporary-"
	temporaryLockName    = "lock"
	temporaryContentName = "content"
)

// temporaryDirectory holds a copy of a state. If its process is killed, the creation of the next one in the same parent removes it.
//
// It belongs to the process that has locked the file that is named temporaryLockName in it. Any process may create that file, so a directory is
// removable at each step of its creation, and a creator that loses its directory that way starts another.
type temporaryDirectory struct {
	root string
	// lock is a file in root, because NFS cannot lock a directory.
	lock *os.File
}

func createTemporaryDirectory(parent string) (*temporaryDirectory, error) {
	removeAbandonedDirectories(parent)
	for {
		root, err := os.MkdirTemp(parent, temporaryPrefix)
		if err != nil {
			return nil, err
		}
		d, err := lockTemporaryDirectory(root)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EWOULDBLOCK) {
			d.closeLock()
			continue
		}
		// A file system without locks still takes a backup.
		if d.lock == nil {
			return nil, errors.Join(err, os.RemoveAll(root))
		}
		if err := os.Mkdir(d.getPath(), 0o700); err != nil {
			return nil, errors.Join(err, d.remove())
		}
		return d, nil
	}
}

// removeAbandonedDirectories skips those that are in use or that it may not remove.
func removeAbandonedDirectories(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		if d, err := lockTemporaryDirectory(filepath.Join(parent, entry.Name())); err == nil {
			_ = d.remove()
		} else {
			d.closeLock()
		}
	}
}

// lockTemporaryDirectory returns an error that wraps syscall.EWOULDBLOCK if another process has the directory, and fs.ErrNotExist if one
// has removed it. The result is never nil, and may have an open file after an error too.
func lockTemporaryDirectory(root string) (d *temporaryDirectory, err error) {
	d = &temporaryDirectory{root: root}
	path := filepath.Join(root, temporaryLockName)
	if d.lock, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600); err != nil {
		return d, err
	}
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return d, err
	}
	locked, lockedErr := d.lock.Stat()
	named, err := os.Lstat(path)
	if err = errors.Join(lockedErr, err); err == nil && !os.SameFile(locked, named) {
		err = fs.ErrNotExist
	}
	return d, err
}

// closeLock accepts a directory without an open file.
func (d *temporaryDirectory) closeLock() { _ = d.lock.Close() }

// getPath returns the directory for the caller's files.
func (d *temporaryDirectory) getPath() string { return filepath.Join(d.root, temporaryContentName) }

// remove deletes the files while it has the lock, and then root unless another process has created a new lock in it.
func (d *temporaryDirectory) remove() error {
	err := os.RemoveAll(d.getPath())
	// An earlier release gave the lock file a random number as its first name.
	entries, _ := os.ReadDir(d.root)
	for _, entry := range entries {
		if _, parseErr := strconv.ParseUint(entry.Name(), 10, 32); parseErr == nil {
			err = errors.Join(err, os.Remove(filepath.Join(d.root, entry.Name())))
		}
	}
	// NFS keeps a deleted file in its directory until it is closed.
	if err := errors.Join(err, os.RemoveAll(filepath.Join(d.root, temporaryLockName)), d.lock.Close()); err != nil {
		return err
	}
	if err := os.Remove(d.root); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return nil
}
