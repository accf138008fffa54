package nodestore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TestCrashDuringCheckpoint copies the disk before each write of an eviction, a cleaning, the checkpoint
// that removes the cleaned segments, and a purge. A copy loses all, half or none of the unsynced blocks and names.
func TestCrashDuringCheckpoint(t *testing.T) {
	g, options := newGenerator(3), newSmallOptions()
	memory := options.FS.(*vfs.MemFS)
	var mutex sync.Mutex
	var isRecording bool
	var disks []vfs.FS
	crashes := newGenerator(4)
	options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isRecording && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			disks = append(disks, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashes.IntN(3), RNG: crashes.Rand}))
		}
		return nil
	}))
	setRecording := func(value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isRecording = value
	}
	before := g.DrawModel(100)
	store, after := loadStore(t, options, before), before.Clone()
	for range 4 {
		g.commitBatch(t, store, after)
	}
	setRecording(true)
	requireNoError(t, evictLeaves(t.Context(), store, 4<<10))
	g.cleanSegments(t, store, 1)
	requireNoError(t, store.Checkpoint(store.Latest(), []byte("after")))
	last := after.Clone()
	g.commitBatch(t, store, last)
	counts := newPruningCounts(t, 1)
	for range 10 {
		g.commitPruned(t, store, last, counts)
	}
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	requireNoError(t, store.segments.Seal())
	requireNoError(t, store.Checkpoint(store.Latest(), []byte("last")))
	requireNoError(t, errors.Join(purgeTrees(t.Context(), store, "plain", "counted", "summed"), rewriteSegments(t.Context(), store)))
	setRecording(false)
	if len(disks) == 0 {
		t.Fatal("checkpoint made no write")
	}
	for _, disk := range disks {
		recovered := openStore(t, engine.Options{FS: disk})
		g.checkSnapshot(t, recovered.Latest(), map[string]storetest.Model{"genesis": before, "after": after, "last": last}[string(recovered.Metadata())])
		checkDisk(t, recovered)
	}
}

// TestDiskFull fails each write of an eviction, a cleaning and a checkpoint in turn, and all after it.
// TestFailedSyncIsNotRepeated covers the syncs of segments.
func TestDiskFull(t *testing.T) {
	for failingIndex := int64(1); ; failingIndex++ {
		g, options := newGenerator(2), newSmallOptions()
		memory := options.FS.(*vfs.MemFS)
		var isFull atomic.Bool
		var writeCount atomic.Int64
		options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove && !isSegmentSync(op) && writeCount.Add(1) >= failingIndex {
				return syscall.ENOSPC
			}
			return nil
		}))
		saved := g.DrawModel(200)
		store, expected := loadStore(t, options, saved), saved.Clone()
		for range 4 {
			g.commitBatch(t, store, expected)
		}
		isFull.Store(true)
		err := errors.Join(evictLeaves(t.Context(), store, 10<<10), store.cleaner.removeGarbage(t.Context(), 0, 0))
		g.checkSnapshot(t, store.Latest(), expected)
		err = errors.Join(err, store.Checkpoint(store.Latest(), []byte("after")))
		if isFull.Store(false); err == nil {
			if failingIndex < 4 {
				t.Fatalf("checkpoint made %d writes, expected at least 3", failingIndex-1)
			}
			return
		}
		requireErrorIs(t, err, engine.ErrDiskFull)
		g.checkSnapshot(t, store.Latest(), expected)
		g.checkSnapshot(t, openStore(t, engine.Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})}).Latest(), saved)
		g.checkWritable(t, store, expected)
		checkAccounting(t, store)
	}
}

func isSegmentSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".segment")
}

func reopenStore(t testing.TB, store *Store, options engine.Options) *Store {
	t.Helper()
	requireNoError(t, store.Close())
	return openStore(t, options)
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
			if err := store.Checkpoint(store.Latest(), nil); err == nil || errors.Is(err, engine.ErrDiskFull) {
				t.Fatalf("%v: attempt %d ended with %v, expected an error after which the store is opened again", cause, attempt, err)
			}
		}
		g.checkSnapshot(t, store.Latest(), expected)
		g.checkSnapshot(t, openStore(t, engine.Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})}).Latest(), saved)
		reopened := reopenStore(t, store, options)
		g.checkSnapshot(t, reopened.Latest(), saved)
		g.checkWritable(t, reopened, saved)
	}
}

