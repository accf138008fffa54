package failover

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const never = instant(math.MaxInt64)

// call is the state machine of one Pool.Call. Its events are advance, handleUpload, handleFailure, handleSuccess and close.
type call struct {
	table           *table
	request         *Request
	class           Class
	start, deadline instant
	preferred       *endpoint
	// wake makes the driver call advance.
	wake func()

	attempts []*attempt
	// reserved is the next attempt, if that holds its slot already.
	reserved     *attempt
	queueElement *list.Element
	isEvicted    bool
	// hedgeBase is the last attempt other than a probe. The next hedge follows it by hedgeDelay.
	hedgeBase  *attempt
	hedgeDelay time.Duration
	// retryTime is never unless a failure is still to be retried.
	retryTime   instant
	isRetryPaid bool
	backoff     time.Duration
	// upload is the acknowledged attempt of Request.Upload, or nil while the writes have to be uploaded.
	upload *attempt
	// last is the latest failure, and worst the most informative.
	last, worst *Failure
	// mayBeShed means that last is what an overload of writes causes. isAbandoned means that advance has ended the call for that.
	mayBeShed, isAbandoned bool
}

// newCall returns a call whose first attempt is due. The caller sets wake.
func (t *table) newCall(request *Request, now, deadline instant) *call {
	t.budget = min(t.budget+1, maxBudget)
	c := &call{table: t, request: request, class: request.Class, start: now, deadline: deadline, retryTime: now, isRetryPaid: true, backoff: minBackoff}
	if c.hedgeDelay = t.getHedgeDelay(c.class); request.Preferred != "" {
		c.preferred, c.hedgeDelay = t.findByName(request.Preferred), silenceTimeout
	}
	return c
}

// advance returns an attempt that starts now, or else the time at which it should be called again.
func (c *call) advance(now instant) (started *attempt, wakeTime instant) {
	if c.reserved == nil && c.upload != nil && now >= c.upload.transferDeadline && (c.mayUseLoadBalancers() || !c.hasTriedMajority(now)) {
		c.upload = nil // Nothing proves an acknowledgment.
	}
	switch {
	case now >= c.deadline:
		return nil, never
	case c.reserved != nil:
		started, c.reserved = c.reserved, nil
		return c.startAttempt(started, now), 0
	case c.queueElement != nil || !c.hasAttemptsLeft():
		return nil, never
	case c.retryTime <= now:
		return c.retry(now)
	case c.countPending() == 0:
		return nil, c.retryTime
	}
	started, wakeTime = c.hedge(now)
	return started, min(wakeTime, c.retryTime)
}

func (c *call) hasAttemptsLeft() bool {
	return c.request.MaxAttempts == 0 || len(c.attempts) < c.request.MaxAttempts
}

func (c *call) countPending() (pendingCount int) {
	for _, started := range c.attempts {
		if started.isPending {
			pendingCount++
		}
	}
	return pendingCount
}

// retry starts the first attempt, or the one that follows a failure.
func (c *call) retry(now instant) (*attempt, instant) {
	target := c.chooseTarget(now)
	if c.isRetryPaid = c.isRetryPaid || c.isRetryFree(target, now) || c.table.spendBudget(); !c.isRetryPaid {
		if c.isAbandoned = c.isShed(now) && c.countPending() == 0; c.isAbandoned {
			return nil, never
		}
		c.retryTime = now + c.takeBackoff()
		return c.advance(now)
	}
	switch {
	case c.table.hasFreeSlot(target, c.class) && c.countPending() == 0:
		c.reserve(target, target.route)
	case c.table.hasFreeSlot(target, c.class):
		c.reserve(target, c.table.newRoute())
	case c.countPending() == 0:
		c.table.enqueue(c)
	default:
		c.retryTime = never // A hedge takes its place.
	}
	return c.advance(now)
}

// isRetryFree reports whether a retry is likely to succeed, or tests an idle endpoint. The network may have caused the long
// penalties of all endpoints, as a captive portal does. An overloaded replica mixes successes with its refusals.
// An old write outlasts an outage only if it reaches the next leader before the first receipt, as new calls do, and
// asks for its result until the backlog has drained. The outage has emptied the budget by then.
func (c *call) isRetryFree(target *endpoint, now instant) bool {
	h := &target.health[c.class]
	hasSucceeded := h.failureTime == 0 && c.last.Kind != Overloaded
	isOldWrite := c.class == Write && c.last.Kind <= Pending && !c.isShed(now) && now-c.start >= 2*silenceTimeout
	return target.isHealthy(c.class, now) || isOldWrite || hasSucceeded || h.slotCount == 0 && now-h.failureTime >= maxBackoff
}

