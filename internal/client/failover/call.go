package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	// initialHedgeDelay applies until a latency has been measured; it includes connection setup.
	initialHedgeDelay = 300 * time.Millisecond
	// An attempt that has run for freeHedgeDelay is presumed lost, so its hedge needs no budget.
	freeHedgeDelay = time.Second
	maxHedgeDelay  = 2 * time.Second
	// Hedges multiply up to maxSearchWidth pending attempts. If half of the endpoints are silent, so are all of those
	// in 0.02% of the calls.
	maxSearchWidth = 12
	// maxHedgeBytes limits the requests of hedges that start together to what a slow link sends in maxHedgeDelay.
	maxHedgeBytes = int(minUploadBytesPerSecond * maxHedgeDelay / time.Second)
	// backlogHedgeDelay replaces freeHedgeDelay while writes queue. It exceeds the time for which a replica holds one.
	backlogHedgeDelay = api.WriteWaitSeconds*time.Second + 500*time.Millisecond
	// lingerTimeout is how long an attempt may outlive its call. Canceling an HTTP/1.1 request
	// closes its connection, and reconnecting for each lost hedge turns an overload into a collapse.
	lingerTimeout = 2 * time.Second
	// The backoff applies once a call has run out of healthy endpoints that it has not tried.
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
	// maxOverloadDoublings limits the growth of Config.OverloadBackoff.
	maxOverloadDoublings = 2
	// When this many attempts have failed and a replica still lags, all probably do, and asking more
	// of them at once would take the time that they need to catch up.
	maxPromptBehindCount = 3
	behindBackoff        = 400 * time.Millisecond
	// A call accepts a refusal as final after minRefusalCount refusals that come from a majority of
	// Pool.memberCount or from maxRefuserCount endpoints. Fewer than minRefusalCount endpoints may be load
	// balancers, whose routes can lead to the same replica, so they need maxRefuserCount refusals.
	minRefusalCount = 3
	maxRefuserCount = 8
)

// Verifier accepts a response by returning nil. An error from Fail causes another attempt, and any
// other error ends the call. It runs on the caller's goroutine, and keeps no part of a response
// that it does not accept.
type Verifier func(*Response) error

// Request describes an idempotent call.
type Request struct {
	Path string
	// Prepare returns the body of one attempt and the verifier of its response.
	Prepare func() ([]byte, Verifier)
	// LargestWriteBytes is the size of the largest write in the body, or 0. See getPresumedUploadTime.
	LargestWriteBytes int
	// Preferred, unless empty, is the only endpoint that is likely to have the answer. Every other
	// attempt goes there, hedges start late, and no refusal is final until it has refused.
	Preferred string
	// Suggest, unless nil, names endpoints that other pools know to be reachable. An attempt goes to the first one
	// that is healthy and untried. For tried ones, see scheduleRevisit.
	Suggest func() []Responder
	// OnFailure, unless nil, is called on the caller's goroutine after each attempt that an endpoint
	// failed, with the error that the call would return if it ended now.
	OnFailure func(failure, worst *Failure)
	// HasFallback, unless nil, reports whether the caller answers a refusal with a smaller request. Such a refusal is
	// final unless it is the call's first, whichever endpoints have refused.
	HasFallback func(refusal error) bool
}

type attemptKind uint8

const (
	hedge attemptKind = iota
	retry
	// approvedRetry has been paid for, or needs no budget.
	approvedRetry
)

// call is the state of one Pool.Call, which only its goroutine uses.
type call struct {
	ctx       context.Context
	pool      *Pool
	request   Request
	preferred *endpoint
	start     time.Time
	// An attempt is sent on finished, unless done is closed because the call has returned.
	finished chan *attempt
	done     chan struct{}
	// queued is not nil while the next attempt waits for an endpoint.
	queued   *waiter
	attempts []*attempt
	// tried holds the target of each attempt, and refusers that of each failure of kind Refused.
	tried, refusers []*endpoint
	pendingCount    int
	// requestBytes is the size of the last attempt's body.
	requestBytes int
	// premature holds the failures with a PrematureError whose endpoints have not been asked again for that reason.
	premature []*Failure
	// revisitTarget, unless nil, is the endpoint of attempts[revisitIndex].
	revisitTarget *endpoint
	revisitIndex  int
	// overloadCount counts the delays of Config.OverloadBackoff.
	overloadCount       int
	hedgeDelay, backoff time.Duration
	// successCount is that of the pool when the last attempt started.
	successCount uint64
	// next is the kind of attempt that the timer starts.
	next  attemptKind
	worst *Failure
}

