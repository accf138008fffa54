package query_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestGetterAcceptsOnlyAFieldOfItsType(t *testing.T) {
	values := fields{
		"string": "text", "int": int64(7), "bool": true, "timestamp": time.Unix(5, 0).UTC(),
		"string_array": []string{"a", ""}, "json": json.RawMessage(`{"a":1.5}`),
	}
	getters := map[string]func(query.Row, string) any{
		"string":       func(row query.Row, name string) any { return row.GetString(name) },
		"int":          func(row query.Row, name string) any { return row.GetInt(name) },
		"bool":         func(row query.Row, name string) any { return row.GetBool(name) },
		"timestamp":    func(row query.Row, name string) any { return row.GetTime(name) },
		"string_array": func(row query.Row, name string) any { return row.GetStrings(name) },
		"json":         func(row query.Row, name string) any { return row.GetJSON(name) },
	}
	collection := schema.CollectionDefinition{Name: "items", PrimaryKey: []string{"string"}}
	for name := range values {
		collection.Fields = append(collection.Fields, schema.FieldDefinition{Name: name, Type: name, MaxBytes: map[string]int{"string": 8}[name]})
	}
	s := must(schema.Compile(schema.Definition{Version: 1, Collections: []schema.CollectionDefinition{collection}}))
	page := newFixture(t, s, []schema.Record{{Collection: "items", Fields: values}}).read(request{template: `{"collection":"items"}`}).Page()
	for getterType, getField := range getters {
		checkEqual(t, getterType, getField(page.At(0), getterType), values[getterType])
		for name := range values {
			// The second row does not exist, and the mistake must show without data too.
			for rowIndex := range 2 {
				message := recoverPanic(func() { getField(page.At(rowIndex), name) })
				if expected := fmt.Sprintf("has type %s, expected %s", name, getterType); strings.Contains(message, expected) != (name != getterType) {
					t.Errorf("the %s getter of the %s field of row %d panics with %s", getterType, name, rowIndex, message)
				}
			}
		}
	}
}

func recoverPanic(function func()) (message string) {
	defer func() { message = fmt.Sprint(recover()) }()
	function()
	return ""
}
