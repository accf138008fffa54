package trust

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// NonceTree is the name of the only tree of a nonce set.
const NonceTree = "$nonces"

// VerifyNonce checks that batchProof proves nonce in a set whose root blockProof proves under
// nonceRoot. An error wraps trie.ErrInvalidProof.
func VerifyNonce(nonce [32]byte, batchProof, blockProof []byte, nonceRoot trie.Hash) error {
	batchRoot, err := trie.ComputeRoot(batchProof)
	if err != nil {
		return err
	}
	if err := verifyMember(batchProof, batchRoot, nonce); err != nil {
		return err
	}
	return verifyMember(blockProof, nonceRoot, batchRoot)
}

func verifyMember(data []byte, root trie.Hash, value [32]byte) error {
	var proof trie.Proof
	if err := proof.Verify(data, root); err != nil {
		return err
	}
	entries, err := proof.Lookup(nil, NonceTree, [][]byte{value[:]}, 0)
	if err == nil && entries[0].Key == nil {
		err = fmt.Errorf("%w: the nonce set %x lacks %x", trie.ErrInvalidProof, root, value)
	}
	return err
}
