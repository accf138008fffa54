// Package segment stores records in append-only files, its segments, and finds them by location. It
// bypasses the kernel's page cache where the file system allows that.
//
// One more file, the manifest, lists the segments with their durable lengths and holds the caller's
// state. Replacing it is the only commit point: Open ignores all that the manifest does not list.
package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Set is the segments of one directory. Its methods are safe for concurrent use.
type Set struct {
	fs        vfs.FS
	directory string
	format    Format
	// openedFormat is that of the manifest that Open found or created. The next commit replaces it by format.
	openedFormat Format
	lock         io.Closer
	logger       *slog.Logger
	// loggedFallbacks has the messages of logFallback.
	loggedFallbacks sync.Map
	// hasZeroIntent has the number of each segment that may have the file of a zeroIntent.
	hasZeroIntent sync.Map
	// fixedSegmentBytes, unless 0, replaces the length at which a stream starts another segment.
	fixedSegmentBytes int64
	// segmentsPerSet is the size of the set over the length of a new segment.
	segmentsPerSet int64
	// files is indexed by number. Each change replaces the slice.
	files                   atomic.Pointer[[]*file]
	diskBytes, writtenBytes atomic.Int64
	readCount               atomic.Int64
	getQueue                func() (*readQueue, error)
	hasQueue                atomic.Bool
	// listedBytes is the sum of the lengths in the manifest.
	listedBytes atomic.Int64

	// closeMutex is held for reading during each use of a file, and guards isClosed, as does mutex.
	closeMutex sync.RWMutex
	isClosed   bool
	// commitMutex is held for the whole of a commit, and guards syncErr.
	commitMutex sync.Mutex
	// syncErr is the first failure to sync a segment, which fails every later commit.
	syncErr error
	// mutex guards the fields below, and stores to files.
	mutex   sync.Mutex
	streams []*Stream
	// committed and state are the content of the manifest.
	committed []*file
	state     []byte
}

// Options configures a Set.
type Options struct {
	FS     vfs.FS
	Format Format
	// Logger is told once of each feature that the system refuses, which makes reads slower; nil discards that.
	Logger *slog.Logger
	// SegmentBytes is 0 outside tests.
	SegmentBytes int64
	// AllowsTruncated lets Open accept a missing or truncated segment of NodeFormat. Reads of its lost bytes return ErrCorrupt.
	AllowsTruncated bool
}

// Open locks directory and opens its segments as of the last commit, or creates an empty set. It returns
// ErrUnknownVersion for a later format.
func Open(directory string, options Options) (*Set, error) {
	// Every segment stays open, and a growing set has about 6.5 × segmentsPerSet of them before their length
	// reaches its maximum. Clients may take half of the limit, and a retained commit can double the set.
	const maxSegmentsPerSet, openFilesDivisor = 512, 32
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return nil, fmt.Errorf("read the limit of open files: %w", err)
	}
	s := &Set{
		fs: options.FS, directory: directory, format: options.Format, openedFormat: options.Format, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		fixedSegmentBytes: options.SegmentBytes, segmentsPerSet: int64(min(max(openFiles.Cur/openFilesDivisor, 1), maxSegmentsPerSet)),
	}
	s.files.Store(new([]*file))
	s.getQueue = sync.OnceValues(func() (*readQueue, error) {
		queue, err := newReadQueue()
		s.hasQueue.Store(err == nil)
		s.logFallback("asynchronous I/O is unavailable, so the reads of a batch run one after another", err)
		return queue, err
	})
	err := s.fs.MkdirAll(directory, 0o700)
	if err == nil {
		s.lock, err = s.fs.Lock(s.fs.PathJoin(directory, lockName))
	}
	if err != nil {
		return nil, classifyError(err)
	}
	if err := s.recoverFiles(options.AllowsTruncated); err != nil {
		return nil, errors.Join(classifyError(err), s.Close())
	}
	return s, nil
}

// GetOpenedFormat returns the format in which Open found s. If that precedes Options.Format, then the segments that it found are only for
// a migration to read, and the next commit must remove them.
func (s *Set) GetOpenedFormat() Format { return s.openedFormat }

