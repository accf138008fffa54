package pagestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newSmallOptions() Options {
	return Options{FS: vfs.NewCrashableMem(), EngineLimits: pageLimits{8, 1000, 5}, ChunkBytes: 4000, SegmentBytes: 16 << 10}
}

// TestConcurrentUse proves from recent snapshots while commits, checkpoints, evictions, cleaning and a preload run.
func TestConcurrentUse(t *testing.T) {
	g, options := newGenerator(1), newSmallOptions()
	options.CacheBytes = 40 << 10
	expected := g.DrawModel(600)
	store := loadStore(t, options, expected)
	var current atomic.Pointer[version]
	current.Store(&version{store.Latest(), expected.Clone()})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	runUntilCanceled := func(name string, step func(t *testing.T)) {
		group.Go(func() {
			t.Run(name, func(t *testing.T) {
				for ctx.Err() == nil {
					step(t)
				}
			})
		})
	}
	for seed := range uint64(3) {
		g := newGenerator(seed)
		runUntilCanceled("read", func(t *testing.T) {
			old := current.Load()
			pin, err := old.snapshot.Pin()
			if err != nil {
				return
			}
			defer pin.Release()
			for range 3 {
				g.checkSnapshot(t, old.snapshot, old.expected)
			}
		})
	}
	runUntilCanceled("checkpoint", func(t *testing.T) {
		if err := store.Checkpoint(current.Load().snapshot, nil); !errors.Is(err, ErrExpired) {
			requireNoError(t, err)
		}
		checkDisk(t, store)
		requireNoError(t, store.Preload(t.Context()))
	})
	schedule := newGenerator(9)
	runUntilCanceled("clean", func(t *testing.T) {
		schedule.cleanSegments(t, store, 2)
		store.cleaner.releaseExpired()
		requireNoError(t, store.evictAndMovePages(t.Context(), math.MaxInt64, store.recycler.pool.Reclaim(0)))
		requireNoError(t, store.evictPages(t.Context(), int64(schedule.IntN(2)*schedule.IntN(40<<10))))
	})
	for range 100 {
		current.Store(&version{g.commitBatch(t, store, expected), expected.Clone()})
		store.ExpireBefore(store.Latest())
		store.recycler.recycleExpired(0)
		store.recycler.pool.ClearFreeBlocks()
	}
	checkDisk(t, store)
	cancel()
	group.Wait()
	checkBlocks(t, store)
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
		err := errors.Join(store.evictPages(t.Context(), 10<<10), store.cleaner.removeGarbage(t.Context(), 0, 0))
		g.checkSnapshot(t, store.Latest(), expected)
		err = errors.Join(err, store.Checkpoint(store.Latest(), []byte("after")))
		if isFull.Store(false); err == nil {
			if failingIndex < 4 {
				t.Fatalf("checkpoint made %d writes, expected at least 3", failingIndex-1)
			}
			return
		}
		requireErrorIs(t, err, ErrDiskFull)
		g.checkSnapshot(t, store.Latest(), expected)
		g.checkSnapshot(t, openStore(t, Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})}).Latest(), saved)
		g.checkWritable(t, store, expected)
	}
}

// TestImportReportsAFullDisk fills the disk before the store is created, and before its checkpoint.
func TestImportReportsAFullDisk(t *testing.T) {
	fixture, options := newTransferFixture(t), newSmallOptions()
	var isFull atomic.Bool
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFull.Store(true)
	_, err := NewImporter("store", options, fixture.view.Root(), fixture.manifest)
	requireErrorIs(t, err, ErrDiskFull)

	isFull.Store(false)
	importer := fixture.newImporter(t, options)
	for index, chunk := range fixture.chunks {
		requireNoError(t, importer.AddChunk(index, chunk))
	}
	isFull.Store(true)
	defer isFull.Store(false)
	requireErrorIs(t, importer.Finish(nil), ErrDiskFull)
}

// TestCrashDuringCheckpoint copies the disk before each write of an eviction, a cleaning and the checkpoint
// that removes the cleaned segments. A copy loses all, half or none of the unsynced blocks and names.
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
	requireNoError(t, store.evictPages(t.Context(), 4<<10))
	g.cleanSegments(t, store, 1)
	requireNoError(t, store.Checkpoint(store.Latest(), []byte("after")))
	g.commitBatch(t, store, after.Clone())
	requireNoError(t, store.evictPages(t.Context(), 0))
	requireNoError(t, store.segments.Seal())
	setRecording(false)
	if len(disks) == 0 {
		t.Fatal("checkpoint made no write")
	}
	for _, disk := range disks {
		recovered := openStore(t, Options{FS: disk})
		g.checkSnapshot(t, recovered.Latest(), map[string]model{"genesis": before, "after": after}[string(recovered.Metadata())])
		checkDisk(t, recovered)
	}
}

