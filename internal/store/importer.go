package store

import (
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// importHeight is the lowest height of the pages that span chunks. Each chunk writes the pages below
// it, and yields about one item for each 150 entries.
const importHeight = 2

// Importer builds a new store from chunks. The store stays empty until Finish.
type Importer struct {
	loader *Loader
	root   trie.Hash
	plans  []chunkPlan

	// mutex guards the fields below, and the trees of loader.
	mutex sync.Mutex
	// loader has received the items of the first loadedCount chunks, whose tables are at paths.
	loadedCount int
	paths       []string
	// waiting holds, by index, the later chunks that have been added.
	waiting map[int]importedChunk
}

// importedChunk is the staged tables of a verified chunk, and the items of its highest pages.
type importedChunk struct {
	paths []string
	items []item
}

// NewImporter verifies manifest against root and creates a store in directory, which holds none.
// The root does not cover the last bits of a manifest's ids, so a manifest whose chunk fails from
// every source should be replaced by another store's.
func NewImporter(directory string, options Options, root trie.Hash, manifest []byte) (*Importer, error) {
	plans, err := planChunks(root, manifest)
	if err != nil {
		return nil, err
	}
	loader, err := NewLoader(directory, options)
	if err != nil {
		return nil, err
	}
	return &Importer{loader: loader, root: root, plans: plans, waiting: map[int]importedChunk{}}, nil
}

// AddChunk verifies and stores the chunk of the request with this index. Calls may be concurrent
// and have any order, but a chunk's items stay in memory until all earlier chunks are added. After
// ErrInvalidChunk, the chunk can be added again.
func (i *Importer) AddChunk(index int, chunk []byte) error {
	if index < 0 || index >= len(i.plans) {
		return fmt.Errorf("chunk index is %d, expected it below %d", index, len(i.plans))
	}
	plan := i.plans[index]
	builder := i.loader.newBuilder(plan.tree.name, plan.tree.kind)
	builder.maxHeight = importHeight
	var imported importedChunk
	var err error
	if imported.items, err = buildChunk(builder, plan, chunk); err != nil && !builder.hasFailedTable() {
		err = fmt.Errorf("%w: %w", ErrInvalidChunk, err)
	}
	if err == nil {
		imported.paths, err = builder.finishTables()
	}
	if err != nil {
		builder.abort()
		return fmt.Errorf("chunk %d of tree %q: %w", index, plan.tree.name, err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if _, isWaiting := i.waiting[index]; isWaiting || index < i.loadedCount {
		builder.abort()
		return nil
	}
	i.waiting[index] = imported
	return i.loadWaitingLocked()
}

// loadWaitingLocked passes to the loader the items of each chunk that no missing chunk precedes.
func (i *Importer) loadWaitingLocked() error {
	for {
		chunk, isAdded := i.waiting[i.loadedCount]
		if !isAdded {
			return nil
		}
		plan := i.plans[i.loadedCount]
		delete(i.waiting, i.loadedCount)
		i.loadedCount, i.paths = i.loadedCount+1, append(i.paths, chunk.paths...)
		tree := i.loader.Tree(plan.tree.name, plan.tree.kind)
		tree.minHeight = importHeight
		for _, next := range chunk.items {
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
func buildChunk(builder *treeBuilder, plan chunkPlan, chunk []byte) ([]item, error) {
	decoder := itemDecoder{reader: recordReader{Reader: codec.NewReader(chunk)}}
	readFormatVersion(&decoder.reader.Reader)
	var result []item
	var memory arena
	hasEntry := decoder.reader.readItem()
	for _, subtree := range plan.subtrees {
		for label := getIDLabel(subtree.getKey()); hasEntry && countSharedBits(decoder.reader.key, label.Key) >= label.Bits; hasEntry = decoder.reader.readItem() {
			value, err := decoder.decodeEntryValue()
			if err == nil {
				err = builder.addEntry(decoder.reader.key, value)
			}
			if err != nil {
				return nil, err
			}
		}
		items, err := builder.finishSubtree(0)
		if err != nil {
			return nil, err
		}
		if err := decoder.reader.Err(); err != nil {
			return nil, err
		}
		if len(items) == 0 || hashSubtrees(builder.kind, items).Hash != *subtree.hash {
			return nil, fmt.Errorf("entries of subtree %x do not have the expected hash %x", subtree.getKey(), *subtree.hash)
		}
		for _, next := range items {
			result = append(result, memory.newChildItem(builder.kind, next.getKey(), next.childHeight, next.hash, next.getSummary()))
		}
	}
	if hasEntry {
		return nil, fmt.Errorf("key %x lies outside the requested subtrees or is out of order", decoder.reader.key)
	}
	return result, nil
}

// Finish writes the checkpoint. It fails if a chunk is missing.
func (i *Importer) Finish(metadata []byte) error {
	if i.loadedCount < len(i.plans) {
		return fmt.Errorf("chunk %d of %d is missing", i.loadedCount, len(i.plans))
	}
	trees, paths, err := i.loader.finishTrees()
	if err != nil {
		return err
	}
	if actual := newDirectory(trees).Root(); actual != i.root {
		return fmt.Errorf("%w: imported state has root %x, expected %x", ErrInvalidChunk, actual, i.root)
	}
	return i.loader.ingest(append(paths, i.paths...), trees, metadata)
}

// Close releases the importer. Call it in every case, and before Open.
func (i *Importer) Close() error { return i.loader.Close() }
