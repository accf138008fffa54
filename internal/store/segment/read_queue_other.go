//go:build !linux

package segment

import "errors"

// Only Linux has asynchronous reads here.
type (
	readQueue  struct{}
	submission struct{}
)

func newReadQueue() (*readQueue, error)          { return nil, errors.ErrUnsupported }
func (*readQueue) close() error                  { return nil }
func (*readQueue) run(*submission, []read) error { return errors.ErrUnsupported }
