package tamper_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Decoding, pruning every other leaf and encoding keeps the root of any well-formed proof, so a
// refusal of an attack is due to its edit alone.
func FuzzEditsThatKeepTheRoot(f *testing.F) {
	var trees []trie.TreeContent
	selections := map[string][]trie.Selection{}
	for _, kind := range []trie.Kind{trie.Plain, trie.Counted, trie.Summed} {
		tree := trie.TreeContent{Name: kind.String(), Kind: kind}
		for index := range 40 {
			value := trie.NewValue([]byte(strings.Repeat("body", index)), []byte(strings.Repeat("shared", 9)))
			tree.Leaves = append(tree.Leaves, trie.Leaf{Key: fmt.Appendf(nil, "key%07d", index*37), Value: value})
		}
		trees = append(trees, tree)
		selections[tree.Name] = []trie.Selection{{Range: trie.Range{Start: tree.Leaves[5].Key, End: tree.Leaves[20].Key}, Parts: 1}}
	}
	state, err := trie.NewMemoryState(trees...)
	if err != nil {
		f.Fatal(err)
	}
	seed, err := state.AppendProof(nil, selections)
	if err == nil {
		_, err = tamper.DecodeProof(seed)
	}
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		proof, err := tamper.DecodeProof(data)
		if err != nil {
			return
		}
		for _, tree := range proof.Trees {
			for index, node := range tree.Root.ListTerminals() {
				// A verifier accepts a trailing empty part, which no stored leaf has.
				if count := len(node.Parts); index%2 == 0 && count > 0 && len(node.Parts[count-1].Data) > 0 {
					node.PruneLeaf(tree.Kind)
				}
			}
		}
		expected, _ := trie.ComputeRoot(data)
		if actual, err := trie.ComputeRoot(proof.Encode()); err != nil || actual != expected {
			t.Errorf("root is %x with error %v, expected %x", actual, err, expected)
		}
	})
}
