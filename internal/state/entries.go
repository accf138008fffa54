package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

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

// listEntryChanges finds the entries that each changed document changes, one goroutine for each index.
func (e *execution) listEntryChanges() {
	var splits errgroup.Group
	for _, c := range e.collections {
		if len(c.Indexes) > 1 {
			e.startSplits(&splits, c)
		}
	}
	if e.recordError(splits.Wait()); e.err != nil {
		return
	}
	if e.findOmittedPins(); e.err != nil {
		return
	}
	var workBytes atomic.Int64
	remainingBytes := int64(e.maxWorkBytes - e.getWorkBytes())
	e.runWriters(func(c *collection, writer *entryWriter) {
		const documentsPerCheck = 16
		writer.meter = newMeter(len(e.meter.ticks), e.meter.getRemainingTicks())
		writer.meter.isComplete = true
		for documents := range slices.Chunk(c.dirty, documentsPerCheck) {
			chunkBytes := 0
			for _, d := range documents {
				chunkBytes += e.addMeteredChanges(writer, d)
			}
			if workBytes.Add(int64(chunkBytes)) > remainingBytes {
				return
			}
		}
	})
	// Above the limit, where each writer stopped depends on their timing, so their meters must decide nothing.
	if e.workBytes += int(workBytes.Load()); workBytes.Load() > remainingBytes {
		e.recordError(errWorkLimit)
		return
	}
	e.meter.isComplete = true
	for _, c := range e.collections {
		for _, writer := range c.writers {
			if len(c.dirty) > 0 {
				e.meter.addEntries(&writer.meter)
			}
		}
	}
}

// addMeteredChanges is addChanges, and charges the meter of w. Once w alone has caused an overrun, it only
// looks for further payers that exceed their allowances, and skips those that already do.
func (e *execution) addMeteredChanges(w *entryWriter, d *document) (workBytes int) {
	m := &w.meter
	if m.getRemainingTicks() < 0 && (e.jobKind != 0 || e.meter.ticks[d.payer]+m.ticks[d.payer] > toTicks(e.budget.allowances[e.start+int(d.payer)])) {
		m.isComplete = false
		return 0
	}
	entryCount := len(w.keys)
	workBytes = w.addChanges(d)
	m.chargePayer(d.payer, workBytes+(len(w.keys)-entryCount)*entryTicks)
	return workBytes
}

// runWriters calls run concurrently for each index of each collection that has a dirty document.
func (e *execution) runWriters(run func(*collection, *entryWriter)) {
	var group sync.WaitGroup
	for _, c := range e.collections {
		for _, writer := range c.writers {
			if len(c.dirty) > 0 {
				group.Go(func() { run(c, writer) })
			}
		}
	}
	group.Wait()
}

// entryWriter holds the changes of one index. It only reads the documents.
type entryWriter struct {
	index *schema.Index
	// keyParts is the set of parts on which the keys depend.
	keyParts trie.PartMask
	// isRewritten means that a scan writes the entries of each document, whether or not they changed.
	isRewritten bool
	// keys[i] gets the current version of documents[i], or is deleted if that is nil.
	keys      [][]byte
	documents []*document
	// omissions has the documents that are too large for pins in an array index; see MaxArrayPinBytes.
	omissions map[*document]pinOmission
	// meter has the work of keys.
	meter meter

	keyMemory               slab[byte]
	storedKeys, currentKeys keyBuilder
}

func newEntryWriter(index *schema.Index) *entryWriter {
	w := &entryWriter{index: index, isRewritten: index.Backfilling, keyParts: 1 << schema.BodyPart, omissions: map[*document]pinOmission{}}
	for _, column := range index.Columns {
		if column.Count != nil {
			w.keyParts |= 1 << column.Count.Part
		}
	}
	return w
}

func (w *entryWriter) reset() {
	clearList(&w.keys)
	clearList(&w.documents)
	clear(w.omissions)
	w.keyMemory.reset()
}

// addChanges adds the changes of the entries of d, and returns their work.
func (w *entryWriter) addChanges(d *document) (workBytes int) {
	index := w.index
	storedParts, currentParts := w.getParts(d)
	hasChanged := len(storedParts) != len(currentParts) || d.havePartsChanged(0, len(currentParts))
	if !hasChanged && (!d.isBackfilled || !w.isRewritten) {
		return 0
	}
	currentKeys := w.currentKeys.buildKeys(index, d, &d.current)
	storedKeys := currentKeys
	storedBytes, currentBytes := getValueBytes(storedParts), getValueBytes(currentParts)
	if d.changedParts&w.keyParts != 0 {
		storedKeys = w.storedKeys.buildKeys(index, d, &d.stored)
	}
	for _, key := range storedKeys {
		if _, isKept := slices.BinarySearchFunc(currentKeys, key, bytes.Compare); isKept {
			workBytes += max(storedBytes-currentBytes, 0)
		} else {
			workBytes += w.addChange(key, nil) + storedBytes
		}
	}
	for _, key := range currentKeys {
		workBytes += w.addChange(key, d) + currentBytes
	}
	return workBytes
}

// addChange returns the work of the change without its value.
func (w *entryWriter) addChange(key []byte, d *document) int {
	w.keys, w.documents = append(w.keys, w.keyMemory.clone(key)), append(w.documents, d)
	return WorkUnitBytes + len(key)
}

func (w *entryWriter) getChangedParts(position int) (parts []trie.Part) {
	if d := w.documents[position]; d != nil {
		_, parts = w.getParts(d)
	}
	return parts
}

// keyBuilder builds index keys in reusable memory.
type keyBuilder struct {
	keys, parts [][]byte
	buffer      []byte
}

// buildKeys returns the sorted keys in index of v, a version of d. They are valid until the next call.
// For a secondary index, the values of v must be loaded.
func (b *keyBuilder) buildKeys(index *schema.Index, d *document, v *version) [][]byte {
	if v.body == nil {
		return nil
	}
	if index.Number == 0 {
		b.keys = append(b.keys[:0], d.key)
		return b.keys
	}
	b.parts = b.parts[:0]
	for _, part := range v.parts[:min(len(v.parts), 1+len(index.Collection.Embedded))] {
		b.parts = append(b.parts, part.Data)
	}
	b.keys, b.buffer = index.AppendKeys(b.keys[:0], b.buffer[:0], v.values, b.parts)
	return b.keys
}
