package query

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// ChangesResults reports whether fallback covers a query of which index is the first to do so, with another order or
// result type in query version 1. fallback belongs to a later version of index.Collection.
//
// Only rules version 3 calls it, to replay the schema changes in its logs, so its results must not change.
func ChangesResults(index, fallback *schema.Index) bool {
	fallback = rebindIndex(fallback, index.Collection)
	return slices.ContainsFunc(listDemands(index), func(d *demand) bool {
		return d.isCoveredBy(fallback) && slices.IndexFunc(index.Collection.Indexes, d.isCoveredBy) == index.Number &&
			(d.matchesOneIn(index) != d.matchesOneIn(fallback) || !slices.Equal(d.listSortFields(index), d.listSortFields(fallback)))
	})
}

// listDemands returns each division of a prefix of index's columns into equalities and an order, with and without
// a range, the op "absent" and an offset.
func listDemands(index *schema.Index) (demands []*demand) {
	columns := getSortColumns(index)
	for _, usesAbsent := range []bool{false, true} {
		var equalities []*condition
		var fields []*schema.Field
		for _, column := range columns {
			equality := &condition{target: column.Field, op: Equal}
			if usesAbsent && column.Nullable {
				equality.op = Absent
			}
			equalities, fields = append(equalities, equality), append(fields, column.Field)
		}
		for end := range len(columns) + 1 {
			for start := range end + 1 {
				for _, needsCounts := range []bool{false, true} {
					d := demand{collection: index.Collection, equalities: equalities[:start], order: fields[start:end], needsCounts: needsCounts}
					if demands = append(demands, new(d)); start < end {
						d.bounds = []*condition{{target: fields[start]}}
						demands = append(demands, &d)
					}
				}
			}
		}
	}
	return demands
}

// rebindIndex returns a copy of index with the fields of collection that have the same names, because a demand compares pointers.
func rebindIndex(index *schema.Index, collection *schema.Collection) *schema.Index {
	rebound := *index
	rebound.Collection, rebound.Columns = collection, slices.Clone(index.Columns)
	for position, column := range index.Columns {
		if same, err := collection.FindColumn(column.Field.Name); err == nil {
			rebound.Columns[position].Field = same.Field
		}
	}
	return &rebound
}

// listSortFields returns the fields that determine the order of d's rows in index.
func (d *demand) listSortFields(index *schema.Index) (fields []*schema.Field) {
	isUnbound := func(field *schema.Field) bool { return d.findEquality(field) == nil && !slices.Contains(fields, field) }
	for _, column := range getSortColumns(index)[len(d.equalities):] {
		if !d.matchesOneIn(index) && slices.ContainsFunc(index.Collection.PrimaryKey, isUnbound) {
			fields = append(fields, column.Field)
		}
	}
	return fields
}
