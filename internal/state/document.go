package state

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/schema"
	"github.com/proofjoin/proofjoin/internal/trie"
)

// collection holds the documents of one collection that a block has read or changed.
type collection struct {
	*schema.Collection
	documents map[string]*document
	// dirty lists the documents whose entries may change, in a deterministic order.
	// The first partsLoadedCount have their parts loaded.
	dirty            []*document
	partsLoadedCount int
	// requested lists the documents that loadRequested has yet to read.
	requested []*document

	// corePartCount is the number of parts before the pins: the body and the embedded values.
	// partCount includes the pins.
	corePartCount, partCount int
	// pins and pinnedBy are parallel to Collection.Pins and Collection.PinnedBy.
	pins, pinnedBy []*pin
	// countsTrees is parallel to Collection.Embedded; see GetCountsTree.
	countsTrees []string
	// maxEntryCount is the largest number of index entries of one document.
	maxEntryCount int

	// uniqueClaims maps a unique index and a declared prefix to the last document that took it in this block.
	uniqueClaims map[uniqueClaim]*document
	// mayHaveTombstones is nil until the block needs it.
	mayHaveTombstones *bool
	hasTakedown       bool
}

func newCollection(definition *schema.Collection) *collection {
	c := &collection{
		Collection: definition, documents: map[string]*document{}, uniqueClaims: map[uniqueClaim]*document{},
		corePartCount: 1 + len(definition.Embedded),
	}
	for _, index := range definition.Indexes {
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
		c.pins = append(c.pins, newPin(pinDefinition))
	}
	for _, embedded := range definition.Embedded {
		c.countsTrees = append(c.countsTrees, GetCountsTree(embedded))
	}
	return c
}

func (c *collection) reset() {
	clear(c.documents)
	clear(c.uniqueClaims)
	c.dirty, c.partsLoadedCount, c.mayHaveTombstones, c.hasTakedown = c.dirty[:0], 0, nil, false
	for _, p := range c.pins {
		clear(p.referrers)
		p.changed = p.changed[:0]
	}
}

// version is the content of a document at one point in time.
type version struct {
	// body is nil if the document is absent.
	body []byte
	// values is body and the key split into fields, or nil until getValues needs it.
	values []schema.Value
	// parts has collection.partCount elements, or is nil until loadDirtyParts. The embedded parts of an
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
	// changedParts is the set of parts that differ between the two versions.
	changedParts trie.PartMask
	// tombstone is nil until requestTombstone.
	tombstone         *document
	isLoaded, isDirty bool
	// isCharged means that the block's work includes the rewrites for a change of an embedded count.
	isCharged bool
	// isBackfilled means that this block adds the document to the indexes that are Backfilling.
	isBackfilled bool
}

func (e *execution) getCollection(definition *schema.Collection) *collection {
	return e.collections[definition.Number]
}

// requestDocument returns the one document of this block for a primary key, which is usable after
// loadRequested. It does not retain key.
func (e *execution) requestDocument(c *collection, key []byte) *document {
	d := c.documents[string(key)]
	if d == nil {
		d = &e.documentSlab.allocate(1)[0]
		d.collection, d.key = c, e.byteSlab.clone(key)
		c.documents[toMapKey(d.key)], c.requested = d, append(c.requested, d)
	}
	return d
}

// loadDocument is requestDocument for a caller that needs the document at once.
func (e *execution) loadDocument(c *collection, key []byte) *document {
	d := e.requestDocument(c, key)
	if !d.isLoaded {
		d.setPrimaryValue(e.readValue(c.Primary().Tree, key))
	}
	return d
}

// loadRequested reads all requested documents in one batch.
func (e *execution) loadRequested() {
	var group errgroup.Group
	for _, c := range e.collections {
		requested := slices.DeleteFunc(c.requested, func(d *document) bool { return d.isLoaded })
		keys := make([][]byte, len(requested))
		for index, d := range requested {
			keys[index] = d.key
		}
		e.startLookups(&group, c.Primary().Tree, keys, func(index int, value trie.Value) { requested[index].setPrimaryValue(value) })
		c.requested = requested[:0]
	}
	e.recordError(group.Wait())
}

func (d *document) setPrimaryValue(value trie.Value) {
	d.primaryValue, d.isLoaded = value, true
	d.stored.body = value.GetPart(schema.BodyPart).Data
	d.current.body = d.stored.body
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
	return uint64(d.changedParts)&(1<<end-1<<start) != 0
}

// setPart sets a part of the current version of d, whose parts are loaded.
func (d *document) setPart(index int, part trie.Part) {
	d.current.parts[index] = part
	if d.changedParts &^= 1 << index; !bytes.Equal(d.stored.parts[index].Data, part.Data) {
		d.changedParts |= 1 << index
	}
}

// loadDirtyParts fills the parts of both versions of each dirty document of c that lacks them. The
// current ones start as the stored ones with the current body, so all writes must have executed.
func (e *execution) loadDirtyParts(c *collection) {
	documents := c.dirty[c.partsLoadedCount:]
	c.partsLoadedCount = len(c.dirty)
	var builder keyBuilder
	var pinKeys [][]byte
	var pinDocuments []*document
	for _, d := range documents {
		d.stored.parts, d.current.parts = e.partSlab.allocate(c.partCount), e.partSlab.allocate(c.partCount)
		d.primaryValue.AppendParts(d.stored.parts[:0])
		if d.stored.body == nil {
			e.loadEmbeddedOfAbsent(d)
		} else if c.PinIndex != nil && c.PinIndex.Number != 0 && e.getValues(d, &d.stored) != nil && e.err == nil {
			pinKeys, pinDocuments = append(pinKeys, e.byteSlab.clone(builder.buildKeys(c.PinIndex, &d.stored)[0])), append(pinDocuments, d)
		}
	}
	if len(pinKeys) > 0 {
		var group errgroup.Group
		e.startLookups(&group, c.PinIndex.Tree, pinKeys, func(index int, value trie.Value) {
			value.AppendParts(pinDocuments[index].stored.parts[:0])
		})
		e.recordError(group.Wait())
	}
	for _, d := range documents {
		if copy(d.current.parts, d.stored.parts); d.hasBodyChanged() {
			d.setPart(schema.BodyPart, trie.NewPart(d.current.body))
		}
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
