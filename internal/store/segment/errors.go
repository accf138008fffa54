package segment

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
)

// The errors that callers distinguish with errors.Is. Package store documents them.
var (
	ErrCorrupt        = errors.New("store is corrupt")
	ErrUnknownVersion = errors.New("store has an unknown format")
	ErrDiskFull       = errors.New("disk is full")
	ErrClosed         = errors.New("store is closed")
)

// ErrMustRemove means that the bytes of a segment cannot be found or zeroed singly, so that a purge has to remove the segment.
var ErrMustRemove = errors.New("segment cannot be purged in place")

func classifyError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

// retryRead repeats read after a transient error of the disk, and reports a lasting one as ErrCorrupt.
func retryRead(ctx context.Context, read func() error) error {
	err := diskread.RetryContext(ctx, read)
	if errors.Is(err, diskread.ErrUnreadable) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
