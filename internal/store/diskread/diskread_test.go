package diskread

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingMediaErrorIsUnreadable(t *testing.T) {
	for _, test := range []struct {
		cause    error
		duration time.Duration
		expected error
	}{
		{syscall.EIO, 6 * time.Second, nil},
		{syscall.EIO, time.Hour, ErrUnreadable},
		{syscall.EBADMSG, time.Hour, ErrUnreadable},
		{syscall.EMFILE, time.Hour, syscall.EMFILE},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := Retry(func() error {
				if time.Since(start) >= test.duration {
					return nil
				}
				return &fs.PathError{Op: "read", Err: test.cause}
			})
			if !errors.Is(err, test.expected) || errors.Is(err, ErrUnreadable) != errors.Is(test.expected, ErrUnreadable) {
				t.Errorf("%v for %v: error is %v, expected %v", test.cause, test.duration, err, test.expected)
			}
		})
	}
}
