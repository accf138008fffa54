// Package storetest has the random input and the reference checks that the tests of the store's packages share.
package storetest

import (
	"bytes"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Model is the expected content of a store. The tree at each index has the kind with that number.
type Model [3]map[string]trie.Value

// GetTreeName returns the name of the tree at index of a Model.
func GetTreeName(index int) string { return trie.Kind(index).String() }

// NewModel returns an empty Model.
func NewModel() Model { return Model{{}, {}, {}} }

// Clone returns a copy of m.
func (m Model) Clone() Model { return Model{maps.Clone(m[0]), maps.Clone(m[1]), maps.Clone(m[2])} }

// ListLeaves returns the entries of one tree in r, in key order.
func (m Model) ListLeaves(treeIndex int, r trie.Range) []trie.Leaf {
	var leaves []trie.Leaf
	for key, value := range m[treeIndex] {
		if r.Contains([]byte(key)) {
			leaves = append(leaves, trie.Leaf{Key: []byte(key), Value: value})
		}
	}
	slices.SortFunc(leaves, func(a, b trie.Leaf) int { return bytes.Compare(a.Key, b.Key) })
	return leaves
}

// GetContent returns all trees.
func (m Model) GetContent() []trie.TreeContent {
	var trees []trie.TreeContent
	for index := range m {
		trees = append(trees, trie.TreeContent{Name: GetTreeName(index), Kind: trie.Kind(index), Leaves: m.ListLeaves(index, trie.Range{})})
	}
	return trees
}
