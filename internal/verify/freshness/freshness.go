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

// Reading is the value of the client's clocks at one instant.
type Reading struct {
	// Wall may be wrong and may jump.
	Wall int64
	// Monotonic has an arbitrary origin and never decreases, but may stop while a device sleeps.
	Monotonic int64
	// Suspended is the part of Monotonic that the system reports as a suspension.
	Suspended int64
}

// Estimator keeps two estimates of cluster time and uses the later one, so that either clock can
// only make a root look older. The zero value trusts the wall clock. It is safe for concurrent use.
//
// It holds the times of one epoch. The first header of a later epoch resets it, because the keys
// that signed those times have retired, and a header of an earlier epoch has no effect.
type Estimator struct {
	// TrustsWallClock lets the wall clock prove roots fresh, unless an exchange shows it slow. Set it before the first use.
	TrustsWallClock bool
	mutex           sync.RWMutex
	epochTimes
}

type epochTimes struct {
	epoch uint64
	// wallOffset is cluster time minus wall time, as the last nonce exchange measured it.
	wallOffset int64
	// Each exchange resets anchor to its bound. Only certified timestamps advance certifiedAnchor.
	anchor, certifiedAnchor anchor
	newestTimestamp         int64
	// isWallClockSlow means that the block of the last exchange was over Tolerance ahead of the wall clock.
	isWallClockSlow bool
	// previous still proves the responses that were in flight when last ended.
	last, previous exchange
}

// anchor says that cluster time was at least time when the monotonic clock read monotonic. The zero value is none.
type anchor struct{ time, monotonic int64 }

func (a anchor) getEstimate(now Reading) int64 {
	if a.time == 0 {
		return math.MinInt64
	}
	return a.time + now.Monotonic - a.monotonic
}

// advance keeps the old anchor's progress, less the drift allowance. Otherwise a replica
// could hold the estimate back by revealing ever older successors of the newest root.
func (a *anchor) advance(timestamp, monotonic int64) {
	if a.time != 0 {
		elapsed := monotonic - a.monotonic
		timestamp = max(timestamp, a.time+elapsed-elapsed/driftDivisor)
	}
	*a = anchor{timestamp, monotonic}
}

// exchange is a nonce that was sent at start and answered after duration, and the timestamp of its block. The zero value is none.
type exchange struct {
	timestamp, duration int64
	start               Reading
}

// getAge returns the time since the nonce was sent. An exchange says nothing about now once the two clocks disagree
// on that time, because a sleep and a step of the wall clock can each hide a part of it. Nor does it after a
// suspension, whose length the system may take from a clock that counts whole seconds.
func (x exchange) getAge(now Reading) (age int64, isValid bool) {
	wall, monotonic := now.Wall-x.start.Wall, now.Monotonic-x.start.Monotonic
	doClocksDisagree := max(wall-monotonic, monotonic-wall) > Tolerance.Microseconds()
	hasBeenSuspended := now.Suspended-x.start.Suspended > Tolerance.Microseconds()
	if x.timestamp == 0 || doClocksDisagree || hasBeenSuspended {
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
func (e *Estimator) Estimate(now Reading) int64 { return e.GetEvidence(now).Estimate }

// getEstimate returns the estimate that exchanges have corrected. It requires the mutex.
func (e *Estimator) getEstimate(now Reading) int64 {
	wall := now.Wall
	if age, isSynchronized := e.last.getAge(now); isSynchronized {
		wall = e.last.start.Wall + age
	}
	return max(wall+e.wallOffset, e.anchor.getEstimate(now))
}

// GetNewestTimestamp returns the greatest certified timestamp since that of the last nonce exchange, or 0.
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
	// IsWallClockTrusted means that a root needs no exchange to pass.
	IsWallClockTrusted bool
	Estimate           int64
	// ExchangeAge is the time since the last nonce was sent, and so the greatest age of its block and of later ones.
	// ExchangeDuration is the time that its response took.
	ExchangeAge, ExchangeDuration time.Duration
	// uncertainty is the result of GetUncertainty.
	uncertainty time.Duration
	now         Reading
	exchanges   [2]exchange
}

// GetEvidence returns the evidence at now.
func (e *Estimator) GetEvidence(now Reading) Evidence {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	age, isSynchronized := e.last.getAge(now)
	evidence := Evidence{
		IsSynchronized: isSynchronized, IsWallClockTrusted: e.TrustsWallClock && !e.isWallClockSlow, Estimate: e.getEstimate(now),
		ExchangeAge: time.Duration(age) * time.Microsecond, ExchangeDuration: time.Duration(e.last.duration) * time.Microsecond,
		now: now, exchanges: [...]exchange{e.last, e.previous},
	}
	evidence.uncertainty = MaxTimestampError + evidence.ExchangeAge/driftDivisor
	if evidence.IsWallClockTrusted {
		// An exchange is only an upper bound, so it can lower the trusted time but not raise it.
		trusted := max(now.Wall, e.certifiedAnchor.getEstimate(now))
		if !isSynchronized || trusted < evidence.Estimate {
			evidence.Estimate = trusted
		}
		evidence.uncertainty = min(evidence.uncertainty, time.UnixMicro(trusted).Sub(time.UnixMicro(evidence.Estimate)))
	}
	return evidence
}

// GetUncertainty returns how much older than estimated a root can be, after an exchange or by a trusted wall clock.
func (e Evidence) GetUncertainty() time.Duration { return e.uncertainty }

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

// advanceAnchor requires the mutex.
func (e *Estimator) advanceAnchor(timestamp, monotonic int64) {
	e.newestTimestamp = max(e.newestTimestamp, timestamp)
	e.anchor.advance(timestamp, monotonic)
	e.certifiedAnchor.advance(timestamp, monotonic)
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
	e.wallOffset, e.last, e.previous = bound-sent.Wall, exchange{header.Timestamp, received.Monotonic - sent.Monotonic, sent}, e.last
	e.anchor, e.isWallClockSlow = anchor{bound, sent.Monotonic}, header.Timestamp > received.Wall+Tolerance.Microseconds()
	// A restore can discard blocks that a wrong clock had dated ahead. Their timestamps would make every later write look expired.
	e.newestTimestamp = header.Timestamp
	e.advanceAnchor(header.Timestamp, received.Monotonic)
}
