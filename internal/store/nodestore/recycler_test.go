package nodestore

import (
	"bytes"
	"errors"
	"sync/atomic"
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

// commitNothing makes the latest snapshot an old one, which stays unexpired.
func commitNothing(t *testing.T, store *Store) {
	t.Helper()
	latest, err := store.NewBatch().Commit()
	requireNoError(t, err)
	store.RequirePinsBefore(latest)
	store.recycler.recycleExpired(0)
}

// A replica drops its old heights by GetSupersededBytes, so the cache misses of queries must not add to that.
func TestEvictedLeavesWaitOnlyForEarlierPins(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 64<<20)
	requireNoError(t, store.Preload(t.Context()))
	old := store.Latest()
	commitNothing(t, store)
	pin, err := old.Pin()
	requireNoError(t, err)
	value, _, err := old.Tree("numbers").Get(getNumberKey(7))
	expected := bytes.Clone(value)
	requireNoError(t, errors.Join(err, evictLeaves(t.Context(), store, 0)))
	commitNothing(t, store)
	if commitNothing(t, store); len(value) == 0 || !bytes.Equal(value, expected) {
		t.Errorf("the pinned reader has the value %x, expected %x", value, expected)
	}
	laterPin, err := old.Pin()
	requireNoError(t, err)
	defer laterPin.Release()
	pin.Release()
	commitNothing(t, store)
	retainedBytes := store.Latest().GetSupersededBytes() - old.GetSupersededBytes()
	if usedBytes := store.cache.memory.GetUsedBytes(); retainedBytes != 0 || usedBytes > 1<<20 {
		t.Errorf("the old snapshot retains %d bytes, and %d are in use, expected 0 and less than 1 MiB of the 5 MB of entries", retainedBytes, usedBytes)
	}
	if value, _, err = old.Tree("numbers").Get(getNumberKey(7)); err != nil || !bytes.Equal(value, expected) {
		t.Errorf("the old snapshot has the value %x (%v), expected %x", value, err, expected)
	}
}

// TestOldSnapshotsKeepTheLeavesThatTheyShare lets commits, the cleaner and the evictor replace stubs, and frees all that no pin keeps.
func TestOldSnapshotsKeepTheLeavesThatTheyShare(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, g generator) {
		expected := g.DrawModel(300)
		store := loadStore(t, newSmallOptions(), expected)
		stopWorkers(store)
		versions := []faultyVersion{{store.Latest(), expected.Clone()}}
		for range 60 {
			switch g.IntN(6) {
			case 0:
				snapshot := g.commitBatch(t, store, expected)
				versions = append(versions, faultyVersion{snapshot, expected.Clone()})
			case 1:
				g.cleanSegments(t, store, 1)
			case 2:
				requireNoError(t, pruneLeaves(store, nil))
			case 3:
				requireNoError(t, evictLeaves(t.Context(), store, 0))
			case 4:
				versions = versions[g.IntN(len(versions)):]
				store.ExpireBefore(versions[0].snapshot)
			}
			commitNothing(t, store)
			old := versions[g.IntN(len(versions))]
			g.checkSnapshot(t, old.snapshot, old.expected)
		}
		checkAccounting(t, store)
	})
}

func TestProofOfARetainedSnapshotEndsWhenItKeepsEvictedLeavesFromCommits(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 2<<20)
	stopWorkers(store)
	pin, err := store.Latest().Pin()
	requireNoError(t, err)
	defer pin.Release()
	prover := Prover{YieldsToCommits: true}
	prover.Reset(store.Latest())
	defer prover.Reset(nil)
	for number := 0; store.CanFitCommit(); number = (number + 100) % numberCount {
		_, _, err := store.Latest().Tree("numbers").Get(getNumberKey(number))
		requireNoError(t, errors.Join(err, evictLeaves(t.Context(), store, 0)))
	}
	for range 3 {
		commitNothing(t, store)
	}
	_, err = prover.Lookup(nil, "numbers", [][]byte{getNumberKey(numberCount - 1)}, trie.AllParts)
	if requireErrorIs(t, err, engine.ErrExpired); !store.IsFull(store.Latest()) {
		t.Error("the store is not full, expected the next commit to wait for the pin")
	}
}

// TestCheckpointPinsTheUnsavedLeafThatItWrites evicts that leaf, and expires all that no pin keeps, while the checkpoint reads its entries.
func TestCheckpointPinsTheUnsavedLeafThatItWrites(t *testing.T) {
	g := newGenerator(1)
	store := openStore(t, newSmallOptions())
	stopWorkers(store)
	var isInterrupted atomic.Bool
	store.SetFingerprinter(engine.Fingerprinter{"numbers": func(destination []engine.Fingerprint, _ []byte, value trie.Value) []engine.Fingerprint {
		if !isInterrupted.Swap(true) {
			expected := bytes.Clone(value)
			requireNoError(t, evictLeaves(t.Context(), store, 0))
			if g.expireAll(t, store); !bytes.Equal(value, expected) {
				t.Errorf("the checkpoint reads the value %x, expected %x", value, expected)
			}
		}
		return destination
	}})
	g.putNumbers(t, store, []int{7})
	g.expireAll(t, store)
	if requireNoError(t, store.Checkpoint(store.Latest(), nil)); !isInterrupted.Load() {
		t.Error("the checkpoint has computed no fingerprint, expected that of the unsaved leaf")
	}
}

// TestKnownIssueWritesShortenTheRetentionOfHeights passes while an old snapshot keeps the blocks that commits replace, although it
// could load its saved leaves again. A replica whose state exceeds the cache gives its old heights only a 48th of that.
func TestKnownIssueWritesShortenTheRetentionOfHeights(t *testing.T) {
	const cacheBytes, writeCount = 4 << 20, 600 // 10 writes a second for a minute.
	g := newGenerator(1)
	store, _ := g.openNumbers(t, cacheBytes)
	old := store.Latest()
	for range writeCount {
		g.putNumbers(t, store, []int{g.IntN(numberCount)})
	}
	if retainedBytes := store.Latest().GetSupersededBytes() - old.GetSupersededBytes(); retainedBytes < cacheBytes/48 || store.GetSpareBytes() > 0 {
		t.Errorf("the old snapshot retains %d bytes and may take %d more, expected above a 48th of the cache; if the issue is fixed, invert this test", retainedBytes, store.GetSpareBytes())
	}
}
