package pagestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const countedEntryCount = 2000

// saveCounts gives each entry a random part of 500 bytes that never changes, and count.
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
		return true
	}))
	if entryCount != countedEntryCount {
		t.Fatalf("tree has %d entries, expected %d", entryCount, countedEntryCount)
	}
}

func reopenStore(t *testing.T, store *Store, options Options) *Store {
	t.Helper()
	requireNoError(t, store.Close())
	return openStore(t, options)
}

func TestDeltaOmitsUnchangedParts(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	saveCounts(t, store, 0)
	wholeBytes := store.GetStatistics().WrittenBytes
	saveCounts(t, store, 1)
	if deltaBytes := store.GetStatistics().WrittenBytes - wholeBytes; deltaBytes > wholeBytes/10 {
		t.Errorf("new counts took %d bytes, expected at most a tenth of %d", deltaBytes, wholeBytes)
	}
	for count := range byte(3) {
		store = reopenStore(t, store, options)
		requireCounts(t, store, count+1)
		saveCounts(t, store, count+2)
	}
}

// TestMissedLeafTakesOneRead covers long and short entries, and leaves whose last checkpoint wrote a delta.
func TestMissedLeafTakesOneRead(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	saveNumberKeys(t, store)
	saveCounts(t, store, 0)
	saveCounts(t, store, 1)
	requireNoError(t, store.evictPages(t.Context(), 0))
	_, err := store.preloadPages(t.Context(), isInnerChild)
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	for tree, key := range map[string][]byte{"counted": {0, 0, 0, 9}, "plain": getNumberKey(9)} {
		before := store.GetStatistics().ReadCount
		_, found, err := store.Latest().Tree(tree).Get(key)
		if readCount := store.GetStatistics().ReadCount - before; !found || readCount != 1 {
			t.Errorf("a lookup in tree %q returned %t, %v after %d reads, expected an entry after 1", tree, found, err, readCount)
		}
	}
}

// TestCommitAfterPrefetchReadsNothing includes new keys beside a leaf, which a lookup rules out without a read.
func TestCommitAfterPrefetchReadsNothing(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, g generator) {
		options := g.drawOptions()
		options.CacheBytes = 0
		store := loadStore(t, options, g.DrawModel(500))
		batch, keys := store.NewBatch(), make([][]byte, 20)
		for index := range keys {
			keys[index] = g.DrawKey()
			batch.Tree(storetest.GetTreeName(0), trie.Kind(0)).Put(keys[index], g.DrawValue())
		}
		requireNoError(t, store.Latest().Tree(storetest.GetTreeName(0)).Prefetch(keys))
		before := store.GetStatistics().PageLoadCount
		_, err := batch.Commit()
		if loadCount := store.GetStatistics().PageLoadCount - before; err != nil || loadCount != 0 {
			t.Errorf("the commit returned %v after %d loads, expected no error and no load", err, loadCount)
		}
	})
}

// TestOperatingSystemFiles uses direct and asynchronous reads where they exist.
func TestOperatingSystemFiles(t *testing.T) {
	directory := t.TempDir()
	for count := range byte(3) {
		store, err := Open(directory, Options{})
		requireNoError(t, err)
		if count > 0 {
			requireNoError(t, store.Preload(t.Context()))
			requireCounts(t, store, count-1)
		}
		saveCounts(t, store, count)
		requireNoError(t, store.Purge(t.Context()))
		checkDisk(t, store)
		requireNoError(t, store.Close())
	}
}

func TestPreloadReadsLeavesOnlyIfAllFit(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	saveCounts(t, store, 0)
	all := store.GetStatistics()
	for cacheBytes, expectedBytes := range map[int64]int64{512 << 10: all.InnerBytes, 64 << 20: all.ResidentBytes} {
		options.CacheBytes = cacheBytes
		store = reopenStore(t, store, options)
		requireNoError(t, store.Preload(t.Context()))
		if actual := store.GetStatistics().ResidentBytes; actual != expectedBytes || store.IsResident() != (actual == all.ResidentBytes) {
			t.Errorf("a cache of %d bytes preloaded %d and IsResident is %t, expected %d of %d", cacheBytes, actual, store.IsResident(), expectedBytes, all.ResidentBytes)
		}
	}
}

func TestPreloadReadsTheLeavesThatChangedLast(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	saveCounts(t, store, 0)
	key, batch := []byte{0, 0, 0, 9}, store.NewBatch()
	value, _, err := store.Latest().Tree("counted").Get(key)
	requireNoError(t, err)
	batch.Tree("counted", trie.Plain).Put(key, trie.NewValue(value.GetPart(0).Data, []byte{1}))
	snapshot, err := batch.Commit()
	requireNoError(t, errors.Join(err, store.Checkpoint(snapshot, nil)))
	options.CacheBytes = 512 << 10
	store = reopenStore(t, store, options)
	requireNoError(t, store.Preload(t.Context()))
	before := store.GetStatistics()
	_, isFound, err := store.Latest().Tree("counted").Get(key)
	if !isFound || store.GetStatistics().ReadCount != before.ReadCount || before.ResidentBytes > before.InnerBytes+8<<10 {
		t.Errorf("a lookup returned %t, %v, and took the statistics from %+v to %+v, expected only its leaf to be preloaded", isFound, err, before, store.GetStatistics())
	}
}

