package nodestore

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// pruneLeaves does to each whole leaf what the evictor does at the end of its lifetime. It first marks the paths of keys, by tree.
func pruneLeaves(store *Store, keys map[string][][]byte) error {
	e := &store.evictor
	e.stepMutex.Lock()
	defer e.stepMutex.Unlock()
	latest, pin, err := store.pinLatest()
	if err != nil {
		return err
	}
	defer pin.Release()
	var updates []leafUpdate
	for name, tree := range latest.trees {
		for _, key := range keys[name] {
			if subtree := nodetrie.FindStub(tree.getRoot(), key).Subtree.Load(); subtree != 0 {
				nodetest.MarkPath(subtree, key)
			}
		}
		for _, stub := range listStubs(tree.root.Load()) {
			if stub.Subtree.Load() != 0 {
				stub.Usage.And(^uint32(node.UsedFlag))
				update, _ := e.planEviction(dueLeaf{tree: tree.treeKey, stub: stub}, expireLeaf, true)
				updates = append(updates, update)
			}
		}
	}
	e.allocator.ReturnSpareBlocks()
	err = store.writeRecords(updates, store.evictedStream)
	store.applyUpdates(updates)
	return err
}

// pruningCounts counts the pruned leaves that reads and commits have used, in all seeds of a test.
type pruningCounts struct{ readCount, changeCount atomic.Int64 }

// newPruningCounts returns counts that must reach minCount by the end of t.
func newPruningCounts(t *testing.T, minCount int64) *pruningCounts {
	c := new(pruningCounts)
	t.Cleanup(func() {
		if t.Logf("reads used %d pruned leaves, and commits %d", c.readCount.Load(), c.changeCount.Load()); min(c.readCount.Load(), c.changeCount.Load()) < minCount {
			t.Errorf("expected at least %d of each", minCount)
		}
	})
	return c
}

// countReads adds the pruned leaves of the unexpired snapshot that have served a read or a commit since the last call.
func (c *pruningCounts) countReads(snapshot *Snapshot) {
	for _, tree := range snapshot.trees {
		for _, stub := range listStubs(tree.root.Load()) {
			var summary fragment.UsageSummary
			if pruned := stub.Pruned.Load(); pruned != 0 {
				fragment.CollectUsage(&summary, pruned)
			}
			c.readCount.Add(int64(min(summary.UsedCount, 1)))
		}
	}
}

// commitPruned prefetches a few random changes, prunes all leaves, commits the changes, and reads them back.
func (g generator) commitPruned(t testing.TB, store *Store, expected storetest.Model, counts *pruningCounts) *Snapshot {
	t.Helper()
	batch, keys := store.NewBatch(), map[string][][]byte{}
	for range 1 + g.IntN(12) {
		index, key, value := g.IntN(len(expected)), g.DrawKey(), g.DrawValue()
		name := storetest.GetTreeName(index)
		batch.Tree(name, trie.Kind(index)).Put(key, value)
		expected[index][string(key)] = value
		keys[name] = append(keys[name], key)
		requireNoError(t, batch.base.Tree(name).Prefetch([][]byte{key}))
	}
	requireNoError(t, pruneLeaves(store, keys))
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	for _, tree := range batch.trees {
		for _, stub := range tree.result.AddedStubs {
			counts.changeCount.Add(int64(min(stub.Pruned.Load(), 1)))
		}
	}
	new(pruningCounts).countReads(snapshot) // The commit's own marks are no reads.
	for index := range expected {
		for _, key := range keys[storetest.GetTreeName(index)] {
			value, _, err := snapshot.Tree(storetest.GetTreeName(index)).Get(key)
			if requireNoError(t, err); !bytes.Equal(value, expected[index][string(key)]) {
				t.Fatalf("key %x has value %x, expected %x", key, value, expected[index][string(key)])
			}
		}
	}
	counts.countReads(snapshot)
	return snapshot
}

// countReads returns the number of disk reads of action.
func countReads(store *Store, action func()) int64 {
	readCount := store.GetStatistics().ReadCount
	action()
	return store.GetStatistics().ReadCount - readCount
}

// TestEvictionKeepsThePathsInUse reads one entry of every third leaf. Their whole leaves would take eight times the memory.
func TestEvictionKeepsThePathsInUse(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 64<<20)
	var numbers []int
	for number := 0; number < numberCount; number += 200 {
		numbers = append(numbers, number)
	}
	readNumbers := func() {
		for _, number := range numbers {
			if _, found, err := store.Latest().Tree("numbers").Get(getNumberKey(number)); err != nil || !found {
				t.Fatalf("Get of number %d returned %t and %v, expected the entry", number, found, err)
			}
		}
	}
	readNumbers()
	requireNoError(t, evictLeaves(t.Context(), store, 200<<10))
	if readCount := countReads(store, func() {
		readNumbers()
		g.putNumbers(t, store, numbers)
		readNumbers()
	}); readCount != 0 {
		t.Errorf("reads and changes of the used entries took %d disk reads, expected 0", readCount)
	}
	checkAccounting(t, store)
}

// TestPathsOfAPrunedLeafExpireIndividually keeps using one of two paths of a leaf.
func TestPathsOfAPrunedLeafExpireIndividually(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 64<<20)
	countGetReads := func(number int) int64 {
		return countReads(store, func() {
			_, _, err := store.Latest().Tree("numbers").Get(getNumberKey(number))
			requireNoError(t, err)
		})
	}
	if readCount := countGetReads(1) + countGetReads(20); readCount != 1 {
		t.Fatalf("two entries took %d disk reads, expected them to share a leaf", readCount)
	}
	for range 20 {
		_, err := store.evictor.runStep(func() int64 { return 1 }, true)
		requireNoError(t, err)
		if readCount := countGetReads(1); readCount != 0 {
			t.Fatalf("the path in use took %d disk reads, expected 0", readCount)
		}
	}
	if readCount := countGetReads(20); readCount != 1 {
		t.Errorf("the idle path took %d disk reads, expected 1", readCount)
	}
	checkAccounting(t, store)
}

