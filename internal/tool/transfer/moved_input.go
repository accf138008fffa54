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
// the file or a correction in a copy. It moves that position to this run's, which has no lines, and advances the reader.
// A pipe cannot be read twice, and adopts none.
func (r *run) adoptPosition(ctx context.Context) error {
	file, isFile := r.Input.(io.ReaderAt)
	if !isFile {
		return nil
	}
	for range maxConflictCount {
		values, err := r.store.fetchAll(ctx)
		if err != nil {
			return err
		}
		id, adopted := r.findPrefix(&interruptibleReader{ctx: ctx, input: io.NewSectionReader(file, 0, math.MaxInt64)}, values)
		if id == "" {
			return context.Cause(ctx)
		}
		adopted.runID = r.written.runID
		err = r.store.applyWrite(ctx, write.NewSetPosition(id, values[id], nil), write.NewSetPosition(r.store.id, r.written.encode(), adopted.encode()))
		if err == nil {
			r.Notify("continuing an unfinished import that has another name and the same first lines")
			return r.skipWrittenLines(adopted.encode())
		}
		if !isRejectedAs(err, write.ConditionFailed) {
			return fmt.Errorf("continue the unfinished import %s, which has the same first lines: %w", id, err)
		}
	}
	return errRunIsActive
}

// findPrefix returns the id and the position, among values, with the most lines that input starts with. The id is empty if there is none.
func (r *run) findPrefix(input io.Reader, values map[string][]byte) (foundID string, found position) {
	positions := map[string]position{}
	for id, value := range values {
		if stored, err := decodePosition(value); err == nil && stored.lineCount > 0 {
			positions[id] = stored
		}
	}
	reader, err := jsonl.NewReader(input, r.reader.GetSchema(), nil)
	for _, id := range slices.SortedFunc(maps.Keys(positions), func(a, b string) int { return positions[a].lineCount - positions[b].lineCount }) {
		for err == nil && reader.LineNumber() < positions[id].lineCount {
			err = reader.SkipLine()
		}
		if err == nil && isAtPosition(reader, positions[id]) {
			foundID = id
		}
	}
	return foundID, positions[foundID]
}
