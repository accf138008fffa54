package pagestore

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The record of a page is its recordType, its height, the name of its tree, and a record list of its
// items. See delta.go for a delta. The payload of an item is one of these:
//
//	entry    its value without hashes
//	subtree  hash, height, count, bytes, sum
//	group    the same, and the record list of its entries, with their whole values
//	child    the same, and its link
//
// A load recomputes the hashes above the items, and compares the result with the parent's.
type itemForm int

const (
	entryForm itemForm = iota
	groupForm
	childForm
	subtreeForm
)

type recordType uint8

const (
	wholeRecord recordType = iota
	deltaRecord
	// compressedRecord is a whole leaf whose list is compressed with S2. Repeated pins, and the fields
	// that keys and bodies share, make that an eighth shorter.
	compressedRecord
)

// maxListBytes exceeds the list of the largest entry.
const maxListBytes = 2 * trie.MaxPartCount * trie.MaxPartBytes

func getItemForm(height uint16) itemForm { return itemForm(min(height, minInnerHeight)) }

// pageEncoder encodes records. Each result is valid until the next call.
type pageEncoder struct {
	record.Writer
	payload, compressed []byte
	reader              record.Reader
}

func (e *pageEncoder) startRecord(tree string, height uint16, kind recordType) {
	e.Reset(codec.AppendPrefixed(binary.AppendUvarint(append(e.Bytes[:0], byte(kind)), uint64(height)), tree))
}

func (e *pageEncoder) appendEntry(key []byte, value trie.Value) {
	e.payload = value.AppendStripped(e.payload[:0])
	e.Append(key, e.payload)
}

// appendSubtree appends an item in any form but entryForm. child is 0 except in childForm.
func (e *pageEncoder) appendSubtree(id, value []byte, height uint16, hash *trie.Hash, child link) {
	total := decodeSummary(value)
	e.payload = binary.AppendUvarint(append(e.payload[:0], hash[:]...), uint64(height))
	e.payload = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(e.payload, total.Count), total.byteCount), total.Sum)
	if e.payload = append(e.payload, getPackedEntries(value)...); child != 0 {
		e.payload = binary.BigEndian.AppendUint64(e.payload, uint64(child))
	}
	e.Append(id, e.payload)
}

// appendItems appends the items of p. children holds the links on disk of an inner page.
func (e *pageEncoder) appendItems(p *page, children *[maxChildCount]link) {
	for index := range int(p.count) {
		if p.height == leafHeight {
			e.appendEntry(p.getKey(index), p.getValue(index))
		} else {
			e.appendSubtree(p.getKey(index), p.getValue(index), p.getSlot(index).childHeight, p.getItemHash(index), children[index])
		}
	}
}

// encodePage returns the record of p. children holds the links on disk of an inner page.
func (e *pageEncoder) encodePage(tree string, p *page, children *[maxChildCount]link) []byte {
	e.startRecord(tree, p.height, wholeRecord)
	start := len(e.Bytes)
	if e.appendItems(p, children); p.isInner() {
		return e.Bytes
	}
	if e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], e.Bytes[start:]); len(e.compressed) < len(e.Bytes)-start {
		e.Bytes[0], e.Bytes = byte(compressedRecord), append(e.Bytes[:start], e.compressed...)
	}
	return e.Bytes
}

// encodeChildless is encodePage for a page that has no child in memory.
func (e *pageEncoder) encodeChildless(tree string, p *page) (_ []byte, isChildless bool) {
	var children [maxChildCount]link
	for index := 0; p.isInner() && index < int(p.count); index++ {
		if children[index] = p.getLink(index); !children[index].isOnDisk() {
			return nil, false
		}
	}
	return e.encodePage(tree, p, &children), true
}

// pageRecord is a record whose items are not decoded yet.
type pageRecord struct {
	kind   recordType
	height uint16
	tree   []byte
	list   []byte
	// base and groupLengths are set in a delta.
	base         link
	groupLengths []byte
}

// parseRecord expands a compressed list into buffer, which it may grow.
func parseRecord(content []byte, buffer *[]byte) (result pageRecord, err error) {
	reader := codec.NewReader(content)
	result.kind, result.height = recordType(reader.ReadCount("record type", int(compressedRecord))), uint16(reader.ReadCount("height", topHeight-1))
	if result.tree = reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes); result.kind == deltaRecord {
		result.base, result.groupLengths = newDiskLink(link(reader.ReadUint64()).getLocation()), reader.ReadPrefixed("group lengths", maxChildCount)
	}
	if result.list = reader.ReadBytes(reader.Remaining()); result.kind == compressedRecord {
		if length, err := s2.DecodedLen(result.list); err != nil || length > maxListBytes {
			reader.Failf("compressed list has %d bytes (%v), expected at most %d", length, err, maxListBytes)
		} else if *buffer, err = s2.Decode((*buffer)[:cap(*buffer)], result.list); err != nil {
			reader.Failf("%v", err)
		}
		result.list = *buffer
	}
	if reader.Err() != nil {
		return result, fmt.Errorf("%w: %w", ErrCorrupt, reader.Err())
	}
	return result, nil
}

// itemDecoder turns record lists into items. Its buffers are reusable.
type itemDecoder struct {
	packer
	list            record.Reader
	items           []item
	value, expanded []byte
}

// decodeEntryValue returns the value of the current item, which is valid until the next call.
func (d *itemDecoder) decodeEntryValue() (value trie.Value, err error) {
	if err = engine.CheckKey(d.list.Key); err == nil {
		d.value, err = trie.AppendRehashed(d.value[:0], d.list.Payload)
	}
	return d.value, err
}

func (d *itemDecoder) decodeItem(form itemForm) (item, error) {
	if form == entryForm {
		value, err := d.decodeEntryValue()
		return d.scratch.newEntryItem(d.list.Key, value), err
	}
	id, payload := d.list.Key, codec.NewReader(d.list.Payload)
	var hash trie.Hash
	payload.ReadInto(hash[:])
	height := uint16(payload.ReadCount("height", math.MaxUint16))
	var total summary
	total.Count, total.byteCount, total.Sum = payload.ReadUvarint(), uint64(payload.ReadCount("bytes", math.MaxInt)), payload.ReadVarint()
	if !record.IsValidID(id) {
		payload.Failf("page id %x is invalid", id)
	}
	var packedEntries []byte
	if form == groupForm {
		packedEntries, height = payload.ReadBytes(payload.Remaining()), leafHeight
	}
	result := d.scratch.newChildItem(d.kind, id, height, &hash, total, packedEntries)
	if form == childForm {
		result.child = link(payload.ReadUint64()) | onDiskFlag
	}
	return result, payload.Finish()
}

// decodeItems returns the 1 to maxCount linked items of a list, which are valid until the next call.
func (d *itemDecoder) decodeItems(kind trie.Kind, form itemForm, list []byte, maxCount int) ([]item, error) {
	d.scratch.Reset()
	d.kind, d.items = kind, d.items[:0]
	for d.list.Reset(list); len(d.items) < maxCount && d.list.Next(); {
		next, err := d.decodeItem(form)
		if err != nil {
			return nil, err
		}
		d.items = append(d.items, next)
	}
	if len(d.items) == 0 {
		d.list.Failf("list has no item")
	}
	if err := d.list.Finish(); err != nil {
		return nil, err
	}
	return d.items, linkItems(uint16(form), d.items)
}
