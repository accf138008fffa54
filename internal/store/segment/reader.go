package segment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

const (
	// MaxBatchLength is the largest number of records that one call of Reader.Read takes.
	MaxBatchLength = 32
	// Records that are at most maxGapBytes apart share a read of at most maxMergedBytes.
	maxGapBytes, maxMergedBytes = alignment, 128 << 10
	// scanBytes is the length of the reads of Scan.
	scanBytes = 1 << 20
)

// read is one transfer from a file. Its offset and the length of buffer are aligned.
type read struct {
	file   *file
	offset int64
	length int
	buffer []byte
}

// Reader reads batches of records, on one goroutine at a time. The zero value is ready for use. Call Trim after the last read.
type Reader struct {
	buffer readBuffer
	order  []int
	reads  []read
	// readIndexes holds the index in reads of each location, or -1.
	readIndexes [MaxBatchLength]int
	contents    [MaxBatchLength][]byte
	submission  submission
}

// Read returns the content of the record at each location. The reads run concurrently, and the result
// is valid until the next call.
func (r *Reader) Read(s *Set, locations []Location) (contents [][]byte, err error) {
	err = diskread.Retry(func() (err error) {
		contents, err = r.ReadOnce(s, locations)
		return err
	})
	return contents, err
}

// ReadOnce is Read that returns ErrCorrupt after the first media error, for a caller that has another copy.
func (r *Reader) ReadOnce(s *Set, locations []Location) ([][]byte, error) {
	err := s.use(func() error {
		if err := r.planReads(s, locations); err != nil {
			return err
		}
		s.readCount.Add(int64(len(r.reads)))
		return r.runReads(s)
	})
	if diskread.IsMediaError(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	contents := r.contents[:len(locations)]
	for index, location := range locations {
		if readIndex := r.readIndexes[index]; readIndex >= 0 {
			source := &r.reads[readIndex]
			data := source.buffer[min(location.getOffset()-source.offset, int64(len(source.buffer))):]
			contents[index] = data[:min(len(data), location.GetLength())]
		}
	}
	for index, location := range locations {
		if index == 0 {
			prefetchRecord(contents[0])
		}
		if index+1 < len(contents) {
			prefetchRecord(contents[index+1])
		}
		if contents[index], err = parseFrame(contents[index]); err != nil {
			return nil, fmt.Errorf("%v: %w", location, err)
		}
	}
	return contents, nil
}

// prefetchRecord starts to load data, which the device has written, into the CPU cache. The checksum reads three short streams at
// once, which the processor does not prefetch.
func prefetchRecord(data []byte) {
	slab.PrefetchRange(slab.GetAddress(unsafe.SliceData(data)), min(len(data), maxMergedBytes))
}

// Trim ends the use of the last result, and returns its buffer.
func (r *Reader) Trim() {
	r.buffer.release()
	clear(r.reads)
	r.reads = r.reads[:0]
	clear(r.contents[:])
}

// planReads merges adjacent records into reads, and copies the records that are not written yet.
func (r *Reader) planReads(s *Set, locations []Location) error {
	r.Trim()
	r.order = r.order[:0]
	for index := range locations {
		r.order = append(r.order, index)
	}
	slices.SortFunc(r.order, func(a, b int) int { return cmp.Compare(locations[a], locations[b]) })
	for _, index := range r.order {
		location := locations[index]
		source, err := s.findFile(location.GetSegment())
		if err != nil {
			return err
		}
		if stream := source.stream.Load(); stream != nil && location.getOffset() >= source.writtenBytes.Load() {
			if r.contents[index], r.readIndexes[index] = stream.copyUnwritten(location), -1; r.contents[index] != nil {
				continue
			}
		}
		start, end := location.getOffset()&-alignment, alignUp(location.getOffset()+int64(location.GetLength()))
		end = max(start, min(end, source.writtenBytes.Load()))
		last := len(r.reads) - 1
		if last < 0 || r.reads[last].file != source || start > r.reads[last].offset+int64(r.reads[last].length)+maxGapBytes || end > r.reads[last].offset+maxMergedBytes {
			r.reads, last = append(r.reads, read{file: source, offset: start}), last+1
		}
		r.reads[last].length, r.readIndexes[index] = max(r.reads[last].length, int(end-r.reads[last].offset)), last
	}
	totalBytes := 0
	for index := range r.reads {
		totalBytes += alignUp(r.reads[index].length)
	}
	r.buffer = getReadArena().allocateBuffer(max(totalBytes, alignment))
	memory := r.buffer.memory
	for index := range r.reads {
		length := r.reads[index].length
		r.reads[index].buffer, memory = memory[:length], memory[alignUp(length):alignUp(length)]
	}
	return nil
}

// runReads fills the buffers, and shortens those that a file ends in.
func (r *Reader) runReads(s *Set) error {
	if len(r.reads) > 0 && r.reads[0].file.Fd() != vfs.InvalidFd {
		if queue, err := s.getQueue(); err == nil {
			return queue.run(&r.submission, r.reads)
		}
	}
	for index := range r.reads {
		next := &r.reads[index]
		count, err := next.file.ReadAt(next.buffer, next.offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		next.buffer = next.buffer[:count]
	}
	return nil
}

// readAligned fills data, which is from allocateAligned, with written bytes of source.
func (s *Set) readAligned(ctx context.Context, source *file, data []byte, offset int64) error {
	s.readCount.Add(1)
	err := retryRead(ctx, func() error {
		return s.use(func() error {
			source.zeroMutex.RLock()
			defer source.zeroMutex.RUnlock()
			_, err := source.ReadAt(data, offset)
			return err
		})
	})
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: segment %d is shorter than %d bytes", ErrCorrupt, source.number, offset+int64(len(data)))
	}
	return err
}

// Scan calls visit with the records of a sealed segment, in order and about a megabyte at a time. It checks the
// checksums of footers too. It omits zeroed records, and in NodeFormat damage to one byte can look like that.
func (s *Set) Scan(number uint32, visit func(locations []Location, contents [][]byte) error) error {
	source, err := s.findFile(number)
	if err != nil {
		return err
	}
	return s.scanFile(context.Background(), source, func(_ int64, locations []Location, contents [][]byte) error { return visit(locations, contents) })
}

// scanFile is Scan for the bytes that source has now. It also passes the number of bytes by which it has advanced.
func (s *Set) scanFile(ctx context.Context, source *file, visit func(byteCount int64, locations []Location, contents [][]byte) error) error {
	var locations []Location
	var contents [][]byte
	length := source.writtenBytes.Load()
	memory := allocateAligned(int(min(scanBytes, length)))
	for offset := int64(0); offset < length; {
		firstOffset := offset
		start := offset &^ (alignment - 1)
		data := memory[:min(int64(cap(memory)), length-start)]
		if err := s.readAligned(ctx, source, data, start); err != nil {
			return err
		}
		locations, contents = locations[:0], contents[:0]
		for end := start + int64(len(data)); offset < end; {
			rest := data[offset-start:]
			if padding := rest[:alignUp(offset)-offset]; len(padding) > 0 && rest[0] == 0 && len(bytes.TrimLeft(padding, "\x00")) == 0 {
				offset += int64(len(padding))
				continue
			}
			if frameLength := getFrameLength(rest); end < length && frameLength > len(rest) && frameLength <= maxRecordBytes {
				if frameLength+alignment > cap(memory) {
					memory = allocateAligned(alignUp(frameLength) + alignment)
				}
				break // The next read starts with this record.
			}
			if s.format == NodeFormat && isZeroedFrame(rest) {
				offset += int64(getFrameLength(rest))
				continue
			}
			content, err := parseFrame(rest)
			location := newLocation(source.number, offset, frameHeaderBytes+len(content))
			if err != nil {
				return fmt.Errorf("%v: %w", location, err)
			}
			if !isFooterFrame(rest) {
				locations, contents = append(locations, location), append(contents, content)
			}
			offset += int64(frameHeaderBytes + len(content))
		}
		if err := visit(offset-firstOffset, locations, contents); err != nil {
			return err
		}
	}
	return nil
}
