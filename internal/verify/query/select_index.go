package query

import (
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
type demand struct {
	equalities, bounds []*condition
	list               *condition
	order              []*schema.Field
	needsCounts        bool
	sum                *schema.Field
}

// selectIndex sets the first index that serves n, and arranges the conditions in its column order.
// An index that a schema change appends therefore never changes an existing plan.
func (n *node) selectIndex(definition *Node, conditions []*condition) error {
	d, err := newDemand(n, definition, conditions)
	if err != nil {
		return err
	}
	candidates := n.collection.Indexes
	if definition.Index != "" {
		index, err := n.collection.FindIndex(definition.Index)
		if err != nil {
			return err
		}
		candidates = []*schema.Index{index}
	}
	err = fmt.Errorf("no index serves the query; collection %q needs an index with %s", n.collection.Name, d.describeIndex())
	for _, index := range candidates {
		if !d.isServedBy(index) {
			continue
		}
		if index.Backfilling {
			err = fmt.Errorf("index %q is still being backfilled", index.Tree)
			continue
		}
		n.index, n.bounds, n.list = index, d.bounds, d.list
		n.implicitColumns = getSortColumns(index)[len(d.equalities)+len(d.order):]
		for position, column := range index.Columns {
			for _, c := range conditions {
				if c.target == column.Field && position <= len(d.equalities) {
					c.nullable = column.Nullable
				}
			}
			if position < len(d.equalities) {
				n.equalities = append(n.equalities, d.findEquality(column.Field))
			}
		}
		n.isSingle = d.isSingleIn(index)
		return nil
	}
	return err
}

func newDemand(n *node, definition *Node, conditions []*condition) (*demand, error) {
	d := &demand{needsCounts: n.operator == aggregateOperator || n.offset > 0}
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

// isSingleIn reports whether index, which serves d, gives a row in place of a list.
func (d *demand) isSingleIn(index *schema.Index) bool {
	isKeyBound := !slices.ContainsFunc(index.Collection.PrimaryKey, func(field *schema.Field) bool { return d.findEquality(field) == nil })
	return d.list == nil && (isKeyBound || index.Unique && len(d.equalities) >= index.DeclaredCount)
}

// getSortColumns returns the columns that order the entries: all but the trailing summed field.
func getSortColumns(index *schema.Index) []schema.Column {
	if index.Sum != nil {
		return index.Columns[:len(index.Columns)-1]
	}
	return index.Columns
}

// isServedBy reports whether each matching document has one entry in each range that it belongs to,
// and whether the ranges have the order and the aggregates that are needed.
func (d *demand) isServedBy(index *schema.Index) bool {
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

// describeIndex returns the declaration of an index that would serve d, without its name.
func (d *demand) describeIndex() []byte {
	declaration := struct {
		Fields    []string `json:"fields"`
		Countable bool     `json:"countable,omitempty"`
		Sum       string   `json:"sum,omitempty"`
	}{Fields: []string{}, Countable: d.needsCounts}
	for _, c := range d.equalities {
		declaration.Fields = append(declaration.Fields, c.target.Name)
	}
	for _, field := range d.order {
		declaration.Fields = append(declaration.Fields, field.Name)
	}
	if d.sum != nil {
		declaration.Sum = d.sum.Name
	}
	text, _ := json.Marshal(declaration) // Strings and booleans always encode.
	return text
}
