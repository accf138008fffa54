package nodestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func runSeeds(t *testing.T, count uint64, test func(t *testing.T, g generator)) {
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, newGenerator(seed))
		})
	}
}

// openStore opens a store whose freed memory is poisoned.
func openStore(t testing.TB, options engine.Options) *Store {
	t.Helper()
	store, err := Open("store", options)
	requireNoError(t, err)
	store.cache.memory.PoisonFreedBlocks()
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func openView(t testing.TB, store *Store) *View {
	t.Helper()
	view, err := store.OpenView()
	requireNoError(t, err)
	return view
}

// generator adds the options of this engine to storetest.Generator.
type generator struct{ storetest.Generator }

func newGenerator(seed uint64) generator { return generator{storetest.NewGenerator(seed)} }

func newLimits(leafEntryCount, leafBytes, fragmentEntryCount, partitionStubCount int) Limits {
	return Limits{
		Limits: node.Limits{
			Leaf:     node.SizeLimit{EntryCount: leafEntryCount, ByteCount: leafBytes},
			Fragment: node.SizeLimit{EntryCount: fragmentEntryCount, ByteCount: leafBytes / 2},
		},
		MaxLeafBytes: 4 * leafBytes, PartitionStubCount: partitionStubCount, MergedDeltaBytes: 64,
	}
}

func newSmallOptions() engine.Options {
	return engine.Options{FS: vfs.NewCrashableMem(), EngineLimits: newLimits(12, 1500, 4, 8), ChunkBytes: 4000, SegmentBytes: 16 << 10}
}

func (g generator) drawOptions() engine.Options {
	return engine.Options{
		FS:           vfs.NewCrashableMem(),
		CacheBytes:   []int64{1, 60 << 10, 1 << 30}[g.IntN(3)],
		EngineLimits: []Limits{newLimits(1, 2, 1, 1), newLimits(3, 200, 2, 3), newLimits(8, 2000, 3, 40), newLimits(40, 3000, 16, 5), newLimits(2, 2000, 2, 150), {}}[g.IntN(6)],
		ChunkBytes:   []uint64{1, 500, 5000, 0}[g.IntN(4)],
		SegmentBytes: []int64{2000, 20 << 10, 0}[g.IntN(3)],
	}
}

func loadStore(t testing.TB, options engine.Options, expected storetest.Model) *Store {
	t.Helper()
	loader, err := NewLoader("store", options)
	requireNoError(t, err)
	for _, content := range expected.GetContent() {
		tree := loader.Tree(content.Name, content.Kind)
		for _, entry := range content.Leaves {
			requireNoError(t, tree.Add(entry.Key, entry.Value))
		}
	}
	root, err := loader.Finish([]byte("genesis"))
	requireNoError(t, errors.Join(err, loader.Close()))
	store := openStore(t, options)
	if store.Latest().Root() != root || string(store.Metadata()) != "genesis" {
		t.Fatalf("store has root %x and metadata %q, expected %x and \"genesis\"", store.Latest().Root(), store.Metadata(), root)
	}
	return store
}

// commitBatch makes random changes to store and expected.
func (g generator) commitBatch(t testing.TB, store *Store, expected storetest.Model) *Snapshot {
	t.Helper()
	batch := store.NewBatch()
	g.ApplyChanges(t, expected, func(name string, kind trie.Kind) storetest.BatchTree { return batch.Tree(name, kind) })
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	return snapshot
}

// checkSnapshot compares the root, reads and proofs of snapshot with the reference implementation's.
func (g generator) checkSnapshot(t testing.TB, snapshot *Snapshot, expected storetest.Model) {
	t.Helper()
	var prover Prover
	g.CheckState(t, storetest.State{
		Root:    snapshot.Root(),
		GetTree: func(name string) storetest.Tree { return snapshot.Tree(name) },
		StartProof: func() storetest.Prover {
			prover.Reset(snapshot)
			return &prover
		},
	}, expected)
}

// checkDisk verifies the last checkpoint.
func checkDisk(t testing.TB, store *Store) {
	t.Helper()
	view := openView(t, store)
	defer view.Close()
	requireNoError(t, view.Verify(t.Context()))
}

// checkWritable checks store, and then that its leaves can be changed and saved.
func (g generator) checkWritable(t *testing.T, store *Store, expected storetest.Model) {
	t.Helper()
	checkDisk(t, store)
	g.checkSnapshot(t, store.Latest(), expected)
	for range 5 {
		g.checkSnapshot(t, g.commitBatch(t, store, expected), expected)
	}
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	checkDisk(t, store)
}

// evictLeaves evicts until at most leafBytes of leaves remain.
func evictLeaves(ctx context.Context, store *Store, leafBytes int64) error {
	return store.evictor.evictLeaves(ctx, func() int64 {
		indexBytes := store.cache.indexBytes.Load() - int64(node.InnerBytes*len(store.Latest().trees))
		return store.cache.getResidentBytes() - indexBytes - leafBytes
	})
}

// cleanSegments cleans each sealed segment with probability 1 in divisor.
func (g generator) cleanSegments(t testing.TB, store *Store, divisor int) {
	t.Helper()
	requireNoError(t, store.cleaner.runLock.Acquire(t.Context(), 1))
	defer store.cleaner.runLock.Release(1)
	if g.IntN(2) == 0 {
		requireNoError(t, store.segments.Seal())
	}
	selected := slices.DeleteFunc(store.cleaner.listCandidates(), func(segmentState) bool { return g.IntN(divisor) != 0 })
	requireNoError(t, store.cleaner.cleanSegments(t.Context(), selected))
}

// mergeLeaves makes a sweep that merges the leaves of store up to factor times their least limit.
func mergeLeaves(ctx context.Context, store *Store, factor int) (err error) {
	if err := store.cleaner.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer store.cleaner.runLock.Release(1)
	limit := node.SizeLimit{EntryCount: factor * store.limits.Leaf.EntryCount, ByteCount: factor * store.limits.Leaf.ByteCount}
	limits := leafLimits{}
	for name := range store.Latest().trees {
		limits[name] = limit
	}
	var position sweep
	for isFinished := false; !isFinished && err == nil; {
		isFinished, err = store.merger.runStep(&position, limits)
	}
	return err
}

// checkAccounting stops the background work of store and expires all but its latest snapshot. The memory in use, the size of the
// indexes and the live bytes of each segment must then be exactly those of the latest trees.
func checkAccounting(t testing.TB, store *Store) {
	t.Helper()
	store.stopBackground()
	store.workers.Wait()
	latest, err := store.NewBatch().Commit()
	requireNoError(t, err)
	store.ExpireBefore(latest)
	store.recycler.recycleExpired(0)
	var blocks nodetrie.BlockList
	var indexBytes, unsavedBytes int64
	cachedCount := 0
	leafBytes := map[uint32]int64{}
	for _, tree := range latest.trees {
		blocks.AddSubtree(tree.root.Load())
		for _, stub := range listStubs(tree.root.Load()) {
			indexBytes += getIndexBytes(stub)
			unsavedBytes += getUnsavedBytes(stub)
			if isListed := stub.CacheSlot != 0; isListed != isCached(stub) {
				t.Fatalf("stub %x has CacheSlot %d, expected one exactly if it is cached", stub.GetLabel().Key, stub.CacheSlot)
			} else if isListed {
				cachedCount++
			}
			leafBytes[stub.GetLocation().GetSegment()] += int64(stub.GetLocation().GetLength())
			if isRemoved(stub) || store.IsResident() && stub.Subtree.Load() == 0 {
				t.Fatalf("stub %x is marked as removed, or is not cached in a resident store", stub.GetLabel().Key)
			}
		}
		source := takeSource(latest, tree.treeKey, queryRead)
		source.snapshot = &Snapshot{store: store, view: &View{}} // So that it caches nothing.
		_, err := nodetest.CheckTree(tree.getRoot(), source)
		requireNoError(t, err)
		source.release()
	}
	if usedBytes := store.cache.memory.GetUsedBytes(); usedBytes != blocks.ByteCount || store.cache.retiredBytes.Load() != 0 {
		t.Fatalf("%d bytes are in use and %d retired, expected %d and 0", usedBytes, store.cache.retiredBytes.Load(), blocks.ByteCount)
	}
	if actual := store.cache.indexBytes.Load(); actual != indexBytes {
		t.Fatalf("indexBytes is %d, expected %d", actual, indexBytes)
	}
	if actual := store.space.unsavedBytes.Load(); actual != unsavedBytes {
		t.Fatalf("unsavedBytes is %d, expected %d", actual, unsavedBytes)
	}
	if table := &store.cache.leaves; len(table.slots)-len(table.freeIndexes) != cachedCount {
		t.Fatalf("%d leaves are listed, expected the %d that are cached", len(table.slots)-len(table.freeIndexes), cachedCount)
	}
	for number, usage := range store.space.usages {
		if usage.leafBytes != leafBytes[uint32(number)] {
			t.Fatalf("segment %d has leafBytes %d, expected %d", number, usage.leafBytes, leafBytes[uint32(number)])
		}
	}
}
