package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
)

// maxConflictCount exceeds the number of times that the writes of a killed run can still change its position.
const maxConflictCount = 2 * maxWindowBatchCount

var (
	errRunIsActive = errors.New("another run of this import is still writing")
	errRunHasEnded = errors.New("another run has just finished, restarted or abandoned this import")
)

// takeOver stores a new run id in the position, and advances the reader past the lines that earlier runs have written.
// It changes nothing unless the input starts with those lines.
//
// The first attempt assumes that the position is absent. A read could miss the last blocks, but one that follows
// a failed condition is at least as recent as that write.
func (r *run) takeOver(ctx context.Context) error {
	var stored []byte
	var failures failureTimer
	for conflictCount := 0; conflictCount < maxConflictCount; {
		// An attempt with an unknown outcome can apply much later, and must not make this run's batches valid again.
		_, _ = rand.Read(r.written.runID[:]) // It never returns an error.
		err := r.store.swapValue(ctx, stored, r.written.encode())
		switch {
		case err == nil:
			return nil
		case isRejectedAs(err, write.InvalidAccount):
			return r.explainPositionLimit(ctx)
		case isRejectedAs(err, write.ConditionFailed):
			conflictCount++
		case !isTransient(err) || failures.hasTimedOut() || !waitBeforeRetry(ctx):
			return fmt.Errorf("store the import's position: %w", err)
		}
		if stored, err = r.store.fetchValue(ctx); err != nil || bytes.Equal(stored, r.written.encode()) {
			return err
		}
		if !r.Restart {
			if err := r.skipWrittenLines(stored); err != nil {
				return err
			}
		}
	}
	return errRunIsActive
}

// skipWrittenLines advances the reader and r.written to the position with this value.
func (r *run) skipWrittenLines(value []byte) error {
	stored, err := decodePosition(value)
	if err != nil {
		return fmt.Errorf("%w; pass --restart to import from line 1", err)
	}
	if stored.lineCount < r.written.lineCount {
		return errRunHasEnded
	}
	if stored.lineCount > r.written.lineCount {
		r.deletedAccounts = nil
	}
	for err == nil && r.reader.LineNumber() < stored.lineCount {
		if stored.deletionLine == 0 || r.reader.LineNumber()+1 < stored.deletionLine {
			err = r.reader.SkipLine()
			continue
		}
		var skipped record
		if skipped, err = readRecord(r.reader); err == nil {
			r.addDeletedAccount(skipped)
		}
	}
	if r.input.err != nil {
		return r.input.err
	}
	if stored.lineCount > 0 && !isAtPosition(r.reader, stored) {
		return errors.Join(ignoreEOF(err), fmt.Errorf("an unfinished run has written %d lines, and the input does not start with those; "+
			"pass --restart to import it from line 1, which replaces any later edit of its documents, or --checkpoint NAME if it is another import", stored.lineCount))
	}
	stored.firstLineDigest = r.written.firstLineDigest // A position without lines may be that of other input.
	r.written = stored
	return nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func isAtPosition(reader *jsonl.Reader, expected position) bool {
	return bytes.Equal(reader.GetDigest(), expected.digest[:])
}

func (r *run) explainPositionLimit(ctx context.Context) error {
	const maxListedCount = 10
	values, err := r.store.fetchAll(ctx)
	if err != nil {
		return err
	}
	ids := slices.Sorted(maps.Keys(values))
	return fmt.Errorf("account %q has %d unfinished imports, which is the limit; finish one, or run import --abandon with its path or its id, such as %s",
		r.Key.Account, len(ids), strings.Join(ids[:min(len(ids), maxListedCount)], ", "))
}
