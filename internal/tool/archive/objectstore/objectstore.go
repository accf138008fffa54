// Package objectstore keeps named, immutable objects in a directory or in an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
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

// IsLocation reports whether location is a URL or names an existing directory, and so is no file.
func IsLocation(location string) bool {
	information, err := os.Stat(location)
	return err == nil && information.IsDir() || strings.Contains(location, "://")
}

// Open returns the store at location, which is the path of a directory or a URL for openBucket. It creates nothing, and sends no request.
func Open(location string) (Store, error) {
	scheme, _, isURL := strings.Cut(location, "://")
	switch {
	case location == "":
		return nil, errors.New("the archive's location is empty, expected a directory or s3://BUCKET/PREFIX")
	case !isURL:
		return directory(location), nil
	case scheme != "s3":
		return nil, fmt.Errorf("the archive's location has the scheme %q, expected a directory or s3://BUCKET/PREFIX", scheme)
	}
	return openBucket(location)
}
