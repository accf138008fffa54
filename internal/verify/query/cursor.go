package query

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// The flags of a cursor. It is the version, the flags, the names of its implicit columns if it has
// hasColumnsFlag, one byte for each column of a position if it has hasNullableFlag, and a position if it has
// hasPositionFlag.
//
// A schema change can give a query other columns, or other encodings of them. So a position without the two
// layoutFlags always means the default layout: no column is nullable, and the implicit columns are the rest of the
// primary key, in its order.
const (
	hasPositionFlag = 1 << iota
	backwardFlag
	hasColumnsFlag
	hasNullableFlag
	// ignoresOffsetFlag starts at the first row of a page that has an offset. It excludes the other flags.
	ignoresOffsetFlag

	layoutFlags = hasColumnsFlag | hasNullableFlag
)

// EncodeFirstRowCursor returns the cursor that starts at the first row of a page that has an offset.
func EncodeFirstRowCursor() []byte { return cursor{flags: ignoresOffsetFlag}.encode() }

// position orders the rows of a scan across all of its ranges. It does not depend on the row still
// existing. Two entries of one scan have the same position only if they are of the same document.
type position struct {
	// suffix is the components of the sort columns after the equalities.
	suffix []byte
	// element is the component of the list's column if that is a primary key field. It breaks ties.
	element []byte
}

func (p position) compare(other position) int {
	return cmp.Or(bytes.Compare(p.suffix, other.suffix), bytes.Compare(p.element, other.element))
}

// cursor selects the rows after a position, or all rows, in one direction.
type cursor struct {
	flags byte
	position
}

func (c cursor) isBackward() bool { return c.flags&backwardFlag != 0 }

func (c cursor) encode() []byte { return slices.Concat([]byte{Version, c.flags}, c.suffix, c.element) }

// nameImplicitColumns returns the names of the columns of a position that the query does not order by, each
// followed by 0x00, and one more 0x00.
func (n *node) nameImplicitColumns() (names []byte) {
	for _, column := range n.implicitColumns {
		names = append(append(names, column.Field.Name...), 0)
	}
	return append(names, 0)
}

func (n *node) getPositionColumns() []schema.Column {
	return getSortColumns(n.index)[len(n.equalities):]
}

// markNullableColumns returns 1 for each column of a position that is nullable, and 0 for each other one.
func (n *node) markNullableColumns() []byte {
	marks := make([]byte, len(n.getPositionColumns()))
	for index, column := range n.getPositionColumns() {
		if column.Nullable {
			marks[index] = 1
		}
	}
	return marks
}

// getLayoutFlags returns the flags that say how a position of n differs from the default layout.
func (n *node) getLayoutFlags() (flags byte) {
	previous := -1
	for _, column := range n.implicitColumns {
		keyIndex := slices.Index(n.collection.PrimaryKey, column.Field)
		if keyIndex <= previous {
			flags = hasColumnsFlag
		}
		previous = keyIndex
	}
	if slices.ContainsFunc(n.getPositionColumns(), func(column schema.Column) bool { return column.Nullable }) {
		flags |= hasNullableFlag
	}
	return flags
}

// lacksLayout reports whether a cursor with flags has a position, but not all layoutFlags that n needs.
// Its bytes can then equally be a position in another index.
func (n *node) lacksLayout(flags byte) bool {
	return flags&hasPositionFlag != 0 && n.getLayoutFlags()&^flags != 0
}

// hasNullableReading reports whether the position of c is also one from before n.index became sparse, to which the SDKs
// before 57db603 give no hasNullableFlag. A sparse index covers n only if no column of a position is optional but the
// first, and that one has a range. So its earlier component was 0x01, for a present value, and then the current one.
func (n *node) hasNullableReading(c cursor) bool {
	if len(c.suffix) == 0 || c.suffix[0] != 1 {
		return false
	}
	first := n.getPositionColumns()[0]
	if !first.Field.Optional || first.Nullable || first.Field.Type == schema.StringArray {
		return false
	}
	c.suffix = c.suffix[1:]
	_, err := n.decodeCursor(n.encodeCursor(c))
	return err == nil
}

// describeLayout returns what the layoutFlags among flags put before a position.
func (n *node) describeLayout(flags byte) (description []byte) {
	if flags&hasColumnsFlag != 0 {
		description = n.nameImplicitColumns()
	}
	if flags&hasNullableFlag != 0 {
		description = append(description, n.markNullableColumns()...)
	}
	return description
}

func (n *node) encodeCursor(c cursor) []byte {
	if flags := n.getLayoutFlags(); flags != 0 && c.flags&hasPositionFlag != 0 {
		c.flags, c.suffix = c.flags|flags, append(n.describeLayout(flags), c.suffix...)
	}
	return c.encode()
}

// NewCursor returns the cursor of the rows that follow a position, which need not be that of a row.
// components holds the key component of each column by which the page is ordered, in the default layout.
func NewCursor(components []byte) []byte {
	return cursor{flags: hasPositionFlag, position: position{suffix: components}}.encode()
}

