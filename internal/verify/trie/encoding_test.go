package trie_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestFindCritBitAtEveryLengthAndBit(t *testing.T) {
	for length := range 27 {
		key := bytes.Repeat([]byte{0xa5}, length)
		if bit := trie.FindCritBit(key, append(bytes.Clone(key), 0)); bit != -1 {
			t.Fatalf("FindCritBit of a prefix of %d bytes = %d, expected -1", length, bit)
		}
		// The keys differ in every bit from expected on.
		other := bytes.Clone(key)
		for expected := 8*length - 1; expected >= 0; expected-- {
			other[expected/8] ^= 0x80 >> (expected % 8)
			if bit := trie.FindCritBit(key, other); bit != expected {
				t.Fatalf("FindCritBit(%x, %x) = %d, expected %d", key, other, bit, expected)
			}
		}
	}
}

func TestPartsAtTheLimitsOfTheirHeaders(t *testing.T) {
	var parts [][]byte
	for _, length := range []int{0, 1, 8, 9, 32, 33, 63, 64, 127, 128, 8191, 8192, 16383, 16384, trie.MaxPartBytes, 128, 1} {
		parts = append(parts, bytes.Repeat([]byte{byte(length) | 0x80}, length))
	}
	key, value := []byte("key"), trie.NewValue(parts...)
	if !slices.EqualFunc(value.AppendData(nil), parts, bytes.Equal) {
		t.Fatal("AppendData differs from the parts of NewValue")
	}
	state, err := trie.NewMemoryState(trie.TreeContent{Name: "tree", Leaves: []trie.Leaf{{Key: key, Value: value}}})
	if err != nil {
		t.Fatal(err)
	}
	data, err := state.AppendProof(nil, map[string][]trie.Selection{"tree": {{Parts: trie.AllParts}}})
	var proof trie.Proof
	if err == nil {
		err = proof.Verify(data, state.Root())
	}
	if err != nil {
		t.Fatal(err)
	}
	if entries, err := proof.Lookup(nil, "tree", [][]byte{key}, trie.AllParts); err != nil || !slices.EqualFunc(entries[0].Parts, parts, bytes.Equal) {
		t.Fatalf("the proven parts differ from those of NewValue; error is %v", err)
	}
}