// Call returns the first response that a verifier accepts. If ctx ends first, or no retry is
// allowed, it returns the most informative *Failure; for a call without one, that wraps ctx.Err().
func (p *Pool) Call(ctx context.Context, request Request) (*Response, error) {
	p.earnBudget()
	c := &call{ctx: ctx, pool: p, request: request, start: time.Now(), finished: make(chan *attempt), done: make(chan struct{}), hedgeDelay: p.getHedgeDelay(), backoff: minBackoff}
	defer c.close()
	if request.Preferred != "" {
		c.preferred, c.hedgeDelay = p.findByName(request.Preferred), maxHedgeDelay
	}
	if err := cmp.Or(ctx.Err(), p.ctx.Err()); err != nil {
		return nil, &Failure{Kind: Unreachable, Endpoint: localEndpoint, Err: err}
	}
	timer := time.NewTimer(c.requestAttempt())
	defer timer.Stop()
	for {
		var granted <-chan *endpoint
		expired := timer.C
		if c.queued != nil {
			if granted = c.queued.granted; c.pendingCount == 0 {
				expired = nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, c.abandon(ctx.Err())
		case <-expired:
			timer.Reset(c.handleTimer())
		case target := <-granted:
			if c.queued = nil; target != nil {
				c.startAttempt(target)
			} else if c.pendingCount == 0 {
				return nil, c.newQueueFailure()
			}
			timer.Reset(c.hedgeDelay)
		case finished := <-c.finished:
			if !finished.isPending {
				c.discard(finished)
				continue
			}
			err := c.verify(finished)
			if err == nil {
				c.recordSuccess(finished)
				return finished.response, nil
			}
			delay, err := c.handleFailure(finished, err)
			if err != nil {
				return nil, err
			}
			timer.Reset(delay)
		}
	}
}

// close leaves the queue, and lets the pending attempts linger.
func (c *call) close() {
	close(c.done)
	if c.queued != nil {
		c.pool.cancelWait(c.queued)
	}
	c.detachAttempts()
}

// detachAttempts lets the pending attempts linger. Their outcomes are discarded.
func (c *call) detachAttempts() {
	for _, lingering := range c.attempts {
		if lingering.isPending {
			lingering.isPending = false
			time.AfterFunc(lingerTimeout, lingering.abort)
		}
	}
	c.pendingCount = 0
}

// requestAttempt starts an attempt or queues for one, and returns the delay until the next hedge or replaceSilentAttempt.
func (c *call) requestAttempt() time.Duration {
	var target *endpoint
	if len(c.attempts)%2 == 0 {
		target = c.preferred
	}
	if target == nil {
		target = c.takeVerifiableEndpoint()
	}
	if target == nil && c.request.Suggest != nil {
		target = c.pool.findSuggested(c.request.Suggest(), c.tried)
	}
	if target == nil && len(c.attempts) == c.revisitIndex {
		target = c.revisitTarget
	}
	if target, c.queued = c.pool.acquire(target, c.tried, c.start); target == nil {
		return freeHedgeDelay
	}
	c.startAttempt(target)
	return c.hedgeDelay
}

// takeVerifiableEndpoint returns the endpoint of a premature response that the client could verify by now, or nil.
func (c *call) takeVerifiableEndpoint() *endpoint {
	for index, failure := range c.premature {
		if cause, _ := errors.AsType[*PrematureError](failure.Err); cause.IsVerifiable() {
			c.premature = slices.Delete(c.premature, index, index+1)
			return c.pool.findByName(failure.Endpoint)
		}
	}
	return nil
}

// startAttempt takes over an acquired endpoint. Whoever ends up with the finished attempt releases it.
func (c *call) startAttempt(target *endpoint) {
	started := &attempt{target: target, route: target.route.Load()}
	if c.pendingCount > 0 {
		started.route = newRoute()
	}
	c.sendAttempt(started)
}

// sendAttempt initializes and runs an attempt that has a target and a route.
func (c *call) sendAttempt(started *attempt) {
	target := started.target
	body, verify := c.request.Prepare()
	ctx, cancel := context.WithCancel(c.pool.ctx)
	started.verify, started.start, started.cancel, started.isPending = verify, time.Now(), cancel, true
	started.transferDeadline = getTransferDeadline(c.ctx)
	started.maxResponseBytes = getResponseLimit(c.ctx)
	started.presumedUploadTime = getPresumedUploadTime(c.request.LargestWriteBytes)
	started.isDeclinable = len(c.attempts) == 0 && c.preferred == nil && c.pool.hasAlternative(target)
	c.attempts, c.tried, c.next = append(c.attempts, started), append(c.tried, target), hedge
	c.pendingCount, c.successCount, c.requestBytes = c.pendingCount+1, c.pool.successCount.Load(), len(body)
	go func() {
		defer cancel()
		started.run(ctx, c.pool.config.Transport, c.request.Path, body)
		started.hasEnded.Store(true)
		select {
		case c.finished <- started:
		case <-c.done:
			c.discard(started)
		}
	}()
}

// discard releases what a finished attempt holds. Any goroutine may call it.
func (c *call) discard(finished *attempt) {
	if finished.response != nil {
		finished.response.Release()
	}
	c.releaseSlot(finished)
}

func (c *call) releaseSlot(finished *attempt) {
	if !finished.isLossProbe {
		c.pool.release(finished.target)
	}
}

func (c *call) hasAttemptsLeft() bool {
	return c.pool.config.MaxAttempts == 0 || len(c.attempts) < c.pool.config.MaxAttempts
}

// handleTimer starts a retry or a hedge if it may, and returns the delay until the next one.
func (c *call) handleTimer() time.Duration {
	if c.queued != nil {
		return c.replaceSilentAttempt()
	}
	switch c.next {
	case hedge:
		if delay := c.postponeHedge(); delay > 0 {
			return delay
		}
		untilFree := freeHedgeDelay - time.Since(c.attempts[len(c.attempts)-1].start)
		hasBacklog := c.pool.hasWriteBacklog()
		if hasBacklog {
			untilFree += backlogHedgeDelay - freeHedgeDelay
		}
		c.hedgeDelay = min(2*c.hedgeDelay, maxHedgeDelay)
		if !c.hasAttemptsLeft() {
			return c.hedgeDelay
		}
		// While calls queue, an attempt is slow because of the load, and a hedge would displace a call.
		if untilFree > 0 && (hasBacklog || c.pool.IsSaturated() || !c.pool.spendBudget()) {
			return min(c.hedgeDelay, untilFree)
		}
		return c.requestHedges()
	case retry:
		// While no attempt of any call succeeds, only probes and the budget ask again.
		if c.pool.successCount.Load() == c.successCount && !c.pool.hasHealthy(nil) && !c.pool.spendBudget() && !c.scheduleProbe() {
			return c.takeBackoff()
		}
	}
	return c.requestAttempt()
}

// scheduleProbe directs the next attempt to the idle endpoint with the earliest probeTime, and reports whether that has
// passed. The network may have caused the long penalties of all endpoints, as a captive portal does.
func (c *call) scheduleProbe() (isScheduled bool) {
	earliest := int64(time.Since(c.pool.origin))
	for _, target := range c.pool.listEndpoints() {
		if probeTime := target.probeTime.Load(); probeTime <= earliest && target.inFlight.Load() == 0 {
			c.revisitTarget, c.revisitIndex, earliest, isScheduled = target, len(c.attempts), probeTime, true
		}
	}
	return isScheduled
}

// requestHedges requests a hedge for each attempt that has been silent for maxHedgeDelay, and at least one. It returns
// the delay until the next. Single hedges reach only five to seven endpoints in 10 s, which a partition can all cut off.
func (c *call) requestHedges() time.Duration {
	silentCount := 0
	for _, started := range c.attempts {
		if started.isPending && started.transferredBytes.Load() == 0 && time.Since(started.start) >= maxHedgeDelay {
			silentCount++
		}
	}
	c.scheduleRevisit()
	delay := c.requestAttempt()
	for count := 2; count <= silentCount && count*c.requestBytes <= maxHedgeBytes && c.approveExtraHedge(); count++ {
		c.requestAttempt()
	}
	return delay
}

// approveExtraHedge reports whether another hedge may start at once, and then pays for it.
func (c *call) approveExtraHedge() bool {
	return c.preferred == nil && c.queued == nil && c.pendingCount < maxSearchWidth && c.hasAttemptsLeft() &&
		c.pool.hasHealthy(c.tried) && c.pool.spendBudget()
}

func (c *call) takeBackoff() time.Duration {
	delay := c.backoff/2 + rand.N(c.backoff/2)
	c.backoff = min(2*c.backoff, maxBackoff)
	return delay
}

func (c *call) verify(finished *attempt) error {
	defer c.releaseSlot(finished)
	finished.isPending = false
	c.pendingCount--
	if finished.failure != nil {
		return finished.failure
	}
	finished.response.Endpoint = finished.target.name
	c.pool.recordResponse(finished.target)
	err := finished.verify(finished.response)
	if err != nil {
		finished.response.Release()
	}
	return err
}

// handleFailure returns the delay before the next attempt, or the error that ends the call.
func (c *call) handleFailure(failed *attempt, err error) (time.Duration, error) {
	var failure *Failure
	if !errors.As(err, &failure) {
		return 0, err
	}
	if errors.Is(failure.Err, ErrResponseLimit) {
		return 0, ErrResponseLimit
	}
	if c.pool.ctx.Err() != nil {
		return 0, c.abandon(c.pool.ctx.Err())
	}
	if failed.isDeclined() {
		c.pool.markBusy(failed.target)
		c.next = approvedRetry
		return 0, nil
	}
	c.recordFailure(failed, failure)
	return c.scheduleRetry(failure)
}

// recordSuccess also penalizes the endpoints that the accepted attempt has overtaken or refuted.
func (c *call) recordSuccess(accepted *attempt) {
	c.pool.recordSuccess(accepted.target, accepted.latency)
	for _, earlier := range c.attempts[:slices.Index(c.attempts, accepted)] {
		switch {
		case earlier.isPending && earlier.hasPostponedHedge && time.Now().After(earlier.transferDeadline):
			// Its trickle has cost half of the call's time, and the link was not the cause.
			c.pool.penalize(earlier.target, Invalid)
		case earlier.isPending:
			c.pool.penalize(earlier.target, Unreachable)
		}
	}
	if c.preferred == nil {
		for _, refuser := range c.refusers {
			c.pool.penalize(refuser, Refused)
		}
	}
	if accepted.isLossProbe {
		c.recordLoss(accepted)
	}
}

func (c *call) recordFailure(failed *attempt, failure *Failure) {
	failure.Endpoint = failed.target.name
	failed.allowsRevisit = failure.Kind == Unreachable || failure.Kind == Outdated || failure.Kind == Behind
	isRepeated := slices.Index(c.tried, failed.target) < slices.Index(c.attempts, failed)
	if failure.Kind == Outdated {
		// A replica behind a load balancer may delay each answer until it is outdated.
		if isRepeated {
			failed.target.route.CompareAndSwap(failed.route, newRoute())
		}
		c.worst = cmp.Or(c.worst, failure)
		return
	}
	if c.pool.config.OnFailure != nil {
		c.pool.config.OnFailure(failure)
	}
	c.premature = slices.DeleteFunc(c.premature, func(earlier *Failure) bool { return earlier.Endpoint == failure.Endpoint })
	if errors.As(failure.Err, new(*PrematureError)) {
		c.premature = append(c.premature, failure)
	}
	if failure.Kind == Refused {
		// The request may be at fault, so only a later success penalizes the endpoint.
		c.refusers = append(c.refusers, failed.target)
		failed.target.route.Store(newRoute())
		failure = &Failure{Kind: Unreachable, Endpoint: failure.Endpoint, Err: failure.Err}
	} else {
		c.pool.penalize(failed.target, failure.Kind)
	}
	if c.worst == nil || failure.Kind >= c.worst.Kind {
		c.worst = failure
	}
	// The same endpoint may lead to another replica. New connections would add to an overload.
	if failure.Kind >= Incompatible || failure.Kind != Overloaded && isRepeated {
		failed.closeConnection()
	}
	if c.request.OnFailure != nil {
		c.request.OnFailure(failure, c.worst)
	}
}

// scheduleRetry returns the delay before the attempt that follows failure, or the call's error.
func (c *call) scheduleRetry(failure *Failure) (time.Duration, error) {
	if failure.Kind == Refused && (c.isRefusalFinal(failure) || !c.hasAttemptsLeft() && c.pendingCount == 0) {
		return 0, failure
	}
	hasHealthy, isAllowed := c.pool.hasHealthy(c.tried), c.hasAttemptsLeft()
	if c.next = retry; failure.Kind == Overloaded && (!hasHealthy || len(c.attempts) > 2) {
		c.next, isAllowed = approvedRetry, isAllowed && c.pool.approveOverloadRetry()
	}
	if !isAllowed {
		if c.next = hedge; c.pendingCount == 0 {
			return 0, c.worst
		}
		return c.hedgeDelay, nil
	}
	if failure.Kind == Outdated {
		// The other requests are as outdated, and the retry's response would wait for their verifiers.
		c.detachAttempts()
		c.next = approvedRetry
		return 0, nil
	}
	if backoff := c.pool.config.OverloadBackoff; failure.Kind == Overloaded && backoff > 0 {
		backoff <<= min(c.overloadCount, maxOverloadDoublings)
		c.overloadCount++
		return backoff + rand.N(backoff), nil
	}
	if failure.Kind == Behind && len(c.attempts) >= maxPromptBehindCount {
		c.backoff = max(c.backoff, behindBackoff)
		return c.takeBackoff(), nil
	}
	hasOtherRoute := failure.Kind == Refused && c.mayUseLoadBalancers()
	if (hasHealthy || hasOtherRoute) && len(c.attempts) < maxRefuserCount || len(c.attempts) == 1 && failure.Kind != Overloaded {
		return 0, nil
	}
	if failure.Kind == Unreachable && c.scheduleRevisit() {
		return 0, nil
	}
	return c.takeBackoff(), nil
}

func (c *call) mayUseLoadBalancers() bool { return len(c.pool.listEndpoints()) < minRefusalCount }

func (c *call) isRefusalFinal(refusal *Failure) bool {
	if len(c.refusers) > 1 && c.request.HasFallback != nil && c.request.HasFallback(refusal) {
		return true
	}
	if c.mayUseLoadBalancers() && len(c.refusers) < maxRefuserCount {
		return false
	}
	distinctCount := 0
	for index, refuser := range c.refusers {
		if slices.Index(c.refusers, refuser) == index {
			distinctCount++
		}
	}
	return len(c.refusers) >= minRefusalCount && distinctCount >= min(int(c.pool.memberCount.Load())/2+1, maxRefuserCount) &&
		(c.preferred == nil || slices.Contains(c.refusers, c.preferred))
}

// abandon returns the error of a call whose context has ended.
func (c *call) abandon(cause error) error {
	for _, unfinished := range c.attempts {
		if unfinished.isPending && errors.Is(cause, context.DeadlineExceeded) {
			c.penalizeIfSilent(unfinished)
		}
	}
	switch {
	case c.worst != nil:
		return c.worst
	case len(c.tried) == 0:
		return c.newQueueFailure()
	default:
		return &Failure{Kind: Unreachable, Endpoint: c.tried[0].name, Err: cause}
	}
}

// penalizeIfSilent penalizes the endpoint of a lingering attempt once that has run for freeHedgeDelay.
func (c *call) penalizeIfSilent(lingering *attempt) {
	remaining := freeHedgeDelay - time.Since(lingering.start)
	if remaining <= 0 {
		c.pool.penalize(lingering.target, Unreachable)
		return
	}
	time.AfterFunc(remaining, func() {
		if !lingering.hasEnded.Load() {
			c.pool.penalize(lingering.target, Unreachable)
		}
	})
}

// localEndpoint stands for the endpoint in the failure of a call that sent nothing.
const localEndpoint = "client"

func (c *call) newQueueFailure() *Failure {
	return &Failure{Kind: Overloaded, Endpoint: localEndpoint, Err: fmt.Errorf("each endpoint has its limit of %d requests in flight", c.pool.config.MaxInFlight)}
}
