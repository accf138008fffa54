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

// MaxTimestampError is how much older a root can be than the timestamps say. A signer lets the timestamp of a
// block with nonces lag its own clock by 2 s, and that of any block lead it by 500 ms.
const MaxTimestampError = 2500 * time.Millisecond

// driftDivisor bounds the difference between the rates of the client's clocks and of cluster time, at 0.1%.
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
	// previous still proves the responses that were in flight when last ended.
	last, previous exchange
}

// exchange is a nonce that was sent at start, and the timestamp of its block. The zero value is none.
type exchange struct {
	timestamp int64
	start     Reading
}

// getAge returns the time since the nonce was sent. An exchange says nothing about now once the two clocks disagree
// on that time, because a sleep and a step of the wall clock can each hide a part of it.
func (x exchange) getAge(now Reading) (age int64, isValid bool) {
	wall, monotonic := now.Wall-x.start.Wall, now.Monotonic-x.start.Monotonic
	if x.timestamp == 0 || max(wall-monotonic, monotonic-wall) > Tolerance.Microseconds() {
		return 0, false
	}
	return max(wall, monotonic), true
}

// enterEpoch reports whether epoch is the estimator's, after a reset if it is later. It requires the mutex.
func (e *Estimator) enterEpoch(epoch uint64) bool {
	if epoch > e.epoch {
		e.epochTimes = epochTimes{epoch: epoch}
	}
	return epoch == e.epoch
}

// CheckAge fails with ErrStaleRoot if the estimated age of header at now exceeds maxAge.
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
	return e.getEstimate(now)
}

// getEstimate requires the mutex.
func (e *Estimator) getEstimate(now Reading) int64 {
	wall := now.Wall
	if age, isSynchronized := e.last.getAge(now); isSynchronized {
		wall = e.last.start.Wall + age
	}
	return max(wall+e.wallOffset, e.getAnchorEstimate(now))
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

// Evidence is what a client knows about cluster time at one instant.
type Evidence struct {
	// IsSynchronized means that a nonce exchange of the present epoch applies. Until then, a slow wall clock
	// makes old roots look fresh, and the methods take Estimate for exact.
	IsSynchronized bool
	Estimate       int64
	// ExchangeAge is the time since the last nonce was sent, and so the greatest age of its block and of later ones.
	ExchangeAge time.Duration
	now         Reading
	exchanges   [2]exchange
}

// GetEvidence returns the evidence at now.
func (e *Estimator) GetEvidence(now Reading) Evidence {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	age, isSynchronized := e.last.getAge(now)
	return Evidence{isSynchronized, e.getEstimate(now), time.Duration(age) * time.Microsecond, now, [...]exchange{e.last, e.previous}}
}

// GetUncertainty returns how much older than estimated a root can be after an exchange.
func (e Evidence) GetUncertainty() time.Duration {
	return MaxTimestampError + e.ExchangeAge/driftDivisor
}

// IsFreshByTimestamp reports whether timestamp alone proves that its root is at most maxAge old.
func (e Evidence) IsFreshByTimestamp(timestamp int64, maxAge time.Duration) bool {
	return timestamp >= e.getTimestampLimit(maxAge)
}

func (e Evidence) getTimestampLimit(maxAge time.Duration) int64 {
	if e.IsSynchronized {
		maxAge -= e.GetUncertainty()
	}
	return e.Estimate - maxAge.Microseconds()
}

// GetMinTimestamp returns the least timestamp of a root that is proven to be at most maxAge old, by that timestamp
// or because the root does not precede the block of a nonce that was sent within maxAge.
func (e Evidence) GetMinTimestamp(maxAge time.Duration) int64 {
	limit := e.getTimestampLimit(maxAge)
	for _, x := range e.exchanges {
		if age, isValid := x.getAge(e.now); e.IsSynchronized && isValid && age+age/driftDivisor <= maxAge.Microseconds() {
			limit = min(limit, x.timestamp)
		}
	}
	return max(limit, e.Estimate-maxAge.Microseconds())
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

// Synchronize records a nonce exchange: the block of header was created after sent and before received. So its
// timestamp is an upper bound on the leader's time at sent, and a delay can only make roots look older. An earlier
// exchange stays in use if its bound is lower and the block does not refute it.
func (e *Estimator) Synchronize(header *certificate.Header, sent, received Reading) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.enterEpoch(header.Epoch) {
		return
	}
	bound := header.Timestamp
	if age, isSynchronized := e.last.getAge(sent); isSynchronized {
		if earlier := e.getEstimate(sent) + age/driftDivisor; header.Timestamp <= earlier+received.Monotonic-sent.Monotonic {
			bound = min(bound, earlier)
		}
	}
	e.wallOffset, e.last, e.previous = bound-sent.Wall, exchange{header.Timestamp, sent}, e.last
	e.anchorTime, e.anchorMonotonic = bound, sent.Monotonic
	e.advanceAnchor(header.Timestamp, received.Monotonic)
}
