package state

import (
	"bytes"
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// embeddedChange changes one embedded value of target: a count by delta, or a record to the body of source.
type embeddedChange struct {
	embedded       *schema.Embedded
	source, target *document
	delta          int64
}

// updateEmbedded applies the net change of each document to the documents that embed it or count it.
func (e *execution) updateEmbedded() {
	if e.listEmbeddedChanges(); e.readsFromDisk {
		e.prefetchPins()
	}
	if !e.loadRequired() {
		return
	}
	for _, c := range e.collections {
		if e.loadDirtyParts(c); e.err != nil {
			return
		}
	}
	for _, change := range e.embeddedChanges {
		target, partIndex := change.target, change.embedded.Part
		if change.embedded.IsCount {
			count := schema.DecodeCount(target.current.parts[partIndex].Data) + uint64(change.delta)
			target.setPart(partIndex, trie.Part{Data: e.keepScratch(schema.AppendCount(e.scratch[:0], count))})
		} else {
			target.setPart(partIndex, change.source.current.parts[schema.BodyPart])
		}
	}
	for _, c := range e.collections {
		for number, embedded := range c.Embedded {
			if embedded.IsCount {
				e.writeCountsOfAbsent(c, embedded.Part, c.countsTrees[number])
			}
		}
	}
}

// listEmbeddedChanges fills embeddedChanges. It requires the target of each change, and marks it dirty.
func (e *execution) listEmbeddedChanges() {
	addChange := func(embedded *schema.Embedded, source *document, targetKey []byte, delta int64) {
		if targetKey != nil {
			e.meter.payer = source.payer
			target := e.requireDocument(e.getCollection(embedded.Collection), targetKey)
			target.markDirty()
			e.embeddedChanges = append(e.embeddedChanges, embeddedChange{embedded, source, target, delta})
		}
	}
	for _, c := range e.collections {
		for _, embedded := range c.EmbeddedIn {
			isBuilding := embedded == e.builtEmbedded
			getTargetKey := func(d *document, v *version) []byte {
				if isBuilding && !e.isScanned(d, v) {
					return nil
				}
				return e.getReference(d, v, embedded.By)
			}
			for _, d := range c.dirty {
				if !d.hasBodyChanged() && (!isBuilding || !d.isBackfilled) {
					continue
				}
				if !embedded.IsCount {
					addChange(embedded, d, d.key, 0)
				} else if storedKey, currentKey := getTargetKey(d, &d.stored), getTargetKey(d, &d.current); !bytes.Equal(storedKey, currentKey) {
					addChange(embedded, d, storedKey, -1)
					addChange(embedded, d, currentKey, 1)
				}
			}
		}
	}
}

// loadEmbeddedOfAbsent sets the stored embedded parts of documents, which were absent from c before the block.
func (e *execution) loadEmbeddedOfAbsent(c *collection, documents []*document) {
	keys := e.listKeys(documents)
	lists := make([]lookups, len(c.Embedded))
	for number, embedded := range c.Embedded {
		lists[number] = lookups{
			treeName: c.countsTrees[number], maxValueBytes: 1 + binary.MaxVarintLen64, keys: keys,
			visit: func(index int, value trie.Value) { documents[index].stored.parts[embedded.Part] = value.GetPart(0) },
		}
		if source := embedded.Source.Primary(); !embedded.IsCount {
			lists[number].treeName, lists[number].maxValueBytes = source.Tree, getMaxValueBytes(source)
		}
	}
	e.runChargedLookups(documents, lists...)
}

// writeCountsOfAbsent maintains the tree of the count in part; see Embedded.GetCountsTree.
func (e *execution) writeCountsOfAbsent(c *collection, part int, treeName string) {
	for _, d := range c.dirty {
		if d.stored.body != nil && d.current.body != nil {
			continue
		}
		e.meter.payer = d.payer
		var stored, current []byte
		if d.stored.body == nil {
			stored = d.stored.parts[part].Data
		}
		if d.current.body == nil {
			current = d.current.parts[part].Data
		}
		switch {
		case bytes.Equal(stored, current):
		case len(d.key) > trie.MaxKeyBytes:
			// No document can have this key, so nothing reads its count. The work decided how older blocks were split.
			e.addWorkBytes(getLeafWorkBytes(d.key, current))
		default:
			e.writeLeaf(treeName, d.key, current)
		}
	}
}
