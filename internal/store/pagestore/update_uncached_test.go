package pagestore

import (
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const largeCommitEntryCount = 16_000

// commitAllEntries gives each entry a value of 1,000 bytes that depends on letter. They are four times smallCacheBytes.
func commitAllEntries(t *testing.T, store *Store, letter string) {
	t.Helper()
	batch := store.NewBatch()
	for number := range largeCommitEntryCount {
		batch.Tree("tree", trie.Plain).Put(getNumberKey(number), trie.NewValue([]byte(strings.Repeat(letter, 1000))))
	}
	_, err := batch.Commit()
	requireNoError(t, err)
}

// openStoreOnDisk returns a store with an empty cache after commitAllEntries. Each later write to a segment calls beforeWrite.
func openStoreOnDisk(t *testing.T, beforeWrite func() error) *Store {
	options := Options{FS: vfs.NewMem(), SegmentBytes: 64 << 10}
	store := openStore(t, options)
	commitAllEntries(t, store, "a")
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	options.CacheBytes, options.FS = smallCacheBytes, errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".segment") {
			return beforeWrite()
		}
		return nil
	}))
	return reopenStore(t, store, options)
}

func requireDurableState(t *testing.T, store *Store) {
	t.Helper()
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	checkBlocks(t, store)
	checkDisk(t, reopenStore(t, store, store.options))
}

func TestCommitLargerThanTheCacheTakesBoundedMemory(t *testing.T) {
	store, reference := openStoreOnDisk(t, func() error { return nil }), openStore(t, Options{FS: vfs.NewMem()})
	commitAllEntries(t, store, "b")
	// No snapshot has expired, so this includes every page that the commit has cached.
	if usedBytes := store.recycler.pool.GetUsedBytes(); usedBytes > 3*smallCacheBytes {
		t.Errorf("pages have %d bytes, expected at most %d", usedBytes, 3*smallCacheBytes)
	}
	if commitAllEntries(t, reference, "b"); store.Latest().Root() != reference.Latest().Root() {
		t.Errorf("root is %x, expected %x as with a large cache", store.Latest().Root(), reference.Latest().Root())
	}
	requireDurableState(t, store)
}

func TestCommitLargerThanTheCacheSucceedsOnAFullDisk(t *testing.T) {
	var hasSpace atomic.Bool
	store := openStoreOnDisk(t, func() error {
		if hasSpace.Load() {
			return nil
		}
		return syscall.ENOSPC
	})
	commitAllEntries(t, store, "b")
	requireErrorIs(t, store.Checkpoint(store.Latest(), nil), ErrDiskFull)
	hasSpace.Store(true)
	requireDurableState(t, store)
}

// The commit pauses after it has sealed segments, whose records no snapshot refers to yet.
func TestCleanerKeepsTheRecordsOfARunningCommit(t *testing.T) {
	var store *Store
	var writeCount atomic.Int64
	cleaned := make(chan error, 1)
	store = openStoreOnDisk(t, func() error {
		if writeCount.Add(1) == 3 {
			go func() { cleaned <- store.cleaner.removeGarbage(t.Context(), 0, 0) }()
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})
	store.stopBackground() // The cleaner would also wait for a paused eviction.
	store.workers.Wait()
	store.cache.isBlocked.Store(true)
	if commitAllEntries(t, store, "b"); writeCount.Load() < 3 {
		t.Fatalf("the commit made %d writes, expected at least 3", writeCount.Load())
	}
	requireNoError(t, <-cleaned)
	requireDurableState(t, store)
}

// A leaf that execution caches stays in memory after the commit has replaced it, until its snapshots expire.
func TestReadsBeforeACommitCacheNoLeafInAnExhaustedPool(t *testing.T) {
	const writeEntryCount = 1000
	store := openStoreOnDisk(t, func() error { return nil })
	for first := 0; first < largeCommitEntryCount; first += writeEntryCount {
		batch := store.NewBatch()
		for number := first; number < first+writeEntryCount; number++ {
			values, err := store.Latest().Tree("tree").GetAll(nil, [][]byte{getNumberKey(number)})
			if requireNoError(t, err); values[0] == nil {
				t.Fatalf("entry %d is absent", number)
			}
			batch.Tree("tree", trie.Plain).Put(getNumberKey(number), trie.NewValue([]byte("short")))
		}
		_, err := batch.Commit()
		requireNoError(t, err)
	}
	if usedBytes := store.recycler.pool.GetUsedBytes(); usedBytes > 2*smallCacheBytes {
		t.Errorf("pages have %d bytes, expected at most %d", usedBytes, 2*smallCacheBytes)
	}
	requireDurableState(t, store)
}

func TestOneLookupStopsCachingLeavesOnceItExhaustsThePool(t *testing.T) {
	store, keys := openStoreOnDisk(t, func() error { return nil }), make([][]byte, largeCommitEntryCount)
	for number := range keys {
		keys[number] = getNumberKey(number)
	}
	values, err := store.Latest().Tree("tree").GetAll(nil, keys)
	requireNoError(t, err)
	for number, value := range values {
		if data := string(value.GetPart(0).Data); data != strings.Repeat("a", 1000) {
			t.Fatalf("entry %d is %q, expected its stored value", number, data)
		}
	}
	if usedBytes := store.recycler.pool.GetUsedBytes(); usedBytes > 2*smallCacheBytes {
		t.Errorf("pages have %d bytes, expected at most %d", usedBytes, 2*smallCacheBytes)
	}
	commitAllEntries(t, store, "b")
	requireDurableState(t, store)
}

func TestLookupBuffersFewLargeLeavesAtOnce(t *testing.T) {
	const entryCount, valueBytes, maxBufferedBytes = 64, 128_000, 3 << 20
	options, keys, data := Options{FS: vfs.NewMem()}, make([][]byte, entryCount), make([]byte, valueBytes)
	store := openStore(t, options)
	batch := store.NewBatch()
	for number := range keys {
		keys[number] = getNumberKey(number)
		rand.Read(data)
		batch.Tree("tree", trie.Plain).Put(keys[number], trie.NewValue(data))
	}
	_, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	var onRead atomic.Pointer[func()]
	options.CacheBytes, options.FS = smallCacheBytes, errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := onRead.Load(); hook != nil && op.Kind == errorfs.OpFileReadAt {
			(*hook)()
		}
		return nil
	}))
	store = reopenStore(t, store, options)
	tree, bufferedCount := store.Latest().Tree("tree"), int64(0)
	// Each load that has started before the first read of its round has a buffer.
	tree.beforeRead = func([]*childLoad) error {
		finishedCount := store.pageLoadCount.Load()
		onRead.Store(new(sync.OnceFunc(func() { bufferedCount = max(bufferedCount, store.pageLoadCount.Load()-finishedCount) })))
		return nil
	}
	_, err = tree.GetAll(nil, keys)
	if requireNoError(t, err); bufferedCount == 0 || bufferedCount*valueBytes > maxBufferedBytes {
		t.Errorf("%d leaves had a buffer at once, expected 1 to %d", bufferedCount, maxBufferedBytes/valueBytes)
	}
}
