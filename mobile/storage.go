package mobile

import (
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/proofjoin/proofjoin"
)

// Storage keeps a session, its cached pages and its outboxes. A name has at most 64 lowercase letters, digits and hyphens.
type Storage interface {
	// Load returns null or no bytes if name has no value.
	Load(name string) ([]byte, error)
	// Save is atomic, and durable once it has succeeded.
	Save(name string, data []byte) error
	// Delete succeeds if name has no value.
	Delete(name string) error
	// Close is called when the session closes. The other methods should fail from then on.
	Close()
}

// storageAdapter maps an empty value of the app's storage to nil, because Swift cannot return nil without an error.
type storageAdapter struct{ Storage }

func (a storageAdapter) Load(name string) ([]byte, error) {
	data, err := a.Storage.Load(name)
	if _, isDirectory := a.Storage.(*directoryStorage); len(data) == 0 && !isDirectory {
		data = nil
	}
	return data, err
}

// directoryStorage holds a lock on its directory. Two sessions would overwrite each other's entries of an outbox, and an
// app easily opens two: in a recreated activity, or in an extension.
type directoryStorage struct {
	// mutex keeps the lock until a running method has returned.
	mutex   sync.Mutex
	lock    *os.File
	backend proofjoin.Storage
}

// OpenDirectoryStorage returns a Storage of files in the directory at path, which it creates if necessary. It fails while
// that directory is open, in any process.
func OpenDirectoryStorage(path string) (Storage, error) {
	backend, err := proofjoin.OpenDirectoryStorage(path)
	if err != nil {
		return nil, encodeError(err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, encodeError(fmt.Errorf("%w: %w", proofjoin.ErrStorageFailed, err))
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = lock.Close()
		return nil, encodeError(fmt.Errorf("%w: lock %s, which only one session may have open: %w", proofjoin.ErrStorageFailed, path, err))
	}
	return &directoryStorage{lock: lock, backend: backend}, nil
}

// ClearSession deletes all of storage but its outboxes, also if it is damaged, and then closes it.
func ClearSession(storage Storage) error {
	if storage == nil {
		return encodeError(fmt.Errorf("%w: storage is null", proofjoin.ErrInvalidRequest))
	}
	defer storage.Close()
	return encodeError(proofjoin.ClearSession(storage))
}

func (d *directoryStorage) runIfOpen(function func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lock == nil {
		return fs.ErrClosed
	}
	return function()
}

func (d *directoryStorage) Load(name string) (data []byte, err error) {
	err = d.runIfOpen(func() (err error) {
		data, err = d.backend.Load(name)
		return err
	})
	return data, err
}

func (d *directoryStorage) Save(name string, data []byte) error {
	return d.runIfOpen(func() error { return d.backend.Save(name, data) })
}

func (d *directoryStorage) Delete(name string) error {
	return d.runIfOpen(func() error { return d.backend.Delete(name) })
}

func (d *directoryStorage) Close() {
	_ = d.runIfOpen(func() error {
		lock := d.lock
		d.lock = nil
		return lock.Close()
	})
}
