package segment

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"
)

// writeBytes is the usual length of a write.
const writeBytes = 1 << 20

// Stream appends records to segments of its own, so that records with similar lifetimes share
// segments. It is safe for concurrent use, and holds about two writes in memory.
type Stream struct {
	set *Set
	// writeMutex serializes the writes, which therefore extend each file in order.
	writeMutex sync.Mutex

	// mutex guards the fields below.
	mutex sync.Mutex
	// open takes the next record. Its file is nil before the first record of a segment.
	open buffer
	// pending holds the buffers that are complete and not written, oldest first. A failed write leaves
	// its buffer there, so that a location stays readable once it has been returned.
	pending []buffer
	spare   []byte
}

// buffer holds the bytes of a file from offset on. isLast means that the file ends with them.
type buffer struct {
	file   *file
	offset int64
	data   []byte
	isLast bool
}

// NewStream returns a stream that each commit flushes.
func (s *Set) NewStream() *Stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams = append(s.streams, &Stream{set: s})
	return s.streams[len(s.streams)-1]
}

func (s *Set) listStreams() []*Stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streams
}

// Seal writes every record appended so far, and makes each stream start another segment.
func (s *Set) Seal() error {
	for _, stream := range s.listStreams() {
		if err := stream.flush(true); err != nil {
			return err
		}
	}
	return nil
}

// Finish writes every record of s, ends its segment and frees its buffers.
func (s *Stream) Finish() error {
	err := s.flush(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spare = nil
	return err
}

// allocateAligned returns an empty slice for direct reads and writes.
func allocateAligned(capacity int) []byte {
	memory := make([]byte, capacity+alignment)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))&(alignment-1):][:0:capacity]
}

// Append adds a record, which is readable at once and durable after the next commit. It adds tags to
// those of the segment. After an error, such as ErrDiskFull, nothing is added.
func (s *Stream) Append(content []byte, tags uint64) (Location, error) {
	length := frameHeaderBytes + len(content)
	if len(content) == 0 || length > maxRecordBytes {
		return 0, fmt.Errorf("record has %d bytes, expected 1 to %d", len(content), maxRecordBytes-frameHeaderBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.open.data) > 0 && !s.hasRoomLocked(length) {
		if len(s.pending) == 0 {
			s.completeLocked(false)
		}
		s.mutex.Unlock()
		err := s.writePending()
		if s.mutex.Lock(); err != nil {
			return 0, err
		}
	}
	if s.open.file == nil {
		created, err := s.set.createFile(s)
		if err != nil {
			return 0, err
		}
		s.open = buffer{file: created}
	}
	if length > cap(s.open.data)-len(s.open.data) {
		if s.open.data, s.spare = s.spare, nil; length > cap(s.open.data) {
			s.open.data = allocateAligned(max(writeBytes, alignUp(length)))
		}
	}
	location := newLocation(s.open.file.number, s.open.offset+int64(len(s.open.data)), length)
	s.open.data = appendFrame(s.open.data, content)
	s.open.file.tags.Or(tags)
	return location, nil
}

func (s *Stream) hasRoomLocked(length int) bool {
	return len(s.open.data)+length <= cap(s.open.data) && s.open.offset+int64(len(s.open.data)) < s.set.GetSegmentBytes()
}

// completeLocked pads the open buffer and queues it.
func (s *Stream) completeLocked(shouldSeal bool) {
	complete := s.open
	if complete.file == nil || len(complete.data) == 0 && !shouldSeal {
		return
	}
	length := len(complete.data)
	complete.data = complete.data[:alignUp(length)]
	clear(complete.data[length:])
	s.open = buffer{file: complete.file, offset: complete.offset + int64(len(complete.data))}
	if complete.isLast = shouldSeal || s.open.offset >= s.set.GetSegmentBytes(); complete.isLast {
		s.open = buffer{}
	}
	s.pending = append(s.pending, complete)
}

func (s *Stream) flush(shouldSeal bool) error {
	if err := s.writePending(); err != nil { // Repeated failures must not queue one buffer each.
		return err
	}
	s.mutex.Lock()
	s.completeLocked(shouldSeal)
	s.mutex.Unlock()
	return s.writePending()
}

func (s *Stream) writePending() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for {
		s.mutex.Lock()
		if len(s.pending) == 0 {
			s.mutex.Unlock()
			return nil
		}
		next := s.pending[0]
		s.mutex.Unlock()
		if err := s.set.use(func() error {
			return s.set.writeBuffer(&next)
		}); err != nil {
			return classifyError(err)
		}
		s.set.diskBytes.Add(int64(len(next.data)))
		s.set.writtenBytes.Add(int64(len(next.data)))
		if next.isLast {
			next.file.stream.Store(nil)
		}
		s.mutex.Lock()
		if s.pending = slices.Delete(s.pending, 0, 1); cap(next.data) == writeBytes {
			s.spare = next.data[:0]
		}
		s.mutex.Unlock()
	}
}

// copyUnwritten returns a copy of the bytes at location, or nil if they are in the file by now.
func (s *Stream) copyUnwritten(location Location) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range append(slices.Clip(s.pending), s.open) {
		if start := location.getOffset() - candidate.offset; start >= 0 && start < int64(len(candidate.data)) && candidate.file.number == location.GetSegment() {
			return slices.Clone(candidate.data[start:min(int(start)+location.GetLength(), len(candidate.data))])
		}
	}
	return nil
}
