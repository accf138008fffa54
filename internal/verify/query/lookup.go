package query

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// runLookup resolves each key from the first source that has it: the parent row's pin, a row of a
// row source, or the primary index, which it reads in one batch.
func (e *Executor) runLookup(n *node, state *nodeState, parents []row) error {
	e.indexes = e.indexes[:0] // of the unresolved rows
	switch {
	case n.list != nil:
		e.addListRows(n, state, parents)
	case !e.needsRows(n) && n.isIndependent:
		return e.includeKeys(n, parents)
	default:
		e.addSingleRows(n, state, parents)
	}
	if len(n.rowSources) > 0 && len(e.indexes) > 0 {
		e.copyFromRowSources(n, state.rows)
	}
	e.keys = e.keys[:0]
	for _, index := range e.indexes {
		e.keys = append(e.keys, state.rows[index].key)
	}
	if !e.needsRows(n) {
		return e.includePrimary(n, e.keys)
	}
	if err := e.lookUpPrimary(n, e.keys); err != nil {
		return err
	}
	for position, index := range e.indexes {
		state.rows[index].parts, state.rows[index].source = e.entries[position].Parts, fromPrimary
	}
	return e.hideExcludedRows(n, state.rows)
}

// hideExcludedRows makes each row of a list of keys absent if an exclusion of n matches it, so that the others keep their indexes.
func (e *Executor) hideExcludedRows(n *node, rows []row) error {
	for _, exclusion := range n.excludes {
		if err := e.runNode(exclusion, rows); err != nil {
			return err
		}
	}
	for index := 0; len(n.excludes) > 0 && index < len(rows); index++ {
		if e.findsDocument(n.excludes, index) {
			rows[index].parts = nil
		}
	}
	return nil
}

func (e *Executor) addListRows(n *node, state *nodeState, parents []row) {
	for index := range parents {
		start := len(state.rows)
		if parent := &parents[index]; parent.parts != nil {
			for _, element := range e.getElements(n, parent) {
				if key, hasValue := e.buildKey(n, nil, n.equalities, parent, element); hasValue {
					e.indexes = append(e.indexes, int32(len(state.rows)))
					appendRow(&state.rows, key, nil, unresolved)
				}
			}
		}
		state.spans = append(state.spans, span{start: int32(start), end: int32(len(state.rows))})
	}
}

// addSingleRows adds at most one row for each parent row.
func (e *Executor) addSingleRows(n *node, state *nodeState, parents []row) {
	builder := e.newKeyBuilder(n)
	state.spans = slices.Grow(state.spans, len(parents))[:len(parents)]
	for index := range parents {
		parent, start := &parents[index], int32(len(state.rows))
		key := builder.buildKey(e, parent)
		pin := n.getPin(int(parent.origin))
		isPinned := key != nil && pin != nil && len(parent.getPart(pin.Part)) > 0
		// A client has no row where the bounding count is 0, so no proof may rely on that pin as a row source.
		if key == nil || isPinned && n.hasZeroBoundingCount(parent) {
			state.spans[index] = span{start: start, end: start}
			continue
		}
		state.spans[index] = span{start: start, end: start + 1}
		added := appendRow(&state.rows, key, nil, unresolved)
		if !isPinned {
			e.indexes = append(e.indexes, start)
			continue
		}
		if added.bodyPart, added.origin, added.source = uint8(pin.Part), parent.origin+1, fromPin; string(parent.parts[pin.Part]) != schema.AbsentPin {
			added.parts = parent.parts
		}
	}
}

// includeKeys is runLookup for a node whose rows nothing reads.
func (e *Executor) includeKeys(n *node, parents []row) error {
	builder, keys := e.newKeyBuilder(n), e.keys[:0]
	for index := range parents {
		if key := builder.buildKey(e, &parents[index]); key != nil {
			keys = append(keys, key)
		}
	}
	e.keys = keys
	return e.includePrimary(n, keys)
}

// keyBuilder builds the primary keys of a lookup without a list. Usually they are constants followed
// by one field of the parent row, and then the constants are encoded once.
type keyBuilder struct {
	node *node
	// field is nil unless the keys have that form.
	field  *schema.Field
	prefix []byte
}

func (e *Executor) newKeyBuilder(n *node) keyBuilder {
	last := len(n.equalities) - 1
	if slices.IndexFunc(n.equalities, func(c *condition) bool { return c.field != nil }) == last {
		if prefix, hasValue := e.buildKey(n, nil, n.equalities[:last], nil, nil); hasValue {
			return keyBuilder{n, n.equalities[last].field, prefix}
		}
	}
	return keyBuilder{node: n}
}

// buildKey returns nil if the node finds nothing for parent, or an operand has no value.
func (b *keyBuilder) buildKey(e *Executor, parent *row) []byte {
	if e.findsNothing(b.node, parent) {
		return nil
	}
	if b.field == nil {
		key, _ := e.buildKey(b.node, nil, b.node.equalities, parent, nil)
		return key
	}
	arena := e.arena
	if len(b.prefix) > 0 {
		arena = append(arena, b.prefix...)
	}
	if b.field.BodyIndex < 0 {
		arena = append(arena, b.node.parent.collection.ReadKeyComponent(b.field, parent.key)...)
	} else if value := b.field.ReadBodyValue(parent.getBody()); value != nil {
		arena = appendOperand(arena, b.field.Type, value)
	} else {
		return nil
	}
	start := len(e.arena)
	e.arena = arena
	return arena[start:len(arena):len(arena)]
}

// copyFromRowSources resolves the rows in e.indexes whose document a pin or a secondary index has already
// proven, and removes them from e.indexes.
func (e *Executor) copyFromRowSources(n *node, rows []row) {
	// The table holds the unresolved keys, which are usually far fewer than the row sources' rows.
	e.table.reset(len(e.indexes))
	for _, index := range e.indexes {
		e.table.insert(&rows[index])
	}
	for _, rowSource := range n.rowSources {
		sourceRows := e.states[rowSource.number].rows
		for index := range sourceRows {
			if proven := &sourceRows[index]; proven.source == fromPin || proven.source == fromSecondary {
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
	slotCount := 8 << bits.Len(uint(capacity))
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
