package trie_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The verifier flushes its queue several times within these proofs, so parents and repeated parts refer to earlier flushes.
func TestProofBeyondOneFlushCommitsToEveryByte(t *testing.T) {
	for _, kind := range []trie.Kind{trie.Plain, trie.Counted, trie.Summed} {
		source := rand.NewChaCha8([32]byte{byte(kind)})
		random := rand.New(source)
		generateBytes := func(length int) []byte {
			data := make([]byte, length)
			_, _ = source.Read(data) // It never returns an error.
			return data
		}
		repeatedParts := [][]byte{generateBytes(40), generateBytes(300), generateBytes(5000)}
		var leaves []trie.Leaf
		for number := range 3000 {
			key := append(binary.BigEndian.AppendUint16(nil, uint16(number)), generateBytes(random.IntN(1<<random.IntN(10)))...)
			leaves = append(leaves, trie.Leaf{Key: key, Value: trie.NewValue(generateBytes(random.IntN(200)), repeatedParts[random.IntN(3)], generateBytes(33))})
		}
		state, err := trie.NewMemoryState(trie.TreeContent{Name: "a", Kind: kind, Leaves: leaves}, trie.TreeContent{Name: "b", Kind: kind, Leaves: leaves[:500]})
		if err != nil {
			t.Fatal(err)
		}
		encoded, err := state.AppendProof(nil, map[string][]trie.Selection{"a": {{Parts: 3}}, "b": {{Parts: 6}}})
		if err != nil {
			t.Fatal(err)
		}
		var proof trie.Proof
		for range 20 {
			offset, mask := random.IntN(len(encoded)), byte(1<<random.IntN(8))
			encoded[offset] ^= mask
			if err := proof.Verify(encoded, state.Root()); !errors.Is(err, trie.ErrInvalidProof) {
				t.Fatalf("%v: with byte %d changed, the error is %v, expected ErrInvalidProof", kind, offset, err)
			}
			encoded[offset] ^= mask
			if err := proof.Verify(encoded, state.Root()); err != nil {
				t.Fatalf("%v: after a failure at byte %d, the intact proof fails: %v", kind, offset, err)
			}
		}
	}
}
