package failover

import "slices"

// chooseTarget returns the endpoint of the call's next attempt, which may have no free slot.
func (c *call) chooseTarget(now instant) *endpoint {
	if c.preferred != nil && len(c.attempts)%2 == 0 && c.table.hasFreeSlot(c.preferred, c.class) {
		return c.preferred
	}
	// Most first attempts spread the load. A silent endpoint costs an upload seconds, and other calls wait for a
	// nonce or an epoch, so those go where the last response came from.
	if spreadsLoad := c.class != Background || c.request.MaxAttempts == 1; spreadsLoad && len(c.attempts) == 0 && c.request.Upload == nil {
		if active := c.table.chooseActive(c.class, now); active != nil {
			return active
		}
	}
	var best *endpoint
	var bestRank rank
	skipsUnreachable := c.maySkipUnreachable()
	for _, candidate := range c.table.endpoints {
		if next := c.rankEndpoint(candidate, skipsUnreachable, now); best == nil || slices.Compare(next[:], bestRank[:]) < 0 {
			best, bestRank = candidate, next
		}
	}
	return best
}

// maySkipUnreachable reports whether the next attempt need not test whether an endpoint has recovered. Reads wait for the first
// attempt of a nonce. After an outdated answer only another answer helps, and a majority that responds includes an honest endpoint.
func (c *call) maySkipUnreachable() bool {
	if len(c.attempts) == 0 {
		return c.request.MeasuresTime
	}
	if !c.attempts[len(c.attempts)-1].hasFailedAs(Outdated) {
		return false
	}
	var unreachableCount int64
	for _, target := range c.table.endpoints {
		unreachableCount += toInteger(target.isUnreachable)
	}
	return 2*unreachableCount < int64(len(c.table.endpoints))
}

// rank orders the endpoints for one call, lexicographically and the best first.
type rank [10]int64

func (c *call) rankEndpoint(target *endpoint, skipsUnreachable bool, now instant) rank {
	// The penalties of the others may be the effect of a late exchange, so they come after the suspicion.
	isFirstNonce := c.request.MeasuresTime && len(c.attempts) == 0
	return rank{
		toInteger(skipsUnreachable && target.isUnreachable),
		// Waits use up the honest endpoints, which would send each upload back to one that has dropped it.
		toInteger(c.upload == nil && c.hasSentRequest(target, now)),
		c.countUses(target, now),
		toInteger(isFirstNonce) * int64(target.suspicionTime),
		toInteger(!target.isHealthy(c.class, now)),
		toInteger(!c.table.hasFreeSlot(target, c.class)),
		int64(max(target.health[Read].avoidUntil, target.health[c.class].avoidUntil, now)),
		toInteger(target.busyUntil > now),
		toInteger(c.isBeingSearched(target, now)),
		-int64(target.responseTime),
	}
}

// hasSentRequest reports whether the call has used target, other than by a request that it has canceled or by a wait
// for an upload to another endpoint.
func (c *call) hasSentRequest(target *endpoint, now instant) bool {
	return slices.ContainsFunc(c.attempts, func(a *attempt) bool {
		if a.awaitedUpload != nil {
			return a.awaitedUpload.target == target
		}
		return a.target == target && (a.isPending || a.failure != nil) && a.isUse(now)
	})
}

// hasTriedMajority reports whether an endpoint that is not faulty has had the request.
func (c *call) hasTriedMajority(now instant) bool {
	triedCount := 0
	for _, target := range c.table.endpoints {
		if c.hasSentRequest(target, now) {
			triedCount++
		}
	}
	return triedCount >= c.table.getMajorityCount()
}

// isBeingSearched makes the calls that search divide the endpoints among them, because the budget would not take each call through all.
func (c *call) isBeingSearched(target *endpoint, now instant) bool {
	return now-c.start >= 2*silenceTimeout && target.health[c.class].slotCount > 0 && target.responseTime < c.start
}

func toInteger(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

func (c *call) countUses(target *endpoint, now instant) (useCount int64) {
	for _, earlier := range c.attempts {
		useCount += toInteger(earlier.target == target && earlier.isUse(now))
	}
	return useCount
}

// isUse is false for a failure from which the endpoint has evidently recovered. The call would otherwise try every dead
// endpoint before it returns to the only live one.
func (a *attempt) isUse(now instant) bool {
	isTransient := a.hasFailedAs(Unreachable) || a.hasFailedAs(Behind)
	return !isTransient || a.target.responseTime <= a.endTime || !a.target.isHealthy(a.class, now)
}
