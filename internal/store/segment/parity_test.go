package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// faultyFile reads data. Its bad sectors return EIO, or wrong bytes.
type faultyFile struct {
	data       []byte
	badSectors []int
	isSilent   bool
	readCount  int
}

func (f *faultyFile) readAt(data []byte, offset int64) (int, error) {
	f.readCount++
	count, err := bytes.NewReader(f.data).ReadAt(data, offset)
	for _, sector := range f.badSectors {
		start := sector*alignment - int(offset)
		if start < 0 || start >= count {
			continue
		}
		if !f.isSilent {
			return 0, syscall.EIO
		}
		copy(data[start:], bytes.Repeat([]byte{0xa5}, alignment))
	}
	return count, err
}

// parityFixture is one segment with stripes of one sector, of a few, of a full write and of one longer record.
type parityFixture struct {
	*Set
	t        *testing.T
	records  []Record
	contents map[Location][]byte
	data     []byte
}

func newParityFixture(t *testing.T, fs vfs.FS, newStream func(*Set) *Stream) *parityFixture {
	f, random := &parityFixture{Set: openNodeSet(t, fs, "set", 1<<30), t: t, contents: map[Location][]byte{}}, rand.NewChaCha8([32]byte{})
	stream := newStream(f.Set)
	for _, lengths := range [][]int{{100}, {alignment - frameHeaderBytes}, {5, 40_000, 3000}, {800_000, 100_000, 27_000, 200_000}, {1<<20 + 9000, 10}} {
		for _, length := range lengths {
			content := make([]byte, length)
			_, _ = random.Read(content)
			location, err := stream.Append(content, 0)
			requireNoError(t, err)
			f.contents[location] = content
		}
		requireNoError(t, f.Commit(nil, nil))
	}
	requireNoError(t, errors.Join(f.Seal(), f.Scrub(t.Context(), 0, func(int64) error { return nil })))
	var err error
	if f.records, err = f.ListRecords(0); err != nil || len(f.records) != len(f.contents) {
		t.Fatalf("the footers list %d records with error %v, expected %d", len(f.records), err, len(f.contents))
	}
	f.data = readSegment(t, f.Set, 0)
	return f
}

func (f *parityFixture) getStripe(record Record) stripe {
	layout, isValid := parseStripe(f.data[record.parityOffset:])
	if !isValid {
		f.t.Fatalf("the record at %v has no parity header at offset %d", record.Location, record.parityOffset)
	}
	return layout
}

// restoreWithBadSectors returns an error unless record is restored to its content.
func (f *parityFixture) restoreWithBadSectors(record Record, badSectors []int, isSilent bool) error {
	file := faultyFile{data: f.data, badSectors: badSectors, isSilent: isSilent}
	actual, err := (&restorer{readAt: file.readAt}).restoreRecord(f.t.Context(), record.Location)
	if err == nil && !bytes.Equal(actual, f.contents[record.Location]) {
		f.t.Fatalf("without the sectors %v, the record at %v is restored to other bytes", badSectors, record.Location)
	}
	return err
}

func (r *Record) getFirstSector() int { return int(r.Location.getOffset() / alignment) }

func listSectors(first, count int) (sectors []int) {
	for index := range count {
		sectors = append(sectors, first+index)
	}
	return sectors
}

func TestParityRestoresAnySectorOfARecord(t *testing.T) {
	for _, newStream := range []func(*Set) *Stream{(*Set).NewStream, (*Set).NewIndexStream} {
		f := newParityFixture(t, vfs.NewMem(), newStream)
		for _, record := range f.records {
			for index := int((record.getEnd()-1)/alignment) - record.getFirstSector(); index >= 0; index -= 1 + index/8 {
				requireNoError(t, f.restoreWithBadSectors(record, []int{record.getFirstSector() + index}, index%2 == 0))
			}
		}
	}
}

func TestParityRestoresTenRandomSectorsBesidesEitherHeader(t *testing.T) {
	f, random := newParityFixture(t, vfs.NewMem(), (*Set).NewStream), rand.New(rand.NewPCG(1, 0))
	for _, record := range f.records {
		layout := f.getStripe(record)
		first, header := int(layout.offset/alignment), int(layout.getEnd()/alignment)
		headers := []int{header, header + layout.getCopyOffset()/alignment}
		shardSectors := slices.DeleteFunc(listSectors(first, headers[1]-first), func(sector int) bool { return sector == header })
		for round := range 8 {
			random.Shuffle(len(shardSectors), func(a, b int) { shardSectors[a], shardSectors[b] = shardSectors[b], shardSectors[a] })
			badSectors := append([]int{record.getFirstSector(), headers[round%2]}, shardSectors[:min(10, layout.sectorCount)-1]...)
			requireNoError(t, f.restoreWithBadSectors(record, badSectors, round/2%2 == 0))
		}
		if err := f.restoreWithBadSectors(record, append(headers, record.getFirstSector()), true); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without both headers, the record at %v has error %v, expected %v", record.Location, err, ErrCorrupt)
		}
	}
}

func TestParityOfTheIndexRestoresARunOfAnEighth(t *testing.T) {
	f := newParityFixture(t, vfs.NewMem(), (*Set).NewIndexStream)
	for _, record := range f.records {
		layout := f.getStripe(record)
		if layout.sectorCount < 200 {
			continue
		}
		first := int(layout.offset / alignment)
		requireNoError(t, f.restoreWithBadSectors(record, listSectors(first+3, divideRoundingUp(layout.sectorCount, 8)), true))
		requireNoError(t, f.restoreWithBadSectors(record, listSectors(first+3, divideRoundingUp(layout.sectorCount, 8)), false))
		if err := f.restoreWithBadSectors(record, listSectors(first, layout.parityCount*layout.shardBytes/alignment+1), true); !errors.Is(err, ErrCorrupt) {
			t.Errorf("with one shard too many lost, the record at %v has error %v, expected %v", record.Location, err, ErrCorrupt)
		}
	}
}

