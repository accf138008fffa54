package query

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxBoundCount allows a lower and an upper bound. The cost of a query does not count conditions.
const maxBoundCount = 2

// demand is what a node needs from an index.
//
// The query alone determines the order and the type of its result. So an index that covers the demand, which means that
// it has the right rows, serves it only if it also has that order and proves that type. A schema change can then
// move a query to another index or make it fail, but cannot change its answer.
type demand struct {
	collection         *schema.Collection
	equalities, bounds []*condition
	list               *condition
	order              []*schema.Field
	needsCounts        bool
	sum                *schema.Field
	// needsKeyOrder means that the primary key must break the ties of order.
	needsKeyOrder bool
	// needsOne means that the index must prove that at most one document matches.
	needsOne bool
	// isExclusion means that the node cannot state "one".
	isExclusion bool
}

// selectIndex sets the first index that serves n. An index that a schema change appends therefore never changes an existing plan.
func (n *node) selectIndex(definition *Node, d *demand) error {
	candidates := n.collection.Indexes
	if definition.Index != "" {
		index, err := n.collection.FindIndex(definition.Index)
		if err != nil {
			return err
		}
		candidates = []*schema.Index{index}
	}
	err := fmt.Errorf("no index serves the query; collection %q needs an index with %s", n.collection.Name, d.describeIndex())
	for _, index := range candidates {
		if !d.isCoveredBy(index) {
			continue
		}
		if index.Backfilling {
			err = fmt.Errorf("index %q is still being backfilled", index.Tree)
			continue
		}
		if mismatch := d.checkResult(index); mismatch != nil {
			n.skippedIndexError = cmp.Or(n.skippedIndexError, mismatch)
			continue
		}
		n.setIndex(index, d)
		return n.setResultType(definition, d)
	}
	return cmp.Or(n.skippedIndexError, err)
}

// checkResult fails if index, which covers d, would give the result another order or type than the query asks for.
func (d *demand) checkResult(index *schema.Index) error {
	if d.needsOne && !d.matchesOneIn(index) {
		if d.isExclusion {
			return errAmbiguousExclusion
		}
		return fmt.Errorf(`"one" is true, but index %q is not unique in the fields of the equalities; set "one": false for a list, or add an index with %s`,
			index.Tree, d.describeIndex())
	}
	if d.needsKeyOrder && !d.hasKeyOrderIn(index) {
		return fmt.Errorf(`%w: index %q sorts by columns that the query does not name; set "order_by": %s for that order, or add an index with %s for the order of the primary key`,
			ErrAmbiguous, index.Tree, d.describeOrder(index), d.describeIndex())
	}
	return nil
}

// setIndex arranges the conditions of d in the column order of index.
func (n *node) setIndex(index *schema.Index, d *demand) {
	n.index, n.bounds, n.list = index, d.bounds, d.list
	n.implicitColumns = d.getImplicitColumns(index)
	for position, column := range index.Columns {
		for _, c := range slices.Concat(d.equalities, d.bounds) {
			if c.target == column.Field && position <= len(d.equalities) {
				c.nullable = column.Nullable
			}
		}
		if position < len(d.equalities) {
			n.equalities = append(n.equalities, d.findEquality(column.Field))
		}
	}
}

// setResultType decides whether n, which has its index, gives a row or a list.
func (n *node) setResultType(definition *Node, d *demand) error {
	switch {
	case !n.returnsRows() || d.bindsPrimaryKey():
		n.isSingle = d.matchesOneIn(n.index)
	case definition.One != nil:
		n.isSingle = *definition.One
	case d.matchesOneIn(n.index):
		return fmt.Errorf(`%w: index %q is unique, so the node must state its result type; set "one": true for a row or null, or "one": false for a list`,
			ErrAmbiguous, n.index.Tree)
	}
	return nil
}