func TestSampleOfInnerPagesEstimatesTheLiveBytes(t *testing.T) {
	options := Options{FS: vfs.NewMem(), EngineLimits: pageLimits{1, 1, 4}}
	store := openStore(t, options)
	saveCounts(t, store, 0)
	store = reopenStore(t, store, options)
	measureTotal := func(sampleBytes uint64) (totalBytes, loadCount int64) {
		before := store.GetStatistics().PageLoadCount
		liveBytes, err := store.measureLiveBytes(t.Context(), sampleBytes)
		requireNoError(t, err)
		for _, byteCount := range liveBytes {
			totalBytes += byteCount
		}
		return totalBytes, store.GetStatistics().PageLoadCount - before
	}
	exactBytes, exactCount := measureTotal(sampledStateBytes)
	estimatedBytes, sampleCount := measureTotal(store.Latest().getTotalSummary().byteCount / 3)
	if sampleCount > exactCount*2/3 || estimatedBytes < exactBytes*3/4 || estimatedBytes > exactBytes*5/4 {
		t.Errorf("%d loads gave %d bytes, expected fewer than two thirds of %d and about %d", sampleCount, estimatedBytes, exactCount, exactBytes)
	}
}

// TestCleaningBoundsTheDisk rewrites random entries until many times the state has been written.
func TestCleaningBoundsTheDisk(t *testing.T) {
	const entryCount = 3000
	g, store := newGenerator(1), openStore(t, Options{FS: vfs.NewMem(), CacheBytes: 256 << 10, SegmentBytes: 64 << 10})
	random, body := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	saveEntries := func(numbers []int) {
		batch := store.NewBatch()
		for _, number := range numbers {
			_, _ = random.Read(body)
			batch.Tree("tree", trie.Plain).Put(binary.BigEndian.AppendUint32(nil, uint32(number)), trie.NewValue(body))
		}
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		store.ExpireBefore(snapshot)
		requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, 0))
		requireNoError(t, store.Checkpoint(snapshot, nil))
		store.cleaner.releaseExpired()
	}
	saveEntries(g.Perm(entryCount))
	const maxDiskBytes = 2 * entryCount * 1000
	for store.GetStatistics().WrittenBytes < 4*maxDiskBytes {
		if saveEntries(g.Perm(entryCount)[:30]); store.GetStatistics().DiskBytes > maxDiskBytes {
			t.Fatalf("statistics are %+v, expected at most %d bytes on disk, twice the values", store.GetStatistics(), maxDiskBytes)
		}
	}
	checkDisk(t, store)
}

func TestStoreIsFullWhileTheCleanerIsBehind(t *testing.T) {
	const cacheBytes = 8 << 20
	store := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: cacheBytes, SegmentBytes: 64 << 10})
	store.maintenanceMutex.Lock() // The cleaner cannot finish a segment.
	for count := byte(0); !store.IsFull(store.Latest()) && store.GetStatistics().DiskBytes < 4*cacheBytes; count++ {
		saveCounts(t, store, count)
		store.ExpireBefore(store.Latest())
	}
	wasBehind := store.cleaner.isBehind()
	if store.maintenanceMutex.Unlock(); !wasBehind {
		t.Fatalf("statistics are %+v, expected commits to wait for the cleaner by now", store.GetStatistics())
	}
	for deadline := time.Now().Add(time.Minute); store.IsFull(store.Latest()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the store is still full, expected the cleaner to end that without a commit")
		}
	}
}

// TestViewRetainsOnlyItsSegments reads a view after all of its segments were cleaned and removed.
func TestViewRetainsOnlyItsSegments(t *testing.T) {
	g := newGenerator(1)
	expected := g.DrawModel(500)
	store := loadStore(t, newSmallOptions(), expected)
	view, initialBytes := openView(t, store), store.GetStatistics().DiskBytes
	for range 10 {
		requireNoError(t, store.segments.Seal())
		g.cleanSegments(t, store, 1)
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		latest, err := store.NewBatch().Commit()
		requireNoError(t, err)
		store.ExpireBefore(latest)
		store.recycler.recycleExpired(0)
		store.cleaner.releaseExpired()
	}
	g.checkSnapshot(t, view.Snapshot(), expected)
	if diskBytes := store.GetStatistics().DiskBytes; diskBytes > 3*initialBytes {
		t.Errorf("the disk holds %d bytes, expected about two copies of %d", diskBytes, initialBytes)
	}
}
