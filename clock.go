package proofjoin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const (
	// confirmationAge is how far the estimate of cluster time may be ahead of the newest certified
	// timestamp when the client dates a write.
	confirmationAge = 10 * time.Second
	// clockTaskInterval is the shortest time between two nonce exchanges.
	clockTaskInterval = time.Second
	// suspectClockCount is the number of stale answers to one call that starts a nonce exchange.
	suspectClockCount = 2
	// optionalExchangeTimeout is how long a new client waits for a nonce exchange that its bound does not require.
	optionalExchangeTimeout = 2 * time.Second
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

// needsExchange reports whether the wall clock is still to be checked by a nonce exchange.
func (c *Client) needsExchange() bool { return !c.options.TrustWallClock && !c.time.IsSynchronized() }

// prepareClock starts the nonce exchange that confirmFreshness waits for, so that it runs beside the read.
func (c *Client) prepareClock() {
	if c.needsExchange() {
		c.startNonceExchange()
	}
}

// confirmFreshness is checkFreshness by a clock that a nonce exchange has checked. Without one, a
// replica that replays the past looks current to a client whose clock is slow.
//
// An exchange needs a quorum, and a bound above the default is how an app reads while there is
// none. So such a read falls back to the wall clock. See journal/client-clock.md.
func (c *Client) confirmFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration) error {
	if err := c.checkFreshness(ctx, header, maxAge); err != nil || !c.needsExchange() {
		return err
	}
	if maxAge > DefaultMaxAge && !c.options.DistrustWallClock {
		optional, cancel := context.WithDeadline(ctx, c.getOptionalExchangeDeadline())
		defer cancel()
		if err := c.synchronizeClock(optional); err != nil && ctx.Err() != nil {
			return err
		}
	} else if err := c.synchronizeClock(ctx); err != nil {
		return err
	}
	return c.checkFreshness(ctx, header, maxAge)
}

// checkFreshness fails the attempt if header is older than maxAge or its signers have retired. A certified
// header from the future shows that the client's clock is wrong, so it waits for a nonce exchange.
func (c *Client) checkFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration) error {
	now := c.readClock()
	c.time.Observe(header, now)
	if lead := c.time.GetLead(header.Timestamp, now); lead > 0 {
		if err := c.synchronizeClock(ctx); err != nil {
			return fmt.Errorf("the root at height %d is dated %v ahead of the client: %w", header.Height, lead, err)
		}
		if lead = c.time.GetLead(header.Timestamp, c.readClock()); lead > 0 {
			return fmt.Errorf("%w: the root at height %d is dated %v ahead of the cluster's own time", ErrClockSkew, header.Height, lead)
		}
	}
	return rejectResponse(cmp.Or(c.time.CheckAge(header, c.readClock(), maxAge), c.trust.CheckEpoch(header)))
}

// newClockWatcher returns the OnFailure of one call. It starts a nonce exchange once several
// replicas seem to lag, as all do for a client whose clock is fast. The call keeps retrying meanwhile.
func (c *Client) newClockWatcher() func(failure, worst *failover.Failure) {
	behindCount := 0
	return func(failure, _ *failover.Failure) {
		if failure.Kind != failover.Behind {
			return
		}
		if behindCount++; behindCount >= suspectClockCount {
			c.startNonceExchange()
		}
	}
}

func (c *Client) startNonceExchange() *taskRun {
	return c.clockTask.start(c.background, clockTaskInterval, c.options.Timeout, c.exchangeNonce)
}

// synchronizeClock waits for a nonce exchange. Its error has the class ErrClockSkew and no other.
func (c *Client) synchronizeClock(ctx context.Context) error {
	for {
		run := c.startNonceExchange()
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: the nonce exchange did not finish: %w", ErrClockSkew, ctx.Err())
		case <-run.done:
		}
		if run.err == nil && c.time.IsSynchronized() {
			return nil
		}
		// The run may have begun long before this call, so neither its timeout nor its epoch ends the call.
		if run.err != nil && !errors.Is(run.err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: the nonce exchange failed: %s", ErrClockSkew, run.err.Error())
		}
	}
}

func (c *Client) exchangeNonce(ctx context.Context) error {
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
				err = trust.VerifyNonce(request.Nonce, response.BatchProof, response.BlockProof, header.NonceRoot)
			}
			if err == nil {
				c.time.Synchronize(header, sent, c.readClock())
			}
			return rejectResponse(err)
		}
	}})
	return err
}
