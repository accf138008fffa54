package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// Location names a record by its segment, its offset and an upper bound of its length. Its lowest
// FlagBitCount bits belong to the caller, and this package ignores them. Locations sort like offsets.
type Location uint64

// FlagBitCount is the number of bits of a Location that belong to the caller.
const FlagBitCount = 2

const (
	lengthBitCount, offsetBitCount = 12, 30
	offsetShift                    = FlagBitCount + lengthBitCount
	numberShift                    = offsetShift + offsetBitCount
	maxSegmentCount                = 1 << (64 - numberShift)
	// A length below fineLengthCount fine units is stored in those, and a longer one in coarse units.
	fineLengthCount, fineUnitBytes, coarseUnitBytes = 1 << (lengthBitCount - 1), 8, 32 << 10
	maxRecordBytes                                  = (fineLengthCount - 1) * coarseUnitBytes
)

func newLocation(number uint32, offset int64, length int) Location {
	code := (length + fineUnitBytes - 1) / fineUnitBytes
	if code >= fineLengthCount {
		code = fineLengthCount + (length+coarseUnitBytes-1)/coarseUnitBytes
	}
	return Location(number)<<numberShift | Location(offset)<<offsetShift | Location(code)<<FlagBitCount
}

// GetSegment returns the number of the record's segment.
func (l Location) GetSegment() uint32 { return uint32(l >> numberShift) }

func (l Location) getOffset() int64 { return int64(l >> offsetShift & (1<<offsetBitCount - 1)) }

// GetLength returns an upper bound of the record's length on disk.
func (l Location) GetLength() int {
	code := int(l >> FlagBitCount & (1<<lengthBitCount - 1))
	if code < fineLengthCount {
		return code * fineUnitBytes
	}
	return (code - fineLengthCount) * coarseUnitBytes
}

// IsCoarse reports whether GetLength can be up to twice the record's length. Any other exceeds it by less than 8 bytes.
func (l Location) IsCoarse() bool { return l.GetLength() >= fineLengthCount*fineUnitBytes }

// String returns the segment and the offset.
func (l Location) String() string {
	return fmt.Sprintf("offset %d of segment %d", l.getOffset(), l.GetSegment())
}

// A frame is the CRC-32C of its remaining bytes, the length of its content, and the content. The lowest
// bit of the checksum is set, so a frame never starts like the zeros that pad each write to a multiple of alignment.
const (
	frameHeaderBytes = 8
	// footerFlag is set in the length of a frame that is a part of a footer, or has parity.
	footerFlag = 1 << 31
	// zeroedMarker, which is even, replaces the first byte of a zeroed frame. That keeps its length, so a scan can skip it.
	zeroedMarker = 0x5a
	// alignment divides the address, offset and length of a direct read or write.
	alignment = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) | 1 }

func appendFrame(destination, content []byte) []byte {
	return appendFlaggedFrame(destination, content, 0)
}

func appendFooterFrame(destination, content []byte) []byte {
	return appendFlaggedFrame(destination, content, footerFlag)
}

func appendFlaggedFrame(destination, content []byte, flags uint32) []byte {
	start := len(destination)
	destination = append(append(destination, make([]byte, frameHeaderBytes)...), content...)
	finishFrame(destination[start:], flags)
	return destination
}

// finishFrame sets the header of frame, which has its content.
func finishFrame(frame []byte, flags uint32) {
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeaderBytes)|flags)
	binary.LittleEndian.PutUint32(frame, computeChecksum(frame[4:]))
}

// getFrameLength returns the length of the frame that data starts with, or that of a header if data is shorter.
func getFrameLength(data []byte) int {
	if len(data) < frameHeaderBytes {
		return frameHeaderBytes
	}
	return frameHeaderBytes + int(binary.LittleEndian.Uint32(data[4:])&^footerFlag)
}

func isFooterFrame(frame []byte) bool { return binary.LittleEndian.Uint32(frame[4:])&footerFlag != 0 }

// isZeroedFrame reports whether data starts with a whole frame that has zeroedMarker.
func isZeroedFrame(data []byte) bool {
	return data[0] == zeroedMarker && getFrameLength(data) <= len(data)
}

// writeZeroedHeader turns frame, which is all zeros, into a zeroed frame.
func writeZeroedHeader(frame []byte) {
	binary.LittleEndian.PutUint64(frame, uint64(len(frame)-frameHeaderBytes)<<32|zeroedMarker)
}

// parseFrame returns the content of the frame that data starts with.
func parseFrame(data []byte) ([]byte, error) {
	if getFrameLength(data) > len(data) {
		return nil, fmt.Errorf("%w: record is truncated", ErrCorrupt)
	}
	end := getFrameLength(data)
	if actual, expected := computeChecksum(data[4:end]), binary.LittleEndian.Uint32(data); actual != expected {
		return nil, fmt.Errorf("%w: record has checksum %08x, expected %08x", ErrCorrupt, actual, expected)
	}
	return data[frameHeaderBytes:end:end], nil
}

func alignUp[T int | int64](value T) T { return (value + alignment - 1) &^ (alignment - 1) }
