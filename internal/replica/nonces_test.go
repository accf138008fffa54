package replica

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestNonceRootWaitsOnlyForATimestampReadAfterItsArrival(t *testing.T) {
	var pending pendingNonceRoots
	pending.add(make([]trie.Hash, state.MaxBlockNonceRootCount-1))
	pending.add(make([]trie.Hash, 2))
	for call, expectedCount := range []int{0, state.MaxBlockNonceRootCount, 0} {
		if count := len(pending.take()); count != expectedCount {
			t.Errorf("call %d took %d nonce roots, expected %d", call, count, expectedCount)
		}
	}
}