func (n *node) hasTieBreaker() bool {
	return n.list != nil && slices.Contains(n.collection.PrimaryKey, n.list.target)
}

// getPosition returns the position of a key of n.index.
func (n *node) getPosition(key []byte) position {
	var result position
	for column, c := range n.equalities {
		rest := n.index.Columns[column].Skip(key)
		if c == n.list && n.hasTieBreaker() {
			result.element = key[:len(key)-len(rest)]
		}
		key = rest
	}
	if result.suffix = key; n.index.Sum != nil {
		const summandBytes = 8
		result.suffix = key[:max(len(key)-summandBytes, 0)]
	}
	return result
}

func (n *node) decodeCursor(data []byte) (cursor, error) {
	switch {
	case len(data) == 0:
		return cursor{}, nil
	case n.operator != scanOperator || n.isSingle:
		return cursor{}, errors.New("found a cursor, but the query has only one page")
	case data[0] != Version:
		return cursor{}, fmt.Errorf("cursor version is %d, expected %d", data[0], Version)
	case len(data) < 2 || data[1] > ignoresOffsetFlag:
		return cursor{}, errors.New("cursor has no valid flags")
	case n.lacksLayout(data[1]):
		return cursor{}, fmt.Errorf("%w: cursor does not state the columns of index %q; it is from an earlier SDK, belongs to another query or predates a schema change",
			ErrAmbiguous, n.index.Tree)
	}
	result := cursor{flags: data[1] &^ layoutFlags}
	rest, isValid := bytes.CutPrefix(data[2:], n.describeLayout(data[1]))
	if isValid && result.flags&hasPositionFlag != 0 {
		result.suffix, rest, isValid = cutColumns(rest, n.getPositionColumns()...)
		if isValid && n.hasTieBreaker() {
			result.element, rest, isValid = cutColumns(rest, schema.Column{Field: n.list.target})
		}
	}
	if !isValid || len(rest) > 0 {
		return cursor{}, fmt.Errorf("cursor is not a position in index %q; it is damaged, belongs to another query or predates a schema change", n.index.Tree)
	}
	return result, nil
}

// cutColumns splits untrusted data after one component for each column.
func cutColumns(data []byte, columns ...schema.Column) (components, rest []byte, isValid bool) {
	rest = data
	for _, column := range columns {
		if column.Nullable {
			if len(rest) == 0 || rest[0] > 1 {
				return nil, nil, false
			}
			isPresent := rest[0] == 1
			if rest = rest[1:]; !isPresent {
				continue
			}
		}
		var component []byte
		component, rest = column.Field.Type.CutComponent(rest)
		if value := column.Field.Type.DecodeComponent(component); value == nil || len(value) > maxOperandBytes {
			return nil, nil, false
		}
	}
	return data[:len(data)-len(rest)], rest, true
}

// HasMore reports whether the page ended at a limit, so that more rows may lie in the direction in
// which it was read. It is false if the proof shows that there are none.
func (r Result) HasMore() bool { return r.executor.extent.hasMore }

// SharesProofAcrossPages reports whether the proofs of all pages have many nodes in common: those of
// the siblings, or the path to each range of a list.
func (r Result) SharesProofAcrossPages() bool {
	return len(r.executor.plan.roots) > 1 || r.executor.plan.getPage().list != nil
}

// NextCursor returns the cursor of the rows after the page. It is nil if there are none.
func (r Result) NextCursor() []byte {
	if e := r.executor; e.cursor.isBackward() {
		return e.getEdgeCursor(e.extent.firstKey, 0)
	} else if e.extent.hasMore {
		return e.getEdgeCursor(e.extent.lastKey, 0)
	}
	return nil
}

// PreviousCursor returns the cursor of the rows before the page, which are read nearest first and
// returned in the query's order. On a newest-first page, polling with each result's PreviousCursor
// returns each newer row once. It is nil only if the query has only one page.
func (r Result) PreviousCursor() []byte {
	switch e := r.executor; {
	case e.plan.getPage().operator != scanOperator || e.plan.getPage().isSingle:
		return nil
	case !e.cursor.isBackward():
		return e.getEdgeCursor(e.extent.firstKey, backwardFlag)
	case e.extent.lastKey != nil:
		return e.getEdgeCursor(e.extent.lastKey, backwardFlag)
	default:
		return e.plan.getPage().encodeCursor(e.cursor)
	}
}

// getEdgeCursor returns the cursor beyond key. Without a key, the page's own side is proven empty,
// so the cursor starts at the end of all rows.
func (e *Executor) getEdgeCursor(key []byte, flags byte) []byte {
	if key == nil {
		if flags&backwardFlag == 0 && e.pageOffset > 0 {
			flags = ignoresOffsetFlag
		}
		return cursor{flags: flags}.encode()
	}
	page := e.plan.getPage()
	return page.encodeCursor(cursor{flags: flags | hasPositionFlag, position: page.getPosition(key)})
}
