package pagestore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// docs/storage.md allows 200 bytes a document after a load, and 300 under writes. The test replaces values with others of
// the same size, and runs each eviction, checkpoint and cleaning as soon as it is due. See journal/bugs/disk-exceeds-300-bytes.md.
func TestKnownIssueWritesGrowTheDiskByMoreThanHalf(t *testing.T) {
	const entryCount, valueBytes, maxGrowthFactor = 16_000, 1000, 300.0 / 200
	options := Options{FS: vfs.NewMem(), CacheBytes: entryCount * valueBytes / 10, SegmentBytes: 64 << 10}
	g, store := newGenerator(1), openStore(t, options)
	store.stopBackground()
	store.workers.Wait()
	store.cache.isBlocked.Store(true) // The cleaner must not wait for the stopped evictor.
	random, body := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	writeEntries := func(count int, getNumber func(index int) int) {
		batch := store.NewBatch()
		for index := range count {
			_, _ = random.Read(body)
			batch.Tree("tree", trie.Plain).Put(getNumberKey(getNumber(index)), trie.NewValue(body))
		}
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		store.ExpireBefore(snapshot)
		store.recycler.recycleExpired(0)
		store.cleaner.releaseExpired()
		requireNoError(t, store.evictPages(t.Context(), store.cache.getTargetBytes()))
		if store.cleaner.needsCheckpoint() {
			requireNoError(t, store.Checkpoint(snapshot, nil))
			store.cleaner.releaseExpired()
			requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, store.cleaner.getMinGarbageBytes()))
		}
	}
	writeEntries(entryCount, func(index int) int { return index })
	loadedBytes, peakBytes := store.GetStatistics().DiskBytes, int64(0)
	for range 600 {
		writeEntries(20, func(int) int { return g.IntN(entryCount) })
		peakBytes = max(peakBytes, store.GetStatistics().DiskBytes)
	}
	factor := float64(peakBytes) / float64(loadedBytes)
	if t.Logf("the files grew by a factor of %.3f, and %d bytes were written", factor, store.GetStatistics().WrittenBytes-loadedBytes); factor <= maxGrowthFactor {
		t.Error("the growth is within the limit, so the known issue is fixed; make this a regression test and remove the issue from the README")
	}
}
