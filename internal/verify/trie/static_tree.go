package trie

import (
	"slices"
	"sort"
)

// staticNode is a node of an immutable in-memory tree, for trees that are small enough to be built
// whole: the directory and a MemoryState.
type staticNode struct {
	digest Digest
	// key is the smallest key below the node, and leafIndex is its index in the tree.
	key       []byte
	leafIndex int
	// bit, left and right are set for an inner node only.
	bit         int
	left, right *staticNode
}

// buildStaticTree links leaves, which are sorted and prefix-free, and returns the root.
func buildStaticTree(kind Kind, leaves []staticNode) *staticNode {
	first := &leaves[0]
	if len(leaves) == 1 {
		return first
	}
	bit := FindCritBit(first.key, leaves[len(leaves)-1].key)
	split := sort.Search(len(leaves), func(index int) bool { return GetBit(leaves[index].key, bit) == 1 })
	left, right := buildStaticTree(kind, leaves[:split]), buildStaticTree(kind, leaves[split:])
	return &staticNode{
		digest: HashInner(kind, first.key, bit, &left.digest, &right.digest),
		key:    first.key, leafIndex: first.leafIndex, bit: bit, left: left, right: right,
	}
}

// staticProver writes the proof of a static tree. Its callbacks define the kind of leaf.
type staticProver struct {
	kind Kind
	// opens reports whether the proof opens node, whose label has knownBits bits.
	opens      func(node *staticNode, knownBits int) bool
	appendLeaf func(leaf *staticNode, knownBits int) error
}

func (p *staticProver) appendTree(writer *Writer, root *staticNode) error {
	rootType := p.getNodeType(root, 0)
	writer.AppendRootType(rootType)
	return p.appendNode(writer, root, rootType, 0)
}

func (p *staticProver) getNodeType(node *staticNode, knownBits int) NodeType {
	switch {
	case !p.opens(node, knownBits):
		return PrunedNode
	case node.left == nil:
		return LeafNode
	default:
		return InnerNode
	}
}

func (p *staticProver) appendNode(writer *Writer, node *staticNode, nodeType NodeType, knownBits int) error {
	switch nodeType {
	case PrunedNode:
		writer.AppendPruned(p.kind, &node.digest)
		return nil
	case LeafNode:
		return p.appendLeaf(node, knownBits)
	}
	leftType, rightType := p.getNodeType(node.left, node.bit+1), p.getNodeType(node.right, node.bit+1)
	writer.AppendInner(knownBits, node.bit, node.key, leftType, rightType)
	if err := p.appendNode(writer, node.left, leftType, node.bit+1); err != nil {
		return err
	}
	return p.appendNode(writer, node.right, rightType, node.bit+1)
}

func opensAny(selections []Selection, label Label) bool {
	return slices.ContainsFunc(selections, func(selection Selection) bool { return selection.Opens(label) })
}
