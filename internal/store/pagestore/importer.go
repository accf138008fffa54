package pagestore

import (
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// importHeight is the lowest height of the pages that span chunks. Each chunk writes the pages below
// it, and yields about one item for each ten leaves.
const importHeight = minInnerHeight + 1

// Importer builds a new store from chunks. The store stays empty until Finish.
type Importer struct {
	loader *Loader
	root   trie.Hash
	plans  []transfer.Plan

	// mutex guards the fields below, and the trees of loader.
	mutex sync.Mutex
	// loader has received the items of the first loadedCount chunks.
	loadedCount int
	// waiting holds, by index, the items of the highest pages of the later chunks that have been added.
	waiting map[int][]item
	// idleStreams holds the streams that no chunk is being written to.
	idleStreams []*segment.Stream
}

// NewImporter verifies manifest against root and creates a store in directory, which holds none.
// The root does not cover the last bits of a manifest's ids, so a manifest whose chunk fails from
// every source should be replaced by another store's.
func NewImporter(directory string, options Options, root trie.Hash, manifest []byte) (*Importer, error) {
	plans, err := transfer.PlanChunks(root, manifest)
	if err != nil {
		return nil, err
	}
	loader, err := NewLoader(directory, options)
	if err != nil {
		return nil, err
	}
	return &Importer{loader: loader, root: root, plans: plans, waiting: map[int][]item{}}, nil
}

// AddChunk verifies and stores the chunk of the request with this index. Calls may be concurrent
// and have any order, but a chunk's items stay in memory until all earlier chunks are added. After
// ErrInvalidChunk, the chunk can be added again.
func (i *Importer) AddChunk(index int, chunk []byte) error {
	if index < 0 || index >= len(i.plans) {
		return fmt.Errorf("chunk index is %d, expected it below %d", index, len(i.plans))
	}
	plan := i.plans[index]
	builder := i.loader.newBuilder(plan.TreeName, plan.Kind, i.takeStream())
	builder.maxHeight = importHeight
	items, err := buildChunk(builder, plan, chunk)
	if err != nil && !builder.hasFailedWrite {
		err = fmt.Errorf("%w: %w", ErrInvalidChunk, err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.idleStreams = append(i.idleStreams, builder.leafStream); err != nil {
		return fmt.Errorf("chunk %d of tree %q: %w", index, plan.TreeName, err)
	}
	if _, isWaiting := i.waiting[index]; isWaiting || index < i.loadedCount {
		return nil
	}
	i.waiting[index] = items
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

// loadWaitingLocked passes to the loader the items of each chunk that no missing chunk precedes.
func (i *Importer) loadWaitingLocked() error {
	for {
		items, isAdded := i.waiting[i.loadedCount]
		if !isAdded {
			return nil
		}
		plan := i.plans[i.loadedCount]
		delete(i.waiting, i.loadedCount)
		i.loadedCount++
		tree := i.loader.Tree(plan.TreeName, plan.Kind)
		tree.minHeight = importHeight
		for _, next := range items {
			if tree.err == nil {
				tree.err = tree.builder.addItem(importHeight, next)
			}
		}
		if err := tree.getError(); err != nil {
			return err
		}
	}
}

// buildChunk writes the pages of each subtree of plan and checks its hash.
func buildChunk(builder *treeBuilder, plan transfer.Plan, chunk []byte) ([]item, error) {
	var result []item
	err := transfer.ReadChunk(chunk, plan.Subtrees, nil, func(key []byte, unhashed trie.Value) error {
		value, _ := trie.AppendRehashed(nil, unhashed.AppendStripped(nil))
		return builder.addEntry(key, value)
	}, func() (hash trie.Hash, err error) {
		items, err := builder.finishSubtree(0)
		if err != nil || len(items) == 0 {
			return hash, err
		}
		result = append(result, items...)
		return hashItems(builder.kind, importHeight, items, nil).Hash, nil
	})
	return result, err
}

// Finish writes the checkpoint. It fails if a chunk is missing.
func (i *Importer) Finish(metadata []byte) error {
	if i.loadedCount < len(i.plans) {
		return fmt.Errorf("chunk %d of %d is missing", i.loadedCount, len(i.plans))
	}
	return i.loader.finishExpecting(i.root, ErrInvalidChunk, metadata)
}

// Close releases the importer. Call it in every case, and before Open.
func (i *Importer) Close() error { return i.loader.Close() }
