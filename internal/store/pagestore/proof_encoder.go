package pagestore

import (
	"fmt"
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// proofEncoder writes the nodes of an openedSet, and the pruned nodes and small leaves beside them.
type proofEncoder struct {
	writer   trie.Writer
	opened   *openedSet
	kind     trie.Kind
	maxBytes int
	// spans is parallel to opened.names.
	spans []TreeSpan
}

func (e *proofEncoder) appendTree(treeIndex int) error {
	top := &e.opened.pages[e.opened.tops[treeIndex]]
	e.kind = e.opened.trees[treeIndex].kind
	start, longPartCount := e.writer.Len(), e.writer.CountLongParts()
	e.writer.AppendRootType(getNodeType(itemFlag, top.positions, top.singleEntries))
	err := e.appendPage(top, 0)
	e.spans[treeIndex] = TreeSpan{Start: start, End: e.writer.Len(), HasLongParts: e.writer.CountLongParts() > longPartCount}
	return err
}

// getNodeType returns the form in which the proof holds a position. leaves is the part of opened
// that is entries. It has no branch, because none could be predicted.
func getNodeType(position reference, opened, leaves positionSet) trie.NodeType {
	isSmall, shift := positionSet(position/smallLeafFlag), position%smallLeafFlag
	return trie.NodeType((opened>>shift|isSmall)&1 + (leaves>>shift|isSmall)&1)
}

// subtree is a position that waits for its turn, with the items below it, from start to end, exclusive.
type subtree struct {
	knownBits  uint16
	position   reference
	nodeType   trie.NodeType
	start, end uint8
}

// appendPage writes the subtree of a page, whose label has knownBits bits.
func (e *proofEncoder) appendPage(opened *openedPage, knownBits int) error {
	p, positions, leaves := opened.page, opened.positions, opened.singleEntries
	if p.height == 0 {
		leaves = positions >> itemFlag << itemFlag
	}
	cachedItems := uint64(positions.getItems() | opened.comparedItems)
	// stack holds the right children of the nodes whose left subtree is being written.
	var stack [maxItemCount]subtree
	depth, position, nodeType, start, end := 0, p.root, getNodeType(p.root, positions, leaves), 0, int(p.count)
	for {
		for positionSet(uint32(positions))&position.getSet() != 0 {
			node := p.getNode(int(position))
			bit, rightType := int(node.bit), getNodeType(node.children[1], positions, leaves)
			nodeType = getNodeType(node.children[0], positions, leaves)
			// Any key below the node has its prefix.
			keyIndex := min(start+bits.TrailingZeros64(cachedItems>>(start&63)), end-1)
			e.writer.AppendInner(knownBits, bit, p.getData(keyIndex), nodeType, rightType)
			right := &stack[depth%maxItemCount]
			right.knownBits, right.position, right.nodeType, right.start, right.end = uint16(bit+1), node.children[1], rightType, uint8(position+1), uint8(end)
			depth, knownBits, end, position = depth+1, bit+1, int(position)+1, node.children[0]
		}
		switch {
		case nodeType != trie.PrunedNode:
			if err := e.appendItem(opened, start, knownBits); err != nil {
				return err
			}
		case e.kind == trie.Plain && p.hasItemHashes:
			e.writer.AppendHash(p.getNodeHash(p.getHashIndex(position)))
		default:
			var digest trie.Digest
			p.readDigest(&digest, e.kind, position, start, end)
			e.writer.AppendPruned(e.kind, &digest)
		}
		if depth == 0 {
			return nil
		}
		depth--
		next := &stack[depth%maxItemCount]
		knownBits, position, nodeType, start, end = int(next.knownBits), next.position, next.nodeType, int(next.start), int(next.end)
	}
}

// appendItem writes an item that is opened or is a small leaf.
func (e *proofEncoder) appendItem(opened *openedPage, index, knownBits int) (err error) {
	p, link := opened.page, opened.links[index]
	if p.height > 0 && link != 0 {
		return e.appendPage(&e.opened.pages[link], knownBits)
	}
	if p.height > 0 {
		if p, err = e.opened.trees[opened.treeIndex].getChild(p, index); err != nil {
			return err
		}
		index = 0
	}
	if e.writer.AppendLeaf(knownBits, p.getKey(index), p.getValue(index), trie.PartMask(link)); e.writer.Len() > e.maxBytes {
		return fmt.Errorf("%w: expected at most %d bytes", ErrProofTooLarge, e.maxBytes)
	}
	return nil
}