func (c *call) takeBackoff() time.Duration {
	delay := time.Duration(float64(c.backoff) * (1 + c.table.config.Random()) / 2)
	c.backoff = min(2*c.backoff, maxBackoff)
	return delay
}

func (c *call) reserve(target *endpoint, route uint32) {
	target.health[c.class].slotCount++
	c.reserved = &attempt{target: target, class: c.class, route: route, holdsSlot: true}
}

func (c *call) leaveQueue() {
	c.table.lanes[c.class].queue.Remove(c.queueElement)
	c.queueElement = nil
}

func (c *call) startAttempt(started *attempt, now instant) *attempt {
	if len(c.attempts) == 0 && c.upload == nil {
		c.table.cursor++
		started.isDeclinable = c.mayBeDeclined(started.target, now)
	}
	started.class, started.start, started.isPending = c.class, now, true
	started.isUpload, started.awaitedUpload = c.request.Upload != nil && c.upload == nil, c.upload
	started.transferDeadline = c.getTransferDeadline(started)
	if c.request.MeasuresTime {
		started.target.suspicionTime, started.transferDeadline = now, min(started.transferDeadline, now+searchInterval)
	}
	if !started.isProbe {
		c.hedgeBase = started
	}
	c.attempts, c.retryTime, c.isRetryPaid = append(c.attempts, started), never, false
	return started
}

// getTransferDeadline returns until when a slow link may explain started. A faulty endpoint can imitate
// such a link, so all attempts together get three quarters of the timeout, and a majority of later ones a fifth of it.
// A wait shares that part with its upload.
func (c *call) getTransferDeadline(started *attempt) instant {
	timeout := c.deadline - c.start
	limit, lateInterval := c.deadline-timeout/4, min(searchInterval, timeout/5/time.Duration(c.table.getMajorityCount()))
	return min(started.start+(c.deadline-started.start)/2, max(limit, cmp.Or(started.awaitedUpload, started).start+lateInterval))
}

// limitDelay returns dueTime, or the transfer deadline of hedgeBase if that is earlier and the endpoints that have had the request
// may all be faulty. A replica holds a nonce for a block, so the shorter deadline of its response does not count.
func (c *call) limitDelay(dueTime, now instant) instant {
	if limit := c.getTransferDeadline(c.hedgeBase); limit < dueTime && c.preferred == nil && !c.hasTriedMajority(now) {
		return limit
	}
	return dueTime
}

// setRequestBytes counts the first attempt of joined small writes as small. Those mostly come from a server with a fast
// link, whose many callers would all wait for a silent replica.
func (c *call) setRequestBytes(started *attempt, requestBytes int) {
	if isJoined := c.class == Write && c.request.Upload == nil; !isJoined || len(c.attempts) > 1 {
		started.requestBytes = requestBytes
	}
}

// mayBeDeclined reports whether the call loses little if target refuses it as busy. A single endpoint may be a load balancer.
func (c *call) mayBeDeclined(target *endpoint, now instant) bool {
	isAlternative := func(other *endpoint) bool { return other != target && other.isHealthy(c.class, now) }
	return c.request.MaxAttempts == 0 && c.preferred == nil && c.request.Upload == nil && target.busyUntil <= now &&
		(len(c.table.endpoints) == 1 || slices.ContainsFunc(c.table.endpoints, isAlternative))
}

// finishAttempt frees the slot of an attempt whose request has ended, unless the next attempt has taken it over.
func (t *table) finishAttempt(finished *attempt, now instant) {
	if finished.isPending = false; finished.holdsSlot {
		finished.holdsSlot = false
		t.releaseSlot(finished.target, finished.class, now)
	}
}

// continueAt gives the next attempt the endpoint, the route and the slot of previous. The pending attempts are obsolete, except the
// waits, any of which can return the receipt.
func (c *call) continueAt(previous *attempt, now instant) {
	for _, other := range c.attempts {
		if other.awaitedUpload == nil {
			other.detach(now, false)
		}
	}
	c.reserved = &attempt{target: previous.target, class: c.class, route: previous.route, holdsSlot: previous.holdsSlot}
	previous.holdsSlot = false
}

