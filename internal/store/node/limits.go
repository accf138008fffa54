package node

import (
	"sort"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// SizeLimit bounds a leaf or a fragment. A single entry always fits, because it cannot be split.
type SizeLimit struct {
	EntryCount int
	// ByteCount bounds the total length of the keys and values.
	ByteCount int
}

// CanHold reports whether entries are within l.
func (l SizeLimit) CanHold(entries []trie.Leaf) bool {
	return len(entries) == 1 || len(entries) <= l.EntryCount && CountBytes(entries) <= l.ByteCount
}

// IsWithin reports whether entryCount entries, whose keys and values have byteCount bytes, are within l.
func (l SizeLimit) IsWithin(entryCount, byteCount int) bool {
	return entryCount <= 1 || entryCount <= l.EntryCount && byteCount <= l.ByteCount
}

// Limits says where a tree is cut. No hash depends on it, so tests choose small values to get deep trees from few entries.
type Limits struct {
	// Leaf trades the size of the index against that of a read. Fragment trades the copy that a change costs against the
	// cache misses of a read, and is at most 64 entries and 32 KiB; see journal/node-commit.md.
	Leaf, Fragment SizeLimit
}

// GetDefaultLimits returns the limits of a replica with ample memory, which doubles Leaf for the trees whose indexes would not fit.
func GetDefaultLimits() Limits {
	return Limits{Leaf: SizeLimit{EntryCount: 256, ByteCount: 8 << 10}, Fragment: SizeLimit{EntryCount: 32, ByteCount: 2 << 10}}
}

// CountBytes returns the total length of the keys and values of entries.
func CountBytes(entries []trie.Leaf) (byteCount int) {
	for index := range entries {
		byteCount += len(entries[index].Key) + len(entries[index].Value)
	}
	return byteCount
}

// FindSplit returns the crit bit of at least two sorted entries, and the index of the first entry of the right child.
func FindSplit(entries []trie.Leaf) (bit, split int) {
	bit = trie.FindCritBit(entries[0].Key, entries[len(entries)-1].Key)
	return bit, sort.Search(len(entries), func(index int) bool { return trie.GetBit(entries[index].Key, bit) == 1 })
}
