package indexlog

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Differ compares an index in memory with its previous checkpoint. A partition whose hash is unchanged is reused, even if
// its stubs have other records by now: the old ones hold the same entries, and stay for as long as State.MeasureSegments names
// their segments. So a commit has to record nothing for a checkpoint.
type Differ struct {
	maxStubCount int
	isObsolete   func(segmentNumber uint32) bool
	byHash       map[trie.Hash]*Partition
	byID         map[string]*Partition
}

// NewDiffer returns a Differ whose results need no segment for which isObsolete holds, unless a stub in memory does.
func NewDiffer(previous Tree, maxStubCount int, isObsolete func(segmentNumber uint32) bool) *Differ {
	d := &Differ{maxStubCount: maxStubCount, isObsolete: isObsolete, byHash: map[trie.Hash]*Partition{}, byID: map[string]*Partition{}}
	for _, partition := range previous.Partitions {
		d.byHash[partition.Hash] = partition
		if !d.hasObsoleteRecord(partition) {
			d.byID[string(partition.ID)] = partition
		}
	}
	return d
}

func (d *Differ) hasObsoleteRecord(partition *Partition) bool {
	return slices.ContainsFunc(partition.Records, func(location segment.Location) bool { return d.isObsolete(location.GetSegment()) })
}

// ListSubtrees cuts the non-empty index root into its largest subtrees of at most maxStubCount stubs, in key order.
// It does not descend into unchanged partitions.
func (d *Differ) ListSubtrees(root node.Reference) []node.Reference {
	var subtrees []node.Reference
	var cut func(subtree node.Reference) (stubCount int)
	cut = func(subtree node.Reference) (stubCount int) {
		start := len(subtrees)
		if subtree.GetType() == node.StubType {
			stubCount = 1
		} else if unchanged := d.byHash[subtree.GetHeader().Hash]; unchanged != nil {
			stubCount = len(unchanged.fingerprints)
		} else {
			children := &subtree.GetInner().Children
			if stubCount = cut(children[0].Load()) + cut(children[1].Load()); stubCount > d.maxStubCount {
				return stubCount
			}
		}
		subtrees = append(subtrees[:start], subtree)
		return stubCount
	}
	cut(root)
	return subtrees
}

// FindUnchanged returns the partition that the next checkpoint can keep for subtree, or nil.
func (d *Differ) FindUnchanged(subtree node.Reference) *Partition {
	partition := d.byHash[subtree.GetHeader().Hash]
	if partition == nil || d.hasObsoleteRecord(partition) || slices.ContainsFunc(partition.leafSegments, d.isObsolete) {
		return nil
	}
	return partition
}

// FindBase returns the partition whose chain can be extended to leaves, or nil.
func (d *Differ) FindBase(leaves []Leaf) *Partition {
	return d.byID[string(appendSharedID(nil, leaves))]
}
