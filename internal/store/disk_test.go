package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const countedEntryCount = 2000

// saveCounts gives each entry an incompressible part of 500 bytes that never changes, and count.
func saveCounts(t *testing.T, store *Store, count byte) {
	t.Helper()
	batch, random, body := store.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, 500)
	for number := range uint32(countedEntryCount) {
		_, _ = random.Read(body)
		batch.Tree("counted", trie.Plain).Put(binary.BigEndian.AppendUint32(nil, number), trie.NewValue(body, []byte{count}))
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, nil))
}

func requireCounts(t *testing.T, store *Store, expected byte) {
	t.Helper()
	entryCount := 0
	requireNoError(t, store.Latest().Tree("counted").Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		if entryCount++; !bytes.Equal(value.GetPart(1).Data, []byte{expected}) {
			t.Fatalf("entry %x has count %x, expected %x", key, value.GetPart(1).Data, expected)
		}
		// Without commits, the cache stops taking pages.
		_, err := store.NewBatch().Commit()
		requireNoError(t, err)
		return true
	}))
	if entryCount != countedEntryCount {
		t.Fatalf("tree has %d entries, expected %d", entryCount, countedEntryCount)
	}
}

func TestDeltaOmitsUnchangedLongParts(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	saveCounts(t, store, 0)
	wholeBytes := store.GetStatistics().CheckpointedBytes
	saveCounts(t, store, 1)
	if deltaBytes := store.GetStatistics().CheckpointedBytes - wholeBytes; deltaBytes > wholeBytes/10 {
		t.Errorf("new counts took %d bytes, expected at most a tenth of %d", deltaBytes, wholeBytes)
	}
	saveCounts(t, store, 2)
	store.evictPages(0)
	requireCounts(t, store, 2)
	requireNoError(t, store.Purge(t.Context()))
	store.evictPages(0)
	requireCounts(t, store, 2)
}

func TestRecordCacheReplacesDiskReads(t *testing.T) {
	options := Options{FS: vfs.NewMem(), CacheBytes: 64 << 10}
	store := openStore(t, options)
	saveCounts(t, store, 0)
	requireNoError(t, store.Close())
	store = openStore(t, options)
	if store.disk.records == nil {
		t.Fatal("store has no record cache, expected one for a state larger than its cache")
	}
	store.disk.records = newRecordCache(64<<20, 1<<30) // The whole state fits.
	for count := range byte(3) {
		requireCounts(t, store, count)
		saveCounts(t, store, count+1)
	}
	// Each page is read from disk once, although all are evicted and changed three times.
	if statistics := store.GetStatistics(); statistics.PageLoadCount > countedEntryCount/2 || statistics.RecordHitCount < statistics.PageLoadCount {
		t.Errorf("%d pages came from disk and %d from the record cache, expected at most %d and more than those", statistics.PageLoadCount, statistics.RecordHitCount, countedEntryCount/2)
	}
}

func TestDirectReads(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("direct reads need Linux")
	}
	directory := t.TempDir()
	for count := range byte(3) {
		store, err := Open(directory, Options{KernelCacheBytes: 1})
		requireNoError(t, err)
		if count > 0 {
			requireCounts(t, store, count-1)
		}
		saveCounts(t, store, count)
		requireNoError(t, store.Purge(t.Context())) // A compaction reads in sequence.
		if count > 0 && store.disk.tables.reader == nil {
			t.Error("store has no direct reader, expected one for files larger than the kernel's cache")
		}
		requireNoError(t, store.Close())
	}
}

func TestPreloadNowReadsOnlyAStateThatFits(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, Options{FS: fs})
	saveCounts(t, store, 0)
	requireNoError(t, store.Close())
	for _, cacheBytes := range []int64{64 << 10, 64 << 20} {
		store = openStore(t, Options{FS: fs, CacheBytes: cacheBytes})
		requireNoError(t, store.PreloadNow(t.Context()))
		preloadedCount := store.GetStatistics().PageLoadCount
		requireCounts(t, store, 0)
		expectedCount := store.GetStatistics().PageLoadCount
		if cacheBytes < 1<<20 {
			expectedCount = 0
		}
		if preloadedCount != expectedCount {
			t.Errorf("a cache of %d bytes preloaded %d pages, expected %d", cacheBytes, preloadedCount, expectedCount)
		}
		requireNoError(t, store.Close())
	}
}

func TestPagesAreReadWithoutPebble(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	for count := range byte(3) { // Too few checkpoints for a compaction, which could make a point read fail.
		saveCounts(t, store, count)
		store.evictPages(0)
		before := store.disk.database.Metrics().Filter
		requireCounts(t, store, count)
		if after := store.disk.database.Metrics().Filter; after != before || store.disk.points.GetBlockReadCount() == 0 {
			t.Errorf("Pebble's filter counts went from %+v to %+v, expected all reads to be point reads", before, after)
		}
	}
}

func TestKernelCacheReplacesTheRecordCache(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, Options{FS: fs})
	saveCounts(t, store, 0)
	diskBytes := store.GetStatistics().DiskBytes
	requireNoError(t, store.Close())
	for kernelCacheBytes, expected := range map[int64]bool{diskBytes / 4: true, diskBytes: false} {
		store = openStore(t, Options{FS: fs, CacheBytes: 64 << 10, KernelCacheBytes: kernelCacheBytes})
		if actual := store.disk.records != nil; actual != expected {
			t.Errorf("with %d of %d bytes in the kernel's cache, having a record cache is %v, expected %v", kernelCacheBytes, diskBytes, actual, expected)
		}
		requireNoError(t, store.Close())
	}
}

// An entry that is added and deleted restores the hash of a page, but not the cut of its children.
func TestPreloadIgnoresAViewThatACheckpointHasPassed(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem(), limits: pageLimits{2, 1000, 8}})
	commitChange := func(change func(tree *BatchTree)) {
		batch := store.NewBatch()
		change(batch.Tree("plain", trie.Plain))
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		requireNoError(t, store.Checkpoint(snapshot, nil))
	}
	commitChange(func(tree *BatchTree) {
		for _, key := range []byte{0x00, 0x02, 0x80, 0x82} {
			tree.Put([]byte{key}, nil)
		}
	})
	view, err := store.disk.openSequentialView()
	requireNoError(t, err)
	commitChange(func(tree *BatchTree) { tree.Put([]byte{0x01}, nil) })
	commitChange(func(tree *BatchTree) { tree.Delete([]byte{0x01}) })
	store.evictPages(0)

	tree := store.Latest().Tree("plain")
	tree.sequentialView = view
	requireNoError(t, tree.loadRange(tree.top, trie.Range{}, 1))
	if _, found, err := store.Latest().CopyValue("plain", []byte{0x00}); !found {
		t.Fatalf("the first entry is missing (%v), expected it", err)
	}
}
