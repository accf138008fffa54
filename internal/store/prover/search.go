package prover

import (
	"math"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const maxKeyBits = math.MaxInt32

// search is the descent of a key or of a bound.
type search struct {
	// keyStart and keyBytes locate the key in searchBatch.keys.
	keyStart, keyBytes uint32
	// node is where the search is. It ends at a stub that it need not enter, or in a fragment, at the item with itemIndex.
	node         nodeIndex
	isInFragment bool
	itemIndex    uint8
	// isBlocked means that the search waits for the stub at node.
	isBlocked bool
	// maxLabelBits is the length of the longest label that the search opens. It is -1 for a missing bound, which stays at the root.
	maxLabelBits int32
	parts        trie.PartMask
	comparison
	// path holds the branches of the fragment above the item.
	path uint64
	// stub is the last one that the search was compared with. Another search may have entered it since.
	stub node.Reference
}

// countOpenedBits returns the length of the longest label that s opens, or -1.
func (s *search) countOpenedBits() int { return int(min(s.sharedBits, s.maxLabelBits)) }

// searchBatch holds searches of any trees.
type searchBatch struct {
	list []search
	// keys holds each key, followed by a zero byte.
	keys []byte
	// pending holds the indexes of the searches that have not ended.
	pending []uint32
}

func (b *searchBatch) reset() { b.list, b.keys, b.pending = b.list[:0], b.keys[:0], b.pending[:0] }

func (b *searchBatch) getKey(s *search) []byte { return b.keys[s.keyStart : s.keyStart+s.keyBytes] }

func (b *searchBatch) add(start nodeIndex, key []byte, maxLabelBits int) *search {
	if maxLabelBits >= 0 {
		b.pending = append(b.pending, uint32(len(b.list)))
	}
	b.list = append(b.list, search{})
	added := &b.list[len(b.list)-1]
	added.keyStart, added.keyBytes = uint32(len(b.keys)), uint32(len(key))
	added.node = start
	added.maxLabelBits = int32(maxLabelBits)
	b.keys = append(append(b.keys, key...), 0)
	return added
}

// addKeys adds a search for each of keys, which is not empty.
func (v *traversal) addKeys(b *searchBatch, root nodeIndex, keys [][]byte, parts trie.PartMask) {
	sharedBits := 8 * len(keys[0])
	for index := 1; index < len(keys) && sharedBits > 0; index++ {
		sharedBits = min(sharedBits, countSharedBits(keys[0], keys[index]))
	}
	start := root
	if len(keys) > 1 {
		start = v.descendSharedPath(root, keys[0], sharedBits)
	}
	for _, key := range keys {
		b.add(start, key, 8*len(key)).parts = parts
	}
}

// addBounds adds a search for the start of the non-empty range r, and one for its end.
func (v *traversal) addBounds(b *searchBatch, root nodeIndex, r trie.Range) {
	b.add(root, r.Start, getMaxLabelBits(r.Start))
	b.add(root, r.End, getMaxLabelBits(r.End)).isAfter = r.End == nil
}

// descendSharedPath follows the first sharedBits bits of key through the inner nodes below index. So keys with a long
// common prefix, such as those of a user's likes, cost one descent down to there.
func (v *traversal) descendSharedPath(index nodeIndex, key []byte, sharedBits int) nodeIndex {
	for {
		reference := v.nodes[index].reference
		if reference.GetType() != node.InnerType || int(reference.GetHeader().Bit) >= sharedBits {
			return index
		}
		index = v.visitChild(index, trie.GetBit(key, int(reference.GetHeader().Bit)))
	}
}

// completeSearches ends all searches of b, with one round of loads for each level of stubs.
func (v *traversal) completeSearches(b *searchBatch) error {
	for v.advanceSearches(b); len(b.pending) > 0; v.advanceSearches(b) {
		for _, index := range b.pending {
			v.requestLoad(b.list[index].node)
		}
		if err := v.loadRequested(); err != nil {
			return err
		}
	}
	return nil
}

// searchGroupSize is the number of searches that advance in lockstep. Their nodes fit in the CPU's second-level cache.
const searchGroupSize = 256

// searchScratch holds the searches of a group, by their stage.
type searchScratch struct {
	descending, arrived, inFragments []uint32
}

// advanceSearches ends the searches of b that need no load. Each stage runs for a whole group, and prefetches what the
// next one reads, so that the cache misses of the group overlap.
func (v *traversal) advanceSearches(b *searchBatch) {
	pending := b.pending
	b.pending = b.pending[:0]
	for len(pending) > 0 {
		count := min(len(pending), searchGroupSize)
		v.descending = append(v.descending[:0], pending[:count]...)
		v.inFragments = v.inFragments[:0]
		for pending = pending[count:]; len(v.descending) > 0; {
			v.descendInnerNodes(b)
			v.passStubs(b)
		}
		v.searchFragments(b)
	}
}

// descendInnerNodes moves the descending searches to arrived, one level in each round.
func (v *traversal) descendInnerNodes(b *searchBatch) {
	v.arrived = append(v.arrived[:0], v.descending...)
	for active := v.descending; len(active) > 0; v.prefetches.flush() {
		remaining := active[:0]
		for _, index := range active {
			s := &b.list[index]
			reference := v.nodes[s.node].reference
			if reference.GetType() != node.InnerType {
				v.prefetches.add(uintptr(reference) + cacheLineBytes)
				continue
			}
			inner := reference.GetInner()
			side := int(b.keys[s.keyStart+min(uint32(inner.Bit>>3), s.keyBytes)]>>(7-inner.Bit&7)) & 1
			s.node = v.visitChild(s.node, side)
			v.prefetches.add(uintptr(v.nodes[s.node].reference))
			if v.loadsNeighbors {
				v.prefetches.add(uintptr(inner.Children[1-side].Load()))
			}
			remaining = append(remaining, index)
		}
		active = remaining
	}
	v.descending = v.descending[:0]
}

// passStubs ends or blocks each arrived search, or moves it to its next stage.
func (v *traversal) passStubs(b *searchBatch) {
	for _, index := range v.arrived {
		s := &b.list[index]
		s.isBlocked = false
		switch visited := &v.nodes[s.node]; visited.reference.GetType() {
		case node.FragmentType:
			s.isInFragment = true
			v.inFragments = append(v.inFragments, index)
		case node.InnerType: // Another search has entered the stub.
			v.descending = append(v.descending, index)
		default:
			s.stub = visited.reference
			stub := s.stub.GetStub()
			s.comparison = compareKey(b.getKey(s), int(s.maxLabelBits), stub.GetLabel(), stub.GetCount())
			if needsLeaf := s.isInside || v.loadsNeighbors && s.countOpenedBits() >= int(visited.labelBits); !needsLeaf {
				continue
			}
			if v.enterStub(s.node) {
				v.prefetches.add(uintptr(visited.reference))
				v.descending = append(v.descending, index)
			} else {
				s.isBlocked = true
				b.pending = append(b.pending, index)
			}
		}
	}
	v.prefetches.flush()
}

// searchFragments ends the searches that have reached a fragment.
func (v *traversal) searchFragments(b *searchBatch) {
	var previous node.Reference
	for _, index := range v.inFragments {
		if reference := v.nodes[b.list[index].node].reference; reference != previous {
			v.prefetches.addSkeleton(fragment.Get(reference))
			previous = reference
		}
	}
	v.prefetches.flush()
	for _, index := range v.inFragments {
		s := &b.list[index]
		f := fragment.Get(v.nodes[s.node].reference)
		itemIndex, path := followKey(f, b.getKey(s), maxKeyBits)
		s.itemIndex, s.path = uint8(itemIndex), path
		v.prefetches.addItem(f, itemIndex)
	}
	v.prefetches.flush()
	for _, index := range v.inFragments {
		s := &b.list[index]
		s.comparison = compareItem(b.getKey(s), fragment.Get(v.nodes[s.node].reference), int(s.itemIndex))
	}
}

// followKey follows the crit bits of key as far as the labels have at most maxLabelBits bits. It returns the item that it
// reaches, or -1, and the branches that it has visited.
func followKey(f *fragment.Fragment, key []byte, maxLabelBits int) (itemIndex int, path uint64) {
	position := f.GetRoot()
	for !position.IsItem() {
		branch := f.GetBranch(position.GetIndex())
		if path |= 1 << position.GetIndex(); int(branch.Bit) >= maxLabelBits {
			return -1, path
		}
		position = branch.Children[getSide(key, int(branch.Bit))]
	}
	return position.GetIndex(), path
}

// getFoundEntry returns the entry with the key of the ended search s, or nil.
func (v *traversal) getFoundEntry(s *search) ([]byte, trie.Value) {
	if reference := v.nodes[s.node].reference; s.sharedBits == int32(8*s.keyBytes) && s.isInFragment {
		if key, value := fragment.Get(reference).GetEntry(int(s.itemIndex)); len(key) == int(s.keyBytes) {
			return key, value
		}
	}
	return nil, nil
}
