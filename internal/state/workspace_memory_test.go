package state_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// An empty block frees the chunks of the arena, each of about 1 MB. A list that kept the pointers of a longer block
// after its length would retain one chunk for each block here.
func TestWorkspaceRetainsNoFreedChunk(t *testing.T) {
	const blockCount, maxHeldBytes = 40, 8 << 20
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	initialBytes := measureLiveBytes()
	for noteCount := blockCount; noteCount > 0; noteCount-- {
		var puts []write.Operation
		for index := range noteCount {
			puts = append(puts, f.newNote(fmt.Sprint(index), "ann", noteCount, 0, nil))
		}
		f.expectStatus(write.Applied, "ann", puts...)
		f.executeBlock()
	}
	if heldBytes := measureLiveBytes() - initialBytes; heldBytes > maxHeldBytes {
		t.Errorf("the machine holds %d bytes after %d small blocks, expected at most %d", heldBytes, blockCount, maxHeldBytes)
	}
	runtime.KeepAlive(f)
}
