package nodestore

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// entryCutter cuts sorted entries, which may be untrusted, into leaves.
type entryCutter struct {
	cutter cutter[trie.Leaf]
	// arena has the pending entries. It is never reset, so the garbage collector frees each block after its last entry.
	arena   engine.Arena
	lastKey []byte
}

// addEntry copies an entry. One that is out of order changes nothing.
func (c *entryCutter) addEntry(key []byte, value trie.Value) error {
	bit, err := c.advanceKey(key)
	if err != nil {
		return err
	}
	return c.cutter.add(trie.Leaf{Key: c.lastKey, Value: c.arena.Copy(value)}, bit, len(key)+len(value))
}

// skipLeaf emits the pending entries, which precede an existing leaf with this id.
func (c *entryCutter) skipLeaf(id []byte) error {
	bit, err := c.advanceKey(id)
	if err != nil {
		return err
	}
	return c.cutter.finishBefore(bit)
}

func (c *entryCutter) advanceKey(key []byte) (bit int, err error) {
	if bit = noBit; c.lastKey != nil {
		if bit = trie.FindCritBit(c.lastKey, key); bit < 0 || trie.GetBit(key, bit) == 0 {
			return 0, fmt.Errorf("key %x follows key %x, expected increasing keys of which none is a prefix of another", key, c.lastKey)
		}
	}
	c.lastKey = c.arena.Copy(key)
	return bit, nil
}

// finishSubtree emits the pending entries. The next entry starts another subtree.
func (c *entryCutter) finishSubtree() error {
	c.lastKey = nil
	return c.cutter.finish()
}

// leafBuilder writes the leaves of sorted entries, adjacent on disk and in key order, in bounded memory.
type leafBuilder struct {
	entryCutter
	treeName string
	stream   *segment.Stream
	addLeaf  func(indexlog.Leaf) error

	writer leafWriter
	// builder builds each leaf only for its hashes.
	builder fragment.Builder
	// hasFailedWrite separates a fault of the disk from one of the input.
	hasFailedWrite bool
}

func newLeafBuilder(treeName string, kind trie.Kind, limit node.SizeLimit, stream *segment.Stream, addLeaf func(indexlog.Leaf) error) *leafBuilder {
	b := &leafBuilder{treeName: treeName, stream: stream, addLeaf: addLeaf}
	b.builder = fragment.Builder{Kind: kind, Limit: node.GetDefaultLimits().Fragment, AllowsSparse: true}
	b.cutter = cutter[trie.Leaf]{limit: limit, emit: b.writeLeaf}
	return b
}

func (b *leafBuilder) writeLeaf(entries []trie.Leaf) error {
	b.builder.Allocator = new(node.HeapAllocator)
	subtree := b.builder.BuildSubtree(entries)
	location, err := b.writer.writeSubtree(b.stream, b.treeName, subtree)
	if err != nil {
		b.hasFailedWrite = true
		return err
	}
	return b.addLeaf(indexlog.Leaf{Location: location, Subtree: describeLeaf(entries, subtree)})
}

// describeLeaf returns the id, the digest and the size of subtree, which was built from entries.
func describeLeaf(entries []trie.Leaf, subtree node.Reference) transfer.Subtree {
	label := node.GetSharedLabel(entries[0].Key, entries[len(entries)-1].Key)
	return transfer.Subtree{ID: record.AppendID(nil, label.Key, label.Bits), Digest: subtree.GetHeader().GetDigest(), ByteCount: uint64(node.CountBytes(entries))}
}

// indexBuilder writes the partitions of sorted leaves, in bounded memory.
type indexBuilder struct {
	tree   indexlog.Tree
	cutter cutter[indexlog.Leaf]
	writer indexlog.Writer
	lastID []byte
}

func newIndexBuilder(treeName string, kind trie.Kind, maxStubCount int, stream *segment.Stream) *indexBuilder {
	b := &indexBuilder{tree: indexlog.Tree{Name: treeName, Kind: kind}, writer: indexlog.Writer{Streams: indexlog.Streams{First: stream}}}
	b.cutter = cutter[indexlog.Leaf]{limit: node.SizeLimit{EntryCount: maxStubCount}, emit: b.writePartition}
	return b
}

func (b *indexBuilder) addLeaf(next indexlog.Leaf) error {
	bit := noBit
	if b.lastID != nil {
		var areOrdered bool
		if bit, areOrdered = record.AreOrderedIDs(b.lastID, next.ID); !areOrdered {
			return fmt.Errorf("leaf %x follows leaf %x, expected disjoint leaves in order", next.ID, b.lastID)
		}
	}
	b.lastID = next.ID
	return b.cutter.add(next, bit, 0)
}

func (b *indexBuilder) writePartition(leaves []indexlog.Leaf) error {
	partition, err := b.writer.WriteLeaves(b.tree.Name, combineLeaves(b.tree.Kind, leaves), leaves)
	b.tree.Partitions = append(b.tree.Partitions, partition)
	return err
}

// combineLeaves returns the digest of the subtree that leaves form.
func combineLeaves(kind trie.Kind, leaves []indexlog.Leaf) trie.Digest {
	subtrees := make([]transfer.Subtree, len(leaves))
	for index := range leaves {
		subtrees[index] = leaves[index].Subtree
	}
	return transfer.CombineDigests(kind, subtrees)
}
