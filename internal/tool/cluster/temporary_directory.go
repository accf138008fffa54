package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const (
	temporaryPrefix      = ".proofjoin-temporary-"
	temporaryLockName    = "lock"
	temporaryContentName = "content"
)

// temporaryDirectory holds a copy of a state. If its process is killed, the creation of the next one in the same parent removes it.
type temporaryDirectory struct {
	root string
	// lock is a file in root, because NFS cannot lock a directory.
	lock *os.File
}

func createTemporaryDirectory(parent string) (_ *temporaryDirectory, err error) {
	removeAbandonedDirectories(parent)
	d := &temporaryDirectory{}
	if d.root, err = os.MkdirTemp(parent, temporaryPrefix); err != nil {
		return nil, err
	}
	// The file gets its name only once it is locked, so that no other process takes the directory for abandoned.
	if d.lock, err = os.CreateTemp(d.root, ""); err != nil {
		return nil, errors.Join(err, os.RemoveAll(d.root))
	}
	// A file system without locks still takes a backup.
	if d.tryLock() {
		err = os.Rename(d.lock.Name(), filepath.Join(d.root, temporaryLockName))
	}
	if err := errors.Join(err, os.Mkdir(d.getPath(), 0o700)); err != nil {
		return nil, errors.Join(err, d.remove())
	}
	return d, nil
}

// removeAbandonedDirectories skips those that are in use or that it may not remove.
func removeAbandonedDirectories(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		root := filepath.Join(parent, entry.Name())
		lock, err := os.OpenFile(filepath.Join(root, temporaryLockName), os.O_RDWR|syscall.O_NOFOLLOW, 0)
		if err != nil {
			continue
		}
		if d := (temporaryDirectory{root, lock}); d.tryLock() {
			_ = d.remove()
		} else {
			_ = lock.Close()
		}
	}
}

func (d *temporaryDirectory) tryLock() bool {
	return syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil
}

// getPath returns the directory for the caller's files.
func (d *temporaryDirectory) getPath() string { return filepath.Join(d.root, temporaryContentName) }

// remove deletes the lock last, so that a later process can finish an interrupted removal.
func (d *temporaryDirectory) remove() error {
	if err := errors.Join(os.RemoveAll(d.getPath()), d.lock.Close()); err != nil {
		return err
	}
	return os.RemoveAll(d.root)
}
