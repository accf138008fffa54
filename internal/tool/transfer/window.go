package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// maxWindowBatchCount is the maximum number of batches in flight. It bounds the import's memory, and what it adds
	// to one block at 16,000 operations.
	maxWindowBatchCount = 16
	// windowRequestCount is the least number of requests into which a full window is divided. Only batches of different
	// requests can overtake each other, and two requests let one travel while the other executes.
	windowRequestCount = 2
	// maxRequestBytes, plus the one document by which a request can exceed it, is below the 1 MiB that proxies accept by default.
	maxRequestBytes = 768 << 10
	// targetLatency is the time to a receipt by which the window's bytes are limited. Requests share the uplink, and a
	// replica refuses one that takes 10 s to arrive.
	targetLatency = 3 * time.Second
	// minWindowBytes is also the limit before the first receipt. At 0.25 Mbit/s, it and one more document arrive within 10 s.
	minWindowBytes = 96 << 10
	// DefaultRequestTimeout is the Options.Timeout for an import. A hedge shares the uplink with an upload after half
	// of it, which is when a replica refuses that upload anyway.
	DefaultRequestTimeout = 20 * time.Second
	// interruptTimeout is how long the batches in flight may take after an interrupt.
	interruptTimeout = time.Second
)

// window sends the records of a run by go-back-N. If the oldest batch in flight fails for a reason other than its
// content, the window forgets all its batches, reads the position, and forms new batches from there.
//
// A forgotten batch may still apply. That is harmless: it then writes exactly the lines by which it advances the position.
type window struct {
	*run
	// queue holds the records that follow run.written. The first sentCount are those of batches, and the rest have unsentBytes.
	queue       []record
	sentCount   int
	unsentBytes int
	batches     []*batch
	// maxBytes is what the last receipt's throughput delivers in targetLatency.
	maxBytes int
	// batchRecordLimit halves after a batch that is too expensive, and grows with each one that is written.
	batchRecordLimit int
	// failures are those since the position last advanced.
	failures failureTimer
}

func newWindow(r *run) *window {
	return &window{run: r, maxBytes: minWindowBytes, batchRecordLimit: maxBatchRecordCount}
}

func (w *window) getRequestByteLimit() int {
	return min(max(w.maxBytes/windowRequestCount, minWindowBytes), maxRequestBytes)
}

func (w *window) hasFullRequest() bool {
	return w.unsentBytes >= w.getRequestByteLimit() || len(w.queue)-w.sentCount >= maxWindowBatchCount/windowRequestCount*w.batchRecordLimit
}

// addRecord queues the next record of the input, and sends each request that is full.
func (w *window) addRecord(ctx context.Context, added record) (err error) {
	w.queue = append(w.queue, added)
	w.unsentBytes += added.countBytes()
	for err == nil && w.hasFullRequest() {
		err = w.sendOrWait(ctx)
	}
	return err
}

// flush returns once all queued records are written.
func (w *window) flush(ctx context.Context) (err error) {
	for err == nil && len(w.queue) > 0 {
		err = w.sendOrWait(ctx)
	}
	return err
}

// sendOrWait sends the next request or, if there is none or the window has no room for it, finishes the oldest batch.
func (w *window) sendOrWait(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if request := w.formRequest(); len(request) > 0 && w.hasRoomFor(request) {
		return w.sendRequest(ctx, request)
	}
	return w.finishOldestBatch(ctx)
}

// formRequest returns the batches of the next request.
func (w *window) formRequest() (request []*batch) {
	start, unsent, remainingBytes := w.written, w.queue[w.sentCount:], w.getRequestByteLimit()
	if len(w.batches) > 0 {
		start = w.batches[len(w.batches)-1].end
	}
	for len(unsent) > 0 && remainingBytes > 0 && len(request) < maxWindowBatchCount/windowRequestCount {
		next := newBatch(start, unsent[:min(len(unsent), w.batchRecordLimit)], min(remainingBytes, maxBatchBytes))
		if request = append(request, next); next.deletesAccount() {
			break
		}
		start = next.end
		unsent = unsent[len(next.records):]
		remainingBytes -= next.byteCount
	}
	return request
}

func countBytes(batches []*batch) (byteCount int) {
	for _, b := range batches {
		byteCount += b.byteCount
	}
	return byteCount
}

func (w *window) hasRoomFor(request []*batch) bool {
	if len(w.batches) == 0 {
		return true
	}
	awaitsDeletion := w.batches[len(w.batches)-1].deletesAccount()
	return !awaitsDeletion && len(w.batches)+len(request) <= maxWindowBatchCount && countBytes(w.batches)+countBytes(request) <= w.maxBytes
}

