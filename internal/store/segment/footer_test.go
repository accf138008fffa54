package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"
)

// footerModel is a set in NodeFormat, with the records that it should have.
type footerModel struct {
	*Set
	t            *testing.T
	random       *rand.Rand
	contents     map[Location][]byte
	fingerprints map[Location][]Fingerprint
}

func openNodeSet(t testing.TB, fileSystem vfs.FS, directory string, segmentBytes int64) *Set {
	t.Helper()
	set, err := Open(directory, Options{FS: fileSystem, Format: NodeFormat, SegmentBytes: segmentBytes})
	requireNoError(t, err)
	t.Cleanup(func() { set.Close() })
	return set
}

func newFooterModel(t *testing.T, set *Set, seed uint64) *footerModel {
	return &footerModel{set, t, rand.New(rand.NewPCG(seed, 0)), map[Location][]byte{}, map[Location][]Fingerprint{}}
}

// copyFor returns a copy of the expected records, for another set.
func (m *footerModel) copyFor(set *Set) *footerModel {
	return &footerModel{set, m.t, m.random, maps.Clone(m.contents), maps.Clone(m.fingerprints)}
}

// drawFingerprint draws from few values, which include the least and the greatest.
func (m *footerModel) drawFingerprint() Fingerprint {
	if m.random.IntN(20) == 0 {
		return -Fingerprint(m.random.IntN(2))
	}
	return Fingerprint(m.random.Uint32N(1<<16) * 0x10001)
}

// appendRecord appends a record whose content repeats a text that no other record has.
func (m *footerModel) appendRecord(stream *Stream, repeatCount, fingerprintCount int) error {
	content := bytes.Repeat(fmt.Appendf(nil, "<%016x>", m.random.Uint64()), repeatCount)
	fingerprints := make([]Fingerprint, fingerprintCount)
	for index := range fingerprints {
		fingerprints[index] = m.drawFingerprint()
	}
	location, err := stream.AppendRecord(content, 1, fingerprints)
	if err == nil {
		m.contents[location] = content
		m.fingerprints[location] = fingerprints
	}
	return err
}

func (m *footerModel) appendRandomRecord(stream *Stream) error {
	return m.appendRecord(stream, 1+m.random.IntN([]int{3, 200, 2000}[m.random.IntN(3)]), m.random.IntN([]int{1, 5, 300}[m.random.IntN(3)]))
}

func listLocations(records []Record) (locations []Location) {
	for _, record := range records {
		locations = append(locations, record.Location)
	}
	return locations
}

// listMatches returns the locations that FindRecords should return.
func (m *footerModel) listMatches(number uint32, query []Fingerprint) (matches []Location) {
	for _, location := range slices.Sorted(maps.Keys(m.fingerprints)) {
		if location.GetSegment() == number && slices.ContainsFunc(m.fingerprints[location], func(f Fingerprint) bool { return slices.Contains(query, f) }) {
			matches = append(matches, location)
		}
	}
	return matches
}

// check compares reads, scans, lists and searches of all segments, which are sealed. A record that is not in contents is zeroed.
func (m *footerModel) check() {
	m.t.Helper()
	requireRecords(m.t, m.Set, m.random, m.contents)
	var listed, scanned []Location
	for _, info := range m.ListSealed() {
		records, err := m.ListRecords(info.Number)
		listed = append(listed, listLocations(records)...)
		requireNoError(m.t, errors.Join(err, m.Scan(info.Number, func(locations []Location, _ [][]byte) error {
			scanned = append(scanned, locations...)
			return nil
		})))
		for _, count := range []int{0, 1, 30} {
			query := make([]Fingerprint, count)
			for index := range query {
				if query[index] = m.drawFingerprint(); len(records) > 0 && index%2 == 0 {
					query[index] = append(m.fingerprints[records[m.random.IntN(len(records))].Location], 0)[0]
				}
			}
			found, err := m.FindRecords(info.Number, query)
			if source, _ := m.findFile(info.Number); source.hasUnlistedBytes && errors.Is(err, ErrMustRemove) {
				continue
			}
			if expected := m.listMatches(info.Number, query); err != nil || !slices.Equal(listLocations(found), expected) {
				m.t.Fatalf("fingerprints %x give %d records of segment %d (%v), expected %d", query, len(found), info.Number, err, len(expected))
			}
		}
	}
	if !slices.Equal(listed, slices.Sorted(maps.Keys(m.fingerprints))) || !slices.Equal(scanned, slices.Sorted(maps.Keys(m.contents))) {
		m.t.Fatalf("footers list %d records and scans %d, expected %d and %d", len(listed), len(scanned), len(m.fingerprints), len(m.contents))
	}
}

