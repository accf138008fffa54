package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/schema"
	"github.com/proofjoin/proofjoin/internal/storage"
	"github.com/proofjoin/proofjoin/internal/trie"
)

// collection holds the documents of one collection that a block has read or changed.
type collection struct {
	*schema.Collection
	// trees holds the indexes before the block, by schema.Index.Number.
	trees     []storage.Tree
	documents map[string]*document
	// dirty lists the documents whose entries may change, in a deterministic order.
	dirty []*document

	// corePartCount is the number of parts before the pins: the body and the embedded values.
	// partCount includes the pins.
	corePartCount, partCount int
	// pins is parallel to Collection.Pins.
	pins []*pin
	// maxEntryCount is the largest number of index entries of one document.
	maxEntryCount int

	// uniqueClaims maps a unique index and a declared prefix to the last document that took it in this block.
	uniqueClaims map[uniqueClaim]*document
	// mayHaveTombstones is nil until the block needs it.
	mayHaveTombstones *bool
}

func newCollection(definition *schema.Collection, snapshot *storage.Snapshot) *collection {
	c := &collection{
		Collection: definition, documents: map[string]*document{}, uniqueClaims: map[uniqueClaim]*document{},
		corePartCount: 1 + len(definition.Embedded),
	}
	for _, index := range definition.Indexes {
		c.trees = append(c.trees, snapshot.Tree(index.Tree))
		c.partCount = max(c.partCount, index.PartCount)
		entryCount := 1
		for _, column := range index.Columns {
			if column.Field.Type == schema.StringArray {
				entryCount = column.Field.MaxItems
			}
		}
		c.maxEntryCount += entryCount
	}
	for _, pinDefinition := range definition.Pins {
		c.pins = append(c.pins, newPin(pinDefinition, snapshot))
	}
	return c
}

// version is the content of a document at one point in time.
type version struct {
	// body is nil if the document is absent.
	body []byte
	// values is body and the key split into fields, or nil until getValues needs it.
	values []schema.Value
	// parts has collection.partCount elements, or is nil until loadParts. The embedded parts of an
	// absent document are those that it would have.
	parts []trie.Part
}

// document is a primary key that a block has read or changed, present or absent.
type document struct {
	collection *collection
	key        []byte
	// primaryValue is the document's value in the primary index before the block.
	primaryValue trie.Value
	// stored is the document before the block, and current is the document so far.
	stored, current version
	isDirty         bool
	// isCharged means that the block's work includes the rewrites for a change of an embedded count.
	isCharged bool
	// isBackfilled means that this block adds the document to the indexes that are Backfilling.
	isBackfilled bool
}

func (e *execution) getCollection(definition *schema.Collection) *collection {
	return e.collections[definition.Number]
}

// loadDocument returns the one document of this block for a primary key. It does not retain key.
func (e *execution) loadDocument(c *collection, key []byte) *document {
	if d := c.documents[string(key)]; d != nil {
		return d
	}
	d := &e.documentSlab.allocate(1)[0]
	d.collection, d.key = c, e.byteSlab.clone(key)
	d.primaryValue = e.readValue(c.trees[0], key)
	d.stored.body = d.primaryValue.GetPart(schema.BodyPart).Data
	d.current.body = d.stored.body
	c.documents[string(key)] = d
	return d
}

// getValues returns the fields of v, which is a version of d, or nil if the document is absent.
func (e *execution) getValues(d *document, v *version) []schema.Value {
	if v.values != nil || v.body == nil {
		return v.values
	}
	if v == &d.current && !d.hasBodyChanged() {
		v.values = e.getValues(d, &d.stored)
		return v.values
	}
	buffer := e.valueSlab.allocate(len(d.collection.Fields))
	if _, err := d.collection.Split(buffer, d.key, v.body); err != nil {
		e.recordError(fmt.Errorf("stored document %x: %w", d.key, err))
	}
	v.values = buffer
	return v.values
}

// getReference returns the primary key that field refers to in v, which is a version of d, or nil.
func (e *execution) getReference(d *document, v *version, field *schema.Field) []byte {
	if v.body == nil {
		return nil
	}
	if field.BodyIndex < 0 {
		return d.collection.ReadKeyComponent(field, d.key)
	}
	return e.encodeComponent(field, field.ReadBodyValue(v.body))
}

func (d *document) markDirty() {
	if !d.isDirty {
		d.isDirty = true
		d.collection.dirty = append(d.collection.dirty, d)
	}
}

func (d *document) hasBodyChanged() bool { return !bytes.Equal(d.stored.body, d.current.body) }

// havePartsChanged reports whether a part from start to end, exclusive, differs between the stored
// and the current version of d, whose parts are loaded.
func (d *document) havePartsChanged(start, end int) bool {
	return !slices.EqualFunc(d.stored.parts[start:end], d.current.parts[start:end], func(a, b trie.Part) bool {
		return bytes.Equal(a.Data, b.Data)
	})
}

// loadParts marks d dirty and fills the parts of both its versions. The current ones start as the
// stored ones with the current body, so all writes of the block must have executed.
func (e *execution) loadParts(d *document) {
	if d.stored.parts != nil {
		return
	}
	c := d.collection
	d.markDirty()
	d.stored.parts = e.partSlab.allocate(c.partCount)
	d.primaryValue.AppendParts(d.stored.parts[:0])
	if d.stored.body == nil {
		e.loadEmbeddedOfAbsent(d)
	} else if c.PinIndex != nil && c.PinIndex.Number != 0 {
		key := e.getIndexKeys(c.PinIndex, d, &d.stored)[0]
		e.readValue(c.trees[c.PinIndex.Number], key).AppendParts(d.stored.parts[:0])
	}
	d.current.parts = e.partSlab.clone(d.stored.parts)
	if d.hasBodyChanged() {
		d.current.parts[schema.BodyPart] = trie.NewPart(d.current.body)
	}
}

// getIndexKeys returns the keys in index of v, which is a version of d. If index has an embedded
// count, the parts of v must be loaded.
func (e *execution) getIndexKeys(index *schema.Index, d *document, v *version) [][]byte {
	e.getValues(d, v)
	var builder keyBuilder
	return builder.buildKeys(index, v)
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

// undoRecord reverts one step of a write. Either document or revert is set.
type undoRecord struct {
	document *document
	// body and isCharged are the previous values of the document.
	body      []byte
	isCharged bool
	revert    func()
}

// recordUndo saves the state of d, which the current write is about to change.
func (e *execution) recordUndo(d *document) {
	e.undoLog = append(e.undoLog, undoRecord{document: d, body: d.current.body, isCharged: d.isCharged})
}

// rollBack reverts the current write.
func (e *execution) rollBack() {
	for _, record := range slices.Backward(e.undoLog) {
		if d := record.document; d != nil {
			d.current, d.isCharged = version{body: record.body}, record.isCharged
		} else {
			record.revert()
		}
	}
}

// setBody replaces the body of d, or deletes d if body is nil. values are the fields of body, or nil.
func (e *execution) setBody(d *document, body []byte, values []schema.Value) {
	if bytes.Equal(d.current.body, body) {
		return
	}
	e.recordUndo(d)
	previous := d.current
	d.current = version{body: body, values: values}
	d.markDirty()
	e.chargeBodyChange(d, &previous)
}
