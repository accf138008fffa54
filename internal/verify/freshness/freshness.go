// Package freshness estimates cluster time on a client, to decide how old a certified root is.
// It does no I/O. Timestamps are microseconds since 1970, as in a header.
package freshness

import (
	"math"
	"sync"
	"time"
)

// Tolerance is how far ahead of the corrected wall clock a root may be dated.
const Tolerance = time.Second

const (
	// driftDivisor bounds the rate by which the monotonic clock may outrun cluster time, at 0.1%.
	driftDivisor = 1000
	// maxRetainedLead exceeds the lag that followers tolerate in a leader's clock.
	maxRetainedLead = 2500 * time.Millisecond
)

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
	isSynchronized              bool
	// isDistrusted means that the wall clock is unusable until the next exchange.
	isDistrusted bool
}

// DistrustWallClock makes the estimate unusable until the next nonce exchange.
func (e *Estimator) DistrustWallClock() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isDistrusted = true
}

// IsDistrusted reports whether no root may be accepted before a nonce exchange.
func (e *Estimator) IsDistrusted() bool {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.isDistrusted
}

// Estimate returns the cluster time at now. The age of a root is that minus its timestamp.
func (e *Estimator) Estimate(now Reading) int64 {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return max(now.Wall+e.wallOffset, e.getAnchorEstimate(now))
}

// getAnchorEstimate requires the mutex.
func (e *Estimator) getAnchorEstimate(now Reading) int64 {
	if e.anchorTime == 0 {
		return math.MinInt64
	}
	return e.anchorTime + now.Monotonic - e.anchorMonotonic
}

// GetNewestTimestamp returns the timestamp of the newest root, or 0.
func (e *Estimator) GetNewestTimestamp() int64 {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.newestTimestamp
}

// IsSynchronized reports whether Synchronize has been called.
func (e *Estimator) IsSynchronized() bool {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.isSynchronized
}

// GetLead returns how far timestamp is ahead of the corrected wall clock if that exceeds Tolerance,
// and otherwise 0.
func (e *Estimator) GetLead(timestamp int64, now Reading) time.Duration {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if lead := timestamp - (now.Wall + e.wallOffset); lead > Tolerance.Microseconds() {
		return time.Duration(lead) * time.Microsecond
	}
	return 0
}

// Observe records a certified timestamp, which cluster time has reached whatever the wall clock says.
func (e *Estimator) Observe(timestamp int64, now Reading) {
	if timestamp > e.GetNewestTimestamp() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.advanceAnchor(timestamp, now.Monotonic)
	}
}

// advanceAnchor keeps the old anchor's progress, less the drift allowance. Otherwise a replica
// could hold the estimate back by revealing ever older successors of the newest root. It requires
// the mutex.
func (e *Estimator) advanceAnchor(timestamp, monotonic int64) {
	e.newestTimestamp = max(e.newestTimestamp, timestamp)
	if e.anchorTime != 0 {
		elapsed := monotonic - e.anchorMonotonic
		timestamp = max(timestamp, e.anchorTime+elapsed-elapsed/driftDivisor)
	}
	e.anchorTime, e.anchorMonotonic = timestamp, monotonic
}

// Synchronize records a nonce exchange: the block with this timestamp was created after sent and
// before received. Unless the wall clock may stay in use, the estimate takes timestamp as the time at
// sent. That is an upper bound, so a replica that delays the exchange can only make roots look older.
func (e *Estimator) Synchronize(timestamp int64, sent, received Reading, maxAge time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.acceptsWallClock(timestamp, sent, received, maxAge) {
		e.wallOffset, e.anchorTime, e.anchorMonotonic = 0, sent.Wall, sent.Monotonic
		e.advanceAnchor(timestamp, received.Monotonic)
	} else {
		e.wallOffset, e.anchorTime, e.anchorMonotonic = timestamp-sent.Wall, timestamp, sent.Monotonic
	}
	e.isSynchronized, e.isDistrusted, e.newestTimestamp = true, false, max(e.newestTimestamp, timestamp)
}

// acceptsWallClock prefers a plausible wall clock to the bound, which is late by the time that a
// nonce takes to reach a block: over a second in a large or overloaded cluster.
func (e *Estimator) acceptsWallClock(timestamp int64, sent, received Reading, maxAge time.Duration) bool {
	switch tolerance := Tolerance.Microseconds(); {
	case timestamp < sent.Wall:
		// The leader's clock may be the slow one.
		return received.Wall-timestamp <= min(maxAge/2, maxRetainedLead).Microseconds()
	case timestamp <= sent.Wall+tolerance:
		return true
	default:
		return !e.isDistrusted && max(timestamp, e.getAnchorEstimate(received)) <= received.Wall+tolerance
	}
}
