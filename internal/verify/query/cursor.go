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
// hasColumnsFlag, and a position if it has hasPositionFlag.
const (
	hasPositionFlag = 1 << iota
	backwardFlag
	hasColumnsFlag
)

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

// encodeCursor names the columns of a position if they depend on the choice of the index, which a schema
// change can alter. The primary index never changes, and a single implicit column is the rest of the primary key.
func (n *node) encodeCursor(c cursor) []byte {
	if c.flags&hasPositionFlag != 0 && n.index.Number > 0 && len(n.implicitColumns) > 1 {
		c.flags, c.suffix = c.flags|hasColumnsFlag, append(n.nameImplicitColumns(), c.suffix...)
	}
	return c.encode()
}

// NewCursor returns the cursor of the rows that follow a position, which need not be that of a row.
// components holds the key component of each column by which the page is ordered.
func NewCursor(components []byte) []byte {
	return cursor{hasPositionFlag, position{suffix: components}}.encode()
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
	case len(data) < 2 || data[1] > hasPositionFlag|backwardFlag|hasColumnsFlag:
		return cursor{}, errors.New("cursor has no valid flags")
	}
	result, rest, isValid := cursor{flags: data[1] &^ hasColumnsFlag}, data[2:], true
	if data[1]&hasColumnsFlag != 0 {
		rest, isValid = bytes.CutPrefix(rest, n.nameImplicitColumns())
	}
	if isValid && result.flags&hasPositionFlag != 0 {
		result.suffix, rest, isValid = cutColumns(rest, getSortColumns(n.index)[len(n.equalities):]...)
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
		return cursor{flags: flags}.encode()
	}
	page := e.plan.getPage()
	return page.encodeCursor(cursor{flags | hasPositionFlag, page.getPosition(key)})
}