// handleUpload follows an acknowledged upload by a wait at the same replica, which alone learns if the leader sheds it.
func (c *call) handleUpload(acknowledged *attempt, now instant) {
	c.continueAt(acknowledged, now)
	c.attempts = slices.DeleteFunc(c.attempts, func(a *attempt) bool { return a == acknowledged })
	c.upload, c.hedgeDelay = acknowledged, c.table.getHedgeDelay(c.class)
}

// handleSuccess penalizes the endpoints that the accepted attempt has overtaken or refuted.
func (c *call) handleSuccess(accepted *attempt, now instant) {
	if c.table.recordSuccess(accepted, now); c.class == Write {
		c.table.overload.recordSuccess(now)
	}
	if c.request.MeasuresTime {
		c.table.recordClockSource(accepted)
	}
	if c.request.MaxAttempts != 1 {
		c.table.lanes[c.class].recordLatency(accepted.endTime - accepted.start)
	}
	for _, earlier := range c.attempts[:slices.Index(c.attempts, accepted)] {
		switch {
		case earlier.isPending && earlier.isTrickling(now):
			c.table.penalize(earlier, Invalid, now)
		case earlier.isPending, earlier.hasFailedAs(Refused) && c.preferred == nil:
			c.table.penalize(earlier, Unreachable, now)
		}
	}
}

// handleFailure schedules a retry, or returns the failure that ends the call.
func (c *call) handleFailure(failed *attempt, failure *Failure, now instant) *Failure {
	isFirstOutdated := failure.Kind == Outdated && !slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.hasFailedAs(Outdated) })
	failed.failure, failed.endTime, c.last = failure, now, failure
	// A request that the leader sheds in part fails as Pending, before the replica's wait has ended.
	c.mayBeShed = c.class == Write && (failure.Kind == Overloaded || failure.Kind == Pending && now-failed.start < api.WriteWaitSeconds*time.Second)
	if failure.Kind != declined {
		c.recordWorst(failure)
	}
	if failure.Kind == Overloaded && c.class == Write {
		c.table.overload.recordRefusal(failure, now)
	}
	if c.class == Read && failed.isStale() && slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a != failed && a.isStale() }) {
		c.table.suspectClockSource(now)
	}
	if failed.awaitedUpload == c.upload && failed.showsLostUpload() {
		c.upload = nil
	}
	switch {
	case failure.Kind == declined:
		failed.target.busyUntil = now + maxBackoff
		c.table.leaveRoute(failed)
	case isFirstOutdated && c.hasAttemptsLeft():
		c.continueAt(failed, now)
		return nil
	case failure.Kind == Outdated, failure.Kind == Refused:
		// The request may be at fault for a refusal, so only a later success penalizes the endpoint.
		c.table.leaveRoute(failed)
	default:
		c.table.penalize(failed, failure.Kind, now)
	}
	isExhausted := !c.hasAttemptsLeft() || !c.scheduleRetry(failure.Kind, now)
	switch isOver := isExhausted && c.countPending() == 0; {
	case failure.Kind == Refused && c.fallsBack(failure):
		c.demoteRefusers(now)
		return failure
	case failure.Kind == Refused && (isOver || c.isRefusalFinal()):
		return cmp.Or(c.findPreferredRefusal(), failure)
	case isOver:
		return c.getFinalFailure(now)
	}
	return nil
}

// findPreferredRefusal returns the last refusal by the preferred endpoint, or nil. A refusal as too large by any endpoint
// has precedence, because that endpoint may hold the lease too, and answer a smaller request.
func (c *call) findPreferredRefusal() (preferredRefusal *Failure) {
	for _, failed := range c.attempts {
		if c.preferred == nil || !failed.hasFailedAs(Refused) {
			continue
		}
		if refusal, isRefusal := errors.AsType[*api.Refusal](failed.failure); isRefusal && refusal.Code == api.TooLarge {
			return failed.failure
		}
		if failed.target == c.preferred {
			preferredRefusal = failed.failure
		}
	}
	return preferredRefusal
}

// getFinalFailure returns the error of a call that has no further attempt.
func (c *call) getFinalFailure(now instant) *Failure {
	if c.worst.Kind <= Pending && c.isShed(now) {
		return c.table.overload.lastRefusal
	}
	return c.worst
}