// logFallback logs message if err is set, once for each message.
func (s *Set) logFallback(message string, err error) {
	if err == nil {
		return
	}
	if _, isLogged := s.loggedFallbacks.LoadOrStore(message, nil); !isLogged {
		s.logger.Warn(message, "directory", s.directory, "error", err)
	}
}

// recoverFiles opens the listed segments, cuts them to their listed lengths, and removes the others.
func (s *Set) recoverFiles(allowsTruncated bool) error {
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	intentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isZeroIntentName(name) })
	unlisted := slices.DeleteFunc(names, func(name string) bool { return !isSegmentName(name) })
	entries, state, err := s.readManifest()
	if errors.Is(err, fs.ErrNotExist) && len(unlisted) == 0 {
		if err := s.syncDirectory(s.fs.PathDir(s.directory)); err != nil {
			return err
		}
		for _, name := range intentNames {
			if err := s.fs.Remove(s.fs.PathJoin(s.directory, name)); err != nil {
				return err
			}
		}
		return s.Commit(nil, nil)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the directory has %d segments: %w", ErrCorrupt, len(unlisted), err)
	}
	if err != nil {
		return err
	}
	var files []*file
	defer func() { s.files.Store(&files) }()
	isListed := map[string]bool{}
	for _, entry := range entries {
		var opened *file
		if err := retryRead(context.Background(), func() (err error) {
			opened, err = s.openFile(entry, allowsTruncated && s.openedFormat == NodeFormat)
			return err
		}); err != nil {
			return err
		}
		files = append(files, make([]*file, int(entry.number)-len(files))...)
		files, s.committed, isListed[getSegmentName(entry.number)] = append(files, opened), append(s.committed, opened), true
		s.diskBytes.Add(entry.length)
	}
	s.state = state
	s.listedBytes.Store(s.diskBytes.Load())
	// The manifest must be durable before any file of the previous one is removed.
	if err := s.syncDirectory(s.directory); err != nil {
		return err
	}
	for _, opened := range s.committed {
		s.dropUnlistedBytes(opened)
		if name := getSegmentName(opened.number) + zeroIntentSuffix; slices.Contains(intentNames, name) {
			isListed[name] = true
			s.recoverZeroIntent(opened)
		}
	}
	for _, name := range append(unlisted, intentNames...) {
		if !isListed[name] {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.directory, name)))
		}
	}
	return err
}

func (s *Set) setFileLocked(number uint32, value *file) {
	files := slices.Clone(*s.files.Load())
	if int(number) == len(files) {
		files = append(files, nil)
	}
	files[number] = value
	s.files.Store(&files)
}

func (s *Set) findFile(number uint32) (*file, error) {
	if files := *s.files.Load(); int(number) < len(files) && files[number] != nil {
		return files[number], nil
	}
	return nil, fmt.Errorf("%w: segment %d does not exist", ErrCorrupt, number)
}

// GetSegmentBytes returns the length at which a stream starts another segment.
func (s *Set) GetSegmentBytes() int64 {
	const minBytes, maxBytes = 1 << 20, 256 << 20
	if s.fixedSegmentBytes != 0 {
		return s.fixedSegmentBytes
	}
	return min(max(s.diskBytes.Load()/s.segmentsPerSet, minBytes), maxBytes)
}

// use calls operation unless the set is closed. Calls must not nest.
func (s *Set) use(operation func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return ErrClosed
	}
	return operation()
}

// Info describes a segment.
type Info struct {
	Number    uint32
	ByteCount int64
	Tags      uint64
	// AgeBytes counts the bytes written to the set since the segment was created, or else since Open.
	AgeBytes int64
	// IsRetained means that the segment would stay on disk after its removal and Release, as for a Retention.
	IsRetained bool
}

// ListSealed returns the segments to which nothing more is appended, and that no commit has removed.
func (s *Set) ListSealed() (infos []Info) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range *s.files.Load() {
		if listed != nil && !listed.isRemoved && listed.stream.Load() == nil {
			infos = append(infos, Info{listed.number, listed.writtenBytes.Load(), listed.tags.Load(), s.writtenBytes.Load() - listed.createdAt, listed.referenceCount > 1})
		}
	}
	return infos
}

