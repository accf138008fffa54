package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

// No valid name of a record has a dot.
const lockName, temporarySuffix = ".lock", ".tmp"

// Directory is a Backend with one file for each name. It holds a lock from OpenDirectory until Close or the end of the process.
// Two writers would overwrite each other's entries of an outbox, and an app easily has two: in an extension, or in a second process.
type Directory struct {
	path string
	// mutex keeps the lock until a running method has returned.
	mutex sync.Mutex
	lock  *flock.Flock
}

// OpenDirectory creates the directory at path unless it exists. It fails while that is open, in any process.
func OpenDirectory(path string) (*Directory, error) {
	if err := configfile.CreateDirectory(path, 0o700); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFailed, err)
	}
	lock := flock.New(filepath.Join(path, lockName))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("%w: lock %s: %w", ErrFailed, path, err)
	} else if !isLocked {
		return nil, fmt.Errorf("%w: %s is locked, expected no other open storage there", ErrFailed, path)
	}
	return &Directory{path: path, lock: lock}, nil
}

// Close waits for a session's change in progress, and releases the lock. The other methods fail from then on.
func (d *Directory) Close() error {
	return GetLocks(d).RunLocked(func() error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.lock.Close()
	})
}

// accessFile calls function with the path of name, unless d is closed.
func (d *Directory) accessFile(name string, function func(path string) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.lock.Locked() {
		return fs.ErrClosed
	}
	return function(filepath.Join(d.path, name))
}

// Load implements Backend.
func (d *Directory) Load(name string) (data []byte, err error) {
	err = d.accessFile(name, func(path string) (err error) {
		data, err = os.ReadFile(path)
		return ignoreAbsence(err)
	})
	return data, err
}

// Save implements Backend.
func (d *Directory) Save(name string, data []byte) error {
	return d.accessFile(name, func(path string) error { return replaceFile(path, data) })
}

// Delete implements Backend.
func (d *Directory) Delete(name string) error {
	return d.accessFile(name, func(path string) error {
		return errors.Join(ignoreAbsence(os.Remove(path)), ignoreAbsence(os.Remove(path+temporarySuffix)))
	})
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// replaceFile uses a fixed temporary name, because apps are killed often, and each random one would stay forever.
func replaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+temporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		// The partial file may have taken the last free space.
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return configfile.SyncDirectory(filepath.Dir(path))
}