func readSegments(t *testing.T, fs vfs.FS) map[string][]byte {
	t.Helper()
	names, err := fs.List("store")
	requireNoError(t, err)
	segments := map[string][]byte{}
	for _, name := range names {
		if file, err := fs.Open(fs.PathJoin("store", name)); err == nil {
			if strings.HasSuffix(name, ".segment") {
				segments[fs.PathJoin("store", name)], err = io.ReadAll(file)
			}
			requireNoError(t, errors.Join(err, file.Close()))
		}
	}
	return segments
}

func verifyStore(ctx context.Context, options Options) error {
	store, err := Open("store", options)
	if err != nil {
		return err
	}
	defer store.Close()
	view, err := store.OpenView()
	if err != nil {
		return err
	}
	return view.Verify(ctx)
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
			if err := verifyStore(t.Context(), Options{FS: fs}); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%s segment %s: error is %v, expected %v", name, path, err, ErrCorrupt)
			}
		}
	}
}

func TestMissingManifestIsCorruption(t *testing.T) {
	options := newSmallOptions()
	requireNoError(t, loadStore(t, options, newGenerator(5).DrawModel(300)).Close())
	requireNoError(t, options.FS.Remove("store/checkpoint"))
	requireErrorIs(t, verifyStore(t.Context(), options), ErrCorrupt)
}

func TestCheckpointReportsDamageThatNoQueryRead(t *testing.T) {
	options := newSmallOptions()
	store := loadStore(t, options, newGenerator(5).DrawModel(300))
	file, err := options.FS.OpenReadWrite("store/000000.segment", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20)
	requireNoError(t, errors.Join(err, file.Close()))
	requireErrorIs(t, store.Purge(t.Context()), ErrCorrupt)
	if !store.NeedsCheckpoint() {
		t.Error("NeedsCheckpoint is false, expected true after the cleaner found damage")
	}
	requireErrorIs(t, store.Checkpoint(store.Latest(), nil), ErrCorrupt)
}

// TestWrongRecordIsCorruption points a link to records with valid checksums.
func TestWrongRecordIsCorruption(t *testing.T) {
	key := []byte("key")
	var wrong pageEncoder
	wrong.startRecord(storetest.GetTreeName(0), leafHeight, wholeRecord)
	wrong.appendEntry(key, trie.NewValue([]byte("wrong")))
	for _, flags := range []link{0, deltaFlag} {
		for _, content := range [][]byte{wrong.Bytes, {9}} {
			store := loadStore(t, newSmallOptions(), model{{string(key): trie.NewValue([]byte("right"))}})
			location, err := store.leafStream.Append(content, 0)
			requireNoError(t, err)
			tree := store.Latest().Tree(storetest.GetTreeName(0))
			tree.top.initializeChild(0, newDiskLink(location)|flags)
			_, _, err = tree.Get(key)
			requireErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestUseAfterClose(t *testing.T) {
	store := loadStore(t, newSmallOptions(), newGenerator(6).DrawModel(100))
	closedView, openedView := openView(t, store), openView(t, store)
	requireNoError(t, closedView.Close())
	requireErrorIs(t, closedView.Verify(t.Context()), ErrClosed)
	requireNoError(t, store.Close())
	_, err := store.OpenView()
	for _, err := range []error{err, openedView.Verify(t.Context()), store.Preload(t.Context()), store.Purge(t.Context()), store.Checkpoint(store.Latest(), nil)} {
		requireErrorIs(t, err, ErrClosed)
	}
	requireNoError(t, openedView.Close())
}

func TestInvalidBatchChangesNothing(t *testing.T) {
	expected := model{{"abc": nil, "abd": nil, "x": nil}}
	store := loadStore(t, Options{FS: vfs.NewMem(), EngineLimits: pageLimits{1, 1, 4}}, expected)
	put := func(tree string, kind trie.Kind, value trie.Value, keys ...string) *Batch {
		batch := store.NewBatch()
		for _, key := range keys {
			batch.Tree(tree, kind).Put([]byte(key), value)
		}
		return batch
	}
	stale := put("plain", trie.Plain, nil, "y")
	_, err := store.NewBatch().Commit()
	requireNoError(t, err)
	for name, batch := range map[string]*Batch{
		"stale batch":         stale,
		"prefix of a key":     put("plain", trie.Plain, nil, "ab"),
		"extension of a key":  put("plain", trie.Plain, nil, "abcd"),
		"prefix in the batch": put("plain", trie.Plain, nil, "q", "qr"),
		"empty key":           put("plain", trie.Plain, nil, ""),
		"long key":            put("plain", trie.Plain, nil, strings.Repeat("k", trie.MaxKeyBytes+1)),
		"long part":           put("plain", trie.Plain, trie.NewValue(make([]byte, trie.MaxPartBytes+1)), "y"),
		"other kind":          put("plain", trie.Counted, nil, "y"),
		"invalid name":        put("a\x00", trie.Plain, nil, "y"),
	} {
		if _, err := batch.Commit(); err == nil {
			t.Errorf("%s: Commit succeeded, expected an error", name)
		}
	}
	newGenerator(0).checkSnapshot(t, store.Latest(), expected)
}

// TestLongestKeys fills inner pages with ids of every size class, in a tree that is one long path.
func TestLongestKeys(t *testing.T) {
	store, expected := openStore(t, Options{FS: vfs.NewMem(), EngineLimits: pageLimits{1, 1, maxChildCount}}), storetest.NewModel()
	batch := store.NewBatch()
	for length := 1; length <= trie.MaxKeyBytes; length++ {
		key := append(bytes.Repeat([]byte{9}, length-1), 0x55)
		expected[2][string(key)] = nil
		batch.Tree(storetest.GetTreeName(2), trie.Summed).Put(key, nil)
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, nil))
	requireNoError(t, store.evictPages(t.Context(), 0))
	newGenerator(0).checkWritable(t, store, expected)
}

func TestPurge(t *testing.T) {
	g, options := newGenerator(7), newSmallOptions()
	secret := make([]byte, 40)
	for index := range secret {
		secret[index] = byte(g.Uint32())
	}
	expected := g.DrawModel(300)
	expected[0]["deleted\x55"], expected[0]["replaced\x55"] = trie.NewValue(secret), trie.NewValue(secret)
	store := loadStore(t, options, expected)
	view := openView(t, store)
	batch := store.NewBatch()
	batch.Tree("plain", trie.Plain).Delete([]byte("deleted\x55"))
	batch.Tree("plain", trie.Plain).Put([]byte("replaced\x55"), nil)
	delete(expected[0], "deleted\x55")
	expected[0]["replaced\x55"] = nil
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireErrorIs(t, store.Purge(ctx, "plain"), context.DeadlineExceeded)
	requireNoError(t, view.Close())

	isOnDisk := func() (found bool) {
		for _, content := range readSegments(t, options.FS) {
			found = found || bytes.Contains(content, secret)
		}
		return found
	}
	if !isOnDisk() {
		t.Fatal("value is in no segment before the purge, expected it in one")
	}
	requireNoError(t, store.Purge(t.Context(), "plain"))
	g.checkWritable(t, store, expected)
	requireNoError(t, store.Close())
	if isOnDisk() {
		t.Fatal("value is in a segment after the purge, expected it in none")
	}
}

func getNumberKey(number int) []byte { return fmt.Appendf(nil, "%06d", number) }

// saveNumberKeys commits and saves about 400 KB of pages.
func saveNumberKeys(t *testing.T, store *Store) {
	t.Helper()
	batch := store.NewBatch()
	for number := range 20000 {
		batch.Tree("plain", trie.Plain).Put(getNumberKey(number), nil)
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, nil))
}

func TestCacheLimit(t *testing.T) {
	const cacheBytes = 100 << 10
	store := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: cacheBytes})
	saveNumberKeys(t, store)
	for deadline := time.Now().Add(20 * time.Second); store.GetStatistics().ResidentBytes > cacheBytes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("statistics are %+v, expected at most %d resident bytes", store.GetStatistics(), cacheBytes)
		}
	}
}

