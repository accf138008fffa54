//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directReader exists only on Linux.
type directReader struct{}

func newDirectReader() (*directReader, error) { return nil, errors.ErrUnsupported }

func (*directReader) close() error { return nil }

func (*directReader) wrapFile(vfs.File, bool) (vfs.File, error) { return nil, errors.ErrUnsupported }
