package query

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// joinProver is Executor.Prove for the shape of a feed: one range, and joins that are embedded values or
// lookups by one field of the parent row. Only a replica runs it, so no client depends on it being right.
// TestJoinProverEqualsExecutor holds its proofs equal to the executor's. See journal/read-path.md.
//
// The executor runs one node for all rows. This follows the pins of each entry as the scan delivers
// it, while the scan's next entries load from memory, and keeps no rows.
type joinProver struct {
	page *joinStep
	// skippedBytes is the length of the constant start of the page's index keys.
	skippedBytes int
	isCompact    bool
	// states is indexed by node.number. arena holds the keys.
	states []stepState
	arena  []byte

	// The remaining fields are scratch space.
	parts, keys [][]byte
	seed        maphash.Seed
	// slots is an open-addressing table of indexes into a step's pending keys, plus 1.
	slots      []uint32
	isResolved []bool
}

// joinStep is the page or a lookup. It is immutable.
type joinStep struct {
	*node
	// field of the parent row ends the key of a lookup.
	field       *schema.Field
	children    []*joinStep
	isRowSource bool
	// isPersonal is explained in personal_lookups.go.
	isPersonal bool
	// If endsWithKey is set, the page's primary key follows its constants and skippedColumns.
	endsWithKey    bool
	skippedColumns []schema.Column
}

// keyRange locates a key in joinProver.arena.
type keyRange struct{ start, end uint32 }

// provenRow is a document that a pin or the page's entry holds. body is nil if a pin shows it absent.
type provenRow struct {
	key  keyRange
	body []byte
}

type stepState struct {
	// prefix is the constant start of the keys. It is valid if hasPrefix is set, and otherwise the step has no rows.
	prefix    []byte
	hasPrefix bool
	// pending holds the keys that no pin has resolved, and proven the rows of a row source.
	pending []keyRange
	proven  []provenRow
}

// planJoinSteps returns the page and its lookups in execution order, or nil if the plan has another shape.
func (p *Plan) planJoinSteps() []*joinStep {
	page := p.getPage()
	if len(p.roots) > 1 || page.operator != scanOperator || page.list != nil {
		return nil
	}
	steps := make([]*joinStep, len(p.nodes))
	steps[0] = &joinStep{node: page}
	if leadingCount, endsWithKey := page.countColumnsBeforeKey(); endsWithKey && len(page.equalities) <= leadingCount {
		steps[0].endsWithKey, steps[0].skippedColumns = true, page.index.Columns[len(page.equalities):leadingCount]
	}
	for _, n := range p.nodes[1:] {
		if n.embedded != nil && len(n.joins) == 0 && !n.isExclusion {
			continue
		}
		last := len(n.equalities) - 1
		if n.embedded != nil || n.isExclusion || n.operator != lookupOperator || n.list != nil ||
			slices.IndexFunc(n.equalities, func(c *condition) bool { return c.field != nil }) != last {
			return nil
		}
		step, parent := &joinStep{node: n, field: n.equalities[last].field}, steps[n.parent.number]
		steps[n.number], parent.children = step, append(parent.children, step)
		for _, source := range n.rowSources {
			steps[source.number].isRowSource = true
		}
	}
	steps = slices.DeleteFunc(steps, func(step *joinStep) bool { return step == nil })
	markPersonalSteps(steps)
	return steps
}

// prove runs the query that e has bound.
func (p *joinProver) prove(e *Executor, reader trie.StreamingReader, root *row) error {
	steps := e.plan.joinSteps
	p.page, p.arena, p.states = steps[0], p.arena[:0], slices.Grow(p.states[:0], len(e.states))[:len(e.states)]
	for _, step := range steps {
		state := &p.states[step.number]
		if state.pending, state.proven = state.pending[:0], state.proven[:0]; step != p.page {
			state.prefix, state.hasPrefix = e.buildPrefix(step)
			if prefetcher, ok := reader.(trie.PrefixPrefetcher); ok && state.hasPrefix && len(state.prefix) > 0 {
				prefetcher.PrefetchPrefix(step.index.Tree, state.prefix)
			}
		}
	}
	s := scan{e, p.page.node, &e.states[0], p.page.descending != e.cursor.isBackward()}
	if err := s.seekStreams(root, e.cursor, e.pageOffset); err != nil || len(s.state.streams) == 0 {
		return err
	}
	p.skippedBytes, p.isCompact = len(s.state.streams[0].prefix), e.usesCompactProof()
	err := reader.VisitScan(p, s.index.Tree, s.state.streams[0].keys, s.direction, e.getLimit(s.node), s.parts)
	for index := 1; err == nil && index < len(steps); index++ {
		err = p.lookUpPending(e, steps[index])
	}
	return err
}

// buildPrefix returns the constant start of the keys of a lookup, or false if an operand has no value.
func (e *Executor) buildPrefix(step *joinStep) ([]byte, bool) {
	return e.buildKey(step.node, nil, step.equalities[:len(step.equalities)-1], nil, nil)
}

