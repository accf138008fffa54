package clustertest

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

// WaitUntil polls check until it returns nil, and fails the test after ReadyTimeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(ReadyTimeout); ; time.Sleep(25 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s: %v", description, err)
		}
	}
}

// NewOffsetClock returns a client's clock whose wall time is wrong by offset.
func NewOffsetClock(offset time.Duration) proofjoin.Clock { return offsetClock{time.Now(), offset} }

type offsetClock struct {
	origin time.Time
	offset time.Duration
}

func (c offsetClock) Now() time.Time         { return time.Now().Add(c.offset) }
func (c offsetClock) Elapsed() time.Duration { return time.Since(c.origin) }
