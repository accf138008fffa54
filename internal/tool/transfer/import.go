package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
)

const (
	// windowSize is the number of batches in flight. It bounds the import's memory, and what it adds
	// to one block at 16,000 operations.
	windowSize = 16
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
	if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 == added.First {
		ranges[last].Last = added.Last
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
	// OnProgress, unless nil, is called whenever a batch has been sent or acknowledged, with the
	// position up to which every line is written. Its error ends the import.
	OnProgress func(position Position, report Report) error

	report   Report
	position Position
	window   []*batch
	// err is the first failure. No batch is sent after it.
	err error
}

// Position identifies a prefix of the input.
type Position struct {
	LineCount int    `json:"line_count"`
	Digest    []byte `json:"digest"`
}

// Run imports from the reader's current line. After a bad record, every line before it is written.
func (i *Importer) Run(ctx context.Context) (Report, error) {
	i.position = Position{i.Reader.LineNumber(), i.Reader.GetDigest()}
	var readErr error
	for readErr == nil && i.err == nil {
		var next *batch
		if next, readErr = readBatch(i.Reader); len(next.records) > 0 {
			i.submitBatch(ctx, next)
		}
	}
	for len(i.window) > 0 {
		i.finishOldestBatch(ctx)
	}
	if i.err == nil && !errors.Is(readErr, io.EOF) {
		i.err = readErr
	}
	return i.report, i.err
}

// submitBatch first waits for each batch that next depends on, and would supersede or overtake.
func (i *Importer) submitBatch(ctx context.Context, next *batch) {
	for len(i.window) >= windowSize || slices.ContainsFunc(i.window, next.dependsOn) {
		i.finishOldestBatch(ctx)
	}
	if i.err == nil {
		i.err = context.Cause(ctx)
	}
	if i.err != nil {
		return
	}
	if next.pending, i.err = i.Session.Submit(ctx, i.Key, next.listOperations()...); i.err == nil {
		i.window = append(i.window, next)
		i.reportProgress()
	}
}

func (i *Importer) finishOldestBatch(ctx context.Context) {
	oldest := i.window[0]
	i.window = i.window[1:]
	// An interrupt stops the reading, but gives the batches in flight a moment to be acknowledged.
	timeout := batchTimeout
	if ctx.Err() != nil || i.err != nil {
		ctx, timeout = context.WithoutCancel(ctx), time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := i.awaitBatch(ctx, oldest); err != nil {
		i.err = cmp.Or(i.err, err)
	} else if i.position.LineCount+1 == oldest.lines.First {
		i.position = Position{oldest.lines.Last, oldest.digest}
	}
	i.reportProgress()
}

func (i *Importer) reportProgress() {
	if i.OnProgress != nil {
		i.err = cmp.Or(i.err, i.OnProgress(i.position, i.report))
	}
}

// awaitBatch records the outcome of a batch that has been submitted.
func (i *Importer) awaitBatch(ctx context.Context, sent *batch) error {
	receipt, err := sent.pending.Wait(ctx)
	for errors.Is(err, proofjoin.ErrUnknownOutcome) && !errors.Is(err, proofjoin.ErrNotRetained) && waitBeforeRetry(ctx) {
		receipt, err = sent.pending.Wait(ctx)
	}
	var rejected *proofjoin.RejectedError
	switch {
	case err == nil:
		i.report.Written = appendRange(i.report.Written, sent.lines)
		i.report.DocumentCount += len(sent.records) + sent.replacedCount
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
	case rejected.Reason == write.UniqueViolation.String() || rejected.Reason == write.AccountDeleted.String():
		// An interrupted run may have written the batch. A replaced line then conflicts with the effect of a later
		// one, and the other lines change nothing. The first rejection names the first bad line of a new batch.
		if final := sent.removeReplacedRecords(); len(final.records) < len(sent.records) {
			if err := i.resubmit(ctx, final); !errors.Is(err, proofjoin.ErrWriteRejected) {
				return err
			}
		}
	}
	return fmt.Errorf("line %d: %w", sent.records[min(rejected.OperationIndex, len(sent.records)-1)].lineNumber, err)
}

func waitBeforeRetry(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(250 * time.Millisecond):
		return true
	}
}

func (i *Importer) resubmit(ctx context.Context, rejected *batch) (err error) {
	if rejected.pending, err = i.Session.Submit(ctx, i.Key, rejected.listOperations()...); err != nil {
		return err
	}
	return i.awaitBatch(ctx, rejected)
}
