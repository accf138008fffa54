package state

import (
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// Prefetch loads what a later Prepare and Commit will read and change for some writes of a block. Their reads form
// about 15 dependent rounds, of which most are too small to keep a disk busy, so a caller that is behind runs
// several prefetches at once. It executes the writes on the latest snapshot, and so misses only what the writes
// in between make relevant, which those load. It affects no result, and leaves each error to Prepare.
func (m *Machine) Prefetch(input Input) {
	input.Rules = CurrentRulesVersion
	b := m.newBlockExecution(input)
	prepared := b.executeOnLatest(group{end: len(input.Writes), maxWorkBytes: b.getMaxUnsplitBytes()}, view{isPrefetch: true})
	defer m.release(prepared)
	if prepared.err == nil {
		prepared.prefetchChanges()
	}
}

// prefetchChanges loads the leaves that the commit of e will change, all trees at once. Execution has
// loaded all that it read, so the commit then waits for the disk only to merge a leaf with its neighbor.
func (e *execution) prefetchChanges() {
	var group errgroup.Group
	for _, changes := range e.listChangedTrees() {
		group.Go(func() error { return e.snapshot.Tree(changes.treeName).base.Prefetch(changes.keys) })
	}
	e.getPrunedKeys(e.snapshot.base, write.ResultsTree, e.getResultRetentionStart())
	e.recordError(group.Wait())
}
