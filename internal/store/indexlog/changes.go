package indexlog

import (
	"slices"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Differ compares an index in memory with its previous checkpoint. A subtree whose hash is unchanged is reused, even if its stubs
// have other records by now: the old ones hold the same entries, and stay for as long as State.MeasureSegments names their
// segments. So a commit has to record nothing for a checkpoint, and a checkpoint visits only the paths that have changed.
type Differ struct {
	// MaxStubCount bounds a partition.
	MaxStubCount int
	// IsObsolete is indexed by segment number. No result needs such a segment, unless a stub in memory does.
	IsObsolete []bool
}

// Piece is a subtree of an index, with the partition of the previous checkpoint that covered the same keys, or nil.
// Any Base gives a correct record, and the right one a short record.
type Piece struct {
	Subtree node.Reference
	Base    *Partition
}

// AppendPieces cuts the non-empty index subtree where the partitions previous were cut, in key order. It joins partitions that
// have become small. One that has become too large is cut when it is written.
func (d *Differ) AppendPieces(pieces []Piece, subtree node.Reference, previous []*Partition) []Piece {
	for subtree.GetType() == node.InnerType && len(previous) > 1 && !d.shouldJoin(previous) {
		inner := subtree.GetInner()
		previousBit := trie.FindCritBit(previous[0].ID, previous[len(previous)-1].ID)
		bit := min(int(inner.Bit), previousBit)
		split := sort.Search(len(previous), func(index int) bool { return trie.GetBit(previous[index].ID, bit) == 1 })
		sides := [2][]*Partition{previous[:split], previous[split:]}
		if int(inner.Bit) <= previousBit {
			return d.AppendPieces(d.AppendPieces(pieces, inner.Children[0].Load(), sides[0]), inner.Children[1].Load(), sides[1])
		}
		previous = sides[trie.GetBit(getFirstLabel(subtree).Key, bit)] // All keys of the other side were deleted.
	}
	if len(previous) == 1 {
		return append(pieces, Piece{subtree, previous[0]})
	}
	return append(pieces, Piece{Subtree: subtree})
}

// shouldJoin leaves room, so that a partition is not joined and cut in turn.
func (d *Differ) shouldJoin(partitions []*Partition) bool {
	stubCount := 0
	for _, partition := range partitions {
		if stubCount += len(partition.summary.stubs); stubCount > d.MaxStubCount/2 {
			return false
		}
	}
	return true
}

// CanKeepBase reports whether the next checkpoint can list piece.Base as it is.
func (d *Differ) CanKeepBase(piece Piece) bool {
	base := piece.Base
	return base != nil && base.Hash == piece.Subtree.GetHeader().Hash && !d.hasObsoleteRecord(base.Records) && !d.hasObsoleteLeaf(base.summary.stubs)
}

func (d *Differ) isObsolete(segmentNumber uint32) bool {
	return int(segmentNumber) < len(d.IsObsolete) && d.IsObsolete[segmentNumber]
}

func (d *Differ) hasObsoleteRecord(locations []segment.Location) bool {
	return slices.ContainsFunc(locations, func(location segment.Location) bool { return d.isObsolete(location.GetSegment()) })
}

func (d *Differ) hasObsoleteLeaf(stubs []savedStub) bool {
	return slices.ContainsFunc(stubs, func(stub savedStub) bool { return d.isObsolete(stub.getSegment()) })
}

// cutSubtree appends the largest subtrees of subtree that have at most MaxStubCount stubs, in key order.
func (d *Differ) cutSubtree(subtrees []node.Reference, subtree node.Reference) (_ []node.Reference, stubCount int) {
	start := len(subtrees)
	if subtree.GetType() == node.StubType {
		return append(subtrees, subtree), 1
	}
	for side := range 2 {
		var childCount int
		subtrees, childCount = d.cutSubtree(subtrees, subtree.GetInner().Children[side].Load())
		stubCount += childCount
	}
	if stubCount > d.MaxStubCount {
		return subtrees, stubCount
	}
	return append(subtrees[:start], subtree), stubCount
}

func getFirstLabel(subtree node.Reference) trie.Label {
	for subtree.GetType() == node.InnerType {
		subtree = subtree.GetInner().Children[0].Load()
	}
	return subtree.GetStub().GetLabel()
}
