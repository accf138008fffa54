package nodestore

import (
	"encoding/hex"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/pagestore"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// createPageStore returns a disk with a page store that has deltas and dead records, and its content.
func createPageStore(t *testing.T, g generator) (*vfs.MemFS, storetest.Model) {
	t.Helper()
	disk, expected := vfs.NewCrashableMem(), storetest.NewModel()
	store, err := pagestore.Open("store", engine.Options{FS: disk, SegmentBytes: 16 << 10})
	requireNoError(t, err)
	for range 12 {
		batch := store.NewBatch()
		g.ApplyChanges(t, expected, func(name string, kind trie.Kind) storetest.BatchTree { return batch.Tree(name, kind) })
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		requireNoError(t, store.Checkpoint(snapshot, []byte("pages")))
	}
	requireNoError(t, store.Close())
	return disk, expected
}

func (g generator) checkMigrated(t *testing.T, disk vfs.FS, expected storetest.Model) {
	t.Helper()
	store := openStore(t, engine.Options{FS: disk})
	if g.checkSnapshot(t, store.Latest(), expected); string(store.Metadata()) != "pages" {
		t.Fatalf("metadata is %q, expected \"pages\"", store.Metadata())
	}
	checkDisk(t, store)
	// A segment of the page store has no footer.
	for _, info := range store.segments.ListSealed() {
		_, err := store.segments.ListRecords(info.Number)
		requireNoError(t, err)
	}
	requireNoError(t, store.Close())
	_, err := pagestore.Open("store", engine.Options{FS: disk})
	requireErrorIs(t, err, engine.ErrUnknownVersion)
}

// TestMigrationSurvivesAnyFault fails each write of a migration in turn, and takes the disk as a power loss before it would leave it.
func TestMigrationSurvivesAnyFault(t *testing.T) {
	g := newGenerator(1)
	original, expected := createPageStore(t, g)
	for failingIndex := int64(1); ; failingIndex++ {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		var crashed vfs.FS
		var writeCount atomic.Int64
		store, err := Open("store", engine.Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || writeCount.Add(1) != failingIndex {
				return nil
			}
			crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * g.IntN(3), RNG: g.Rand})
			return syscall.ENOSPC
		}))})
		if err == nil {
			requireNoError(t, store.Close())
		} else if errors.Is(err, engine.ErrCorrupt) || errors.Is(err, engine.ErrUnknownVersion) {
			t.Fatalf("write %d: error is %v, expected one after which the store is opened again", failingIndex, err)
		}
		if g.checkMigrated(t, disk, expected); crashed == nil {
			if failingIndex < 20 {
				t.Fatalf("the migration made %d writes, expected at least 20", failingIndex-1)
			}
			return
		}
		g.checkMigrated(t, crashed, expected)
	}
}

func TestMigrationWaitsForOnLock(t *testing.T) {
	disk, _ := createPageStore(t, newGenerator(1))
	_, err := Open("store", engine.Options{FS: disk, OnLock: func() error { return syscall.EIO }})
	requireErrorIs(t, err, syscall.EIO)
	old, err := pagestore.Open("store", engine.Options{FS: disk})
	requireNoError(t, err)
	requireNoError(t, old.Close())
}

func TestMigrationFromFormat1(t *testing.T) {
	disk := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, disk, "../pagestore/testdata/format-1", "store")
	requireNoError(t, err)
	store := openStore(t, engine.Options{FS: disk})
	if root := store.Latest().Root(); len(store.Latest().ListTrees()) != 3 || hex.EncodeToString(root[:]) != string(store.Metadata()) {
		t.Fatalf("store has root %x and trees %v, expected %s and 3", root, store.Latest().ListTrees(), store.Metadata())
	}
	checkDisk(t, store)
}

func TestLaterFormatIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	later, err := segment.Open("store", segment.Options{FS: disk, Format: segment.NodeFormat + 1})
	requireNoError(t, err)
	requireNoError(t, later.Close())
	_, err = Open("store", engine.Options{FS: disk})
	requireErrorIs(t, err, engine.ErrUnknownVersion)
}
