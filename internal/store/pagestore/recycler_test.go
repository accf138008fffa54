package pagestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// checkBlocks requires that the taken blocks of an idle store are exactly the pages of the latest tree.
func checkBlocks(t *testing.T, store *Store) {
	t.Helper()
	store.stopBackground()
	store.workers.Wait()
	latest, err := store.NewBatch().Commit()
	requireNoError(t, err)
	store.ExpireBefore(latest)
	store.recycler.recycleExpired(0)
	isListed, sizes := map[*page]bool{}, pageSizes{}
	var addChildren func(p *page)
	addChildren = func(p *page) {
		for index := 0; p.height > 0 && index < int(p.count); index++ {
			if child := p.getResidentChild(index); child != nil {
				if flags := child.guard.flags.Load(); flags != 0 || isListed[child] {
					t.Fatalf("a page of the latest tree has the guard flags %b or two parents, expected none and one", flags)
				}
				isListed[child] = true
				sizes.addPage(child, 1)
				addChildren(child)
			}
		}
	}
	for _, tree := range latest.trees {
		addChildren(tree.top)
	}
	if actual := store.GetStatistics(); actual.SlabBytes-actual.FreeBytes != sizes.totalBytes || sizes != (pageSizes{actual.ResidentBytes, actual.InnerBytes}) {
		t.Fatalf("statistics are %+v, expected the sizes %+v of the latest tree", actual, sizes)
	}
}

func TestPinnedSnapshotsSurviveRecycling(t *testing.T) {
	runSeeds(t, 32, func(t *testing.T, g generator) {
		store, expected := openStore(t, g.drawOptions()), storetest.NewModel()
		var readers sync.WaitGroup
		for range 40 {
			snapshot := g.commitBatch(t, store, expected)
			if g.IntN(2) == 0 {
				pin, err := snapshot.Pin()
				requireNoError(t, err)
				reader, content := newGenerator(g.Uint64()), expected.Clone()
				readers.Go(func() {
					defer pin.Release()
					reader.checkSnapshot(t, snapshot, content)
				})
			}
			if g.IntN(4) == 0 {
				requireNoError(t, store.Checkpoint(snapshot, nil))
			}
			if g.IntN(3) == 0 {
				requireNoError(t, store.evictPages(t.Context(), 0))
			}
			if g.IntN(4) == 0 {
				g.cleanSegments(t, store, 2)
			}
			if store.cleaner.releaseExpired(); g.IntN(8) == 0 {
				readers.Wait()
			}
			store.ExpireBefore(snapshot)
			store.recycler.recycleExpired(0)
			store.recycler.pool.ClearFreeBlocks()
		}
		readers.Wait()
		g.checkSnapshot(t, store.Latest(), expected)
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		checkDisk(t, store)
		checkBlocks(t, store)
	})
}

func TestSnapshotExpiresOnlyWithoutPins(t *testing.T) {
	g := newGenerator(1)
	options := g.drawOptions()
	options.CacheBytes = 1 << 30
	store, expected := openStore(t, options), storetest.NewModel()
	commitBatches := func() {
		for range 10 {
			store.ExpireBefore(g.commitBatch(t, store, expected))
		}
		store.recycler.recycleExpired(0)
	}
	commitBatches()
	old, oldContent := store.Latest(), expected.Clone()
	pin, err := old.Pin()
	requireNoError(t, err)
	commitBatches()
	store.recycler.pool.ClearFreeBlocks()
	g.checkSnapshot(t, old, oldContent)

	pin.Release()
	commitBatches()
	_, pinErr := old.Pin()
	_, _, readErr := old.CopyValue(storetest.GetTreeName(0), g.DrawKey())
	for _, err := range []error{pinErr, readErr, store.Checkpoint(old, nil)} {
		if !errors.Is(err, ErrExpired) {
			t.Errorf("error is %v, expected %v", err, ErrExpired)
		}
	}
}

func TestCheckpointOutlivesItsSnapshot(t *testing.T) {
	g, options := newGenerator(1), newSmallOptions()
	var beforeCreate atomic.Pointer[func()]
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "checkpoint") {
			if interrupt := beforeCreate.Swap(nil); interrupt != nil {
				(*interrupt)()
			}
		}
		return nil
	}))
	store, expected := openStore(t, options), storetest.NewModel()
	commitBatches := func() {
		for range 20 {
			store.ExpireBefore(g.commitBatch(t, store, expected))
		}
		store.recycler.recycleExpired(0)
		store.recycler.pool.ClearFreeBlocks()
	}
	commitBatches()
	saved := store.Latest()
	beforeCreate.Store(&commitBatches)
	requireNoError(t, store.Checkpoint(saved, nil))
	_, err := saved.Pin()
	requireErrorIs(t, err, ErrExpired)
	checkDisk(t, store)
	checkBlocks(t, store)
}

func TestPreloadPinsItsSnapshot(t *testing.T) {
	g := newGenerator(1)
	expected := g.DrawModel(200)
	store := loadStore(t, newSmallOptions(), expected)
	first, done := store.Latest(), make(chan error)
	readCount := store.backgroundReaders.GetBatchCount() * segment.MaxBatchLength
	store.backgroundReaders.Acquire(readCount) // The preload stops at its first read.
	go func() { done <- store.Preload(t.Context()) }()
	for deadline := time.Now().Add(time.Minute); first.pin.CountReaders() == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	for range 10 {
		store.ExpireBefore(g.commitBatch(t, store, expected))
	}
	store.recycler.pool.ClearFreeBlocks()
	readerCount := first.pin.CountReaders()
	store.backgroundReaders.Release(readCount)
	if err := <-done; err != nil || readerCount < 1 {
		t.Errorf("the preload returned %v and its snapshot had %d pins, expected nil and at least 1", err, readerCount)
	}
}

