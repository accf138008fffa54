package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// file is one segment. While a stream appends to it, it is longer than its records, because a write that extends a file
// makes all reads of that file wait. See journal/segment-footers.md.
type file struct {
	vfs.File
	number uint32
	// createdAt is Set.writtenBytes at the creation of the file, which is 0 for one that Open found.
	createdAt int64
	// hasUnlistedBytes means that the file is longer than Open found in the manifest. A crash may have left any records there.
	hasUnlistedBytes bool
	// isTruncated means that it is shorter.
	isTruncated bool
	// writtenBytes is the length of the prefix that reads find in the file.
	writtenBytes atomic.Int64
	// listableBytes is the length of the prefix that a manifest can list, which in NodeFormat ends with a footer.
	listableBytes atomic.Int64
	// tags is the union of the tags of the records.
	tags atomic.Uint64
	// stream appends to the file. It is nil once all that the file will hold is written.
	stream atomic.Pointer[Stream]

	// parityLock, of weight 1, is held while parity is used or replaced, and guards the next two fields. It precedes Set.commitMutex.
	parityLock *semaphore.Weighted
	restorer   restorer
	// zeroIntent is nil unless it is durable and may be partly applied.
	zeroIntent *zeroIntent

	// zeroMutex keeps a scan from reading a frame that is partly zeroed.
	zeroMutex sync.RWMutex

	// writeMutex serializes writes and syncs, as vfs.File requires, and guards the two fields below.
	writeMutex            sync.Mutex
	preallocatedBytes     int64
	isPreallocationFailed bool

	// syncedBytes is guarded by Set.commitMutex, and the other two by Set.mutex. A change of isRemoved holds both.
	syncedBytes    int64
	referenceCount int
	isRemoved      bool
}

func (s *Set) newFile(handle vfs.File, number uint32) *file {
	s.logFallback("direct I/O is unavailable, so the kernel caches the state beside the replica's own cache", bypassCache(handle))
	return &file{File: handle, number: number, createdAt: s.writtenBytes.Load(), referenceCount: 1, parityLock: semaphore.NewWeighted(1)}
}

func (s *Set) openFile(entry manifestEntry, allowsTruncated bool) (*file, error) {
	handle, err := s.fs.Open(s.getPath(entry.number))
	if errors.Is(err, fs.ErrNotExist) && allowsTruncated {
		handle, err = s.fs.OpenReadWrite(s.getPath(entry.number), vfs.WriteCategoryUnspecified) // It creates an empty file.
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err == nil && info.Size() < entry.length && !allowsTruncated {
		err = fmt.Errorf("%w: segment %d has %d bytes, expected at least %d", ErrCorrupt, entry.number, info.Size(), entry.length)
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	opened := s.newFile(handle, entry.number)
	opened.hasUnlistedBytes = info.Size() > entry.length
	opened.isTruncated = info.Size() < entry.length
	opened.syncedBytes = entry.length
	opened.writtenBytes.Store(entry.length)
	opened.listableBytes.Store(entry.length)
	opened.tags.Store(entry.tags)
	return opened, nil
}

// dropUnlistedBytes truncates what a crash has left after the listed length of f. Where that is impossible, f gets every tag,
// so that the next purge removes it.
func (s *Set) dropUnlistedBytes(f *file) {
	if !f.hasUnlistedBytes {
		return
	}
	if f.Fd() != vfs.InvalidFd && f.hasOneLink() && s.truncateFile(f) == nil {
		f.hasUnlistedBytes = false
	} else {
		f.tags.Store(math.MaxUint64)
	}
}

func (s *Set) truncateFile(f *file) error {
	handle, err := s.fs.OpenReadWrite(s.getPath(f.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(syscall.Ftruncate(int(handle.Fd()), f.syncedBytes), handle.Sync(), handle.Close())
}

// hasOneLink reports whether f can be changed through its path. A set in another directory may need bytes that this one does not,
// and opening the path of a deleted file would create another.
func (f *file) hasOneLink() bool {
	var status syscall.Stat_t
	return f.Fd() == vfs.InvalidFd || syscall.Fstat(int(f.Fd()), &status) == nil && status.Nlink == 1
}

// createFile creates the segment with the lowest free number.
func (s *Set) createFile(stream *Stream) (*file, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	number := slices.Index(append(slices.Clip(*s.files.Load()), nil), nil)
	if number >= maxSegmentCount {
		return nil, fmt.Errorf("%w: the store has %d segments, which is its limit", ErrDiskFull, number)
	}
	if err := s.removeZeroIntent(uint32(number)); err != nil {
		return nil, err
	}
	// Only Create replaces an earlier file of this name, and only OpenReadWrite supports WriteAt.
	path := s.getPath(uint32(number))
	handle, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, classifyError(err)
	}
	if err = handle.Close(); err == nil {
		handle, err = s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, classifyError(errors.Join(err, s.fs.Remove(path)))
	}
	created := s.newFile(handle, uint32(number))
	created.stream.Store(stream)
	s.setFileLocked(created.number, created)
	return created, nil
}

// minFreePreallocations keeps the unused ends of the open segments from taking the last space of a disk.
const minFreePreallocations = 32

// writeBuffer writes next, which follows the written bytes of its file.
func (s *Set) writeBuffer(next *buffer) error {
	f, end := next.file, next.getEnd()
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if end > f.preallocatedBytes && !next.isLast && !f.isPreallocationFailed {
		f.preallocatedBytes = max(end, s.GetSegmentBytes()) + bufferBytes
		if s.MeasureFreeBytes() < minFreePreallocations*f.preallocatedBytes {
			f.isPreallocationFailed = true
		} else if err := preallocate(f.File, f.preallocatedBytes); err != nil {
			// The write may still fit on a full disk. The failed call may have taken all the free space.
			s.logFallback("a segment could not be preallocated, so reads of it wait for appends", err)
			f.isPreallocationFailed = true
			f.dropPreallocation()
		}
	}
	if _, err := f.WriteAt(next.data, next.offset); err != nil {
		return err
	}
	if f.writtenBytes.Store(end); next.isListable {
		f.listableBytes.Store(end)
	}
	if next.isLast {
		f.dropPreallocation()
	}
	return nil
}

// dropPreallocation frees the space after the written bytes. The caller excludes writes. After an error, the next Open frees it.
func (f *file) dropPreallocation() {
	if length := f.writtenBytes.Load(); f.preallocatedBytes > length && f.Fd() != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(f.Fd()), length)
	}
	f.preallocatedBytes = 0
}

func (f *file) syncWrites() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.Sync()
}
