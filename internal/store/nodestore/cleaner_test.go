package nodestore

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// putRandomValues commits incompressible values of valueBytes, for the numbers below count that isSelected accepts.
func putRandomValues(t *testing.T, store *Store, count, valueBytes int, isSelected func(number int) bool) {
	t.Helper()
	batch, body := store.NewBatch(), make([]byte, valueBytes)
	random := rand.NewChaCha8([32]byte{byte(store.Latest().version)})
	for number := range count {
		if isSelected(number) {
			_, _ = random.Read(body)
			batch.Tree("tree", trie.Plain).Put(getNumberKey(number), trie.NewValue(body))
		}
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	store.ExpireBefore(snapshot)
}

// openRandomValues returns a store whose checkpoint has count such values. Above 8 KiB, each has a record of its own.
func openRandomValues(t *testing.T, options engine.Options, count, valueBytes int) *Store {
	t.Helper()
	store := openStore(t, options)
	putRandomValues(t, store, count, valueBytes, func(int) bool { return true })
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	requireNoError(t, store.segments.Seal())
	return store
}

func stopWorkers(store *Store) {
	store.stopBackground()
	store.workers.Wait()
}

func TestCommitWaitsInProportionToItsGarbage(t *testing.T) {
	const count, valueBytes = 1500, 10_000
	var isGated atomic.Bool
	writes := make(chan chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && isGated.Load() {
			resume := make(chan struct{})
			writes <- resume
			<-resume
		}
		return nil
	}))
	store := openRandomValues(t, engine.Options{FS: fs, SegmentBytes: 64 << 10}, count, valueBytes)
	stopWorkers(store)
	putRandomValues(t, store, count, valueBytes, func(number int) bool { return number%2 == 0 })
	isGated.Store(true)
	var passErr error
	go func() {
		defer close(writes)
		passErr = store.cleaner.removeGarbage(t.Context(), garbageRatio, 0)
	}()
	resume := <-writes

	isGated.Store(false)
	for range count {
		_, err := store.hotStream.Append(make([]byte, valueBytes), 0)
		requireNoError(t, err)
	}
	if store.IsFull(store.Latest()) {
		t.Error("the store is full after the writes of a checkpoint, expected only garbage to delay a commit")
	}
	// Some of these 75 records are in the segments of the pass.
	putRandomValues(t, store, count, valueBytes, func(number int) bool { return number%20 == 1 })
	isGated.Store(true)
	var writeCount, delayedCount int
	for ; resume != nil; resume = <-writes {
		if writeCount++; store.IsFull(store.Latest()) {
			delayedCount++
		}
		close(resume)
	}
	if requireNoError(t, passErr); delayedCount == 0 || delayedCount > writeCount/4 {
		t.Errorf("the next commit waited for %d of the %d writes of the pass, expected 1 to a quarter", delayedCount, writeCount)
	}
}

func TestGarbageOfCommitsWakesTheCleaner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, valueBytes = 2000, 10_000
		store := openRandomValues(t, engine.Options{FS: vfs.NewMem(), CacheBytes: 32 << 20, SegmentBytes: 64 << 10}, count, valueBytes)
		synctest.Wait()
		for remainder := range 19 {
			putRandomValues(t, store, count, 1, func(number int) bool { return number%20 == remainder })
			synctest.Wait()
		}
		if store.cleaner.waitingBytes.Load() == 0 {
			t.Errorf("statistics are %+v, expected the cleaner to have emptied segments", store.GetStatistics())
		}
	})
}

func TestCleanerMeasuresLongRecords(t *testing.T) {
	const count, valueBytes = 400, 16<<10 + 100
	options := engine.Options{FS: vfs.NewMem(), SegmentBytes: 256 << 10}
	store := reopenStore(t, openRandomValues(t, options, count, valueBytes), options)
	stopWorkers(store)
	for _, step := range []struct {
		remainder   int
		isOverLimit bool
	}{{0, false}, {1, true}} {
		putRandomValues(t, store, count, valueBytes, func(number int) bool { return number%5 == step.remainder })
		requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, 0))
		if cleanedBytes := store.GetStatistics().CleanedBytes; cleanedBytes > 0 != step.isOverLimit {
			t.Errorf("%d bytes were cleaned with %d of 5 records dead, expected a pass only above a ratio of %v", cleanedBytes, step.remainder+1, garbageRatio)
		}
	}
}

