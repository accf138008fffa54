package structs

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// RestoreHiddenFields returns row with the fields of its query.HiddenFieldsKey in place of the joins that hide them.
// It does not change row. Every writer of documents calls it, so that none stores a join's result in a field.
func RestoreHiddenFields(row map[string]any) (map[string]any, error) {
	input, hasHiddenFields := row[query.HiddenFieldsKey]
	if !hasHiddenFields {
		return row, nil
	}
	hidden, isObject := input.(map[string]any)
	if !isObject {
		return nil, fmt.Errorf("%s is %s, expected an object with the values of the hidden fields by name", query.HiddenFieldsKey, schema.DescribeInput(input))
	}
	fields := maps.Clone(row)
	delete(fields, query.HiddenFieldsKey)
	for _, name := range slices.Sorted(maps.Keys(hidden)) {
		if !mayBeJoinResult(row[name]) {
			return nil, fmt.Errorf("%.64q is the key of a join in this row and has a field's value, expected that value in %s", name, query.HiddenFieldsKey)
		}
		fields[name] = hidden[name]
	}
	return fields, nil
}

// mayBeJoinResult reports whether query.Row.Decode can give input to a join or its flag, directly or through JSON.
// Any other value under such a key is an edit of the app, which a write must not ignore.
func mayBeJoinResult(input any) bool {
	switch input := input.(type) {
	case uint64, float64, json.Number:
		return true
	case bool:
		return input
	case []any:
		return !slices.ContainsFunc(input, func(element any) bool { return !mayBeRow(element) })
	}
	return mayBeRow(input)
}

func mayBeRow(input any) bool {
	switch input.(type) {
	case nil, map[string]any, query.Row:
		return true
	}
	return false
}
