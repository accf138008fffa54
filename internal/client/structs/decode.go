package structs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// DecodeRow sets destination, which is a zero struct or a nil pointer to one. It stays so if row does not exist.
func DecodeRow(destination reflect.Value, row query.Row) error {
	if destination.Kind() == reflect.Pointer {
		element := reflect.New(destination.Type().Elem())
		if row.Exists() {
			destination.Set(element)
		}
		destination = element.Elem()
	}
	if destination.Kind() != reflect.Struct {
		return fmt.Errorf("its type is %v, expected a struct for a row", destination.Type())
	}
	members, err := listMembers(destination.Type())
	for index := 0; err == nil && row.Exists() && index < len(members); index++ {
		m := &members[index]
		if m.isJoin {
			err = decodeJoin(destination.FieldByIndex(m.Index), m, row)
		} else {
			err = decodeField(destination.FieldByIndex(m.Index), m, row)
		}
		if err != nil {
			err = m.wrapError(destination.Type(), err)
		}
	}
	return err
}

// DecodeRows sets the nil slice destination to the result of DecodeRow for each of rows.
func DecodeRows(destination reflect.Value, rows query.Rows) error {
	if rows.IsAggregate() {
		return fmt.Errorf("its type is %v, expected an integer for a count or a sum", destination.Type())
	}
	destination.Set(reflect.MakeSlice(destination.Type(), rows.Len(), rows.Len()))
	for index := range rows.Len() {
		if err := DecodeRow(destination.Index(index), rows.At(index)); err != nil {
			return err
		}
	}
	return nil
}

func decodeJoin(destination reflect.Value, m *member, row query.Row) error {
	for name := range row.JoinNames() {
		if !m.matches(name) {
			continue
		}
		switch rows := row.GetJoin(name); {
		case rows.HasSum():
			return setInteger(destination, rows.Sum())
		case rows.IsAggregate():
			return setInteger(destination, int64(rows.Count()))
		case destination.Kind() == reflect.Slice:
			return DecodeRows(destination, rows)
		case rows.Len() > 1:
			return fmt.Errorf("the join has %d rows, expected a slice for more than one", rows.Len())
		case destination.Kind() == reflect.Bool:
			destination.SetBool(rows.At(0).Exists())
			return nil
		default:
			return DecodeRow(destination, rows.At(0))
		}
	}
	return fmt.Errorf("the query has no such join of collection %q", row.Collection().Name)
}

func decodeField(destination reflect.Value, m *member, row query.Row) error {
	field, err := m.findField(row.Collection())
	if err != nil {
		return err
	}
	value := row.GetValue(field.Name)
	if destination.Kind() == reflect.Pointer {
		element := reflect.New(destination.Type().Elem())
		if value != nil {
			destination.Set(element)
		}
		destination = element.Elem()
	}
	if !canHold(destination.Type(), field.Type) {
		return fmt.Errorf("its type is %v, which cannot hold the %v field %q", destination.Type(), field.Type, field.Name)
	}
	switch {
	case value == nil:
	case field.Type == schema.Timestamp && field.Optional && time.UnixMicro(value.Int()).IsZero():
		destination.Set(reflect.ValueOf(time.Time{}.In(storedZeroLocation)))
	case destination.Type() == reflect.TypeFor[json.RawMessage](), field.Type == schema.Timestamp:
		destination.Set(reflect.ValueOf(field.Type.Decode(value)))
	case field.Type == schema.JSON:
		// A float64 would round the large integers in a value of type any.
		decoder := json.NewDecoder(bytes.NewReader(value))
		decoder.UseNumber()
		return decoder.Decode(destination.Addr().Interface())
	case field.Type == schema.Int:
		return setInteger(destination, value.Int())
	case field.Type == schema.Bool:
		destination.SetBool(value.Bool())
	case field.Type == schema.String:
		destination.SetString(string(value))
	default:
		destination.Set(reflect.MakeSlice(destination.Type(), 0, 0))
		for element := range value.Elements() {
			destination.Set(reflect.Append(destination, reflect.ValueOf(string(element)).Convert(destination.Type().Elem())))
		}
	}
	return nil
}

func canHold(goType reflect.Type, fieldType schema.Type) bool {
	switch fieldType {
	case schema.String:
		return goType.Kind() == reflect.String
	case schema.Int:
		return reflect.Zero(goType).CanInt() || reflect.Zero(goType).CanUint()
	case schema.Timestamp:
		return goType == reflect.TypeFor[time.Time]()
	case schema.Bool:
		return goType.Kind() == reflect.Bool
	case schema.StringArray:
		return goType.Kind() == reflect.Slice && goType.Elem().Kind() == reflect.String
	}
	return true
}

func setInteger(destination reflect.Value, number int64) error {
	switch {
	case destination.CanInt() && !destination.OverflowInt(number):
		destination.SetInt(number)
	case destination.CanUint() && number >= 0 && !destination.OverflowUint(uint64(number)):
		destination.SetUint(uint64(number))
	default:
		return fmt.Errorf("its type is %v, which cannot hold the integer %d", destination.Type(), number)
	}
	return nil
}