func TestRestorerRepeatsNoFailure(t *testing.T) {
	f := newParityFixture(t, vfs.NewMem(), (*Set).NewStream)
	location, first := f.records[5].Location, f.records[5].getFirstSector()
	for name, file := range map[string]*faultyFile{
		"too much damage": {data: f.data, badSectors: listSectors(first, 11), isSilent: true},
		"no parity":       {data: bytes.ReplaceAll(f.data, []byte(parityMarker), []byte("no match"))},
		"unreadable disk": {data: f.data, badSectors: listSectors(0, len(f.data)/alignment)},
	} {
		r := restorer{readAt: file.readAt}
		for _, maxReadCount := range []int{40, 0} {
			file.readCount = 0
			if _, err := r.restoreRecord(t.Context(), location); !errors.Is(err, ErrCorrupt) || file.readCount > maxReadCount {
				t.Errorf("%s: error is %v after %d reads, expected %v after at most %d", name, err, file.readCount, ErrCorrupt, maxReadCount)
			}
		}
	}
}

func TestRestorationSucceedsAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFailing := false
		f := newParityFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFailing && op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		})), (*Set).NewStream)
		isFailing = true
		if _, err := f.RestoreRecord(t.Context(), f.records[0].Location); !errors.Is(err, ErrCorrupt) {
			t.Errorf("error is %v during the outage, expected %v", err, ErrCorrupt)
		}
		isFailing = false
		time.Sleep(damageRetention + time.Second)
		_, err := f.RestoreRecord(t.Context(), f.records[0].Location)
		requireNoError(t, err)
	})
}

// requireFreshParity fails unless the parity of each stripe is a function of its present data, and so has nothing of an erased record.
func requireFreshParity(t *testing.T, set *Set, number uint32) {
	t.Helper()
	data := readSegment(t, set, number)
	records, err := set.ListRecords(number)
	requireNoError(t, err)
	for _, record := range slices.CompactFunc(records, func(a, b Record) bool { return a.parityOffset == b.parityOffset }) {
		layout, _ := parseStripe(data[record.parityOffset:])
		if !bytes.HasPrefix(data[layout.offset:], layout.appendParity(slices.Clone(data[layout.offset:record.parityOffset]))) {
			t.Fatalf("the parity at offset %d of segment %d is not that of its stripe", record.parityOffset, number)
		}
	}
}

func TestZeroingReplacesTheParityAndReadsOnlyWhatChanges(t *testing.T) {
	for index := range 11 {
		f := newParityFixture(t, vfs.NewMem(), (*Set).NewStream)
		readCount := f.GetStatistics().ReadCount
		requireNoError(t, f.ZeroRecords(f.records[index:][:1]))
		if readCount = f.GetStatistics().ReadCount - readCount; readCount != 3 {
			t.Errorf("zeroing record %d took %d reads, expected 3: a header, its frame and the record", index, readCount)
		}
		requireFreshParity(t, f.Set, 0)
		f.data = readSegment(t, f.Set, 0)
		for otherIndex, record := range f.records {
			if err := f.restoreWithBadSectors(record, []int{record.getFirstSector()}, true); (err != nil) != (otherIndex == index) {
				t.Errorf("after zeroing record %d, record %d has error %v, expected one only for the former", index, otherIndex, err)
			}
		}
	}
}

// Records 2 to 4 share a stripe, and 2 and 3 its first sector.
func TestZeroingKeepsDamageRestorable(t *testing.T) {
	for _, isInSharedSector := range []bool{false, true} {
		f := newParityFixture(t, vfs.NewMem(), (*Set).NewStream)
		damaged, offset := f.records[3], f.records[3].getEnd()-1
		if isInSharedSector {
			offset = damaged.Location.getOffset() + 100
		}
		_, err := damaged.file.WriteAt([]byte{^f.data[offset]}, offset)
		requireNoError(t, err)
		if err := f.ZeroRecords(f.records[2:3]); errors.Is(err, ErrCorrupt) != isInSharedSector || err != nil && !isInSharedSector {
			t.Errorf("with isInSharedSector %t, the error is %v, expected %v only in a shared sector", isInSharedSector, err, ErrCorrupt)
		}
		f.data = readSegment(t, f.Set, 0)
		requireNoError(t, f.restoreWithBadSectors(damaged, nil, true))
	}
}

// The library chooses the matrix, and stored segments depend on it.
func TestParityFormatIsStable(t *testing.T) {
	data := make([]byte, writeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	layout := newStripe(alignment, writeBytes/alignment, leafShardsPerParity)
	const expected = "85868e86c43f535b57456fc3438f881b3b2099fa7114413ffd4cfd8b4127a4bd"
	if actual := fmt.Sprintf("%x", sha256.Sum256(layout.appendParity(data)[writeBytes:])); actual != expected {
		t.Errorf("the parity frame has hash %s, expected %s", actual, expected)
	}
}

func BenchmarkAppendParity(b *testing.B) {
	for _, shardsPerParity := range []int{leafShardsPerParity, indexShardsPerParity} {
		b.Run(fmt.Sprint(shardsPerParity), func(b *testing.B) {
			layout := newStripe(0, getMaxDataCount(shardsPerParity), shardsPerParity)
			data := allocateAligned(bufferBytes)[:layout.getEnd()]
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			b.SetBytes(layout.getEnd())
			for b.Loop() {
				layout.appendParity(data)
			}
		})
	}
}
