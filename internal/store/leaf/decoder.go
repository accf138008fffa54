package leaf

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/klauspost/compress/s2"

	"github.com/proofjoin/proofjoin/internal/store/batchsha"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Decoder turns a record and a delta into a leaf. Whatever they hold, it allocates little more than maxListBytes and twice
// the stub's leaf. The zero value is ready for use. It is not safe for concurrent use.
type Decoder struct {
	hasher batchsha.Hasher
	parts  partList
	// list is the decompressed list, and recordKey is the last key that was read from it.
	list, recordKey []byte
	operations      deltaReader
	// data holds the keys and values of entries. It has its final capacity from the start, because hasher points into it.
	data    []byte
	entries []trie.Leaf
	stub    *node.Stub
	builder fragment.Builder
	scratch scratchAllocator
}

// DecodeLeaf returns the subtree of stub, whose record is given, as builder would build it. It returns segment.ErrCorrupt, and
// allocates nothing from builder, unless the record with the stub's delta has exactly the entries that the stub commits to.
func (d *Decoder) DecodeLeaf(stub *node.Stub, record []byte, builder *fragment.Builder) (node.Reference, error) {
	d.builder.Kind = builder.Kind
	d.builder.Limit = builder.Limit
	d.builder.AllowsSparse = builder.AllowsSparse
	subtree, err := d.decode(stub, record)
	if err != nil {
		return 0, err
	}
	return copySubtree(builder.Allocator, subtree), nil
}

// DecodeEntries is DecodeLeaf for a caller that needs no subtree, such as the cleaner, a transfer or a check of the whole
// store. It hashes as much. The entries are valid until the next call.
func (d *Decoder) DecodeEntries(stub *node.Stub, record []byte, kind trie.Kind) ([]trie.Leaf, error) {
	d.builder.Kind = kind
	d.builder.Limit = node.GetDefaultLimits().Fragment
	if _, err := d.decode(stub, record); err != nil {
		return nil, err
	}
	return d.entries, nil
}

// decode sets d.entries, and returns their subtree in d.scratch.
func (d *Decoder) decode(stub *node.Stub, record []byte) (subtree node.Reference, err error) {
	d.stub = stub
	d.data = resetBuffer(d.data, int(stub.ByteCount))
	d.entries = d.entries[:0]
	d.scratch.reset()
	d.builder.Allocator = &d.scratch
	list, err := d.expandList(record)
	if err == nil {
		err = d.mergeEntries(list, stub.GetDelta())
	}
	d.hasher.Flush()
	d.parts = partList{} // It would keep the list of a large entry alive.
	if err == nil {
		subtree, err = d.buildCheckedSubtree()
	}
	if d.stub = nil; err != nil {
		return 0, wrapCorruption(fmt.Errorf("label %x: %w", stub.GetLabel().Key, err))
	}
	return subtree, nil
}

func (d *Decoder) expandList(record []byte) ([]byte, error) {
	_, list, err := splitRecord(record)
	if err != nil || record[0] == plainFormat {
		return list, err
	}
	length, err := s2.DecodedLen(list)
	if err != nil {
		return nil, err
	}
	if length > maxListBytes {
		return nil, fmt.Errorf("list has %d bytes, expected at most %d", length, maxListBytes)
	}
	d.list = resetBuffer(d.list, length)
	return s2.Decode(d.list, list)
}

// mergeEntries fills d.entries. Their part hashes are pending in d.hasher.
func (d *Decoder) mergeEntries(list, delta []byte) error {
	record, operations := codec.NewReader(list), &d.operations
	operations.reset(delta)
	d.recordKey = d.recordKey[:0]
	for record.Err() == nil && operations.readHead() {
		for ; operations.skipCount > 0 && record.Err() == nil; operations.skipCount-- {
			d.readEntry(&record)
			d.addEntry(&record, d.recordKey)
		}
		body, patchOffset := operations.readBody()
		key := operations.getKey()
		if d.parts.mask = 0; operations.editType != Insertion {
			d.readEntry(&record)
			key = d.recordKey
		}
		if operations.editType != Deletion {
			patch := codec.NewReader(body[patchOffset:])
			d.parts.applyPatch(&patch)
			d.addEntry(&record, key)
		}
	}
	if operations.reader.Err() != nil {
		return fmt.Errorf("delta: %w", operations.reader.Err())
	}
	for record.Remaining() > 0 {
		d.readEntry(&record)
		d.addEntry(&record, d.recordKey)
	}
	return record.Err()
}

