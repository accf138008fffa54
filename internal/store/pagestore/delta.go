package pagestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A delta is the redo record of a leaf: all that has changed since its base, its last whole record.
// A checkpoint writes it for a leaf in the cache, and an eviction writes the leaf whole. So a delta is
// read only after a restart or through a View, and never needs an older delta.
//
// After the tree's name come the link of the base, the entry count of each group of a bucket, and the
// record list of the changed entries. The payload of one is its part count, the mask of its changed
// parts, and those parts.

// allChanges marks every part of an entry, or every entry of a group.
const allChanges = math.MaxUint32

// findChangedParts returns the mask of the parts in which two values differ.
func findChangedParts(a, b trie.Value) (mask uint32) {
	cut := func(value *trie.Value) (part trie.Part) {
		if len(*value) > 0 {
			part, *value = value.Cut()
		}
		return part
	}
	for bit := uint32(1); len(a) > 0 || len(b) > 0; bit <<= 1 {
		left, right := cut(&a), cut(&b)
		if left.Hash != nil && right.Hash != nil {
			left.Data, right.Data = left.Hash[:], right.Hash[:]
		}
		if !bytes.Equal(left.Data, right.Data) {
			mask |= bit
		}
	}
	return mask
}

// encodeDelta returns the delta from base to the leaf p.
func (e *pageEncoder) encodeDelta(tree string, p *page, base link) []byte {
	e.startRecord(tree, p.height, deltaRecord)
	groupLengths := make([]byte, 0, maxChildCount)
	for index := 0; p.height == bucketHeight && index < int(p.count); index++ {
		groupLengths = append(groupLengths, byte(decodeSummary(p.getValue(index)).Count))
	}
	e.Bytes = codec.AppendPrefixed(binary.BigEndian.AppendUint64(e.Bytes, uint64(base)), groupLengths)
	for index := range int(p.count) {
		switch changes := p.getSlot(index).changes; {
		case changes == 0:
		case p.height == leafHeight:
			e.appendChangedEntry(p.getKey(index), p.getValue(index), changes)
		default:
			for e.reader.Reset(getPackedEntries(p.getValue(index))); changes != 0 && e.reader.Next(); changes >>= 1 {
				if changes&1 != 0 {
					e.appendChangedEntry(e.reader.Key, e.reader.Payload, allChanges)
				}
			}
		}
	}
	return e.Bytes
}

func (e *pageEncoder) appendChangedEntry(key []byte, value trie.Value, changes uint32) {
	var buffer [trie.MaxPartCount]trie.Part
	parts := value.AppendParts(buffer[:0])
	changes &= 1<<len(parts) - 1
	e.payload = binary.AppendUvarint(append(e.payload[:0], byte(len(parts))), uint64(changes))
	for index, part := range parts {
		if changes>>index&1 != 0 {
			e.payload = codec.AppendPrefixed(e.payload, part.Data)
		}
	}
	e.Append(key, e.payload)
}

// applyDelta returns the linked items of the leaf that delta makes of the items of its base.
func (d *itemDecoder) applyDelta(base []item, delta *pageRecord) (_ []item, err error) {
	if delta.height == bucketHeight {
		d.entries = d.entries[:0]
		for index := 0; index < len(base) && err == nil; index++ {
			d.entries, err = d.unpackCheckedGroup(d.entries, base[index].getValue())
		}
		base = d.entries
	}
	entries := d.groups[:0]
	for d.list.Reset(delta.list); err == nil && d.list.Next(); {
		position, exists := slices.BinarySearchFunc(base, d.list.Key, func(entry item, key []byte) int { return bytes.Compare(entry.getKey(), key) })
		var previous trie.Value
		if entries, base = append(entries, base[:position]...), base[position:]; exists {
			previous, base = base[0].getValue(), base[1:]
		}
		var changed item
		changed, err = d.decodeChangedEntry(previous)
		entries = append(entries, changed)
	}
	entries = append(entries, base...)
	if d.groups = entries; err == nil {
		err = d.list.Err()
	}
	if err == nil {
		err = linkItems(leafHeight, d.groups)
	}
	if err != nil || delta.height != bucketHeight {
		return d.groups, err
	}
	return d.regroup(d.groups, delta.groupLengths)
}

func (d *itemDecoder) decodeChangedEntry(previous trie.Value) (item, error) {
	payload := codec.NewReader(d.list.Payload)
	var buffer [trie.MaxPartCount]trie.Part
	parts, changes := buffer[:payload.ReadCount("part count", trie.MaxPartCount)], uint32(payload.ReadUvarint())
	for index := range parts {
		if parts[index] = previous.GetPart(index); changes>>index&1 != 0 {
			parts[index] = trie.NewPart(payload.ReadPrefixed("part", trie.MaxPartBytes))
		}
	}
	if err := engine.CheckKey(d.list.Key); err != nil {
		return item{}, err
	}
	d.value = trie.AppendValue(d.value[:0], parts...)
	entry := d.scratch.newEntryItem(d.list.Key, d.value)
	// A part past the end may return, and must not be taken from the base then.
	entry.changes = changes | ^uint32(1<<len(parts)-1)
	return entry, payload.Finish()
}

// regroup cuts entries into groups of these lengths.
func (d *itemDecoder) regroup(entries []item, lengths []byte) ([]item, error) {
	d.items = d.items[:0]
	for _, length := range lengths {
		if length == 0 || int(length) > min(len(entries), maxItemCount) {
			break
		}
		d.items, entries = append(d.items, d.newGroup(entries[:length])), entries[length:]
	}
	if len(entries) > 0 || len(d.items) != len(lengths) {
		return nil, fmt.Errorf("groups of %d entries leave %d entries, expected none", lengths, len(entries))
	}
	return d.items, linkItems(bucketHeight, d.items)
}
