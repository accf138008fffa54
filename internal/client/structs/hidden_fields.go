package structs

import (
	"fmt"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/query"
)

// MergeHiddenFields returns a copy of row with the fields of hidden, which is the value of its query.HiddenFieldsKey,
// in place of that key. Every writer of documents calls it.
//
// It refuses a row that still has the key of a hidden field. The value there is either the join's result or an edit,
// and a count or nil can be both. So storing it could change the field, and ignoring it could lose the edit.
func MergeHiddenFields[Value any](row, hidden map[string]Value) (map[string]Value, error) {
	fields := maps.Clone(row)
	delete(fields, query.HiddenFieldsKey)
	for _, name := range slices.Sorted(maps.Keys(hidden)) {
		if _, hasJoinKey := row[name]; hasJoinKey {
			return nil, fmt.Errorf("%.64q is the key of a join in this row; remove it, and edit the field in %s", name, query.HiddenFieldsKey)
		}
		fields[name] = hidden[name]
	}
	return fields, nil
}
