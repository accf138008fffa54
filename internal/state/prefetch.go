package state

import (
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// Prefetch loads what a later Prepare and Commit of a block will read and change. Their reads form about 15
// dependent rounds, of which most are too small to keep a disk busy, so a caller that is behind prefetches
// several blocks at once. It executes the block on the latest snapshot, and so misses only what the blocks
// in between make relevant, which those load. It affects no result, and leaves each error to Prepare.
func (m *Machine) Prefetch(input Input) {
	input.Rules = CurrentRulesVersion
	b := m.newBlockExecution(input)
	prepared := b.executeOnLatest(group{end: len(input.Writes), maxWorkBytes: b.getMaxGroupBytes()}, nil)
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
		group.Go(func() error { return e.snapshot.base.Tree(changes.treeName).Prefetch(changes.keys) })
	}
	e.getPrunedKeys(e.snapshot.base, write.ResultsTree, e.getResultRetentionStart())
	e.recordError(group.Wait())
}
