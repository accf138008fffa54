package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
)

const testDirectory = "/log"

// model is the content that a log is expected to have.
type model struct {
	state      State
	base       Base
	checkpoint Base
	entries    []*raftpb.Entry
}

func (m model) describe() string {
	description := fmt.Sprintf("%+v base %+v checkpoint %+v", m.state, m.base, m.checkpoint)
	for _, entry := range m.entries {
		description += fmt.Sprintf(" %d/%d:%d:%08x", entry.GetIndex(), entry.GetTerm(), entry.GetType(), computeChecksum(entry.GetData()))
	}
	return description
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB, fileSystem vfs.FS) *Log {
	t.Helper()
	log, err := Open(fileSystem, testDirectory)
	requireNoError(t, err)
	return log
}

func readModel(t testing.TB, log *Log) model {
	t.Helper()
	entries, err := log.Read(log.GetBase().Index, math.MaxUint64, math.MaxInt)
	requireNoError(t, err)
	return model{state: log.GetState(), base: log.GetBase(), checkpoint: log.GetCheckpoint(), entries: entries}
}

// applyRandomOperation appends, overwrites, compacts or resets. It returns the
// content after the operation, even if the operation fails.
func applyRandomOperation(random *rand.Rand, log *Log, m model) (model, error) {
	last := m.base.Index + uint64(len(m.entries))
	switch choice := random.IntN(12); {
	case choice == 0:
		m.state.Commit = last + 5
		m.base, m.entries = Base{Index: m.state.Commit, Term: m.state.Term, Data: []byte{1, 2}}, nil
		m.checkpoint = m.base
		return m, log.Write(Batch{Reset: &m.base, State: m.state})
	case choice < 4 && m.state.Commit > m.base.Index:
		if index := m.checkpoint.Index + random.Uint64N(m.state.Commit-m.checkpoint.Index+1); index > m.checkpoint.Index {
			m.checkpoint = Base{Index: index, Term: m.entries[index-m.base.Index-1].GetTerm(), Data: []byte{4}}
		}
		if count := random.Uint64N(m.checkpoint.Index - m.base.Index + 1); count > 0 {
			m.base, m.entries = Base{Index: m.base.Index + count, Term: m.entries[count-1].GetTerm(), Data: []byte{3}}, m.entries[count:]
		}
		return m, log.Compact(m.base, m.checkpoint)
	}
	first := last + 1 - random.Uint64N(last-m.state.Commit+1)
	m.state.Term++
	var entries []*raftpb.Entry
	for index := range 1 + random.Uint64N(4) {
		data := bytes.Repeat([]byte{byte(random.Uint32())}, []int{0, 10, 6000}[random.IntN(3)])
		entries = append(entries, &raftpb.Entry{Index: new(first + index), Term: new(m.state.Term), Type: raftpb.EntryType(index % 3).Enum(), Data: data})
	}
	m.entries = slices.Concat(m.entries[:first-m.base.Index-1], entries)
	m.state.Commit += random.Uint64N(first - m.state.Commit)
	return m, log.Write(Batch{State: m.state, Entries: entries})
}

// Each round fails a random file operation, then either restarts the process
// or cuts the power, which keeps a random part of the unsynced blocks.
func TestCrashKeepsEveryFinishedWrite(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		files, expected := vfs.NewCrashableMem(), model{}
		for range 25 {
			remaining := random.IntN(60)
			failing := errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remaining--; remaining < 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))
			interrupted := expected
			log, err := Open(failing, testDirectory)
			for err == nil {
				expected = interrupted
				interrupted, err = applyRandomOperation(random, log, expected)
			}
			if !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if random.IntN(2) == 0 {
				files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			}
			if _, err := files.Stat(testDirectory); err == nil {
				requireNoError(t, verifyReadOnly(files))
			}
			log, err = Open(files, testDirectory)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			actual := readModel(t, log)
			if actual.describe() != expected.describe() && actual.describe() != interrupted.describe() {
				t.Fatalf("seed %d: log is\n%s\nexpected\n%s\nor\n%s", seed, actual.describe(), expected.describe(), interrupted.describe())
			}
			// What Open returned must survive a power loss.
			files, expected = files.CrashClone(vfs.CrashCloneCfg{}), actual
		}
	}
}

func readFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	t.Helper()
	file, err := fileSystem.Open(path)
	requireNoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	return content
}

