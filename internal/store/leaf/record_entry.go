package leaf

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// An entry of a record is:
//
//	head     twice the number of bytes that the key shares with the previous key, plus 1 if the lengths follow
//	lengths  those of the key and of the stored value. They are omitted if both equal those of the previous entry
//	suffix   the rest of the key
//	value    a trie.Value without the hashes of the parts below minHashedPartBytes
//
// So an entry of inline parts is two copies away from its form in a fragment.

// minHashedPartBytes is the length of the shortest part whose hash a record stores. See journal/leaf-records.md.
const minHashedPartBytes = 120

// entryLengths are those of the previous entry of a record.
type entryLengths struct{ keyBytes, valueBytes int }

// isHashOmitted reports whether a part of this length has a hash in a trie.Value, and none in a record.
func isHashOmitted(partBytes int) bool {
	return partBytes > trie.MaxInlinePartBytes && partBytes < minHashedPartBytes
}

// appendRecordEntry appends entry, and updates previous.
func appendRecordEntry(destination, previousKey []byte, entry trie.Leaf, previous *entryLengths) []byte {
	lengths := entryLengths{len(entry.Key), len(entry.Value)}
	for rest := entry.Value; len(rest) > 2*trie.HashBytes; {
		var part trie.Part
		if part, rest = rest.Cut(); isHashOmitted(len(part.Data)) {
			lengths.valueBytes -= trie.HashBytes
		}
	}
	sharedBytes := countSharedBytes(previousKey, entry.Key)
	if lengths == *previous {
		destination = binary.AppendUvarint(destination, uint64(2*sharedBytes))
	} else {
		destination = binary.AppendUvarint(destination, uint64(2*sharedBytes+1))
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(lengths.keyBytes)), uint64(lengths.valueBytes))
		*previous = lengths
	}
	destination = append(destination, entry.Key[sharedBytes:]...)
	if lengths.valueBytes == len(entry.Value) {
		return append(destination, entry.Value...)
	}
	for rest := entry.Value; len(rest) > 0; {
		var part trie.Part
		part, rest = rest.Cut()
		if destination = binary.AppendUvarint(destination, uint64(len(part.Data))); len(part.Data) >= minHashedPartBytes {
			destination = append(destination, part.Hash[:]...)
		}
		destination = append(destination, part.Data...)
	}
	return destination
}

// readUvarint returns the number of at most 4 bytes at offset, and the offset after it. Both exceed every limit if there is none.
func readUvarint(data []byte, offset int) (value, end int) {
	const invalid = 1 << 28
	for shift := 0; shift < 28 && offset < len(data); shift += 7 {
		next := data[offset]
		offset++
		if value |= int(next&0x7f) << shift; next < 0x80 {
			return value, offset
		}
	}
	return invalid, invalid
}

// findStoredPart returns where the bytes of the part at offset of a stored value start and end. The end exceeds the value if
// the part is malformed.
func findStoredPart(value []byte, offset int) (start, end int) {
	length, start := readUvarint(value, offset)
	if isPadded := start > offset+1 && length < 1<<(7*(start-offset-1)&31); isPadded || length > trie.MaxPartBytes {
		return start, len(value) + 1
	}
	if length >= minHashedPartBytes {
		start += trie.HashBytes
	}
	return start, start + length
}

// hasOnlyInlineParts reports whether value is a list of inline parts, which a record stores unchanged.
func hasOnlyInlineParts(value []byte) bool {
	offset := 0
	for offset < len(value) && value[offset] <= trie.MaxInlinePartBytes {
		offset += 1 + int(value[offset])
	}
	return offset == len(value)
}
