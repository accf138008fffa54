package prover

import (
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// getSide returns the child that key follows at a crit bit. Past its end, either child leads to a closest entry, and it
// follows defaultSide.
func getSide(key []byte, bit, defaultSide int) int {
	if bit >= 8*len(key) {
		return defaultSide
	}
	return trie.GetBit(key, bit)
}

func countSharedBits(a, b []byte) int {
	if bit := trie.FindCritBit(a, b); bit >= 0 {
		return bit
	}
	return 8 * min(len(a), len(b))
}

// getMaxLabelBits returns the length of the longest label that bound lies inside, or -1 for an empty bound. Of a longer
// label that it starts with, it is the smallest member.
func getMaxLabelBits(bound []byte) int {
	if len(bound) == 0 {
		return -1
	}
	return 8*len(bound) - min(1+bits.TrailingZeros8(bound[len(bound)-1]), 8)
}

// comparison relates a key or a bound to the label or the entry at which its descent has ended.
type comparison struct {
	// sharedBits is the length of the common prefix. The key leaves the tree at the first node of its path whose crit
	// bit is not below sharedBits, or else at the path's end.
	sharedBits int32
	// isAfter means that the key is greater than all keys below that node. Otherwise it is greater than none, unless isInside.
	isAfter bool
	// isInside means that only the entries of the stub can locate the key.
	isInside bool
}

// compareKey compares key with the label of entryCount entries, which is the whole key of a single one. maxLabelBits is
// the length of the longest label that key can be inside.
func compareKey(key []byte, maxLabelBits int, label trie.Label, entryCount uint64) comparison {
	if sharedBits := countSharedBits(key, label.Key); sharedBits < label.Bits {
		return comparison{sharedBits: int32(sharedBits), isAfter: getSide(key, sharedBits, 0) == 1}
	}
	isLonger := 8*len(key) > label.Bits
	if entryCount == 1 && isLonger {
		return comparison{sharedBits: int32(label.Bits), isAfter: true}
	}
	return comparison{sharedBits: int32(label.Bits), isInside: label.Bits <= maxLabelBits}
}

// compareItem is compareKey for the item at index of f.
func compareItem(key []byte, f *fragment.Fragment, index int) comparison {
	itemKey := getItemKey(f, index)
	return compareKey(key, -1, trie.Label{Key: itemKey, Bits: 8 * len(itemKey)}, 1)
}

// countItemsBefore returns the number of items of f that are below a key whose descent has ended at the item with this index.
func countItemsBefore(f *fragment.Fragment, index int, result comparison) int {
	// The items that share more than sharedBits with that item are adjacent to it.
	if result.isAfter {
		for index+1 < f.CountItems() && int32(f.GetBranch(index).Bit) >= result.sharedBits {
			index++
		}
		return index + 1
	}
	for index > 0 && int32(f.GetBranch(index-1).Bit) >= result.sharedBits {
		index--
	}
	return index
}

// getItemData returns the key of an item, followed by its value, so that trie.Writer.AppendInner can read whole words.
func getItemData(f *fragment.Fragment, index int) []byte { return f.GetItemsData(index, index+1) }

// getFirstData is getItemData for the first entry below a node of a leaf.
func getFirstData(reference node.Reference) []byte {
	for reference.GetType() == node.InnerType {
		reference = reference.GetInner().Children[0].Load()
	}
	return getItemData(fragment.Get(reference), 0)
}

func getItemKey(f *fragment.Fragment, index int) []byte {
	return getItemData(f, index)[:f.CountKeyBytes(index)]
}
