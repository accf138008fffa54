package segment

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const testSegmentBytes = 4 * writeBytes

func getFirstSegmentBytes(t *testing.T, directory string) int64 {
	t.Helper()
	info, err := os.Stat(filepath.Join(directory, getSegmentName(0)))
	requireNoError(t, err)
	return info.Size()
}

// commitOneRecord returns a set whose stream has one committed record with tag 1, in segment 0.
func commitOneRecord(t *testing.T, directory string, options Options) (*Set, *Stream, map[Location][]byte) {
	options.SegmentBytes = testSegmentBytes
	set, err := Open(directory, options)
	requireNoError(t, err)
	t.Cleanup(func() { set.Close() })
	stream := set.NewStream()
	location, err := stream.Append([]byte("committed"), 1)
	requireNoError(t, errors.Join(err, set.Commit(nil, nil)))
	return set, stream, map[Location][]byte{location: []byte("committed")}
}

func TestSegmentIsPreallocatedOnlyWhileOpen(t *testing.T) {
	for name, finish := range map[string]func(*Set) error{"seal": (*Set).Seal, "close": (*Set).Close} {
		directory := t.TempDir()
		set, _, _ := commitOneRecord(t, directory, Options{FS: vfs.Default, Format: PageFormat})
		if actual := getFirstSegmentBytes(t, directory); actual < testSegmentBytes {
			t.Errorf("the open segment has %d bytes, expected at least %d", actual, testSegmentBytes)
		}
		requireNoError(t, finish(set))
		if actual := getFirstSegmentBytes(t, directory); actual != alignment {
			t.Errorf("the segment has %d bytes after %s, expected %d", actual, name, alignment)
		}
	}
}

// A copy of an open directory is what a killed process leaves. A segment with a hard link belongs to a set that may still run.
func TestOpenTruncatesUnlistedBytesUnlessShared(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		directory, copied := t.TempDir(), t.TempDir()
		_, stream, expected := commitOneRecord(t, directory, Options{FS: vfs.Default, Format: PageFormat})
		_, err := stream.Append([]byte("uncommitted"), 2)
		requireNoError(t, errors.Join(err, stream.flush(false), os.CopyFS(copied, os.DirFS(directory))))
		expectedBytes, expectedTags := int64(alignment), uint64(1)
		if name := getSegmentName(0); isShared {
			requireNoError(t, errors.Join(os.Remove(filepath.Join(copied, name)), os.Link(filepath.Join(directory, name), filepath.Join(copied, name))))
			expectedBytes = getFirstSegmentBytes(t, directory)
			expectedTags = math.MaxUint64
		}
		recovered, err := openPageSet(vfs.Default, copied, 0)
		requireNoError(t, err)
		requireRecords(t, recovered, rand.New(rand.NewPCG(0, 0)), expected)
		tags := recovered.ListSealed()[0].Tags
		requireNoError(t, recovered.Close())
		if actual := getFirstSegmentBytes(t, copied); actual != expectedBytes || tags != expectedTags {
			t.Errorf("shared is %t: the segment has %d bytes and tags %#x, expected %d and %#x", isShared, actual, tags, expectedBytes, expectedTags)
		}
	}
}

