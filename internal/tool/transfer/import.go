package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// windowSize is the maximum number of batches in flight. It bounds the import's memory, and what it adds
	// to one block at 16,000 operations.
	windowSize = 16
	// targetLatency is the time to a receipt by which the window's bytes are limited. Batches share the uplink, and a
	// replica refuses a request that takes 10 s to arrive.
	targetLatency = 3 * time.Second
	// minWindowBytes is also the limit before the first receipt. At 0.25 Mbit/s, it and one more document arrive within 10 s.
	minWindowBytes = 96 << 10
	// DefaultRequestTimeout is the Options.Timeout for an import. A hedge shares the uplink with an upload after half
	// of it, which is when a replica refuses that upload anyway.
	DefaultRequestTimeout = 20 * time.Second
	// batchTimeout is how long an import waits for a cluster that does not acknowledge a batch.
	batchTimeout = 2 * time.Minute
)

// LineRange is the lines from First to Last of the input, inclusive.
type LineRange struct{ First, Last int }

// Report says what an import wrote, also if it failed.
type Report struct {
	// DocumentCount counts the documents that this run wrote, by Written.
	DocumentCount int
	// Written holds the lines whose documents have a verified receipt, and Unknown those that were
	// sent without one. No other line was written.
	Written, Unknown []LineRange
	// FirstHeight and Height are those of the first and the last receipt.
	FirstHeight, Height uint64
}

func appendRange(ranges []LineRange, added LineRange) []LineRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 >= added.First {
		ranges[last].Last = max(ranges[last].Last, added.Last)
		return ranges
	}
	return append(ranges, added)
}

// Importer writes the documents of a file as an admin. A document replaces the one with its key,
// and of two lines with one key, the later wins.
type Importer struct {
	Session *proofjoin.Session
	Key     *proofjoin.Key
	Reader  *jsonl.Reader
	// Progress is that of an earlier run, or zero. Reader is at its position.
	Progress Progress
	// OnProgress, unless nil, is called before a batch is sent and after its outcome. Its error ends the import.
	OnProgress func(progress Progress, report Report) error
	// OnSign, unless nil, receives Progress.SentBatches with each new batch, before Session saves and sends that.
	OnSign func(sentBatches []SentBatch)
	// Notify, unless nil, is FileImport.Notify.
	Notify func(message string)

	report Report
	window []*batch
	// maxWindowBytes is what the last receipt's throughput delivers in targetLatency. It also limits each batch.
	maxWindowBytes int
	// err is the first failure. No batch is sent after it.
	err error
}

// Run imports from the reader's current line. After a bad record, every line before it is written.
func (i *Importer) Run(ctx context.Context) (Report, error) {
	i.maxWindowBytes = minWindowBytes
	batches := batchReader{reader: i.Reader, lastLine: i.Reader.LineNumber(), sent: slices.Clone(i.Progress.SentBatches)}
	var readErr error
	for readErr == nil && i.err == nil {
		var next *batch
		if next, readErr = i.readBatch(ctx, &batches); len(next.records) > 0 {
			i.submitBatch(ctx, next)
		}
	}
	if i.finishBatches(ctx) == nil {
		i.err = i.awaitAccountDeletions(ctx)
	}
	if i.err == nil && !errors.Is(readErr, io.EOF) {
		i.err = readErr
	}
	return i.report, i.err
}

// readBatch returns the next batch, and sets isApplied if an earlier run has written it.
func (i *Importer) readBatch(ctx context.Context, batches *batchReader) (*batch, error) {
	next, err := batches.readBatch(i.maxWindowBytes)
	sent, isFound := i.Progress.findSentBatch(next)
	next.replacesOtherInput = !isFound && slices.ContainsFunc(i.Progress.SentBatches, next.lines.overlapsBatch)
	if next.isApplied = sent.IsApplied; err != nil || !isFound || sent.IsApplied {
		return next, err
	}
	height, err := findBatchHeight(ctx, i.Session, sent, next.records)
	if err != nil {
		return &batch{}, fmt.Errorf("lines %d to %d of an earlier run: %w", sent.FirstLine, sent.LastLine, err)
	}
	if height > 0 {
		next.isApplied, i.report.FirstHeight = true, min(cmp.Or(i.report.FirstHeight, height), height)
		return next, nil
	}
	if i.Notify != nil {
		i.Notify(fmt.Sprintf("neither a result nor the change stream shows that lines %d to %d were written, so they are sent again", sent.FirstLine, sent.LastLine))
	}
	// The earlier bounds may be too large for the current uplink.
	batches.unreadBatch(next)
	return batches.readBatch(i.maxWindowBytes)
}