// GetState returns the state of the last commit, which is empty in a new set.
func (s *Set) GetState() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// Retention keeps the segments of one commit readable until Release, which may be repeated.
type Retention struct {
	// State is that of the commit.
	State   []byte
	Release func()
	files   []*file
}

// Retain retains the last commit.
func (s *Set) Retain() *Retention {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	retention := &Retention{State: s.state, files: s.committed}
	for _, listed := range retention.files {
		listed.referenceCount++
	}
	retention.Release = sync.OnceFunc(func() { s.releaseFiles(retention.files) })
	return retention
}

// MeasureRemoved returns the size of the segments that commits have removed, and that one of retentions keeps on disk.
func (s *Set) MeasureRemoved(retentions []*Retention) (byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCounted := map[*file]bool{}
	for _, retention := range retentions {
		for _, retained := range retention.files {
			if retained.isRemoved && !isCounted[retained] {
				isCounted[retained] = true
				byteCount += retained.writtenBytes.Load()
			}
		}
	}
	return byteCount
}

// MeasureAllRemoved returns the size of the segments that commits have removed, and that stay on disk until Release or Close.
func (s *Set) MeasureAllRemoved() int64 {
	return s.MeasureRemoved([]*Retention{{files: slices.DeleteFunc(slices.Clone(*s.files.Load()), func(f *file) bool { return f == nil })}})
}

// MeasureUnlisted returns the size of all that the manifest does not list, which Close and Open free: the removed segments, and
// the writes since the last commit.
func (s *Set) MeasureUnlisted() int64 { return s.diskBytes.Load() - s.listedBytes.Load() }

// Release ends the reads of a segment that a commit has removed. Its space and number become free once
// no call of Retain holds it.
func (s *Set) Release(number uint32) { s.releaseFiles([]*file{(*s.files.Load())[number]}) }

func (s *Set) releaseFiles(files []*file) {
	_ = s.use(func() error {
		var unused []*file
		s.mutex.Lock()
		for _, released := range files {
			if released.referenceCount--; released.referenceCount == 0 {
				s.setFileLocked(released.number, nil)
				unused = append(unused, released)
			}
		}
		s.mutex.Unlock()
		for _, released := range unused {
			_ = released.Close() // It holds no live record. Closing frees its blocks, which takes milliseconds.
			s.diskBytes.Add(-released.writtenBytes.Load())
		}
		return nil
	})
}

// Statistics holds the size of the segments, and counters since Open.
type Statistics struct{ DiskBytes, WrittenBytes, ReadCount int64 }

// GetStatistics returns the current statistics.
func (s *Set) GetStatistics() Statistics {
	return Statistics{s.diskBytes.Load(), s.writtenBytes.Load(), s.readCount.Load()}
}

// MeasureFreeBytes returns the space that the file system has left, or math.MaxInt64 if it does not report that.
func (s *Set) MeasureFreeBytes() int64 {
	usage, err := s.fs.GetDiskUsage(s.directory)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// Close waits for the reads and writes in progress, and commits nothing.
func (s *Set) Close() (err error) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	for _, opened := range *s.files.Load() {
		if opened != nil {
			opened.dropPreallocation()
			err = errors.Join(err, opened.Close())
		}
	}
	if s.hasQueue.Load() {
		queue, _ := s.getQueue()
		err = errors.Join(err, queue.close())
	}
	return errors.Join(err, s.lock.Close())
}

// RemoveUncommitted closes the set, and removes the segments that no commit lists.
func (s *Set) RemoveUncommitted() error {
	err := s.use(func() error {
		// A commit whose last sync failed has replaced the manifest, and a crash may leave either version.
		entries, _, err := s.readManifest()
		if err != nil {
			return err
		}
		for _, created := range *s.files.Load() {
			isListed := func(entry manifestEntry) bool { return entry.number == created.number }
			if created != nil && !slices.Contains(s.committed, created) && !slices.ContainsFunc(entries, isListed) {
				err = errors.Join(err, s.fs.Remove(s.getPath(created.number)))
			}
		}
		return err
	})
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return errors.Join(err, s.Close())
}
