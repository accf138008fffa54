package trie_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The largest proof that the writer returns verifies, and with one more leaf the verifier would refuse it.
func TestWriterRefusesExactlyWhatExceedsALimitOfTheVerifier(t *testing.T) {
	for name, test := range map[string]struct {
		keyBytes, partCount, maxLeafCount int
	}{
		"terminals": {4, 1, trie.MaxProofTerminals - 2},
		"key bytes": {trie.MaxKeyBytes, 1, trie.MaxProofKeyBytes/trie.MaxKeyBytes - 2},
		"parts":     {4, trie.MaxPartCount, trie.MaxProofParts / trie.MaxPartCount},
	} {
		newKey := func(number int) []byte {
			return binary.BigEndian.AppendUint32(make([]byte, test.keyBytes-4), uint32(number))
		}
		for leafCount, expected := range map[int]error{test.maxLeafCount: nil, test.maxLeafCount + 1: trie.ErrProofTooLarge} {
			// The last leaf is pruned, and the directory has one leaf.
			leaves := []trie.Leaf{{Key: newKey(1 << 30), Value: trie.NewValue(bytes.Repeat([]byte{1}, 40))}}
			value := trie.NewValue(slices.Repeat([][]byte{{1}}, test.partCount)...)
			for number := range leafCount {
				leaves = append(leaves, trie.Leaf{Key: newKey(number), Value: value})
			}
			state, err := trie.NewMemoryState(trie.TreeContent{Name: "tree", Leaves: leaves})
			if err != nil {
				t.Fatal(err)
			}
			proof, err := state.AppendProof(nil, map[string][]trie.Selection{"tree": {{Range: trie.Range{End: newKey(leafCount)}}}})
			verifyErr := new(trie.Proof).Verify(proof, state.Root())
			if !errors.Is(err, expected) || (verifyErr == nil) != (expected == nil) {
				t.Errorf("%s, %d leaves: the writer's error is %v and the verifier's %v, expected %v", name, leafCount, err, verifyErr, expected)
			}
		}
	}
}
