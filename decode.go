package proofjoin

import (
	"reflect"

	"github.com/proofjoin/proofjoin/internal/client/structs"
)

// DecodeRow copies a row into T, which is a struct or a pointer to one. It returns the zero T if the
// row does not exist.
//
// An exported field of the struct, or of one that it embeds, stands for the document's field whose
// name equals its own if case and underscores are ignored. A tag changes that:
//
//	Body    string  `proofjoin:"text"`       // another name
//	Topic   string  `proofjoin:",omitzero"`  // an operation omits the zero value
//	Author  *User   `proofjoin:",join"`      // a join of the query; an operation ignores it
//	Draft   bool    `proofjoin:"-"`          // ignored
//
// An absent field gives the zero value, so a pointer tells it from an empty one. An operation takes a nil
// or a zero time.Time in an optional field as absent, and Update refuses any other zero there. A json field is
// decoded by encoding/json, or kept in a json.RawMessage. A join is a slice of rows; a struct, a
// pointer or a bool for at most one row; or an integer for a count or a sum. A field of the struct
// that matches nothing or cannot hold its value is an error.
func DecodeRow[T any](row Row) (decoded T, err error) {
	if err := structs.DecodeRow(reflect.ValueOf(&decoded).Elem(), row); err != nil {
		return *new(T), err
	}
	return decoded, nil
}

// DecodeRows returns DecodeRow of each of rows.
func DecodeRows[T any](rows Rows) (decoded []T, err error) {
	if err := structs.DecodeRows(reflect.ValueOf(&decoded).Elem(), rows); err != nil {
		return nil, err
	}
	return decoded, nil
}
