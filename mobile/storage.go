package mobile

import (
	"fmt"

	"github.com/proofjoin/proofjoin"
)

// Storage keeps a session, its cached pages and its outboxes. A name has at most 64 lowercase letters, digits and hyphens.
// Two sessions must not have the same data, so an implementation locks that until Close, as OpenDirectoryStorage does.
type Storage interface {
	// Load returns null or no bytes if name has no value.
	Load(name string) ([]byte, error)
	// Save is atomic, and durable once it has succeeded. In Objective-C and Swift, data is valid only until it returns.
	Save(name string, data []byte) error
	// Delete succeeds if name has no value.
	Delete(name string) error
	// Close is called when the session closes. The other methods should fail from then on.
	Close()
}

// adaptStorage unwraps a directory, whose Close then waits for the session's change in progress.
func adaptStorage(storage Storage) proofjoin.Storage {
	if directory, isDirectory := storage.(directoryStorage); isDirectory {
		return directory.DirectoryStorage
	}
	return storageAdapter{storage}
}

// storageAdapter maps an empty value of the app's storage to nil, because Swift cannot return nil without an error.
type storageAdapter struct{ Storage }

func (a storageAdapter) Load(name string) ([]byte, error) {
	data, err := a.Storage.Load(name)
	if len(data) == 0 {
		data = nil
	}
	return data, err
}

// directoryStorage has a Close without a result.
type directoryStorage struct{ *proofjoin.DirectoryStorage }

func (d directoryStorage) Close() { _ = d.DirectoryStorage.Close() } // Each Save has synced its own file.

// OpenDirectoryStorage returns a Storage of files in the directory at path, which it creates if necessary. It fails while
// that directory is open, in any process.
func OpenDirectoryStorage(path string) (Storage, error) {
	backend, err := proofjoin.OpenDirectoryStorage(path)
	if err != nil {
		return nil, encodeError(err)
	}
	return directoryStorage{backend}, nil
}

// ClearSession deletes all of storage but its outboxes, also if it is damaged, and then closes it.
func ClearSession(storage Storage) error {
	if storage == nil {
		return encodeError(fmt.Errorf("%w: storage is null", proofjoin.ErrInvalidRequest))
	}
	defer storage.Close()
	return encodeError(proofjoin.ClearSession(storage))
}
