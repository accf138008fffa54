package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// overwriteFreePages makes a page that was freed too early fail its next reader, as a reuse might not.
func overwriteFreePages(store *Store) {
	pool := store.recycler.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for class := range classCount {
		for _, start := range slices.Concat(pool.free[class], pool.recent[class]) {
			clear(unsafe.Slice((*byte)(start.getPointer()), (class+1)*classStepBytes))
		}
	}
}

// checkBlocks requires that each block of an idle store is in the latest tree or free, and only once.
func checkBlocks(t *testing.T, store *Store) {
	t.Helper()
	store.cache.evictionMutex.Lock()
	defer store.cache.evictionMutex.Unlock()
	latest, err := store.NewBatch().Commit()
	requireNoError(t, err)
	store.ExpireBefore(latest)
	store.recycler.recycleExpired()
	isListed, listedBytes := map[address]bool{}, int64(0)
	addBlock := func(listed block) {
		if isListed[listed.start] {
			t.Fatalf("block %#x has two owners, expected one", listed.start)
		}
		isListed[listed.start], listedBytes = true, listedBytes+int64(listed.byteCount)
	}
	var addChildren func(p *page)
	addChildren = func(p *page) {
		for index := 0; p.height > 0 && index < int(p.count); index++ {
			if child := p.getChildren()[index].Load(); child != nil {
				if flags := child.guard.flags.Load(); flags != 0 {
					t.Fatalf("a page of the latest tree has the guard flags %b, expected none", flags)
				}
				addBlock(child.getBlock())
				addChildren(child)
			}
		}
	}
	for _, tree := range latest.trees {
		addChildren(tree.top)
	}
	pool := store.recycler.pool
	for class := range classCount {
		for _, start := range slices.Concat(pool.free[class], pool.recent[class]) {
			addBlock(block{start, uint32((class + 1) * classStepBytes)})
		}
	}
	if listedBytes != pool.totalBytes {
		t.Fatalf("cached and free blocks have %d bytes, expected all %d of the slabs", listedBytes, pool.totalBytes)
	}
}

func TestPinnedSnapshotsSurviveRecycling(t *testing.T) {
	runSeeds(t, 32, func(t *testing.T, g generator) {
		store, expected := openStore(t, g.drawOptions()), newModel()
		var readers sync.WaitGroup
		for range 40 {
			snapshot := g.commitBatch(t, store, expected)
			if g.IntN(2) == 0 {
				pin, err := snapshot.Pin()
				requireNoError(t, err)
				reader, content := newGenerator(g.Uint64()), expected.clone()
				readers.Go(func() {
					defer pin.Release()
					reader.checkSnapshot(t, snapshot, content)
				})
			}
			if g.IntN(4) == 0 {
				requireNoError(t, store.Checkpoint(snapshot, nil))
			}
			if g.IntN(3) == 0 {
				store.evictPages(0)
			}
			if g.IntN(8) == 0 {
				readers.Wait()
			}
			store.ExpireBefore(snapshot)
			store.recycler.recycleExpired()
			overwriteFreePages(store)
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
	store, expected := openStore(t, options), newModel()
	commitBatches := func() {
		for range 10 {
			store.ExpireBefore(g.commitBatch(t, store, expected))
		}
		store.recycler.recycleExpired()
	}
	commitBatches()
	old, oldContent := store.Latest(), expected.clone()
	pin, err := old.Pin()
	requireNoError(t, err)
	commitBatches()
	overwriteFreePages(store)
	g.checkSnapshot(t, old, oldContent)

	pin.Release()
	commitBatches()
	_, pinErr := old.Pin()
	_, _, readErr := old.CopyValue(getTreeName(0), g.drawKey())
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
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "staging") {
			if interrupt := beforeCreate.Swap(nil); interrupt != nil {
				(*interrupt)()
			}
		}
		return nil
	}))
	store, expected := openStore(t, options), newModel()
	commitBatches := func() {
		for range 20 {
			store.ExpireBefore(g.commitBatch(t, store, expected))
		}
		store.recycler.recycleExpired()
		overwriteFreePages(store)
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
	expected := g.drawModel(200)
	store := loadStore(t, newSmallOptions(), expected)
	first, done := store.Latest(), make(chan error)
	store.disk.viewsMutex.Lock() // The preload stops when it opens its view.
	go func() { done <- store.preloadRange(getTreeName(0), trie.Range{}, 0) }()
	for deadline := time.Now().Add(time.Minute); first.pin.readerCount.Load() == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	for range 10 {
		store.ExpireBefore(g.commitBatch(t, store, expected))
	}
	overwriteFreePages(store)
	readerCount := first.pin.readerCount.Load()
	store.disk.viewsMutex.Unlock()
	if err := <-done; err != nil || readerCount != 1 {
		t.Errorf("the preload returned %v and its snapshot had %d pins, expected nil and 1", err, readerCount)
	}
}

func TestFailedCommitLeavesThePagesEvictable(t *testing.T) {
	g := newGenerator(1)
	expected := g.drawModel(200)
	store := loadStore(t, newSmallOptions(), expected)
	batch := store.NewBatch()
	for range 100 {
		batch.Tree(getTreeName(0), trie.Plain).Put(g.drawKey(), g.drawValue())
	}
	batch.Tree("invalid", trie.Plain).Put(nil, nil)
	if _, err := batch.Commit(); err == nil {
		t.Fatal("a batch with an empty key was committed, expected an error")
	}
	store.evictPages(0)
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
	store.evictPages(store.cache.getTargetBytes())
}

func TestSlabsFollowTheSizesOfThePages(t *testing.T) {
	const cacheBytes, batchLength = 4 << 20, 250
	store, next := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: cacheBytes}), uint32(0)
	// Each size of value fills the cache with pages of another class.
	for _, valueBytes := range []int{1600, 2000, 2400, 3000, 3600, 4400, 5200, 9000} {
		for range cacheBytes / valueBytes / batchLength * 2 {
			putEntries(t, store, next, next+batchLength, valueBytes)
			next += batchLength
		}
		if slabBytes := store.GetStatistics().SlabBytes; slabBytes > 3*cacheBytes {
			t.Fatalf("slabs have %d bytes after values of %d, expected at most %d", slabBytes, valueBytes, 3*cacheBytes)
		}
	}
	checkBlocks(t, store)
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
			store.evictPages(store.cache.getTargetBytes())
		}
	}
	if after := store.GetStatistics().SlabBytes; after > before+cacheBytes {
		t.Fatalf("slabs grew from %d to %d bytes, expected at most %d more", before, after, cacheBytes)
	}
}
