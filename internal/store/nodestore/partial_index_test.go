package nodestore

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestUpdateKeysEqualsACommitOnTheWholeIndex(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, g generator) {
		options, expected := g.drawOptions(), g.DrawModel([]int{0, 3, 300}[g.IntN(3)])
		store := loadStore(t, options, expected)
		requireNoError(t, store.Checkpoint(g.commitBatch(t, store, expected), nil))
		requireNoError(t, store.Close())
		keys, kinds := map[string][]byte{}, g.Perm(len(expected))[:1+g.IntN(2)]
		for _, kind := range kinds {
			key := g.DrawKey()
			if leaves := expected.ListLeaves(kind, trie.Range{}); len(leaves) > 0 && g.IntN(3) > 0 {
				key = leaves[g.IntN(len(leaves))].Key
			}
			keys[storetest.GetTreeName(kind)] = key
		}
		root, err := UpdateKeys("store", options, keys, func(partial *Store) ([]byte, error) {
			batch := partial.NewBatch()
			for _, kind := range kinds {
				name := storetest.GetTreeName(kind)
				stored, isFound, err := partial.Latest().Tree(name).Get(keys[name])
				if value, exists := expected[kind][string(keys[name])]; err != nil || isFound != exists || !bytes.Equal(stored, value) {
					t.Errorf("key %x has value %x, %t and error %v, expected %x, %t", keys[name], stored, isFound, err, value, exists)
				}
				expected[kind][string(keys[name])] = g.DrawValue()
				batch.Tree(name, trie.Kind(kind)).Put(keys[name], expected[kind][string(keys[name])])
			}
			_, err := batch.Commit()
			return []byte("updated"), err
		})
		requireNoError(t, err)
		store = openStore(t, options)
		if store.Latest().Root() != root || string(store.Metadata()) != "updated" {
			t.Fatalf("store has root %x and metadata %q, expected %x and \"updated\"", store.Latest().Root(), store.Metadata(), root)
		}
		g.checkWritable(t, store, expected)
	})
}

func TestUpdateKeysLoadsOnePartitionAndRefusesOtherChanges(t *testing.T) {
	g, options := newGenerator(1), newSmallOptions()
	expected := g.DrawModel(1000)
	whole := loadStore(t, options, expected)
	requireNoError(t, whole.Close())
	leaves := expected.ListLeaves(0, trie.Range{})
	name, key := storetest.GetTreeName(0), leaves[len(leaves)-1].Key
	for _, test := range []struct {
		kind          trie.Kind
		key           []byte
		expectedError string
	}{{0, leaves[0].Key, "overlaps an unloaded partition"}, {1, key, "expected only"}} {
		_, err := UpdateKeys("store", options, map[string][]byte{name: key}, func(partial *Store) ([]byte, error) {
			if count, limit := partial.cache.stubCount.Load(), int64(partial.limits.PartitionStubCount); count > limit || whole.cache.stubCount.Load() < 10*limit {
				t.Errorf("%d of %d stubs are loaded, expected at most %d of many", count, whole.cache.stubCount.Load(), limit)
			}
			batch := partial.NewBatch()
			batch.Tree(test.kind.String(), test.kind).Put(test.key, trie.NewValue([]byte("other")))
			_, err := batch.Commit()
			return nil, err
		})
		if err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("UpdateKeys returned %v, expected an error with %q", err, test.expectedError)
		}
	}
	g.checkWritable(t, openStore(t, options), expected)
}

// A restore ends with UpdateKeys, which holds the list of all partitions. Those here have 4 stubs, so that few entries show the growth.
// The test measures the whole heap, so it is not parallel.
func TestKnownIssueMemoryOfARestoreGrowsWithTheState(t *testing.T) {
	getLiveBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second one empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	measureUpdate := func(entryCount int) (heapBytes int64) {
		options := engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(2, 1500, 2, 4)}
		requireNoError(t, loadStore(t, options, newNumberModel(entryCount)).Close())
		initialBytes := getLiveBytes()
		_, err := UpdateKeys("store", options, map[string][]byte{"counted": getNumberKey(0)}, func(*Store) ([]byte, error) {
			heapBytes = getLiveBytes() - initialBytes
			return nil, nil
		})
		requireNoError(t, err)
		return heapBytes
	}
	const smallCount, largeCount, minBytesPerEntry = 5_000, 40_000, 10
	smallBytes, largeBytes := measureUpdate(smallCount), measureUpdate(largeCount)
	t.Logf("the update holds %d bytes with %d entries, and %d with %d", smallBytes, smallCount, largeBytes, largeCount)
	if minBytes := int64(minBytesPerEntry * (largeCount - smallCount)); largeBytes-smallBytes < minBytes {
		t.Errorf("its heap has grown by %d bytes, expected at least %d while the known issue exists", largeBytes-smallBytes, minBytes)
	}
}