// readEntry sets d.recordKey and d.parts to the record's next entry.
func (d *Decoder) readEntry(record *codec.Reader) {
	d.recordKey = readKey(record, d.recordKey)
	d.parts.mask = 0
	d.parts.applyPatch(record)
}

// addEntry appends the entry with key and d.parts, or makes record fail.
func (d *Decoder) addEntry(record *codec.Reader, key []byte) {
	if !d.isNextKey(key) {
		record.Failf("entry %d has key %x, expected ascending keys of which none is a prefix of another", len(d.entries), key)
		return
	}
	keyOffset, valueOffset := len(d.data), len(d.data)+len(key)
	if valueOffset+d.parts.countValueBytes() > int(d.stub.ByteCount) || len(d.entries) == int(d.stub.GetCount()) {
		record.Failf("entry %d exceeds the stub's %d entries of %d bytes", len(d.entries), d.stub.GetCount(), d.stub.ByteCount)
		return
	}
	data := d.data
	data = append(data, key...)
	for mask, index := d.parts.mask, 0; mask != 0; mask, index = mask>>1, index+1 {
		if mask&1 == 0 {
			data = append(data, 0)
			continue
		}
		part := d.parts.data[index]
		if data = binary.AppendUvarint(data, uint64(len(part))); len(part) > trie.MaxInlinePartBytes {
			data = data[:len(data)+trie.HashBytes]
			d.hasher.Submit(part, (*trie.Hash)(data[len(data)-trie.HashBytes:]))
		}
		data = append(data, part...)
	}
	d.data = data
	d.entries = append(d.entries, trie.Leaf{Key: data[keyOffset:valueOffset:valueOffset], Value: data[valueOffset:len(data):len(data)]})
}

// countValueBytes returns the length of p as a trie.Value.
func (p *partList) countValueBytes() int {
	byteCount := bits.Len32(uint32(p.mask))
	for mask := uint32(p.mask); mask != 0; mask &= mask - 1 {
		length := len(p.data[bits.TrailingZeros32(mask)])
		if byteCount += length; length > trie.MaxInlinePartBytes {
			byteCount += trie.HashBytes + (bits.Len(uint(length))-1)/7
		}
	}
	return byteCount
}

// isNextKey reports whether key may follow d.entries in a tree.
func (d *Decoder) isNextKey(key []byte) bool {
	if len(d.entries) == 0 {
		return len(key) > 0
	}
	bit := trie.FindCritBit(d.entries[len(d.entries)-1].Key, key)
	return bit >= 0 && trie.GetBit(key, bit) == 1
}

func (d *Decoder) buildCheckedSubtree() (node.Reference, error) {
	if len(d.entries) == 0 || len(d.data) != int(d.stub.ByteCount) {
		return 0, fmt.Errorf("the %d entries have %d bytes, expected %d", len(d.entries), len(d.data), d.stub.ByteCount)
	}
	label, stubLabel := node.GetSharedLabel(d.entries[0].Key, d.entries[len(d.entries)-1].Key), d.stub.GetLabel()
	if label.Bits != stubLabel.Bits || !bytes.Equal(label.AppendMinimum(d.recordKey[:0]), stubLabel.Key) {
		return 0, fmt.Errorf("the entries share %d bits of key %x, expected the stub's %d bits", label.Bits, label.Key, stubLabel.Bits)
	}
	subtree := d.builder.BuildSubtree(d.entries)
	if actual, expected := subtree.GetHeader().GetDigest(), d.stub.GetDigest(); actual != expected {
		return 0, fmt.Errorf("the entries have hash %x and aggregate %v, expected %x and %v", actual.Hash, actual.Aggregate, expected.Hash, expected.Aggregate)
	}
	return subtree, nil
}
