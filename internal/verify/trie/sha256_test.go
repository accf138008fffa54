package trie_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestHashPartIsSHA256AtEveryLength(t *testing.T) {
	data := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never returns an error.
	for length := range data {
		if actual, expected := trie.HashPart(data[:length]), sha256.Sum256(data[:length]); actual != expected {
			t.Fatalf("the hash of %d bytes is %x, expected %x", length, actual, expected)
		}
	}
}

func TestNodeHashesEqualTheirDefinitionAtEveryKeyLength(t *testing.T) {
	key := make([]byte, trie.MaxKeyBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(key) // It never returns an error.
	left, right := trie.Digest{Hash: trie.Hash(key), Aggregate: trie.Aggregate{Count: 1, Sum: 2}}, trie.Digest{Hash: trie.Hash(key[32:]), Aggregate: trie.Aggregate{Count: 3, Sum: 4}}
	for kind, aggregates := range [][]uint64{trie.Plain: nil, trie.Counted: {1, 3}, trie.Summed: {1, 2, 3, 4}} {
		for bit := range 8 * len(key) {
			input := append(trie.Label{Key: key, Bits: bit}.AppendMinimum([]byte{1 + byte(kind), byte(bit >> 8), byte(bit)}), key[:64]...)
			for _, aggregate := range aggregates {
				input = binary.BigEndian.AppendUint64(input, aggregate)
			}
			if trie.HashInner(trie.Kind(kind), key, bit, &left, &right).Hash != sha256.Sum256(input) {
				t.Fatalf("the hash of an inner node of kind %d at bit %d is wrong", kind, bit)
			}
		}
	}
	for length := range key {
		if trie.HashLeaf(key[:length], trie.NewValue([]byte{7})) != sha256.Sum256(append(append([]byte{0, byte(length >> 8), byte(length)}, key[:length]...), 1, 7)) {
			t.Fatalf("the hash of a leaf with a key of %d bytes is wrong", length)
		}
	}
}

func BenchmarkHashInner(b *testing.B) {
	var digest, right trie.Digest
	for b.Loop() {
		digest = trie.HashInner(trie.Plain, []byte("a key of sixteen"), 100, &digest, &right)
	}
}

func BenchmarkHashLeaf(b *testing.B) {
	value := trie.NewValue(make([]byte, 200), []byte{3}, nil, make([]byte, 200))
	for b.Loop() {
		trie.HashLeaf([]byte("a key of thirty bytes or about"), value)
	}
}

func BenchmarkHashPart(b *testing.B) {
	data := make([]byte, 256)
	for index := 0; b.Loop(); index++ {
		trie.HashPart(data[:128+index*37%128])
	}
}
