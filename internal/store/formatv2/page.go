package formatv2

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The record of a page is its type, its height, the name of its tree, and a record list. By height, the payload of an item is:
//
//	0, a leaf page   the value of an entry, without hashes
//	1, a bucket      a group: its transfer.Subtree, and the record list of its entries, whose values have their hashes
//	2 and above      a child: its transfer.Subtree and its link
//
// A link is a location with flags. A delta has all changes of a leaf page or a bucket since its last whole record: after the name
// come that record's link, the lengths of the groups, and a list of the changed entries. The payload of one is its part count, the
// mask of its changed parts, and those parts. A delta deletes no entry.
const (
	wholeRecord = iota
	deltaRecord
	// compressedRecord is a whole record whose list is compressed with S2.
	compressedRecord
)

const (
	bucketHeight = 1
	// linkFlags are the low bits of a link, and deltaFlag is the one that marks the link of a delta.
	linkFlags, deltaFlag = 3, 2
	// maxListBytes exceeds the list of the largest entry.
	maxListBytes = 2 * trie.MaxPartCount * trie.MaxPartBytes
)

// Page is what a parent knows of a page.
type Page struct {
	location segment.Location
	isDelta  bool
	height   uint16
	// byteCount is the total length of the keys and values below the page.
	byteCount uint64
}

func (p Page) isLeaf() bool { return p.height <= bucketHeight }

func (p Page) describeDamage(err error) error {
	return fmt.Errorf("%w: page at %v: %w", segment.ErrCorrupt, p.location, err)
}

// readHeader reads the record of p up to the name of its tree, and returns its type.
func (p Page) readHeader(reader *codec.Reader) (recordType int) {
	recordType = reader.ReadCount("record type", compressedRecord)
	if height := reader.ReadCount("height", math.MaxUint16); height != int(p.height) {
		reader.Failf("height is %d, expected %d", height, p.height)
	}
	reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes)
	return recordType
}

func decodeChildren(data []byte) (children []Page, err error) {
	var list record.Reader
	for list.Reset(data); list.Next(); {
		payload := codec.NewReader(list.Payload)
		child := transfer.ReadSubtree(list.Key, &payload)
		link := payload.ReadUint64()
		if err := payload.Finish(); err != nil {
			return nil, err
		}
		children = append(children, Page{location: segment.Location(link &^ linkFlags), isDelta: link&deltaFlag != 0, height: child.Height, byteCount: child.ByteCount})
	}
	return children, list.Finish()
}

// decodeDeltaRecord returns the location of the whole record to which the list of a delta applies.
func decodeDeltaRecord(leaf Page, content []byte) (base segment.Location, list []byte, err error) {
	reader := codec.NewReader(content)
	if recordType := leaf.readHeader(&reader); recordType != deltaRecord {
		reader.Failf("record type is %d, expected %d", recordType, deltaRecord)
	}
	base = segment.Location(reader.ReadUint64() &^ linkFlags)
	reader.ReadPrefixed("group lengths", math.MaxUint8)
	list = reader.ReadBytes(reader.Remaining())
	return base, list, reader.Err()
}

// pageDecoder has the buffers with which records are decoded.
type pageDecoder struct {
	arena           engine.Arena
	expanded, value []byte
	list, group     record.Reader
	entries         []trie.Leaf
}

// decodeList returns the list of a whole record, which is valid until the next call.
func (d *pageDecoder) decodeList(page Page, content []byte) ([]byte, error) {
	reader := codec.NewReader(content)
	recordType := page.readHeader(&reader)
	if recordType == deltaRecord {
		reader.Failf("record is a delta, expected a whole page")
	}
	list := reader.ReadBytes(reader.Remaining())
	if reader.Err() != nil || recordType == wholeRecord {
		return list, reader.Err()
	}
	length, err := s2.DecodedLen(list)
	if err == nil && length > maxListBytes {
		err = fmt.Errorf("compressed list has %d bytes, expected at most %d", length, maxListBytes)
	}
	if err == nil {
		d.expanded, err = s2.Decode(d.expanded[:cap(d.expanded)], list)
	}
	return d.expanded, err
}

