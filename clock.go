package proofjoin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/client/suspend"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const (
	// confirmationAge is how far the estimate of cluster time may be ahead of the newest certified
	// timestamp when the client dates a write.
	confirmationAge = 10 * time.Second
	// clockTaskInterval is the shortest time between a failed nonce exchange and the next. One that succeeds takes a block.
	clockTaskInterval = 200 * time.Millisecond
	// maxExchangeAge starts the next nonce exchange of an active client, before the allowance for drift matters.
	maxExchangeAge = 5 * time.Minute
	// minUsefulAge is the least age up to which timestamps must prove roots fresh, for a read to rely on them.
	minUsefulAge = time.Second
	// suspectClockCount is the number of stale answers to one call that starts a nonce exchange.
	suspectClockCount = 2
	// transitMargin is the part of the freshness bound that a request reserves for the way back.
	transitMargin = 0.05
)

// Clock is the client's source of time.
type Clock interface {
	// Now returns the wall-clock time, which may be wrong and may jump.
	Now() time.Time
	// Elapsed returns the monotonic time since an arbitrary origin. It should include the time of a suspension.
	Elapsed() time.Duration
}

// meteredClock is a Clock whose Elapsed omits the time of a suspension, which its meter measures.
type meteredClock interface {
	NewSuspensionMeter() *suspend.Meter
}

type systemClock struct{ origin time.Time }

func (systemClock) Now() time.Time           { return time.Now() }
func (c systemClock) Elapsed() time.Duration { return time.Since(c.origin) }

func (systemClock) NewSuspensionMeter() *suspend.Meter { return suspend.NewSystemMeter() }

func (c *Client) readClock() freshness.Reading {
	c.suspension.Update()
	return c.readClockWithoutSystemCall()
}

// readClockWithoutSystemCall misses a suspension since the last readClock. It serves the steps of a read before the last
// check, which calls readClock and repeats the read if that finds one.
func (c *Client) readClockWithoutSystemCall() freshness.Reading {
	suspended := c.suspension.GetSuspendedTime()
	return freshness.Reading{
		Wall:      c.options.Clock.Now().UnixMicro(),
		Monotonic: (c.options.Clock.Elapsed() + suspended).Microseconds(),
		Suspended: suspended.Microseconds(),
	}
}

// EstimateTime returns the client's estimate of the cluster's current time, from which it computes
// the age of a root.
func (c *Client) EstimateTime() time.Time { return time.UnixMicro(c.time.Estimate(c.readClock())) }

func (c *Client) getEvidence() freshness.Evidence {
	return c.time.GetEvidence(c.readClockWithoutSystemCall())
}

// needsExchange reports whether the wall clock is still to be checked by a nonce exchange.
func (c *Client) needsExchange(evidence freshness.Evidence) bool {
	return !evidence.IsWallClockTrusted && !evidence.IsSynchronized
}

// subtractTransit returns the greatest age that a request with the bound maxAge asks for.
func subtractTransit(maxAge time.Duration) time.Duration {
	return time.Duration(float64(maxAge) * (1 - transitMargin))
}

// reliesOnTimestamps reports whether timestamps prove enough of maxAge for a response that takes transit. If not,
// only a root that follows a recent nonce can pass.
func reliesOnTimestamps(evidence freshness.Evidence, maxAge, transit time.Duration) bool {
	return maxAge-transit-evidence.GetUncertainty() >= min(minUsefulAge, maxAge/2)
}

// needsConcurrentExchange reports whether a read needs a nonce exchange, and would end beyond maxAge if it followed one.
func (c *Client) needsConcurrentExchange(evidence freshness.Evidence, maxAge time.Duration) bool {
	transit := time.Duration(c.readTransit.Load())
	return evidence.IsSynchronized && !reliesOnTimestamps(evidence, maxAge, transit) && evidence.ExchangeDuration+transit > subtractTransit(maxAge)
}

