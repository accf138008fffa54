package prover

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Scan calls visit for the entries of r in order, until it returns false.
func (t Tree) Scan(r trie.Range, descending bool, visit func(key []byte, value trie.Value) bool) error {
	return t.ScanFrom(r, descending, 0, visit)
}

// ScanKeys is ScanFrom for the keys alone.
func (t Tree) ScanKeys(r trie.Range, descending bool, skipCount int, visit func(key []byte) bool) error {
	return t.ScanFrom(r, descending, skipCount, func(key []byte, _ trie.Value) bool { return visit(key) })
}

// ScanFrom is Scan without the first skipCount entries. It reads no leaf that it skips whole.
func (t Tree) ScanFrom(r trie.Range, descending bool, skipCount int, visit func(key []byte, value trie.Value) bool) error {
	if t.Root.Reference == 0 || r.IsEmpty() {
		return nil
	}
	s := scanner{tree: t, keys: r, skipCount: uint64(skipCount)}
	firstBound := r.Start
	if descending {
		s.firstSide = 1
		firstBound = r.End
	}
	var buffer [64]scanStep
	path, current, passedCount, err := s.seek(buffer[:0], firstBound)
	for err == nil && (current != 0 || len(path) > 0) {
		switch {
		case current == 0:
			current, path = path[len(path)-1].pending, path[:len(path)-1]
		case s.skipSubtree(current, passedCount):
			current, passedCount = 0, 0
		case current.GetType() == node.InnerType:
			children := &current.GetInner().Children
			pending := children[1-s.firstSide].Load()
			slab.PrefetchRange(slab.Address(pending), cacheLineBytes)
			current, path = children[s.firstSide].Load(), append(path, scanStep{pending: pending})
		case current.GetType() == node.StubType:
			if !s.canOverlap(current.GetStub()) {
				return nil
			}
			current, err = s.getSubtree(current.GetStub(), path)
		case s.visitItems(fragment.Get(current), passedCount, visit):
			current, passedCount = 0, 0
		default:
			return nil
		}
	}
	return err
}

// scanner is a scan whose length is not known in advance. Unlike a traversal, it holds only its current path.
type scanner struct {
	tree      Tree
	keys      trie.Range
	firstSide int
	skipCount uint64
	// readAhead holds the subtrees that a view has loaded and not yet reached.
	readAhead map[*node.Stub]node.Reference
}

// scanStep is an inner node on the path of a scan.
type scanStep struct {
	// pending is the child that the scan will visit later, or 0.
	pending node.Reference
	// inner is set by seek.
	inner node.Reference
}

// seek returns the path to the first subtree that may have entries beyond bound, and that subtree, or 0 if it is in the
// path. Of a fragment, the first passedCount items in the scan's direction are not beyond bound.
func (s *scanner) seek(path []scanStep, bound []byte) (_ []scanStep, current node.Reference, passedCount int, err error) {
	if current = s.tree.Root.Reference; len(bound) == 0 {
		return path, current, 0, nil
	}
	var result comparison
	for {
		for current.GetType() == node.InnerType {
			inner := current.GetInner()
			side := getSide(bound, int(inner.Bit), s.firstSide)
			path = append(path, scanStep{inner: current, pending: inner.Children[1-s.firstSide].Load() & node.Reference((side^s.firstSide)-1)})
			current = inner.Children[side].Load()
		}
		if current.GetType() == node.FragmentType {
			f := fragment.Get(current)
			prefetchFullSkeleton(f)
			f.MarkScanned()
			index := f.FindItem(bound)
			result = compareItem(bound, f, index)
			if passedCount = countItemsBefore(f, index, result); s.firstSide == 1 {
				passedCount = f.CountItems() - passedCount
			}
			break
		}
		stub := current.GetStub()
		if result = compareKey(bound, getMaxLabelBits(bound), stub.GetLabel(), stub.GetCount()); !result.isInside {
			break
		}
		if current, err = s.getSubtree(stub, nil); err != nil {
			return nil, 0, 0, err
		}
	}
	for len(path) > 0 && int32(path[len(path)-1].inner.GetHeader().Bit) >= result.sharedBits {
		current, path = path[len(path)-1].inner, path[:len(path)-1]
	}
	if current.GetType() == node.FragmentType {
		return path, current, passedCount, nil
	}
	if isPassed := result.isAfter == (s.firstSide == 0); isPassed {
		current = 0
	}
	return path, current, 0, nil
}