// smallFS reports the space that the segments of store leave of totalBytes.
type smallFS struct {
	vfs.FS
	store      atomic.Pointer[Store]
	totalBytes int64
	// hasOverflowed means that a reading of the free space has found none.
	hasOverflowed atomic.Bool
}

func (f *smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	var usedBytes int64
	if store := f.store.Load(); store != nil {
		usedBytes = store.GetStatistics().DiskBytes
	}
	if usedBytes > f.totalBytes {
		f.hasOverflowed.Store(true)
	}
	return vfs.DiskUsage{TotalBytes: uint64(f.totalBytes), AvailBytes: uint64(max(f.totalBytes-usedBytes, 0))}, nil
}

// TestCleanerKeepsTheFilesWithinASmallDisk has a disk of 1.25 times the live records, which is less than garbageRatio allows.
func TestCleanerKeepsTheFilesWithinASmallDisk(t *testing.T) {
	const count, valueBytes = 6000, 10_000
	g, fs := newGenerator(1), &smallFS{FS: vfs.NewMem(), totalBytes: count * valueBytes * 5 / 4}
	store := openRandomValues(t, engine.Options{FS: fs, SegmentBytes: 1 << 20}, count, valueBytes)
	stopWorkers(store)
	fs.store.Store(store)
	for round := range 800 {
		putRandomValues(t, store, count, valueBytes, func(int) bool { return g.IntN(700) == 0 })
		store.recycler.recycleExpired(0)
		store.cleaner.releaseExpired()
		requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, store.cleaner.getMinGarbageBytes()))
		if round%10 == 0 || store.NeedsCheckpoint() {
			requireNoError(t, store.Checkpoint(store.Latest(), nil))
		}
		if diskBytes := store.GetStatistics().DiskBytes; diskBytes > fs.totalBytes {
			t.Fatalf("the files have %d bytes after round %d, expected at most the disk's %d", diskBytes, round, fs.totalBytes)
		}
	}
	if writtenBytes := store.GetStatistics().WrittenBytes; writtenBytes < 2*fs.totalBytes {
		t.Errorf("the store wrote %d bytes, expected at least twice the disk's %d", writtenBytes, fs.totalBytes)
	}
}

// TestCleanerLeavesFreeSpaceWhileRemovedSegmentsStayOpen has garbage of 25% of the live records, and less free space than that.
func TestCleanerLeavesFreeSpaceWhileRemovedSegmentsStayOpen(t *testing.T) {
	const count, valueBytes, segmentBytes = 4000, 10_000, 512 << 10
	for _, test := range []struct {
		name       string
		freeBytes  int64
		isRetained bool
	}{
		{"old snapshots", 8 * segmentBytes, false},
		{"retention of a view", 8 * segmentBytes, true},
		{"free space of two segments", 2 * segmentBytes, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			fs := &smallFS{FS: vfs.NewMem()}
			store := openRandomValues(t, engine.Options{FS: fs, SegmentBytes: segmentBytes}, count, valueBytes)
			stopWorkers(store)
			putRandomValues(t, store, count, valueBytes, func(number int) bool { return number%4 == 0 })
			requireNoError(t, store.Checkpoint(store.Latest(), nil))
			fs.totalBytes = store.GetStatistics().DiskBytes + test.freeBytes
			fs.store.Store(store)
			runRounds := func(roundCount int, shouldRelease bool) {
				for round := range roundCount {
					requireNoError(t, store.cleaner.removeGarbage(t.Context(), garbageRatio, store.cleaner.getMinGarbageBytes()))
					// The margin below the half is for the partitions that checkpoints rewrite.
					if freeBytes := store.segments.MeasureFreeBytes(); freeBytes < test.freeBytes/3 {
						t.Fatalf("%d bytes are free in round %d, expected at least a third of the initial %d", freeBytes, round, test.freeBytes)
					}
					putRandomValues(t, store, 1, 1, func(int) bool { return true })
					requireNoError(t, store.Checkpoint(store.Latest(), nil))
					if shouldRelease {
						store.recycler.recycleExpired(0)
						store.cleaner.releaseExpired()
					}
				}
			}
			if test.isRetained {
				retention := store.segments.Retain()
				runRounds(10, true)
				retention.Release()
			} else {
				runRounds(10, false)
			}
			store.recycler.recycleExpired(0)
			store.cleaner.releaseExpired()
			runRounds(60, true)
			// The garbage and the free space end about equal.
			if freeBytes, expectedBytes := store.segments.MeasureFreeBytes(), test.freeBytes/2+count*valueBytes/10; freeBytes < expectedBytes {
				t.Errorf("%d bytes are free after the release of the segments, expected at least %d", freeBytes, expectedBytes)
			}
		})
	}
}

