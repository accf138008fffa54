package failover

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// initialHedgeDelay applies until a latency has been measured; it includes connection setup.
	initialHedgeDelay = 300 * time.Millisecond
	// An attempt that has run for freeHedgeDelay is presumed lost, so its hedge needs no budget.
	freeHedgeDelay = time.Second
	maxHedgeDelay  = 2 * time.Second
	// The backoff applies once a call has run out of healthy endpoints that it has not tried.
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
	// A call accepts a refusal as final after minRefusalCount refusals that come from a majority of
	// the endpoints or from maxRefuserCount of them.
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
	// Preferred, unless empty, is the only endpoint that is likely to have the answer. Every other
	// attempt goes there, hedges start late, and no refusal is final until it has refused.
	Preferred string
	// OnFailure, unless nil, is called on the caller's goroutine after each attempt that an endpoint
	// failed, with the error that the call would return if it ended now.
	OnFailure func(failure, worst *Failure)
}

// call is the state of one Pool.Call, which only its goroutine uses.
type call struct {
	pool      *Pool
	request   Request
	preferred *endpoint
	finished  chan *attempt
	attempts  []*attempt
	// tried holds the target of each attempt, and refusers that of each failure of kind Refused.
	tried, refusers     []*endpoint
	pendingCount        int
	hedgeDelay, backoff time.Duration
	// isHedge says whether the timer's next attempt is a hedge, as opposed to a retry.
	isHedge bool
	worst   *Failure
}

// Call returns the first response that a verifier accepts. If ctx ends first, or no retry is
// allowed, it returns the most informative *Failure; for a call without one, that wraps ctx.Err().
func (p *Pool) Call(ctx context.Context, request Request) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.earnBudget()
	c := &call{pool: p, request: request, finished: make(chan *attempt), hedgeDelay: p.getHedgeDelay(), backoff: minBackoff}
	if request.Preferred != "" {
		c.preferred, c.hedgeDelay = p.findByName(request.Preferred), maxHedgeDelay
	}
	timer := time.NewTimer(c.startAttempt(ctx))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, c.abandon(ctx.Err())
		case <-timer.C:
			timer.Reset(c.handleTimer(ctx))
		case finished := <-c.finished:
			err := c.verify(finished)
			if err == nil {
				c.recordSuccess(finished)
				return finished.response, nil
			}
			var failure *Failure
			if !errors.As(err, &failure) {
				return nil, err
			}
			if ctx.Err() != nil && failure.Kind == Unreachable {
				return nil, c.abandon(ctx.Err())
			}
			c.recordFailure(finished, failure)
			delay, err := c.scheduleRetry(failure)
			if err != nil {
				return nil, err
			}
			timer.Reset(delay)
		}
	}
}

// startAttempt returns the delay until the next hedge.
func (c *call) startAttempt(ctx context.Context) time.Duration {
	target := c.preferred
	if target == nil || len(c.attempts)%2 == 1 {
		target, _ = c.pool.choose(c.tried)
	}
	route := target.route.Load()
	if c.pendingCount > 0 {
		route = rand.Uint32()
	}
	body, verify := c.request.Prepare()
	started := &attempt{target: target, verify: verify, isPending: true}
	c.attempts, c.tried, c.isHedge = append(c.attempts, started), append(c.tried, target), true
	c.pendingCount++
	target.inFlight.Add(1)
	go func() {
		started.run(ctx, c.pool.config.Transport, c.request.Path, route, body)
		target.inFlight.Add(-1)
		select {
		case c.finished <- started:
		case <-ctx.Done():
		}
	}()
	return c.hedgeDelay
}

func (c *call) hasAttemptsLeft() bool {
	return c.pool.config.MaxAttempts == 0 || len(c.attempts) < c.pool.config.MaxAttempts
}

// handleTimer starts a retry or a hedge if it may, and returns the delay until the next one.
func (c *call) handleTimer(ctx context.Context) time.Duration {
	isAllowed := c.hasAttemptsLeft()
	if c.isHedge {
		isAllowed = isAllowed && (c.hedgeDelay >= freeHedgeDelay || c.pool.spendBudget())
		c.hedgeDelay = min(2*c.hedgeDelay, maxHedgeDelay)
	}
	if !isAllowed {
		return c.hedgeDelay
	}
	return c.startAttempt(ctx)
}

