package prover

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// A traversal never enters a pruned leaf, because a later read may need the whole leaf at the same node. A search that the pruned
// leaf covers takes its result from there, and ends at the stub. Its path is opened only when the proof is encoded: in the whole
// leaf if another read has entered that, and otherwise in the pruned one. Scans always read whole leaves.

// findInPrunedLeaf returns the pruned leaf of stub and its entry that is closest to key, or nil unless it covers key.
func findInPrunedLeaf(pruned node.Reference, key []byte) (f *fragment.Fragment, itemIndex int) {
	if pruned == 0 {
		return nil, 0
	}
	f = fragment.Get(pruned)
	prefetchFullSkeleton(f)
	itemIndex, isCovered := f.FindEntry(key)
	if !isCovered {
		return nil, 0
	}
	f.MarkUsed(itemIndex)
	return f, itemIndex
}

// getPrunedLeaf returns the pruned leaf of the missing stub at index, or 0. It keeps the first that it finds.
func (v *traversal) getPrunedLeaf(index nodeIndex) node.Reference {
	pruned := v.prunedLeaves[index]
	if pruned != 0 {
		return pruned
	}
	if pruned = v.nodes[index].reference.GetStub().Pruned.Load(); pruned != 0 {
		v.setPrunedLeaf(index, pruned)
	}
	return pruned
}

func (v *traversal) setPrunedLeaf(index nodeIndex, pruned node.Reference) {
	if v.prunedLeaves == nil {
		v.prunedLeaves = map[nodeIndex]node.Reference{}
	}
	v.prunedLeaves[index] = pruned
}

// searchPrunedLeaf ends s, which is blocked at a missing stub, if the stub's pruned leaf covers key.
func (v *traversal) searchPrunedLeaf(s *search, key []byte) {
	f, itemIndex := findInPrunedLeaf(v.getPrunedLeaf(s.node), key)
	if f == nil {
		return
	}
	s.isBlocked = false
	s.isInFragment = true
	s.isInPrunedLeaf = true
	s.itemIndex = uint8(itemIndex)
	s.compareWithEntry(key, getItemKey(f, itemIndex))
}

// getSearchFragment returns the fragment in which s has ended.
func (v *traversal) getSearchFragment(s *search) *fragment.Fragment {
	if s.isInPrunedLeaf {
		return fragment.Get(v.prunedLeaves[s.node])
	}
	return v.getFragment(s.node)
}

// deferOpening keeps a search that has ended in a pruned leaf until openDeferred.
func (s *openedSet) deferOpening(key []byte, ended *search) {
	deferred := s.deferred.add(key, int(ended.maxLabelBits), 0)
	deferred.parts = ended.parts
	deferred.searchResult = ended.searchResult
}

// openDeferred opens the paths of the deferred searches. It puts pruned leaves in the place of their stubs until restoreStubs.
func (p *Prover) openDeferred() error {
	for index := range p.deferred.list {
		deferred := &p.deferred.list[index]
		key, visited := p.deferred.getKey(deferred), &p.nodes[deferred.node]
		if visited.stubState == enteredStub {
			p.searches.add(key, int(deferred.maxLabelBits), 0).parts = deferred.parts
			p.searches.addDescent(deferred.node, 1)
			continue
		}
		visited.reference = p.prunedLeaves[deferred.node]
		f, ended := fragment.Get(visited.reference), *deferred
		ended.isInPrunedLeaf = false
		ended.path = getItemPath(f, int(ended.itemIndex))
		ended.itemLabelBits = uint16(f.CountLabelBits(int(ended.itemIndex)))
		p.openSearch(&p.deferred, &ended)
	}
	defer p.searches.reset()
	return p.runSearches()
}

// restoreStubs lets reads continue after a proof.
func (s *openedSet) restoreStubs() {
	for index := range s.deferred.list {
		deferred := &s.deferred.list[index]
		if visited := &s.nodes[deferred.node]; visited.stubState != enteredStub {
			visited.reference = deferred.stub
			visited.children[0] = 0
		}
	}
}

// prefetchPrunedLeaf starts to load as much of pruned, which may be 0, as one path takes.
func prefetchPrunedLeaf(pruned node.Reference) {
	const pathBytes = 7 * cacheLineBytes
	if pruned != 0 {
		slab.PrefetchRange(slab.Address(pruned), pathBytes)
	}
}
