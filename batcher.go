package proofjoin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// batchDelay is how long a write waits for others to share its request. A block takes far longer.
	batchDelay = 5 * time.Millisecond
	// maxBatchDelay replaces it while an earlier request waits for an endpoint. The requests then grow, so that
	// a backlog reaches the leader, which refuses an excess. A queue here would last until the calls time out.
	maxBatchDelay = 200 * time.Millisecond
	// Between the two, a write waits for 1/excessAgeDivisor of the time by which the mean age of the unfinished requests
	// exceeds normalRequestAge, which is that in an overload. Each holds a connection, and so do its hedges, so a stall
	// of the cluster would otherwise take all that the replicas allow.
	normalRequestAge = 500 * time.Millisecond
	excessAgeDivisor = 4
	// A batch has at most maxBatchCount writes and, unless it has only one, at most maxBatchBytes of them. With the
	// header and the length of each write, its request is within 1 MiB, which is nginx's default client_max_body_size.
	maxBatchCount = 1024
	maxBatchBytes = 1<<20 - 4<<10
)

// The states of a submission. The result of an unawaited one leaves its write unresolved, because no caller may get that.
const (
	submissionUnawaited = iota
	submissionAwaited
	submissionAnswered
)

// submission is one effort, of at most Options.Timeout, to get the result of a write.
type submission struct {
	write *PendingWrite
	done  chan struct{}
	// failure explains the delay to a caller that stops waiting.
	failure atomic.Pointer[failover.Failure]
	// state is submissionAwaited while a Wait runs. A result during that time makes it submissionAnswered, which is final.
	state atomic.Int32
	// receipt and err are valid once done is closed. Only the batch's goroutine uses isFinished.
	receipt    Receipt
	err        error
	isFinished bool
}

func (s *submission) finish(receipt Receipt, err error) {
	s.receipt, s.err, s.isFinished = receipt, err, true
	close(s.done)
}

// writeBatcher coalesces the writes of all sessions into requests, in the order of their arrival.
// The accounts with a backlog get a request of their own.
type writeBatcher struct {
	client *Client
	// mutex guards the fields below. batch has not been sent yet.
	mutex      sync.Mutex
	batch      []*submission
	batchBytes int
	batchStart time.Time
	timer      *time.Timer
	// requestStarts has the time at which each unfinished request was sent.
	requestStarts []time.Time
	backlogs      accountBacklogs
}

func (b *writeBatcher) enqueue(pending *PendingWrite) *submission {
	added := &submission{write: pending, done: make(chan struct{})}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.batchBytes+len(pending.data) > maxBatchBytes {
		b.flush()
	}
	b.batch, b.batchBytes = append(b.batch, added), b.batchBytes+len(pending.data)
	if len(b.batch) >= maxBatchCount || b.batchBytes >= maxBatchBytes {
		b.flush()
	} else if len(b.batch) == 1 {
		b.batchStart, b.timer = time.Now(), time.AfterFunc(batchDelay, b.handleTimer)
	}
	return added
}

func (b *writeBatcher) handleTimer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.batchStart)+batchDelay <= b.getBatchDelay(time.Now()) {
		b.timer.Reset(batchDelay)
	} else {
		b.flush()
	}
}

// getBatchDelay requires the mutex.
func (b *writeBatcher) getBatchDelay(now time.Time) time.Duration {
	if b.client.pool.IsSaturated(failover.Write) {
		return maxBatchDelay
	}
	var meanAge time.Duration
	for _, start := range b.requestStarts {
		meanAge += now.Sub(start) / time.Duration(len(b.requestStarts))
	}
	return min(max((meanAge-normalRequestAge)/excessAgeDivisor, batchDelay), maxBatchDelay)
}

// flush requires the mutex.
func (b *writeBatcher) flush() {
	withoutBacklog, withBacklog := b.backlogs.add(b.batch)
	b.startRequest(withoutBacklog)
	b.startRequest(withBacklog)
	b.batch, b.batchBytes = make([]*submission, 0, len(b.batch)), 0
}

// startRequest requires the mutex.
func (b *writeBatcher) startRequest(batch []*submission) {
	if len(batch) == 0 {
		return
	}
	start := time.Now()
	b.requestStarts = append(b.requestStarts, start)
	go func() {
		b.client.sendBatch(b.client.background, batch, false)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		index := slices.Index(b.requestStarts, start)
		b.requestStarts = slices.Delete(b.requestStarts, index, index+1)
		b.backlogs.remove(batch)
	}()
}