// readFiles returns the content of each file of the store, by path.
func readFiles(t *testing.T, fs vfs.FS) map[string][]byte {
	t.Helper()
	names, err := fs.List("store")
	requireNoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		if file, err := fs.Open(fs.PathJoin("store", name)); err == nil {
			files[fs.PathJoin("store", name)], err = io.ReadAll(file)
			requireNoError(t, errors.Join(err, file.Close()))
		}
	}
	return files
}

func readSegments(t *testing.T, fs vfs.FS) map[string][]byte {
	t.Helper()
	files := readFiles(t, fs)
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return !strings.HasSuffix(path, ".segment") })
	return files
}

func verifyStore(ctx context.Context, options engine.Options) error {
	store, err := Open("store", options)
	if err != nil {
		return err
	}
	defer store.Close()
	view, err := store.OpenView()
	if err != nil {
		return err
	}
	if err := view.Verify(ctx); err != nil || store.GetStatistics().DamageCount == 0 {
		return err
	}
	return store.VerifySegments(ctx) // Open has restored the index from its parity.
}

func TestDamagedFileIsCorruption(t *testing.T) {
	options := newSmallOptions()
	requireNoError(t, loadStore(t, options, newGenerator(5).DrawModel(300)).Close())
	for path, content := range readSegments(t, options.FS) {
		flipped := bytes.Clone(content)
		flipped[3] ^= 1
		for name, damaged := range map[string][]byte{"flipped": flipped, "truncated": content[:len(content)/2], "missing": nil} {
			fs := options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			requireNoError(t, fs.Remove(path))
			if damaged != nil {
				file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				_, err = file.Write(bytes.Clone(damaged))
				requireNoError(t, errors.Join(err, file.Close()))
			}
			if err := verifyStore(t.Context(), engine.Options{FS: fs}); !errors.Is(err, engine.ErrCorrupt) {
				t.Errorf("%s segment %s: error is %v, expected %v", name, path, err, engine.ErrCorrupt)
			}
		}
	}
}

func TestCleanerReportsDamageThatNoQueryRead(t *testing.T) {
	options := newSmallOptions()
	store := loadStore(t, options, newGenerator(5).DrawModel(300))
	file, err := options.FS.OpenReadWrite("store/000000.segment", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20)
	requireNoError(t, errors.Join(err, file.Close()))
	destroyParity(t, options.FS, "store/000000.segment")
	requireErrorIs(t, rewriteSegments(t.Context(), store), engine.ErrCorrupt)
	if count := store.GetStatistics().DamagedSegmentCount; count != 1 {
		t.Errorf("DamagedSegmentCount is %d, expected 1 after the cleaner found damage", count)
	}
}

// TestWrongRecordIsCorruption gives a stub records with valid checksums.
func TestWrongRecordIsCorruption(t *testing.T) {
	key := []byte("key")
	builder := fragment.Builder{Allocator: new(node.HeapAllocator)}
	wrong := new(leaf.Encoder).EncodeRecord(nil, "plain", builder.BuildSubtree([]trie.Leaf{{Key: key, Value: trie.NewValue([]byte("wrong"))}}))
	runtime.KeepAlive(builder.Allocator)
	for _, content := range [][]byte{wrong, {9}} {
		store := loadStore(t, newSmallOptions(), storetest.Model{{string(key): trie.NewValue([]byte("right"))}})
		location, err := store.hotStream.Append(content, 0)
		requireNoError(t, err)
		store.Latest().trees["plain"].root.Load().GetStub().SetLocation(location)
		_, _, err = store.Latest().Tree("plain").Get(key)
		requireErrorIs(t, err, engine.ErrCorrupt)
		if count := store.GetStatistics().DamageCount; count != 1 {
			t.Errorf("DamageCount is %d, expected 1 after a read of the wrong record", count)
		}
		batch := store.NewBatch()
		batch.Tree("plain", trie.Plain).Delete(key)
		_, err = batch.Commit()
		requireErrorIs(t, err, engine.ErrCorrupt)
	}
}
