// Package freshness estimates cluster time on a client, to decide how old a certified root is.
// It does no I/O. Timestamps are microseconds since 1970, as in a header.
package freshness

import (
	"sync"
	"time"
)

// Tolerance is how far ahead of the corrected wall clock a root may be dated.
const Tolerance = time.Second

// driftDivisor bounds the rate by which the monotonic clock may outrun cluster time, at 0.1%.
const driftDivisor = 1000

// Reading is the value of both of the client's clocks at one instant.
type Reading struct {
	// Wall may be wrong and may jump.
	Wall int64
	// Monotonic has an arbitrary origin and never decreases, but may stop while a device sleeps.
	Monotonic int64
}

// Estimator keeps two estimates of cluster time and uses the later one, so that either clock can
// only make a root look older. The zero value trusts the wall clock. It is safe for concurrent use.
type Estimator struct {
	mutex sync.RWMutex
	// wallOffset is cluster time minus wall time, as the last nonce exchange measured it.
	wallOffset int64
	// Cluster time was at least anchorTime when the monotonic clock read anchorMonotonic.
	// anchorTime is 0 until the first root.
	anchorTime, anchorMonotonic int64
	newestTimestamp             int64
	synchronized                bool
}

// Estimate returns the cluster time at now. The age of a root is that minus its timestamp.
func (e *Estimator) Estimate(now Reading) int64 {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.anchorTime == 0 {
		return now.Wall + e.wallOffset
	}
	return max(now.Wall+e.wallOffset, e.anchorTime+now.Monotonic-e.anchorMonotonic)
}

// GetNewestTimestamp returns the timestamp of the newest root that Observe accepted, or 0.
func (e *Estimator) GetNewestTimestamp() int64 {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.newestTimestamp
}

// IsSynchronized reports whether Synchronize has been called.
func (e *Estimator) IsSynchronized() bool {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.synchronized
}

// Observe records a certified timestamp. If the timestamp is more than Tolerance ahead of the
// corrected wall clock, it records nothing and returns that lead. Otherwise it returns 0.
func (e *Estimator) Observe(timestamp int64, now Reading) time.Duration {
	e.mutex.RLock()
	lead, isNewest := timestamp-(now.Wall+e.wallOffset), timestamp > e.newestTimestamp
	e.mutex.RUnlock()
	if lead > Tolerance.Microseconds() {
		return time.Duration(lead) * time.Microsecond
	}
	if isNewest {
		e.advanceAnchor(timestamp, now.Monotonic)
	}
	return 0
}

// advanceAnchor keeps the old anchor's progress, less the drift allowance. Otherwise a replica
// could hold the estimate back by revealing ever older successors of the newest root.
func (e *Estimator) advanceAnchor(timestamp, monotonic int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.newestTimestamp = max(e.newestTimestamp, timestamp)
	if e.anchorTime != 0 {
		elapsed := monotonic - e.anchorMonotonic
		timestamp = max(timestamp, e.anchorTime+elapsed-elapsed/driftDivisor)
	}
	e.anchorTime, e.anchorMonotonic = timestamp, monotonic
}

// Synchronize records a nonce exchange: the block with this timestamp was created after sent and
// before received. So cluster time at sent was at most timestamp, and the estimate takes that
// upper bound. A replica that delays the exchange can only make roots look older.
func (e *Estimator) Synchronize(timestamp int64, sent, received Reading) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.synchronized, e.newestTimestamp = true, max(e.newestTimestamp, timestamp)
	e.wallOffset, e.anchorTime, e.anchorMonotonic = timestamp-sent.Wall, timestamp, sent.Monotonic
	// A wall clock that the exchange confirms is more precise than the bound.
	if e.wallOffset >= 0 && e.wallOffset <= Tolerance.Microseconds() && timestamp <= received.Wall {
		e.wallOffset, e.anchorMonotonic = 0, received.Monotonic
	}
}