// prepareClock starts the nonce exchange that a read needs, usually beside the read. It waits if the read has to follow it.
func (c *Client) prepareClock(ctx context.Context, maxAge time.Duration) {
	evidence := c.getEvidence()
	hasRecentExchange := evidence.IsSynchronized && evidence.ExchangeAge+time.Duration(c.readTransit.Load()) <= subtractTransit(maxAge)
	switch {
	case c.needsConcurrentExchange(evidence, maxAge):
		c.awaitOldExchange(ctx, evidence, maxAge)
	case !hasRecentExchange && !reliesOnTimestamps(evidence, maxAge, 0):
		awaitExchange(ctx, c.startNonceExchange(), limitWaitBeforeRequest(ctx, maxAge))
	case c.needsExchange(evidence) || evidence.ExchangeAge > maxExchangeAge:
		c.startNonceExchange()
	}
}

// awaitOldExchange waits for the exchange in progress, which the next request would join, if that will be older than maxAge
// by the response. Like an exchange, the request takes a round trip and a block.
func (c *Client) awaitOldExchange(ctx context.Context, evidence freshness.Evidence, maxAge time.Duration) {
	transit := max(time.Duration(c.readTransit.Load()), evidence.ExchangeDuration)
	if run := c.clockTask.getCurrent(); run != nil && time.Since(run.start)+transit > subtractTransit(maxAge) {
		awaitExchange(ctx, run, limitWaitBeforeRequest(ctx, maxAge))
	}
}

// limitWaitBeforeRequest leaves three quarters of the call's remaining time to the request that follows a wait of at most maxAge.
func limitWaitBeforeRequest(ctx context.Context, maxAge time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(maxAge, time.Until(deadline)/4)
	}
	return maxAge
}

