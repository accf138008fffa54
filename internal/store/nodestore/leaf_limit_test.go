package nodestore

import (
	"errors"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestLeafLimitFollowsTheStateAndTheCache(t *testing.T) {
	limits := newLimits(100, 10_000, 32, 1024)
	for _, test := range []struct {
		name           string
		tree           engine.TreeSize
		cacheBytes     int64
		expectedFactor int
	}{
		{"ample cache", engine.TreeSize{EntryCount: 1e6, ByteCount: 3e7}, 10e6, 1},
		{"many entries", engine.TreeSize{EntryCount: 1e6, ByteCount: 3e7}, 9e6, 2},
		{"long entries", engine.TreeSize{EntryCount: 1e6, ByteCount: 3e8}, 10e6, 4},
		{"entries above the limit", engine.TreeSize{EntryCount: 1e4, ByteCount: 1e10}, 10e6, 1},
		{"no limit is enough", engine.TreeSize{EntryCount: 1e6, ByteCount: 3e7}, 1, 4},
	} {
		expected := node.SizeLimit{EntryCount: 100 * test.expectedFactor, ByteCount: 10_000 * test.expectedFactor}
		if actual := limits.getLeafLimit(limits.raiseLeafLimits(nil, []engine.TreeSize{test.tree}, test.cacheBytes), ""); actual != expected {
			t.Errorf("%s: limit is %+v, expected %+v", test.name, actual, expected)
		}
	}
}

func TestOnlyLargeTreesGetLargeLeaves(t *testing.T) {
	limits := newLimits(100, 10_000, 32, 1024)
	trees := []engine.TreeSize{{Name: "large", EntryCount: 1e7}, {Name: "medium", EntryCount: 1e6}, {Name: "small", EntryCount: 1e4}}
	for cacheBytes, expected := range map[int64]leafLimits{
		200e6: {},
		70e6:  {"large": {EntryCount: 200, ByteCount: 20_000}},
		1:     {"large": {EntryCount: 400, ByteCount: 40_000}, "medium": {EntryCount: 400, ByteCount: 40_000}},
	} {
		if actual := limits.raiseLeafLimits(nil, trees, cacheBytes); !maps.Equal(actual, expected) {
			t.Errorf("a cache of %d bytes has the limits %v, expected %v", cacheBytes, actual, expected)
		}
	}
}

// smallLeafCacheBytes is less than the index of numberCount entries with the leaves of newSmallLeafOptions.
const smallLeafCacheBytes = 900 << 10

func newSmallLeafOptions(cacheBytes int64) engine.Options {
	return engine.Options{FS: vfs.NewMem(), CacheBytes: cacheBytes, SegmentBytes: 64 << 10, EngineLimits: newLimits(8, 2000, 8, 64)}
}

func checkIndexShare(t *testing.T, store *Store) {
	t.Helper()
	if actual, maxBytes := store.cache.getBaseIndexBytes(), getMaxIndexBytes(store.cache.limitBytes); actual > maxBytes {
		t.Fatalf("the index has %d bytes, expected at most %d", actual, maxBytes)
	}
}

// settleBackgroundWork makes checkpoints until the cleaner waits for none.
func settleBackgroundWork(t *testing.T, store *Store) {
	t.Helper()
	for synctest.Wait(); store.NeedsCheckpoint(); synctest.Wait() {
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
	}
}

func TestIndexShrinksWithTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, options := newGenerator(1), newSmallLeafOptions(0)
		store := openStore(t, options)
		g.putNumbers(t, store, g.Perm(numberCount))
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		root, oldBytes := store.Latest().Root(), store.cache.indexBytes.Load()
		if oldBytes <= smallLeafCacheBytes {
			t.Fatalf("the first index has %d bytes, expected more than %d", oldBytes, smallLeafCacheBytes)
		}
		options.CacheBytes = smallLeafCacheBytes
		store = reopenStore(t, store, options)
		settleBackgroundWork(t, store)
		checkIndexShare(t, store)
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		checkDisk(t, store)
		checkAccounting(t, store)

		options.CacheBytes = 0 // It merges nothing.
		store = reopenStore(t, store, options)
		if actual := store.cache.indexBytes.Load(); store.Latest().Root() != root || actual > oldBytes/2 {
			t.Errorf("the saved index has root %x and %d bytes, expected %x and at most %d", store.Latest().Root(), actual, root, oldBytes/2)
		}
	})
}