func (w *window) sendRequest(ctx context.Context, request []*batch) error {
	if err := w.awaitAccountDeletions(ctx); err != nil {
		return err
	}
	writes := make([][]write.Operation, len(request))
	for index, b := range request {
		writes[index] = b.listOperations(w.store.id)
	}
	var pendingWrites []*proofjoin.PendingWrite
	// After a pause, SubmitSequence reads the cluster's time.
	err := retryRead(ctx, func() (err error) {
		pendingWrites, err = w.Session.SubmitSequence(ctx, w.Key, writes...)
		return err
	})
	if err != nil {
		return err
	}
	w.batches = append(w.batches, request...)
	for index, b := range request {
		b.pending = pendingWrites[index]
		b.windowBytes = countBytes(w.batches)
		b.sendTime = time.Now()
		w.sentCount += len(b.records)
		w.unsentBytes -= b.byteCount
	}
	return nil
}

func (w *window) finishOldestBatch(ctx context.Context) error {
	oldest := w.batches[0]
	receipt, err := oldest.pending.Wait(ctx)
	rejected, isRejected := errors.AsType[*proofjoin.RejectedError](err)
	switch {
	case err == nil:
		w.acceptReceipt(receipt)
		return nil
	case ctx.Err() != nil && !isRejected:
		return context.Cause(ctx)
	case isRejectedAs(err, write.ConditionFailed):
		// The batch has overtaken its predecessor, or something else has changed the position.
	case isRejectedAs(err, write.TooExpensive) && len(oldest.records) > 1:
		w.batchRecordLimit = len(oldest.records) / 2
	case isTransient(err):
		w.maxBytes = minWindowBytes // The uplink may have become slower.
		if !waitBeforeRetry(ctx) {
			return context.Cause(ctx)
		}
	case isRejected:
		w.batches = nil // None of the others can apply.
		return fmt.Errorf("line %d: %w", oldest.getRejectedLine(rejected), err)
	default:
		return fmt.Errorf("lines %d to %d: %w", oldest.start.lineCount+1, oldest.end.lineCount, err)
	}
	return w.goBack(ctx, err)
}

// acceptReceipt removes the oldest batch, which is written.
func (w *window) acceptReceipt(receipt proofjoin.Receipt) {
	oldest := w.batches[0]
	w.batches = w.batches[1:]
	w.maxBytes = max(minWindowBytes, int(float64(oldest.windowBytes)*targetLatency.Seconds()/time.Since(oldest.sendTime).Seconds()))
	w.batchRecordLimit = min(w.batchRecordLimit+w.batchRecordLimit/maxWindowBatchCount+1, maxBatchRecordCount)
	w.advanceTo(oldest.end, receipt.Height)
}

// advanceTo removes the records that are written at stored, which is proven at height, from the queue.
func (w *window) advanceTo(stored position, height uint64) {
	for len(w.queue) > 0 && w.queue[0].lineNumber <= stored.lineCount {
		w.addDeletedAccount(w.queue[0])
		if w.sentCount > 0 {
			w.sentCount--
		} else {
			w.unsentBytes -= w.queue[0].countBytes()
		}
		w.queue = w.queue[1:]
		w.report.DocumentCount++
		w.report.Height = height
		w.failures = failureTimer{}
	}
	w.written = stored
	w.OnProgress(w.report.DocumentCount)
}

// goBack forgets the batches, of which the oldest has failed with cause, and continues at the stored position.
func (w *window) goBack(ctx context.Context, cause error) error {
	w.forgetBatches()
	stored, err := w.fetchOwnPosition(ctx)
	if err != nil {
		return err
	}
	w.advanceTo(stored, w.Session.Height())
	if w.failures.hasTimedOut() {
		return fmt.Errorf("line %d was not written within %v: %w", w.written.lineCount+1, progressTimeout, cause)
	}
	return nil
}

func (w *window) forgetBatches() {
	if len(w.batches) > 0 {
		w.lastUnresolvedLine = max(w.lastUnresolvedLine, w.batches[len(w.batches)-1].end.lineCount)
	}
	w.unsentBytes += countBytes(w.batches)
	w.sentCount = 0
	w.batches = nil
}

// close records the receipts that arrive within interruptTimeout, and forgets the other batches.
func (w *window) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interruptTimeout)
	defer cancel()
	for len(w.batches) > 0 {
		receipt, err := w.batches[0].pending.Wait(ctx)
		if err != nil {
			break
		}
		w.acceptReceipt(receipt)
	}
	w.forgetBatches()
}