// TestLoadBesideACommitOfThePrunedLeafIsFreed loads a leaf into the stub that a commit has replaced without a load.
func TestLoadBesideACommitOfThePrunedLeafIsFreed(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 64<<20)
	old, pin, err := store.pinLatest()
	requireNoError(t, err)
	requireNoError(t, old.Tree("numbers").Prefetch([][]byte{getNumberKey(1)}))
	requireNoError(t, pruneLeaves(store, nil))
	if readCount := countReads(store, func() {
		g.putNumbers(t, store, []int{1})
		_, _, err := old.Tree("numbers").Get(getNumberKey(20))
		requireNoError(t, err)
	}); readCount != 1 {
		t.Errorf("a change of the kept path and a read of another took %d disk reads, expected 1", readCount)
	}
	pin.Release()
	checkAccounting(t, store)
}

func TestLifetimeFollowsTheLateHits(t *testing.T) {
	const byteCount = 12 << 10
	// With a constant rate of hits, a leaf is worth keeping for ever or not at all.
	for hitInterval, expectedTickCount := range map[int64]uint32{hitByteTicks / byteCount / 2: 2 * hitByteTicks / byteCount, 2 * hitByteTicks / byteCount: 1} {
		g, class := newGenerator(1), classStatistics{factor: 0.25}
		for range 100_000 {
			halfTickCount := int64(class.getHalfTickCount(byteCount))
			class.addSample(byteCount*halfTickCount, g.Int64N(hitInterval) < halfTickCount)
		}
		if actual := class.getHalfTickCount(byteCount); actual > 2*expectedTickCount || actual < expectedTickCount/3 {
			t.Errorf("with a hit every %d ticks, half a lifetime is %d ticks, expected about %d", hitInterval, actual, expectedTickCount)
		}
	}
}

// TestWholeLeafPaysOnlyForItsMemoryBeyondAUsefulPrunedForm has hits that pay for half of a leaf, whose pruned form takes three quarters.
func TestWholeLeafPaysOnlyForItsMemoryBeyondAUsefulPrunedForm(t *testing.T) {
	const byteCount, hitInterval = 4 << 10, 2 * hitByteTicks / (4 << 10)
	for knownHitCount, isWorthKeeping := range []bool{false, true} {
		g, class := newGenerator(1), classStatistics{factor: 0.25}
		for range 100_000 {
			halfTickCount := int64(class.getHalfTickCount(byteCount))
			class.addPrunedSample(byteCount*3/4*halfTickCount, knownHitCount)
			class.addSample(byteCount*halfTickCount, g.Int64N(hitInterval) < halfTickCount)
		}
		if isKept := class.factor > 0.25; isKept != isWorthKeeping {
			t.Errorf("with knownHitCount %d the factor went from 0.25 to %g, expected a rise: %v", knownHitCount, class.factor, isWorthKeeping)
		}
	}
}

func TestBusyWholeLeafDropsItsPrunedForm(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 64<<20)
	readNumbers := func(count int) {
		for number := range count {
			_, _, err := store.Latest().Tree("numbers").Get(getNumberKey(number))
			requireNoError(t, err)
		}
	}
	readNumbers(1)
	requireNoError(t, pruneLeaves(store, nil))
	readNumbers(20)
	stub := nodetrie.FindStub(store.Latest().trees["numbers"].getRoot(), getNumberKey(0))
	if stub.Subtree.Load() == 0 || stub.Pruned.Load() == 0 {
		t.Fatal("the stub lacks a whole or a pruned leaf, expected both")
	}
	for range 10 {
		_, err := store.evictor.runStep(func() int64 { return 1 }, true)
		requireNoError(t, err)
		readNumbers(20)
	}
	if stub.Subtree.Load() == 0 || stub.Pruned.Load() != 0 {
		t.Errorf("Subtree is %#x and Pruned %#x, expected only the first", stub.Subtree.Load(), stub.Pruned.Load())
	}
	checkAccounting(t, store)
}

// TestCleanerFreesTheRecordOfAChangingPrunedLeaf commits between each write of the cleaner and its change of the link. The
// replacements keep the delta short, so no commit would ever load the leaf.
func TestCleanerFreesTheRecordOfAChangingPrunedLeaf(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 64<<20)
	getStub := func() *node.Stub {
		return nodetrie.FindStub(store.Latest().trees["numbers"].getRoot(), getNumberKey(1))
	}
	requireNoError(t, store.Latest().Tree("numbers").Prefetch([][]byte{getNumberKey(1)}))
	requireNoError(t, pruneLeaves(store, nil))
	location := getStub().GetLocation()
	if getStub().Pruned.Load() == 0 {
		t.Fatal("the stub has no pruned leaf, expected one")
	}
	for range 2 {
		updates := []leafUpdate{{tree: store.Latest().trees["numbers"].treeKey, stub: getStub(), needsRecord: true, isRequired: true}}
		requireNoError(t, store.writeRecords(updates, store.coldStream))
		g.putNumbers(t, store, []int{1})
		store.applyUpdates(updates)
	}
	if getStub().GetLocation() == location {
		t.Errorf("the leaf has its record at %v after two passes, expected it to lose that", location)
	}
	checkAccounting(t, store)
}
