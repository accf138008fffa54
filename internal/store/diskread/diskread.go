// Package diskread tells a sector that cannot be read from a transient error of the disk.
package diskread

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

// The delays between the attempts double, and add up to 6.3 s. A shorter outage of the disk costs no recovery.
const (
	attemptCount = 7
	firstDelay   = 100 * time.Millisecond
	// RetryDuration exceeds the sum of the delays.
	RetryDuration = firstDelay << (attemptCount - 1)
)

// ErrUnreadable means that a read keeps failing. The data may still be intact, so the caller keeps it until
// it has a replacement.
var ErrUnreadable = errors.New("data is unreadable")

// IsMediaError reports whether err is how Linux reports a bad sector, or a failed checksum of the file system.
func IsMediaError(err error) bool {
	// EUCLEAN, which package syscall defines only on Linux.
	const structureNeedsCleaning = syscall.Errno(117)
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, structureNeedsCleaning)
}

// Retry calls read until it returns nil or an error other than a media error. If all attempts fail, the
// result wraps ErrUnreadable and the last error. read must only open and read files.
func Retry(read func() error) error { return RetryContext(context.Background(), read) }

// RetryContext is Retry that makes no attempt but the first once ctx has ended.
func RetryContext(ctx context.Context, read func() error) error {
	for attempt := 1; ; attempt++ {
		err := read()
		if !IsMediaError(err) {
			return err
		}
		if attempt < attemptCount {
			select {
			case <-time.After(firstDelay << (attempt - 1)):
				continue
			case <-ctx.Done():
			}
		}
		return fmt.Errorf("%w in %d attempts: %w", ErrUnreadable, attempt, err)
	}
}
