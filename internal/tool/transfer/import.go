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
	// maxBatchBytes leaves room within write.MaxBytes for one more document and for the framing.
	maxBatchBytes = 512 << 10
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
	// Height is that of the last receipt.
	Height uint64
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
	OnProgress func(position Position, documentCount int) error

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

// batch is one atomic write: the documents of a range of lines.
type batch struct {
	lines                      LineRange
	operations                 []proofjoin.Operation
	lineNumbers                []int
	keys                       map[string]bool
	hasDeletions, hasDocuments bool
	// digest is that of the input up to lines.Last.
	digest  []byte
	pending *proofjoin.PendingWrite
}

// Run imports from the reader's current line. After a bad record, every line before it is written.
func (i *Importer) Run(ctx context.Context) (Report, error) {
	i.position = Position{i.Reader.LineNumber(), i.Reader.GetDigest()}
	var readErr error
	for readErr == nil && i.err == nil {
		var next *batch
		if next, readErr = readBatch(i.Reader); len(next.operations) > 0 {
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

// readBatch returns the documents that precede its error, if any.
func readBatch(reader *jsonl.Reader) (*batch, error) {
	next := &batch{lines: LineRange{First: reader.LineNumber() + 1}, keys: map[string]bool{}}
	for byteCount := 0; len(next.operations) < write.MaxOperationCount && byteCount < maxBatchBytes; {
		document, err := reader.Read()
		if err != nil {
			return next, err
		}
		operation := write.Operation{Kind: write.Import, Collection: document.Collection, Key: document.Key, Body: document.Body}
		next.operations = append(next.operations, proofjoin.NewEncodedOperation(operation))
		next.lineNumbers = append(next.lineNumbers, reader.LineNumber())
		next.keys[document.Collection+"\x00"+string(document.Key)] = true
		next.hasDeletions = next.hasDeletions || document.Collection == schema.TombstonesName ||
			document.Collection == schema.AccountsName && isRunningDeletion(reader.GetSchema().Accounts, document.Body)
		next.hasDocuments = next.hasDocuments || document.Collection != schema.TombstonesName
		next.lines.Last, next.digest = reader.LineNumber(), reader.GetDigest()
		byteCount += len(document.Collection) + len(document.Key) + len(document.Body)
	}
	return next, nil
}

// dependsOn reports whether the order of two batches matters. A tombstone or a deleted account does not name the keys of its documents.
func (b *batch) dependsOn(other *batch) bool {
	if b.hasDeletions && other.hasDocuments || b.hasDocuments && other.hasDeletions {
		return true
	}
	for key := range b.keys {
		if other.keys[key] {
			return true
		}
	}
	return false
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
	if next.pending, i.err = i.Session.Submit(ctx, i.Key, next.operations...); i.err == nil {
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
		i.err = cmp.Or(i.err, i.OnProgress(i.position, i.report.DocumentCount))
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
		i.report.DocumentCount += len(sent.operations)
		i.report.Height = max(i.report.Height, receipt.Height)
		return nil
	case !errors.As(err, &rejected):
		i.report.Unknown = appendRange(i.report.Unknown, sent.lines)
		return fmt.Errorf("lines %d to %d: %w", sent.lines.First, sent.lines.Last, err)
	case rejected.Reason == write.Expired.String():
		return i.resubmit(ctx, sent)
	case rejected.Reason == write.TooExpensive.String() && len(sent.operations) > 1:
		first, second := sent.split(len(sent.operations) / 2)
		if err := i.resubmit(ctx, first); err != nil {
			return err
		}
		return i.resubmit(ctx, second)
	default:
		return fmt.Errorf("line %d: %w", sent.lineNumbers[min(rejected.OperationIndex, len(sent.lineNumbers)-1)], err)
	}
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
	if rejected.pending, err = i.Session.Submit(ctx, i.Key, rejected.operations...); err != nil {
		return err
	}
	return i.awaitBatch(ctx, rejected)
}

// split returns the first count documents of b, and the rest.
func (b *batch) split(count int) (first, second *batch) {
	lastLine := b.lineNumbers[count-1]
	return &batch{lines: LineRange{b.lines.First, lastLine}, operations: b.operations[:count], lineNumbers: b.lineNumbers[:count]},
		&batch{lines: LineRange{lastLine + 1, b.lines.Last}, operations: b.operations[count:], lineNumbers: b.lineNumbers[count:]}
}
