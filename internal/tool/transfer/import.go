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
	"github.com/proofjoin/proofjoin/internal/verify/schema"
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

func (r LineRange) hasLine(number int) bool { return r.First <= number && number <= r.Last }

// Report says what an import wrote, also if it failed.
type Report struct {
	// DocumentCount counts the documents that this run wrote, by Written.
	DocumentCount int
	// Written holds the lines whose documents have a verified receipt, and Unknown those that were
	// sent without one. No other line was written.
	Written, Unknown []LineRange
	// OmittedCount counts the lines of Written, from FirstOmittedLine on, that a failed run omitted and the next one sends again.
	OmittedCount, FirstOmittedLine int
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
	// OpenReader, unless nil, returns another reader of the input, at its start.
	OpenReader func() (*jsonl.Reader, error)
	// OnSearch is called before the input is searched for replaced lines. OpenReader requires it.
	OnSearch func()
	// Progress is that of an earlier run, or zero. Reader is at its position.
	Progress Progress
	// OnProgress, unless nil, is called before a batch is sent and after its outcome. Its error ends the import.
	OnProgress func(progress Progress, report Report) error

	report Report
	// writtenLineCount is the length of the prefix whose batches have a receipt. Below minPosition, it omits
	// a line whose replacement is not written, so it is saved as Progress.Acknowledged.
	writtenLineCount, minPosition int
	// omittedLineByID indexes the lines of Progress.OmittedLines that this run has read.
	omittedLineByID map[string]int
	// omittedLinesByOwner holds the omitted lines that need only the deletion of their owner.
	omittedLinesByOwner map[string][]omittedLine
	// replacedLines is nil until a rejection needs it.
	replacedLines *replacedLines
	window        []*batch
	// err is the first failure. No batch is sent after it.
	err error
}

// Run imports from the reader's current line. After a bad record, every line before it is written.
func (i *Importer) Run(ctx context.Context) (Report, error) {
	i.writtenLineCount, i.omittedLineByID = i.Reader.LineNumber(), map[string]int{}
	var readErr error
	for readErr == nil && i.err == nil {
		var next *batch
		if next, readErr = readBatch(i.Reader, i.Progress.SplitLine); len(next.records) > 0 {
			i.submitBatch(ctx, next)
		}
	}
	for len(i.window) > 0 {
		i.finishOldestBatch(ctx)
	}
	if i.err == nil && !errors.Is(readErr, io.EOF) {
		i.err = readErr
	}
	if i.err != nil {
		i.reportOmittedLines()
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
	i.removeAcknowledgedRecords(next)
	next.records = i.Progress.removeWrittenRecords(next.records)
	if i.err = i.sendBatch(ctx, next); i.err == nil {
		i.window = append(i.window, next)
	}
}

func (i *Importer) sendBatch(ctx context.Context, next *batch) (err error) {
	if err := i.reportProgress(); err != nil || len(next.records) == 0 {
		return err
	}
	next.pending, err = i.Session.Submit(ctx, i.Key, next.listOperations()...)
	return err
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
	i.report.DocumentCount += len(written.records) + written.replacedCount
	if written.lines.First > i.writtenLineCount+1 {
		i.Progress.addLaterDocuments(written.records)
		i.updateOmittedLinesAfterFailure(written)
		return
	}
	i.updateOmittedLines(written)
	if written.lines.Last > i.Progress.Acknowledged.LineCount {
		i.Progress.Acknowledged = Position{written.lines.Last, written.digest}
	}
	if i.writtenLineCount = written.lines.Last; i.writtenLineCount >= i.minPosition {
		i.Progress.Position = Position{written.lines.Last, written.digest}
	}
	if i.Progress.Position.LineCount >= i.Progress.Acknowledged.LineCount {
		i.Progress.Acknowledged, i.Progress.OmittedLines = Position{}, nil
		clear(i.omittedLineByID)
		clear(i.omittedLinesByOwner)
	}
}

// awaitBatch records the outcome of a batch that has been submitted.
func (i *Importer) awaitBatch(ctx context.Context, sent *batch) error {
	if len(sent.records) == 0 {
		i.recordWrittenBatch(sent)
		return nil
	}
	receipt, err := sent.pending.Wait(ctx)
	for errors.Is(err, proofjoin.ErrUnknownOutcome) && !errors.Is(err, proofjoin.ErrNotRetained) && !errors.Is(err, proofjoin.ErrUpgradeRequired) && waitBeforeRetry(ctx) {
		receipt, err = sent.pending.Wait(ctx)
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
	case rejected.Reason == write.UniqueViolation.String() || rejected.Reason == write.AccountDeleted.String():
		// An earlier run may have written the batch. A replaced line then conflicts with the effect of a later
		// one, and the other lines change nothing. The first rejection names the first bad line of a new batch.
		var deletedOwner schema.Value
		if rejected.Reason == write.AccountDeleted.String() {
			deletedOwner = sent.getRejectedRecord(rejected).getOwner()
		}
		if final, searchErr := i.removeReplacedRecords(ctx, sent, deletedOwner); searchErr != nil {
			err = fmt.Errorf("%w; the search for a line that replaces it failed: %w", err, searchErr)
		} else if final != nil {
			if err := i.resubmit(ctx, final); !errors.Is(err, proofjoin.ErrWriteRejected) {
				return err
			}
		}
	}
	return fmt.Errorf("line %d: %w", sent.getRejectedRecord(rejected).lineNumber, err)
}

// removeReplacedRecords returns rejected without the records that it replaces itself or, if it has none, that the rest of the input replaces.
// It returns nil if nothing replaces one.
func (i *Importer) removeReplacedRecords(ctx context.Context, rejected *batch, deletedOwner schema.Value) (final *batch, err error) {
	i.minPosition = max(i.minPosition, rejected.lines.Last)
	if final = rejected.removeReplacedRecords(rejected.findReplacedLines(), deletedOwner); final != nil || i.OpenReader == nil {
		return final, nil
	}
	if i.replacedLines == nil {
		i.OnSearch()
		reader, err := i.OpenReader()
		if err != nil {
			return nil, err
		}
		if i.replacedLines, err = findReplacedLines(ctx, reader); err != nil {
			return nil, err
		}
	}
	i.minPosition = max(i.minPosition, i.replacedLines.lastReplacingLine)
	return rejected.removeReplacedRecords(i.replacedLines, deletedOwner), nil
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
	if rejected.lines.First == i.Progress.Position.LineCount+1 && rejected.lines.Last >= i.minPosition {
		i.Progress.SplitLine = rejected.lines.Last
	}
	if err := i.sendBatch(ctx, rejected); err != nil {
		return err
	}
	return i.awaitBatch(ctx, rejected)
}