// awaitExchange waits for run, for at most timeout. An exchange that takes longer than the freshness bound proves nothing, and the
// request then reports why it has no fresh root.
func awaitExchange(ctx context.Context, run *taskRun, timeout time.Duration) {
	select {
	case <-run.done:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// freshnessRequest is what one attempt of a read asks of a root's age.
type freshnessRequest struct {
	minTimestamp int64
	// sendTime is a reading of Clock.Elapsed.
	sendTime time.Duration
	// exchange, unless nil, runs beside the attempt.
	exchange *taskRun
	// hasFasterRetry means that the response is large, and that a retry would be a delta of it.
	hasFasterRetry bool
}

// requestFreshness asks for a root that will pass confirmFreshness. If no existing root can, it sends a nonce and asks for
// the next block, for which the replica holds the request. The estimate is an upper bound on the timestamp that a nonce
// reaches, so that block rarely precedes the nonce's.
func (c *Client) requestFreshness(evidence freshness.Evidence, maxAge time.Duration) freshnessRequest {
	request := freshnessRequest{minTimestamp: evidence.GetMinTimestamp(subtractTransit(maxAge)), sendTime: c.options.Clock.Elapsed()}
	if request.minTimestamp > evidence.Estimate || c.needsConcurrentExchange(evidence, maxAge) {
		request.minTimestamp, request.exchange = evidence.Estimate, c.startNonceExchange()
	}
	return request
}

// explainShortBound adds the cause to the error of a read if the last nonce exchange was too slow to prove maxAge.
func (c *Client) explainShortBound(err error, maxAge time.Duration) error {
	evidence := c.getEvidence()
	if !errors.Is(err, ErrStaleRoot) || reliesOnTimestamps(evidence, maxAge, 0) || evidence.ExchangeDuration <= subtractTransit(maxAge) {
		return err
	}
	return fmt.Errorf("the freshness bound is %v, but the last nonce exchange took %v; raise the bound above that or trust the wall clock: %w",
		maxAge, evidence.ExchangeDuration.Round(time.Millisecond), err)
}

// isProvenFresh reports whether header is at most maxAge old, whatever the clocks of the client and of leaders say.
func (c *Client) isProvenFresh(header *certificate.Header, evidence freshness.Evidence, maxAge time.Duration) bool {
	return !c.needsExchange(evidence) && header.Timestamp >= evidence.GetMinTimestamp(maxAge)
}

// confirmFreshness fails the attempt unless header passes checkLeadAndEpoch and isProvenFresh. Without a nonce exchange,
// a replica that replays the past looks current to a client whose clock is slow. See journal/bugs/stale-roots.md.
func (c *Client) confirmFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration, request freshnessRequest) error {
	transit := c.options.Clock.Elapsed() - request.sendTime
	if request.exchange != nil {
		// This transit includes the wait for a block.
		transit = min(transit, time.Duration(c.readTransit.Load()))
	}
	for hasExchanged := false; ; hasExchanged = true {
		if err := c.checkLeadAndEpoch(ctx, header); err != nil {
			return err
		}
		evidence := c.getEvidence()
		ageErr := c.time.CheckAge(header, c.readClockWithoutSystemCall(), maxAge)
		switch isAsRequested := header.Timestamp >= request.minTimestamp; {
		case c.isProvenFresh(header, evidence, maxAge):
			c.recordFreshRead(header, evidence, maxAge, transit)
			return nil
		case isAsRequested && request.hasFasterRetry && !c.needsExchange(evidence) && reliesOnTimestamps(evidence, maxAge, 0):
			// The download has taken the time, and a delta will pass without a new exchange.
			return failover.Fail(failover.Outdated, newAgeError(header, evidence, maxAge))
		case ageErr != nil && (!isAsRequested || !evidence.IsSynchronized || evidence.GetUncertainty() == 0):
			// No exchange can help: the replica has ignored the request, or the wall clock alone refuses the root.
			return rejectResponse(ageErr)
		case c.needsExchange(evidence):
			if err := c.synchronizeClock(ctx); err != nil {
				return err
			}
		case isAsRequested && request.exchange != nil && !hasExchanged:
			awaitExchange(ctx, request.exchange, maxAge)
		default:
			err := newAgeError(header, evidence, maxAge)
			if !isAsRequested {
				return rejectResponse(err)
			}
			// The root has aged in transit, as the next one will, so only a new nonce before or beside the next request helps.
			if c.readTransit.Store(int64(transit)); c.needsConcurrentExchange(evidence, maxAge) {
				c.awaitOldExchange(ctx, evidence, maxAge)
			} else if request.exchange == nil && hasExchanged {
				return rejectResponse(err)
			} else if request.exchange == nil {
				awaitExchange(ctx, c.startNonceExchange(), maxAge)
			}
			return failover.Fail(failover.Outdated, err)
		}
	}
}

func newAgeError(header *certificate.Header, evidence freshness.Evidence, maxAge time.Duration) error {
	return fmt.Errorf("%w: height %d may be %v old, expected at most %v", ErrStaleRoot,
		header.Height, time.UnixMicro(evidence.Estimate).Sub(header.Time())+evidence.GetUncertainty(), maxAge)
}

// recordFreshRead prepares the proof of the next read.
func (c *Client) recordFreshRead(header *certificate.Header, evidence freshness.Evidence, maxAge, transit time.Duration) {
	if evidence.IsFreshByTimestamp(header.Timestamp, subtractTransit(maxAge)) || !evidence.IsSynchronized {
		if c.readTransit.Load() != 0 {
			c.readTransit.Store(0)
		}
		return
	}
	// While only the exchange proves roots fresh, the next one has to end before this one is too old.
	if c.readTransit.Store(int64(transit)); evidence.ExchangeAge > maxAge/2 && !c.needsConcurrentExchange(evidence, maxAge) {
		c.startNonceExchange()
	}
}

// checkFreshness fails the attempt unless header passes checkLeadAndEpoch and its estimated age is within maxAge.
func (c *Client) checkFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration) error {
	if err := c.checkLeadAndEpoch(ctx, header); err != nil {
		return err
	}
	return rejectResponse(c.time.CheckAge(header, c.readClock(), maxAge))
}