func TestEvictionKeepsUsedAndInnerPages(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	saveNumberKeys(t, store)
	before := store.GetStatistics()
	requireNoError(t, store.evictPages(t.Context(), before.ResidentBytes*9/10))
	usedKey := getNumberKey(19999)
	for targetBytes := before.ResidentBytes * 8 / 10; targetBytes > before.ResidentBytes/4; targetBytes -= before.ResidentBytes / 10 {
		requireNoError(t, store.Latest().Tree("plain").Prefetch([][]byte{usedKey}))
		requireNoError(t, store.evictPages(t.Context(), targetBytes))
		if actual := store.GetStatistics(); actual.ResidentBytes > targetBytes || actual.ResidentBytes < targetBytes*9/10 || actual.PageLoadCount != 0 || actual.InnerBytes != before.InnerBytes {
			t.Fatalf("statistics are %+v, expected about %d resident bytes that include the used page and %d of inner pages", actual, targetBytes, before.InnerBytes)
		}
	}
}

func TestPageOutstaysThoseThatAreLargerOrUsedLess(t *testing.T) {
	countIdleRevolutions := func(byteCount uint32, usedCount int) (count int) {
		p := page{allocatedBytes: byteCount}
		for range usedCount {
			p.markUsed()
			p.ageUsage(false)
		}
		for !p.ageUsage(false) {
			count++
		}
		return count
	}
	once, twice, smaller := countIdleRevolutions(3000, 1), countIdleRevolutions(3000, 2), countIdleRevolutions(1000, 2)
	if twice <= 2*once || smaller <= twice {
		t.Errorf("a page stays %d revolutions after one use and %d after two, and a smaller one %d, expected a steep increase", once, twice, smaller)
	}
}

func TestProofSizeLimit(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	saveNumberKeys(t, store)
	prover := Prover{MaxProofBytes: 1000}
	prover.Reset(store.Latest())
	_, err := prover.Scan(nil, "plain", trie.Range{}, false, 20000, trie.AllParts)
	requireNoError(t, err)
	proof, err := prover.AppendProof(nil)
	if requireErrorIs(t, err, ErrProofTooLarge); len(proof) > 5000 {
		t.Fatalf("prover wrote %d bytes, expected only pruned nodes after the first 1000", len(proof))
	}
}
