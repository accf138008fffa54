package query

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// appendOperand appends the key component of value, truncated to maxOperandBytes. Each indexed string is shorter than
// that, so it compares with the truncated value as it does with the whole.
func appendOperand(destination []byte, valueType schema.Type, value []byte) []byte {
	return valueType.AppendComponent(destination, value[:min(len(value), maxOperandBytes)])
}

// appendField appends the key component of a scalar field of r, a row of collection. It reports
// whether the field is present.
func appendField(destination []byte, collection *schema.Collection, field *schema.Field, r *row) ([]byte, bool) {
	if field.BodyIndex < 0 {
		return append(destination, collection.ReadKeyComponent(field, r.key)...), true
	}
	if value := field.ReadBodyValue(r.getBody()); value != nil {
		return appendOperand(destination, field.Type, value), true
	}
	return destination, false
}

func (e *Executor) getConstants(c *condition) [][]byte {
	if c.parameter != nil {
		return e.parameters[c.parameter.number]
	}
	return c.literals
}

// getElements returns the list of n for an existing parent row, in its own order. For a node without
// a list, it returns one unused element. The result is valid until the next call.
func (e *Executor) getElements(n *node, parent *row) [][]byte {
	e.elements = e.elements[:0]
	switch c := n.list; {
	case c == nil:
		e.elements = append(e.elements, nil)
	case c.sibling != nil:
		rows := e.states[c.sibling.number].rows
		for index := range rows {
			start, hasValue := len(e.arena), false
			if rows[index].parts != nil {
				e.arena, hasValue = appendField(e.arena, c.sibling.collection, c.field, &rows[index])
			}
			if hasValue {
				e.elements = append(e.elements, e.getStored(start))
			}
		}
	case c.field != nil:
		for element := range c.field.ReadBodyValue(parent.getBody()).Elements() {
			start := len(e.arena)
			e.arena = appendOperand(e.arena, schema.String, element)
			e.elements = append(e.elements, e.getStored(start))
		}
	default:
		e.elements = append(e.elements, e.getConstants(c)...)
	}
	return e.elements
}

// buildKey returns prefix followed by the operand of each condition as a component of its column,
// with element as the operand of In. It returns false if an operand has no value.
func (e *Executor) buildKey(n *node, prefix []byte, conditions []*condition, parent *row, element []byte) ([]byte, bool) {
	arena, hasValue := e.arena, true
	arena = append(arena, prefix...)
	for _, c := range conditions {
		if c.nullable && c.op == Absent {
			arena = append(arena, 0)
			continue
		} else if c.nullable {
			arena = append(arena, 1)
		}
		if c == n.list {
			arena = append(arena, element...)
		} else if c.field != nil {
			arena, hasValue = appendField(arena, n.parent.collection, c.field, parent)
		} else if constants := e.getConstants(c); len(constants) > 0 {
			arena = append(arena, constants[0]...)
		} else {
			hasValue = c.op == Present
		}
		if !hasValue {
			return nil, false
		}
	}
	start := len(e.arena)
	e.arena = arena
	return arena[start:len(arena):len(arena)], true
}

// stream is the part of a scan that has one value in each equality.
type stream struct {
	// prefix is the components of the equalities, and element is that of the list.
	prefix, element []byte
	// keys is the range that remains to be read.
	keys trie.Range
}

// openStreams sets and returns state.streams: one for each distinct element of the list of n.
func (e *Executor) openStreams(n *node, state *nodeState, parent *row) []stream {
	state.streams = state.streams[:0]
	if e.findsNothing(n, parent) {
		return nil
	}
	elements := e.getElements(n, parent)
	slices.SortFunc(elements, bytes.Compare)
	for _, element := range slices.CompactFunc(elements, bytes.Equal) {
		prefix, hasValue := e.buildKey(n, nil, n.equalities, parent, element)
		keys := e.narrowRange(trie.Range{}, Prefix, prefix)
		for index := 0; hasValue && index < len(n.bounds); index++ {
			keys, hasValue = e.applyBound(n, n.bounds[index], parent, prefix, keys)
		}
		if hasValue {
			state.streams = append(state.streams, stream{prefix, element, keys})
		}
	}
	return state.streams
}

func (e *Executor) applyBound(n *node, c *condition, parent *row, prefix []byte, keys trie.Range) (trie.Range, bool) {
	bound, hasValue := e.buildKey(n, prefix, []*condition{c}, parent, nil)
	if !hasValue {
		return keys, false
	}
	if c.nullable {
		// An absent value satisfies no bound.
		keys = e.narrowRange(keys, GreaterOrEqual, bound[:len(prefix)+1])
	}
	if c.op == Prefix {
		bound = bound[:len(bound)-1] // without the string's terminator
	}
	return e.narrowRange(keys, c.op, bound), true
}

// narrowRange returns the keys of r whose leading bytes compare with bound as op requires.
func (e *Executor) narrowRange(r trie.Range, op Op, bound []byte) trie.Range {
	// beyond is the first byte string after all that start with bound, or nil if there is none.
	var start, end, beyond []byte
	if extended := trie.AppendPrefixEnd(e.arena, bound); extended != nil {
		beyond, e.arena = slices.Clip(extended[len(e.arena):]), extended
	}
	switch op {
	case Greater:
		if start = beyond; beyond == nil {
			end = []byte{}
		}
	case GreaterOrEqual:
		start = bound
	case Less:
		end = bound
	case LessOrEqual:
		end = beyond
	default:
		start, end = bound, beyond
	}
	if bytes.Compare(start, r.Start) > 0 {
		r.Start = start
	}
	if end != nil && (r.End == nil || bytes.Compare(end, r.End) < 0) {
		r.End = end
	}
	return r
}

// skipTo returns the keys of s that lie strictly beyond p, in ascending or descending order.
func (e *Executor) skipTo(s *stream, p position, descending bool) trie.Range {
	start := len(e.arena)
	e.arena = append(append(e.arena, s.prefix...), p.suffix...)
	op, tie := Greater, 0
	if p.element != nil {
		tie = bytes.Compare(s.element, p.element)
	}
	switch {
	case descending && tie < 0:
		op = LessOrEqual
	case descending:
		op = Less
	case tie > 0:
		op = GreaterOrEqual
	}
	return e.narrowRange(s.keys, op, e.getStored(start))
}
