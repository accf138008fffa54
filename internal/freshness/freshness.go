// Package freshness estimates cluster time on a client, to decide how old a certified root is.
// It does no I/O. Timestamps are microseconds since 1970, as in a header.
package freshness

import (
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
	// repeatInterval is the time after which an exchange that was too slow to decide is repeated.
	repeatInterval = 5 * time.Second
)

// Need says how urgently an Estimator needs a nonce exchange.
type Need uint8

// The needs, in ascending order of urgency.
const (
	// NotNeeded means that the estimate is usable, and that no exchange is due.
	NotNeeded Need = iota
	// Useful means that the estimate is usable, and that an exchange may make it less strict.
	Useful
	// Required means that no root may be accepted before an exchange.
	Required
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
	// isInconclusive means that the last exchange neither confirmed nor refuted the wall clock.
	isInconclusive bool
	// checkMonotonic is the time of the last exchange, or of Start before the first one.
	checkMonotonic int64
}

// Start records that the client begins to rely on the estimate.
func (e *Estimator) Start(now Reading) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.checkMonotonic = now.Monotonic
}

// DistrustWallClock makes a nonce exchange Required.
func (e *Estimator) DistrustWallClock() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isDistrusted = true
}

// GetNeed returns the need of a read with the freshness bound maxAge. A wall clock that no exchange
// has checked is usable for one bound after Start. A fresh root after that implies a quorum, which
// can also certify a nonce.
func (e *Estimator) GetNeed(now Reading, maxAge time.Duration) Need {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	switch elapsed := now.Monotonic - e.checkMonotonic; {
	case e.isDistrusted || !e.isSynchronized && elapsed > maxAge.Microseconds():
		return Required
	case e.isInconclusive && elapsed > repeatInterval.Microseconds():
		return Useful
	}
	return NotNeeded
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
// before received. So cluster time at sent was at most timestamp, and the estimate takes that
// upper bound. A replica that delays the exchange can only make roots look older.
//
// A wall clock that is behind the bound by at most Tolerance is more precise, and stays in use. So
// does one by which the block is at most half of maxAge old, because the leader's clock may be the
// slow one.
func (e *Estimator) Synchronize(timestamp int64, sent, received Reading, maxAge time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	offset := timestamp - sent.Wall
	if offset <= Tolerance.Microseconds() && (offset >= 0 || received.Wall-timestamp <= min(maxAge/2, maxRetainedLead).Microseconds()) {
		offset = 0
	}
	e.wallOffset, e.anchorTime, e.anchorMonotonic = offset, sent.Wall+offset, sent.Monotonic
	if e.newestTimestamp = max(e.newestTimestamp, timestamp); offset == 0 {
		e.advanceAnchor(timestamp, received.Monotonic)
	}
	e.isSynchronized, e.isDistrusted, e.checkMonotonic = true, false, received.Monotonic
	e.isInconclusive = offset > 0 && timestamp <= received.Wall
}
