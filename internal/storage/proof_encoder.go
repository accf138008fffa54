package storage

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// proofEncoder writes the nodes of one tree that a selectionSet opens.
type proofEncoder struct {
	writer     trie.Writer
	tree       Tree
	selections *selectionSet
	maxBytes   int
}

// subtree is a node or an item of a page, which spans the items from start to end, exclusive.
type subtree struct {
	page       *page
	position   reference
	nodeType   trie.NodeType
	start, end uint8
	bounds     boundRange
}

func (e *proofEncoder) appendTree(tree Tree, selections *selectionSet) error {
	e.tree, e.selections = tree, selections
	selections.sort()
	root := subtree{page: tree.top, position: tree.top.root, end: 1, bounds: boundRange{0, len(selections.bounds)}}
	if err := e.classify(&root); err != nil {
		return err
	}
	e.writer.AppendRootType(root.nodeType)
	return e.appendSubtree(&root, 0)
}

// classify sets the type of s. If the proof opens a child page, s becomes the root of that page.
func (e *proofEncoder) classify(s *subtree) error {
	if s.position&smallLeafFlag == 0 && !e.selections.opens(s.bounds) {
		s.nodeType = trie.PrunedNode
		return nil
	}
	if s.position.isItem() && s.page.height > 0 {
		child, err := e.tree.getChild(s.page, int(s.start))
		if err != nil {
			return err
		}
		s.page, s.position, s.start, s.end = child, child.root, 0, child.count
	}
	if s.nodeType = trie.InnerNode; s.position.isItem() {
		s.nodeType = trie.LeafNode
	}
	return nil
}

func (e *proofEncoder) appendSubtree(s *subtree, knownBits int) error {
	p := s.page
	switch s.nodeType {
	case trie.PrunedNode:
		var digest trie.Digest
		p.readDigest(&digest, e.tree.kind, s.position, int(s.start), int(s.end))
		e.writer.AppendPruned(e.tree.kind, &digest)
		return nil
	case trie.LeafNode:
		key := p.getKey(int(s.start))
		e.writer.AppendLeaf(knownBits, key, p.getValue(int(s.start)), e.selections.getRevealedParts(key, s.bounds))
		if e.writer.Len() > e.maxBytes {
			return fmt.Errorf("%w: expected at most %d bytes", ErrProofTooLarge, e.maxBytes)
		}
		return nil
	}
	index := int(s.position)
	node, key := p.getNode(index), p.getKey(index)
	bit := int(node.bit)
	left := subtree{page: p, position: node.children[0], start: s.start, end: uint8(index + 1), bounds: s.bounds}
	right := subtree{page: p, position: node.children[1], start: uint8(index + 1), end: s.end, bounds: s.bounds}
	if bounds := s.bounds; bounds.low < bounds.high {
		if bit > knownBits {
			bounds = e.selections.narrow(bounds, trie.Label{Key: key, Bits: bit})
		}
		left.bounds, right.bounds = e.selections.split(bounds, bit)
	}
	if err := e.classify(&left); err != nil {
		return err
	}
	if err := e.classify(&right); err != nil {
		return err
	}
	e.writer.AppendInner(knownBits, bit, key, left.nodeType, right.nodeType)
	if err := e.appendSubtree(&left, bit+1); err != nil {
		return err
	}
	return e.appendSubtree(&right, bit+1)
}
