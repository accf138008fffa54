package nodestore

import (
	"math/rand/v2"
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
