package nodestore

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// commitBesidePrefetch commits batch as a replica does.
func commitBesidePrefetch(batch *Batch, maxBytes int) (*Snapshot, error) {
	var trees []engine.ChangedKeys
	for name, tree := range batch.trees {
		changed, isDeleted := engine.ChangedKeys{TreeName: name}, []bool(nil)
		for _, change := range tree.changes {
			changed.Keys = append(changed.Keys, append([]byte(nil), change.Key...))
			isDeleted = append(isDeleted, change.IsDeleted)
		}
		changed.IsDeleted = func(index int) bool { return isDeleted[index] }
		trees = append(trees, changed)
	}
	prefetch := batch.base.store.StartPrefetch(trees, maxBytes, nil)
	defer prefetch.Wait()
	batch.SetPrefetch(prefetch)
	return batch.Commit()
}

func TestCommitStartsWhileItsLastLeavesAreRead(t *testing.T) {
	const keyCount = 8 * maxKeyRangeCount * minKeyRangeLength
	var store *Store
	// mutex guards the next three variables. A read from blockedOffset on waits until the commit holds writerMutex.
	var mutex sync.Mutex
	var lastOffset, blockedOffset int64 = 0, math.MaxInt64
	var hasOverlapped bool
	deadline := time.Now().Add(time.Minute)
	canRead := func(offset int64) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if lastOffset = offset; offset < blockedOffset || hasOverlapped || time.Now().After(deadline) {
			return true
		}
		if hasOverlapped = !store.writerMutex.TryLock(); !hasOverlapped {
			store.writerMutex.Unlock()
		}
		return hasOverlapped
	}
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileReadAt && !canRead(operation.Offset) {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	expected := storetest.NewModel()
	for number := range keyCount {
		expected[0][string(getNumberKey(number))] = trie.NewValue([]byte("old"))
	}
	store = loadStore(t, engine.Options{FS: disk}, expected)
	batch, name := store.NewBatch(), storetest.GetTreeName(0)
	for number := 0; number < keyCount; number += 4 {
		expected[0][string(getNumberKey(number))] = trie.NewValue([]byte("new"))
		batch.Tree(name, 0).Put(getNumberKey(number), trie.NewValue([]byte("new")))
	}
	_, _, err := store.Latest().CopyValue(name, getNumberKey(keyCount*3/4))
	requireNoError(t, err)
	blockedOffset = lastOffset
	snapshot, err := commitBesidePrefetch(batch, math.MaxInt)
	requireNoError(t, err)
	if loadCount, stubCount := store.GetStatistics().PageLoadCount, store.cache.stubCount.Load(); !hasOverlapped || loadCount != stubCount {
		t.Errorf("the commit overlapped the reads: %t, and %d leaves were loaded, expected true and %d", hasOverlapped, loadCount, stubCount)
	}
	newGenerator(1).checkSnapshot(t, snapshot, expected)
}

// TestCommitsBesidePrefetchesMatchThoseInMemory varies the budget of the prefetch, so that it fails early, late or never.
func TestCommitsBesidePrefetchesMatchThoseInMemory(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, g generator) {
		store := newGenerator(1).openFullCache(t)
		reference := openStore(t, engine.Options{FS: vfs.NewMem()})
		generator := newGenerator(1)
		generator.putNumbers(t, reference, generator.Perm(numberCount))
		for range 8 {
			base, batches := store.Latest(), []*Batch{store.NewBatch(), reference.NewBatch()}
			for range []int{1, 600, 3000}[g.IntN(3)] {
				key, value, isDeleted := getNumberKey(2*g.IntN(numberCount*5/8)), trie.NewValue(make([]byte, g.IntN(2*bodyBytes))), g.IntN(50) == 0
				for _, batch := range batches {
					if isDeleted {
						batch.Tree("numbers", trie.Counted).Delete(key)
					} else {
						batch.Tree("numbers", trie.Counted).Put(key, value)
					}
				}
			}
			var readers sync.WaitGroup
			for _, number := range g.Perm(numberCount)[:40] {
				readers.Go(func() { getNumber(t, base, number|1) })
			}
			actual, err := commitBesidePrefetch(batches[0], []int{0, 1 << 20, 4 << 20, math.MaxInt}[g.IntN(4)])
			readers.Wait()
			requireNoError(t, err)
			expected, err := batches[1].Commit()
			if requireNoError(t, err); actual.Root() != expected.Root() {
				t.Fatalf("root is %x, expected %x", actual.Root(), expected.Root())
			}
			store.ExpireBefore(actual)
			requireNoError(t, evictLeaves(t.Context(), store, 0))
		}
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		checkDisk(t, store)
	})
}

func TestRangeThatFailsDuringTheCommitStillLoadsOnlyPaths(t *testing.T) {
	store := newGenerator(1).openFullCache(t)
	batch := store.NewBatch()
	batch.Tree("numbers", trie.Counted).Put(getNumberKey(1000), trie.NewValue([]byte("short")))
	prefetch := store.StartPrefetch(batch.listKeys(), 0, nil)
	if prefetch.Wait(); !prefetch.hasFailed.Swap(false) { // The commit then starts, as it does before a late failure.
		t.Fatal("a prefetch with maxBytes 0 succeeded, expected a failure")
	}
	prefetch.retryBudgetBytes.Store(math.MaxInt)
	batch.SetPrefetch(prefetch)
	_, err := batch.Commit()
	requireNoError(t, err)
	if stub := findNumberStub(store, 1000); stub.Subtree.Load() != 0 || stub.Pruned.Load() == 0 {
		t.Errorf("the stub has subtree %#x and pruned leaf %#x, expected only a pruned leaf", stub.Subtree.Load(), stub.Pruned.Load())
	}
}

func TestCommitWithoutSpaceSlicesOnlyTheChangesThatNeedALoad(t *testing.T) {
	g := newGenerator(1)
	store := g.openFullCache(t)
	const pruned, uncached = 1000, 30_000
	getNumber(t, store.Latest(), pruned)
	store.cache.loadingBytes.Add(store.cache.limitBytes)
	readCount := countReads(store, func() { g.putNumbers(t, store, []int{pruned, uncached}) })
	store.cache.loadingBytes.Add(-store.cache.limitBytes)
	if readCount != 1 || !isCached(findNumberStub(store, pruned)) || isCached(findNumberStub(store, uncached)) {
		t.Errorf("the commit took %d reads, expected 1, for a leaf that stays uncached, and the other leaf to keep its path", readCount)
	}
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	checkDisk(t, store)
}
