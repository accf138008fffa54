package nodestore

import (
	"bytes"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// expireAll frees what the snapshots before a new one retain, as far as no hold needs it.
func (g generator) expireAll(t *testing.T, store *Store) {
	t.Helper()
	g.putNumbers(t, store, nil)
	store.recycler.recycleExpired(0)
}

func TestEvictedLeavesAreFreedDuringACheckpoint(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 64<<20)
	requireNoError(t, store.Preload(t.Context()))
	requireNoError(t, store.recycler.holdIndex(store.Latest()))
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	if g.expireAll(t, store); store.cache.memory.GetUsedBytes() > 1<<20 {
		t.Errorf("%d bytes are in use, expected less than 1 MiB of the 5 MB of entries", store.cache.memory.GetUsedBytes())
	}
	store.recycler.releaseIndex()
	checkAccounting(t, store)
}

// TestHoldKeepsUnsavedLeavesWhoseSuccessorsAreEvicted changes one entry of a leaf, so that its versions share fragments.
func TestHoldKeepsUnsavedLeavesWhoseSuccessorsAreEvicted(t *testing.T) {
	g := newGenerator(1)
	store := openStore(t, newSmallOptions())
	g.putNumbers(t, store, g.Perm(100))
	stub := nodetrie.FindStub(store.Latest().trees["numbers"].getRoot(), getNumberKey(7))
	copyValues := func() (values []byte) {
		for _, entry := range fragment.AppendEntries(nil, stub.Subtree.Load()) {
			values = append(values, entry.Value...)
		}
		return values
	}
	expected := copyValues()
	requireNoError(t, store.recycler.holdIndex(store.Latest()))
	g.putNumbers(t, store, []int{7})
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	if g.expireAll(t, store); !bytes.Equal(copyValues(), expected) {
		t.Errorf("the held leaf has the values %x, expected %x", copyValues(), expected)
	}
	store.recycler.releaseIndex()
	checkAccounting(t, store)
}

// TestEvictionsDoNotEnlargeTheReserve evicts every leaf while nothing is loaded, so the freed memory has no use.
func TestEvictionsDoNotEnlargeTheReserve(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 64<<20)
	requireNoError(t, store.Preload(t.Context()))
	g.expireAll(t, store)
	store.cache.commitTime = time.Time{} // The initial reserve has decayed.
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	if g.putNumbers(t, store, nil); store.cache.turnoverBytes.Load() > 100<<10 {
		t.Errorf("turnoverBytes is %d after evictions of %d bytes, expected about 0", store.cache.turnoverBytes.Load(), store.cache.retiredBytes.Load())
	}
}

func TestProofEndsOnlyWhenItsExpiredSnapshotBlocksCommits(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 2<<20)
	proveNumber := func(snapshot *Snapshot, number int) error {
		prover := Prover{YieldsToCommits: true}
		prover.Reset(snapshot)
		defer prover.Reset(nil)
		_, err := prover.Lookup(nil, "numbers", [][]byte{getNumberKey(number)}, trie.AllParts)
		return err
	}
	old := store.Latest()
	pin, err := old.Pin()
	requireNoError(t, err)
	defer pin.Release()
	g.putNumbers(t, store, []int{0})
	requireNoError(t, proveNumber(old, numberCount/4))
	for store.cache.retiredBytes.Load() < 2<<20 {
		g.putNumbers(t, store, []int{g.IntN(100)})
	}
	requireErrorIs(t, proveNumber(old, numberCount/2), engine.ErrExpired)
	requireNoError(t, proveNumber(store.Latest(), numberCount/2))
	// The reader of a commit, or of a purge, has to finish.
	_, _, err = old.CopyValue("numbers", getNumberKey(numberCount-1))
	requireNoError(t, err)
}

// TestKnownIssueEvictionsShortenTheRetentionOfHeights passes while evicted leaves count as memory of the older snapshots, which could
// load them again. A replica drops its old heights by that count, so the cache misses of queries expire them without any write.
func TestKnownIssueEvictionsShortenTheRetentionOfHeights(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 64<<20)
	requireNoError(t, store.Preload(t.Context()))
	old := store.Latest()
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	latest, err := store.NewBatch().Commit()
	requireNoError(t, err)
	if retainedBytes := latest.GetSupersededBytes() - old.GetSupersededBytes(); retainedBytes < numberCount*bodyBytes/2 {
		t.Errorf("the old snapshot retains %d bytes, expected the evicted leaves; if the issue is fixed, invert this test", retainedBytes)
	}
}
