package state

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Prefetcher loads what a block will read and change, while a Machine executes earlier blocks. It executes
// the block on an older snapshot, with the machine's own code, and in place of the commit it loads the
// leaves of the changes. So it misses only what the blocks in between make relevant, which those have
// usually loaded. It affects no result. The zero value is ready, and is not safe for concurrent use.
type Prefetcher struct{ machine Machine }

// Prefetch loads the leaves for input from snapshot, whose schema is s and which the caller has pinned.
// Of a block above the work limit of a group, it loads a part.
func (p *Prefetcher) Prefetch(snapshot *store.Snapshot, s *schema.Schema, input Input) error {
	m := &p.machine
	if m.schema != s {
		*m = Machine{options: Options{MaxBlockWork: DefaultMaxBlockWork}, schema: s, workspace: newWorkspace(s)}
	}
	defer m.workspace.reset()
	input.Rules = CurrentRulesVersion
	b := m.newBlockExecution(&input)
	e := b.prepareGroup(group{end: len(input.Writes), maxWorkBytes: b.getMaxGroupBytes(), isLast: true}, snapshot)
	if errors.Is(e.err, errWorkLimit) {
		e.err = nil
	}
	var group errgroup.Group
	prefetchKeys := func(treeName string, keys [][]byte) {
		if len(keys) > 0 {
			group.Go(func() error { return snapshot.Tree(treeName).Prefetch(keys) })
		}
	}
	for _, c := range e.collections {
		for _, writer := range c.writers {
			prefetchKeys(writer.index.Tree, writer.keys)
		}
	}
	for treeName, changes := range e.leafChanges {
		keys := e.keySlab.allocate(len(*changes))
		for index, change := range *changes {
			keys[index] = change.key
		}
		prefetchKeys(treeName, keys)
	}
	e.getPrunedKeys(write.ResultsTree, e.getResultRetentionStart())
	return errors.Join(e.err, group.Wait())
}
