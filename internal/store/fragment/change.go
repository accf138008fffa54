package fragment

import (
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// NoBit is above every crit bit. It is the Bit of a change whose key exists, and the crit bit of a single entry.
const NoBit = math.MaxInt32

// Change is an insertion, a replacement or the deletion of an existing entry.
type Change struct {
	Key   []byte
	Value trie.Value
	// Bit is the first bit in which Key differs from the closest key of the old tree, or NoBit.
	Bit int32
	// ByteGrowth is the change in the total length of the keys and values.
	ByteGrowth int32
	IsDeleted  bool
}

// Changes is a sequence of changes in key order, whose keys are prefix-free together with those of the old tree.
type Changes []Change

// Add appends a change. It writes field by field: a composite literal would be built on the stack and read back in wider
// loads, which wait for all earlier stores.
func (c *Changes) Add(key []byte, value trie.Value, bit, byteGrowth int, isDeleted bool) {
	*c = slices.Grow(*c, 1)[:len(*c)+1]
	added := &(*c)[len(*c)-1]
	added.Key = key
	added.Value = value
	added.Bit = int32(bit)
	added.ByteGrowth = int32(byteGrowth)
	added.IsDeleted = isDeleted
}

// SumGrowth returns the change in the number of entries, and in the total length of their keys and values.
func (c Changes) SumGrowth() (entryCount, byteCount int) {
	for index := range c {
		change := &c[index]
		byteCount += int(change.ByteGrowth)
		if change.IsDeleted {
			entryCount--
		} else if change.Bit != NoBit {
			entryCount++
		}
	}
	return entryCount, byteCount
}

// FindDivergence returns the first bit in which a key of c, which is not empty, leaves the old subtree that all of c reach.
// If the result is below that subtree's crit bit, a new node at this bit has insertions alone on one side, which is the
// index of that child. Those keys sort before or after all others, so only the ends of c matter.
func (c Changes) FindDivergence() (bit, side int) {
	first, last := &c[0], &c[len(c)-1]
	if last.Bit < first.Bit {
		first = last
	}
	if first.Bit == NoBit {
		return NoBit, 0
	}
	return int(first.Bit), trie.GetBit(first.Key, int(first.Bit))
}

// Split returns the changes whose keys have 0 at bit, and those that have 1. The keys agree in the earlier bits.
func (c Changes) Split(bit int) (left, right Changes) {
	low, high := 0, len(c)
	for low < high {
		if middle := (low + high) >> 1; trie.GetBit(c[middle].Key, bit) == 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return c[:low], c[low:]
}

// findCritBit returns the first bit in which two keys of c differ. c has at least two.
func (c Changes) findCritBit() int { return trie.FindCritBit(c[0].Key, c[len(c)-1].Key) }