func (d *pageDecoder) decodeInnerPage(page Page, content []byte) ([]Page, error) {
	list, err := d.decodeList(page, content)
	if err != nil {
		return nil, err
	}
	children, err := decodeChildren(list)
	for _, child := range children {
		// This ends every descent, whatever the links are.
		if child.height >= page.height {
			return nil, fmt.Errorf("child has height %d, expected less than %d", child.height, page.height)
		}
	}
	return children, err
}

// decodeLeaf returns the entries of a whole record with the list of its delta applied. They are valid until the next call.
func (d *pageDecoder) decodeLeaf(leaf Page, content, delta []byte) ([]trie.Leaf, error) {
	list, err := d.decodeList(leaf, content)
	d.arena.Reset()
	d.entries = d.entries[:0]
	for d.list.Reset(list); err == nil && d.list.Next(); {
		if leaf.height == bucketHeight {
			err = d.addGroup()
		} else {
			d.value, err = trie.AppendRehashed(d.value[:0], d.list.Payload)
			d.entries = append(d.entries, d.copyEntry(d.list.Key))
		}
	}
	err = cmp.Or(err, d.list.Err())
	for d.list.Reset(delta); err == nil && d.list.Next(); {
		err = d.applyChange()
	}
	return d.entries, cmp.Or(err, d.list.Err())
}

// copyEntry returns the entry with key and d.value.
func (d *pageDecoder) copyEntry(key []byte) trie.Leaf {
	return trie.Leaf{Key: d.arena.Copy(key), Value: d.arena.Copy(d.value)}
}

// addGroup adds the entries of the current item. It hashes their long parts again, so that the root covers the bytes of those.
func (d *pageDecoder) addGroup() error {
	payload := codec.NewReader(d.list.Payload)
	transfer.ReadSubtree(d.list.Key, &payload)
	var parts []trie.Part
	for d.group.Reset(payload.ReadBytes(payload.Remaining())); d.group.Next(); {
		value := codec.NewReader(d.group.Payload)
		for parts = parts[:0]; value.Remaining() > 0 && len(parts) < trie.MaxPartCount; {
			length := value.ReadCount("part length", trie.MaxPartBytes)
			if length > trie.MaxInlinePartBytes {
				value.ReadBytes(trie.HashBytes)
			}
			parts = append(parts, trie.NewPart(value.ReadBytes(length)))
		}
		if err := value.Finish(); err != nil {
			return err
		}
		d.value = trie.AppendValue(d.value[:0], parts...)
		d.entries = append(d.entries, d.copyEntry(d.group.Key))
	}
	return cmp.Or(payload.Err(), d.group.Err())
}

// applyChange inserts or changes the entry of the current item of a delta.
func (d *pageDecoder) applyChange() error {
	position, exists := slices.BinarySearchFunc(d.entries, d.list.Key, func(entry trie.Leaf, key []byte) int { return bytes.Compare(entry.Key, key) })
	if !exists {
		d.entries = slices.Insert(d.entries, position, trie.Leaf{})
	}
	payload := codec.NewReader(d.list.Payload)
	parts := make([]trie.Part, payload.ReadCount("part count", trie.MaxPartCount))
	changedParts := payload.ReadUvarint()
	for index := range parts {
		if changedParts>>index&1 != 0 {
			parts[index] = trie.NewPart(payload.ReadPrefixed("part", trie.MaxPartBytes))
		} else {
			parts[index] = d.entries[position].Value.GetPart(index)
		}
	}
	d.value = trie.AppendValue(d.value[:0], parts...)
	d.entries[position] = d.copyEntry(d.list.Key)
	return payload.Finish()
}
