package trie

import (
	"bytes"
	"encoding/binary"
)

// The key of an index entry starts with fields that its body, part 0, repeats. A packed body omits those. Its first byte
// has the source of each of the body's first four fields, from the low bits on. The verifier hashes the
// unpacked body, so packing is trusted no more than any other encoding. See journal/frequent-targets.md.
const (
	// PackedBodyFlag, in a leaf's part count, means that part 0 is a packed body.
	PackedBodyFlag = 64

	// bodyVersion starts a body. Each field is then its length plus 1, or 0 if it is absent, and its value.
	bodyVersion = 1
	// maxFieldBytes is the length of the longest field whose header is one byte, with that header.
	maxFieldBytes = 0x7f
	numberBytes   = 8

	sourceBits      = 2
	maxSourceCount  = 8 / sourceBits
	sentField       = 0
	stringComponent = 1
	numberComponent = 2
)

// packedHead is the start of a packed body, which the rest of the body follows unchanged.
type packedHead [1 + maxSourceCount*maxFieldBytes]byte

// pack returns the two pieces of the packed form of body, or nil and body if no field is in key or the result would not be long.
func (h *packedHead) pack(key, body []byte) (head, rest []byte) {
	var sources byte
	// h[:length] is the packed form of body[:packedOffset].
	offset, packedOffset, length := 1, 1, 1
	for shift := 0; shift < 8 && offset+1 < len(body) && len(key) > 0 && body[0] == bodyVersion; shift += sourceBits {
		start, header := offset, int(body[offset])
		if offset += max(header, 1); header > maxFieldBytes || offset > len(body) {
			break
		}
		if body[start+1] != key[0] || header <= 1 {
			continue
		}
		value := body[start+1 : offset]
		isNumber := len(value) == numberBytes && len(key) >= numberBytes && binary.LittleEndian.Uint64(key) == binary.LittleEndian.Uint64(value)
		isString := isStringComponent(key, value)
		if !isString && !isNumber {
			continue
		}
		if length, packedOffset = length+copy(h[length:], body[packedOffset:start]), offset; !isString {
			// A number is usually the last column before the primary key, and the next field's length would cost a mispredicted branch.
			sources |= numberComponent << shift
			break
		}
		sources, key = sources|stringComponent<<shift, key[len(value)+1:]
	}
	if sources == 0 || length+len(body)-packedOffset <= MaxInlinePartBytes {
		return nil, body
	}
	h[0] = sources
	return h[:length], body[packedOffset:]
}

// isStringComponent reports whether value is the bytes of key before its first 0x00.
func isStringComponent(key, value []byte) bool {
	if len(key) <= len(value) || key[len(value)] != 0 {
		return false
	}
	for index, next := range value {
		if next != key[index] || next == 0 {
			return false
		}
	}
	return true
}

// AppendUnpackedBody appends the body that packed encodes in the leaf with key. It returns false if packed is malformed.
func AppendUnpackedBody(destination, key, packed []byte) ([]byte, bool) {
	if len(packed) <= MaxInlinePartBytes {
		return destination, false
	}
	sources, rest := packed[0], packed[1:]
	for destination = append(destination, bodyVersion); sources != 0; sources >>= sourceBits {
		switch source, length := sources&(1<<sourceBits-1), bytes.IndexByte(key, 0); {
		case source == sentField && len(rest) > 0 && rest[0] <= maxFieldBytes && int(rest[0]) <= len(rest):
			length = max(int(rest[0]), 1)
			destination, rest = append(destination, rest[:length]...), rest[length:]
		case source == stringComponent && length >= 0 && length < maxFieldBytes:
			destination, key = append(append(destination, byte(length+1)), key[:length]...), key[length+1:]
		case source == numberComponent && len(key) >= numberBytes:
			destination, key = append(append(destination, numberBytes+1), key[:numberBytes]...), key[numberBytes:]
		default:
			return destination, false
		}
	}
	return append(destination, rest...), true
}
