package nodestore

import (
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	numberCount = 40_000
	bodyBytes   = 100
)

func getNumberKey(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

// putNumbers commits an incompressible value for each of numbers, and expires the earlier snapshots.
func (g generator) putNumbers(t *testing.T, store *Store, numbers []int) {
	t.Helper()
	batch, body := store.NewBatch(), make([]byte, bodyBytes)
	for _, number := range numbers {
		for index := range body {
			body[index] = byte(g.Uint32())
		}
		batch.Tree("numbers", trie.Counted).Put(getNumberKey(number), trie.NewValue(body))
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	store.ExpireBefore(snapshot)
}

// openNumbers returns a store with about 5 MB of entries, of which none is cached.
func (g generator) openNumbers(t *testing.T, cacheBytes int64) (*Store, engine.Options) {
	t.Helper()
	options := engine.Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	g.putNumbers(t, store, g.Perm(numberCount))
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	options.CacheBytes = cacheBytes
	return reopenStore(t, store, options), options
}

func TestMissedLeafTakesOneRead(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 0)
	readCount := store.GetStatistics().ReadCount
	for range 2 {
		if _, found, err := store.Latest().CopyValue("numbers", getNumberKey(77)); err != nil || !found {
			t.Fatalf("CopyValue returned %t, %v, expected the entry", found, err)
		}
	}
	if actual := store.GetStatistics().ReadCount - readCount; actual != 1 {
		t.Errorf("two reads of an entry took %d disk reads, expected 1", actual)
	}
}

func TestCommitAfterPrefetchReadsNothing(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 0)
	numbers := slices.Concat(g.Perm(numberCount)[:50], []int{numberCount})
	var keys [][]byte
	for _, number := range numbers {
		keys = append(keys, getNumberKey(number))
	}
	requireNoError(t, store.Latest().Tree("numbers").Prefetch(keys))
	readCount := store.GetStatistics().ReadCount
	if g.putNumbers(t, store, numbers); store.GetStatistics().ReadCount != readCount {
		t.Errorf("the commit took %d disk reads, expected 0", store.GetStatistics().ReadCount-readCount)
	}
}

func TestPreloadReadsAllLeavesOnlyIfTheyFit(t *testing.T) {
	for cacheBytes, fits := range map[int64]bool{2 << 20: false, 64 << 20: true} {
		g := newGenerator(1)
		store, options := g.openNumbers(t, cacheBytes)
		g.putNumbers(t, store, []int{1}) // A leaf with a delta is no exception.
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		store = reopenStore(t, store, options)
		requireNoError(t, store.Preload(t.Context()))
		if loadCount := store.GetStatistics().PageLoadCount; store.IsResident() != fits || (loadCount > 0) != fits {
			t.Errorf("a cache of %d bytes has IsResident %t after %d loads, expected %t", cacheBytes, store.IsResident(), loadCount, fits)
		}
		checkAccounting(t, store)
	}
}

// TestReadsWithoutCommitsStayWithinTheCache reads more than the cache holds. Only a commit would free the evicted leaves.
func TestReadsWithoutCommitsStayWithinTheCache(t *testing.T) {
	const cacheBytes = 1 << 20
	store, _ := newGenerator(1).openNumbers(t, cacheBytes)
	for _, descending := range []bool{false, true} {
		count := 0
		requireNoError(t, store.Latest().Tree("numbers").Scan(trie.Range{}, descending, func([]byte, trie.Value) bool {
			count++
			return true
		}))
		if usedBytes := store.cache.memory.GetUsedBytes(); count != numberCount || usedBytes > cacheBytes {
			t.Fatalf("a scan of %d entries left %d bytes in use, expected %d and at most %d", count, usedBytes, numberCount, cacheBytes)
		}
	}
	checkAccounting(t, store)
}

// TestWritesStayWithinTheCache changes leaves until their deltas alone would have filled the cache twice.
func TestWritesStayWithinTheCache(t *testing.T) {
	const cacheBytes, batchLength = 1 << 20, 4
	g := newGenerator(1)
	store, _ := g.openNumbers(t, cacheBytes)
	for range 2 * cacheBytes / bodyBytes / batchLength {
		for store.IsFull(store.Latest()) {
			runtime.Gosched()
		}
		g.putNumbers(t, store, []int{g.IntN(numberCount), g.IntN(numberCount), g.IntN(numberCount), g.IntN(numberCount)})
		if usedBytes := store.cache.memory.GetUsedBytes(); usedBytes > cacheBytes+cacheBytes/8 {
			t.Fatalf("%d bytes are in use, expected at most an eighth more than %d", usedBytes, cacheBytes)
		}
	}
	checkAccounting(t, store)
}

func TestEvictionKeepsTheLeavesInUse(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 64<<20)
	requireNoError(t, store.Preload(t.Context()))
	tree := store.Latest().Tree("numbers")
	for leafBytes := int64(4 << 20); leafBytes > 100<<10; leafBytes /= 2 {
		readCount := store.GetStatistics().ReadCount
		if _, _, err := tree.Get(getNumberKey(77)); err != nil || store.GetStatistics().ReadCount != readCount {
			t.Fatalf("Get returned %v after %d disk reads, expected the leaf to be cached", err, store.GetStatistics().ReadCount-readCount)
		}
		requireNoError(t, evictLeaves(t.Context(), store, leafBytes))
	}
	if statistics := store.GetStatistics(); statistics.ResidentBytes-statistics.InnerBytes > 200<<10 {
		t.Errorf("statistics are %+v, expected at most 200 KiB of leaves", statistics)
	}
}

