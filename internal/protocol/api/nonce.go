package api

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// NonceSet commits to a set of 32-byte values. A replica builds one over its clients' nonces and
// submits the root; a header's nonce root is that of the set of its block's submitted roots.
type NonceSet struct {
	state *trie.MemoryState
}

// NewNonceSet returns the set of values, which may be empty and may repeat.
func NewNonceSet(values [][32]byte) *NonceSet {
	values = slices.Clone(values)
	slices.SortFunc(values, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
	values = slices.Compact(values)
	leaves := make([]trie.Leaf, len(values))
	for index := range values {
		leaves[index].Key = values[index][:]
	}
	state, err := trie.NewMemoryState(trie.TreeContent{Name: trust.NonceTree, Leaves: leaves})
	if err != nil {
		panic(err) // Distinct keys of equal length are prefix-free.
	}
	return &NonceSet{state}
}

// Root returns the hash that commits to the set.
func (s *NonceSet) Root() trie.Hash { return s.state.Root() }

// Prove returns the proof of value, for a field of NonceResponse.
func (s *NonceSet) Prove(value [32]byte) ([]byte, error) {
	return s.state.AppendProof(nil, map[string][]trie.Selection{trust.NonceTree: {{Range: trie.NewKeyRange(value[:])}}})
}
