package prover

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// lookupGroupLength is the number of lookups whose cache misses overlap.
const lookupGroupLength = 64

// findEntries sets v.entries to the entry of each of keys, with a nil key for an absent one. It opens nothing, so it
// records a path only for a key that needs a load.
func (v *traversal) findEntries(root nodeIndex, keys [][]byte) error {
	clear(v.entries)
	clear(v.stubNodes)
	v.entries = appendZeros(v.entries[:0], len(keys))
	v.missingIndexes = v.missingIndexes[:0]
	b := &v.bounds
	b.reset()
	for start := 0; start < len(keys); start += lookupGroupLength {
		group := keys[start:min(start+lookupGroupLength, len(keys))]
		references := v.descendCached(v.nodes[root].reference, group)
		for _, reference := range references {
			if reference.GetType() == node.StubType {
				v.prefetches.add(slab.Address(reference) + cacheLineBytes)
			}
		}
		v.prefetches.flush()
		findItems(references, group, v.entries[start:])
		for _, reference := range references {
			if reference.GetType() == node.StubType {
				prefetchPrunedLeaf(reference.GetStub().Pruned.Load())
			}
		}
		for index, reference := range references {
			if reference.GetType() == node.StubType && len(group[index]) > 0 && !v.searchStub(root, reference, group[index], &v.entries[start+index]) {
				v.missingIndexes = append(v.missingIndexes, start+index)
			}
		}
	}
	if err := v.completeSearches(b); err != nil {
		return err
	}
	for position, index := range v.missingIndexes {
		v.entries[index].Key, v.entries[index].Value = v.getFoundEntry(&b.list[position])
	}
	return nil
}

// searchStub sets entry and reports true if the pruned leaf of the stub at which the descent of key has ended has the result. Otherwise it
// adds a search to v.bounds.
func (v *traversal) searchStub(root nodeIndex, reference node.Reference, key []byte, entry *trie.Leaf) (isEnded bool) {
	stub, start := reference.GetStub(), root
	isInside := compareKey(key, 8*len(key), stub.GetLabel(), stub.GetCount()).isInside
	if isInside && (!v.precedesCommit || v.trees[0].canChangePath(stub, key)) {
		if f, index := findInPrunedLeaf(stub.Pruned.Load(), key); f != nil {
			if foundKey, value := f.GetEntry(index); bytes.Equal(foundKey, key) {
				*entry = trie.Leaf{Key: foundKey, Value: value}
			}
			return true
		}
	}
	if v.skipsIndex {
		if start = v.visitStub(root, reference); v.loadsNeighbors && !isInside {
			v.nodes[start].labelBits = countLabelBits(v.nodes[root].reference, stub)
		}
	}
	v.bounds.add(key, 8*len(key), 0)
	v.bounds.addDescent(start, 1)
	return false
}

// countLabelBits returns the crit bit of the parent of stub plus 1, or 0 if stub is root.
func countLabelBits(root node.Reference, stub *node.Stub) (labelBits uint16) {
	for root.GetType() == node.InnerType {
		inner := root.GetInner()
		labelBits = inner.Bit + 1
		root = inner.Children[getSide(stub.GetLabel().Key, int(inner.Bit), 0)].Load()
	}
	return labelBits
}

// visitStub returns the node of a stub below root, without the nodes between them, and so without its labelBits.
func (v *traversal) visitStub(root nodeIndex, reference node.Reference) nodeIndex {
	index, isVisited := v.stubNodes[reference]
	if !isVisited {
		if v.stubNodes == nil {
			v.stubNodes = map[node.Reference]nodeIndex{}
		}
		index = nodeIndex(len(v.nodes))
		v.nodes = append(v.nodes, visitedNode{reference: reference, parent: root})
		v.stubNodes[reference] = index
	}
	return index
}

// lookupScratch holds the state of findEntries.
type lookupScratch struct {
	entries        []trie.Leaf
	missingIndexes []int
	// stubNodes has the results of visitStub.
	stubNodes  map[node.Reference]nodeIndex
	references [lookupGroupLength]node.Reference
	// active holds the indexes of the descents that have not ended, and lines their next nodes.
	active [lookupGroupLength]uint8
	lines  [lookupGroupLength]slab.Address
}

// descendCached returns the fragment of each key, or the stub of its leaf if that is not cached. The descents advance in lockstep.
func (s *lookupScratch) descendCached(root node.Reference, keys [][]byte) []node.Reference {
	count := 0
	for index, key := range keys {
		s.references[index] = root
		if len(key) > 0 && root.GetType() != node.FragmentType {
			s.active[count] = uint8(index)
			count++
		}
	}
	for count > 0 {
		remainingCount := 0
		for start := 0; start < count; start += prefetchBatchLength {
			end := min(start+prefetchBatchLength, count)
			remainingCount = s.stepLookups(keys, start, end, remainingCount)
			slab.PrefetchLines(s.lines[start:end])
		}
		count = remainingCount
	}
	return s.references[:len(keys)]
}

// stepLookups moves the active descents from start to end, exclusive, down one level. It appends those that continue to
// the first remainingCount, and returns the new number. It calls no function, so that its state stays in registers.
func (s *lookupScratch) stepLookups(keys [][]byte, start, end, remainingCount int) int {
	for position := uint(start); position < uint(end); position++ {
		index := s.active[position%lookupGroupLength] % lookupGroupLength
		var next node.Reference
		if reference := s.references[index]; reference.GetType() == node.StubType {
			if next = reference.GetStub().UseSubtree(); next == 0 {
				continue
			}
		} else { // Past the end of the key, either child leads to a closest entry.
			inner, key := reference.GetInner(), keys[index]
			bit := uint(inner.Bit)
			next = inner.Children[uint(key[min(bit>>3, uint(len(key)-1))])>>(^bit&7)&1].Load()
		}
		s.lines[position%lookupGroupLength] = slab.Address(next)
		s.references[index] = next
		s.active[uint(remainingCount)%lookupGroupLength] = index
		remainingCount += int(^next & node.Reference(node.FragmentType))
	}
	return remainingCount
}

// findItems sets the element of entries for each key that is in its fragment. Its three stages run a few keys apart.
func findItems(references []node.Reference, keys [][]byte, entries []trie.Leaf) {
	const distance = 6
	isSearched := func(index int) bool {
		return uint(index) < uint(len(keys)) && references[index].GetType() == node.FragmentType && len(keys[index]) > 0
	}
	for step := range len(keys) + 2*distance {
		if isSearched(step) {
			prefetchSkeleton(fragment.Get(references[step]), cacheLineBytes)
		}
		if index := step - distance; isSearched(index) {
			f := fragment.Get(references[index])
			itemIndex := f.FindItem(keys[index])
			f.MarkUsed(itemIndex)
			data, keyBytes := getItemData(f, itemIndex), f.CountKeyBytes(itemIndex)
			slab.PrefetchRange(getAddress(data), min(len(data), keyBytes+cacheLineBytes))
			entries[index].Key, entries[index].Value = slices.Clip(data[:keyBytes]), data[keyBytes:]
		}
		if index := step - 2*distance; isSearched(index) && !bytes.Equal(entries[index].Key, keys[index]) {
			entries[index] = trie.Leaf{}
		}
	}
}