func writeFile(t testing.TB, fileSystem vfs.FS, path string, content []byte) {
	t.Helper()
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(slices.Clone(content))
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func appendEntry(t testing.TB, log *Log, index uint64, data string) {
	t.Helper()
	entry := &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Data: []byte(data)}
	requireNoError(t, log.Write(Batch{State: State{Term: 1, Commit: index}, Entries: []*raftpb.Entry{entry}}))
}

// buildTwoSegments returns a log with entries 1 and 2, then 3 and 4.
func buildTwoSegments(t testing.TB) (files *vfs.MemFS, log *Log) {
	files = vfs.NewCrashableMem()
	for index := range uint64(4) {
		if index%2 == 0 {
			log = openLog(t, files)
		}
		appendEntry(t, log, index+1, "payload")
	}
	return files, log
}

// verifyReadOnly calls Verify on a view of files in which every write fails.
func verifyReadOnly(files vfs.FS) error {
	return VerifyAll(errorfs.Wrap(files, errorfs.ErrInjected.If(errorfs.Writes)), testDirectory)
}

func requireCorruption(t *testing.T, files vfs.FS, description string) {
	t.Helper()
	if err := verifyReadOnly(files); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("%s: error of Verify is %v, expected ErrCorrupt", description, err)
	}
	if _, err := Open(files, testDirectory); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("%s: error is %v, expected ErrCorrupt", description, err)
	}
}

func TestEveryDamagedByteAndEveryLostTailIsDetected(t *testing.T) {
	original, log := buildTwoSegments(t)
	for segment := uint64(1); segment <= 2; segment++ {
		path := log.getPath(segment)
		content := readFile(t, original, path)
		for offset := range content {
			flipped, zeroed := slices.Clone(content), slices.Clone(content)
			flipped[offset] ^= 0x10
			clear(zeroed[offset:])
			for name, damaged := range map[string][]byte{"flipped": flipped, "zeroed": zeroed, "truncated": content[:offset]} {
				files := original.CrashClone(vfs.CrashCloneCfg{})
				writeFile(t, files, path, damaged)
				requireCorruption(t, files, fmt.Sprintf("segment %d %s at offset %d", segment, name, offset))
			}
		}
	}
}

func TestTornWriteIsDropped(t *testing.T) {
	original, log := buildTwoSegments(t)
	beforeWrite, path, start := original.CrashClone(vfs.CrashCloneCfg{}), log.getPath(2), log.length
	appendEntry(t, log, 5, "payload")
	for length := start; length < log.length; length++ {
		files := beforeWrite.CrashClone(vfs.CrashCloneCfg{})
		writeFile(t, files, path, readFile(t, original, path)[:length])
		requireNoError(t, verifyReadOnly(files))
		if count := len(readModel(t, openLog(t, files)).entries); count != 4 {
			t.Fatalf("length %d: log has %d entries, expected 4", length, count)
		}
	}
}

func TestMissingFileIsCorruption(t *testing.T) {
	original, log := buildTwoSegments(t)
	endPath := testDirectory + "/" + endFileName
	for _, paths := range [][]string{{log.getPath(1)}, {log.getPath(2)}, {log.getPath(1), log.getPath(2)}, {endPath}, {log.getPath(2), endPath}} {
		files := original.CrashClone(vfs.CrashCloneCfg{})
		for _, path := range paths {
			requireNoError(t, files.Remove(path))
		}
		requireCorruption(t, files, fmt.Sprint("without ", paths))
	}
	writeFile(t, original, endPath, make([]byte, 8192))
	requireCorruption(t, original, "zeroed end file")
}

func TestOnlyALastingReadErrorIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, log := buildTwoSegments(t)
		failReads := func(duration time.Duration) vfs.FS {
			end := time.Now().Add(duration)
			return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileRead && operation.Path == log.getPath(1) && time.Now().Before(end) {
					return syscall.EIO
				}
				return nil
			}))
		}
		if count := len(readModel(t, openLog(t, failReads(5*time.Second))).entries); count != 4 {
			t.Errorf("log has %d entries, expected 4", count)
		}
		requireCorruption(t, failReads(time.Hour), "unreadable segment")
	})
}

// writeSegment writes segment 1 with the given record bodies, and no end file.
func writeSegment(t testing.TB, bodies ...[]byte) *vfs.MemFS {
	var content []byte
	for _, body := range bodies {
		record := append(make([]byte, frameBytes), body...)
		sealRecord(record, 1, int64(len(content)))
		content = append(content, record...)
	}
	files := vfs.NewMem()
	requireNoError(t, files.MkdirAll(testDirectory, 0o700))
	writeFile(t, files, (&Log{fileSystem: files, directory: testDirectory}).getPath(1), content)
	return files
}

