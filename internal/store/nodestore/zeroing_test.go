package nodestore

import (
	"bytes"
	"errors"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// newZeroingFixture returns a store whose next purge of secret zeroes a record between live ones. inject precedes each operation on its files.
func newZeroingFixture(t *testing.T, entryCount int, limits Limits, inject func(errorfs.Op) error) (f *documentFixture, secret []byte) {
	f = newDocumentFixture(t, engine.Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(inject)), EngineLimits: limits, SegmentBytes: 256 << 10}, entryCount, true)
	secret = f.getDocument(entryCount / 2)
	f.save(map[int][]byte{entryCount / 2: f.drawDocument()[:documentIDBytes]}) // An eviction keeps so short a delta.
	return f, secret
}

// A view with many partitions takes longer to open than the rest of a checkpoint that has replaced the manifest.
func TestPurgeWaitsForAViewThatOpensDuringItsCheckpoint(t *testing.T) {
	t.Parallel()
	var store atomic.Pointer[Store]
	views := make(chan *View, 1)
	f, secret := newZeroingFixture(t, 20_000, newLimits(2, 1500, 2, 1), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			if purging := store.Swap(nil); purging != nil {
				go func() {
					view, _ := purging.OpenView() // It fails only after Close.
					views <- view
				}()
				time.Sleep(time.Millisecond)
			}
		}
		return nil
	})
	store.Store(f.Store)
	done := make(chan error, 1)
	go func() { done <- f.Purge(t.Context(), newDocumentScope(secret)) }()
	view := <-views
	time.Sleep(100 * time.Millisecond)
	f.save(nil)
	expireHistory(t, f.Store)
	f.erased.dropExpired(f.recycler.firstVersion.Load())
	requireNoError(t, errors.Join(view.Verify(t.Context()), view.Close(), <-done))
	if f.GetStatistics().ZeroedBytes == 0 {
		t.Error("ZeroedBytes is 0, expected the record of one leaf")
	}
}

// The kernel reads a page before it overwrites a part of it, so a bad sector beside a dead record fails each attempt to zero that.
func TestPurgeRemovesASegmentThatItCannotZero(t *testing.T) {
	t.Parallel()
	var badPath atomic.Value
	f, secret := newZeroingFixture(t, 400, newLimits(12, 1500, 4, 8), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Path == badPath.Load() {
			return syscall.EIO
		}
		return nil
	})
	requireNoError(t, f.segments.Seal())
	for name, content := range readFiles(t, f.options.FS) {
		if bytes.Contains(content, secret) {
			badPath.Store(path.Join("store", path.Base(name)))
		}
	}
	requireErrorIs(t, f.Purge(t.Context(), newDocumentScope(secret)), syscall.EIO)
	waitUntilRepaired(t, f.Store)
	if requireNoError(t, f.Purge(t.Context(), newDocumentScope(secret))); isOnDisk(t, f.options.FS, secret) {
		t.Error("the document is in a segment after the second purge, expected it in none")
	}
}

// The cleaner works beside the last phase of a purge, so it may empty and release the segment whose record that is reading.
func TestZeroingKeepsItsSegmentOpen(t *testing.T) {
	t.Parallel()
	var beforeRead atomic.Pointer[func()]
	f, secret := newZeroingFixture(t, 400, newLimits(12, 1500, 4, 8), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			if callback := beforeRead.Swap(nil); callback != nil {
				(*callback)()
			}
		}
		return nil
	})
	f.stopBackground()
	f.workers.Wait()
	requireNoError(t, f.segments.Seal())
	fingerprints, _ := listSearchedFingerprints(newDocumentScope(secret))
	number := nodetrie.FindStub(f.Latest().trees["counted"].getRoot(), getNumberKey(200)).GetLocation().GetSegment()
	records, err := f.segments.FindRecords(number, fingerprints)
	requireNoError(t, err)
	var retainedBytes int64
	removeSegment := func() {
		requireNoError(t, f.cleaner.cleanSegments(t.Context(), f.cleaner.listCandidates()))
		f.save(nil)
		expireHistory(t, f.Store)
		f.cleaner.releaseExpired()
		retainedBytes = f.GetStatistics().DiskBytes
	}
	beforeRead.Store(&removeSegment)
	requireNoError(t, f.zeroRecords(t.Context(), records, f.Latest().version))
	if actual := f.GetStatistics().DiskBytes; actual >= retainedBytes {
		t.Errorf("DiskBytes is %d after zeroRecords, expected less than the %d during its read", actual, retainedBytes)
	}
}

