package nodestore

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Importer builds a new store from chunks. The store stays empty until Finish.
type Importer struct {
	// runs has one run for each of plans.
	runs  *runWriter
	root  trie.Hash
	plans []transfer.Plan
}

// NewImporter verifies manifest against root and creates a store in directory, which holds none.
// The root does not cover the last bits of a manifest's ids, so a manifest whose chunk fails from
// every source should be replaced by another store's.
func NewImporter(directory string, options engine.Options, root trie.Hash, manifest []byte) (*Importer, error) {
	plans, err := transfer.PlanChunks(root, manifest)
	if err != nil {
		return nil, err
	}
	sizes := transfer.SumTreeSizes(plans)
	options.EstimateTrees = func() []engine.TreeSize { return sizes }
	loader, err := NewLoader(directory, options)
	if err != nil {
		return nil, err
	}
	return &Importer{runs: newRunWriter(loader), root: root, plans: plans}, nil
}

// AddChunk verifies and stores the chunk of the request with this index. Calls may be concurrent and have any order, but a
// chunk's stubs stay in memory until all earlier chunks are added. After ErrInvalidChunk, the chunk can be added again.
func (i *Importer) AddChunk(index int, chunk []byte) error {
	if index < 0 || index >= len(i.plans) {
		return fmt.Errorf("chunk index is %d, expected it below %d", index, len(i.plans))
	}
	plan := &i.plans[index]
	if err := i.runs.writeRun(index, plan.TreeName, plan.Kind, func(run *leafRun) error { return writeChunk(plan, chunk, run) }); err != nil {
		return fmt.Errorf("chunk %d of tree %q: %w", index, plan.TreeName, err)
	}
	return nil
}

// writeChunk writes the leaves of each subtree of plan, and checks its hash.
func writeChunk(plan *transfer.Plan, chunk []byte, run *leafRun) error {
	start := 0
	err := plan.ReadChunk(chunk, run.builder.addEntry, func() (hash trie.Hash, err error) {
		if err = run.builder.finishSubtree(); err == nil && len(run.leaves) > start {
			hash = combineLeaves(plan.Kind, run.leaves[start:]).Hash
		}
		start = len(run.leaves)
		return hash, err
	})
	if err != nil && !run.builder.hasFailedWrite {
		err = fmt.Errorf("%w: %w", engine.ErrInvalidChunk, err)
	}
	return err
}

// Finish writes the checkpoint. It fails if a chunk is missing.
func (i *Importer) Finish(metadata []byte) error {
	if i.runs.loadedCount < len(i.plans) {
		return fmt.Errorf("chunk %d of %d is missing", i.runs.loadedCount, len(i.plans))
	}
	return i.runs.loader.finishExpecting(i.root, engine.ErrInvalidChunk, metadata, nil)
}

// Close releases the importer. Call it in every case, and before Open.
func (i *Importer) Close() error { return i.runs.loader.Close() }
