package nodestore

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestUseAfterClose(t *testing.T) {
	store := loadStore(t, newSmallOptions(), newGenerator(6).DrawModel(100))
	closedView, openedView := openView(t, store), openView(t, store)
	requireNoError(t, closedView.Close())
	requireErrorIs(t, closedView.Verify(t.Context()), engine.ErrClosed)
	requireNoError(t, store.Close())
	_, err := store.OpenView()
	for _, err := range []error{err, openedView.Verify(t.Context()), store.Preload(t.Context()), purgeTrees(t.Context(), store), store.Checkpoint(store.Latest(), nil)} {
		requireErrorIs(t, err, engine.ErrClosed)
	}
	requireNoError(t, openedView.Close())
}

func TestInvalidBatchChangesNothing(t *testing.T) {
	t.Run("at once", func(t *testing.T) { checkInvalidBatches(t, 0) })
	t.Run("in slices", func(t *testing.T) { checkInvalidBatches(t, 1) })
}

func checkInvalidBatches(t *testing.T, cacheBytes int64) {
	expected := storetest.Model{{"abc": nil, "abd": nil, "x": nil}}
	store := loadStore(t, engine.Options{FS: vfs.NewMem(), CacheBytes: cacheBytes, EngineLimits: newLimits(1, 2, 1, 4)}, expected)
	put := func(tree string, kind trie.Kind, value trie.Value, keys ...string) *Batch {
		batch := store.NewBatch()
		batch.Tree("summed", trie.Summed).Put([]byte("valid"), nil)
		for _, key := range keys {
			batch.Tree(tree, kind).Put([]byte(key), value)
		}
		return batch
	}
	stale := put("plain", trie.Plain, nil, "y")
	_, err := store.NewBatch().Commit()
	requireNoError(t, err)
	for name, batch := range map[string]*Batch{
		"stale batch":         stale,
		"prefix of a key":     put("plain", trie.Plain, nil, "ab"),
		"extension of a key":  put("plain", trie.Plain, nil, "abcd"),
		"prefix in the batch": put("plain", trie.Plain, nil, "q", "qr"),
		"empty key":           put("plain", trie.Plain, nil, ""),
		"long key":            put("plain", trie.Plain, nil, strings.Repeat("k", trie.MaxKeyBytes+1)),
		"long part":           put("plain", trie.Plain, trie.NewValue(make([]byte, trie.MaxPartBytes+1)), "y"),
		"other kind":          put("plain", trie.Counted, nil, "y"),
		"invalid name":        put("a\x00", trie.Plain, nil, "y"),
	} {
		if _, err := batch.Commit(); err == nil {
			t.Errorf("%s: Commit succeeded, expected an error", name)
		}
	}
	newGenerator(0).checkSnapshot(t, store.Latest(), expected)
	checkAccounting(t, store)
}

// TestLongestKeys has labels of every length, in a tree that is one long path.
func TestLongestKeys(t *testing.T) {
	store, expected := openStore(t, engine.Options{FS: vfs.NewMem(), EngineLimits: newLimits(1, 2, 1, 16)}), storetest.NewModel()
	batch := store.NewBatch()
	for length := 1; length <= trie.MaxKeyBytes; length++ {
		key := append(bytes.Repeat([]byte{9}, length-1), 0x55)
		expected[2][string(key)] = nil
		batch.Tree(storetest.GetTreeName(2), trie.Summed).Put(key, nil)
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, nil))
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	newGenerator(0).checkWritable(t, store, expected)
}

func TestLoader(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, g generator) {
		expected := g.DrawModel([]int{0, 1, 30, 6000}[g.IntN(4)])
		g.checkWritable(t, loadStore(t, g.drawOptions(), expected), expected)
	})
}

func TestLoaderRejectsUnsortedKeysAndExistingStore(t *testing.T) {
	for _, second := range []string{"a", "b", "bb", ""} {
		loader, err := NewLoader("store", newSmallOptions())
		requireNoError(t, err)
		tree := loader.Tree("plain", trie.Plain)
		requireNoError(t, tree.Add([]byte("b"), nil))
		addError := tree.Add([]byte(second), nil)
		if _, finishError := loader.Finish(nil); addError == nil || finishError == nil {
			t.Errorf("key %q after \"b\": errors are %v and %v, expected two", second, addError, finishError)
		}
		requireNoError(t, loader.Close())
	}
	options := newSmallOptions()
	requireNoError(t, loadStore(t, options, storetest.NewModel()).Close())
	if _, err := NewLoader("store", options); err == nil {
		t.Error("NewLoader succeeded on an existing store, expected an error")
	}
}

// TestConcurrentUse proves from recent snapshots while commits, checkpoints, evictions, cleaning, purges and a preload run.
func TestConcurrentUse(t *testing.T) {
	type version struct {
		snapshot *Snapshot
		expected storetest.Model
	}
	g, options := newGenerator(1), newSmallOptions()
	options.CacheBytes = 200 << 10
	expected := g.DrawModel(600)
	store := loadStore(t, options, expected)
	var current atomic.Pointer[version]
	current.Store(&version{store.Latest(), expected.Clone()})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	runUntilCanceled := func(name string, step func(t *testing.T)) {
		group.Go(func() {
			t.Run(name, func(t *testing.T) {
				for ctx.Err() == nil {
					step(t)
				}
			})
		})
	}
	for seed := range uint64(3) {
		g := newGenerator(seed)
		runUntilCanceled("read", func(t *testing.T) {
			old := current.Load()
			pin, err := old.snapshot.Pin()
			if err != nil {
				return
			}
			defer pin.Release()
			for range 3 {
				g.checkSnapshot(t, old.snapshot, old.expected)
			}
		})
	}
	runUntilCanceled("checkpoint", func(t *testing.T) {
		if err := store.Checkpoint(current.Load().snapshot, nil); !errors.Is(err, engine.ErrExpired) {
			requireNoError(t, err)
		}
		checkDisk(t, store)
		requireNoError(t, store.Preload(t.Context()))
	})
	schedule := newGenerator(9)
	runUntilCanceled("clean", func(t *testing.T) {
		schedule.cleanSegments(t, store, 2)
		store.cleaner.releaseExpired()
		requireNoError(t, evictLeaves(t.Context(), store, int64(schedule.IntN(2)*schedule.IntN(40<<10))))
	})
	runUntilCanceled("purge", func(t *testing.T) {
		if err := purgeTrees(ctx, store, "counted"); ctx.Err() == nil {
			requireNoError(t, err)
		}
	})
	counts := newPruningCounts(t, 1)
	for range 200 {
		current.Store(&version{g.commitBatch(t, store, expected), expected.Clone()})
		counts.countReads(store.Latest())
		current.Store(&version{g.commitPruned(t, store, expected, counts), expected.Clone()})
		store.ExpireBefore(store.Latest())
		store.recycler.recycleExpired(0)
	}
	checkDisk(t, store)
	cancel()
	group.Wait()
	checkAccounting(t, store)
}