// finishBatches records the outcome of each batch in flight, and returns the import's first failure.
func (i *Importer) finishBatches(ctx context.Context) error {
	for len(i.window) > 0 {
		i.finishOldestBatch(ctx)
	}
	return i.err
}

func (i *Importer) countWindowBytes() (byteCount int) {
	for _, sent := range i.window {
		byteCount += sent.byteCount
	}
	return byteCount
}

func (i *Importer) hasCapacity(next *batch) bool {
	return len(i.window) == 0 || len(i.window) < windowSize && i.countWindowBytes()+next.byteCount <= i.maxWindowBytes
}

// submitBatch first waits for each batch that next depends on, and would supersede or overtake.
func (i *Importer) submitBatch(ctx context.Context, next *batch) {
	for !i.hasCapacity(next) || slices.ContainsFunc(i.window, next.dependsOn) {
		i.finishOldestBatch(ctx)
	}
	if i.err == nil {
		i.err = cmp.Or(i.awaitAccountDeletions(ctx), context.Cause(ctx))
	}
	if i.err != nil {
		return
	}
	next.records = i.Progress.removeWrittenRecords(next.records)
	if next.isApplied {
		next.byteCount = 0
	}
	next.windowBytes, next.sendTime = i.countWindowBytes()+next.byteCount, time.Now()
	if i.err = i.sendBatch(ctx, next); i.err == nil {
		i.window = append(i.window, next)
	}
}

func (i *Importer) sendBatch(ctx context.Context, next *batch) (err error) {
	if err := i.reportProgress(); err != nil || len(next.records) == 0 || next.isApplied {
		return err
	}
	height := i.Session.Height()
	next.pending, err = i.Session.SubmitWithCallback(ctx, i.Key, func(id proofjoin.WriteID) {
		obsolete := next.lines
		if next.replacesOtherInput {
			// That input may have overwritten the documents of any later batch. A resubmission keeps the batches of this run.
			obsolete.Last, next.replacesOtherInput = math.MaxInt, false
		}
		i.Progress.removeSentBatches(obsolete)
		i.Progress.SentBatches = append(i.Progress.SentBatches, SentBatch{WriteID: id, FirstLine: next.lines.First, LastLine: next.lines.Last, Digest: next.digest, Height: height})
		if i.OnSign != nil {
			i.OnSign(i.Progress.SentBatches)
		}
	}, next.listOperations()...)
	return err
}

func (i *Importer) finishOldestBatch(ctx context.Context) {
	oldest := i.window[0]
	i.window = i.window[1:]
	if err := i.awaitBatch(ctx, oldest); err != nil {
		i.err = cmp.Or(i.err, err)
	} else if i.Progress.Position.LineCount == oldest.lines.Last {
		i.Progress.removeLaterDocuments(oldest.ids)
	}
	i.err = cmp.Or(i.err, i.reportProgress())
}

func (i *Importer) reportProgress() error {
	if i.OnProgress == nil {
		return nil
	}
	return i.OnProgress(i.Progress, i.report)
}

func (i *Importer) recordWrittenBatch(written *batch) {
	i.report.Written = appendRange(i.report.Written, written.lines)
	if !written.isApplied {
		i.report.DocumentCount += len(written.records)
	}
	i.Progress.removeSentBatches(written.lines)
	i.Progress.addPendingDeletions(written.records)
	if written.lines.First > i.Progress.Position.LineCount+1 {
		i.Progress.addLaterDocuments(written.records)
	} else {
		i.Progress.Position = Position{written.lines.Last, written.digest}
	}
}

