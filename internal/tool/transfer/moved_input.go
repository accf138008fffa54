package transfer

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
)

// adoptPosition continues an unfinished import with another id if that has written the start of the input, as after a move of
// the file or a correction in a copy or a pipe. It advances the reader, and moves that position to this run's, which has no lines.
func (r *run) adoptPosition(ctx context.Context) (err error) {
	empty := r.written
	defer func() {
		if err != nil {
			r.written = empty
		}
	}()
	for range maxConflictCount {
		values, err := r.store.fetchAll(ctx)
		if err != nil {
			return err
		}
		id := r.findEarlierImport(ctx, values)
		if id == "" && r.written.lineCount > 0 { // The reader has skipped the lines of a position that no longer exists.
			return errRunHasEnded
		} else if id == "" {
			return context.Cause(ctx)
		}
		if err := r.skipWrittenLines(values[id]); err != nil {
			return fmt.Errorf("the unfinished import %s, which import --abandon deletes, has the same first line: %w", id, err)
		}
		r.written.runID = empty.runID
		err = r.store.applyWrite(ctx, write.NewSetPosition(id, values[id], nil), write.NewSetPosition(r.store.id, empty.encode(), r.written.encode()))
		if err == nil {
			r.Notify("continuing an unfinished import that has another name and the same first lines")
			return nil
		}
		if !isRejectedAs(err, write.ConditionFailed) {
			return fmt.Errorf("continue the unfinished import %s, which has the same first lines: %w", id, err)
		}
	}
	return errRunIsActive
}

// findEarlierImport returns the id, among values, of the import with the most lines that this run continues, or "".
// That is one whose lines the input starts with, which only a file can be tested for. An input that is
// identified by its first line otherwise continues one with that line.
func (r *run) findEarlierImport(ctx context.Context, values map[string][]byte) string {
	positions := map[string]position{}
	for id, value := range values {
		if stored, err := decodePosition(value); err == nil && stored.lineCount > 0 && stored.firstLineDigest == r.written.firstLineDigest {
			positions[id] = stored
		}
	}
	if len(positions) == 0 {
		return ""
	}
	ids := slices.SortedFunc(maps.Keys(positions), func(a, b string) int { return positions[a].lineCount - positions[b].lineCount })
	foundID := ""
	if r.ID == "" {
		foundID = ids[len(ids)-1]
	}
	file, isFile := r.Input.(io.ReaderAt)
	if !isFile {
		return foundID
	}
	reader, err := jsonl.NewReader(&interruptibleReader{ctx: ctx, input: io.NewSectionReader(file, 0, math.MaxInt64)}, r.reader.GetSchema(), nil)
	for _, id := range ids {
		for err == nil && reader.LineNumber() < positions[id].lineCount {
			err = reader.SkipLine()
		}
		if err == nil && isAtPosition(reader, positions[id]) {
			foundID = id
		}
	}
	return foundID
}
