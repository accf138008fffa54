package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// startSplits starts to split both versions of each dirty document of c into its fields, in group.
func (e *execution) startSplits(group *errgroup.Group, c *collection) {
	for documents := range slices.Chunk(c.dirty, readChunkLength) {
		memory := &slab[schema.Value]{free: e.valueSlab.allocate(2 * len(documents) * len(c.Fields))}
		group.Go(func() error {
			for _, d := range documents {
				if err := cmp.Or(d.splitVersion(&d.stored, memory), d.splitVersion(&d.current, memory)); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// writeIndexEntries writes the entries of each changed document to the batch, one goroutine for each index.
func (e *execution) writeIndexEntries() {
	var splits errgroup.Group
	for _, c := range e.collections {
		if len(c.Indexes) > 1 {
			e.startSplits(&splits, c)
		}
	}
	if e.recordError(splits.Wait()); e.err != nil {
		return
	}
	var writers sync.WaitGroup
	for _, c := range e.collections {
		if len(c.dirty) == 0 {
			continue
		}
		for _, index := range c.Indexes {
			writer := newEntryWriter(index, e.batch)
			writers.Go(func() {
				for _, d := range c.dirty {
					writer.writeEntries(d)
				}
			})
		}
	}
	writers.Wait()
}

// entryWriter writes the changes of one index. It only reads the documents.
type entryWriter struct {
	index *schema.Index
	tree  *store.BatchTree
	// keyParts is the set of parts on which the keys depend.
	keyParts                trie.PartMask
	storedKeys, currentKeys keyBuilder
	value                   trie.Value
}

func newEntryWriter(index *schema.Index, batch *store.Batch) *entryWriter {
	w := &entryWriter{index: index, tree: batch.Tree(index.Tree, index.Kind), keyParts: 1 << schema.BodyPart}
	for _, column := range index.Columns {
		if column.Count != nil {
			w.keyParts |= 1 << column.Count.Part
		}
	}
	return w
}

func (w *entryWriter) writeEntries(d *document) {
	index := w.index
	isBackfilled := d.isBackfilled && index.Backfilling
	if !isBackfilled && !d.havePartsChanged(0, index.PartCount) {
		return
	}
	w.value = trie.AppendValue(w.value[:0], d.current.parts[:index.PartCount]...)
	if index.Number == 0 {
		if d.current.body != nil {
			w.tree.Put(d.key, w.value)
		} else if d.stored.body != nil {
			w.tree.Delete(d.key)
		}
		return
	}
	currentKeys := w.currentKeys.buildKeys(index, &d.current)
	if d.changedParts&w.keyParts != 0 {
		for _, key := range w.storedKeys.buildKeys(index, &d.stored) {
			if _, isKept := slices.BinarySearchFunc(currentKeys, key, bytes.Compare); !isKept {
				w.tree.Delete(key)
			}
		}
	}
	for _, key := range currentKeys {
		w.tree.Put(key, w.value)
	}
}

// keyBuilder builds index keys in reusable memory.
type keyBuilder struct {
	keys, parts [][]byte
	buffer      []byte
}

// buildKeys returns the sorted keys in index of v, whose values are loaded. They are valid until the next call.
func (b *keyBuilder) buildKeys(index *schema.Index, v *version) [][]byte {
	if v.body == nil {
		return nil
	}
	b.parts = b.parts[:0]
	for _, part := range v.parts[:min(len(v.parts), 1+len(index.Collection.Embedded))] {
		b.parts = append(b.parts, part.Data)
	}
	b.keys, b.buffer = index.AppendKeys(b.keys[:0], b.buffer[:0], v.values, b.parts)
	return b.keys
}
