package proofjoin

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// A survey asks surveyWidth endpoints at a time, until surveyAnswerCount have answered. So one
// endpoint that hangs does not delay it, and one that lies does not decide it.
const (
	surveyWidth       = 3
	surveyAnswerCount = 2
	surveyTimeout     = time.Second
)

// surveyEndpoints compares the client's clock with the newest root of several endpoints. It takes
// one round trip and no quorum. See journal/client-clock.md.
func (c *Client) surveyEndpoints() {
	endpoints := c.options.Endpoints
	if len(endpoints) < surveyAnswerCount {
		return
	}
	ctx, cancel := context.WithTimeout(c.background, surveyTimeout)
	defer cancel()
	outcomes, order := make(chan error, surveyWidth), rand.Perm(len(endpoints))
	for pendingCount, answerCount := 0, 0; answerCount < surveyAnswerCount && ctx.Err() == nil; pendingCount-- {
		for ; pendingCount+answerCount < surveyWidth && len(order) > 0; pendingCount, order = pendingCount+1, order[1:] {
			endpoint := endpoints[order[0]]
			go func() { outcomes <- c.compareClock(ctx, endpoint) }()
		}
		if pendingCount == 0 {
			return
		}
		if <-outcomes == nil {
			answerCount++
		}
	}
}

// compareClock distrusts the wall clock if the newest root of endpoint is dated in the future. It
// verifies no signature, because a false date costs only a nonce exchange.
func (c *Client) compareClock(ctx context.Context, endpoint string) error {
	pool, err := failover.NewPool(c.background, failover.Config{Endpoints: []string{endpoint}, Transport: c.transport, MaxInFlight: 1, MaxAttempts: 1})
	if err != nil {
		return err
	}
	_, err = pool.Call(ctx, failover.Request{Path: api.ResultsPath, Prepare: func() ([]byte, failover.Verifier) {
		return new(api.ResultsRequest).Append(nil), func(reply *failover.Response) error {
			var response api.ProofResponse
			if err := response.Decode(reply.Body()); err != nil {
				return err
			}
			claimed, err := certificate.Decode(response.Certificate)
			if err == nil && c.time.GetLead(claimed.Header.Timestamp, c.readClock()) > 0 {
				c.time.DistrustWallClock()
			}
			return err
		}
	}})
	return err
}
