package query

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/schema"
)

// runLookup resolves each key from the first source that has it: the parent row's pin, a row of a
// donor, or the primary tree, which it reads in one batch.
func (e *Executor) runLookup(n *node, state *nodeState, parents []row) (err error) {
	e.indexes = e.indexes[:0] // of the unresolved rows
	for index := range parents {
		start := len(state.rows)
		if parent := &parents[index]; parent.parts != nil && n.list == nil {
			e.addLookupRow(n, state, parent, nil)
		} else if parent.parts != nil {
			for _, element := range e.getElements(n, parent) {
				e.addLookupRow(n, state, parent, element)
			}
		}
		state.spans = append(state.spans, span{start: int32(start), end: int32(len(state.rows))})
	}
	if len(n.donors) > 0 && len(e.indexes) > 0 {
		e.copyFromDonors(n, state.rows)
	}
	e.keys = e.keys[:0]
	for _, index := range e.indexes {
		e.keys = append(e.keys, state.rows[index].key)
	}
	if !e.needsRows(n) {
		return e.reader.Include(n.index.Tree, e.keys, n.parts)
	}
	if e.entries, err = e.reader.Lookup(e.entries[:0], n.index.Tree, e.keys, n.parts); err != nil {
		return err
	}
	for position, index := range e.indexes {
		state.rows[index].parts, state.rows[index].source = e.entries[position].Parts, fromPrimary
	}
	return nil
}

func (e *Executor) addLookupRow(n *node, state *nodeState, parent *row, element []byte) {
	key, hasValue := e.buildKey(n, nil, n.equalities, parent, element)
	if !hasValue {
		return
	}
	if pin := n.getPin(int(parent.origin)); pin != nil {
		if body := parent.getPart(pin.Part); len(body) > 0 {
			pinned := appendRow(&state.rows, key, parent.parts, fromPin)
			if pinned.bodyPart, pinned.origin = uint8(pin.Part), parent.origin+1; string(body) == schema.AbsentPin {
				pinned.parts = nil
			}
			return
		}
	}
	e.indexes = append(e.indexes, int32(len(state.rows)))
	appendRow(&state.rows, key, nil, unresolved)
}

// copyFromDonors resolves the rows in e.indexes whose document a pin or a secondary index has already
// proven, and removes them from e.indexes.
func (e *Executor) copyFromDonors(n *node, rows []row) {
	// The table holds the unresolved keys, which are usually far fewer than the donors' rows.
	e.table.reset(len(e.indexes))
	for _, index := range e.indexes {
		e.table.insert(&rows[index])
	}
	for _, donor := range n.donors {
		donorRows := e.states[donor.number].rows
		for index := range donorRows {
			if proven := &donorRows[index]; proven.source == fromPin || proven.source == fromSecondary {
				if match := *e.table.findSlot(proven.key); match != nil {
					*match = row{proven.key, proven.parts, proven.bodyPart, noOrigin, fromOtherRow}
				}
			}
		}
	}
	e.indexes = slices.DeleteFunc(e.indexes, func(index int32) bool {
		rows[index] = **e.table.findSlot(rows[index].key)
		return rows[index].source != unresolved
	})
}

// keyTable is an open-addressing set of rows, keyed by primary key.
type keyTable struct {
	seed  maphash.Seed
	slots []*row
}

// reset empties the table, and sizes it for capacity rows.
func (t *keyTable) reset(capacity int) {
	if t.slots == nil {
		t.seed = maphash.MakeSeed()
	}
	slotCount := 4 << bits.Len(uint(capacity))
	t.slots = slices.Grow(t.slots[:0], slotCount)[:slotCount]
	clear(t.slots)
}

// findSlot returns the slot that holds key, or the empty slot where it belongs.
func (t *keyTable) findSlot(key []byte) **row {
	for index := maphash.Bytes(t.seed, key); ; index++ {
		if slot := &t.slots[index&uint64(len(t.slots)-1)]; *slot == nil || bytes.Equal((*slot).key, key) {
			return slot
		}
	}
}

// insert adds r unless a row with its key is present, and reports whether it did.
func (t *keyTable) insert(r *row) bool {
	slot := t.findSlot(r.key)
	if *slot != nil {
		return false
	}
	*slot = r
	return true
}
