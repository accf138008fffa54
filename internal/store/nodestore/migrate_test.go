package nodestore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/formatv1"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// runReleases runs test for the store in testdata that each release has written, in several checkpoints. That of cc41a0b has merge
// operands. The others have inner pages, buckets, deltas and dead records. The metadata of each is its root in hexadecimal.
func runReleases(t *testing.T, test func(t *testing.T, release string)) {
	for _, release := range []string{"cc41a0b", "bbfbd88", "57db603"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func copyRelease(t *testing.T, release string) *vfs.MemFS {
	t.Helper()
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, disk, "testdata/"+release, "store", vfs.CloneSync)
	requireNoError(t, err)
	root, err := disk.OpenDir("")
	requireNoError(t, err)
	requireNoError(t, errors.Join(root.Sync(), root.Close()))
	return disk
}

// readStoreFiles returns the content of each file that is not empty, so it omits the locks.
func readStoreFiles(t *testing.T, disk vfs.FS) map[string][]byte {
	t.Helper()
	names, err := disk.List("store")
	requireNoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		file, err := disk.Open("store/" + name)
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		if requireNoError(t, errors.Join(err, file.Close())); len(content) > 0 {
			files[name] = content
		}
	}
	return files
}

// requireSameFiles ignores the empty manifest that Open gives to a store of format 1.
func requireSameFiles(t *testing.T, disk vfs.FS, expected map[string][]byte) {
	t.Helper()
	actual := readStoreFiles(t, disk)
	if expected[segment.ManifestName] == nil {
		delete(actual, segment.ManifestName)
	}
	if !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("files are %v, expected the unchanged %v", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

func checkMigrated(t *testing.T, disk vfs.FS) {
	t.Helper()
	store := openStore(t, engine.Options{FS: disk})
	if root := store.Latest().Root(); len(store.Latest().ListTrees()) != 3 || hex.EncodeToString(root[:]) != string(store.Metadata()) {
		t.Fatalf("store has root %x and trees %v, expected %s and 3", root, store.Latest().ListTrees(), store.Metadata())
	}
	checkDisk(t, store)
	var segmentBytes int64
	for _, info := range store.segments.ListSealed() {
		_, err := store.segments.ListRecords(info.Number) // A segment of format 2 has no footer.
		requireNoError(t, err)
		segmentBytes += info.ByteCount
	}
	if names, err := formatv1.ListFiles(disk, "store"); err != nil || len(names) > 0 || store.GetStatistics().DiskBytes != segmentBytes {
		t.Fatalf("files of format 1 are %v (%v) and DiskBytes is %d, expected none and %d", names, err, store.GetStatistics().DiskBytes, segmentBytes)
	}
	requireNoError(t, store.Close())
	_, err := segment.Open("store", segment.Options{FS: disk, Format: segment.PageFormat})
	requireErrorIs(t, err, engine.ErrUnknownVersion)
}

func TestMigrationKeepsTheRoot(t *testing.T) {
	runReleases(t, func(t *testing.T, release string) {
		for _, chunkBytes := range []uint64{1, 2000, 0} {
			options := newSmallOptions()
			options.FS = copyRelease(t, release)
			options.ChunkBytes = chunkBytes
			requireNoError(t, openStore(t, options).Close())
			checkMigrated(t, options.FS)
		}
	})
}

// TestMigrationSurvivesAnyFault fails each write of a migration in turn, and takes the disk as a power loss before it would leave it.
func TestMigrationSurvivesAnyFault(t *testing.T) {
	runReleases(t, func(t *testing.T, release string) {
		g := newGenerator(1)
		for failingIndex := int64(1); ; failingIndex++ {
			disk := copyRelease(t, release)
			var crashed vfs.FS
			var writeCount atomic.Int64
			store, err := Open("store", engine.Options{SegmentBytes: 16 << 10, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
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
			if checkMigrated(t, disk); crashed == nil {
				if failingIndex < 20 {
					t.Fatalf("the migration made %d writes, expected at least 20", failingIndex-1)
				}
				return
			}
			checkMigrated(t, crashed)
		}
	})
}

func TestMigrationOnAFullDiskKeepsOnlyTheOldStore(t *testing.T) {
	runReleases(t, func(t *testing.T, release string) {
		disk := copyRelease(t, release)
		files := readStoreFiles(t, disk)
		var writeCount atomic.Int64
		_, err := Open("store", engine.Options{SegmentBytes: 4 << 10, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && writeCount.Add(1) > 1 {
				return syscall.ENOSPC
			}
			return nil
		}))})
		requireErrorIs(t, err, engine.ErrDiskFull)
		requireSameFiles(t, disk, files)
		checkMigrated(t, disk)
	})
}

// TestMigrationOfADamagedStoreDeletesNothing changes one byte at a time. One in a dead record does not matter.
func TestMigrationOfADamagedStoreDeletesNothing(t *testing.T) {
	runReleases(t, func(t *testing.T, release string) {
		failureCount := 0
		for name, content := range readStoreFiles(t, copyRelease(t, release)) {
			for offset := 10; offset < len(content) && (segment.IsFileName(name) || strings.HasSuffix(name, ".sst")); offset += 1500 {
				disk := copyRelease(t, release)
				file, err := disk.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
				requireNoError(t, errors.Join(err, file.Close()))
				files := readStoreFiles(t, disk)
				if store, err := Open("store", engine.Options{FS: disk}); err == nil {
					requireNoError(t, store.Close())
					checkMigrated(t, disk)
				} else {
					requireErrorIs(t, err, engine.ErrCorrupt)
					requireSameFiles(t, disk, files)
					failureCount++
				}
			}
		}
		if failureCount < 5 {
			t.Errorf("%d migrations failed, expected at least 5", failureCount)
		}
	})
}

// TestMigrationComparesTheRoot gives a tree another hash under a valid checksum.
func TestMigrationComparesTheRoot(t *testing.T) {
	disk := copyRelease(t, "57db603")
	segments, err := segment.Open("store", segment.Options{FS: disk, Format: segment.PageFormat})
	requireNoError(t, err)
	data := segments.GetState()
	state, err := formatv1.DecodeState(data)
	requireNoError(t, err)
	item := state.Trees[0].RootItem
	item[len(item)/2] ^= 1
	requireNoError(t, errors.Join(segments.Commit(data, nil), segments.Close()))
	files := readStoreFiles(t, disk)
	if _, err = Open("store", engine.Options{FS: disk}); !errors.Is(err, engine.ErrCorrupt) || !strings.Contains(err.Error(), "state has root") {
		t.Errorf("error is %v, expected ErrCorrupt for the root", err)
	}
	requireSameFiles(t, disk, files)
}

func TestMigrationWaitsForOnLock(t *testing.T) {
	runReleases(t, func(t *testing.T, release string) {
		disk := copyRelease(t, release)
		files := readStoreFiles(t, disk)
		_, err := Open("store", engine.Options{FS: disk, OnLock: func() error { return syscall.EIO }})
		requireErrorIs(t, err, syscall.EIO)
		requireSameFiles(t, disk, files)
	})
}

func TestOpenChangesNothingWhileTheFirstReleaseRuns(t *testing.T) {
	disk := copyRelease(t, "cc41a0b")
	running, err := formatv1.Open(disk, "store")
	requireNoError(t, err)
	files, isCalled := disk.String(), false
	_, err = Open("store", engine.Options{FS: disk, OnLock: func() error { isCalled = true; return nil }})
	if err == nil || isCalled || disk.String() != files {
		t.Errorf("Open returned %v, called OnLock (%t) and left\n%sexpected an error, no call and\n%s", err, isCalled, disk, files)
	}
	requireNoError(t, running.Close())
	checkMigrated(t, disk)
}

func TestLaterFormatIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	later, err := segment.Open("store", segment.Options{FS: disk, Format: segment.NodeFormat + 1})
	requireNoError(t, err)
	requireNoError(t, later.Close())
	_, err = Open("store", engine.Options{FS: disk})
	requireErrorIs(t, err, engine.ErrUnknownVersion)
}
