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

func (c *Client) getEvidence() freshness.Evidence { return c.time.GetEvidence(c.readClock()) }

// needsExchange reports whether the wall clock is still to be checked by a nonce exchange.
func (c *Client) needsExchange(evidence freshness.Evidence) bool {
	return !c.options.TrustWallClock && !evidence.IsSynchronized
}

// subtractTransit returns the greatest age that a request with the bound maxAge asks for.
func subtractTransit(maxAge time.Duration) time.Duration {
	return time.Duration(float64(maxAge) * (1 - transitMargin))
}

// prepareClock starts the nonce exchange that a read needs, usually beside the read. If maxAge is too short for a
// timestamp to prove, only a root that follows the nonce can pass, so it waits.
func (c *Client) prepareClock(ctx context.Context, maxAge time.Duration) {
	evidence := c.getEvidence()
	if c.options.TrustWallClock && !evidence.IsSynchronized {
		return
	}
	hasRecentExchange := evidence.IsSynchronized && evidence.ExchangeAge <= subtractTransit(maxAge)
	if !hasRecentExchange && maxAge-evidence.GetUncertainty() < minUsefulAge {
		c.awaitExchange(ctx, maxAge)
	} else if !evidence.IsSynchronized || evidence.ExchangeAge > maxExchangeAge {
		c.startNonceExchange()
	}
}

// awaitExchange waits for a nonce exchange that the next request needs. One that takes longer than maxAge proves
// nothing, and the request then reports why it has no fresh root.
func (c *Client) awaitExchange(ctx context.Context, maxAge time.Duration) {
	select {
	case <-c.startNonceExchange().done:
	case <-time.After(maxAge):
	case <-ctx.Done():
	}
}

// isProvenFresh reports whether header is at most maxAge old, whatever the clocks of the client and of leaders say.
func (c *Client) isProvenFresh(header *certificate.Header, evidence freshness.Evidence, maxAge time.Duration) bool {
	return !c.needsExchange(evidence) && header.Timestamp >= evidence.GetMinTimestamp(maxAge)
}

// confirmFreshness fails the attempt unless header passes checkFreshness and isProvenFresh. Without a nonce exchange,
// a replica that replays the past looks current to a client whose clock is slow. See journal/stale-roots.md.
// minTimestamp is that of the request.
func (c *Client) confirmFreshness(ctx context.Context, header *certificate.Header, maxAge time.Duration, minTimestamp int64) error {
	for hasExchanged := false; ; hasExchanged = true {
		if err := c.checkFreshness(ctx, header, maxAge); err != nil {
			return err
		}
		switch evidence := c.getEvidence(); {
		case c.needsExchange(evidence):
			if err := c.synchronizeClock(ctx); err != nil {
				return err
			}
		case !c.isProvenFresh(header, evidence, maxAge):
			// The root has aged in transit, as the next one will, so only a new nonce before the next request helps.
			if !hasExchanged && header.Timestamp >= minTimestamp {
				c.awaitExchange(ctx, maxAge)
			}
			return rejectResponse(fmt.Errorf("%w: height %d may be %v old, expected at most %v", ErrStaleRoot,
				header.Height, time.UnixMicro(evidence.Estimate).Sub(header.Time())+evidence.GetUncertainty(), maxAge))
		default:
			// While only the exchange proves roots fresh, the next one has to end before this one is too old.
			if evidence.ExchangeAge > maxAge/2 && !evidence.IsFreshByTimestamp(header.Timestamp, subtractTransit(maxAge)) {
				c.startNonceExchange()
			}
			return nil
		}
	}
}

// checkFreshness fails the attempt if the estimated age of header exceeds maxAge or its signers have retired. A certified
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
		if behindCount++; behindCount >= suspectClockCount || c.options.MaxAttempts == 1 {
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
			return fmt.Errorf("%w: the nonce exchange, which needs a quorum, did not finish: %w", ErrClockSkew, ctx.Err())
		case <-run.done:
		}
		if run.err == nil && c.getEvidence().IsSynchronized {
			return nil
		}
		// The run may have begun long before this call, so neither its timeout nor its epoch ends the call.
		if run.err != nil && !errors.Is(run.err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: the nonce exchange failed: %s", ErrClockSkew, run.err.Error())
		}
	}
}

func (c *Client) exchangeNonce(ctx context.Context) error {
	_, err := c.call(ctx, c.clockPool, failover.Request{Path: api.NoncePath, Suggest: c.listResponders, Prepare: func() ([]byte, failover.Verifier) {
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
