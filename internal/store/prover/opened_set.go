package prover

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// opening says which nodes of a path a read opens: those whose labels have fewer bits than its high half. Its low half is
// an index into openedSet.witnesses. So the maximum over a subtree says whether that subtree's root is opened, and
// gives the prefix of that root. The zero value opens nothing.
type opening uint64

func (o opening) opensLabel(labelBits int) bool { return int(o>>32) > labelBits }

// openedSet is a traversal with the nodes that a proof opens.
type openedSet struct {
	traversal
	witnesses []witness
	// wholeSubtrees waits for AppendProof, because a later read may open a part of one with other parts.
	wholeSubtrees []wholeSubtree
	// deferred holds the searches that have ended in pruned leaves.
	deferred searchBatch
	// fragments[0] is empty.
	fragments []openedFragment
}

// witness belongs to the node at which a read has ended.
type witness struct {
	// key is a label or a key below the node, and may have further bytes.
	key []byte
	// wholeParts is what the proof reveals below a node for which visitedNode.isWhole holds.
	wholeParts trie.PartMask
}

// wholeSubtree is an inner node of a leaf whose entries a scan has all read.
type wholeSubtree struct {
	node  nodeIndex
	parts trie.PartMask
}

// isWhole reports whether all nodes below an opened inner node are opened. Any other read would have visited a child.
func (n *visitedNode) isWhole() bool { return n.children == [2]nodeIndex{} }

// openedFragment is what a proof opens in a fragment.
type openedFragment struct {
	// positions holds the opened branches, then the opened items, and with each its ancestors.
	positions [2]uint64
	// comparedItems holds an item below each opened branch, whose key is in the CPU cache.
	comparedItems uint64
	// The proof reveals parts of revealedItems. next is the index of a further element with other parts, or 0.
	revealedItems uint64
	parts         trie.PartMask
	next          uint32
}

func (s *openedSet) reset() {
	s.traversal.reset()
	s.loadsNeighbors = true
	clear(s.witnesses)
	s.witnesses = s.witnesses[:0]
	s.wholeSubtrees = s.wholeSubtrees[:0]
	s.deferred.reset()
	s.fragments = append(s.fragments[:0], openedFragment{})
}

// needsOpening reports whether the node at index lacks an opening of the labels with up to labelBits bits.
func (s *openedSet) needsOpening(index nodeIndex, labelBits int) bool {
	return !s.nodes[index].opening.opensLabel(labelBits)
}

// setOpening opens the nodes on the path to index whose labels have at most labelBits bits.
func (s *openedSet) setOpening(index nodeIndex, labelBits int, key []byte) {
	s.nodes[index].opening = opening(labelBits+1)<<32 | opening(len(s.witnesses))
	s.witnesses = append(s.witnesses, witness{})
	s.witnesses[len(s.witnesses)-1].key = key
}

// openFragment opens the path to the fragment at index, one of whose items has been compared.
func (s *openedSet) openFragment(index nodeIndex, itemIndex int) *openedFragment {
	visited := &s.nodes[index]
	if visited.children[0] == 0 {
		visited.children[0] = nodeIndex(len(s.fragments))
		s.fragments = append(s.fragments, openedFragment{})
		s.setOpening(index, int(visited.labelBits), getItemData(fragment.Get(visited.reference), itemIndex))
	}
	return &s.fragments[visited.children[0]]
}

// openSearch opens the nodes whose labels the key of an ended search starts with, or that its bound is inside.
func (s *openedSet) openSearch(b *searchBatch, ended *search) {
	if ended.isInPrunedLeaf {
		s.deferOpening(b.getKey(ended), ended)
		return
	}
	labelBits, visited, itemIndex := ended.countOpenedBits(), &s.nodes[ended.node], int(ended.itemIndex)
	if labelBits < int(visited.labelBits) {
		if s.needsOpening(ended.node, labelBits) {
			s.setOpening(ended.node, labelBits, s.findWitness(ended))
		}
		return
	}
	f, opened := fragment.Get(visited.reference), s.openFragment(ended.node, itemIndex)
	opened.comparedItems |= 1 << itemIndex
	if labelBits < int(ended.itemLabelBits) {
		opened.positions[0] |= getKeyPath(f, b.getKey(ended), labelBits)
		return
	}
	opened.positions[0] |= ended.path
	opened.positions[1] |= 1 << itemIndex
	if ended.isFound {
		s.revealParts(opened, 1<<itemIndex, ended.parts)
	}
}

