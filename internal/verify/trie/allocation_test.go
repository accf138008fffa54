// The race detector's instrumentation makes crypto/sha256 allocate.
//go:build !race

package trie_test

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestHashingAllocatesNothing(t *testing.T) {
	key := make([]byte, trie.MaxKeyBytes)
	value := trie.NewValue(key)
	if count := testing.AllocsPerRun(10, func() {
		trie.HashPart(key)
		trie.HashLeaf(key[:30], value)
		trie.HashInner(trie.Summed, key, 8000, &trie.Digest{}, &trie.Digest{})
	}); count != 0 {
		t.Errorf("hashing makes %v allocations, expected none", count)
	}
}
