package nodestore

import (
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Importer builds a new store from chunks. The store stays empty until Finish.
type Importer struct {
	loader *Loader
	root   trie.Hash
	plans  []transfer.Plan

	// mutex guards the fields below, and the trees of loader.
	mutex sync.Mutex
	// loader has received the leaves of the first loadedCount chunks.
	loadedCount int
	// waiting holds, by index, the leaves of the later chunks that have been added.
	waiting map[int][]indexlog.Leaf
	// idleStreams holds the streams that no chunk is being written to.
	idleStreams []*segment.Stream
}

// NewImporter verifies manifest against root and creates a store in directory, which holds none.
// The root does not cover the last bits of a manifest's ids, so a manifest whose chunk fails from
// every source should be replaced by another store's.
func NewImporter(directory string, options engine.Options, root trie.Hash, manifest []byte) (*Importer, error) {
	plans, err := transfer.PlanChunks(root, manifest)
	if err != nil {
		return nil, err
	}
	loader, err := NewLoader(directory, options)
	if err != nil {
		return nil, err
	}
	return &Importer{loader: loader, root: root, plans: plans, waiting: map[int][]indexlog.Leaf{}}, nil
}

// AddChunk verifies and stores the chunk of the request with this index. Calls may be concurrent and have any order, but a
// chunk's stubs stay in memory until all earlier chunks are added. After ErrInvalidChunk, the chunk can be added again.
func (i *Importer) AddChunk(index int, chunk []byte) error {
	if index < 0 || index >= len(i.plans) {
		return fmt.Errorf("chunk index is %d, expected it below %d", index, len(i.plans))
	}
	stream := i.takeStream()
	leaves, err := i.writeChunk(&i.plans[index], chunk, stream)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.idleStreams = append(i.idleStreams, stream); err != nil {
		return fmt.Errorf("chunk %d of tree %q: %w", index, i.plans[index].TreeName, err)
	}
	if _, isWaiting := i.waiting[index]; isWaiting || index < i.loadedCount {
		return nil
	}
	i.waiting[index] = leaves
	return i.loadWaitingLocked()
}

func (i *Importer) takeStream() *segment.Stream {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	last := len(i.idleStreams) - 1
	if last < 0 {
		return i.loader.segments.NewStream()
	}
	stream := i.idleStreams[last]
	i.idleStreams = i.idleStreams[:last]
	return stream
}

// writeChunk writes the leaves of each subtree of plan, and checks its hash.
func (i *Importer) writeChunk(plan *transfer.Plan, chunk []byte, stream *segment.Stream) (leaves []indexlog.Leaf, err error) {
	builder := newLeafBuilder(plan.TreeName, plan.Kind, i.loader.limits.Leaf, stream, func(next indexlog.Leaf) error {
		leaves = append(leaves, next)
		return nil
	})
	start := 0
	err = plan.ReadChunk(chunk, builder.addEntry, func() (hash trie.Hash, err error) {
		if err = builder.finishSubtree(); err == nil && len(leaves) > start {
			hash = combineLeaves(plan.Kind, leaves[start:]).Hash
		}
		start = len(leaves)
		return hash, err
	})
	if err != nil && !builder.hasFailedWrite {
		err = fmt.Errorf("%w: %w", engine.ErrInvalidChunk, err)
	}
	return leaves, err
}

// loadWaitingLocked passes to the loader the leaves of each chunk that no missing chunk precedes.
func (i *Importer) loadWaitingLocked() error {
	for {
		leaves, isAdded := i.waiting[i.loadedCount]
		if !isAdded {
			return nil
		}
		plan := i.plans[i.loadedCount]
		delete(i.waiting, i.loadedCount)
		i.loadedCount++
		tree := i.loader.Tree(plan.TreeName, plan.Kind)
		for index := 0; index < len(leaves) && tree.err == nil; index++ {
			tree.err = tree.index.addLeaf(leaves[index])
		}
		if err := tree.getError(); err != nil {
			return err
		}
	}
}

// Finish writes the checkpoint. It fails if a chunk is missing.
func (i *Importer) Finish(metadata []byte) error {
	if i.loadedCount < len(i.plans) {
		return fmt.Errorf("chunk %d of %d is missing", i.loadedCount, len(i.plans))
	}
	return i.loader.finishExpecting(i.root, engine.ErrInvalidChunk, metadata, nil)
}

// Close releases the importer. Call it in every case, and before Open.
func (i *Importer) Close() error { return i.loader.Close() }
