package segment

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
)

// A stream from NewParityStream pads each write of records, its stripe, to whole sectors, and follows it with a parity frame. That
// has footerFlag, so a scan checks and skips it, and no footer lists it. Its content is:
//
//	parityMarker, the offset of the stripe in 8 bytes, the CRC-32C of each sector of the stripe in 4 bytes, and the columns
//
// Column c of m is the XOR of the sectors whose index is c modulo m. So a stripe survives one damaged sector in each column, and
// with that any run of up to m. Nothing depends on the parity frame's own checksum: that of the restored record decides.
//
// Invariant: no record of such a stream is zeroed, because its column would keep its bytes. See journal/index-parity.md.
const (
	parityMarker      = "parity\x00\x01"
	parityHeaderBytes = frameHeaderBytes + len(parityMarker) + 8
	sectorsPerColumn  = 8
)

// NewParityStream is NewStream for records of which no other store has a copy; see RestoreRecord. They take an eighth more space.
func (s *Set) NewParityStream() *Stream {
	stream := s.NewStream()
	stream.lock()
	defer stream.unlock()
	stream.hasParity = true
	return stream
}

func countColumns(sectorCount int) int {
	return (sectorCount + sectorsPerColumn - 1) / sectorsPerColumn
}

// encodeParity returns the parity frame of stripe, which is whole sectors at offset, in memory for a direct write.
func encodeParity(stripe []byte, offset int64) []byte {
	sectorCount := len(stripe) / alignment
	columnCount, columnsOffset := countColumns(sectorCount), parityHeaderBytes+crc32.Size*sectorCount
	length := columnsOffset + columnCount*alignment
	frame := allocateAligned(alignUp(length))[:length]
	copy(frame[frameHeaderBytes:], parityMarker)
	binary.LittleEndian.PutUint64(frame[frameHeaderBytes+len(parityMarker):], uint64(offset))
	for index := range sectorCount {
		sector, column := stripe[index*alignment:][:alignment], frame[columnsOffset+index%columnCount*alignment:][:alignment]
		binary.LittleEndian.PutUint32(frame[parityHeaderBytes+crc32.Size*index:], crc32.Checksum(sector, castagnoli))
		subtle.XORBytes(column, column, sector)
	}
	finishFrame(frame, footerFlag)
	return frame
}

// RestoreRecord returns the content of a damaged record from the rest of its stripe. It returns ErrCorrupt if the record has
// no parity, or too much damage. It changes no file.
func (s *Set) RestoreRecord(location Location) ([]byte, error) {
	source, err := s.findFile(location.GetSegment())
	if err != nil {
		return nil, err
	}
	return restoreRecord(location, func(sector []byte, offset int64) (int, error) {
		// A read of a bad sector can take seconds, and many records share a stripe.
		if failure, isUnreadable := source.unreadableSectors.Load(offset); isUnreadable {
			return 0, failure.(error)
		}
		var count int
		err := s.use(func() (err error) {
			count, err = source.ReadAt(sector, offset)
			return err
		})
		if diskread.IsMediaError(err) {
			source.unreadableSectors.Store(offset, err)
		}
		return count, err
	})
}

// sectorReader is io.ReaderAt for single sectors of a segment.
type sectorReader func(sector []byte, offset int64) (int, error)

// appendSector appends zeros for a sector that is unreadable or beyond the end of the file.
func (r sectorReader) appendSector(destination []byte, offset int64) ([]byte, error) {
	sector := allocateAligned(alignment)[:alignment]
	_, err := r(sector, offset)
	if diskread.IsMediaError(err) || err == io.EOF { //nolint:errorlint // io.ReaderAt does not wrap it.
		err = nil
	}
	return append(destination, sector...), err
}

// stripe is the decoded parity frame of the sectors from offset on.
type stripe struct {
	read               sectorReader
	offset             int64
	checksums, columns []byte
}

func restoreRecord(location Location, read sectorReader) ([]byte, error) {
	found, err := findStripe(location, read)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", location, err)
	}
	firstIndex, skippedBytes := int(location.getOffset()-found.offset)/alignment, int(location.getOffset()%alignment)
	var data []byte
	for index := firstIndex; index < found.countSectors() && len(data) < skippedBytes+location.GetLength(); index++ {
		if data, err = found.appendSector(data, index); err != nil {
			return nil, err
		}
	}
	content, err := parseFrame(data[skippedBytes:])
	if err != nil {
		return nil, fmt.Errorf("%v, restored from its parity: %w", location, err)
	}
	return content, nil
}

// findStripe searches for the first parity frame after the record at location, which is at most one write away.
func findStripe(location Location, read sectorReader) (_ *stripe, err error) {
	start := location.getOffset() &^ (alignment - 1)
	var frame []byte
	for end := start + alignment; end <= start+int64(max(writeBytes, alignUp(location.GetLength()))); end += alignment {
		if frame, err = read.appendSector(frame[:0], end); err != nil {
			return nil, err
		}
		rest, hasMarker := bytes.CutPrefix(frame[frameHeaderBytes:], []byte(parityMarker))
		offset := int64(min(binary.LittleEndian.Uint64(rest), math.MaxInt64))
		if !hasMarker || offset > start || offset%alignment != 0 || end-offset > maxRecordBytes+alignment {
			continue
		}
		sectorCount := int(end-offset) / alignment
		columnsOffset := parityHeaderBytes + crc32.Size*sectorCount
		length := columnsOffset + countColumns(sectorCount)*alignment
		if getFrameLength(frame) != length {
			continue
		}
		for len(frame) < length && err == nil {
			frame, err = read.appendSector(frame, end+int64(len(frame)))
		}
		if err != nil {
			return nil, err
		}
		return &stripe{read, offset, frame[parityHeaderBytes:columnsOffset], frame[columnsOffset:length]}, nil
	}
	return nil, fmt.Errorf("%w: no parity follows the record", ErrCorrupt)
}

func (s *stripe) countSectors() int { return len(s.checksums) / crc32.Size }

// appendSector appends the sector with this index, which it computes from its column if its checksum is wrong.
func (s *stripe) appendSector(destination []byte, index int) (_ []byte, err error) {
	if destination, err = s.read.appendSector(destination, s.offset+int64(index)*alignment); err != nil {
		return nil, err
	}
	sector, columnCount := destination[len(destination)-alignment:], len(s.columns)/alignment
	if crc32.Checksum(sector, castagnoli) == binary.LittleEndian.Uint32(s.checksums[crc32.Size*index:]) {
		return destination, nil
	}
	copy(sector, s.columns[index%columnCount*alignment:])
	var other []byte
	for otherIndex := index % columnCount; otherIndex < s.countSectors() && err == nil; otherIndex += columnCount {
		if otherIndex != index {
			other, err = s.read.appendSector(other[:0], s.offset+int64(otherIndex)*alignment)
			subtle.XORBytes(sector, sector, other)
		}
	}
	return destination, err
}
