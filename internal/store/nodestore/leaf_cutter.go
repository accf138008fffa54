package nodestore

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/batchsha"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// leafCutter cuts sorted entries, which may be untrusted, into leaves, and builds those. The pending entries lie in one
// buffer without pointers, so an entry costs no allocation.
type leafCutter struct {
	// The owner sets builder.Allocator.
	builder fragment.Builder
	// hashesParts means that the hashes in the values are undefined.
	hashesParts bool
	emit        func(leaf node.Reference, description transfer.Subtree) error

	cutter cutter[struct{}]
	// data and entries have the pending entries, in the form of a fragment.FlatTree.
	data    []byte
	entries []fragment.FlatEntry
	// lastKey is empty before the first entry of a subtree.
	lastKey []byte
	tree    fragment.FlatTree
	hasher  batchsha.Hasher
}

// reset drops the pending entries.
func (c *leafCutter) reset(kind trie.Kind, limit node.SizeLimit) {
	c.builder.Kind, c.builder.Limit, c.builder.AllowsSparse = kind, node.GetDefaultLimits().Fragment, true
	c.cutter = cutter[struct{}]{limit: limit, emit: c.buildLeaf}
	c.data, c.entries, c.lastKey = c.data[:0], c.entries[:0], c.lastKey[:0]
}

// addEntry copies an entry. One that is out of order changes nothing.
func (c *leafCutter) addEntry(key []byte, value trie.Value) error {
	bit, err := c.advanceKey(key)
	if err != nil {
		return err
	}
	c.entries = append(c.entries, fragment.FlatEntry{Offset: uint32(len(c.data)), KeyBytes: uint16(len(key)), Bit: uint16(bit)})
	c.data = append(append(c.data, key...), value...)
	return c.cutter.add(struct{}{}, bit, len(key)+len(value))
}

// skipLeaf emits the pending entries, which precede an existing leaf with this id.
func (c *leafCutter) skipLeaf(id []byte) error {
	bit, err := c.advanceKey(id)
	if err != nil {
		return err
	}
	return c.cutter.finishBefore(bit)
}

func (c *leafCutter) advanceKey(key []byte) (bit int, err error) {
	if bit = noBit; len(c.lastKey) > 0 {
		if bit = trie.FindCritBit(c.lastKey, key); bit < 0 || trie.GetBit(key, bit) == 0 {
			return 0, fmt.Errorf("key %x follows key %x, expected increasing keys of which none is a prefix of another", key, c.lastKey)
		}
	}
	c.lastKey = append(c.lastKey[:0], key...)
	return bit, nil
}

// finishSubtree emits the pending entries. The next entry starts another subtree.
func (c *leafCutter) finishSubtree() error {
	c.lastKey = c.lastKey[:0]
	return c.cutter.finish()
}

// buildLeaf emits as many of the first pending entries as items has elements.
func (c *leafCutter) buildLeaf(items []struct{}) error {
	count, byteCount, tree := len(items), len(c.data), &c.tree
	if count < len(c.entries) {
		byteCount = int(c.entries[count].Offset)
	}
	tree.Data, tree.Entries = c.data[:byteCount], c.entries[:count]
	tree.Entries[0].Bit = 0
	if c.hashesParts {
		c.hashParts()
	}
	digest := tree.ComputeDigest(&c.builder, &c.builder.Scheduler)
	firstKey, _ := tree.GetEntry(0)
	lastKey, _ := tree.GetEntry(count - 1)
	label := node.GetSharedLabel(firstKey, lastKey)
	err := c.emit(tree.Build(), transfer.Subtree{ID: record.AppendID(nil, label.Key, label.Bits), Digest: digest, ByteCount: uint64(byteCount)})
	c.data = c.data[:copy(c.data, c.data[byteCount:])]
	c.entries = c.entries[:copy(c.entries, c.entries[count:])]
	for index := range c.entries {
		c.entries[index].Offset -= uint32(byteCount)
	}
	return err
}

// hashParts fills the hashes of the long parts of c.tree, all in one batch.
func (c *leafCutter) hashParts() {
	for index := range c.tree.Entries {
		for _, rest := c.tree.GetEntry(index); len(rest) > trie.MaxInlinePartBytes; {
			var part trie.Part
			if part, rest = rest.Cut(); len(part.Data) > trie.MaxInlinePartBytes {
				c.hasher.Submit(part.Data, part.Hash)
			}
		}
	}
	c.hasher.Flush()
}