// Between two passes of a purge, a segment with dead records may be released, and its number given to one with live records.
func TestPurgeIgnoresDeadRecordsOfARemovedSegment(t *testing.T) {
	t.Parallel()
	f := newDocumentFixture(t, engine.Options{FS: vfs.NewMem()}, 1, true)
	f.stopBackground()
	f.workers.Wait()
	getLocation := func() segment.Location { return f.Latest().trees["counted"].getRoot().GetStub().GetLocation() }
	requireNoError(t, f.segments.Seal())
	fingerprints, _ := listSearchedFingerprints(newDocumentScope(f.getDocument(0)))
	records, err := f.segments.FindRecords(getLocation().GetSegment(), fingerprints)
	requireNoError(t, err)
	for range 2 {
		requireNoError(t, errors.Join(f.segments.Seal(), f.cleaner.cleanSegments(t.Context(), f.cleaner.listCandidates())))
		f.save(nil)
		expireHistory(t, f.Store)
		f.cleaner.releaseExpired()
	}
	if getLocation() != records[0].Location {
		t.Fatalf("the leaf is at %v after two moves, expected its first location %v", getLocation(), records[0].Location)
	}
	f.save(nil)
	p := purge{store: f.Store, cleaner: &f.cleaner, deadRecords: [][]segment.Record{records}}
	requireNoError(t, errors.Join(p.replaceIndex(t.Context()), f.zeroRecords(t.Context(), records, f.Latest().version)))
	checkScans(t, f.Latest(), f.expected)
}

func TestPurgeErasesBesideALostLeaf(t *testing.T) {
	t.Parallel()
	checkPurgesBesideALostLeaf(t, true, map[string]int{"another segment": 38_000, "another stripe": 12_000})
}

func TestKnownIssueTextInOrBesideALostLeafIsNotErased(t *testing.T) {
	t.Parallel()
	checkPurgesBesideALostLeaf(t, false, map[string]int{"the stripe without parity": 100, "the lost leaf": 0})
}

// checkPurgesBesideALostLeaf destroys the leaf of entry 0 with the parity of its segment, or only with that of its stripe. No peer has
// a copy. Each of secretNumbers is an entry that is purged beside one in another segment.
func checkPurgesBesideALostLeaf(t *testing.T, isErased bool, secretNumbers map[string]int) {
	const entryCount, otherSegmentNumber = 40_000, 39_000
	for name, secretNumber := range secretNumbers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := engine.Options{FS: vfs.NewMem(), SegmentBytes: 3 << 20}
			f := newDocumentFixture(t, options, 0, true)
			for start := 0; start < entryCount; start += 2000 { // In key order, and with one stripe each.
				documents := map[int][]byte{}
				for number := range 2000 {
					documents[start+number] = f.drawDocument()
				}
				f.save(documents)
			}
			secret, other := f.getDocument(secretNumber), f.getDocument(otherSegmentNumber)
			f.save(map[int][]byte{secretNumber: f.drawDocument()[:documentIDBytes], otherSegmentNumber: f.drawDocument()[:documentIDBytes]})
			requireNoError(t, f.segments.Seal())
			getSegment := func(number int) uint32 {
				return nodetrie.FindStub(f.Latest().trees["counted"].getRoot(), getNumberKey(number)).GetLocation().GetSegment()
			}
			if isShared := getSegment(0) == getSegment(secretNumber); isShared != (name != "another segment") {
				t.Fatalf("the lost leaf and the secret share a segment: %v, expected the opposite", isShared)
			}
			segmentPath := damageRecord(t, f.Store, getNumberKey(0))
			content := bytes.Replace(readSegments(t, options.FS)[segmentPath], []byte("parity\x00\x02"), []byte("damaged!"), 2)
			file, err := options.FS.OpenReadWrite(segmentPath, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt(content, 0)
			requireNoError(t, errors.Join(err, file.Close(), f.Scrub(t.Context(), 1<<50)))
			requireErrorIs(t, f.repairer.rewriteDamaged(t.Context()), engine.ErrUnrepaired)

			if err := f.Purge(t.Context(), newDocumentScope(secret, other)); isErased {
				requireNoError(t, err)
			} else {
				requireErrorIs(t, err, engine.ErrCorrupt)
			}
			if isOnDisk(t, options.FS, other) || isOnDisk(t, options.FS, secret) == isErased {
				t.Errorf("the two documents are on disk: %v and %v, expected false and %v", isOnDisk(t, options.FS, other), isOnDisk(t, options.FS, secret), !isErased)
			}
			for _, number := range []int{1000, 12_001, otherSegmentNumber + 1} {
				value, _, err := f.Latest().CopyValue("counted", getNumberKey(number))
				if requireNoError(t, err); !bytes.Equal(value.GetPart(0).Data, f.getDocument(number)) {
					t.Errorf("entry %d has the value %x, expected %x", number, value, f.getDocument(number))
				}
			}
		})
	}
}
