package leaf

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Decoder turns a record and a delta into a leaf. Whatever they hold, it allocates little more than maxListBytes and a few
// times the stub's leaf. The zero value is ready for use. It is not safe for concurrent use.
type Decoder struct {
	merger    entryMerger
	scheduler nodehash.Scheduler
	path      fragment.Path
	// list is the decompressed list.
	list, label []byte

	// The fields below serve CheckRecord and DecodeEntries.
	builder    fragment.Builder
	entries    []trie.Leaf
	longParts  []trie.Part
	partHashes []trie.Hash
}

// DecodeLeaf returns the subtree of stub, as builder would build it. The caller has verified the checksum of record, so
// its hashes are those of its entries. DecodeLeaf returns segment.ErrCorrupt, and allocates nothing from builder, unless the
// record with the stub's delta has exactly the entries that the stub commits to.
func (d *Decoder) DecodeLeaf(stub *node.Stub, record []byte, builder *fragment.Builder) (node.Reference, error) {
	if err := d.decode(stub, record, builder); err != nil {
		return 0, wrapLeafError(stub, err)
	}
	return d.merger.tree.Build(), nil
}

// CheckRecord returns the error of DecodeLeaf, and builds no leaf.
func (d *Decoder) CheckRecord(stub *node.Stub, record []byte, kind trie.Kind) error {
	d.builder.Kind = kind
	d.builder.Limit = node.GetDefaultLimits().Fragment
	d.builder.AllowsSparse = true
	if err := d.decode(stub, record, &d.builder); err != nil {
		return wrapLeafError(stub, err)
	}
	return nil
}

// ReadEntries returns the entries of DecodeLeaf, for a transfer whose receiver hashes them. They are valid until the next call.
func (d *Decoder) ReadEntries(stub *node.Stub, record []byte, kind trie.Kind) ([]trie.Leaf, error) {
	if err := d.CheckRecord(stub, record, kind); err != nil {
		return nil, err
	}
	return d.ListEntries(), nil
}

// DecodeEntries is ReadEntries for a check of the whole store. It hashes every byte of the entries, so it does
// not rely on the checksum. The entries are valid until the next call.
func (d *Decoder) DecodeEntries(stub *node.Stub, record []byte, kind trie.Kind) ([]trie.Leaf, error) {
	// The first pass uses the hashes of the groups as a load does, and the second uses none.
	if _, err := d.ReadEntries(stub, record, kind); err != nil {
		return nil, err
	}
	d.builder.AllowsSparse = false
	err := d.checkDigest(stub, &d.builder)
	if err == nil {
		err = d.checkStoredPartHashes()
	}
	if err != nil {
		return nil, wrapLeafError(stub, err)
	}
	return d.entries, nil
}

func wrapLeafError(stub *node.Stub, err error) error {
	return wrapCorruption(fmt.Errorf("label %x: %w", stub.GetLabel().Key, err))
}

// decode sets d.merger.tree, and compares it with stub.
func (d *Decoder) decode(stub *node.Stub, record []byte, builder *fragment.Builder) error {
	defer func() { d.merger.tree.GroupHashes = nil }() // It aliases record.
	if err := d.mergeRecord(stub, record); err != nil {
		return err
	}
	tree := &d.merger.tree
	if len(tree.Entries) == 0 || len(tree.Data) != int(stub.ByteCount) {
		return fmt.Errorf("the %d entries have %d bytes, expected %d", len(tree.Entries), len(tree.Data), stub.ByteCount)
	}
	firstKey, _ := tree.GetEntry(0)
	lastKey, _ := tree.GetEntry(len(tree.Entries) - 1)
	label, stubLabel := node.GetSharedLabel(firstKey, lastKey), stub.GetLabel()
	if d.label = label.AppendMinimum(d.label[:0]); label.Bits != stubLabel.Bits || !bytes.Equal(d.label, stubLabel.Key) {
		return fmt.Errorf("the entries share %d bits of key %x, expected the stub's %d bits", label.Bits, label.Key, stubLabel.Bits)
	}
	return d.checkDigest(stub, builder)
}

// mergeRecord sets d.merger.tree to the entries of record with the delta of stub.
func (d *Decoder) mergeRecord(stub *node.Stub, record []byte) error {
	_, body, err := splitRecord(record)
	if err == nil && record[0] == compressedFormat {
		body.list, err = d.expandList(body.list)
	}
	if err != nil {
		return err
	}
	return d.merger.merge(&body, stub.GetDelta(), int(stub.GetCount()), int(stub.ByteCount))
}

func (d *Decoder) expandList(list []byte) ([]byte, error) {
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

func (d *Decoder) checkDigest(stub *node.Stub, builder *fragment.Builder) error {
	if actual, expected := d.merger.tree.ComputeDigest(builder, &d.scheduler), stub.GetDigest(); actual != expected {
		return fmt.Errorf("the entries have hash %x and aggregate %v, expected %x and %v", actual.Hash, actual.Aggregate, expected.Hash, expected.Aggregate)
	}
	return nil
}

// checkStoredPartHashes hashes the parts of d.entries whose hashes a record stores.
func (d *Decoder) checkStoredPartHashes() error {
	parts := d.longParts[:0]
	for _, entry := range d.entries {
		for rest := entry.Value; len(rest) > minHashedPartBytes; {
			var part trie.Part
			if part, rest = rest.Cut(); len(part.Data) >= minHashedPartBytes {
				parts = append(parts, part)
			}
		}
	}
	d.longParts = parts
	defer clear(parts)
	d.partHashes = slices.Grow(d.partHashes[:0], len(parts))[:len(parts)]
	for index, part := range parts {
		d.merger.hasher.Submit(part.Data, &d.partHashes[index])
	}
	d.merger.hasher.Flush()
	for index, part := range parts {
		if d.partHashes[index] != *part.Hash {
			return fmt.Errorf("a part of %d bytes has hash %x, expected %x", len(part.Data), d.partHashes[index], *part.Hash)
		}
	}
	return nil
}