func (c *call) verify(finished *attempt) error {
	finished.isPending = false
	c.pendingCount--
	if finished.failure != nil {
		return finished.failure
	}
	finished.response.Endpoint = finished.target.name
	err := finished.verify(finished.response)
	if err != nil {
		finished.response.Release()
	}
	return err
}

// recordSuccess also penalizes the endpoints that the accepted attempt has overtaken or refuted.
func (c *call) recordSuccess(accepted *attempt) {
	c.pool.recordSuccess(accepted.target, accepted.latency)
	for _, earlier := range c.attempts[:slices.Index(c.attempts, accepted)] {
		if earlier.isPending {
			c.pool.penalize(earlier.target, Unreachable)
		}
	}
	if c.preferred == nil {
		for _, refuser := range c.refusers {
			c.pool.penalize(refuser, Refused)
		}
	}
}

func (c *call) recordFailure(failed *attempt, failure *Failure) {
	failure.Endpoint = failed.target.name
	if failure.Kind == Outdated {
		c.worst = cmp.Or(c.worst, failure)
		return
	}
	if c.pool.config.OnFailure != nil {
		c.pool.config.OnFailure(failure)
	}
	if failure.Kind == Refused {
		// The request may be at fault, so only a later success penalizes the endpoint.
		c.refusers = append(c.refusers, failed.target)
		failed.target.route.Store(rand.Uint32())
		failure = &Failure{Kind: Unreachable, Endpoint: failure.Endpoint, Err: failure.Err}
	} else {
		c.pool.penalize(failed.target, failure.Kind)
	}
	if c.worst == nil || failure.Kind >= c.worst.Kind {
		c.worst = failure
	}
	// The same endpoint may lead to another replica. New connections would add to an overload.
	isRepeated := slices.Index(c.tried, failed.target) < slices.Index(c.attempts, failed)
	if failure.Kind >= Incompatible || failure.Kind != Overloaded && (isRepeated || len(c.pool.endpoints) == 1) {
		failed.closeConnection()
	}
	if c.request.OnFailure != nil {
		c.request.OnFailure(failure, c.worst)
	}
}

// scheduleRetry returns the delay before the attempt that follows failure, or the call's error.
func (c *call) scheduleRetry(failure *Failure) (time.Duration, error) {
	if failure.Kind == Refused && (c.isRefusalFinal() || !c.hasAttemptsLeft() && c.pendingCount == 0) {
		return 0, failure
	}
	_, hasHealthy := c.pool.choose(c.tried)
	isAllowed := c.hasAttemptsLeft()
	if failure.Kind == Overloaded && (!hasHealthy || len(c.attempts) > 2) {
		isAllowed = isAllowed && c.pool.spendBudget()
	}
	if c.isHedge = !isAllowed; !isAllowed {
		if c.pendingCount == 0 {
			return 0, c.worst
		}
		return c.hedgeDelay, nil
	}
	if hasHealthy && len(c.attempts) < maxRefuserCount || len(c.attempts) == 1 && failure.Kind != Overloaded {
		return 0, nil
	}
	delay := c.backoff/2 + rand.N(c.backoff/2)
	c.backoff = min(2*c.backoff, maxBackoff)
	return delay, nil
}

func (c *call) isRefusalFinal() bool {
	distinctCount := 0
	for index, refuser := range c.refusers {
		if slices.Index(c.refusers, refuser) == index {
			distinctCount++
		}
	}
	return len(c.refusers) >= minRefusalCount && distinctCount >= min(len(c.pool.endpoints)/2+1, maxRefuserCount) &&
		(c.preferred == nil || slices.Contains(c.refusers, c.preferred))
}

// abandon returns the error of a call whose context has ended.
func (c *call) abandon(cause error) error {
	if errors.Is(cause, context.DeadlineExceeded) {
		for _, unfinished := range c.attempts {
			if unfinished.isPending {
				c.pool.penalize(unfinished.target, Unreachable)
			}
		}
	}
	if c.worst == nil {
		return &Failure{Kind: Unreachable, Endpoint: c.tried[0].name, Err: cause}
	}
	return c.worst
}
