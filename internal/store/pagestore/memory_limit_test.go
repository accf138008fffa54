package pagestore

import (
	"context"
	"encoding/binary"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	smallCacheBytes     = 4 << 20
	deepStoreEntryCount = 60_000
)

// openDeepStore returns a store with an empty cache, whose inner pages are several times as large as that.
func openDeepStore(t *testing.T) *Store {
	options := Options{FS: vfs.NewMem(), CacheBytes: smallCacheBytes, EngineLimits: pageLimits{1, 1, 2}, SegmentBytes: 64 << 20}
	loader, err := NewLoader("store", options)
	requireNoError(t, err)
	tree := loader.Tree("tree", trie.Plain)
	for number := range uint32(deepStoreEntryCount) {
		requireNoError(t, tree.Add(binary.BigEndian.AppendUint32(nil, number), trie.NewValue(make([]byte, 200))))
	}
	_, err = loader.Finish(nil)
	requireNoError(t, err)
	requireNoError(t, loader.Close())
	return openStore(t, options)
}

func commitEmptyBatch(t *testing.T, store *Store) {
	snapshot, err := store.NewBatch().Commit()
	requireNoError(t, err)
	store.ExpireBefore(snapshot)
	store.recycler.recycleExpired(0)
}

func TestPrefetchStopsAtTheCacheLimit(t *testing.T) {
	store := openDeepStore(t)
	tree, failureCount := store.Latest().GetPrefetchTree("tree"), 0
	for number := range uint32(deepStoreEntryCount) {
		if tree.Prefetch([][]byte{binary.BigEndian.AppendUint32(nil, number)}) != nil {
			failureCount++
		}
		if usedBytes := store.recycler.pool.GetUsedBytes(); usedBytes > smallCacheBytes {
			t.Fatalf("pages have %d bytes after %d prefetches, expected at most %d", usedBytes, number+1, smallCacheBytes)
		}
	}
	if failureCount == 0 || failureCount == deepStoreEntryCount {
		t.Errorf("%d of %d prefetches failed, expected only those above the limit", failureCount, deepStoreEntryCount)
	}
}

// Commits that wait for the cleaner are the only way to free the pages that its loads have evicted.
func TestCleaningTakesBoundedMemoryWhileCommitsWaitForIt(t *testing.T) {
	store := openDeepStore(t)
	store.ExpectCommits()
	store.cleaner.writeLimit.Store(math.MinInt64)
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		store.waitForLinks()
		for _, info := range store.cleaner.listCandidates() {
			if err := store.cleanSegment(t.Context(), info); err != nil {
				t.Error(err)
			}
		}
	}()
	var peakBytes int64
	for ; !isFinished.Load(); time.Sleep(time.Millisecond) {
		if peakBytes = max(peakBytes, store.recycler.pool.GetUsedBytes()); !store.IsFull(store.Latest()) {
			commitEmptyBatch(t, store)
		}
	}
	if peakBytes = max(peakBytes, store.recycler.pool.GetUsedBytes()); peakBytes > 2*smallCacheBytes {
		t.Errorf("pages took %d bytes, expected at most %d", peakBytes, 2*smallCacheBytes)
	}
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	checkDisk(t, store)
}

// A replica that stops makes no more commits, and closes the store only after these calls have returned.
func TestCanceledCallsDoNotWaitForACleanerThatNeedsACommit(t *testing.T) {
	store := openDeepStore(t)
	store.ExpectCommits()
	// The negative allowance selects every segment.
	store.workers.Go(func() { _ = store.cleaner.removeGarbage(store.background, -1, math.MinInt64) })
	for !store.cleaner.needsCommit() {
		time.Sleep(time.Millisecond)
	}
	for _, call := range []func(context.Context) error{
		store.Preload,
		func(ctx context.Context) error { return store.Purge(ctx) },
		func(ctx context.Context) error { _, err := store.cleaner.cleanNextPurged(ctx); return err },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		requireErrorIs(t, call(ctx), context.DeadlineExceeded)
		cancel()
	}
}

func TestReleaseCacheWaitsForReaders(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	putEntries(t, store, 0, 100, 200)
	old, key := store.Latest(), make([]byte, 4)
	pin, err := old.Pin()
	requireNoError(t, err)
	putEntries(t, store, 100, 200, 200)
	requireNoError(t, store.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireErrorIs(t, store.ReleaseCache(ctx), context.DeadlineExceeded)
	if _, found, err := old.Tree("tree").Get(key); !found {
		t.Fatalf("the pinned snapshot has lost its entry (%v), expected it", err)
	}
	pin.Release()
	requireNoError(t, store.ReleaseCache(t.Context()))
	for _, snapshot := range []*Snapshot{old, store.Latest()} {
		_, _, err := snapshot.CopyValue("tree", key)
		requireErrorIs(t, err, ErrExpired)
	}
}

func TestPrefetchOfScansLoadsLessThanTheCache(t *testing.T) {
	const entryCount, valueBytes = 400, 50 << 10
	options := Options{FS: vfs.NewMem(), CacheBytes: smallCacheBytes}
	loader, err := NewLoader("store", options)
	requireNoError(t, err)
	tree := loader.Tree("tree", trie.Plain)
	var ranges []trie.Range
	for number := range uint32(entryCount) {
		key := binary.BigEndian.AppendUint32(nil, number)
		requireNoError(t, tree.Add(key, trie.NewValue(make([]byte, valueBytes))))
		ranges = append(ranges, trie.NewPrefixRange(key))
	}
	_, err = loader.Finish(nil)
	requireNoError(t, err)
	requireNoError(t, loader.Close())
	store := openStore(t, options)
	requireNoError(t, store.Latest().Tree("tree").PrefetchScans(ranges, false, 1))
	if loadedBytes := store.GetStatistics().PageLoadCount * valueBytes; loadedBytes < smallCacheBytes/16 || loadedBytes > smallCacheBytes {
		t.Errorf("the prefetch loaded about %d bytes, expected %d to %d", loadedBytes, smallCacheBytes/16, smallCacheBytes)
	}
}
