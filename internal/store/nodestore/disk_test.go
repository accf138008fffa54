package nodestore

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TestCleaningBoundsTheDisk rewrites random entries until many times the state has been written.
func TestCleaningBoundsTheDisk(t *testing.T) {
	const entryCount = 24_000
	g, store := newGenerator(1), openStore(t, engine.Options{FS: vfs.NewMem(), CacheBytes: 16 << 20, SegmentBytes: 512 << 10})
	// The test runs the evictor and the cleaner itself. A pass in the background would take its turn at a random time.
	store.stopBackground()
	store.workers.Wait()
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
		requireNoError(t, evictLeaves(t.Context(), store, 0)) // Or the checkpoint and the evictor might both write a leaf.
		requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, 0))
		requireNoError(t, store.Checkpoint(snapshot, nil))
		store.cleaner.releaseExpired()
	}
	saveEntries(g.Perm(entryCount))
	const maxDiskBytes = 2 * entryCount * 1000
	for store.GetStatistics().WrittenBytes < 4*maxDiskBytes {
		if saveEntries(g.Perm(entryCount)[:entryCount/100]); store.GetStatistics().DiskBytes > maxDiskBytes {
			t.Fatalf("statistics are %+v, expected at most %d bytes on disk, twice the values", store.GetStatistics(), maxDiskBytes)
		}
	}
	checkDisk(t, reopenStore(t, store, store.options))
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

// TestCheckpointKeepsWhatALaterSnapshotNeeds empties a segment that only the middle one of three snapshots refers to.
func TestCheckpointKeepsWhatALaterSnapshotNeeds(t *testing.T) {
	options := newSmallOptions()
	store := openStore(t, options)
	first, second := store.Latest(), putValue(t, store, "tree", "second")
	requireNoError(t, errors.Join(evictLeaves(t.Context(), store, 0), store.segments.Seal()))
	putValue(t, store, "tree", strings.Repeat("third", leaf.MaxDeltaBytes))
	requireNoError(t, errors.Join(store.Checkpoint(first, nil), store.Checkpoint(second, nil)))
	checkDisk(t, reopenStore(t, store, options))
}

// TestCleanerFreesTheRecordOfAChangingLeaf commits between the cleaner's write and its change of the link.
func TestCleanerFreesTheRecordOfAChangingLeaf(t *testing.T) {
	expected := storetest.Model{{"key": nil, "other": nil}}
	store := loadStore(t, newSmallOptions(), expected)
	tree := store.Latest().trees["plain"]
	stub := tree.root.Load().GetStub()
	updates := []leafUpdate{{tree: tree.treeKey, stub: stub, needsRecord: true, isRequired: true}}
	requireNoError(t, store.writeRecords(updates, store.coldStream))
	putValue(t, store, "plain", "changed")
	expected[0]["key"] = trie.NewValue([]byte("changed"))
	if store.applyUpdates(updates); store.space.usages[stub.GetLocation().GetSegment()].leafBytes != 0 {
		t.Error("the old segment has live bytes, expected none")
	}
	newGenerator(0).checkSnapshot(t, store.Latest(), expected)
	checkAccounting(t, store)
}

// TestWritesGrowTheDiskByAtMostHalf checkpoints only when the store asks for it, and counts the files that wait for that.
func TestWritesGrowTheDiskByAtMostHalf(t *testing.T) {
	const entryCount, valueBytes, maxGrowthFactor = 16_000, 1000, 1.5
	g, store := newGenerator(1), openStore(t, engine.Options{FS: vfs.NewMem(), CacheBytes: entryCount * valueBytes / 10, SegmentBytes: 64 << 10})
	store.stopBackground()
	store.workers.Wait()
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
		requireNoError(t, evictLeaves(t.Context(), store, 0))
		requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, store.cleaner.getMinGarbageBytes()))
		if store.NeedsCheckpoint() {
			requireNoError(t, store.Checkpoint(snapshot, nil))
		}
	}
	writeEntries(entryCount, func(index int) int { return index })
	loadedBytes, peakBytes := store.GetStatistics().DiskBytes, int64(0)
	for range 600 {
		writeEntries(20, func(int) int { return g.IntN(entryCount) })
		peakBytes = max(peakBytes, store.GetStatistics().DiskBytes)
	}
	if statistics := store.GetStatistics(); float64(peakBytes) > maxGrowthFactor*float64(loadedBytes) || statistics.CleanedBytes < loadedBytes {
		t.Errorf("the files grew from %d to %d bytes, and %d were cleaned, expected a factor of at most %v and more than their size", loadedBytes, peakBytes, statistics.CleanedBytes, maxGrowthFactor)
	}
}
