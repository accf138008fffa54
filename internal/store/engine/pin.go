package engine

import (
	"math"
	"sync/atomic"
)

// Pin keeps later commits from reusing the memory of a snapshot.
type Pin struct {
	// readerCount is negative from the moment that the snapshot's memory may be reused.
	readerCount atomic.Int64
}

// Acquire adds a reader and returns p, or returns ErrExpired.
func (p *Pin) Acquire() (*Pin, error) {
	if p.readerCount.Add(1) <= 0 {
		return nil, ErrExpired
	}
	return p, nil
}

// Release ends one call of Snapshot.Pin.
func (p *Pin) Release() { p.readerCount.Add(-1) }

// Expire makes each later Acquire fail and returns true, unless p has a reader. Only the engine calls it.
func (p *Pin) Expire() bool {
	return p.readerCount.CompareAndSwap(0, math.MinInt64) || p.readerCount.Load() < 0
}
