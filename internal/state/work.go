package state

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The work of a group of writes is measured while it executes, in bytes: those of the documents that it
// reads, and the keys and the old or new values, whichever are larger, of the entries that it changes.
// Execution refers to bodies without copying them, and stops at the limit, so nothing large is allocated
// before the work is known. docs/join-index.md has the rules.
const (
	// DefaultMaxBlockWork is the work limit, in units, of one write and of each group of a split block.
	DefaultMaxBlockWork = 1 << 18
	// BlockWorkFactor multiplies that limit for all groups of a block together. It bounds time and memory.
	BlockWorkFactor = 2
	// WorkUnitBytes is the size of a unit. Each operation and each changed entry costs one beyond its bytes.
	WorkUnitBytes = 256
	// readOverheadBytes is the work of reading a document, beyond its bytes.
	readOverheadBytes = 64
	// keyValidationWork is the work of validating one public key of an account, in units.
	keyValidationWork = 4
)

// errWorkLimit ends the execution of a group, which then has no effect.
var errWorkLimit = errors.New("the writes exceed the work limit")

func (e *execution) getWorkBytes() int { return e.work*WorkUnitBytes + e.workBytes }

// getRemainingWorkBytes returns the number of bytes above which the attempt fails, by its size or by its allowances.
func (e *execution) getRemainingWorkBytes() int {
	return min(e.maxWorkBytes-e.getWorkBytes(), e.meter.getRemainingTicks())
}

// addWorkBytes adds to the work. Under RulesVersion1 it has no effect on the outcome.
func (e *execution) addWorkBytes(byteCount int) {
	if e.workBytes += byteCount; e.getWorkBytes() > e.maxWorkBytes {
		e.recordError(errWorkLimit)
	}
	e.addTicks(byteCount)
}

// chargeNamedDocument adds the work of an operation that names d, and may hash or copy its body.
func (e *execution) chargeNamedDocument(d *document) {
	if d.isRequired {
		e.addWorkBytes(len(d.current.body))
	} else {
		d.isRequired = true
		e.addWorkBytes(len(d.primaryValue))
		e.addTicks(readTicks)
	}
}

// requireDocument is requestDocument for a document whose read is work. It is usable after loadRequired.
func (e *execution) requireDocument(c *collection, key []byte) *document {
	return e.markRequired(e.requestDocument(c, key))
}

// markRequired is requireDocument for the requested document d, which it returns.
func (e *execution) markRequired(d *document) *document {
	if d.isDirty {
		e.meter.addShare(d.payer, e.meter.payer)
	} else {
		d.payer = e.meter.payer
	}
	if !d.isRequired {
		d.isRequired, e.required = true, append(e.required, d)
		e.addWorkBytes(readOverheadBytes)
		e.addTicks(readTicks)
	}
	return d
}

// loadRequired reads the required documents in one batch, and reports whether execution continues.
func (e *execution) loadRequired() bool {
	for _, c := range e.collections {
		c.requested = c.requested[:0]
	}
	for _, d := range e.required {
		d.collection.requested = append(d.collection.requested, d)
	}
	e.checkOverrun()
	e.loadRequested() // It stops early only when the documents that it has read exceed the limit.
	for _, d := range e.required {
		e.meter.payer = d.payer
		e.addWorkBytes(len(d.primaryValue))
	}
	e.required = e.required[:0]
	e.checkOverrun()
	return e.err == nil
}

// longPartOverheadBytes bounds the length and the hash that a trie.Value holds with a part.
const longPartOverheadBytes = 3 + trie.HashBytes

// getValueBytes bounds the size of the value that holds parts.
func getValueBytes(parts []trie.Part) int {
	byteCount := len(parts)
	for _, part := range parts {
		if byteCount += len(part.Data); part.Hash != nil {
			byteCount += longPartOverheadBytes
		}
	}
	return byteCount
}

// getMaxElements bounds the number and the size of the elements of field. A scalar is one element.
func getMaxElements(field *schema.Field) (elementCount, elementBytes int) {
	const maxNumberBytes = 8
	switch field.Type {
	case schema.StringArray:
		return field.MaxItems, field.MaxBytes
	case schema.String, schema.JSON:
		return 1, field.MaxBytes
	}
	return 1, maxNumberBytes
}

// getMaxBodyBytes bounds the part that holds a body of c.
func getMaxBodyBytes(c *schema.Collection) int {
	const maxLengthBytes = 3
	byteCount := 1
	for _, field := range c.Fields {
		elementCount, elementBytes := getMaxElements(field)
		byteCount += maxLengthBytes + elementCount*(maxLengthBytes+elementBytes)
	}
	return longPartOverheadBytes + min(byteCount, schema.MaxBodyBytes)
}

// getMaxCoreBytes bounds the body and the embedded values of a document of c.
func getMaxCoreBytes(c *schema.Collection) int {
	const maxCountBytes = 11
	byteCount := getMaxBodyBytes(c)
	for _, embedded := range c.Embedded {
		if byteCount += maxCountBytes; !embedded.IsCount {
			byteCount += getMaxBodyBytes(embedded.Source)
		}
	}
	return byteCount
}

// getMaxValueBytes bounds the value of an entry of index.
func getMaxValueBytes(index *schema.Index) int {
	byteCount := getMaxCoreBytes(index.Collection)
	if index.CarriesPins {
		for _, p := range index.Collection.Pins {
			byteCount += getMaxCoreBytes(p.Target)
		}
	}
	return byteCount
}