// checkLeadAndEpoch fails the attempt if the signers of header have retired. A certified header from the future shows
// that the client's clock is wrong, so it waits for a nonce exchange.
func (c *Client) checkLeadAndEpoch(ctx context.Context, header *certificate.Header) error {
	now := c.readClockWithoutSystemCall()
	c.time.Observe(header, now)
	if lead := c.time.GetLead(header.Timestamp, now); lead > 0 {
		if err := c.synchronizeClock(ctx); err != nil {
			return fmt.Errorf("the root at height %d is dated %v ahead of the client: %w", header.Height, lead, err)
		}
		if lead = c.time.GetLead(header.Timestamp, c.readClock()); lead > 0 {
			return fmt.Errorf("%w: the root at height %d is dated %v ahead of the cluster's own time", ErrClockSkew, header.Height, lead)
		}
	}
	return rejectResponse(c.trust.CheckEpoch(header))
}

// newClockWatcher returns the OnFailure of one call. It starts a nonce exchange once several
// replicas seem to lag, as all do for a client whose clock is fast. The call keeps retrying meanwhile.
func (c *Client) newClockWatcher() func(failure, worst *failover.Failure) {
	behindCount := 0
	return func(failure, _ *failover.Failure) {
		if failure.Kind != failover.Behind {
			return
		}
		// A replica may not hold a request until the next block, so the next attempt measures the transit again.
		c.readTransit.Store(0)
		if behindCount++; behindCount >= suspectClockCount || c.options.MaxAttempts == 1 {
			c.startNonceExchange()
		}
	}
}

func (c *Client) startNonceExchange() *taskRun {
	return c.clockTask.start(c.background, clockTaskInterval, c.options.Timeout, c.exchangeNonce)
}

// synchronizeClock waits for a nonce exchange. Its error is a conflict, or has the class ErrClockSkew and no other.
func (c *Client) synchronizeClock(ctx context.Context) error {
	for {
		run := c.startNonceExchange()
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: the nonce exchange, which needs a quorum, did not finish: %w", ErrClockSkew, ctx.Err())
		case <-run.done:
		}
		if run.err == nil && c.getEvidence().IsSynchronized {
			return nil
		}
		if errors.Is(run.err, ErrConflict) {
			return run.err
		}
		// The run may have begun long before this call, so neither its timeout nor its epoch ends the call.
		if run.err != nil && !errors.Is(run.err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: the nonce exchange failed: %s", ErrClockSkew, run.err.Error())
		}
	}
}

// exchangeNewNonce returns the height of a block that was created after the call began, or a greater one. Concurrent
// calls share the exchange that follows the one in progress, whose nonce may be older than they are.
func (c *Client) exchangeNewNonce(ctx context.Context) (uint64, error) {
	if earlier := c.clockTask.getCurrent(); earlier != nil {
		select {
		case <-earlier.done:
		case <-ctx.Done():
		}
	}
	err := c.synchronizeClock(ctx)
	return c.nonceHeight.Load(), err
}

func (c *Client) exchangeNonce(ctx context.Context) error {
	_, err := c.call(ctx, failover.Request{Class: failover.Background, Path: api.NoncePath, MeasuresTime: true, Prepare: func() ([]byte, failover.Verifier) {
		var request api.NonceRequest
		_, _ = rand.Read(request.Nonce[:]) // It never returns an error.
		sent := c.readClock()
		return request.Append(nil), func(reply *failover.Response) error {
			var response api.NonceResponse
			if err := response.Decode(reply.Body()); err != nil {
				return rejectResponse(err)
			}
			verified, err := c.verifyCertificate(response.Certificate)
			if err == nil {
				err = trust.VerifyNonce(request.Nonce, response.BatchProof, response.BlockProof, verified.Header.NonceRoot)
			}
			if err == nil {
				c.time.Synchronize(&verified.Header, sent, c.readClock())
				c.nonceHeight.Raise(verified.Header.Height)
			}
			return rejectResponse(err)
		}
	}})
	return err
}
