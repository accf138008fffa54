package proofjoin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	// waitMargin is how long a replica's answer may take beyond Options.MaxWait.
	waitMargin = 2 * time.Second
	// minWaitBackoff is the least duration of the second consecutive wait that brings no change. It doubles with
	// each further one, up to maxWaitBackoff, so a replica that cannot hold a wait is polled at that rate.
	minWaitBackoff = 50 * time.Millisecond
	maxWaitBackoff = 2 * time.Second
)

// Watch yields the verified answer of query, and then each answer whose documents, joins, counts, truncation or
// HasMore differ from those of the one before. It waits for them without polling. A caller that is slower than the
// changes gets only the newest answer. It ends with the first error, which is that of ctx if that ends.
func (s *Session) Watch(ctx context.Context, query Query) iter.Seq2[*Result, error] {
	// The caller may reuse a bound slice once Watch has returned.
	var encoded api.QueryRequest
	encodingErr := query.encode(&encoded)
	return func(yield func(*Result, error) bool) {
		if encodingErr != nil {
			yield(nil, fmt.Errorf("%w: %w", ErrInvalidRequest, encodingErr))
			return
		}
		waiter := changeWaiter{client: s.client, request: api.WaitRequest{Template: encoded.Template, Arguments: encoded.Arguments, Cursor: encoded.Cursor}}
		for previous := []byte(nil); ; {
			scope := s.newReadScope()
			scope.prefersNewest = true
			result, err := s.client.runEncodedQuery(ctx, scope, &query, encoded)
			if err != nil {
				yield(nil, err)
				return
			}
			hash := sha256.New()
			result.answer.WriteContent(hash)
			digest, height := hash.Sum(nil), result.Height
			hasChanged := !bytes.Equal(digest, previous)
			if previous = digest; !hasChanged {
				result.Release()
			} else if !yield(result, nil) {
				return
			}
			waiter.waitForChange(ctx, height, hasChanged)
		}
	}
}

// changeWaiter delays the repetitions of one read. What a replica says only decides when the next verified
// read starts, so a wait has no error.
type changeWaiter struct {
	client  *Client
	request api.WaitRequest
	backoff time.Duration
}

// waitForChange returns when the read may differ from its answer at height, or ctx ends. hasChanged says
// whether that answer differed from the one before it.
func (w *changeWaiter) waitForChange(ctx context.Context, height uint64, hasChanged bool) {
	c := w.client
	if hasChanged {
		w.backoff = 0
	}
	backoff := time.NewTimer(w.backoff + rand.N(w.backoff/2+1))
	defer backoff.Stop()
	w.request.Root.MinHeight, w.request.Timeout = height, c.options.MaxWait
	attempt, cancel := context.WithTimeout(ctx, c.options.MaxWait+waitMargin)
	defer cancel()
	start := time.Now()
	response, err := c.pool.Call(attempt, failover.Request{Class: failover.Background, MaxAttempts: 1, Path: api.WaitPath, Prepare: func() ([]byte, failover.Verifier) {
		return w.request.Append(nil), func(*failover.Response) error { return nil }
	}})
	if err == nil {
		response.Release()
	}
	if w.backoff = min(max(2*w.backoff, minWaitBackoff), maxWaitBackoff); time.Since(start) >= maxWaitBackoff {
		w.backoff = 0
	}
	select {
	case <-backoff.C:
	case <-ctx.Done():
	}
}