// skipSubtree counts the entries of subtree after the first passedCount as skipped, if all of them are to be.
func (s *scanner) skipSubtree(subtree node.Reference, passedCount int) bool {
	count := subtree.GetHeader().GetCount() - uint64(passedCount)
	if count > s.skipCount {
		return false
	}
	s.skipCount -= count
	return true
}

// canOverlap reports whether the label of stub admits a key of the scan.
func (s *scanner) canOverlap(stub *node.Stub) bool {
	if stub.GetCount() == 1 {
		return s.keys.Contains(stub.GetLabel().Key)
	}
	return stub.GetLabel().Overlaps(s.keys)
}

// visitItems reports whether the scan continues after f.
func (s *scanner) visitItems(f *fragment.Fragment, passedCount int, visit func(key []byte, value trie.Value) bool) bool {
	firstStep := passedCount + int(s.skipCount)
	s.skipCount = 0
	f.MarkScanned()
	for step := firstStep; step < f.CountItems(); step++ {
		var key []byte
		var value trie.Value
		if s.firstSide == 0 {
			if key, value = f.GetEntry(step); s.keys.End != nil && string(key) >= string(s.keys.End) {
				return false
			}
		} else if key, value = f.GetEntry(f.CountItems() - 1 - step); string(key) < string(s.keys.Start) {
			return false
		}
		if !visit(key, value) {
			return false
		}
	}
	return true
}

// maxReadAheadBytes bounds the entries that the scan of a view loads at once.
const maxReadAheadBytes = 256 << 10

// getSubtree returns the leaf of stub. In a view, it also loads the next leaves that are pending in path.
func (s *scanner) getSubtree(stub *node.Stub, path []scanStep) (node.Reference, error) {
	if subtree, isLoaded := s.readAhead[stub]; isLoaded {
		delete(s.readAhead, stub)
		return subtree, nil
	}
	if !s.tree.IsView || s.skipCount > 0 || stub.Subtree.Load() != 0 {
		return s.tree.getSubtree(stub)
	}
	stubs, remainingBytes := []*node.Stub{stub}, maxReadAheadBytes-int(stub.ByteCount)
	for index := len(path) - 1; index >= 0; index-- {
		stubs = s.appendNextStubs(stubs, path[index].pending, &remainingBytes)
	}
	subtrees := make([]node.Reference, len(stubs))
	if err := s.tree.Source.LoadSubtrees(stubs, subtrees); err != nil {
		return 0, err
	}
	if s.readAhead == nil {
		s.readAhead = map[*node.Stub]node.Reference{}
	}
	for index := 1; index < len(stubs); index++ {
		s.readAhead[stubs[index]] = subtrees[index]
	}
	return subtrees[0], nil
}

// appendNextStubs appends the first stubs of subtree that the scan would load, as long as they fit in remainingBytes.
func (s *scanner) appendNextStubs(stubs []*node.Stub, subtree node.Reference, remainingBytes *int) []*node.Stub {
	if subtree == 0 || *remainingBytes < 0 || subtree.GetType() == node.FragmentType {
		return stubs
	}
	if subtree.GetType() == node.InnerType {
		children := &subtree.GetInner().Children
		stubs = s.appendNextStubs(stubs, children[s.firstSide].Load(), remainingBytes)
		return s.appendNextStubs(stubs, children[1-s.firstSide].Load(), remainingBytes)
	}
	stub := subtree.GetStub()
	if *remainingBytes -= int(stub.ByteCount); !s.canOverlap(stub) {
		*remainingBytes = -1
	}
	if *remainingBytes < 0 || stub.Subtree.Load() != 0 || s.readAhead[stub] != 0 {
		return stubs
	}
	return append(stubs, stub)
}
