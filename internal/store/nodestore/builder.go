package nodestore

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// leafBuilder writes the leaves of sorted entries, adjacent on disk and in key order, in bounded memory.
type leafBuilder struct {
	leafCutter
	treeName string
	stream   *segment.Stream
	addLeaf  func(indexlog.Leaf) error

	writer leafWriter
	memory scratchAllocator
	// hasFailedWrite separates a fault of the disk from one of the input.
	hasFailedWrite bool
}

func newLeafBuilder(treeName string, kind trie.Kind, limit node.SizeLimit, stream *segment.Stream, addLeaf func(indexlog.Leaf) error) *leafBuilder {
	b := &leafBuilder{treeName: treeName, stream: stream, addLeaf: addLeaf}
	b.builder.Allocator, b.emit = &b.memory, b.writeLeaf
	b.reset(kind, limit)
	return b
}

func (b *leafBuilder) writeLeaf(subtree node.Reference, description transfer.Subtree) error {
	defer b.memory.release()
	location, err := b.writer.writeSubtree(b.stream, b.treeName, subtree)
	if err != nil {
		b.hasFailedWrite = true
		return err
	}
	return b.addLeaf(indexlog.Leaf{Location: location, Subtree: description})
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