// sendBatch finishes every submission within Options.Timeout. The parts of a batch above the limit go one after
// the other, so that the writes keep their order. isLarge makes small writes travel as one large write does.
func (c *Client) sendBatch(ctx context.Context, batch []*submission, isLarge bool) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	var ownLimit batchLimit
	for ; len(batch) > 0; batch = listUnfinished(batch) {
		part, partBytes := selectPrefix(batch, min(ownLimit.getBytes(), max(c.batchLimit.getBytes(), minInheritedBytes)))
		err := c.requestResults(ctx, part, isLarge)
		if err == nil {
			ownLimit.recordAcceptance(partBytes)
			c.batchLimit.recordAcceptance(partBytes)
		} else if len(part) > 1 && isTooLarge(err) {
			ownLimit.recordRefusal(partBytes)
			c.batchLimit.recordRefusal(partBytes)
			continue
		}
		for _, failed := range listUnfinished(part) {
			failed.finish(Receipt{}, &UnknownOutcomeError{failed.write.id, err})
		}
	}
}

// selectPrefix returns the first submission of batch, and those after it whose writes fit with it in maxBytes.
func selectPrefix(batch []*submission, maxBytes int) (prefix []*submission, byteCount int) {
	for index, next := range batch {
		if index > 0 && byteCount+len(next.write.data) > maxBytes {
			return batch[:index], byteCount
		}
		byteCount += len(next.write.data)
	}
	return batch, byteCount
}

func listUnfinished(batch []*submission) []*submission {
	return slices.DeleteFunc(slices.Clone(batch), func(s *submission) bool { return s.isFinished })
}

func isTooLarge(err error) bool { return hasRefusalCode(err, api.TooLarge) }

// requestResults finishes the submissions whose results it gets. Each attempt is for the writes that still lack one.
// A small write takes one request, whose hedge costs no more than a hedged wait would. A large one is uploaded once.
func (c *Client) requestResults(ctx context.Context, batch []*submission, isLarge bool) error {
	call := failover.Request{Class: failover.Write, Path: api.WritePath, OnFailure: func(_, worst *failover.Failure) {
		for _, delayed := range batch {
			delayed.failure.Store(worst)
		}
	}}
	if len(batch) > 1 {
		call.HasFallback = isTooLarge
	}
	encode := encodeWrites
	if isLarge || slices.ContainsFunc(batch, func(s *submission) bool { return len(s.write.data) > failover.LargeBytes }) {
		call.Path, encode = api.ResultsPath, encodeResultWait
		call.Upload = func() []byte { return encodeWrites(listUnfinished(batch), 0) }
	}
	call.Prepare = func() ([]byte, failover.Verifier) {
		sent, known := listUnfinished(batch), c.trust.GetNewest()
		keys := make([]write.ResultKey, len(sent))
		for index, unfinished := range sent {
			keys[index] = write.ResultKey(unfinished.write.id)
		}
		return encode(sent, getHeight(known)), func(response *failover.Response) error {
			workspace := newWorkspace()
			defer workspace.release()
			header, err := c.verifyResponse(response.Body(), known, &workspace.proof)
			if err != nil {
				return err
			}
			results, err := write.ReadResults(&workspace.proof, keys, header.Timestamp)
			if err != nil {
				return rejectResponse(err)
			}
			c.time.Observe(header, c.readClock())
			return finishSubmissions(sent, results, header.Height)
		}
	}
	response, err := c.call(ctx, call)
	if err == nil {
		response.Release()
	}
	return err
}

func encodeWrites(sent []*submission, knownHeight uint64) []byte {
	request := api.WriteRequest{KnownHeight: knownHeight, Writes: make([][]byte, len(sent))}
	for index, unfinished := range sent {
		request.Writes[index] = unfinished.write.data
	}
	return request.Append(nil)
}

func encodeResultWait(sent []*submission, knownHeight uint64) []byte {
	request := api.ResultsRequest{Root: api.RootSelector{KnownHeight: knownHeight}, Keys: make([][]byte, len(sent)), Waits: true}
	for index, unfinished := range sent {
		request.Keys[index] = unfinished.write.id[:]
	}
	return request.Append(nil)
}

// finishSubmissions needs no fresh root: a result, or an expiry, is final under any certified one.
func finishSubmissions(sent []*submission, results []write.Result, height uint64) error {
	pendingCount := 0
	for index, result := range results {
		switch current := sent[index]; {
		case current.isFinished:
		case result.Status == write.Pending:
			pendingCount++
		default:
			isAwaited := current.state.CompareAndSwap(submissionAwaited, submissionAnswered)
			receipt, err := current.write.session.finishWrite(current.write.id, result, height, isAwaited)
			if !current.write.hasWaited.Load() && !errors.Is(err, ErrUnknownOutcome) {
				current.write.session.recordUnawaited(current.write.id)
			}
			current.finish(receipt, err)
		}
	}
	if pendingCount > 0 {
		return failover.Fail(failover.Pending, fmt.Errorf("no block includes the write yet: %d of %d are pending at height %d", pendingCount, len(sent), height))
	}
	return nil
}
