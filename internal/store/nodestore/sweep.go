package nodestore

import (
	"bytes"
	"math"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// listStubs returns the stubs of the non-empty index subtree, in key order.
func listStubs(subtree node.Reference) (stubs []*node.Stub) {
	visitStubs(subtree, func(stub *node.Stub) bool {
		stubs = append(stubs, stub)
		return true
	})
	return stubs
}

// visitStubs calls visit with each stub of the non-empty index subtree in key order, and reports whether each call returned true.
func visitStubs(subtree node.Reference, visit func(*node.Stub) bool) bool {
	if subtree.GetType() == node.StubType {
		return visit(subtree.GetStub())
	}
	children := &subtree.GetInner().Children
	return visitStubs(children[0].Load(), visit) && visitStubs(children[1].Load(), visit)
}

// visitStubsFrom is visitStubs without the stubs whose keys all precede start, which is padded with zero bits.
func visitStubsFrom(root node.Root, start []byte, visit func(*node.Stub) bool) bool {
	getStartBit := func(bit int) int {
		if bit >= 8*len(start) {
			return 0
		}
		return trie.GetBit(start, bit)
	}
	// start leaves the tree at critBit, or lies within the label of closest.
	closest := nodetrie.FindStub(root, start).GetLabel()
	critBit := trie.FindCritBit(closest.Key, start)
	if critBit < 0 || critBit >= closest.Bits {
		critBit = math.MaxInt
	}
	var descend func(subtree node.Reference) bool
	descend = func(subtree node.Reference) bool {
		if subtree.GetType() == node.StubType || int(subtree.GetInner().Bit) > critBit {
			return getStartBit(critBit) == 1 || visitStubs(subtree, visit)
		}
		inner := subtree.GetInner()
		if getStartBit(int(inner.Bit)) == 1 {
			return descend(inner.Children[1].Load())
		}
		return descend(inner.Children[0].Load()) && visitStubs(inner.Children[1].Load(), visit)
	}
	return descend(root.Reference)
}

// maxStepStubCount bounds the stubs that a sweep passes in one snapshot, which retains every block that commits replace meanwhile.
const maxStepStubCount = 1 << 17

// allTags has the tag of every tree.
const allTags = math.MaxUint64

// sweep is a walk over the stubs of all trees, in steps. Each step may be in a later snapshot.
type sweep struct {
	// The next step starts at the key start of the first tree from treeName on.
	treeName string
	start    []byte
}

// advance calls visit with the next stubs of the pinned snapshot, until it returns false, which asks for the end of the step.
// It skips the trees that have none of tags. After the last stub it returns true, and the sweep starts again.
func (w *sweep) advance(snapshot *Snapshot, tags uint64, visit func(tree *treeState, stub *node.Stub) bool) (isFinished bool) {
	remainingCount := maxStepStubCount
	for _, tree := range snapshot.sortTrees() {
		if tree.name < w.treeName || engine.GetTreeTag(tree.name)&tags == 0 {
			continue
		}
		if tree.name > w.treeName {
			*w = sweep{treeName: tree.name}
		}
		if !visitStubsFrom(tree.getRoot(), w.start, func(stub *node.Stub) bool {
			if remainingCount == 0 {
				w.start = bytes.Clone(stub.GetLabel().Key)
				return false
			}
			if remainingCount--; !visit(tree, stub) {
				remainingCount = 0
			}
			return true
		}) {
			return false
		}
	}
	*w = sweep{}
	return true
}
