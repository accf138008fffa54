package nodestore

import (
	"bytes"
	"runtime"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openFullCache returns a store of numbers without a cached leaf, whose cache is near its target. Its accounts are checked at the end of t.
func (g generator) openFullCache(t *testing.T) *Store {
	const cacheBytes, fillerBytes = 64 << 20, 40 << 20
	store, _ := g.openNumbers(t, cacheBytes)
	filler := slab.NewExtent(store.cache.memory.Allocate(fillerBytes), fillerBytes)
	t.Cleanup(func() {
		store.cache.memory.Free([]slab.Extent{filler})
		checkAccounting(t, store)
	})
	return store
}

func findNumberStub(store *Store, number int) *node.Stub {
	return nodetrie.FindStub(store.Latest().trees["numbers"].getRoot(), getNumberKey(number))
}

func getNumber(t *testing.T, snapshot *Snapshot, number int) trie.Value {
	t.Helper()
	values, err := snapshot.Tree("numbers").GetAll(nil, [][]byte{getNumberKey(number)})
	if err != nil || values[0] == nil {
		t.Errorf("GetAll of number %d returned %v, %v, expected its value", number, values, err)
		return nil
	}
	return values[0]
}

func TestFirstMissKeepsOnlyItsPath(t *testing.T) {
	store := newGenerator(1).openFullCache(t)
	stub := findNumberStub(store, 0)
	readCount := store.GetStatistics().ReadCount
	first := getNumber(t, store.Latest(), 0)
	if getNumber(t, store.Latest(), 0); store.GetStatistics().ReadCount != readCount+1 || stub.Pruned.Load() == 0 || stub.Subtree.Load() != 0 {
		t.Fatalf("two searches took %d reads and left the subtree %#x, expected 1 read and only a pruned leaf", store.GetStatistics().ReadCount-readCount, stub.Subtree.Load())
	}
	if getNumber(t, store.Latest(), int(stub.GetCount())-1); stub.Subtree.Load() == 0 {
		t.Fatal("a miss beside the path left no whole leaf, expected one")
	}
	if whole := getNumber(t, store.Latest(), 0); !bytes.Equal(first, whole) {
		t.Errorf("the path has value %x, expected %x", first, whole)
	}
}

func TestCommitReadsEachMissedLeafOnce(t *testing.T) {
	g := newGenerator(1)
	store := g.openFullCache(t)
	const replaced, deleted, readAndDeleted = 1000, 2000, 3000
	readCount := store.GetStatistics().PageLoadCount
	_, err := store.Latest().Tree("numbers").ExpectDeletions(map[string]bool{string(getNumberKey(readAndDeleted)): true}).GetAll(nil, [][]byte{getNumberKey(readAndDeleted)})
	requireNoError(t, err)
	batch := store.NewBatch()
	batch.Tree("numbers", trie.Counted).Delete(getNumberKey(readAndDeleted))
	batch.Tree("numbers", trie.Counted).Put(getNumberKey(replaced), trie.NewValue([]byte("short")))
	batch.Tree("numbers", trie.Counted).Delete(getNumberKey(deleted))
	_, err = batch.Commit()
	requireNoError(t, err)
	if actual := store.GetStatistics().PageLoadCount - readCount; actual != 3 || findNumberStub(store, replaced).Subtree.Load() != 0 {
		t.Errorf("the read and the commit took %d loads, expected 3, of which that of the replacement keeps only a path", actual)
	}
}

// TestPathsOfReadersBesideCommitsAreFreed lets readers load paths into the stubs that commits and the cleaner are replacing.
func TestPathsOfReadersBesideCommitsAreFreed(t *testing.T) {
	g := newGenerator(1)
	store := g.openFullCache(t)
	for range 20 {
		base, numbers := store.Latest(), g.Perm(numberCount)[:40]
		var readers sync.WaitGroup
		for _, number := range numbers {
			readers.Go(func() { getNumber(t, base, number^1) })
		}
		g.putNumbers(t, store, numbers)
		readers.Wait()
		requireNoError(t, evictLeaves(t.Context(), store, 0))
	}
}

// TestPathInstalledDuringAReplacementIsFreed holds the mutex of the leafTable, as a reader that installs a path does, while
// replaceStub is between its copy of the stub and the mark of its removal.
func TestPathInstalledDuringAReplacementIsFreed(t *testing.T) {
	store := newGenerator(1).openFullCache(t)
	stub, table := findNumberStub(store, 0), &store.cache.leaves
	getNumber(t, store.Latest(), 0)
	pruned := table.setPrunedLeaf(stub, 0, false)
	store.writerMutex.Lock()
	defer store.writerMutex.Unlock()
	changes := linkChanges{store: store, latest: store.Latest()}
	var replacement sync.WaitGroup
	table.mutex.Lock()
	replacement.Go(func() { changes.replaceStub(changes.latest.trees["numbers"], stub, stub.GetLocation()) })
	for findNumberStub(store, 0) == stub {
		runtime.Gosched()
	}
	stub.Pruned.Store(pruned)
	table.mutex.Unlock()
	replacement.Wait()
	store.recycler.retire(changes.retired, changes.orphans)
}

// A leaf that each commit changes by its path would otherwise keep a record that the cleaner or a purge has to remove.
func TestLeafChangedDuringEachCleanerStepLosesItsRecord(t *testing.T) {
	store := newGenerator(1).openFullCache(t)
	location := findNumberStub(store, 0).GetLocation()
	for round := range byte(2) {
		selected := findNumberStub(store, 0)
		batch := store.NewBatch()
		batch.Tree("numbers", trie.Counted).Put(getNumberKey(0), trie.NewValue([]byte{round}))
		latest, err := batch.Commit()
		requireNoError(t, err)
		store.applyUpdates([]leafUpdate{{tree: latest.trees["numbers"].treeKey, stub: selected, isRequired: true}})
	}
	if findNumberStub(store, 0).GetLocation() == location {
		t.Errorf("the leaf is still at %v after two steps of the cleaner, expected it to be unsaved", location)
	}
}
