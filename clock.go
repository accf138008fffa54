package proofjoin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
)

const (
	// confirmationAge is how far the estimate of cluster time may be ahead of the newest certified
	// timestamp when the client dates a write.
	confirmationAge = 10 * time.Second
	// clockTaskInterval is the shortest time between two nonce exchanges.
	clockTaskInterval = time.Second
	// suspectClockCount is the number of stale answers to one call that starts a nonce exchange.
	suspectClockCount = 2
	// firstExchangeDelay spares a process that exits after one answer the exchange.
	firstExchangeDelay = 250 * time.Millisecond
)

// Clock is the client's source of time.
type Clock interface {
	// Now returns the wall-clock time, which may be wrong and may jump.
	Now() time.Time
	// Elapsed returns the monotonic time since an arbitrary origin.
	Elapsed() time.Duration
}

type systemClock struct{ origin time.Time }

func (systemClock) Now() time.Time           { return time.Now() }
func (c systemClock) Elapsed() time.Duration { return time.Since(c.origin) }

func (c *Client) readClock() freshness.Reading {
	return freshness.Reading{Wall: c.options.Clock.Now().UnixMicro(), Monotonic: c.options.Clock.Elapsed().Microseconds()}
}

// EstimateTime returns the client's estimate of the cluster's current time, from which it computes
// the age of a root.
func (c *Client) EstimateTime() time.Time { return time.UnixMicro(c.time.Estimate(c.readClock())) }

// checkClock checks the wall clock beside the client's first read: by a survey, which the first
// answer waits for, and then by a nonce exchange, which no answer waits for.
func (c *Client) checkClock(maxAge time.Duration) {
	if !c.options.DistrustWallClock {
		c.surveyEndpoints()
	}
	close(c.surveyDone)
	time.AfterFunc(firstExchangeDelay, func() {
		c.isExchangeDue.Store(true)
		c.startDueExchange(maxAge)
	})
}

// startDueExchange starts the first nonce exchange, or repeats it if it has failed.
func (c *Client) startDueExchange(maxAge time.Duration) {
	if c.isExchangeDue.Load() && !c.time.IsSynchronized() {
		c.startNonceExchange(maxAge)
	}
}

// prepareClock starts the checks of the clock that a read with the bound maxAge needs.
func (c *Client) prepareClock(ctx context.Context, maxAge time.Duration) error {
	c.clockCheck.Do(func() { go c.checkClock(maxAge) })
	if c.options.DistrustWallClock && c.time.IsDistrusted() {
		return c.synchronizeClock(ctx, maxAge)
	}
	c.startDueExchange(maxAge)
	return nil
}

// confirmFreshness is checkFreshness by a clock that has passed the checks that prepareClock started.
func (c *Client) confirmFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration) error {
	if err := c.checkFreshness(ctx, header, maxAge); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: the survey of the endpoints' time did not finish: %w", ErrUnavailable, ctx.Err())
	case <-c.surveyDone:
	}
	if c.time.IsDistrusted() {
		if err := c.synchronizeClock(ctx, maxAge); err != nil {
			return err
		}
	}
	return c.checkFreshness(ctx, header, maxAge)
}

// checkFreshness fails the attempt if header is older than maxAge. A certified header from the
// future shows that the client's clock is wrong, so it waits for a nonce exchange.
func (c *Client) checkFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration) error {
	now := c.readClock()
	c.time.Observe(header.Timestamp, now)
	if lead := c.time.GetLead(header.Timestamp, now); lead > 0 {
		if err := c.synchronizeClock(ctx, maxAge); err != nil {
			return fmt.Errorf("the root at height %d is dated %v ahead of the client: %w", header.Height, lead, err)
		}
		if lead = c.time.GetLead(header.Timestamp, c.readClock()); lead > 0 {
			return fmt.Errorf("%w: the root at height %d is dated %v ahead of the cluster's own time", ErrClockSkew, header.Height, lead)
		}
	}
	if age := c.EstimateTime().Sub(header.Time()); age > maxAge {
		return rejectResponse(fmt.Errorf("%w: height %d is %v old, expected at most %v", ErrStaleRoot, header.Height, age, maxAge))
	}
	return nil
}

// newClockWatcher returns the OnFailure of one call. It starts a nonce exchange once several
// replicas seem to lag, as all do for a client whose clock is fast. The call keeps retrying meanwhile.
func (c *Client) newClockWatcher(maxAge time.Duration) func(failure, worst *failover.Failure) {
	behindCount := 0
	return func(failure, _ *failover.Failure) {
		if failure.Kind != failover.Behind {
			return
		}
		if behindCount++; behindCount >= suspectClockCount {
			c.startNonceExchange(maxAge)
		}
	}
}

func (c *Client) startNonceExchange(maxAge time.Duration) *taskRun {
	return c.clockTask.start(c.background, clockTaskInterval, c.options.Timeout, func(ctx context.Context) error { return c.exchangeNonce(ctx, maxAge) })
}

// synchronizeClock waits for a nonce exchange. Its error has the class ErrClockSkew and no other.
func (c *Client) synchronizeClock(ctx context.Context, maxAge time.Duration) error {
	for {
		run := c.startNonceExchange(maxAge)
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: the nonce exchange did not finish: %w", ErrClockSkew, ctx.Err())
		case <-run.done:
		}
		if run.err == nil {
			return nil
		}
		// The run may have begun long before this call, so its timeout does not end the call.
		if !errors.Is(run.err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: the nonce exchange failed: %s", ErrClockSkew, run.err.Error())
		}
	}
}

func (c *Client) exchangeNonce(ctx context.Context, maxAge time.Duration) error {
	_, err := c.call(ctx, c.clockPool, failover.Request{Path: api.NoncePath, Prepare: func() ([]byte, failover.Verifier) {
		var request api.NonceRequest
		_, _ = rand.Read(request.Nonce[:]) // It never returns an error.
		sent := c.readClock()
		return request.Append(nil), func(reply *failover.Response) error {
			var response api.NonceResponse
			if err := response.Decode(reply.Body()); err != nil {
				return rejectResponse(err)
			}
			header, err := c.verifyCertificate(response.Certificate)
			if err == nil {
				err = response.VerifyNonce(request.Nonce, header.NonceRoot)
			}
			if err == nil {
				c.time.Synchronize(header.Timestamp, sent, c.readClock(), maxAge)
			}
			return rejectResponse(err)
		}
	}})
	return err
}
