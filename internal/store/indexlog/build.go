package indexlog

import (
	"fmt"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// BuildPartition returns the index of p, from the result of DecodeLeaves. No leaf is cached.
func (p *Partition) BuildPartition(allocator node.Allocator, kind trie.Kind, leaves []Leaf) (node.Reference, error) {
	root := buildNodes(allocator, kind, 0, len(leaves), func(index int) []byte { return leaves[index].ID }, func(index int) node.Reference {
		return leaves[index].NewStub(allocator).GetReference()
	})
	if actual := root.GetHeader().GetDigest(); actual != p.Digest {
		return 0, fmt.Errorf("%w: partition %x has hash %x, expected %x", segment.ErrCorrupt, p.ID, actual.Hash, p.Hash)
	}
	return root, nil
}

// NewStub returns the stub of l, whose leaf is not cached.
func (l *Leaf) NewStub(allocator node.Allocator) *node.Stub {
	return node.NewStub(allocator, &node.StubContent{Digest: l.Digest, Label: record.GetIDLabel(l.ID), Location: l.Location, Delta: l.Delta, ByteCount: uint32(l.ByteCount)})
}

// BuildRoot returns the tree t, in which subtrees stand for the partitions with the same indexes.
func (t *Tree) BuildRoot(allocator node.Allocator, subtrees []node.Reference) node.Root {
	getID := func(index int) []byte { return t.Partitions[index].ID }
	root := node.Root{Kind: t.Kind}
	root.Reference = buildNodes(allocator, t.Kind, 0, len(subtrees), getID, func(index int) node.Reference { return subtrees[index] })
	for _, partition := range t.Partitions {
		root.ByteCount += partition.ByteCount
	}
	return root
}

// buildNodes returns the inner nodes above the subtrees from start to end, exclusive.
func buildNodes(allocator node.Allocator, kind trie.Kind, start, end int, getID func(int) []byte, getSubtree func(int) node.Reference) node.Reference {
	if end-start == 1 {
		return getSubtree(start)
	}
	bit := trie.FindCritBit(getID(start), getID(end-1))
	split := start + sort.Search(end-start, func(offset int) bool { return trie.GetBit(getID(start+offset), bit) == 1 })
	left := buildNodes(allocator, kind, start, split, getID, getSubtree)
	right := buildNodes(allocator, kind, split, end, getID, getSubtree)
	return node.NewInner(allocator, kind, getID(start), bit, left, right)
}
