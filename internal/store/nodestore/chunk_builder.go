package nodestore

import (
	"bytes"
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

// chunkBuilder joins the entries of one chunk at a time with the leaves that the base keeps. It writes nothing before the
// whole chunk has the expected hashes, so a lying source cannot fill the disk or put bytes on it.
type chunkBuilder struct {
	importer *Importer
	stream   *segment.Stream
	writer   leafWriter
	// memory has the new leaves of one chunk.
	memory scratchAllocator

	entries leafCutter
	// keptLeaves is those of the difference that are not in leaves yet.
	keptLeaves []indexlog.Leaf
	// leaves has the chunk's leaves so far. newLeaves has, in order, the content of those without a location.
	leaves    []indexlog.Leaf
	newLeaves []node.Reference
}

// writeChunk returns the partitions of the plan of difference, for whose request chunk is the untrusted answer.
func (b *chunkBuilder) writeChunk(difference *chunkDifference, chunk []byte) (partitions []*indexlog.Partition, err error) {
	subtreeEnds, err := b.buildLeaves(difference, chunk)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrInvalidChunk, err)
	}
	plan, newLeaves, start := difference.plan, b.newLeaves, 0
	if schema := &b.importer.schema; schema.isSchemaTree(plan.TreeName) {
		for _, leaf := range newLeaves {
			for _, entry := range fragment.AppendEntries(nil, leaf) {
				if err := schema.addEntry(entry.Key, entry.Value); err != nil {
					return nil, err
				}
			}
		}
	}
	for _, kept := range difference.keptPartitions {
		if kept != nil {
			partitions = append(partitions, kept...)
			continue
		}
		index := newIndexBuilder(plan.TreeName, plan.Kind, b.importer.limits.PartitionStubCount, b.importer.indexStream)
		for _, next := range b.leaves[start:subtreeEnds[0]] {
			if next.Location == 0 {
				if next.Location, err = b.writer.writeSubtree(b.stream, plan.TreeName, newLeaves[0]); err != nil {
					return nil, err
				}
				newLeaves = newLeaves[1:]
			}
			if err := index.addLeaf(next); err != nil {
				return nil, err
			}
		}
		if err := index.cutter.finish(); err != nil {
			return nil, err
		}
		partitions = append(partitions, index.tree.Partitions...)
		start, subtreeEnds = subtreeEnds[0], subtreeEnds[1:]
	}
	return partitions, nil
}

// buildLeaves sets b.leaves, and returns where each subtree ends in it, except those whose partitions are kept.
func (b *chunkBuilder) buildLeaves(difference *chunkDifference, chunk []byte) (subtreeEnds []int, err error) {
	plan := difference.plan
	b.memory.release()
	b.entries.builder.Allocator, b.entries.hashesParts, b.entries.emit = &b.memory, true, b.addNewLeaf
	b.entries.reset(plan.Kind, b.importer.limits.getLeafLimit(b.importer.leafLimits, plan.TreeName))
	b.keptLeaves, b.leaves, b.newLeaves = difference.keptLeaves, b.leaves[:0], b.newLeaves[:0]
	var subtrees []transfer.Subtree
	for index, kept := range difference.keptPartitions {
		if kept == nil {
			subtrees = append(subtrees, plan.Subtrees[index])
		}
	}
	start := 0
	err = transfer.ReadChunk(chunk, subtrees, difference.request.KnownEntries, b.addEntry, func() (hash trie.Hash, err error) {
		for id := subtrees[len(subtreeEnds)].ID; err == nil && len(b.keptLeaves) > 0 && record.CompareIDs(b.keptLeaves[0].ID, id) <= 0; {
			err = b.addKeptLeaf()
		}
		if err == nil {
			err = b.entries.finishSubtree()
		}
		if err == nil && len(b.leaves) > start {
			hash = combineLeaves(plan.Kind, b.leaves[start:]).Hash
		}
		start = len(b.leaves)
		subtreeEnds = append(subtreeEnds, start)
		return hash, err
	})
	return subtreeEnds, err
}

func (b *chunkBuilder) addEntry(key []byte, value trie.Value) error {
	for len(b.keptLeaves) > 0 && bytes.Compare(b.keptLeaves[0].ID, key) < 0 {
		if err := b.addKeptLeaf(); err != nil {
			return err
		}
	}
	return b.entries.addEntry(key, value)
}

func (b *chunkBuilder) addKeptLeaf() error {
	kept := b.keptLeaves[0]
	b.keptLeaves = b.keptLeaves[1:]
	if err := b.entries.skipLeaf(kept.ID); err != nil {
		return err
	}
	return b.appendLeaf(kept)
}

func (b *chunkBuilder) addNewLeaf(leaf node.Reference, description transfer.Subtree) error {
	b.newLeaves = append(b.newLeaves, leaf)
	return b.appendLeaf(indexlog.Leaf{Subtree: description})
}

// appendLeaf fails if the source has sent an entry inside a kept leaf.
func (b *chunkBuilder) appendLeaf(next indexlog.Leaf) error {
	if last := len(b.leaves) - 1; last >= 0 && record.CompareIDs(b.leaves[last].ID, next.ID) >= 0 {
		return fmt.Errorf("leaf %x follows leaf %x, expected disjoint leaves in order", next.ID, b.leaves[last].ID)
	}
	b.leaves = append(b.leaves, next)
	return nil
}