func TestStoreIsFullWhileAnExpiredSnapshotIsPinned(t *testing.T) {
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 2<<20)
	pin, err := store.Latest().Pin()
	requireNoError(t, err)
	for store.cache.retiredBytes.Load() < 2<<20 {
		g.putNumbers(t, store, []int{g.IntN(100)})
	}
	if !store.IsFull(store.Latest()) {
		t.Fatalf("statistics are %+v, expected the store to be full", store.GetStatistics())
	}
	if pin.Release(); store.IsFull(store.Latest()) {
		t.Fatalf("statistics are %+v, expected room after the release", store.GetStatistics())
	}
}

// TestCheckpointWritesOnlyWhatChanged has about 600 leaves in one partition.
func TestCheckpointWritesOnlyWhatChanged(t *testing.T) {
	g := newGenerator(1)
	store, options := g.openNumbers(t, 0)
	chainLength, maxChainLength := 1, 1
	for range 20 {
		g.putNumbers(t, store, []int{g.IntN(numberCount)})
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		records := store.saved.Load().Trees[0].Partitions[0].Records
		if len(records) > chainLength && records[len(records)-1].GetLength() > 5*bodyBytes {
			t.Fatalf("the record of one change has %d bytes, expected at most %d", records[len(records)-1].GetLength(), 5*bodyBytes)
		}
		chainLength = len(records)
		maxChainLength = max(maxChainLength, chainLength)
	}
	if maxChainLength < 10 || chainLength == maxChainLength {
		t.Errorf("the chain has length %d after at most %d, expected it to grow to 10 and to shrink", chainLength, maxChainLength)
	}
	root, writtenBytes := store.Latest().Root(), store.GetStatistics().WrittenBytes
	if requireNoError(t, store.Checkpoint(store.Latest(), nil)); store.GetStatistics().WrittenBytes != writtenBytes {
		t.Errorf("a checkpoint without changes appended %d bytes, expected 0", store.GetStatistics().WrittenBytes-writtenBytes)
	}
	if store = reopenStore(t, store, options); store.Latest().Root() != root {
		t.Errorf("root is %x after a restart, expected %x", store.Latest().Root(), root)
	}
}

// TestCommitLargerThanTheCacheTakesBoundedMemory changes every leaf, of which the cache holds a fifth.
func TestCommitLargerThanTheCacheTakesBoundedMemory(t *testing.T) {
	const cacheBytes = 1 << 20
	store, _ := newGenerator(1).openNumbers(t, cacheBytes)
	reference, _ := newGenerator(1).openNumbers(t, 0)
	for _, target := range []*Store{store, reference} {
		g := newGenerator(2)
		g.putNumbers(t, target, g.Perm(numberCount)[:numberCount/20])
	}
	if usedBytes := store.cache.memory.GetUsedBytes(); usedBytes > cacheBytes || store.Latest().Root() != reference.Latest().Root() {
		t.Errorf("root is %x with %d bytes in use, expected %x with at most %d", store.Latest().Root(), usedBytes, reference.Latest().Root(), cacheBytes)
	}
	checkAccounting(t, store)
}

// TestDeltasOfSlicedCommitsAreMerged commits in slices, which cache no leaf, so no eviction merges their deltas.
func TestDeltasOfSlicedCommitsAreMerged(t *testing.T) {
	const cacheBytes = 256 << 10
	g := newGenerator(1)
	store, _ := g.openNumbers(t, cacheBytes)
	for range 10 {
		g.putNumbers(t, store, g.Perm(numberCount)[:500])
		requireNoError(t, store.evictor.evictLeaves(t.Context(), store.cache.getExcessBytes))
	}
	if deltaBytes := store.cache.deltaBytes.Load(); deltaBytes > cacheBytes/2 {
		t.Errorf("the deltas have %d bytes, expected at most half of the cache's %d", deltaBytes, cacheBytes)
	}
	checkAccounting(t, store)
}

// TestCommitLoadsItsLeavesBeforeItBlocksTheEvictor holds writerMutex, as the evictor does while it changes links.
func TestCommitLoadsItsLeavesBeforeItBlocksTheEvictor(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 0)
	batch := store.NewBatch()
	for _, number := range []int{0, numberCount / 2, numberCount - 1} {
		batch.Tree("numbers", trie.Counted).Delete(getNumberKey(number))
	}
	store.writerMutex.Lock()
	var commit errgroup.Group
	commit.Go(func() error {
		_, err := batch.Commit()
		return err
	})
	for deadline := time.Now().Add(time.Minute); store.leafLoadCount.Load() < 3 && time.Now().Before(deadline); {
		runtime.Gosched()
	}
	earlyCount := store.leafLoadCount.Load()
	store.writerMutex.Unlock()
	if requireNoError(t, commit.Wait()); earlyCount != 3 || store.leafLoadCount.Load() != 3 {
		t.Errorf("the commit loaded %d leaves, %d of them before it took writerMutex, expected 3 and 3", store.leafLoadCount.Load(), earlyCount)
	}
}

// TestProofIsChargedOnlyForUncachedLeaves scans all numbers, which are several times the limit and the smaller cache.
func TestProofIsChargedOnlyForUncachedLeaves(t *testing.T) {
	for cacheBytes, expected := range map[int64]error{64 << 20: nil, 1 << 20: engine.ErrUncached} {
		store, _ := newGenerator(1).openNumbers(t, cacheBytes)
		prover := Prover{MaxUncachedBytes: 100 << 10}
		prover.Reset(store.Latest())
		_, err := prover.Scan(nil, "numbers", trie.Range{}, false, numberCount, 1)
		requireErrorIs(t, err, expected)
		if prover.Reset(nil); store.GetStatistics().PageLoadCount == 0 {
			t.Errorf("a cache of %d bytes has loaded no leaf, expected the proof to fill it", cacheBytes)
		}
		checkAccounting(t, store)
	}
}
