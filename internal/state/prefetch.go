package state

import (
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// prefetchChanges loads the leaves that the commit of e will change, all trees at once. Execution has
// loaded all that it read, so the commit then waits for the disk only to merge a leaf with its neighbor.
func (e *execution) prefetchChanges() {
	var group errgroup.Group
	e.visitChangedTrees(func(treeName string, _ trie.Kind, keys [][]byte, _ func([]byte, int) trie.Value) {
		group.Go(func() error { return e.snapshot.base.Tree(treeName).Prefetch(keys) })
	})
	e.getPrunedKeys(e.snapshot.base, write.ResultsTree, e.getResultRetentionStart())
	e.recordError(group.Wait())
}