func readSegment(t *testing.T, set *Set, number uint32) []byte {
	handle, err := set.fs.Open(set.getPath(number))
	requireNoError(t, err)
	data, err := io.ReadAll(handle)
	requireNoError(t, errors.Join(err, handle.Close()))
	return data
}

// requireErased fails if the text of one of records is in its file, and removes them from the expected contents.
func (m *footerModel) requireErased(records []Record) {
	requireFreshParity(m.t, m.Set, records[0].Location.GetSegment())
	data := readSegment(m.t, m.Set, records[0].Location.GetSegment())
	for _, record := range records {
		if bytes.Contains(data, m.contents[record.Location][:18]) {
			m.t.Fatalf("the file still has the text of the record at %v", record.Location)
		}
		if _, err := new(Reader).Read(m.Set, []Location{record.Location}); !errors.Is(err, ErrCorrupt) {
			m.t.Fatalf("a read of the zeroed record at %v has error %v, expected %v", record.Location, err, ErrCorrupt)
		}
		delete(m.contents, record.Location)
	}
}

func (m *footerModel) selectRandomRecords(number uint32) []Record {
	records, err := m.ListRecords(number)
	requireNoError(m.t, err)
	return append(records[:1:1], slices.DeleteFunc(records[1:], func(Record) bool { return m.random.IntN(3) > 0 })...)
}

func TestFootersListFindAndZeroRecords(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"memory": vfs.NewMem(), "operating system": vfs.Default} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			m := newFooterModel(t, openNodeSet(t, fileSystem, directory, 3*writeBytes), 1)
			streams := []*Stream{m.NewStream(), m.NewStream()}
			for step := range 2000 {
				requireNoError(t, m.appendRandomRecord(streams[m.random.IntN(2)]))
				if step == 1500 {
					requireNoError(t, m.appendRecord(streams[0], writeBytes/9, 1))
				}
				if step < 500 && m.random.IntN(50) == 0 {
					requireNoError(t, errors.Join(m.Commit(nil, nil), m.Commit(nil, nil)))
				}
			}
			requireNoError(t, errors.Join(m.Commit(nil, nil), m.Close()))
			m.Set = openNodeSet(t, fileSystem, directory, 0)
			m.check()
			for _, info := range m.ListSealed() {
				records := m.selectRandomRecords(info.Number)
				requireNoError(t, errors.Join(m.ZeroRecords(records), m.ZeroRecords(records)))
				m.requireErased(records)
			}
			m.check()
		})
	}
}

func TestManyFingerprintsGiveSeveralFootersThatASearchReadsInPart(t *testing.T) {
	m := newFooterModel(t, openNodeSet(t, vfs.NewMem(), "set", 64<<20), 2)
	stream := m.NewStream()
	for range 300 {
		requireNoError(t, m.appendRecord(stream, 1, maxFooterEntryCount/256))
		if count := len(stream.footer.entries); count > maxFooterEntryCount*257/256 {
			t.Fatalf("the stream holds %d fingerprints, expected about %d at most", count, maxFooterEntryCount)
		}
	}
	if _, err := m.FindRecords(0, nil); err == nil {
		t.Error("an open segment was searched, whose last records have no footer")
	}
	requireNoError(t, m.Seal())
	before := m.GetStatistics().ReadCount
	records, err := m.FindRecords(0, []Fingerprint{1})
	if count := m.GetStatistics().ReadCount - before; err != nil || len(records) > 0 || count != 4 {
		t.Errorf("the search found %d records in %d reads (%v), expected 0 in 2 for each of 2 footers", len(records), count, err)
	}
	m.check()
}

// Records that are appended during a commit can reach the file without a footer.
func TestCommitListsNoRecordWithoutFooter(t *testing.T) {
	memory := vfs.NewMem()
	var onWrite func()
	m := newFooterModel(t, openNodeSet(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := onWrite; hook != nil && op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, getSegmentName(1)) {
			onWrite = nil
			hook()
		}
		return nil
	})), "set", 64<<20), 3)
	first, second := m.NewStream(), m.NewStream()
	requireNoError(t, errors.Join(m.appendRecord(first, 1, 3), m.appendRecord(second, 1, 3)))
	committed := m.copyFor(nil)
	onWrite = func() {
		for range 3 {
			requireNoError(t, m.appendRecord(first, writeBytes/30, 3))
		}
	}
	requireNoError(t, errors.Join(m.Commit(nil, nil), m.Close()))
	committed.Set = openNodeSet(t, memory, "set", 0)
	committed.check()
	if _, err := committed.FindRecords(0, nil); !errors.Is(err, ErrMustRemove) {
		t.Errorf("a search of a segment with unlisted records has error %v, expected %v", err, ErrMustRemove)
	}
}

