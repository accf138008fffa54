package segment

import (
	"errors"
	"fmt"
	"syscall"
)

// The errors that callers distinguish with errors.Is. Package store documents them.
var (
	ErrCorrupt        = errors.New("store is corrupt")
	ErrUnknownVersion = errors.New("store has an unknown format")
	ErrDiskFull       = errors.New("disk is full")
	ErrClosed         = errors.New("store is closed")
)

func classifyError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}