func TestFailedCommitLeavesThePagesEvictable(t *testing.T) {
	g := newGenerator(1)
	expected := g.DrawModel(200)
	store := loadStore(t, newSmallOptions(), expected)
	batch := store.NewBatch()
	for range 100 {
		batch.Tree(storetest.GetTreeName(0), trie.Plain).Put(g.DrawKey(), g.DrawValue())
	}
	batch.Tree("invalid", trie.Plain).Put(nil, nil)
	if _, err := batch.Commit(); err == nil {
		t.Fatal("a batch with an empty key was committed, expected an error")
	}
	requireNoError(t, store.evictPages(t.Context(), 0))
	if residentBytes := store.GetStatistics().ResidentBytes; residentBytes != 0 {
		t.Errorf("%d bytes of pages are resident after an eviction, expected 0", residentBytes)
	}
	g.checkWritable(t, store, expected)
}

// putEntries sets the entries from start to end, exclusive, to values of valueBytes, and saves them.
func putEntries(t *testing.T, store *Store, start, end uint32, valueBytes int) {
	t.Helper()
	batch := store.NewBatch()
	for number := start; number < end; number++ {
		batch.Tree("tree", trie.Plain).Put(binary.BigEndian.AppendUint32(nil, number), trie.NewValue(bytes.Repeat([]byte{1}, valueBytes)))
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	store.ExpireBefore(snapshot)
	requireNoError(t, store.Checkpoint(snapshot, nil))
	requireNoError(t, store.evictPages(t.Context(), store.cache.getTargetBytes()))
}

func TestSlabsFollowTheSizesOfThePages(t *testing.T) {
	const cacheBytes, batchLength = 8 << 20, 50
	store, next := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: cacheBytes}), uint32(0)
	// Each size of value fills the cache with pages of another class.
	for _, valueBytes := range []int{1600, 2000, 2400, 3000, 3600, 4400, 5200, 9000} {
		for range cacheBytes / valueBytes / batchLength * 2 {
			putEntries(t, store, next, next+batchLength, valueBytes)
			// A busy machine can starve the background pass.
			requireNoError(t, store.evictAndMovePages(t.Context(), cacheBytes, store.selectSparseSlabs()))
			next += batchLength
		}
		if slabBytes := store.GetStatistics().SlabBytes; slabBytes > cacheBytes*3/2 {
			t.Fatalf("slabs have %d bytes after values of %d, expected at most %d", slabBytes, valueBytes, cacheBytes*3/2)
		}
	}
	checkBlocks(t, store)
}

func TestStoreIsFullWhileAnExpiredSnapshotIsPinned(t *testing.T) {
	const cacheBytes = 8 << 20
	store := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: cacheBytes})
	pinned := store.Latest()
	pin, err := pinned.Pin()
	requireNoError(t, err)
	for step := 0; store.GetStatistics().SlabBytes <= cacheBytes; step++ {
		putEntries(t, store, 0, 200, 2000+step%2)
	}
	if store.IsFull(pinned) {
		t.Error("IsFull is true for the commit that holds the pin, expected it not to wait for itself")
	}
	wasFull := store.IsFull(store.Latest())
	if pin.Release(); !wasFull || store.IsFull(store.Latest()) {
		t.Errorf("IsFull was %t with the pin and is %t without it, expected true and false", wasFull, store.IsFull(store.Latest()))
	}
}

func TestReserveFollowsWhatOldSnapshotsHold(t *testing.T) {
	const limitBytes = 1 << 30
	c, now := cache{limitBytes: limitBytes}, time.Now()
	for _, step := range []struct {
		pause                             time.Duration
		retainedBytes, minBytes, maxBytes int64
	}{
		{0, 0, 0, limitBytes / 32},
		{0, limitBytes / 4, limitBytes / 4, limitBytes / 3},
		{10 * time.Second, 0, limitBytes / 4, limitBytes / 3},
		{time.Hour, 0, 0, limitBytes / 32},
		{0, limitBytes, limitBytes / 3, limitBytes / 2},
	} {
		now = now.Add(step.pause)
		if c.recordCommit(now, 0, step.retainedBytes); c.reserveBytes.Load() < step.minBytes || c.reserveBytes.Load() > step.maxBytes {
			t.Errorf("reserve is %d bytes after step %+v, expected it within the step's bounds", c.reserveBytes.Load(), step)
		}
	}
}

func TestReadsWithoutCommitsTakeBoundedMemory(t *testing.T) {
	const cacheBytes, entryCount = 1 << 20, 4000
	store := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: cacheBytes})
	for start := uint32(0); start < entryCount; start += 100 {
		putEntries(t, store, start, start+100, 2000)
	}
	before := store.GetStatistics().SlabBytes
	for number := range uint32(entryCount) {
		if _, found, err := store.Latest().CopyValue("tree", binary.BigEndian.AppendUint32(nil, number)); !found {
			t.Fatalf("entry %d is missing (%v), expected it", number, err)
		}
		if number%50 == 0 {
			requireNoError(t, store.evictPages(t.Context(), store.cache.getTargetBytes()))
		}
	}
	if after := store.GetStatistics().SlabBytes; after > before+cacheBytes {
		t.Fatalf("slabs grew from %d to %d bytes, expected at most %d more", before, after, cacheBytes)
	}
}