func TestRestartKeepsTheLeafLimitUnlessTheCacheIsAmple(t *testing.T) {
	g, options := newGenerator(1), newSmallLeafOptions(0)
	options.EngineLimits = newLimits(16, 4000, 8, 64)
	store := openStore(t, options)
	g.putNumbers(t, store, g.Perm(numberCount))
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	// The estimated index of leaves of 8 entries has 1.9 MB, which is within the share of both caches.
	for cacheBytes, expected := range map[int64]int{5 << 20: 16, 20 << 20: 8} {
		options.CacheBytes, options.EngineLimits = cacheBytes, newLimits(8, 2000, 8, 64)
		store = reopenStore(t, store, options)
		if actual := store.getWriter("numbers").GetLeafLimit().EntryCount; actual != expected {
			t.Errorf("a cache of %d bytes has leaves of %d entries, expected %d", cacheBytes, actual, expected)
		}
	}
}

func TestIndexOfAGrowingStateKeepsItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGenerator(1)
		store := openStore(t, newSmallLeafOptions(smallLeafCacheBytes))
		// Appends never return to an old leaf, so only a merge can enlarge that.
		numbers := make([]int, 500)
		for start := 0; start < numberCount; start += len(numbers) {
			for index := range numbers {
				numbers[index] = start + index
			}
			g.putNumbers(t, store, numbers)
			settleBackgroundWork(t, store)
		}
		checkIndexShare(t, store)
		checkAccounting(t, store)
	})
}

// TestProofsDuringMerges replaces inner nodes by stubs in the snapshot that is being read.
func TestProofsDuringMerges(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, g generator) {
		options, expected := newSmallOptions(), g.DrawModel(1000)
		options.EngineLimits = newLimits(1, 100, 1, 8)
		store := loadStore(t, options, expected)
		oldCount := store.cache.stubCount.Load()
		for factor := 2; factor <= 64; factor *= 2 {
			var group errgroup.Group
			group.Go(func() error { return mergeLeaves(t.Context(), store, factor) })
			g.checkSnapshot(t, store.Latest(), expected)
			requireNoError(t, group.Wait())
		}
		if actual := store.cache.stubCount.Load(); actual > oldCount/2 {
			t.Errorf("%d of %d stubs remain, expected at most half", actual, oldCount)
		}
		g.checkWritable(t, store, expected)
		checkAccounting(t, store)
	})
}

// TestCopiesHaveLeavesForTheirCache opens each store without CacheBytes, so that it merges nothing.
func TestCopiesHaveLeavesForTheirCache(t *testing.T) {
	fixture := newTransferFixture(t)
	for name, writeStore := range map[string]func(options engine.Options) vfs.FS{
		"import": func(options engine.Options) vfs.FS {
			options.FS = vfs.NewMem()
			importer := fixture.newImporter(t, options)
			for index, chunk := range fixture.chunks {
				requireNoError(t, importer.AddChunk(index, chunk))
			}
			requireNoError(t, errors.Join(importer.Finish(nil), importer.Close()))
			return options.FS
		},
		"migration": func(options engine.Options) vfs.FS {
			options.FS = copyRelease(t, "57db603")
			segments, err := openSegments("store", resolveOptions(options))
			requireNoError(t, err)
			requireNoError(t, segments.Close())
			return options.FS
		},
	} {
		countStubs := func(cacheBytes int64) int64 {
			disk := writeStore(engine.Options{CacheBytes: cacheBytes, EngineLimits: newLimits(1, 1000, 1, 8)})
			return openStore(t, engine.Options{FS: disk}).cache.stubCount.Load()
		}
		if small, large := countStubs(1), countStubs(1<<30); small > large*3/4 {
			t.Errorf("%s: %d stubs for a small cache and %d for a large one, expected at most three quarters", name, small, large)
		}
	}
}

// TestLeavesThatShrankBesideUncachedOnesAreMerged shortens every other entry, each of which was too long to share a leaf.
func TestLeavesThatShrankBesideUncachedOnesAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 8000
		expected := newNumberModel(entryCount)
		for number := 0; number < entryCount; number += 2 {
			expected[1][string(getNumberKey(number))] = trie.NewValue(make([]byte, 2000))
		}
		store := loadStore(t, engine.Options{FS: vfs.NewMem(), CacheBytes: 1 << 30, EngineLimits: newLimits(64, 2000, 8, 64)}, expected)
		batch := store.NewBatch()
		for number := 0; number < entryCount; number += 2 {
			value := trie.NewValue([]byte("short"))
			expected[1][string(getNumberKey(number))] = value
			batch.Tree("counted", trie.Counted).Put(getNumberKey(number), value)
		}
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		requireNoError(t, store.Checkpoint(snapshot, nil))
		settleBackgroundWork(t, store)
		if actual := store.cache.stubCount.Load(); actual > entryCount/16 {
			t.Errorf("%d entries have %d leaves, expected at most %d", entryCount, actual, entryCount/16)
		}
		newGenerator(1).checkWritable(t, store, expected)
		checkAccounting(t, store)
	})
}