// encodeTestBodies returns a head of the given version and a record with one entry.
func encodeTestBodies(version byte) (head, entries []byte) {
	head = appendHead(nil, segmentHead{oldestSegment: 1, tailSegment: 1})
	if head[0] = version; version < checkpointVersion {
		head = appendBase(appendState([]byte{version, 1, 0}, State{}), Base{})
	}
	return head, appendEntries(nil, State{Commit: 1}, []*raftpb.Entry{{Index: new(uint64(1)), Data: []byte("a")}})
}

func TestFormatVersions(t *testing.T) {
	head, entries := encodeTestBodies(1)
	files := writeSegment(t, head, entries)
	requireNoError(t, verifyReadOnly(files))
	appendEntry(t, openLog(t, files), 2, "b")
	log := openLog(t, files)
	if count := len(readModel(t, log).entries); count != 2 {
		t.Errorf("log has %d entries, expected 2", count)
	}
	requireNoError(t, files.Remove(log.getPath(log.segment)))
	requireCorruption(t, files, "migrated log without its newest segment")

	head, entries = encodeTestBodies(formatVersion + 1)
	if _, err := Open(writeSegment(t, head, entries), testDirectory); !errors.Is(err, ErrUnknownVersion) {
		t.Errorf("error is %v, expected ErrUnknownVersion", err)
	}
}

func TestReadChecksData(t *testing.T) {
	files, log := buildTwoSegments(t)
	path := log.getPath(1)
	writeFile(t, files, path, bytes.ReplaceAll(readFile(t, files, path), []byte("payload"), []byte("PAYLOAD")))
	if _, err := log.Read(0, 4, math.MaxInt); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
}

func TestCompactDeletesSegments(t *testing.T) {
	files, log := buildTwoSegments(t)
	requireNoError(t, log.Compact(Base{Index: 4, Term: 1}, Base{Index: 4, Term: 1}))
	segments, err := log.listSegments()
	requireNoError(t, err)
	if len(segments) != 1 || bytes.Contains(readFile(t, files, log.getPath(segments[0])), []byte("payload")) {
		t.Errorf("segments %v remain, expected one without entries", segments)
	}
	if _, err := log.Read(3, 4, 1); !errors.Is(err, ErrCompacted) {
		t.Errorf("error is %v, expected ErrCompacted", err)
	}
}

func TestLargeLogSpansSegments(t *testing.T) {
	files := vfs.NewMem()
	log := openLog(t, files)
	for index := range uint64(3) {
		appendEntry(t, log, index+1, string(make([]byte, segmentBytes/2)))
	}
	if log.segment != 2 {
		t.Errorf("current segment is %d, expected 2", log.segment)
	}
	entries, err := openLog(t, files).Read(1, 3, 1)
	requireNoError(t, err)
	if len(entries) != 1 || entries[0].GetIndex() != 2 {
		t.Errorf("read %d entries, expected only entry 2", len(entries))
	}
}

func FuzzParseSegment(f *testing.F) {
	head, entries := encodeTestBodies(1)
	f.Add(head, entries)
	head, entries = encodeTestBodies(formatVersion)
	f.Add(head, entries)
	f.Fuzz(func(t *testing.T, head, entries []byte) {
		files := writeSegment(t, head, entries)
		if log, err := Open(files, testDirectory); err == nil && VerifyAll(files, testDirectory) == nil {
			if first, second := readModel(t, log), readModel(t, openLog(t, files)); first.describe() != second.describe() {
				t.Fatalf("reopened log is %s, expected %s", second.describe(), first.describe())
			}
		}
	})
}

// The copy of a new replica's directory adds its end file, and leaves the later segments of another log.
func TestOlderLogBehindANewEndFileIsCorruption(t *testing.T) {
	head, entries := encodeTestBodies(oldestFormatVersion)
	files := writeSegment(t, head, entries)
	requireNoError(t, slotfile.Create(files, files.PathJoin(testDirectory, endFileName), endFormat, new(Log).encodeEnd()))
	requireCorruption(t, files, "an end file of another log")
}

// failedSyncFS reads one file from cache, and writes it to FS. Linux does that with the data of a failed sync.
type failedSyncFS struct {
	vfs.FS
	cache vfs.FS
	path  string
}

func (f failedSyncFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path == f.path {
		return f.cache.Open(path, options...)
	}
	return f.FS.Open(path, options...)
}