func TestConcurrentAppendsReadsAndCommits(t *testing.T) {
	set := openNodeSet(t, vfs.NewMem(), "set", 256<<10)
	stream := set.NewStream()
	var group errgroup.Group
	var models []*footerModel
	for seed := range uint64(4) {
		m := newFooterModel(t, set, 10+seed)
		models = append(models, m)
		group.Go(func() (err error) {
			for step := 0; step < 150 && err == nil; step++ {
				if err = m.appendRandomRecord(stream); err == nil && step%10 == 0 {
					_, err = new(Reader).Read(set, []Location{slices.Max(slices.Collect(maps.Keys(m.contents)))})
					err = errors.Join(err, set.Commit(nil, nil))
				}
			}
			return err
		})
	}
	requireNoError(t, errors.Join(group.Wait(), set.Seal()))
	for _, other := range models[1:] {
		maps.Copy(models[0].contents, other.contents)
		maps.Copy(models[0].fingerprints, other.fingerprints)
	}
	models[0].check()
}

// The power fails before each operation that writes, and the disk is full for some of them.
func TestFootersSurviveEveryCrashAndAFullDisk(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(4, 0))
	var m *footerModel
	versions, minVersion, crashCount, errorCount := []*footerModel{newFooterModel(t, nil, 4)}, 0, 0, 0
	set := openNodeSet(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if m == nil || op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		crashCount++
		recovered := openNodeSet(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), "set", 0)
		version := len(recovered.GetState())
		if version < minVersion {
			t.Fatalf("the crash recovered commit %d, expected at least %d", version, minVersion)
		}
		expected := versions[version].copyFor(recovered)
		expected.check()
		if op.Kind == errorfs.OpFileWriteAt && random.IntN(4) == 0 {
			errorCount++
			return syscall.ENOSPC
		}
		return nil
	})), "set", 64<<10)
	m = newFooterModel(t, set, 4)
	streams := []*Stream{m.NewStream(), m.NewStream()}
	for range 12 {
		for range random.IntN(12) {
			if err := m.appendRandomRecord(streams[random.IntN(2)]); err != nil && !errors.Is(err, ErrDiskFull) {
				t.Fatal(err)
			}
		}
		versions = append(versions, m.copyFor(nil))
		if err := m.Commit(make([]byte, len(versions)-1), nil); err == nil {
			minVersion = len(versions) - 1
		} else if !errors.Is(err, ErrDiskFull) {
			t.Fatal(err)
		}
	}
	if crashCount < 50 || errorCount == 0 || minVersion < 6 {
		t.Errorf("there were %d crashes, %d errors and %d commits, expected at least 50, 1 and 6", crashCount, errorCount, minVersion)
	}
}

func TestZeroingSurvivesEveryCrash(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var crashed []vfs.FS
	var m *footerModel
	set := openNodeSet(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if crashed != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashed = append(crashed, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.random}))
		}
		return nil
	})), "set", 0)
	m = newFooterModel(t, set, 5)
	stream := m.NewStream()
	for range 30 {
		requireNoError(t, m.appendRandomRecord(stream))
	}
	requireNoError(t, errors.Join(m.Seal(), m.Commit(nil, nil)))
	records := m.selectRandomRecords(0)
	crashed = []vfs.FS{}
	requireNoError(t, m.ZeroRecords(records))
	finished := m.copyFor(openNodeSet(t, memory.CrashClone(vfs.CrashCloneCfg{}), "set", 0))
	finished.requireErased(records)
	finished.check()
	for _, fileSystem := range crashed {
		recovered := m.copyFor(openNodeSet(t, fileSystem, "set", 0))
		listed, err := recovered.ListRecords(0)
		requireNoError(t, errors.Join(err, recovered.Scan(0, func([]Location, [][]byte) error { return nil })))
		repeated := slices.DeleteFunc(listed, func(record Record) bool { return finished.contents[record.Location] != nil })
		requireNoError(t, recovered.ZeroRecords(repeated))
		recovered.requireErased(repeated)
		recovered.check()
	}
}

