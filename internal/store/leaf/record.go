// Package leaf encodes the record of a leaf on disk, and the delta that a stub keeps of the changes since that record.
//
// A record holds no hash. A load hashes every byte of the entries and compares the result with the stub, so no damage to
// a record or a delta can give wrong data. See journal/leaf-records.md.
package leaf

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Numbers are uvarints, and strings have their length before them.
//
//	record  a format byte, the tree's name, the label's length in bits, the label's bytes, and a list
//	list    a key and a patch for each entry, compressed with S2 in compressedFormat
//	key     the number of bytes shared with the previous key, and a string of the rest
//	patch   a trie.PartMask, and a string for each part in it. It replaces those parts, here of the empty value
//
// Other records in the same segments start with other bytes.
const (
	plainFormat      = 'l'
	compressedFormat = 'L'

	// maxListBytes exceeds the list of the largest entry, which is the largest leaf.
	maxListBytes = (trie.MaxPartCount + 1) * trie.MaxPartBytes
	// maxRetainedBytes is the capacity of the largest buffer that outlives the next call.
	maxRetainedBytes = 256 << 10
)

// Header tells the cleaner and a purge where the stub of a record is. If the record is live, its stub is among those of
// Tree whose labels overlap Label. That is nearly always one stub, but a delta can lengthen or shorten its label.
type Header struct {
	Tree []byte
	// Label is the longest prefix that the record's keys share.
	Label trie.Label
}

// IsRecord reports whether content starts like the record of a leaf.
func IsRecord(content []byte) bool {
	return len(content) > 0 && (content[0] == plainFormat || content[0] == compressedFormat)
}

// ParseHeader returns the header of record, which it aliases, or segment.ErrCorrupt.
func ParseHeader(record []byte) (Header, error) {
	header, _, err := splitRecord(record)
	return header, wrapCorruption(err)
}

func splitRecord(record []byte) (header Header, list []byte, err error) {
	reader := codec.NewReader(record)
	if format := reader.ReadUint8(); !IsRecord(record) {
		reader.Failf("format is %#x, expected %#x or %#x", format, plainFormat, compressedFormat)
	}
	header.Tree = reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes)
	header.Label.Bits = reader.ReadCount("label length", 8*trie.MaxKeyBytes)
	header.Label.Key = reader.ReadBytes((header.Label.Bits + 7) / 8)
	list = reader.ReadBytes(reader.Remaining())
	return header, list, reader.Err()
}

func wrapCorruption(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: leaf: %w", segment.ErrCorrupt, err)
}

// resetBuffer returns an empty buffer with at least capacity, and drops one that only a large entry needed.
func resetBuffer(buffer []byte, capacity int) []byte {
	if cap(buffer) < capacity || cap(buffer) > maxRetainedBytes {
		return make([]byte, 0, capacity+capacity/4)
	}
	return buffer[:0]
}

// Encoder holds the buffers of EncodeRecord. The zero value is ready for use. It is not safe for concurrent use.
type Encoder struct{ compressed []byte }

// EncodeRecord appends the record of the leaf of tree that has entries, which are sorted and not empty.
func (e *Encoder) EncodeRecord(destination []byte, tree string, entries []trie.Leaf) []byte {
	formatOffset := len(destination)
	label := node.GetSharedLabel(entries[0].Key, entries[len(entries)-1].Key)
	destination = codec.AppendPrefixed(append(destination, plainFormat), tree)
	destination = label.AppendMinimum(binary.AppendUvarint(destination, uint64(label.Bits)))

	listOffset := len(destination)
	var previousKey []byte
	for _, entry := range entries {
		destination = appendKey(destination, previousKey, entry.Key)
		destination = appendPatch(destination, entry.Value, findPresentParts(entry.Value))
		previousKey = entry.Key
	}
	list := destination[listOffset:]
	e.compressed = s2.Encode(resetBuffer(e.compressed, s2.MaxEncodedLen(len(list))), list)
	if len(e.compressed) >= len(list) {
		return destination
	}
	destination[formatOffset] = compressedFormat
	return append(destination[:listOffset], e.compressed...)
}
