package trie

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// Leaf is a key with its value.
type Leaf struct {
	Key   []byte
	Value Value
}

// TreeContent is the content of one tree. Leaves may have any order.
type TreeContent struct {
	Name   string
	Kind   Kind
	Leaves []Leaf
}

// MemoryState is an immutable state that is built whole in memory, such as the nonces of a block.
// The time to prove is proportional to the number of selections times the number of opened nodes.
type MemoryState struct {
	directory *Directory
	trees     map[string]memoryTree
}

type memoryTree struct {
	kind   Kind
	leaves []Leaf
	root   *staticNode
}

// NewMemoryState builds the state of trees, which have distinct names. It fails unless the keys of
// each tree are distinct and prefix-free.
func NewMemoryState(trees ...TreeContent) (*MemoryState, error) {
	state := &MemoryState{trees: make(map[string]memoryTree, len(trees))}
	var roots []TreeRoot
	for _, tree := range trees {
		if len(tree.Leaves) == 0 {
			continue
		}
		leaves := slices.Clone(tree.Leaves)
		slices.SortFunc(leaves, func(a, b Leaf) int { return bytes.Compare(a.Key, b.Key) })
		nodes := make([]staticNode, len(leaves))
		for index, leaf := range leaves {
			if index > 0 && FindCritBit(leaves[index-1].Key, leaf.Key) < 0 {
				return nil, fmt.Errorf("tree %q: key %x is a prefix of key %x", tree.Name, leaves[index-1].Key, leaf.Key)
			}
			digest := Digest{HashLeaf(leaf.Key, leaf.Value), GetLeafAggregate(tree.Kind, leaf.Key)}
			nodes[index] = staticNode{digest: digest, key: leaf.Key, leafIndex: index}
		}
		root := buildStaticTree(tree.Kind, nodes)
		state.trees[tree.Name] = memoryTree{tree.Kind, leaves, root}
		roots = append(roots, TreeRoot{tree.Name, tree.Kind, root.digest})
	}
	state.directory = NewDirectory(roots)
	return state, nil
}

// Root returns the state root.
func (s *MemoryState) Root() Hash { return s.directory.Root() }

// AppendProof appends the proof of selections, which are keyed by tree name.
func (s *MemoryState) AppendProof(destination []byte, selections map[string][]Selection) ([]byte, error) {
	return s.WriteProof(destination, new(Writer), selections)
}

// WriteProof is AppendProof through writer.
func (s *MemoryState) WriteProof(destination []byte, writer *Writer, selections map[string][]Selection) ([]byte, error) {
	names := slices.Collect(maps.Keys(selections))
	return s.directory.AppendProof(destination, writer, names, func(nameIndex int) error {
		return s.trees[names[nameIndex]].appendProof(writer, selections[names[nameIndex]])
	})
}

func (t memoryTree) appendProof(writer *Writer, selections []Selection) error {
	prover := staticProver{
		kind: t.kind,
		opens: func(node *staticNode, knownBits int) bool {
			isSmall := node.left == nil && knownBits > 0 && IsSmallLeaf(knownBits, node.key, t.leaves[node.leafIndex].Value)
			return isSmall || opensAny(selections, Label{node.key, knownBits})
		},
		appendLeaf: func(leaf *staticNode, knownBits int) error {
			var revealed PartMask
			for _, selection := range selections {
				if selection.Contains(leaf.key) {
					revealed |= selection.Parts
				}
			}
			writer.AppendLeaf(knownBits, leaf.key, t.leaves[leaf.leafIndex].Value, revealed)
			return nil
		},
	}
	return prover.appendTree(writer, t.root)
}
