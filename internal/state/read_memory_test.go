package state_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// A replica prepares one block while it commits the previous one. Neither may hold what it has only read.
func TestExecutedBlocksHoldNoUnchangedDocuments(t *testing.T) {
	const documentCount, textBytes, cacheBytes = 500, 128_000, 4 << 20
	f, disk := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{}), vfs.NewMem()
	var checks []write.Operation
	for index := range documentCount {
		f.executeBlock(f.signWrite("ann", f.newNote(fmt.Sprint(index), "ann", textBytes, 0, nil)))
		checks = append(checks, newKeyOperation(write.Check, "notes", fmt.Sprint(index)))
	}
	f.saveCopy(t, disk)
	opened, err := store.Open("", store.Options{FS: disk, CacheBytes: cacheBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	machine, err := state.NewMachine(opened, state.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer machine.Close()
	initialBytes := measureLiveBytes()
	for range 2 {
		f.height, f.timestamp = f.height+1, f.timestamp+1
		input := state.Input{Height: f.height, Timestamp: f.timestamp, Writes: []*write.Signed{f.signWrite("bob", checks...)}}
		if err := machine.Prepare(input, func(*state.PreparedGroup) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if heldBytes := measureLiveBytes() - initialBytes; heldBytes > 2*cacheBytes {
		t.Errorf("the blocks hold %d bytes, expected at most %d", heldBytes, 2*cacheBytes)
	}
}
