package nodestore

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A proof keeps all its leaves until it is encoded, so no retry helps once they exceed the cache plus MaxUncachedBytes.
func TestKnownIssueQueryAboveTheCacheFailsEveryRetry(t *testing.T) {
	const attemptCount = 10
	store, _ := newGenerator(1).openNumbers(t, 1<<20)
	prover := Prover{MaxUncachedBytes: 100 << 10}
	defer prover.Reset(nil)
	for range attemptCount {
		prover.Reset(store.Latest())
		_, err := prover.Scan(nil, "numbers", trie.Range{}, false, numberCount, 1)
		requireErrorIs(t, err, engine.ErrUncached)
	}
}
