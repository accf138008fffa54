package nodestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func purgeTrees(ctx context.Context, store *Store, trees ...string) error {
	return store.Purge(ctx, engine.PurgeScope{Trees: trees, WholeTrees: trees})
}

// rewriteSegments makes the cleaner copy every leaf, and a checkpoint every partition.
func rewriteSegments(ctx context.Context, store *Store) error {
	c := &store.cleaner
	if err := errors.Join(store.segments.Seal(), c.runLock.Acquire(ctx, 1)); err != nil {
		return err
	}
	defer c.runLock.Release(1)
	if err := c.cleanSegments(ctx, c.listCandidates()); err != nil {
		return err
	}
	return c.waitForCheckpoint(ctx, nil)
}

func putValue(t *testing.T, store *Store, tree, text string) *Snapshot {
	t.Helper()
	batch := store.NewBatch()
	batch.Tree(tree, trie.Plain).Put([]byte("key"), trie.NewValue([]byte(text)))
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	return snapshot
}

func TestPurgeErasesTheUncommittedTailOfASegment(t *testing.T) {
	const text = "taken-down text"
	options := newSmallOptions()
	options.SegmentBytes = 64 << 10 // A checkpoint's parity must not fill the segment.
	store := openStore(t, options)
	putValue(t, store, "other", "kept")
	requireNoError(t, errors.Join(evictLeaves(t.Context(), store, 0), store.Checkpoint(store.Latest(), nil)))
	// The leaf follows that of the other tree in its segment, and no checkpoint lists it.
	putValue(t, store, "posts", text)
	requireNoError(t, errors.Join(evictLeaves(t.Context(), store, 0), store.segments.Seal()))
	store = reopenStore(t, store, options)
	if !isOnDisk(t, options.FS, []byte(text)) {
		t.Fatal("no segment has the text before the purge, expected the evicted leaf")
	}
	if requireNoError(t, purgeTrees(t.Context(), store, "posts")); isOnDisk(t, options.FS, []byte(text)) {
		t.Error("a segment has the text after the purge")
	}
}

// TestPurgeEndsOnlyOnceItsRemovalsAreDurable fails the removal of segments, and then cuts the power after a purge.
func TestPurgeEndsOnlyOnceItsRemovalsAreDurable(t *testing.T) {
	const text = "taken-down text"
	options := newSmallOptions()
	memory := options.FS.(*vfs.MemFS)
	var failsRemovals atomic.Bool
	options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && failsRemovals.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	store := openStore(t, options)
	requireNoError(t, store.Checkpoint(putValue(t, store, "posts", text), nil))
	requireNoError(t, store.Checkpoint(putValue(t, store, "posts", "kept"), nil))
	failsRemovals.Store(true)
	requireErrorIs(t, purgeTrees(t.Context(), store, "posts"), errorfs.ErrInjected)
	if !isOnDisk(t, memory, []byte(text)) {
		t.Fatal("no file has the text after the failed purge, expected the segment that was not removed")
	}
	failsRemovals.Store(false)
	requireNoError(t, purgeTrees(t.Context(), store, "posts"))
	if isOnDisk(t, memory.CrashClone(vfs.CrashCloneCfg{}), []byte(text)) {
		t.Error("a file has the text after the purge and a power loss")
	}
}

// TestPurgeErasesRecordsDeltasAndLabels deletes secrets from values in records, from values that were added after a record, and
// from keys, while commits keep changing their leaves.
func TestPurgeErasesRecordsDeltasAndLabels(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, g generator) {
		options, expected := newSmallOptions(), g.DrawModel(300)
		options.EngineLimits = newLimits(1+g.IntN(2)*20, 4000, 4, 8)
		secret := make([]byte, 20)
		_, _ = rand.NewChaCha8([32]byte{byte(g.Uint32())}).Read(secret)
		keys := []string{"loaded\x55", "added\x55", "key" + string(secret)}
		expected[0][keys[0]] = trie.NewValue(secret)
		store := loadStore(t, options, expected)
		commit := func(change func(tree *BatchTree)) {
			batch := store.NewBatch()
			change(batch.Tree("plain", trie.Plain))
			_, err := batch.Commit()
			requireNoError(t, err)
		}
		commit(func(tree *BatchTree) {
			tree.Put([]byte(keys[1]), trie.NewValue(secret))
			tree.Put([]byte(keys[2]), nil)
		})
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		view := openView(t, store)
		commit(func(tree *BatchTree) {
			for _, key := range keys {
				tree.Delete([]byte(key))
				delete(expected[0], key)
			}
		})
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		if !isOnDisk(t, options.FS, secret) {
			t.Fatal("the secret is in no segment before the purge, expected it in one")
		}
		// A purge waits for the view, which stays intact. Half of the runs repeat the purge after that.
		if g.IntN(2) == 0 {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			requireErrorIs(t, purgeTrees(ctx, store, "plain"), context.DeadlineExceeded)
		}
		requireNoError(t, errors.Join(view.Verify(t.Context()), view.Close()))

		done := make(chan error, 1)
		go func() { done <- purgeTrees(t.Context(), store, "plain") }()
		for count := 0; len(done) == 0; count++ {
			value := trie.NewValue(fmt.Append(nil, count))
			commit(func(tree *BatchTree) { tree.Put([]byte("loadec\x55"), value) })
			expected[0]["loadec\x55"] = value
			if store.ExpireBefore(store.Latest()); store.NeedsCheckpoint() {
				requireNoError(t, store.Checkpoint(store.Latest(), nil))
			}
		}
		if requireNoError(t, <-done); isOnDisk(t, options.FS, secret) {
			t.Fatal("the secret is in a segment after the purge, expected it in none")
		}
		g.checkWritable(t, store, expected)
		checkAccounting(t, store)
	})
}

func isOnDisk(t *testing.T, fs vfs.FS, text []byte) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(readFiles(t, fs))), func(content []byte) bool { return bytes.Contains(content, text) })
}
