// Package watch tells when the answer of a read may have changed, without executing the read again. A read
// is deterministic, so its answer stays the same until a block changes a key that it has selected. See
// journal/change-stream.md.
package watch

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The memory of a key beyond its bytes, of a range beyond its bounds, of a hash, and of a set or a tree in it.
const keyOverheadBytes, rangeOverheadBytes, hashBytes, setOverheadBytes = 64, 64, 8, 256

var hashSeed = maphash.MakeSeed()

// KeySet holds the keys that one block changes.
type KeySet struct {
	trees map[string]*treeKeys
	// trees is nil once byteCount has exceeded maxBytes.
	byteCount, maxBytes int
}

// treeKeys builds its indexes on demand, so the write path pays only for the copy of the keys.
type treeKeys struct {
	keys     [][]byte
	isSorted bool
	hashes   map[uint64]struct{}
	// filter has a bit for each of hashes, and at least 64 for each key, so that it rejects most others.
	filter []uint64
}

// Add copies keys of a tree.
func (s *KeySet) Add(treeName string, keys [][]byte) {
	keyBytes := 0
	for _, key := range keys {
		keyBytes += len(key)
	}
	if s.byteCount += keyBytes + len(keys)*keyOverheadBytes; s.byteCount > s.maxBytes {
		s.trees = nil
		return
	}
	tree := s.trees[treeName]
	if tree == nil {
		tree = &treeKeys{}
		s.trees[treeName] = tree
	}
	memory := make([]byte, 0, keyBytes)
	tree.keys = slices.Grow(tree.keys, len(keys))
	for _, key := range keys {
		memory = append(memory, key...)
		tree.keys = append(tree.keys, memory[len(memory)-len(key):])
	}
}

func (t *treeKeys) containsAny(hashes []uint64) bool {
	if t.hashes == nil && len(hashes) > 0 {
		t.hashes, t.filter = make(map[uint64]struct{}, len(t.keys)), make([]uint64, 1<<bits.Len(uint(len(t.keys))))
		for _, key := range t.keys {
			hash := maphash.Bytes(hashSeed, key)
			t.hashes[hash] = struct{}{}
			t.filter[hash/64&uint64(len(t.filter)-1)] |= 1 << (hash % 64)
		}
	}
	for _, hash := range hashes {
		if t.filter[hash/64&uint64(len(t.filter)-1)]>>(hash%64)&1 != 0 {
			if _, isFound := t.hashes[hash]; isFound {
				return true
			}
		}
	}
	return false
}

func (t *treeKeys) overlaps(r trie.Range) bool {
	if !t.isSorted {
		slices.SortFunc(t.keys, bytes.Compare)
		t.isSorted = true
	}
	index, _ := slices.BinarySearchFunc(t.keys, r.Start, bytes.Compare)
	return index < len(t.keys) && r.Contains(t.keys[index])
}

// ReadSet holds the keys on which an answer depends. The zero value is empty.
type ReadSet struct {
	trees     []treeReads
	byteCount int
}

// treeReads holds single keys as hashes. A collision only ends a wait early.
type treeReads struct {
	name   string
	hashes []uint64
	ranges []trie.Range
}

func (s *ReadSet) getTree(name string) *treeReads {
	index := slices.IndexFunc(s.trees, func(tree treeReads) bool { return tree.name == name })
	if index < 0 {
		index, s.trees, s.byteCount = len(s.trees), append(s.trees, treeReads{name: name}), s.byteCount+setOverheadBytes
	}
	return &s.trees[index]
}

// AddKeys adds keys of a tree, which it does not retain.
func (s *ReadSet) AddKeys(treeName string, keys ...[]byte) {
	tree := s.getTree(treeName)
	for _, key := range keys {
		tree.hashes = append(tree.hashes, maphash.Bytes(hashSeed, key))
	}
	s.byteCount += len(keys) * hashBytes
}

// AddRanges adds copies of ranges of a tree.
func (s *ReadSet) AddRanges(treeName string, ranges ...trie.Range) {
	tree := s.getTree(treeName)
	for _, r := range ranges {
		tree.ranges = append(tree.ranges, trie.Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)})
		s.byteCount += rangeOverheadBytes + len(r.Start) + len(r.End)
	}
}

func (s *ReadSet) overlaps(changed *KeySet) bool {
	return slices.ContainsFunc(s.trees, func(reads treeReads) bool {
		keys := changed.trees[reads.name]
		return keys != nil && (keys.containsAny(reads.hashes) || slices.ContainsFunc(reads.ranges, keys.overlaps))
	})
}
