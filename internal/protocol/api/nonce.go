package api

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// nonceTree is the name of the only tree of a NonceSet.
const nonceTree = "$nonces"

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
	state, err := trie.NewMemoryState(trie.TreeContent{Name: nonceTree, Leaves: leaves})
	if err != nil {
		panic(err) // Distinct keys of equal length are prefix-free.
	}
	return &NonceSet{state}
}

// Root returns the hash that commits to the set.
func (s *NonceSet) Root() trie.Hash { return s.state.Root() }

// Prove returns the proof of value, for a field of NonceResponse.
func (s *NonceSet) Prove(value [32]byte) ([]byte, error) {
	return s.state.AppendProof(nil, map[string][]trie.Selection{nonceTree: {{Range: trie.NewKeyRange(value[:])}}})
}

// VerifyNonce checks that r proves nonce under nonceRoot. An error wraps trie.ErrInvalidProof.
func (r *NonceResponse) VerifyNonce(nonce [32]byte, nonceRoot trie.Hash) error {
	batchRoot, err := trie.ComputeRoot(r.BatchProof)
	if err != nil {
		return err
	}
	if err := verifyMember(r.BatchProof, batchRoot, nonce); err != nil {
		return err
	}
	return verifyMember(r.BlockProof, nonceRoot, batchRoot)
}

func verifyMember(data []byte, root trie.Hash, value [32]byte) error {
	var proof trie.Proof
	if err := proof.Verify(data, root); err != nil {
		return err
	}
	entries, err := proof.Lookup(nil, nonceTree, [][]byte{value[:]}, 0)
	if err == nil && entries[0].Key == nil {
		err = fmt.Errorf("%w: the nonce set %x lacks %x", trie.ErrInvalidProof, root, value)
	}
	return err
}
