package failover

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// route stands for one replica behind an endpoint. Its id is sent in the query string, for a load balancer to hash.
type route struct {
	id     uint32
	origin time.Time
	// progressTime is when a body of any attempt with this route last advanced, relative to origin.
	progressTime atomic.Int64
}

func newRoute() *route { return &route{id: rand.Uint32(), origin: time.Now()} }

func (r *route) recordProgress() { r.progressTime.Store(int64(time.Since(r.origin))) }

func (r *route) getTimeSinceProgress() time.Duration {
	return time.Since(r.origin) - time.Duration(r.progressTime.Load())
}

// replaceSilentAttempt runs while the call's hedge is queued, and returns the delay until it should run again. The attempts
// of a silent route can hold every slot of Config.MaxInFlight, so it repeats such an attempt in its slot, with a new route.
// That costs a connection and the attempt's progress, so it spares hedges, possible uploads and overloaded endpoints.
func (c *call) replaceSilentAttempt() time.Duration {
	index := slices.IndexFunc(c.attempts, func(a *attempt) bool { return a.isPending && !a.isHedge && !a.hasEnded.Load() })
	if index < 0 {
		return maxHedgeDelay
	}
	silent, timeout := c.attempts[index], maxHedgeDelay
	if c.pool.hasWriteBacklog() {
		timeout = backlogHedgeDelay
	}
	silentTime := min(time.Since(silent.start)-getSlowUploadTime(c.requestBytes), silent.route.getTimeSinceProgress())
	remainingOverload := time.Duration(silent.target.overloadedUntil.Load()) - time.Since(c.pool.origin)
	if delay := max(timeout-silentTime, remainingOverload); delay > 0 {
		return delay
	}
	silent.target.route.CompareAndSwap(silent.route, newRoute())
	c.pool.acquireReplacement(silent.target)
	c.startAttempt(silent.target)
	c.cancelAttempt(silent)
	if !c.hasAttemptsLeft() {
		c.pool.cancelWait(c.queued)
		c.queued = nil
	}
	return c.hedgeDelay
}
