package proofjoin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// deliveryOrder keeps the heights that a session delivers from decreasing. A read that a faster call has overtaken is
// repeated, and later answers and receipts wait for that retry, so that they do not overtake it again.
type deliveryOrder struct {
	// height is the greatest that the session has delivered.
	height trust.SessionHeight
	// mutex guards retries.
	mutex   sync.Mutex
	retries []*readRetry
}

// readRetry is the repetition of an overtaken read.
type readRetry struct {
	// height is that of the first answer, once answered is closed.
	height         uint64
	answered, done chan struct{}
}

func (o *deliveryOrder) startRetry() *readRetry {
	retry := &readRetry{answered: make(chan struct{}), done: make(chan struct{})}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.retries = append(o.retries, retry)
	return retry
}

func (o *deliveryOrder) endRetry(retry *readRetry) {
	o.removeRetry(retry)
	close(retry.done)
}

func (o *deliveryOrder) removeRetry(retry *readRetry) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.retries = slices.DeleteFunc(o.retries, func(other *readRetry) bool { return other == retry })
}

// waitForRetries returns once each current retry has ended or has an answer of at least height. A retry can stall, so it
// waits for at most half of the remaining time of ctx. own is the caller's retry, or nil.
func (o *deliveryOrder) waitForRetries(ctx context.Context, height uint64, own *readRetry) {
	if own != nil && own.height == 0 {
		own.height = height
		close(own.answered)
	}
	if height <= o.height.Load() {
		return
	}
	o.mutex.Lock()
	retries := slices.Clone(o.retries)
	o.mutex.Unlock()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && len(retries) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	for _, retry := range retries {
		select {
		case <-retry.answered:
			if retry == own || retry.height >= height {
				continue
			}
		case <-retry.done:
		case <-ctx.Done():
		}
		select {
		case <-retry.done:
		case <-ctx.Done():
			// The caller overtakes the retry, so later calls gain nothing by waiting for it.
			o.removeRetry(retry)
		}
	}
}
