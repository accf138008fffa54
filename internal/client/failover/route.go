package failover

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// lossProbeInterval is the minimum time between two loss probes of an endpoint.
	lossProbeInterval = 250 * time.Millisecond
	// lossPollInterval is how often a call with a silent attempt checks for an accepted loss probe.
	lossPollInterval = 50 * time.Millisecond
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

// replaceSilentAttempt runs while the call's hedge is queued, and returns the delay until it should run again. Silent
// attempts can hold every slot of Config.MaxInFlight, and may be lost or only slow. A loss probe, which is a hedge without
// a slot, distinguishes the two: once one is accepted, each older silent attempt is repeated in its slot, on that route.
// Possible uploads and attempts at overloaded endpoints do not count as silent.
func (c *call) replaceSilentAttempt() time.Duration {
	index := slices.IndexFunc(c.attempts, func(a *attempt) bool { return a.isPending && !a.isLossProbe && !a.hasEnded.Load() })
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
	if probed := silent.target.probedRoute.Load(); probed != nil && silent.start.Before(probed.origin) {
		c.pool.acquireReplacement(silent.target)
		c.sendAttempt(&attempt{target: silent.target, route: probed})
		c.cancelAttempt(silent)
	} else if c.approveLossProbe(silent.target) {
		c.sendAttempt(&attempt{target: silent.target, route: newRoute(), isLossProbe: true})
	}
	if !c.hasAttemptsLeft() {
		c.pool.cancelWait(c.queued)
		c.queued = nil
	}
	return lossPollInterval
}

// approveLossProbe reports whether the call may send a loss probe to target, and then postpones the next one.
func (c *call) approveLossProbe(target *endpoint) bool {
	now, next := int64(time.Since(c.pool.origin)), target.nextLossProbeTime.Load()
	return now >= next && !slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.isPending && a.isLossProbe }) &&
		target.nextLossProbeTime.CompareAndSwap(next, now+int64(lossProbeInterval))
}

// recordLoss directs later attempts to the route of an accepted loss probe, and frees the slots that the call still holds.
func (c *call) recordLoss(probe *attempt) {
	probe.target.route.Store(probe.route)
	probe.target.probedRoute.Store(probe.route)
	for _, lost := range c.attempts {
		if lost.isPending {
			c.cancelAttempt(lost)
		}
	}
}