// The limit of a file's size refuses the preallocation and admits the records, as a nearly full disk does.
func TestFailedPreallocationIsLoggedOnceAndLosesNothing(t *testing.T) {
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: testSegmentBytes / 2, Max: original.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original)) }()
	var log bytes.Buffer
	directory := t.TempDir()
	set, _, expected := commitOneRecord(t, directory, Options{FS: vfs.Default, Format: PageFormat, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	location, err := set.NewStream().Append([]byte("second"), 0)
	requireNoError(t, errors.Join(err, set.Commit(nil, nil)))
	expected[location] = []byte("second")
	requireRecords(t, set, rand.New(rand.NewPCG(0, 0)), expected)
	if count, length := strings.Count(log.String(), "fallocate"), getFirstSegmentBytes(t, directory); count != 1 || length != alignment {
		t.Errorf("the log has %d warnings and the segment %d bytes, expected 1 and %d: %s", count, length, alignment, &log)
	}
}

// strictFS enforces the rules of vfs.File, and gives its files the descriptor fd.
type strictFS struct {
	vfs.FS
	fd uintptr
}

type strictFile struct {
	vfs.File
	fd         uintptr
	canWriteAt bool
	writeMutex sync.Mutex
}

func (s strictFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	handle, err := s.FS.Create(name, category)
	return &strictFile{File: handle, fd: s.fd}, err
}

func (s strictFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	handle, err := s.FS.OpenReadWrite(name, category, options...)
	return &strictFile{File: handle, fd: s.fd, canWriteAt: true}, err
}

func (f *strictFile) Fd() uintptr { return f.fd }

func (f *strictFile) runExclusively(operation func() error) error {
	if !f.writeMutex.TryLock() {
		return errors.New("a write and a sync overlap")
	}
	defer f.writeMutex.Unlock()
	time.Sleep(200 * time.Microsecond) // It widens the window of an overlap.
	return operation()
}

func (f *strictFile) Sync() error { return f.runExclusively(f.File.Sync) }

func (f *strictFile) WriteAt(data []byte, offset int64) (count int, err error) {
	if !f.canWriteAt {
		return 0, errors.New("WriteAt needs OpenReadWrite")
	}
	err = f.runExclusively(func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

func TestAppendsAndCommitsFollowTheRulesOfFiles(t *testing.T) {
	set, stream, _ := commitOneRecord(t, "set", Options{FS: strictFS{vfs.NewMem(), vfs.InvalidFd}, Format: PageFormat})
	var group errgroup.Group
	for _, flush := range []func() error{func() error { return stream.flush(false) }, func() error { return set.Commit(nil, nil) }} {
		group.Go(func() (err error) {
			for index := 0; index < 50 && err == nil; index++ {
				_, err = stream.Append([]byte("record"), 0)
				err = errors.Join(err, flush())
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
}

func TestRefusedDirectIOIsLogged(t *testing.T) {
	const unusedFd = 1 << 30
	var log bytes.Buffer
	commitOneRecord(t, "set", Options{FS: strictFS{vfs.NewMem(), unusedFd}, Format: PageFormat, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	if !strings.Contains(log.String(), "direct I/O is unavailable") {
		t.Errorf("the log is %q, expected a warning about direct I/O", &log)
	}
}

func TestRefusedAsynchronousIOIsLogged(t *testing.T) {
	var log bytes.Buffer
	set, _, expected := commitOneRecord(t, t.TempDir(), Options{FS: vfs.Default, Format: PageFormat, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: original.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	if requireRecords(t, set, rand.New(rand.NewPCG(0, 0)), expected); !strings.Contains(log.String(), "asynchronous I/O is unavailable") {
		t.Errorf("the log is %q, expected a warning about asynchronous I/O", &log)
	}
}

// BenchmarkReadBesideAppends reads written records of the segment to which a stream appends about 100 MB/s.
func BenchmarkReadBesideAppends(b *testing.B) {
	const recordBytes, batchLength = 4000, writeBytes / 4000
	set, err := openPageSet(vfs.Default, b.TempDir(), 256<<20)
	requireNoError(b, err)
	defer set.Close()
	stream, content := set.NewStream(), make([]byte, recordBytes)
	var written atomic.Pointer[[]Location]
	appendBatch := func() (err error) {
		locations := make([]Location, batchLength)
		for index := 0; index < batchLength && err == nil; index++ {
			locations[index], err = stream.Append(content, 0)
		}
		defer written.Store(&locations)
		return errors.Join(err, stream.flush(false))
	}
	requireNoError(b, appendBatch())
	var isFinished atomic.Bool
	var group errgroup.Group
	group.Go(func() (err error) {
		for ticks := time.Tick(10 * time.Millisecond); err == nil && !isFinished.Load(); <-ticks {
			err = appendBatch()
		}
		return err
	})
	var reader Reader
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		_, err := reader.Read(set, (*written.Load())[rand.IntN(batchLength):][:1])
		latencies = append(latencies, time.Since(start))
		requireNoError(b, err)
	}
	isFinished.Store(true)
	requireNoError(b, group.Wait())
	slices.Sort(latencies)
	for name, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()), name)
	}
}