func TestRecordOfAFailedSyncIsWrittenAgain(t *testing.T) {
	for name, writeRecord := range map[string]func(*Log){
		"entries": func(log *Log) { appendEntry(t, log, 5, "payload") },
		"head":    func(log *Log) { requireNoError(t, log.Compact(Base{Index: 1, Term: 1}, Base{Index: 1, Term: 1})) },
	} {
		cache, log := buildTwoSegments(t)
		disk := cache.CrashClone(vfs.CrashCloneCfg{})
		writeRecord(log)
		path := log.getPath(log.segment)
		if name == "head" {
			writeFile(t, disk, path, nil)
		}
		log = openLog(t, failedSyncFS{disk, cache, path})
		appendEntry(t, log, log.getLastIndex()+1, "acknowledged")
		afterReboot, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if actual, expected := readModel(t, afterReboot).describe(), readModel(t, log).describe(); actual != expected {
			t.Errorf("%s: log is %s, expected %s", name, actual, expected)
		}
	}
}

// requireFailedRewrite opens the log while the segment at path is read from cache and cannot be written.
func requireFailedRewrite(t *testing.T, disk, cache vfs.FS, path string) {
	t.Helper()
	fullDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == path && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := Open(failedSyncFS{fullDisk, cache, path}, testDirectory); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the error is %v, expected ENOSPC", err)
	}
}

func TestCompactedSegmentsOutlastAHeadThatIsNotDurable(t *testing.T) {
	cache, log := buildTwoSegments(t)
	disk, expected := cache.CrashClone(vfs.CrashCloneCfg{}), readModel(t, log).describe()
	requireNoError(t, log.Compact(Base{Index: 4, Term: 1}, Base{Index: 4, Term: 1}))
	path := log.getPath(log.segment)
	writeFile(t, disk, path, nil)
	requireFailedRewrite(t, disk, cache, path)
	if actual := readModel(t, openLog(t, disk)).describe(); actual != expected {
		t.Errorf("log is %s, expected %s", actual, expected)
	}
}

func TestEndFileOfAnOlderLogCountsOnlyDurableRecords(t *testing.T) {
	head, entries := encodeTestBodies(1)
	disk, cache := writeSegment(t, head), writeSegment(t, head, entries)
	requireFailedRewrite(t, disk, cache, (&Log{fileSystem: disk, directory: testDirectory}).getPath(1))
	if count := len(readModel(t, openLog(t, disk)).entries); count != 0 {
		t.Errorf("log has %d entries, expected 0", count)
	}
}

// The pages of a fixed size, each read from the first entry, yield every entry once.
func TestPagesAtByteOffsetsCoverTheLog(t *testing.T) {
	log, err := Open(vfs.NewMem(), "log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var entries []*raftpb.Entry
	totalBytes := 0
	for index, dataBytes := range []int{0, 5, 300, 88, 1, 1000, 0, 40} {
		entries = append(entries, &raftpb.Entry{Index: new(uint64(index + 1)), Term: new(uint64(1)), Data: make([]byte, dataBytes)})
		totalBytes += CountEntryBytes(dataBytes)
	}
	if err := log.Write(Batch{Entries: entries}); err != nil {
		t.Fatal(err)
	}
	lastIndex := uint64(len(entries))
	for pageBytes := 1; pageBytes <= totalBytes; pageBytes++ {
		var indexes []uint64
		for offset := 0; offset < totalBytes; offset += pageBytes {
			previous, excessBytes, skipErr := log.Skip(Base{}, lastIndex, offset)
			page, err := log.Read(previous.Index, lastIndex, pageBytes-excessBytes)
			if err := errors.Join(skipErr, err); err != nil {
				t.Fatal(err)
			}
			for _, entry := range page {
				indexes = append(indexes, entry.GetIndex())
			}
		}
		if !slices.Equal(indexes, []uint64{1, 2, 3, 4, 5, 6, 7, 8}) {
			t.Fatalf("pages of %d bytes yield the indexes %v, expected each once", pageBytes, indexes)
		}
	}
	for maxBytes, expected := range map[int]uint64{0: 8, CountEntryBytes(40): 7, 1000: 6, totalBytes - 1: 1, totalBytes: 0} {
		if actual := log.FindTail(int64(maxBytes)); actual != expected {
			t.Errorf("the tail of %d bytes follows index %d, expected %d", maxBytes, actual, expected)
		}
	}
}
