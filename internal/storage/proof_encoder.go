package storage

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// proofEncoder writes the nodes of one tree that a selectionSet opens. Its methods pass a node as
// a page and a position in it, with the bounds inside its label, all of which fit in registers.
type proofEncoder struct {
	writer     trie.Writer
	tree       Tree
	selections *selectionSet
	maxBytes   int
	// err is the first error. After it, the encoder opens no page, and its output is invalid.
	err error
}

func (e *proofEncoder) appendTree(tree Tree, selections *selectionSet) error {
	e.tree, e.selections, e.err = tree, selections, nil
	selections.sort()
	bounds := boundRange{0, len(selections.bounds)}
	p, position, nodeType := e.classify(tree.top, tree.top.root, bounds)
	e.writer.AppendRootType(nodeType)
	e.appendSubtree(p, position, nodeType, 0, bounds)
	return e.err
}

// classify returns the form in which the proof holds a node. If it opens a child page, the node
// becomes the root of that page.
func (e *proofEncoder) classify(p *page, position reference, bounds boundRange) (*page, reference, trie.NodeType) {
	switch {
	case position&smallLeafFlag == 0 && !e.selections.opens(bounds):
		return p, position, trie.PrunedNode
	case !position.isItem():
		return p, position, trie.InnerNode
	case p.height == 0:
		return p, position, trie.LeafNode
	}
	var child *page
	if e.err == nil {
		child, e.err = e.tree.getChild(p, position.index())
	}
	switch {
	case child == nil:
		return p, position, trie.PrunedNode
	case child.root.isItem():
		return child, child.root, trie.LeafNode
	default:
		return child, child.root, trie.InnerNode
	}
}

func (e *proofEncoder) appendSubtree(p *page, position reference, nodeType trie.NodeType, knownBits int, bounds boundRange) {
	// The loop continues with the right child.
	for nodeType == trie.InnerNode {
		node := *p.getNode(int(position))
		bit, left, right := int(node.bit), bounds, bounds
		var key []byte
		if bit > knownBits {
			if key = p.getKey(int(position)); bounds.low < bounds.high {
				left = e.selections.narrow(bounds, trie.Label{Key: key, Bits: bit})
				right = left
			}
		}
		if left.low < left.high {
			left, right = e.selections.split(left, bit)
		}
		leftPage, leftPosition, leftType := e.classify(p, node.children[0], left)
		p, position, nodeType = e.classify(p, node.children[1], right)
		e.writer.AppendInner(knownBits, bit, key, leftType, nodeType)
		e.appendSubtree(leftPage, leftPosition, leftType, bit+1, left)
		knownBits, bounds = bit+1, right
	}
	if nodeType == trie.LeafNode {
		e.appendLeaf(p, position.index(), knownBits, bounds)
		return
	}
	start, end := position.index(), position.index()+1
	if e.tree.kind != trie.Plain {
		start, end = p.getItemRange(position)
	}
	var digest trie.Digest
	p.readDigest(&digest, e.tree.kind, position, start, end)
	e.writer.AppendPruned(e.tree.kind, &digest)
}

func (e *proofEncoder) appendLeaf(p *page, index, knownBits int, bounds boundRange) {
	key, parts := p.getKey(index), e.selections.intervals[bounds.low].parts
	if bounds.low < bounds.high {
		parts = e.selections.getRevealedParts(key, bounds)
	}
	if e.err != nil {
		return
	}
	if e.writer.AppendLeaf(knownBits, key, p.getValue(index), parts); e.writer.Len() > e.maxBytes {
		e.err = fmt.Errorf("%w: expected at most %d bytes", ErrProofTooLarge, e.maxBytes)
	}
}
