//go:build !linux

package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only Linux has direct and asynchronous reads here.
type (
	readQueue  struct{}
	submission struct{}
)

func bypassCache(vfs.File) int64                 { return alignment }
func newReadQueue() (*readQueue, error)          { return nil, errors.ErrUnsupported }
func (*readQueue) close() error                  { return nil }
func (*readQueue) run(*submission, []read) error { return errors.ErrUnsupported }
