package proofjoin

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/api"
	"github.com/proofjoin/proofjoin/internal/certificate"
	"github.com/proofjoin/proofjoin/internal/failover"
	"github.com/proofjoin/proofjoin/internal/freshness"
)

const (
	// confirmationAge is how far the estimate of cluster time may be ahead of the newest certified
	// timestamp when the client dates a write.
	confirmationAge = 10 * time.Second
	// clockTaskInterval is the shortest time between two nonce exchanges.
	clockTaskInterval = time.Second
	// suspectClockCount is the number of stale answers to one call that starts a nonce exchange.
	suspectClockCount = 2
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

// checkFreshness fails the attempt if header is older than maxAge. A certified header from the
// future shows that the client's clock is wrong, so it waits for a nonce exchange.
func (c *Client) checkFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration) error {
	if lead := c.time.Observe(header.Timestamp, c.readClock()); lead > 0 {
		if err := c.synchronizeClock(ctx); err != nil {
			return fmt.Errorf("the root at height %d is dated %v ahead of the client: %w", header.Height, lead, err)
		}
		if lead = c.time.Observe(header.Timestamp, c.readClock()); lead > 0 {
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
	run := c.startNonceExchange()
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: the nonce exchange did not finish: %w", ErrClockSkew, ctx.Err())
	case <-run.done:
	}
	if run.err != nil {
		return fmt.Errorf("%w: the nonce exchange failed: %s", ErrClockSkew, run.err.Error())
	}
	return nil
}

func (c *Client) exchangeNonce(ctx context.Context) error {
	_, err := c.call(ctx, c.writePool, failover.Request{Path: api.NoncePath, Prepare: func() ([]byte, failover.Verifier) {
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
				c.time.Synchronize(header.Timestamp, sent, c.readClock())
			}
			return rejectResponse(err)
		}
	}})
	return err
}