// One short record of the index in a cleaned segment costs its partition the consolidation of the whole chain.
func TestCleanerCountsWhatACheckpointRewritesForAnIndexSegment(t *testing.T) {
	const count, valueBytes = 100_000, 24
	g := newGenerator(1)
	store := openRandomValues(t, engine.Options{FS: vfs.NewMem()}, count, valueBytes)
	stopWorkers(store)
	var previous []segmentState
	// The last checkpoint appends a short record to the chain of each partition, in a segment of its own.
	for _, editInterval := range []int{300, 3000} {
		previous = store.cleaner.listCandidates()
		putRandomValues(t, store, count, valueBytes, func(int) bool { return g.IntN(editInterval) == 0 })
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		requireNoError(t, store.segments.Seal())
	}
	selected := slices.DeleteFunc(store.cleaner.listCandidates(), func(state segmentState) bool {
		return state.leafBytes > 0 || slices.ContainsFunc(previous, func(old segmentState) bool { return old.Number == state.Number })
	})
	var liveBytes, copyBytes int64
	for _, state := range selected {
		liveBytes += state.getLiveBytes()
		copyBytes += state.getCopyBytes()
	}
	store.disk.availableBytes.Store(5 * liveBytes)
	if accepted := store.cleaner.limitCopies(slices.Clone(selected)); len(accepted) == len(selected) {
		t.Errorf("all %d segments fit in 5 times their %d live bytes, expected their partitions to exceed that", len(selected), liveBytes)
	}
	requireNoError(t, store.cleaner.cleanSegments(t.Context(), selected))
	startBytes := store.GetStatistics().WrittenBytes
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	// The cleaner leaves twice its estimate free.
	if writtenBytes := store.GetStatistics().WrittenBytes - startBytes; writtenBytes > 2*copyBytes || copyBytes > 2*writtenBytes {
		t.Errorf("the checkpoint wrote %d bytes for %d live ones, expected within a factor of 2 of the estimate %d", writtenBytes, liveBytes, copyBytes)
	}
}

// A stripe holds only one record of 510 KB, so its parity takes twice the usual share.
func TestCleanerTakesNoParityForGarbage(t *testing.T) {
	for _, valueBytes := range []int{45_000, 340_000, 510_000, 700_000} {
		store := openRandomValues(t, engine.Options{FS: vfs.NewMem(), SegmentBytes: 4 << 20}, (16<<20)/valueBytes, valueBytes)
		stopWorkers(store)
		candidates := store.cleaner.listCandidates()
		requireNoError(t, store.cleaner.measureCoarseRecords(t.Context(), candidates))
		var liveBytes, deadBytes int64
		for _, state := range candidates {
			liveBytes += state.getLiveBytes()
			deadBytes += state.getDeadBytes()
		}
		if deadBytes > liveBytes/50 {
			t.Errorf("values of %d bytes have %d dead bytes and %d live ones, expected at most 2%% in a new store", valueBytes, deadBytes, liveBytes)
		}
	}
}
