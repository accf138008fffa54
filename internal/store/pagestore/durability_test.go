package pagestore

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func isSegmentSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".segment")
}

func putValue(t *testing.T, store *Store, tree, text string) *Snapshot {
	t.Helper()
	batch := store.NewBatch()
	batch.Tree(tree, trie.Plain).Put([]byte("key"), trie.NewValue([]byte(text)))
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	return snapshot
}

func TestFailedSyncIsNotRepeated(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		g, options := newGenerator(2), newSmallOptions()
		memory := options.FS.(*vfs.MemFS)
		var shouldFail atomic.Bool
		options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSegmentSync(op) && shouldFail.Swap(false) {
				return cause
			}
			return nil
		}))
		saved := g.DrawModel(200)
		store, expected := loadStore(t, options, saved), saved.Clone()
		g.commitBatch(t, store, expected)
		shouldFail.Store(true)
		for attempt := range 2 {
			if err := store.Checkpoint(store.Latest(), nil); err == nil || errors.Is(err, ErrDiskFull) {
				t.Fatalf("%v: attempt %d ended with %v, expected an error after which the store is opened again", cause, attempt, err)
			}
		}
		g.checkSnapshot(t, store.Latest(), expected)
		g.checkSnapshot(t, openStore(t, Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})}).Latest(), saved)
		reopened := reopenStore(t, store, options)
		g.checkSnapshot(t, reopened.Latest(), saved)
		g.checkWritable(t, reopened, saved)
	}
}

func TestPurgeErasesTheUncommittedTailOfASegment(t *testing.T) {
	const text = "taken-down text"
	options := newSmallOptions()
	store := openStore(t, options)
	requireNoError(t, store.Checkpoint(putValue(t, store, "other", "kept"), nil))
	// The leaf follows that of the other tree in its segment, and no checkpoint lists it.
	putValue(t, store, "posts", text)
	requireNoError(t, errors.Join(store.evictPages(t.Context(), 0), store.segments.Seal()))
	store = reopenStore(t, store, options)
	hasText := func() (isFound bool) {
		for _, content := range readSegments(t, options.FS) {
			isFound = isFound || bytes.Contains(content, []byte(text))
		}
		return isFound
	}
	if !hasText() {
		t.Fatal("no segment has the text before the purge, expected the evicted leaf")
	}
	if requireNoError(t, store.Purge(t.Context(), "posts")); hasText() {
		t.Error("a segment has the text after the purge")
	}
}

// The test stands for a checkpoint, an eviction or a commit that is descheduled between its append and its link.
func TestPurgeKeepsARecordThatIsNotLinkedYet(t *testing.T) {
	for name, getMutex := range map[string]func(*Store) *sync.Mutex{
		"checkpoint": func(store *Store) *sync.Mutex { return &store.checkpointMutex },
		"eviction":   func(store *Store) *sync.Mutex { return &store.maintenanceMutex },
		"commit":     func(store *Store) *sync.Mutex { return &store.commitMutex },
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, newSmallOptions())
			snapshot := putValue(t, store, "posts", "text")
			leaf := snapshot.Tree("posts").top.getResidentChild(0)
			getMutex(store).Lock()
			var encoder pageEncoder
			content, _ := encoder.encodeChildless("posts", leaf)
			location, err := store.leafStream.Append(content, engine.GetTreeTag("posts"))
			requireNoError(t, err)
			purged := make(chan error)
			go func() { purged <- store.Purge(t.Context()) }()
			time.Sleep(100 * time.Millisecond)
			leaf.base.Store(uint64(newDiskLink(location)))
			getMutex(store).Unlock()
			requireNoError(t, errors.Join(store.Checkpoint(snapshot, nil), <-purged))
			_, _, err = reopenStore(t, store, store.options).Latest().Tree("posts").Get([]byte("key"))
			requireNoError(t, err)
		})
	}
}
