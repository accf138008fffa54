package state

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// MaxArrayPinBytes bounds what a change of a document's pins rewrites in one array index. If the parts of
// its entries there would together be larger, those entries omit the pins. A query proves an omitted pin
// from the target's own tree, as for a referrer beyond the pin limit.
const MaxArrayPinBytes = 128 << 10

// findPinnedArray returns the array field of index, or nil if it has none or carries no pins.
func findPinnedArray(index *schema.Index) *schema.Field {
	for _, column := range index.Columns {
		if index.CarriesPins && column.Field.Type == schema.StringArray {
			return column.Field
		}
	}
	return nil
}

// OmitsPins reports whether the entries in index omit the pins of a document with these values, whose
// parts, pins included, have partBytes together.
func OmitsPins(index *schema.Index, values []schema.Value, partBytes int) bool {
	elementCount := 0
	if array := findPinnedArray(index); array != nil {
		for range values[array.Number].Elements() {
			elementCount++
		}
	}
	return elementCount*partBytes > MaxArrayPinBytes
}

// pinOmission tells which versions of a document have entries without pins in one index.
type pinOmission struct{ isStoredOmitted, isCurrentOmitted bool }

// findOmittedPins fills the omissions of each entryWriter. The values of the dirty documents are loaded.
func (e *execution) findOmittedPins() {
	for _, c := range e.collections {
		for _, writer := range c.writers {
			if e.rules >= RulesVersion2 && findPinnedArray(writer.index) != nil {
				e.findOmissions(c, writer)
			}
		}
	}
}

func (e *execution) findOmissions(c *collection, w *entryWriter) {
	omitsPins := func(v *version) bool {
		partBytes := 0
		for _, part := range v.parts {
			partBytes += len(part.Data)
		}
		return v.body != nil && OmitsPins(w.index, v.values, partBytes)
	}
	hasPins := func(parts []trie.Part) bool {
		return len(parts) > c.corePartCount && slices.ContainsFunc(parts[c.corePartCount:], func(part trie.Part) bool { return len(part.Data) > 0 })
	}
	// RulesVersion1 omitted no pins, so only a stored entry tells whether it has them.
	var documents []*document
	var keys [][]byte
	for _, d := range c.dirty {
		isStoredLarge, isCurrentLarge := omitsPins(&d.stored), omitsPins(&d.current)
		if !isStoredLarge && !isCurrentLarge {
			continue
		}
		w.omissions[d] = pinOmission{isStoredLarge || !hasPins(d.stored.parts), isCurrentLarge || !hasPins(d.current.parts)}
		if isStoredLarge && hasPins(d.stored.parts) {
			if storedKeys := w.storedKeys.buildKeys(w.index, d, &d.stored); len(storedKeys) > 0 {
				documents, keys = append(documents, d), append(keys, e.byteSlab.clone(storedKeys[0]))
			}
		}
	}
	hasStoredPins := make([]bool, len(keys))
	e.runChargedLookups(documents, lookups{
		treeName: w.index.Tree, maxValueBytes: getMaxValueBytes(w.index), keys: keys,
		visit: func(index int, value trie.Value) { hasStoredPins[index] = hasPins(value.AppendParts(nil)) },
	})
	for index, d := range documents {
		w.omissions[d] = pinOmission{!hasStoredPins[index], w.omissions[d].isCurrentOmitted}
	}
}

// getParts returns the parts that the stored and the current entries of d have.
func (w *entryWriter) getParts(d *document) (stored, current []trie.Part) {
	stored, current = d.stored.parts[:w.index.PartCount], d.current.parts[:w.index.PartCount]
	if len(w.omissions) == 0 {
		return stored, current
	}
	omission := w.omissions[d]
	if omission.isStoredOmitted {
		stored = stored[:d.collection.corePartCount]
	}
	if omission.isCurrentOmitted {
		current = current[:d.collection.corePartCount]
	}
	return stored, current
}

// startArrayPinsJobs starts, for each collection that RulesVersion1 may have given large entries with pins, the
// job that rewrites them. The job's name is that of the collection, and its state is a byte and the next primary key.
func (e *execution) startArrayPinsJobs() {
	for _, c := range e.collections {
		if slices.ContainsFunc(c.Indexes, func(index *schema.Index) bool { return findPinnedArray(index) != nil }) && e.hasKeyIn(c.Primary().Tree, trie.Range{}) {
			e.setJob(arrayPinsJob, []byte(c.Name), []byte{0})
		}
	}
}

func (e *execution) continueArrayPinsJob(j *job) {
	c, keys := e.collectionsByName[string(j.name)], trie.Range{Start: j.state[1:]}
	if j.state = nil; c == nil {
		return
	}
	if nextKey := e.scanItems(j, c.Primary().Tree, keys, func(key []byte, _ trie.Value) { e.loadDocument(c, key).markDirty() }); nextKey != nil {
		j.state = append([]byte{0}, nextKey...)
	}
}
