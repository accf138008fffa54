// Package codec reads the primitive values of proofjoin's binary formats from untrusted input.
//
// Each value has exactly one accepted encoding: fixed-width integers are big-endian, and
// variable-length integers are minimal unsigned LEB128, as written by encoding/binary.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed input")

// Reader decodes values from a byte slice without copying. After the first error, every method
// returns a zero value, so a caller can decode a whole structure and check Finish once.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns the first error, or nil.
func (r *Reader) Err() error { return r.err }

// Offset returns the number of bytes consumed.
func (r *Reader) Offset() int { return r.offset }

// Remaining returns the number of unread bytes, which is 0 after an error.
func (r *Reader) Remaining() int { return len(r.data) - r.offset }

// Failf records an error at the current offset, unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w at byte %d: %s", ErrMalformed, r.offset, fmt.Sprintf(format, arguments...))
		r.data = r.data[:r.offset]
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if r.Remaining() > 0 {
		r.Failf("%d trailing bytes", r.Remaining())
	}
	return r.err
}

// ReadBytes returns the next length bytes, which alias the input, or nil after an error.
func (r *Reader) ReadBytes(length int) []byte {
	if length < 0 || length > r.Remaining() {
		r.Failf("expected %d more bytes, found %d", length, r.Remaining())
		return nil
	}
	start := r.offset
	r.offset += length
	return r.data[start:r.offset:r.offset]
}

// ReadInto fills destination, such as a slice of a hash array.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadBytes(len(destination))) }

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() uint8 {
	if data := r.ReadBytes(1); data != nil {
		return data[0]
	}
	return 0
}

// ReadUint32 returns a big-endian 32-bit integer.
func (r *Reader) ReadUint32() uint32 {
	if data := r.ReadBytes(4); data != nil {
		return binary.BigEndian.Uint32(data)
	}
	return 0
}

// ReadUint64 returns a big-endian 64-bit integer.
func (r *Reader) ReadUint64() uint64 {
	if data := r.ReadBytes(8); data != nil {
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

// ReadUvarint returns an unsigned LEB128 integer, and rejects an encoding that is not minimal.
func (r *Reader) ReadUvarint() uint64 {
	if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
		r.offset++
		return uint64(r.data[r.offset-1])
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 || r.data[r.offset+size-1] == 0 {
		r.Failf("varint is truncated, overflows 64 bits or is not minimal")
		return 0
	}
	r.offset += size
	return value
}

// ReadVarint returns a zigzag-encoded signed integer, as written by binary.AppendVarint.
func (r *Reader) ReadVarint() int64 {
	zigzag := r.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount returns a uvarint that is at most limit. The error message calls the value name.
func (r *Reader) ReadCount(name string, limit int) int {
	if r.offset < len(r.data) {
		if count := int(r.data[r.offset]); count < 0x80 && count <= limit {
			r.offset++
			return count
		}
	}
	count := r.ReadUvarint()
	if count > uint64(max(limit, 0)) {
		r.Failf("%s is %d, expected at most %d", name, count, limit)
		return 0
	}
	return int(count)
}

// ReadPrefixed returns a byte string of at most limit bytes, as written by AppendPrefixed.
func (r *Reader) ReadPrefixed(name string, limit int) []byte {
	length := r.ReadUvarint()
	if length > uint64(max(limit, 0)) {
		r.Failf("%s has %d bytes, expected at most %d", name, length, limit)
		return nil
	}
	return r.ReadBytes(int(length))
}

// AppendPrefixed appends the length of data as a uvarint, then data.
func AppendPrefixed[T []byte | string](destination []byte, data T) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(data))), data...)
}
