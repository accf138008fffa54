package failover

import "slices"

// hedge returns a hedge that starts now, or else the time at which it should be called again. The call has a pending attempt.
func (c *call) hedge(now instant) (*attempt, instant) {
	// A response that outlasts its transfer deadline may still fill the link, so it gets only the hedges that the invariant needs.
	isAdvancing := func(a *attempt) bool { return a.isPending && a.isAdvancing(now) }
	isDownloading := c.keepFurthestDownload(now) || now < c.hedgeBase.transferDeadline && slices.ContainsFunc(c.attempts, isAdvancing)
	paidTime, regularTime, freeTime := c.getHedgeTimes(now)
	if now < paidTime && c.countPending() == 1 {
		return nil, paidTime
	} else if now < paidTime {
		return nil, min(paidTime, now+pollInterval)
	}
	l, target := &c.table.lanes[c.class], c.chooseTarget(now)
	quietTime := c.attempts[slices.IndexFunc(c.attempts, func(a *attempt) bool { return a.isPending })].getQuietTime()
	hasSlot := c.table.hasFreeSlot(target, c.class)
	switch {
	case isDownloading, c.hedgeBase.isLarge() && c.countCurrent() >= max(largeAttemptLimit, c.table.getMajorityCount()):
	case now < regularTime && c.isBeingSearched(target, now):
	case now < freeTime && (!hasSlot || l.queue.Len() > 0 || !c.table.spendBudget()):
		// While calls queue, an attempt is slow because of the load.
	case hasSlot || l.newestAcceptedStart > quietTime && now >= quietTime+lossTimeout:
		// If a later request has been answered, the attempt is lost and not slow, so its hedge needs no slot.
		if c.hedgeDelay = min(2*c.hedgeDelay, silenceTimeout); hasSlot {
			target.health[c.class].slotCount++
		}
		return c.startAttempt(&attempt{target: target, route: c.table.newRoute(), holdsSlot: hasSlot}, now), 0
	case now >= quietTime+silenceTimeout && now >= l.nextProbeTime:
		// Nothing else can find that out if lost attempts hold every slot.
		l.nextProbeTime = now + probeInterval
		return c.startAttempt(&attempt{target: target, route: c.table.newRoute(), isProbe: true}, now), 0
	}
	return nil, now + pollInterval
}

// getHedgeTimes returns when the next hedge may start if the budget pays for it, when it would without a search, and when it needs no budget.
func (c *call) getHedgeTimes(now instant) (paidTime, regularTime, freeTime instant) {
	base := c.hedgeBase
	if base.isLarge() {
		freeTime = min(base.start+base.getUploadTime()+c.hedgeDelay, base.transferDeadline)
		return freeTime, freeTime, freeTime
	}
	delay := c.hedgeDelay
	if base.target.responseTime <= 0 {
		// With TCP and TLS, the first request to an endpoint takes three round trips.
		delay = max(delay, min(hedgeLatencyFactor*delay, minBlockHedgeDelay))
	}
	paidTime, freeTime = base.start+delay, base.start+max(delay, lossTimeout)
	if maySearch := c.preferred == nil && c.countCurrent() < min(maxSearchWidth, len(c.table.endpoints)); maySearch {
		paidTime = min(paidTime, max(base.start, c.start+2*silenceTimeout)+searchInterval)
	}
	return c.limitDelay(paidTime, now), base.start + delay, freeTime
}

// countCurrent counts the pending attempts, except the waits for an upload that the call has given up.
func (c *call) countCurrent() (currentCount int) {
	for _, started := range c.attempts {
		if started.isPending && started.awaitedUpload == c.upload {
			currentCount++
		}
	}
	return currentCount
}

// keepFurthestDownload reports whether a response is advancing. A hedge can start before the first byte of a response,
// and two responses would share the client's link, so it cancels all but the one that has come furthest.
func (c *call) keepFurthestDownload(now instant) (isDownloading bool) {
	var furthest *attempt
	for _, other := range c.attempts {
		if !other.isPending || !other.isAdvancing(now) || now >= other.transferDeadline {
			continue
		}
		if furthest == nil || other.receivedBytes.Load() > furthest.receivedBytes.Load() {
			furthest, other = other, furthest
		}
		if other != nil {
			other.isPending = false
			other.cancelAfter(0)
		}
	}
	return furthest != nil
}
