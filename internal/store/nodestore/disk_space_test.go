package nodestore

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const smallDiskValueCount, smallDiskValueBytes, smallDiskSegmentBytes = 2000, 10_000, 256 << 10

// openOnSmallDisk returns a store in which a quarter of the values are garbage, and whose disk has freeBytes left.
func openOnSmallDisk(t *testing.T, freeBytes int64) (*Store, *smallFS) {
	fs := &smallFS{FS: vfs.NewMem()}
	options := engine.Options{FS: fs, SegmentBytes: smallDiskSegmentBytes}
	store := openRandomValues(t, options, smallDiskValueCount, smallDiskValueBytes)
	putRandomValues(t, store, smallDiskValueCount, smallDiskValueBytes, func(number int) bool { return number%4 == 0 })
	requireNoError(t, store.Checkpoint(store.Latest(), []byte("metadata")))
	store = reopenStore(t, store, options)
	fs.totalBytes = store.GetStatistics().DiskBytes + freeBytes
	fs.store.Store(store)
	return store, fs
}

func TestOldSnapshotsYieldOnlySegmentsWhoseSpaceIsNeeded(t *testing.T) {
	for freeBytes, expected := range map[int64]bool{4 << 20: true, 1 << 30: false} {
		store, _ := openOnSmallDisk(t, freeBytes)
		stopWorkers(store)
		old := store.Latest()
		requireNoError(t, store.cleaner.removeGarbage(t.Context(), 0, 0))
		latest, err := store.NewBatch().Commit()
		requireNoError(t, errors.Join(err, store.Checkpoint(latest, nil)))
		if store.MeasureRemovedBytes() == 0 || old.RetainsNeededSpace() != expected || latest.RetainsNeededSpace() {
			t.Errorf("with %d bytes free and %d removed, the old and the latest snapshot retain needed space: %v and %v, expected %v and false",
				freeBytes, store.MeasureRemovedBytes(), old.RetainsNeededSpace(), latest.RetainsNeededSpace(), expected)
		}
	}
}

func TestReclaimSpaceFreesGarbageWithRoomForThreeSegments(t *testing.T) {
	store, fs := openOnSmallDisk(t, 3*smallDiskSegmentBytes)
	garbageBytes, _ := store.EstimateReclaim()
	root := store.Latest().Root()
	requireNoError(t, store.ReclaimSpace(t.Context()))
	if freeBytes := store.segments.MeasureFreeBytes(); garbageBytes < 4<<20 || freeBytes < garbageBytes*3/4 || fs.hasOverflowed.Load() {
		t.Errorf("%d bytes are free, expected most of the %d of garbage, and no overflow (%v)", freeBytes, garbageBytes, fs.hasOverflowed.Load())
	}
	if store = reopenStore(t, store, store.options); store.Latest().Root() != root || string(store.Metadata()) != "metadata" {
		t.Errorf("the store has root %x and metadata %q, expected those from before", store.Latest().Root(), store.Metadata())
	}
	checkDisk(t, store)
}

func TestEstimateReplayCountsUnlistedAndCompressedBytes(t *testing.T) {
	const valueBytes = smallDiskValueCount * smallDiskValueBytes
	options := engine.Options{FS: vfs.NewMem(), SegmentBytes: smallDiskSegmentBytes}
	store := reopenStore(t, openRandomValues(t, options, smallDiskValueCount, smallDiskValueBytes), options)
	stopWorkers(store)
	if unlistedBytes, _ := store.EstimateReplay(); unlistedBytes != 0 {
		t.Errorf("unlistedBytes is %d after Open, expected 0", unlistedBytes)
	}
	putRandomValues(t, store, 2*smallDiskValueCount, smallDiskValueBytes, func(number int) bool { return number >= smallDiskValueCount })
	if _, gainBytes := store.EstimateReplay(); gainBytes > -valueBytes*3/4 {
		t.Errorf("gainBytes is %d after insertions, expected about %d", gainBytes, -valueBytes)
	}
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	if unlistedBytes, _ := store.EstimateReplay(); unlistedBytes < valueBytes*3/4 {
		t.Errorf("unlistedBytes is %d after their eviction, expected about %d", unlistedBytes, valueBytes)
	}
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	if unlistedBytes, _ := store.EstimateReplay(); unlistedBytes != 0 {
		t.Errorf("unlistedBytes is %d after a checkpoint, expected 0", unlistedBytes)
	}

	store = reopenStore(t, store, options)
	stopWorkers(store)
	putZeros := func(first, count int) {
		batch := store.NewBatch()
		for number := first; number < first+count; number++ {
			batch.Tree("tree", trie.Plain).Put(getNumberKey(number), trie.NewValue(make([]byte, smallDiskValueBytes)))
		}
		_, err := batch.Commit()
		requireNoError(t, err)
	}
	putZeros(0, 100)
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	putZeros(100, smallDiskValueCount-100)
	if _, gainBytes := store.EstimateReplay(); gainBytes < valueBytes*3/4 {
		t.Errorf("gainBytes is %d after overwrites with zeros, expected about %d", gainBytes, valueBytes)
	}
}

