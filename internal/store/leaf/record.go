// Package leaf encodes the record of a leaf on disk, and the delta that a stub keeps of the changes since that record.
//
// A record holds the hashes of groups of short entries, of long entries and of long parts. A load hashes what the delta has changed and
// all above the groups, and compares the result with the stub. So the checksum of a record's frame detects damage to it, and
// the stub a wrong record or delta. See journal/leaf-records.md.
package leaf

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/klauspost/compress/s2"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Numbers are uvarints, and strings have their length before them.
//
//	record  a format byte, the tree's name, the label's length in bits, the label's bytes, groups, hashes and a list
//	groups  a string with one byte for each group of consecutive entries: their number, plus hashedGroupFlag if it has a hash
//	hashes  those of the groups
//	list    the entries, as record_entry.go describes them, compressed with S2 in compressedFormat
//
// Other records in the same segments start with other bytes.
const (
	plainFormat      = 'l'
	compressedFormat = 'L'

	hashedGroupFlag = 0x80

	// maxListBytes exceeds the list of the largest entry, which is the largest leaf.
	maxListBytes = (trie.MaxPartCount + 1) * trie.MaxPartBytes
	// maxRetainedBytes is the capacity of the largest buffer that outlives the next call.
	maxRetainedBytes = 256 << 10
)

// recordBody is all that follows the header of a record, which it aliases.
type recordBody struct {
	groups      []byte
	groupHashes []trie.Hash
	list        []byte
}

func parseGroup(group byte) (entryCount int, hasHash bool) {
	return int(group &^ hashedGroupFlag), group&hashedGroupFlag != 0
}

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

func splitRecord(record []byte) (header Header, body recordBody, err error) {
	reader := codec.NewReader(record)
	if format := reader.ReadUint8(); !IsRecord(record) {
		reader.Failf("format is %#x, expected %#x or %#x", format, plainFormat, compressedFormat)
	}
	header.Tree = reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes)
	header.Label.Bits = reader.ReadCount("label length", 8*trie.MaxKeyBytes)
	header.Label.Key = reader.ReadBytes((header.Label.Bits + 7) / 8)
	body.groups = reader.ReadPrefixed("groups", math.MaxUint16)
	hashCount := 0
	for _, group := range body.groups {
		entryCount, hasHash := parseGroup(group)
		if hasHash {
			hashCount++
		}
		if entryCount == 0 || hasHash && entryCount > fragment.MaxGroupCount {
			reader.Failf("a group has %d entries, expected 1 to %d", entryCount, fragment.MaxGroupCount)
		}
	}
	if hashes := reader.ReadBytes(hashCount * trie.HashBytes); len(hashes) > 0 {
		body.groupHashes = unsafe.Slice((*trie.Hash)(hashes), hashCount)
	}
	body.list = reader.ReadBytes(reader.Remaining())
	return header, body, reader.Err()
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
type Encoder struct {
	compressed []byte
	entries    []trie.Leaf
	groups     []fragment.Group
}

// EncodeRecord appends the record of a whole cached leaf of tree. It hashes nothing.
func (e *Encoder) EncodeRecord(destination []byte, tree string, subtree node.Reference) []byte {
	e.entries = fragment.AppendEntries(e.entries[:0], subtree)
	entries := e.entries
	defer clear(entries)
	formatOffset := len(destination)
	label := node.GetSharedLabel(entries[0].Key, entries[len(entries)-1].Key)
	destination = codec.AppendPrefixed(append(destination, plainFormat), tree)
	destination = label.AppendMinimum(binary.AppendUvarint(destination, uint64(label.Bits)))
	destination = e.appendGroups(destination, subtree)

	listOffset := len(destination)
	var previousKey []byte
	var lengths entryLengths
	for _, entry := range entries {
		destination = appendRecordEntry(destination, previousKey, entry, &lengths)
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

func (e *Encoder) appendGroups(destination []byte, subtree node.Reference) []byte {
	e.groups = fragment.AppendGroups(e.groups[:0], subtree)
	defer clear(e.groups)
	destination = binary.AppendUvarint(destination, uint64(len(e.groups)))
	for _, group := range e.groups {
		if destination = append(destination, byte(group.EntryCount)); group.Hash != nil {
			destination[len(destination)-1] |= hashedGroupFlag
		}
	}
	for _, group := range e.groups {
		if group.Hash != nil {
			destination = append(destination, group.Hash[:]...)
		}
	}
	return destination
}
