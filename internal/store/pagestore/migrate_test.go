package pagestore

import (
	"encoding/hex"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/formatv1"
)

// copyFormat1 returns a store that cc41a0b wrote in six checkpoints, so that its pages have merge
// operands. Its metadata is its root in hexadecimal.
func copyFormat1(t *testing.T) *vfs.MemFS {
	t.Helper()
	memory := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, memory, "../nodestore/testdata/cc41a0b", "store", vfs.CloneSync)
	requireNoError(t, err)
	root, err := memory.OpenDir("")
	requireNoError(t, err)
	requireNoError(t, errors.Join(root.Sync(), root.Close()))
	return memory
}

func requireMigrated(t *testing.T, disk vfs.FS) {
	t.Helper()
	store := openStore(t, Options{FS: disk})
	if root := store.Latest().Root(); len(store.Latest().ListTrees()) != 3 || hex.EncodeToString(root[:]) != string(store.Metadata()) {
		t.Fatalf("store has root %x and trees %v, expected %s and 3", root, store.Latest().ListTrees(), store.Metadata())
	}
	checkDisk(t, store)
	if names, err := formatv1.ListFiles(disk, "store"); err != nil || len(names) > 0 {
		t.Fatalf("files of format 1 are %v (%v), expected none", names, err)
	}
}

// TestCrashDuringMigration copies the disk before each write.
func TestCrashDuringMigration(t *testing.T) {
	memory, crashes := copyFormat1(t), newGenerator(1)
	var mutex sync.Mutex
	var disks []vfs.FS
	store, err := Open("store", Options{SegmentBytes: 16 << 10, FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			disks = append(disks, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashes.IntN(3), RNG: crashes.Rand}))
		}
		return nil
	}))})
	requireNoError(t, err)
	requireNoError(t, store.Close())
	if len(disks) < 20 {
		t.Fatalf("migration made %d writes, expected at least 20", len(disks))
	}
	for _, disk := range append(disks, memory) {
		requireMigrated(t, disk)
	}
}

func TestMigrationOnAFullDiskKeepsTheOldStore(t *testing.T) {
	memory := copyFormat1(t)
	var writeCount atomic.Int64
	_, err := Open("store", Options{SegmentBytes: 16 << 10, FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && writeCount.Add(1) > 1 {
			return syscall.ENOSPC
		}
		return nil
	}))})
	requireErrorIs(t, err, ErrDiskFull)
	if segments := readSegments(t, memory); len(segments) > 0 {
		t.Errorf("%d segments remain, expected none", len(segments))
	}
	requireMigrated(t, memory)
}

func TestDamagedFormat1IsCorruption(t *testing.T) {
	memory := copyFormat1(t)
	names, err := memory.List("store")
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := memory.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 10)
			requireNoError(t, errors.Join(err, file.Close()))
		}
	}
	requireErrorIs(t, verifyStore(t.Context(), Options{FS: memory}), ErrCorrupt)
}

// Each sync and rename fails in turn, and the next start finishes the migration.
func TestMigrationSurvivesAnyFailedSync(t *testing.T) {
	for failingIndex := int64(1); ; failingIndex++ {
		memory := copyFormat1(t)
		var writeCount atomic.Int64
		store, err := Open("store", Options{SegmentBytes: 16 << 10, FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpRename) && writeCount.Add(1) == failingIndex {
				return syscall.EIO
			}
			return nil
		}))})
		if err == nil {
			requireNoError(t, store.Close())
		}
		requireMigrated(t, memory)
		if writeCount.Load() < failingIndex {
			return
		}
	}
}

func TestMigrationWaitsForOnLock(t *testing.T) {
	memory := copyFormat1(t)
	_, err := Open("store", Options{FS: memory, OnLock: func() error { return syscall.EIO }})
	requireErrorIs(t, err, syscall.EIO)
	if names, err := formatv1.ListFiles(memory, "store"); err != nil || len(names) == 0 || len(readSegments(t, memory)) > 0 {
		t.Errorf("files of format 1 are %v (%v), expected them and no segment", names, err)
	}
	requireMigrated(t, memory)
}

func TestOpenChangesNothingWhileTheFirstReleaseRuns(t *testing.T) {
	memory := copyFormat1(t)
	running, err := formatv1.Open(memory, "store")
	requireNoError(t, err)
	files, isCalled := memory.String(), false
	_, err = Open("store", Options{FS: memory, OnLock: func() error { isCalled = true; return nil }})
	if err == nil || isCalled || memory.String() != files {
		t.Errorf("Open returned %v, called OnLock (%t) and left\n%sexpected an error, no call and\n%s", err, isCalled, memory, files)
	}
	requireNoError(t, running.Close())
	requireMigrated(t, memory)
}
