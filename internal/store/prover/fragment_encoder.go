package prover

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openedPositions holds the opened positions of each fragment.Position.GetClass. Those of small items are all opened.
type openedPositions [fragment.ClassCount]uint64

// getNodeType returns the form in which the proof holds a position. It has no branch, because none could be predicted.
func (o *openedPositions) getNodeType(position fragment.Position) trie.NodeType {
	return trie.NodeType(o[position.GetClass()] >> position.GetIndex() & 1 << (position.GetClass() & 1))
}

// pendingPosition is a right child that waits for its turn. Its items end before the one with index end.
type pendingPosition struct {
	labelBits uint16
	position  fragment.Position
	end       uint8
}

// appendFragment writes a fragment whose root is opened or is a small leaf.
func (e *proofEncoder) appendFragment(f *fragment.Fragment, opened *openedFragment, labelBits int) error {
	if isWhole := bits.OnesCount64(opened.positions[1]) == f.CountItems(); isWhole && opened.next == 0 && opened.revealedItems == opened.positions[1] {
		return e.appendWholeFragment(f, opened.parts, labelBits)
	}
	positions := openedPositions{opened.positions[0], opened.positions[1], 0, math.MaxUint64}
	position, start, end := f.GetRoot(), 0, f.CountItems()
	nodeType := trie.InnerNode
	if end == 1 {
		nodeType = trie.LeafNode
	}
	for depth := uint(0); ; {
		// Each opened branch on the way to the left is above the first item that has been compared.
		dataIndex := start
		var data []byte
		if nodeType == trie.InnerNode {
			dataIndex += bits.TrailingZeros64(opened.comparedItems >> (start & 63))
		}
		if nodeType != trie.PrunedNode {
			data = getItemData(f, dataIndex)
		}
		for ; nodeType == trie.InnerNode; depth++ {
			branch := f.GetBranch(position.GetIndex())
			right := &e.stack[depth%fragment.MaxItemCount]
			right.labelBits = branch.Bit + 1
			right.position = branch.Children[1]
			right.end = uint8(end)
			end = position.GetIndex() + 1
			position = branch.Children[0]
			nodeType = positions.getNodeType(position)
			e.writer.AppendInner(labelBits, int(branch.Bit), data, nodeType, positions.getNodeType(branch.Children[1]))
			labelBits = int(right.labelBits)
		}
		if nodeType == trie.PrunedNode {
			e.appendPrunedPosition(f, position, start, end)
		} else {
			if dataIndex != start {
				data = getItemData(f, start)
			}
			keyBytes := f.CountKeyBytes(start)
			if e.writer.AppendLeaf(labelBits, data[:keyBytes], data[keyBytes:], e.prover.getRevealedParts(opened, start)); e.writer.Len() > e.maxBytes {
				return e.newSizeError()
			}
		}
		if depth == 0 {
			return nil
		}
		depth--
		next := &e.stack[depth%fragment.MaxItemCount]
		labelBits = int(next.labelBits)
		position = next.position
		start, end = end, int(next.end)
		nodeType = positions.getNodeType(position)
	}
}

// appendWholeFragment is appendFragment for the middle of a scan, where each item is opened with the same parts.
func (e *proofEncoder) appendWholeFragment(f *fragment.Fragment, parts trie.PartMask, labelBits int) error {
	position := f.GetRoot()
	for index := range f.CountItems() {
		if index > 0 {
			// The right child of the branch before an item starts with that item.
			branch := f.GetBranch(index - 1)
			labelBits = int(branch.Bit) + 1
			position = branch.Children[1]
		}
		data, keyBytes := getItemData(f, index), f.CountKeyBytes(index)
		for !position.IsItem() {
			branch := f.GetBranch(position.GetIndex())
			position = branch.Children[0]
			e.writer.AppendInner(labelBits, int(branch.Bit), data, getOpenedPositionType(position), getOpenedPositionType(branch.Children[1]))
			labelBits = int(branch.Bit) + 1
		}
		if e.writer.AppendLeaf(labelBits, data[:keyBytes], data[keyBytes:], parts); e.writer.Len() > e.maxBytes {
			return e.newSizeError()
		}
	}
	return nil
}

func getOpenedPositionType(position fragment.Position) trie.NodeType {
	return trie.InnerNode + trie.NodeType(position.GetClass()&1)
}

func (e *proofEncoder) newSizeError() error {
	return fmt.Errorf("%w: expected at most %d bytes", engine.ErrProofTooLarge, e.maxBytes)
}

// appendPrunedPosition writes position, which is above the items from start to end, exclusive.
func (e *proofEncoder) appendPrunedPosition(f *fragment.Fragment, position fragment.Position, start, end int) {
	address, isStored := f.LocateHash(position)
	if !isStored {
		digest := f.ComputeDigest(e.kind, position, start, end)
		e.writer.AppendPruned(e.kind, &digest)
		return
	}
	if e.writer.AppendHash((*trie.Hash)(address.GetPointer())); e.kind != trie.Plain {
		e.writer.AppendAggregate(e.kind, f.ComputeAggregate(e.kind, start, end))
	}
}