// TestPurgeWaitsForItsRemovedSegments copies the whole state with a fifth of its size free. Only snapshots that retain needed space expire.
func TestPurgeWaitsForItsRemovedSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, fs := openOnSmallDisk(t, 4<<20)
		putRandomValues(t, store, smallDiskValueCount, smallDiskValueBytes, func(int) bool { return false })
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		done := make(chan error, 1)
		go func() { done <- purgeTrees(ctx, store, "tree") }()
		for oldest := store.Latest(); len(done) == 0; time.Sleep(time.Second) {
			latest, err := store.NewBatch().Commit()
			requireNoError(t, err)
			if oldest.RetainsNeededSpace() {
				oldest = latest
				store.ExpireBefore(oldest)
			}
			if store.NeedsCheckpoint() {
				requireNoError(t, store.Checkpoint(latest, nil))
			}
		}
		if requireNoError(t, <-done); fs.hasOverflowed.Load() || store.GetStatistics().CleanedBytes < 8<<20 {
			t.Errorf("the purge cleaned %d bytes, expected twice the free space, and no overflow (%v)", store.GetStatistics().CleanedBytes, fs.hasOverflowed.Load())
		}
	})
}

func TestExclusivePurgeCopiesMoreThanIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, fs := openOnSmallDisk(t, 4<<20)
		root := store.Latest().Root()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		requireNoError(t, store.PurgeExclusively(ctx, engine.PurgeScope{Trees: []string{"tree"}, WholeTrees: []string{"tree"}}))
		if cleanedBytes := store.GetStatistics().CleanedBytes; cleanedBytes < 8<<20 || fs.hasOverflowed.Load() {
			t.Errorf("the purge cleaned %d bytes, expected twice the free space, and no overflow (%v)", cleanedBytes, fs.hasOverflowed.Load())
		}
		if store = reopenStore(t, store, store.options); store.Latest().Root() != root || string(store.Metadata()) != "metadata" {
			t.Errorf("the store has root %x and metadata %q, expected those from before", store.Latest().Root(), store.Metadata())
		}
		checkDisk(t, store)
	})
}

// overwriteAll replaces every step-th value, and frees all that no view keeps.
func overwriteAll(t *testing.T, store *Store, step int) {
	putRandomValues(t, store, smallDiskValueCount, smallDiskValueBytes, func(number int) bool { return number%step == 0 })
	requireNoError(t, errors.Join(store.Checkpoint(store.Latest(), nil), store.segments.Seal()))
	putRandomValues(t, store, 0, 0, nil)
	store.recycler.recycleExpired(0)
	store.cleaner.releaseExpired()
}

func TestViewThatKeepsMoreThanIsFreeStopsNeitherTheCleanerNorAPurge(t *testing.T) {
	store, fs := openOnSmallDisk(t, 1<<30)
	stopWorkers(store)
	retention := store.segments.Retain()
	defer retention.Release()
	for range 2 { // The version seeds the values.
		putRandomValues(t, store, 0, 0, nil)
	}
	overwriteAll(t, store, 1)
	overwriteAll(t, store, 2)
	fs.totalBytes = store.GetStatistics().DiskBytes + store.MeasureRemovedBytes()/2
	if requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, 0)); store.GetStatistics().CleanedBytes == 0 {
		t.Error("CleanedBytes is 0, expected a pass over the segments that follow the view")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	requireNoError(t, store.Purge(ctx, engine.PurgeScope{Trees: []string{"other"}}))
}

// Without old snapshots, as in PurgeExclusively, zeroing waits for nothing.
func TestCanceledPurgeZeroesNoFurtherSegment(t *testing.T) {
	options := newSmallOptions()
	options.SegmentBytes = 64 << 10
	f := newDocumentFixture(t, options, 4000, true)
	var secrets [][]byte
	changes := map[int][]byte{}
	for number := 0; number < 4000; number += 200 { // Their records are in several segments.
		secrets, changes[number] = append(secrets, f.getDocument(number)), f.drawDocument()
	}
	f.save(changes)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, ".zeroing") {
			cancel()
		}
		return nil
	}))
	store := reopenStore(t, f.Store, options)
	store.recycler.firstVersion.Store(store.Latest().version + 1)
	requireErrorIs(t, store.Purge(ctx, newDocumentScope(secrets...)), context.Canceled)
	store = reopenStore(t, store, options)
	requireNoError(t, store.Purge(t.Context(), newDocumentScope(secrets...)))
	for index, secret := range secrets {
		if isOnDisk(t, options.FS, secret) {
			t.Errorf("a segment has secrets[%d] after the second purge, expected none", index)
		}
	}
	checkDisk(t, store)
}

func TestIsNearlyFullFollowsTheSizeOfTheDisk(t *testing.T) {
	store, fs := openOnSmallDisk(t, 1<<20)
	stopWorkers(store)
	if !store.IsNearlyFull() {
		t.Error("IsNearlyFull is false with 1 MiB free, expected true")
	}
	if fs.totalBytes += 2 << 30; store.IsNearlyFull() {
		t.Error("IsNearlyFull is true with 2 GiB free, expected false")
	}
}