func newDemand(n *node, definition *Node, conditions []*condition) (*demand, error) {
	d := &demand{
		collection:    n.collection,
		needsCounts:   n.operator == aggregateOperator || n.offset > 0,
		needsKeyOrder: n.returnsRows() && definition.Index == "",
		needsOne:      definition.One != nil && *definition.One,
		isExclusion:   n.isExclusion,
	}
	for _, c := range conditions {
		switch {
		case d.findEquality(c.target) != nil || c.isEquality() && len(d.bounds) > 0 && d.bounds[0].target == c.target:
			return nil, fmt.Errorf("field %q has an equality and another condition", c.target.Name)
		case c.op == In && d.list != nil:
			return nil, errors.New(`found two conditions with op "in", expected at most one`)
		case c.op == In && c.target.Type == schema.StringArray && n.operator == aggregateOperator:
			return nil, fmt.Errorf(`op "in" on array %q would count a document once for each matching element`, c.target.Name)
		case c.op == In:
			d.list, d.equalities = c, append(d.equalities, c)
		case c.isEquality():
			d.equalities = append(d.equalities, c)
		case len(d.bounds) > 0 && d.bounds[0].target != c.target:
			return nil, fmt.Errorf("found range conditions on %q and %q, expected them on one field", d.bounds[0].target.Name, c.target.Name)
		case len(d.bounds) == maxBoundCount:
			return nil, fmt.Errorf("field %q has more than %d range conditions", c.target.Name, maxBoundCount)
		default:
			d.bounds = append(d.bounds, c)
		}
	}
	for _, name := range definition.OrderBy {
		column, err := n.collection.FindColumn(name)
		if err != nil {
			return nil, fmt.Errorf("order_by: %w", err)
		}
		if d.findEquality(column.Field) != nil || slices.Contains(d.order, column.Field) || column.Field.Type >= schema.JSON {
			return nil, fmt.Errorf("order_by: field %q is repeated, has an equality, or is JSON or an array", name)
		}
		d.order = append(d.order, column.Field)
	}
	if len(d.bounds) > 0 && len(d.order) == 0 {
		d.order = append(d.order, d.bounds[0].target)
	} else if len(d.bounds) > 0 && d.order[0] != d.bounds[0].target {
		return nil, fmt.Errorf("order_by starts with %q, expected %q, which has a range condition", d.order[0].Name, d.bounds[0].target.Name)
	}
	switch {
	case d.needsOne && d.list != nil:
		return nil, errors.New(`"one" is true, but op "in" can match several documents`)
	case definition.One != nil && !d.needsOne && d.bindsPrimaryKey():
		return nil, errors.New(`"one" is false, but an equality on the whole primary key gives a row or null; use op "in" for a list`)
	}
	d.needsOne = d.needsOne || n.isExclusion && len(definition.Join) > 0 && d.list == nil
	var err error
	if n.hasSum {
		d.sum, err = n.collection.FindField(definition.Sum)
	}
	return d, err
}

func (d *demand) findEquality(field *schema.Field) *condition {
	if index := slices.IndexFunc(d.equalities, func(c *condition) bool { return c.target == field }); index >= 0 {
		return d.equalities[index]
	}
	return nil
}

// bindsPrimaryKey reports whether each field of the primary key has one value.
func (d *demand) bindsPrimaryKey() bool {
	return d.list == nil && !slices.ContainsFunc(d.collection.PrimaryKey, func(field *schema.Field) bool { return d.findEquality(field) == nil })
}

// matchesOneIn reports whether index, which covers d, proves that at most one document matches.
func (d *demand) matchesOneIn(index *schema.Index) bool {
	return d.bindsPrimaryKey() || d.list == nil && index.Unique && len(d.equalities) >= index.DeclaredCount
}

// getImplicitColumns returns the sort columns of index, which covers d, that have no equality and are not in d.order.
func (d *demand) getImplicitColumns(index *schema.Index) []schema.Column {
	return getSortColumns(index)[len(d.equalities)+len(d.order):]
}

