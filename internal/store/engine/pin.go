package engine

import (
	"math"
	"sync/atomic"
)

// ReaderCount counts the readers of some memory, until that expires.
type ReaderCount struct {
	// value is negative from the moment that the memory may be reused.
	value atomic.Int64
}

// Acquire adds a reader and returns true, unless c has expired.
func (c *ReaderCount) Acquire() bool { return c.value.Add(1) > 0 }

// Expire makes each later Acquire fail and returns true, unless c has a reader.
func (c *ReaderCount) Expire() bool {
	return c.value.CompareAndSwap(0, math.MinInt64) || c.value.Load() < 0
}

// Pin keeps later commits from reusing the memory of a snapshot, and that of the leaves which are evicted while it is held.
type Pin struct {
	// Snapshot and Leaves have been acquired. Only the engine uses them.
	Snapshot, Leaves *ReaderCount
}

// Release ends one call of Snapshot.Pin.
func (p Pin) Release() {
	p.Leaves.value.Add(-1)
	p.Snapshot.value.Add(-1)
}
