package segment

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// parityFixture is one segment with stripes of one sector, of a full write and of one longer record. Its sectors from firstBad to
// endBad, exclusive, return EIO.
type parityFixture struct {
	*Set
	records          map[Location][]byte
	firstBad, endBad int64
}

func newParityFixture(t *testing.T, newStream func(*Set) *Stream) *parityFixture {
	f, random := &parityFixture{records: map[Location][]byte{}}, rand.NewChaCha8([32]byte{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset >= f.firstBad*alignment && op.Offset < f.endBad*alignment {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	f.Set, err = Open("set", Options{FS: fs, Format: NodeFormat, SegmentBytes: 1 << 30})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, f.Close()) })
	stream := newStream(f.Set)
	for _, lengths := range [][]int{{100}, {alignment - frameHeaderBytes}, {5, 40_000, 3000}, {900_000, 100_000, 200_000}, {writeBytes + 9000}} {
		for _, length := range lengths {
			content := make([]byte, length)
			_, _ = random.Read(content)
			location, err := stream.Append(content, 0)
			requireNoError(t, err)
			f.records[location] = content
		}
		requireNoError(t, f.Commit(nil, nil))
	}
	requireNoError(t, f.Seal())
	return f
}

// restoreWithBadSectors restores the record at location while sectorCount sectors from its sector with this index on are unreadable.
func (f *parityFixture) restoreWithBadSectors(location Location, index, sectorCount int) ([]byte, error) {
	f.firstBad = location.getOffset()/alignment + int64(index)
	f.endBad = f.firstBad + int64(sectorCount)
	(*f.files.Load())[0].unreadableSectors.Clear()
	return f.RestoreRecord(location)
}

func TestParityRestoresAnySectorOfARecord(t *testing.T) {
	f := newParityFixture(t, (*Set).NewParityStream)
	requireNoError(t, f.Scrub(t.Context(), 0, func(int64) error { return nil }))
	if listed, err := f.ListRecords(0); err != nil || len(listed) != len(f.records) {
		t.Fatalf("the footers list %d records with error %v, expected %d", len(listed), err, len(f.records))
	}
	for location, expected := range f.records {
		sectorCount := alignUp(int(location.getOffset()%alignment)+frameHeaderBytes+len(expected)) / alignment
		for index := sectorCount - 1; index >= 0; index -= 1 + index/8 {
			if actual, err := f.restoreWithBadSectors(location, index, 1); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("without sector %d, the record at %v has %d bytes and error %v, expected its %d", index, location, len(actual), err, len(expected))
			}
		}
	}
}

func TestParityRestoresARunOfOneSectorInEachColumn(t *testing.T) {
	f := newParityFixture(t, (*Set).NewParityStream)
	for location, expected := range f.records {
		if len(expected) <= writeBytes {
			continue
		}
		columnCount := countColumns(alignUp(frameHeaderBytes+len(expected)) / alignment)
		if actual, err := f.restoreWithBadSectors(location, 3, columnCount); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("without %d sectors, the record has %d bytes and error %v, expected its %d", columnCount, len(actual), err, len(expected))
		}
		if _, err := f.restoreWithBadSectors(location, 3, columnCount+1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without %d sectors, the error is %v, expected %v", columnCount+1, err, ErrCorrupt)
		}
		return
	}
	t.Fatal("no record exceeds a write, expected one")
}

func TestRecordWithoutParityIsNotRestored(t *testing.T) {
	f := newParityFixture(t, (*Set).NewStream)
	for location := range f.records {
		if _, err := f.restoreWithBadSectors(location, 0, 1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("the record at %v has error %v, expected %v", location, err, ErrCorrupt)
		}
	}
}
