// Package freshness estimates cluster time on a client, to decide how old a certified root is.
// It does no I/O. Timestamps are microseconds since 1970, as in a header.
package freshness

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// ErrStaleRoot is wrapped by the error for a root that is authentic but too old.
var ErrStaleRoot = errors.New("stale root")

// Tolerance is how far ahead of the corrected wall clock a root may be dated.
const Tolerance = time.Second

const (
	// driftDivisor bounds the rate by which the monotonic clock may outrun cluster time, at 0.1%.
	driftDivisor = 1000
	// maxRetainedLead exceeds the 2 s by which a signer lets the timestamp of a block with nonces lag its
	// own clock. So a leader cannot set a right clock back.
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
//
// It holds the times of one epoch. The first header of a later epoch resets it, because the keys
// that signed those times have retired, and a header of an earlier epoch has no effect.
type Estimator struct {
	mutex sync.RWMutex
	epochTimes
}

type epochTimes struct {
	epoch uint64
	// wallOffset is cluster time minus wall time, as the last nonce exchange measured it.
	wallOffset int64
	// Cluster time was at least anchorTime when the monotonic clock read anchorMonotonic.
	// anchorTime is 0 until the first root.
	anchorTime, anchorMonotonic int64
	newestTimestamp             int64
	isSynchronized              bool
}

// enterEpoch reports whether epoch is the estimator's, after a reset if it is later. It requires the mutex.
func (e *Estimator) enterEpoch(epoch uint64) bool {
	if epoch > e.epoch {
		e.epochTimes = epochTimes{epoch: epoch}
	}
	return epoch == e.epoch
}

// CheckAge fails with ErrStaleRoot if header is older than maxAge at now.
func (e *Estimator) CheckAge(header *certificate.Header, now Reading, maxAge time.Duration) error {
	if age := time.UnixMicro(e.Estimate(now)).Sub(header.Time()); age > maxAge {
		return fmt.Errorf("%w: height %d is %v old, expected at most %v", ErrStaleRoot, header.Height, age, maxAge)
	}
	return nil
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

// IsSynchronized reports whether Synchronize has been called in the estimator's epoch. Until then, a
// slow wall clock makes old roots look fresh.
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

// Observe records a certified header, whose timestamp cluster time has reached whatever the wall clock says.
func (e *Estimator) Observe(header *certificate.Header, now Reading) {
	e.mutex.RLock()
	isNew := header.Epoch > e.epoch || header.Timestamp > e.newestTimestamp
	e.mutex.RUnlock()
	if !isNew {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.enterEpoch(header.Epoch) {
		e.advanceAnchor(header.Timestamp, now.Monotonic)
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

// Synchronize records a nonce exchange: the block of header was created after sent and before
// received. So its timestamp is an upper bound on cluster time at sent, and the estimate for sent
// is at most Tolerance below it. A replica that delays the exchange can only make roots look older.
func (e *Estimator) Synchronize(header *certificate.Header, sent, received Reading) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.enterEpoch(header.Epoch) {
		return
	}
	e.wallOffset, e.isSynchronized = getWallOffset(header.Timestamp, sent, received), true
	e.anchorTime, e.anchorMonotonic = sent.Wall+e.wallOffset, sent.Monotonic
	e.advanceAnchor(header.Timestamp, received.Monotonic)
}

// getWallOffset prefers a plausible wall clock to the upper bound, which is late by the time that a
// nonce takes to reach a block: over a second in a large or overloaded cluster.
func getWallOffset(timestamp int64, sent, received Reading) int64 {
	offset, tolerance := timestamp-sent.Wall, Tolerance.Microseconds()
	// The leader's clock may be the slow one.
	if offset < -maxRetainedLead.Microseconds() || timestamp > received.Wall+tolerance {
		return offset
	}
	return max(offset-tolerance, 0)
}