// recordWorst counts a refusal as no answer until it is final, because one replica may lie.
func (c *call) recordWorst(failure *Failure) {
	if failure.Kind == Refused {
		failure = &Failure{Kind: Unreachable, Endpoint: failure.Endpoint, Err: failure.Err}
	}
	if c.worst == nil || failure.Kind != Outdated && failure.Kind >= c.worst.Kind {
		c.worst = failure
	}
}

// isShed reports whether a lasting overload explains the last failure of a write.
func (c *call) isShed(now instant) bool { return c.mayBeShed && c.table.overload.isLasting(now) }

// hasMetOutage reports whether an outage, and not an overload, has made the call older than maxShedRetryAge.
func (c *call) hasMetOutage() bool {
	return slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.hasFailedAs(Unreachable) && a.endTime-c.start >= maxShedRetryAge })
}

// scheduleRetry sets retryTime. An overloaded read or a shed write with nowhere to go and no budget gets none: waiting would
// prolong the overload, and hide it from the caller until the timeout.
func (c *call) scheduleRetry(kind Kind, now instant) (isScheduled bool) {
	next := c.chooseTarget(now)
	isPromising := next.isHealthy(c.class, now) && (c.countUses(next, now) == 0 || kind == Refused && c.mayUseLoadBalancers())
	c.retryTime = now
	switch {
	case kind == Outdated:
		c.detachPending(now, false)
		c.isRetryPaid = true
	case kind == declined:
		c.isRetryPaid = true
	case c.hedgeBase.isPending && c.hedgeBase.isLarge():
		c.retryTime = never // A hedge takes its place once the upload has had its time.
	case c.isShed(now) && isPromising && len(c.attempts) < maxRefuserCount:
	case c.isShed(now):
		c.backoff, c.retryTime = maxShedRetryAge, never
		mayRetry := now-c.start < maxShedRetryAge || c.request.Upload != nil || c.hasMetOutage()
		if c.isRetryPaid = mayRetry && c.table.spendBudget(); c.isRetryPaid {
			c.retryTime = now + c.takeBackoff()
		}
	case kind == Overloaded && c.class == Write:
		c.backoff = maxBackoff
		c.retryTime = c.limitDelay(now+c.takeBackoff(), now)
	case isPromising && len(c.attempts) < maxRefuserCount, len(c.attempts) == 1 && kind != Overloaded:
	case kind == Overloaded && c.class == Read && !c.table.spendBudget():
		c.retryTime = never
	default:
		c.isRetryPaid = kind == Overloaded && c.class == Read
		c.retryTime += c.takeBackoff()
	}
	return c.retryTime != never
}

func (c *call) mayUseLoadBalancers() bool { return len(c.table.endpoints) < minRefusalCount }

// fallsBack reports whether refusal is not the call's first, and the caller answers it with a smaller request.
func (c *call) fallsBack(refusal *Failure) bool {
	isEarlierRefusal := func(a *attempt) bool { return a.hasFailedAs(Refused) && a.failure != refusal }
	return c.request.HasFallback != nil && c.request.HasFallback(refusal) && slices.ContainsFunc(c.attempts, isEarlierRefusal)
}

// demoteRefusers puts them last in the order of response times, so that other endpoints judge the smaller request.
func (c *call) demoteRefusers(now instant) {
	for _, failed := range c.attempts {
		if failed.hasFailedAs(Refused) {
			failed.target.responseTime = -now
		}
	}
}

func (c *call) isRefusalFinal() bool {
	refusalCount, refusers := 0, map[*endpoint]bool{}
	for _, failed := range c.attempts {
		if failed.hasFailedAs(Refused) {
			refusalCount++
			refusers[failed.target] = true
		}
	}
	if refusalCount < minRefusalCount || c.mayUseLoadBalancers() && refusalCount < maxRefuserCount {
		return false
	}
	hasMajority := len(refusers) >= min(c.table.memberCount/2+1, maxRefuserCount) || refusers[c.table.findByName(c.table.soleMember)]
	return hasMajority && (c.preferred == nil || refusers[c.preferred])
}

// close leaves the queue, and gives up the attempts. cause is the error of the call's context, or nil.
func (c *call) close(cause error, now instant) {
	if c.queueElement != nil {
		c.leaveQueue()
	}
	if c.reserved != nil {
		c.table.finishAttempt(c.reserved, now)
	}
	c.detachPending(now, errors.Is(cause, context.DeadlineExceeded))
}

func (c *call) detachPending(now instant, hasTimedOut bool) {
	for _, started := range c.attempts {
		started.detach(now, hasTimedOut)
	}
}
