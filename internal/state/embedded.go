package state

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/schema"
	"github.com/proofjoin/proofjoin/internal/trie"
)

// GetCountsTree returns the name of the Plain tree that holds an embedded count for the documents
// that are absent. It maps a primary key to one part, the count, and omits counts of 0.
func GetCountsTree(embedded *schema.Embedded) string {
	return "$counts/" + embedded.Collection.Name + "/" + embedded.Name
}

// updateEmbedded applies the net change of each document to the documents that embed it or count it.
func (e *execution) updateEmbedded() {
	for _, c := range e.collections {
		// The loop skips the documents that it appends to c.dirty, whose bodies did not change.
		for _, d := range c.dirty {
			e.loadParts(d)
			if d.hasBodyChanged() {
				for _, embedded := range c.EmbeddedIn {
					e.updateEmbeddedValue(embedded, d)
				}
			}
		}
	}
	for _, c := range e.collections {
		for _, embedded := range c.Embedded {
			if embedded.IsCount {
				e.writeCountsOfAbsent(c, embedded)
			}
		}
	}
}

func (e *execution) updateEmbeddedValue(embedded *schema.Embedded, source *document) {
	if !embedded.IsCount {
		*e.loadEmbeddedPart(embedded, source.key) = source.current.parts[schema.BodyPart]
		return
	}
	storedKey, currentKey := e.getReference(source, &source.stored, embedded.By), e.getReference(source, &source.current, embedded.By)
	if !bytes.Equal(storedKey, currentKey) {
		e.addToCount(embedded, storedKey, -1)
		e.addToCount(embedded, currentKey, 1)
	}
}

// loadEmbeddedPart returns the current part of embedded in the document with targetKey.
func (e *execution) loadEmbeddedPart(embedded *schema.Embedded, targetKey []byte) *trie.Part {
	target := e.loadDocument(e.getCollection(embedded.Collection), targetKey)
	e.loadParts(target)
	return &target.current.parts[embedded.Part]
}

// addToCount changes the count in the document with targetKey, if not nil.
func (e *execution) addToCount(embedded *schema.Embedded, targetKey []byte, delta int64) {
	if targetKey != nil {
		part := e.loadEmbeddedPart(embedded, targetKey)
		part.Data = e.keepScratch(schema.AppendCount(e.scratch[:0], schema.DecodeCount(part.Data)+uint64(delta)))
	}
}

// loadEmbeddedOfAbsent sets the stored embedded parts of d, which was absent before the block.
func (e *execution) loadEmbeddedOfAbsent(d *document) {
	for _, embedded := range d.collection.Embedded {
		if embedded.IsCount {
			d.stored.parts[embedded.Part].Data = e.readLeaf(GetCountsTree(embedded), d.key)
		} else {
			source := e.loadDocument(e.getCollection(embedded.Source), d.key)
			d.stored.parts[embedded.Part] = source.primaryValue.GetPart(schema.BodyPart)
		}
	}
}

// writeCountsOfAbsent maintains the tree GetCountsTree(embedded).
func (e *execution) writeCountsOfAbsent(c *collection, embedded *schema.Embedded) {
	for _, d := range c.dirty {
		var stored, current []byte
		if d.stored.body == nil {
			stored = d.stored.parts[embedded.Part].Data
		}
		if d.current.body == nil {
			current = d.current.parts[embedded.Part].Data
		}
		if !bytes.Equal(stored, current) {
			e.writeLeaf(GetCountsTree(embedded), d.key, current)
		}
	}
}
