package state

import (
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// prefetchChanges loads the leaves that the commit of e will change, all trees at once. Execution has
// loaded all that it read, so the commit then waits for the disk only to merge a leaf with its neighbor.
func (e *execution) prefetchChanges() {
	var group errgroup.Group
	for _, changes := range e.listChangedTrees() {
		group.Go(func() error { return e.snapshot.base.Tree(changes.treeName).Prefetch(changes.keys) })
	}
	e.getPrunedKeys(e.snapshot.base, write.ResultsTree, e.getResultRetentionStart())
	e.recordError(group.Wait())
}
