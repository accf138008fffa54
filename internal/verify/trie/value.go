package trie

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Value is the in-memory form of a leaf's parts. Each part is its length as a uvarint, then its
// hash if it is longer than MaxInlinePartBytes, then its bytes. The last part is never empty, so
// equal leaves have equal values. A Value comes from this package's functions, and is trusted.
type Value []byte

// Part is one part of a Value. Both fields alias the value.
type Part struct {
	Data []byte
	// Hash is HashPart(Data) if Data is longer than MaxInlinePartBytes, and nil otherwise.
	Hash *Hash
}

// NewPart returns the part that holds data, and hashes it if necessary.
func NewPart(data []byte) Part {
	if len(data) <= MaxInlinePartBytes {
		return Part{Data: data}
	}
	hash := HashPart(data)
	return Part{data, &hash}
}

// NewValue returns the value that holds parts.
func NewValue(parts ...[]byte) Value {
	hashedParts := make([]Part, len(parts))
	for index, data := range parts {
		hashedParts[index] = NewPart(data)
	}
	return AppendValue(nil, hashedParts...)
}

// AppendValue appends the value that holds parts, without their trailing empty ones. It hashes
// nothing, so parts taken from other values are cheap to reuse.
func AppendValue(destination []byte, parts ...Part) Value {
	for len(parts) > 0 && len(parts[len(parts)-1].Data) == 0 {
		parts = parts[:len(parts)-1]
	}
	for _, part := range parts {
		destination = appendPart(destination, part.Data, part.Hash)
	}
	return destination
}

func appendPart(destination, data []byte, hash *Hash) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(data)))
	if len(data) > MaxInlinePartBytes {
		destination = append(destination, hash[:]...)
	}
	return append(destination, data...)
}

// Cut returns the first part of the non-empty value v, and the remaining parts.
func (v Value) Cut() (Part, Value) {
	if length := int(v[0]); length <= MaxInlinePartBytes {
		return Part{Data: v[1 : 1+length : 1+length]}, v[1+length:]
	}
	length, lengthBytes := decodeLongLength(binary.LittleEndian.Uint32(v))
	start := lengthBytes + HashBytes
	end := start + length
	return Part{v[start:end:end], (*Hash)(v[lengthBytes:start])}, v[end:]
}

// decodeLongLength decodes the length of a long part, a uvarint of 1 to 3 bytes, from the part's first
// 4 bytes. A branch on the number of bytes would be mispredicted for half of all documents.
func decodeLongLength(word uint32) (length, lengthBytes int) {
	hasSecond := word >> 7 & 1
	hasThird := word >> 15 & hasSecond
	return int(word&0x7f | word>>1&0x3f80&-hasSecond | word>>2&0x1fc000&-hasThird), int(1 + hasSecond + hasThird)
}

// GetPart returns the part at index, which is empty if v has fewer parts.
func (v Value) GetPart(index int) Part {
	for ; len(v) > 0; index-- {
		var part Part
		if part, v = v.Cut(); index == 0 {
			return part
		}
	}
	return Part{}
}

// AppendParts appends the parts of v.
func (v Value) AppendParts(destination []Part) []Part {
	for len(v) > 0 {
		var part Part
		part, v = v.Cut()
		destination = append(destination, part)
	}
	return destination
}

// AppendData appends the bytes of each part of v, for Entry.Parts.
func (v Value) AppendData(destination [][]byte) [][]byte {
	for end := 0; end < len(v); {
		start, length := end+1, int(v[end])
		if length > MaxInlinePartBytes {
			length, start = decodeLongLength(binary.LittleEndian.Uint32(v[end:]))
			start += end + HashBytes
		}
		end = start + length
		destination = append(destination, v[start:end:end])
	}
	return destination
}

// AppendStripped appends v without its hashes, for a disk or a network: each part with its length.
func (v Value) AppendStripped(destination []byte) []byte {
	for len(v) > 0 {
		var part Part
		part, v = v.Cut()
		destination = codec.AppendPrefixed(destination, part.Data)
	}
	return destination
}

// AppendRehashed appends the value whose AppendStripped form is stripped, which may be untrusted.
func AppendRehashed(destination, stripped []byte) (Value, error) {
	return appendUnstripped(destination, stripped, true)
}

// AppendUnhashed is AppendRehashed for a caller that fills in the hashes, which are zero.
func AppendUnhashed(destination, stripped []byte) (Value, error) {
	return appendUnstripped(destination, stripped, false)
}

func appendUnstripped(destination, stripped []byte, hashesParts bool) (Value, error) {
	reader := codec.NewReader(stripped)
	for partCount := 1; reader.Remaining() > 0; partCount++ {
		data := reader.ReadPrefixed("part", MaxPartBytes)
		if partCount > MaxPartCount || len(data) == 0 && reader.Remaining() == 0 {
			reader.Failf("part %d is a trailing empty part or exceeds the limit of %d parts", partCount, MaxPartCount)
		}
		var hash Hash
		if hashesParts && len(data) > MaxInlinePartBytes {
			hash = HashPart(data)
		}
		destination = appendPart(destination, data, &hash)
	}
	return destination, reader.Err()
}
