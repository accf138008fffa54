package nodestore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Keys with nested prefixes give a path with one stub for each key. Listing the stubs below each node of it was cubic in its length.
func TestSearchForMergesListsNoStubsOfAChainThatCannotBeMerged(t *testing.T) {
	const chainLength, valueBytes = 100, 700
	expected := newNumberModel(0)
	for length := range chainLength {
		expected[1][strings.Repeat("b", length)+"a"] = trie.NewValue(make([]byte, valueBytes))
	}
	store := loadStore(t, engine.Options{FS: vfs.NewMem(), CacheBytes: 1 << 30, EngineLimits: newLimits(1, 100, 8, 64)}, expected)
	latest, pin, err := store.pinLatest()
	requireNoError(t, err)
	defer pin.Release()
	root, limit := latest.trees["counted"].root.Load(), node.SizeLimit{EntryCount: 2 * chainLength, ByteCount: 10 * valueBytes}
	stubs := listStubs(root)
	// Only the end of the chain is a subtree within the limit.
	mergeable := listMergeableStubs(root, stubs[chainLength-1].GetLabel(), limit)
	if count := len(mergeable); count < 2 || countLeafBytes(mergeable) > limit.ByteCount || countLeafBytes(stubs[chainLength-count-1:]) <= limit.ByteCount {
		t.Fatalf("the last %d of %d stubs are mergeable, expected the most that fit in %d bytes", count, len(stubs), limit.ByteCount)
	}
	if allocationCount := testing.AllocsPerRun(1, func() {
		for _, stub := range stubs[:chainLength-len(mergeable)] {
			if listMergeableStubs(root, stub.GetLabel(), limit) != nil {
				t.Errorf("the stub of key %q is mergeable, expected only the end of the chain", stub.GetLabel().Key)
			}
		}
	}); allocationCount >= chainLength {
		t.Errorf("the search made %v allocations, expected fewer than the %d stubs", allocationCount, chainLength)
	}
}
