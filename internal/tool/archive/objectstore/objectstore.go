// Package objectstore keeps named, immutable objects in a directory or in an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"os"
)

// Store has objects whose names are paths with slashes. A write is atomic, and durable when it returns. All methods are
// safe for concurrent use, also by several processes.
type Store interface {
	// Put creates or replaces an object.
	Put(ctx context.Context, name string, content []byte) error
	// Create is Put, except that its error wraps fs.ErrExist if the object exists.
	Create(ctx context.Context, name string, content []byte) error
	// Get returns an error that wraps fs.ErrNotExist if the object is absent.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the size of each object under prefix, which ends with a slash, by name. It may include the
	// temporary files of interrupted writes, whose names end with TemporarySuffix.
	List(ctx context.Context, prefix string) (map[string]int64, error)
	// Delete accepts an absent object.
	Delete(ctx context.Context, name string) error
}

// TemporarySuffix ends the name of a write in progress, which starts with the name of its object.
const TemporarySuffix = ".tmp"

// IsLocation reports whether location names an existing directory, and not a file.
func IsLocation(location string) bool {
	information, err := os.Stat(location)
	return err == nil && information.IsDir()
}

// Open returns the store at location, which is the path of a directory. It creates nothing.
func Open(location string) (Store, error) {
	if location == "" {
		return nil, errors.New("the archive's location is empty, expected a directory")
	}
	return directory(location), nil
}
