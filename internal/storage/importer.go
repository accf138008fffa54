package storage

import (
	"fmt"
	"sync"

	"github.com/proofjoin/proofjoin/internal/codec"
	"github.com/proofjoin/proofjoin/internal/trie"
)

// importHeight is the lowest height of the pages that Finish builds. Each chunk writes the pages
// below it, and leaves about one item in memory for each 150 entries.
const importHeight = 2

// Importer builds a new store from chunks. The store stays empty until Finish.
type Importer struct {
	loader *Loader
	root   trie.Hash
	plans  []chunkPlan
	mutex  sync.Mutex // Guards chunks.
	chunks []importedChunk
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
	return &Importer{loader: loader, root: root, plans: plans, chunks: make([]importedChunk, len(plans))}, nil
}

// AddChunk verifies and stores the chunk of the request with this index. Calls may be concurrent
// and have any order. After an error, such as ErrInvalidChunk, the chunk can be added again.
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
	i.loader.disk.removeTables(i.chunks[index].paths)
	i.chunks[index] = imported
	return nil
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
	for index, chunk := range i.chunks {
		if chunk.items == nil {
			return fmt.Errorf("chunk %d of %d is missing", index, len(i.chunks))
		}
	}
	var chunkPaths []string
	for index, chunk := range i.chunks {
		tree := i.loader.Tree(i.plans[index].tree.name, i.plans[index].tree.kind)
		tree.minHeight, chunkPaths = importHeight, append(chunkPaths, chunk.paths...)
		for _, next := range chunk.items {
			if tree.err == nil {
				tree.err = tree.builder.addItem(importHeight, next)
			}
		}
	}
	trees, paths, err := i.loader.finishTrees()
	if err != nil {
		return err
	}
	if actual := newDirectory(trees).Root(); actual != i.root {
		return fmt.Errorf("%w: imported state has root %x, expected %x", ErrInvalidChunk, actual, i.root)
	}
	return i.loader.disk.ingest(append(paths, chunkPaths...), trees, metadata)
}

// Close releases the importer. Call it in every case, and before Open.
func (i *Importer) Close() error { return i.loader.Close() }