func (i *Importer) awaitReceipt(ctx context.Context, pending *proofjoin.PendingWrite) (proofjoin.Receipt, error) {
	// An interrupt stops the reading, but gives the batches in flight a moment to be acknowledged.
	timeout := batchTimeout
	if ctx.Err() != nil || i.err != nil {
		ctx, timeout = context.WithoutCancel(ctx), time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	receipt, err := pending.Wait(ctx)
	for errors.Is(err, proofjoin.ErrUnknownOutcome) && !errors.Is(err, proofjoin.ErrNotRetained) && !errors.Is(err, proofjoin.ErrUpgradeRequired) && waitBeforeRetry(ctx) {
		receipt, err = pending.Wait(ctx)
	}
	return receipt, err
}

// awaitAccountDeletions waits until Progress.PendingDeletions have no documents, which later blocks remove. A later
// line may reuse their keys or unique values. A deletion has no time limit, and failed reads are retried for batchTimeout.
func (i *Importer) awaitAccountDeletions(ctx context.Context) error {
	if i.Notify != nil {
		defer terminal.ScheduleDeletionNotice(i.Notify).Stop()
	}
	var firstFailureTime time.Time
	for len(i.Progress.PendingDeletions) > 0 {
		account := slices.Max(i.Progress.PendingDeletions)
		_, err := i.Session.WaitForAccountDeletion(ctx, account)
		if err == nil {
			err = i.removeFinishedDeletions(ctx)
		}
		if err == nil {
			firstFailureTime = time.Time{}
			continue
		}
		firstFailureTime = cmp.Or(firstFailureTime, time.Now())
		if errors.Is(err, proofjoin.ErrInvalidRequest) || time.Since(firstFailureTime) > batchTimeout || !waitBeforeRetry(ctx) {
			return fmt.Errorf("wait for the deletion of account %q: %w", account, err)
		}
	}
	return nil
}

// removeFinishedDeletions reads all of Progress.PendingDeletions in one query. They are at most those of one batch.
func (i *Importer) removeFinishedDeletions(ctx context.Context) error {
	accounts := i.Progress.PendingDeletions
	query := proofjoin.From(schema.AccountsName).Where("owner", proofjoin.In, proofjoin.Parameter("accounts")).Build()
	result, err := i.Session.Query(ctx, query.Bind("accounts", accounts))
	if err != nil {
		return err
	}
	defer result.Release()
	isDone := map[string]bool{}
	for row := range result.Page().All() {
		if row.Exists() {
			isDone[row.GetString("owner")] = row.GetString("deletion") == write.DeletionDone
		}
	}
	i.Progress.PendingDeletions = slices.DeleteFunc(slices.Clone(accounts), func(account string) bool { return isDone[account] })
	return nil
}

// awaitBatch records the outcome of a batch that has been submitted.
func (i *Importer) awaitBatch(ctx context.Context, sent *batch) error {
	if len(sent.records) == 0 || sent.isApplied {
		i.recordWrittenBatch(sent)
		return nil
	}
	receipt, err := i.awaitReceipt(ctx, sent.pending)
	if err == nil && sent.windowBytes > 0 {
		i.maxWindowBytes = max(minWindowBytes, int(float64(sent.windowBytes)*targetLatency.Seconds()/time.Since(sent.sendTime).Seconds()))
	}
	if errors.Is(err, proofjoin.ErrWriteRejected) {
		i.Progress.removeSentBatches(sent.lines)
	}
	var rejected *proofjoin.RejectedError
	switch {
	case err == nil:
		i.recordWrittenBatch(sent)
		i.report.FirstHeight = min(cmp.Or(i.report.FirstHeight, receipt.Height), receipt.Height)
		i.report.Height = max(i.report.Height, receipt.Height)
		return nil
	case !errors.As(err, &rejected):
		i.report.Unknown = appendRange(i.report.Unknown, sent.lines)
		return fmt.Errorf("lines %d to %d: %w", sent.lines.First, sent.lines.Last, err)
	case rejected.Reason == write.Expired.String():
		return i.resubmit(ctx, sent)
	case rejected.Reason == write.TooExpensive.String() && len(sent.records) > 1:
		first, second := sent.split(len(sent.records) / 2)
		if err := i.resubmit(ctx, first); err != nil {
			return err
		}
		return i.resubmit(ctx, second)
	}
	return fmt.Errorf("line %d: %w", sent.getRejectedRecord(rejected).lineNumber, err)
}

func waitBeforeRetry(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(250 * time.Millisecond):
		return true
	}
}

func (i *Importer) resubmit(ctx context.Context, rejected *batch) error {
	if err := i.sendBatch(ctx, rejected); err != nil {
		return err
	}
	return i.awaitBatch(ctx, rejected)
}