// VisitEntry implements trie.EntryVisitor for the entries of the page.
func (p *joinProver) VisitEntry(indexKey []byte, value trie.Value) {
	start := len(p.arena)
	if p.page.endsWithKey {
		key := indexKey[p.skippedBytes:]
		for _, column := range p.page.skippedColumns {
			key = column.Skip(key)
		}
		p.arena = append(p.arena, key...)
	} else {
		p.arena = p.page.index.AppendPrimaryKey(p.arena, indexKey)
	}
	if p.parts = value.AppendData(p.parts[:0]); p.page.isRowSource {
		p.states[0].proven = append(p.states[0].proven, provenRow{keyRange{uint32(start), uint32(len(p.arena))}, p.parts[schema.BodyPart]})
	}
	p.visitRow(p.page, p.arena[start:], p.parts[schema.BodyPart], p.parts, ownOrigin)
}

// visitRow follows the joins of an existing row of parent. parts and origin are as in row.
func (p *joinProver) visitRow(parent *joinStep, key, body []byte, parts [][]byte, origin int) {
	for _, step := range parent.children {
		state, arena, start := &p.states[step.number], p.arena, len(p.arena)
		isCountZero := step.boundingCount != nil && origin != noOrigin && parent.hasZeroCount(step.boundingCount, parts, origin)
		if !state.hasPrefix || isCountZero && p.isCompact {
			continue
		}
		if len(state.prefix) > 0 {
			arena = append(arena, state.prefix...)
		}
		if step.field.BodyIndex < 0 {
			arena = append(arena, parent.collection.ReadKeyComponent(step.field, key)...)
		} else if value := step.field.ReadBodyValue(body); value != nil {
			arena = appendOperand(arena, step.field.Type, value)
		} else {
			continue
		}
		p.arena = arena
		joined, pin := keyRange{uint32(start), uint32(len(arena))}, step.getPin(origin)
		if pin == nil || pin.Part >= len(parts) || len(parts[pin.Part]) == 0 {
			state.pending = append(state.pending, joined)
			continue
		}
		target := parts[pin.Part]
		if string(target) == schema.AbsentPin {
			target = nil
		}
		if step.isRowSource && !isCountZero {
			state.proven = append(state.proven, provenRow{joined, target})
		}
		if target != nil && len(step.children) > 0 {
			p.visitRow(step, arena[start:], target, parts, origin+1)
		}
	}
}

// hasZeroCount reports whether count is 0 for a row of s with these parts and this origin.
func (s *joinStep) hasZeroCount(count *schema.Embedded, parts [][]byte, origin int) bool {
	part := count.Part
	if origin != ownOrigin {
		part += s.getPin(origin - 1).Part
	}
	return part >= len(parts) || len(parts[part]) == 0
}

func (p *joinProver) getKey(key keyRange) []byte { return p.arena[key.start:key.end] }

// lookUpPending resolves the pending keys of step. It requires that all earlier steps have none left.
func (p *joinProver) lookUpPending(e *Executor, step *joinStep) error {
	pending := p.states[step.number].pending
	if len(pending) > 0 && len(step.rowSources) > 0 {
		pending = p.resolveFromRowSources(step, pending)
	}
	keys := p.keys[:0]
	for _, key := range pending {
		keys = append(keys, p.getKey(key))
	}
	if p.keys = keys; len(step.children) == 0 {
		return e.includePrimary(step.node, keys)
	}
	if err := e.lookUpPrimary(step.node, keys); err != nil {
		return err
	}
	for index, entry := range e.entries {
		if entry.Parts != nil {
			p.visitRow(step, keys[index], entry.Parts[schema.BodyPart], entry.Parts, ownOrigin)
		}
	}
	return nil
}

// resolveFromRowSources returns the distinct keys of pending that no row source has proven, in its memory.
func (p *joinProver) resolveFromRowSources(step *joinStep, pending []keyRange) []keyRange {
	if p.slots == nil {
		p.seed = maphash.MakeSeed()
	}
	p.slots = append(p.slots[:0], make([]uint32, 8<<bits.Len(uint(len(pending))))...)
	distinct := pending[:0]
	for _, key := range pending {
		if slot := p.findSlot(distinct, key); *slot == 0 {
			distinct = append(distinct, key)
			*slot = uint32(len(distinct))
		}
	}
	p.isResolved = append(p.isResolved[:0], make([]bool, len(distinct))...)
	unresolvedCount := len(distinct)
	for _, source := range step.rowSources {
		for rows := p.states[source.number].proven; len(rows) > 0 && unresolvedCount > 0; rows = rows[1:] {
			if slot := *p.findSlot(distinct, rows[0].key); slot != 0 && !p.isResolved[slot-1] {
				if p.isResolved[slot-1], unresolvedCount = true, unresolvedCount-1; rows[0].body != nil {
					p.visitRow(step, p.getKey(rows[0].key), rows[0].body, nil, noOrigin)
				}
			}
		}
	}
	unresolved := distinct[:0]
	for index, key := range distinct {
		if !p.isResolved[index] {
			unresolved = append(unresolved, key)
		}
	}
	return unresolved
}

// findSlot returns the slot of the element of keys that equals key, or the empty slot where it belongs.
func (p *joinProver) findSlot(keys []keyRange, key keyRange) *uint32 {
	data := p.getKey(key)
	for index := maphash.Bytes(p.seed, data); ; index++ {
		if slot := &p.slots[index&uint64(len(p.slots)-1)]; *slot == 0 || bytes.Equal(p.getKey(keys[*slot-1]), data) {
			return slot
		}
	}
}
