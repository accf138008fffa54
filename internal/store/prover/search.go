package prover

import (
	"encoding/binary"
	"math"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// search locates a key or a bound.
type search struct {
	// keyStart and keyBytes locate the key in searchBatch.keys.
	keyStart, keyBytes uint32
	// maxLabelBits is the length of the longest label that the search opens. It is -1 for a missing bound, which stays at the root.
	maxLabelBits int32
	// previousBits is the number of leading bits in which the search acts like the one before it in the batch.
	previousBits int32
	parts        trie.PartMask
	searchResult
}

// searchResult says where a search has ended: at a stub that it need not enter or that blocks it, or at an item of a fragment.
type searchResult struct {
	node nodeIndex
	comparison
	// stub is kept because another search may enter it later.
	stub node.Reference
	// path holds the branches above the item.
	path uint64
	// itemLabelBits is the length of the item's label, or 0 if it is the fragment's root.
	itemLabelBits uint16
	itemIndex     uint8
	isInFragment  bool
	// isInPrunedLeaf means that the fragment is the pruned leaf of the stub at node. path and itemLabelBits are then not set.
	isInPrunedLeaf bool
	// isFound means that the item has the key of the search.
	isFound   bool
	isBlocked bool
	// isRedundant means that the search before it has the same result, which is an absence. The other fields are then not set.
	isRedundant bool
}

// countOpenedBits returns the length of the longest label that s opens, or -1.
func (s *search) countOpenedBits() int { return int(min(s.sharedBits, s.maxLabelBits)) }

// compareWithEntry ends s, whose key is key, at the entry with entryKey.
func (s *search) compareWithEntry(key, entryKey []byte) {
	s.comparison = compareKey(key, -1, trie.Label{Key: entryKey, Bits: 8 * len(entryKey)}, 1)
	s.isFound = len(key) == len(entryKey) && int(s.sharedBits) == 8*len(key)
}

// descent is a run of adjacent searches that have followed the same path so far. The keys of one query often share long
// prefixes, such as those of a user's likes, and then a run costs little more than one search.
type descent struct {
	node nodeIndex
	// start and end delimit the searches in searchBatch.list.
	start, end uint32
	// sharedBits is at most the previousBits of each search after the first.
	sharedBits int32
}

// searchBatch holds searches of any trees.
type searchBatch struct {
	list []search
	keys []byte
	// pending holds the descents that have not ended.
	pending []descent
}

func (b *searchBatch) reset() { b.list, b.keys, b.pending = b.list[:0], b.keys[:0], b.pending[:0] }

func (b *searchBatch) getKey(s *search) []byte { return b.keys[s.keyStart : s.keyStart+s.keyBytes] }

func (b *searchBatch) add(key []byte, maxLabelBits, previousBits int) *search {
	b.list = append(b.list, search{})
	added := &b.list[len(b.list)-1]
	added.keyStart = uint32(len(b.keys))
	added.keyBytes = uint32(len(key))
	added.maxLabelBits = int32(maxLabelBits)
	added.previousBits = int32(previousBits)
	b.keys = append(b.keys, key...)
	return added
}

// addDescent starts the last count searches from root.
func (b *searchBatch) addDescent(root nodeIndex, count int) {
	b.pending = append(b.pending, descent{node: root, start: uint32(len(b.list) - count), end: uint32(len(b.list)), sharedBits: -1})
}

// maxDescentLength keeps a group below 256 searches.
const maxDescentLength = 128

// addKeys adds a search for each of keys.
func (b *searchBatch) addKeys(root nodeIndex, keys [][]byte, parts trie.PartMask) {
	var previous []byte
	for index, key := range keys {
		b.add(key, 8*len(key), countSharedBits(key, previous)).parts = parts
		if previous = key; index+1 == len(keys) || (index+1)%maxDescentLength == 0 {
			b.addDescent(root, index%maxDescentLength+1)
		}
	}
}

// addBounds adds a search for the start of the non-empty range r, and one for its end. Past its end, each bound continues
// toward the first entry of a scan in this direction. So both bounds of a prefix follow the path that the scan needs.
func (b *searchBatch) addBounds(root nodeIndex, r trie.Range, descending bool) {
	var padding uint64
	if descending {
		padding = math.MaxUint64
	}
	startBits, endBits := getMaxLabelBits(r.Start), getMaxLabelBits(r.End)
	if b.add(r.Start, startBits, 0).node = root; startBits >= 0 {
		b.addDescent(root, 1)
	}
	b.keys = binary.BigEndian.AppendUint64(b.keys, padding)
	end := b.add(r.End, endBits, min(countSharedBits(r.Start, r.End), startBits, endBits))
	b.keys = binary.BigEndian.AppendUint64(b.keys, padding)
	end.node = root
	end.isAfter = r.End == nil
	if startBits >= 0 && endBits >= 0 {
		b.pending[len(b.pending)-1].end++
		b.pending[len(b.pending)-1].sharedBits = end.previousBits
	} else if endBits >= 0 {
		b.addDescent(root, 1)
	}
}

// findRunEnd returns the first search after start that shares fewer than bitCount bits with the one before it, or else
// maxEnd, and the number of bits that the searches from start up to that one share.
func (b *searchBatch) findRunEnd(start, maxEnd uint32, bitCount int32) (end uint32, sharedBits int32) {
	sharedBits = math.MaxInt32
	for end = start + 1; end < maxEnd && b.list[end].previousBits >= bitCount; end++ {
		sharedBits = min(sharedBits, b.list[end].previousBits)
	}
	return end, sharedBits
}
