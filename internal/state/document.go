package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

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

// setParts replaces the body and the parts of v, which has trie.MaxPartCount of them, by those of value.
func (v *version) setParts(value trie.Value) {
	clear(v.parts[len(value.AppendParts(v.parts[:0])):])
	v.body = v.parts[schema.BodyPart].Data
}

// knownValues are values of a document before the block that another read has returned, such as the scan of an index.
// They only spare its lookups their search, so they change neither when it counts as loaded nor any work.
type knownValues struct {
	// primaryValue is nil for an absent document. pinnedValue is that in the PinIndex, or nil if it is unknown.
	primaryValue, pinnedValue trie.Value
	hasPrimaryValue           bool
	// isPrefetched and arePinsPrefetched mean that a pinPrefetch has listed those lookups.
	isPrefetched, arePinsPrefetched bool
}

func (k *knownValues) setPrimaryValue(value trie.Value) {
	k.primaryValue, k.hasPrimaryValue = value, true
}

// document is a primary key that a block has read or changed, present or absent.
type document struct {
	collection *collection
	key        []byte
	// primaryValue is the document's value in the primary index before the block.
	primaryValue trie.Value
	known        knownValues
	// stored is the document before the block, and current is the document so far.
	stored, current version
	// changedParts is the set of parts that differ between the two versions.
	changedParts trie.PartMask
	// tombstone is nil until requestTombstone.
	tombstone         *document
	isLoaded, isDirty bool
	// payer is charged for the document's derived changes.
	payer payer
	// isRequired means that the work includes the read of the document.
	isRequired bool
	// isCharged means, under RulesVersion1, that the block's work includes the rewrites for a change of an embedded count.
	isCharged bool
	// isBackfilled means that the scan of a schema change visits the document in this group.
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

func (a *arena) listKeys(documents []*document) [][]byte {
	keys := a.keySlab.allocate(len(documents))
	for index, d := range documents {
		keys[index] = d.key
	}
	return keys
}

func (d *document) setPrimaryValue(value trie.Value) {
	d.primaryValue, d.isLoaded = value, true
	d.stored.body = value.GetPart(schema.BodyPart).Data
	d.current.body = d.stored.body
}

// getValues returns the fields of v, which is a version of d, or nil if the document is absent.
func (e *execution) getValues(d *document, v *version) []schema.Value {
	e.recordError(d.splitVersion(v, &e.valueSlab))
	return v.values
}

// splitVersion sets the values of v, which is a version of d, unless they are set or the document is absent.
func (d *document) splitVersion(v *version, memory *slab[schema.Value]) error {
	if v.values != nil || v.body == nil {
		return nil
	}
	if v == &d.current && !d.hasBodyChanged() {
		err := d.splitVersion(&d.stored, memory)
		v.values = d.stored.values
		return err
	}
	v.values = memory.allocate(len(d.collection.Fields))
	if _, err := d.collection.Split(v.values, d.key, v.body); err != nil {
		return fmt.Errorf("stored document %x: %w", d.key, err)
	}
	return nil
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
	var absent, present []*document
	needsPins := hasSecondaryPinIndex(c.Collection)
	for _, d := range documents {
		d.stored.parts, d.current.parts = e.partSlab.allocate(c.partCount), e.partSlab.allocate(c.partCount)
		if d.primaryValue.AppendParts(d.stored.parts[:0]); d.stored.body == nil && len(c.Embedded) > 0 {
			absent = append(absent, d)
		} else if d.stored.body != nil && needsPins {
			present = append(present, d)
		}
	}
	if len(c.Embedded) > 0 {
		e.loadEmbeddedOfAbsent(c, absent)
	}
	if needsPins {
		e.loadStoredPins(c, present)
	}
	if e.err != nil {
		return
	}
	for _, d := range documents {
		if copy(d.current.parts, d.stored.parts); d.hasBodyChanged() {
			d.setPart(schema.BodyPart, trie.NewPart(d.current.body))
		}
	}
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
	if d.isDirty && d.hasBodyChanged() {
		e.meter.addShare(d.payer, e.meter.payer)
	} else {
		d.payer = e.meter.payer
	}
	previous := d.current
	d.current = version{body: body, values: values}
	d.markDirty()
	e.countBodyChange(d, previous.body)
	if e.recordBodyChange(d); e.rules == RulesVersion1 {
		e.chargeBodyChange(d, &previous)
	}
}