// hasKeyOrderIn reports whether index, which covers d, breaks the ties of d.order by the rest of the primary key, in its order.
func (d *demand) hasKeyOrderIn(index *schema.Index) bool {
	columns := d.getImplicitColumns(index)
	for _, field := range d.collection.PrimaryKey {
		if d.findEquality(field) != nil || slices.Contains(d.order, field) {
			continue
		}
		// Each index has a sort column for each field of the primary key, so columns is not empty.
		if columns[0].Field != field {
			return false
		}
		columns = columns[1:]
	}
	// Columns after the whole primary key order nothing. But a key field with a list is compared last, after those columns.
	hasKeyList := d.list != nil && slices.Contains(d.collection.PrimaryKey, d.list.target)
	return len(columns) == 0 || !hasKeyList
}

// getSortColumns returns the columns that order the entries: all but the trailing summed field.
func getSortColumns(index *schema.Index) []schema.Column {
	if index.Sum != nil {
		return index.Columns[:len(index.Columns)-1]
	}
	return index.Columns
}

// isCoveredBy reports whether each matching document has one entry in each range that it belongs to,
// and whether the ranges have d.order and the aggregates that are needed.
func (d *demand) isCoveredBy(index *schema.Index) bool {
	columns := getSortColumns(index)
	if len(columns) < len(d.equalities)+len(d.order) || d.needsCounts && index.Kind == trie.Plain || d.sum != nil && index.Sum != d.sum {
		return false
	}
	for _, column := range columns[:len(d.equalities)] {
		if c := d.findEquality(column.Field); c == nil || c.op == Absent && !column.Nullable {
			return false
		}
	}
	for position, column := range columns[len(d.equalities):] {
		isBounded := position == 0 && len(d.bounds) > 0
		if position < len(d.order) && d.order[position] != column.Field || column.OmitsDocuments() && !isBounded {
			return false
		}
	}
	return true
}

// IsCountIndex reports whether index serves a count whose only condition is an equality on field.
// From rules version 5 on, a schema change depends on it, so its results must not change.
func IsCountIndex(field *schema.Field, index *schema.Index) bool {
	d := demand{equalities: []*condition{{target: field, op: Equal}}, needsCounts: true}
	return !index.Backfilling && d.isCoveredBy(index)
}

// describeOrder returns the shortest order_by with which index, which covers d, serves it.
func (d *demand) describeOrder(index *schema.Index) []byte {
	extended := *d
	for !extended.hasKeyOrderIn(index) {
		extended.order = append(slices.Clip(extended.order), extended.getImplicitColumns(index)[0].Field)
	}
	var names []string
	for _, field := range extended.order {
		names = append(names, field.Name)
	}
	text, _ := json.Marshal(names) // Strings always encode.
	return text
}

// describeIndex returns the declaration of an index that would serve d, without its name.
func (d *demand) describeIndex() []byte {
	declaration := struct {
		Fields    []string `json:"fields"`
		Unique    bool     `json:"unique,omitempty"`
		Countable bool     `json:"countable,omitempty"`
		Sum       string   `json:"sum,omitempty"`
		Sparse    *bool    `json:"sparse,omitempty"`
	}{Unique: d.needsOne && !d.bindsPrimaryKey(), Countable: d.needsCounts}
	for _, c := range d.equalities {
		declaration.Fields = append(declaration.Fields, c.target.Name)
		if c.op == Absent {
			declaration.Sparse = new(false)
		}
	}
	for position, field := range d.order {
		declaration.Fields = append(declaration.Fields, field.Name)
		if isBounded := position == 0 && len(d.bounds) > 0; field.Optional && !isBounded {
			declaration.Sparse = new(false)
		}
	}
	if len(declaration.Fields) == 0 {
		for _, field := range d.collection.PrimaryKey {
			declaration.Fields = append(declaration.Fields, field.Name)
		}
	}
	if d.sum != nil {
		declaration.Sum = d.sum.Name
	}
	text, _ := json.Marshal(declaration) // Strings and booleans always encode.
	return text
}
