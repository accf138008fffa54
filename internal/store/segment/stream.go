package segment

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// writeBytes is the length of a full stripe of leaves.
	writeBytes = maxShardCount * leafShardsPerParity / (leafShardsPerParity + 1) * alignment
	// bufferBytes holds any full stripe with its parity frame.
	bufferBytes = (maxShardCount + 2) * alignment
)

// Stream appends records to segments of its own, so that records with similar lifetimes share
// segments. It is safe for concurrent use, and holds about two writes in memory.
type Stream struct {
	set             *Set
	shardsPerParity int
	appendedBytes   atomic.Int64
	// writeMutex serializes the writes, which therefore extend each file in order.
	writeMutex sync.Mutex

	// appendMutex guards footer, and is held with mutex for each change of open. Reads do not wait for it.
	appendMutex sync.Mutex
	footer      footerBuilder

	// mutex guards the fields below.
	mutex sync.Mutex
	// open takes the next record. Its file is nil before the first record of a segment.
	open buffer
	// pending holds the buffers that are complete and not written, oldest first. A failed write leaves
	// its buffer there, so that a location stays readable once it has been returned.
	pending []buffer
	spare   []byte
}

// buffer holds the bytes of a file from offset on. isLast means that the file ends with them, and isListable
// that it may end there after a crash.
type buffer struct {
	file               *file
	offset             int64
	data               []byte
	isLast, isListable bool
}

func (b *buffer) getEnd() int64 { return b.offset + int64(len(b.data)) }

func (b *buffer) padToSector() {
	length := len(b.data)
	b.data = b.data[:alignUp(length)]
	clear(b.data[length:])
}

// NewStream returns a stream that each commit flushes.
func (s *Set) NewStream() *Stream { return s.addStream(leafShardsPerParity) }

// NewIndexStream is NewStream with more parity.
func (s *Set) NewIndexStream() *Stream { return s.addStream(indexShardsPerParity) }

func (s *Set) addStream(shardsPerParity int) *Stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams = append(s.streams, &Stream{set: s, shardsPerParity: shardsPerParity})
	return s.streams[len(s.streams)-1]
}

func (s *Set) listStreams() []*Stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streams
}

func (s *Stream) lock() {
	s.appendMutex.Lock()
	s.mutex.Lock()
}

func (s *Stream) unlock() {
	s.mutex.Unlock()
	s.appendMutex.Unlock()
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

// FinishStreams calls Finish on every stream.
func (s *Set) FinishStreams() error {
	for _, stream := range s.listStreams() {
		if err := stream.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// Finish writes every record of s, ends its segment and frees its buffers.
func (s *Stream) Finish() error {
	err := s.flush(true)
	s.lock()
	defer s.unlock()
	s.spare = nil
	if s.open.file == nil {
		s.footer = footerBuilder{}
	}
	return err
}

// allocateAligned returns an empty slice for direct reads and writes.
func allocateAligned(capacity int) []byte {
	memory := make([]byte, capacity+alignment)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))&(alignment-1):][:0:capacity]
}

// growAligned is slices.Grow for a slice from allocateAligned.
func growAligned(data []byte, byteCount int) []byte {
	if length := len(data) + byteCount; length > cap(data) {
		return append(allocateAligned(alignUp(length)), data...)
	}
	return data
}

// Append is AppendRecord without fingerprints.
func (s *Stream) Append(content []byte, tags uint64) (Location, error) {
	return s.AppendRecord(content, tags, nil)
}

// AppendRecord adds a record, which is readable at once and durable after the next commit. It adds tags to
// those of the segment, and in NodeFormat fingerprints to its footer. After an error, such as ErrDiskFull, nothing is added.
func (s *Stream) AppendRecord(content []byte, tags uint64, fingerprints []Fingerprint) (Location, error) {
	length := frameHeaderBytes + len(content)
	if len(content) == 0 || length > maxRecordBytes {
		return 0, fmt.Errorf("record has %d bytes, expected 1 to %d", len(content), maxRecordBytes-frameHeaderBytes)
	}
	s.lock()
	defer s.unlock()
	for len(s.open.data) > 0 && !s.hasRoomLocked(length) {
		if len(s.pending) == 0 {
			s.completeLocked(s.footer.isFull(), false)
		}
		s.unlock()
		err := s.writePending()
		if s.lock(); err != nil {
			return 0, err
		}
	}
	if s.open.file == nil {
		created, err := s.set.createFile(s)
		if err != nil {
			return 0, err
		}
		s.open = buffer{file: created}
		s.footer.startSegment()
	}
	if length > cap(s.open.data)-len(s.open.data) {
		if s.open.data, s.spare = s.spare, nil; length > cap(s.open.data) {
			s.open.data = allocateAligned(max(bufferBytes, alignUp(length)))
		}
	}
	location := newLocation(s.open.file.number, s.open.getEnd(), length)
	if s.set.format == NodeFormat {
		s.footer.addRecord(location.getOffset(), length, fingerprints)
	}
	s.open.data = appendFrame(s.open.data, content)
	s.open.file.tags.Or(tags)
	s.appendedBytes.Add(int64(length))
	return location, nil
}

// GetAppendedBytes returns the size of all records that s has taken.
func (s *Stream) GetAppendedBytes() int64 { return s.appendedBytes.Load() }

func (s *Stream) hasRoomLocked(length int) bool {
	return len(s.open.data)+length <= getMaxDataCount(s.shardsPerParity)*alignment && s.open.getEnd() < s.set.GetSegmentBytes() && !s.footer.isFull()
}

// completeLocked pads the open buffer and queues it, with its parity. It adds the pending footer if needsFooter is set or the segment ends.
func (s *Stream) completeLocked(needsFooter, shouldSeal bool) {
	complete := s.open
	if complete.file == nil || len(complete.data) == 0 && s.footer.isEmpty() && !shouldSeal {
		return
	}
	if s.set.format == NodeFormat && len(complete.data) > 0 {
		complete.padToSector()
		layout := newStripe(complete.offset, len(complete.data)/alignment, s.shardsPerParity)
		s.mutex.Unlock() // Reads need not wait for the encoder.
		complete.data = layout.appendParity(complete.data)
		s.mutex.Lock()
	}
	complete.isLast = shouldSeal || alignUp(complete.getEnd()) >= s.set.GetSegmentBytes()
	if (needsFooter || complete.isLast) && !s.footer.isEmpty() {
		s.mutex.Unlock() // A full footer takes many milliseconds.
		footer := s.footer.takeFooter(complete.getEnd())
		s.mutex.Lock()
		complete.data = append(growAligned(complete.data, len(footer)), footer...)
	}
	complete.isListable = s.footer.isEmpty()
	complete.padToSector()
	if s.open = (buffer{file: complete.file, offset: complete.getEnd()}); complete.isLast {
		s.open = buffer{}
	}
	s.pending = append(s.pending, complete)
}

func (s *Stream) flush(shouldSeal bool) error {
	if err := s.writePending(); err != nil { // Repeated failures must not queue one buffer each.
		return err
	}
	s.lock()
	s.completeLocked(true, shouldSeal)
	s.unlock()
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
		if s.pending = slices.Delete(s.pending, 0, 1); cap(next.data) == bufferBytes {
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
