// Package trietest holds the naive implementations against which tests check trees and provers.
package trietest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// subtree is a hashed subtree with one of its keys.
type subtree struct {
	key   []byte
	hash  []byte
	count uint64
	sum   uint64
}

// ComputeRoot returns the state root of trees by a direct recursion over docs/spec/proof.md. It
// calls none of the hash functions of package trie.
func ComputeRoot(trees ...trie.TreeContent) trie.Hash {
	var directory []subtree
	for _, tree := range trees {
		var leaves []subtree
		for _, leaf := range tree.Leaves {
			leaves = append(leaves, hashLeaf(leaf))
		}
		if len(leaves) > 0 {
			key, root := []byte(tree.Name+"\x00"), hashSubtree(tree.Kind, leaves, 0)
			hash := hashAll([]byte{4}, encodeUint16(len(key)), key, []byte{byte(tree.Kind)}, root.hash, encodeAggregate(tree.Kind, root))
			directory = append(directory, subtree{key: key, hash: hash})
		}
	}
	if len(directory) == 0 {
		return trie.Hash(hashAll([]byte{5}))
	}
	return trie.Hash(hashSubtree(trie.Plain, directory, 0).hash)
}

func hashLeaf(leaf trie.Leaf) subtree {
	input := slices.Concat([]byte{0}, encodeUint16(len(leaf.Key)), leaf.Key)
	for _, part := range leaf.Value.AppendData(nil) {
		if len(part) <= 32 {
			input = slices.Concat(input, []byte{byte(len(part))}, part)
		} else {
			input = slices.Concat(input, []byte{0xff}, hashAll(part))
		}
	}
	result := subtree{key: leaf.Key, hash: hashAll(input), count: 1}
	if len(leaf.Key) >= 8 {
		result.sum = binary.BigEndian.Uint64(leaf.Key[len(leaf.Key)-8:]) - 1<<63
	}
	return result
}

// hashSubtree hashes leaves, whose keys agree in the bits before bit.
func hashSubtree(kind trie.Kind, leaves []subtree, bit int) subtree {
	if len(leaves) == 1 {
		return leaves[0]
	}
	getBit := func(leaf subtree) byte { return leaf.key[bit/8] >> (7 - bit%8) & 1 }
	for !slices.ContainsFunc(leaves, func(leaf subtree) bool { return getBit(leaf) != getBit(leaves[0]) }) {
		bit++
	}
	var sides [2][]subtree
	for _, leaf := range leaves {
		sides[getBit(leaf)] = append(sides[getBit(leaf)], leaf)
	}
	left, right := hashSubtree(kind, sides[0], bit+1), hashSubtree(kind, sides[1], bit+1)
	prefix := make([]byte, (bit+7)/8)
	for index := range bit {
		prefix[index/8] |= left.key[index/8] & (0x80 >> (index % 8))
	}
	hash := hashAll([]byte{1 + byte(kind)}, encodeUint16(bit), prefix, left.hash, right.hash, encodeAggregate(kind, left), encodeAggregate(kind, right))
	return subtree{left.key, hash, left.count + right.count, left.sum + right.sum}
}

func encodeAggregate(kind trie.Kind, node subtree) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, node.count), node.sum)[:8*int(kind)]
}

func encodeUint16(value int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(value)) }

func hashAll(pieces ...[]byte) []byte {
	hash := sha256.Sum256(slices.Concat(pieces...))
	return hash[:]
}