// getKeyPath returns the branches on the path of key whose labels have at most maxLabelBits bits. That of its item has more.
func getKeyPath(f *fragment.Fragment, key []byte, maxLabelBits int) (path uint64) {
	for position := f.GetRoot(); ; {
		branch := f.GetBranch(position.GetIndex())
		if path |= 1 << position.GetIndex(); int(branch.Bit) >= maxLabelBits {
			return path
		}
		position = branch.Children[trie.GetBit(key, int(branch.Bit))]
	}
}

// findWitness returns a label or a key below the node at which a search has ended.
func (s *openedSet) findWitness(ended *search) []byte {
	if ended.isInFragment {
		return getItemData(fragment.Get(s.nodes[ended.node].reference), int(ended.itemIndex))
	}
	return ended.stub.GetStub().GetLabel().Key
}

// openItems opens the items from start to end, exclusive, of the fragment at index.
func (s *openedSet) openItems(index nodeIndex, start, end int, parts trie.PartMask) {
	f, opened := fragment.Get(s.nodes[index].reference), s.openFragment(index, start)
	items := uint64(1)<<end - 1<<start
	opened.positions[0] |= items & (items >> 1)
	if start > 0 {
		opened.positions[0] |= getItemPath(f, start)
	}
	if end < f.CountItems() {
		opened.positions[0] |= getItemPath(f, end-1)
	}
	opened.positions[1] |= items
	opened.comparedItems |= items
	s.revealParts(opened, items, parts)
}

// openSubtree opens all entries below a node of a leaf. It records only the nodes beside those that other reads have visited.
func (s *openedSet) openSubtree(index nodeIndex, parts trie.PartMask) {
	switch visited := &s.nodes[index]; {
	case visited.reference.GetType() == node.FragmentType:
		s.openItems(index, 0, s.getFragment(index).CountItems(), parts)
	case visited.isWhole():
		if s.needsOpening(index, int(visited.labelBits)) {
			s.setOpening(index, int(visited.labelBits), getFirstData(visited.reference))
		}
		s.witnesses[uint32(visited.opening)].wholeParts |= parts
	default:
		s.openSubtree(s.visitChild(index, 0), parts)
		s.openSubtree(s.visitChild(index, 1), parts)
	}
}

// getItemPath returns the branches above the item at index.
func getItemPath(f *fragment.Fragment, index int) (path uint64) {
	for position := f.GetRoot(); !position.IsItem(); {
		path |= 1 << position.GetIndex()
		position = f.GetBranch(position.GetIndex()).Children[uint64(position.GetIndex()-index)>>63]
	}
	return path
}

// revealParts adds parts to what the proof reveals of items. It invalidates pointers into s.fragments.
func (s *openedSet) revealParts(opened *openedFragment, items uint64, parts trie.PartMask) {
	if parts == 0 {
		return
	}
	for opened.parts != parts && opened.next != 0 {
		opened = &s.fragments[opened.next]
	}
	if opened.parts == parts || opened.parts == 0 {
		opened.parts = parts
		opened.revealedItems |= items
		return
	}
	opened.next = uint32(len(s.fragments))
	s.fragments = append(s.fragments, openedFragment{revealedItems: items, parts: parts})
}

// getRevealedParts returns the parts that the proof reveals of the item at index.
func (s *openedSet) getRevealedParts(opened *openedFragment, index int) (parts trie.PartMask) {
	for ; ; opened = &s.fragments[opened.next] {
		if parts |= opened.parts & -trie.PartMask(opened.revealedItems>>(index&63)&1); opened.next == 0 {
			return parts
		}
	}
}

// propagateOpenings gives each node the strongest opening of its subtree.
func (s *openedSet) propagateOpenings() {
	for _, whole := range s.wholeSubtrees {
		s.openSubtree(whole.node, whole.parts)
	}
	for index := len(s.nodes) - 1; index > 0; index-- {
		parent := &s.nodes[s.nodes[index].parent]
		parent.opening = max(parent.opening, s.nodes[index].opening)
	}
	s.nodes[noNode].opening = 0
}