func TestZeroingSparesSharedAndSucceedingSegments(t *testing.T) {
	directory := t.TempDir()
	m := newFooterModel(t, openNodeSet(t, vfs.Default, directory, 0), 6)
	stream := m.NewStream()
	requireNoError(t, errors.Join(m.appendRecord(stream, 1, 1), m.Seal(), os.Link(m.getPath(0), filepath.Join(directory, "link"))))
	records := m.selectRandomRecords(0)
	if err := m.ZeroRecords(records); !errors.Is(err, ErrMustRemove) {
		t.Errorf("error is %v for a segment with a hard link, expected %v", err, ErrMustRemove)
	}
	m.check()

	requireNoError(t, errors.Join(os.Remove(filepath.Join(directory, "link")), m.Commit(nil, []uint32{0})))
	m.Release(0)
	requireNoError(t, errors.Join(m.appendRecord(stream, 1, 1), m.Seal(), m.ZeroRecords(records)))
	m.check()
}

func TestDamagedFooterNeverHidesARecord(t *testing.T) {
	m := newFooterModel(t, openNodeSet(t, vfs.NewMem(), "set", 0), 7)
	stream := m.NewStream()
	requireNoError(t, errors.Join(m.appendRecord(stream, 1, 9), m.Commit(nil, nil), m.appendRecord(stream, 1, 9), m.Seal()))
	query, data := slices.Concat(slices.Collect(maps.Values(m.fingerprints))...), readSegment(t, m.Set, 0)
	source, _ := m.findFile(0)
	layout := newStripe(0, 1, leafShardsPerParity)
	for offset, original := range data {
		_, err := source.WriteAt([]byte{original ^ 1<<(offset%8)}, int64(offset))
		requireNoError(t, err)
		records, err := m.FindRecords(0, query)
		isInFooter := offset%(len(data)/2) >= alignment+layout.getFrameBytes()
		if !isInFooter && len(records) != 2 || isInFooter && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damage at offset %d gives %d records and error %v, expected 2 or, in a footer, %v", offset, len(records), err, ErrCorrupt)
		}
		_, err = source.WriteAt([]byte{original}, int64(offset))
		requireNoError(t, err)
	}
}

// FuzzFooter gives the parsers frames with right checksums.
func FuzzFooter(f *testing.F) {
	f.Add([]byte{0, 20}, []byte{7, 0}, []byte{0, 100, 1, 10, 10})
	f.Fuzz(func(t *testing.T, table, bucket, directory []byte) {
		data := appendFooterFrame(appendFooterFrame(make([]byte, 100), table), bucket)
		directory = slices.Concat(directory, make([]byte, -(len(data)+len(directory)+frameHeaderBytes+directoryLengthBytes)&(alignment-1)))
		frameBytes := frameHeaderBytes + len(directory) + directoryLengthBytes
		data = appendFooterFrame(data, append(directory, byte(frameBytes), byte(frameBytes>>8), 0, 0))
		set := openNodeSet(t, vfs.NewMem(), "set", 0)
		created, err := set.createFile(nil)
		requireNoError(t, err)
		requireNoError(t, set.writeBuffer(&buffer{file: created, data: data}))
		records, err := set.FindRecords(0, []Fingerprint{7})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("error is %v, expected %v", err, ErrCorrupt)
		}
		for _, record := range records {
			if end := int(record.Location.getOffset()) + record.frameBytes; end > len(data)-frameBytes {
				t.Fatalf("a record ends at offset %d, expected at most %d", end, len(data)-frameBytes)
			}
		}
	})
}

// BenchmarkTakeFooter encodes a full footer of records with 120 fingerprints, as leaves of likes would have.
func BenchmarkTakeFooter(b *testing.B) {
	fingerprints := make([]Fingerprint, 120)
	var builder footerBuilder
	for b.Loop() {
		b.StopTimer()
		for !builder.isFull() {
			for index := range fingerprints {
				fingerprints[index] = Fingerprint(rand.Uint32())
			}
			builder.addRecord(builder.listedEnd, 2000, fingerprints)
		}
		count := len(builder.entries)
		b.StartTimer()
		b.ReportMetric(float64(len(builder.takeFooter(builder.listedEnd)))/float64(count), "B/fingerprint")
	}
}

// Another file at the path would hide the deletion from the scrubber until the next Open.
func TestZeroingRefusesADeletedSegment(t *testing.T) {
	m := newFooterModel(t, openNodeSet(t, vfs.Default, t.TempDir(), 0), 6)
	requireNoError(t, errors.Join(m.appendRecord(m.NewStream(), 1, 1), m.Seal(), os.Remove(m.getPath(0))))
	if err := m.ZeroRecords(m.selectRandomRecords(0)); !errors.Is(err, ErrMustRemove) {
		t.Errorf("error is %v for a deleted segment, expected %v", err, ErrMustRemove)
	}
	if err := m.Scrub(t.Context(), 0, func(int64) error { return nil }); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the scrubber has error %v, expected %v", err, ErrCorrupt)
	}
}
