package schema

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// marshalerChecker finds the values whose marshaler encoding/json skips: those that have it only on their pointer and
// are not addressable, because a map or an interface holds them. A big.Int would be stored as {}. The keys are the
// containers that have been visited, since a field that encoding/json treats as hidden can be part of a cycle.
type marshalerChecker map[reflect.Value]bool

// HasMarshaler reports whether valueType has a method by which encoding/json encodes it.
func HasMarshaler(valueType reflect.Type) bool {
	return valueType.Implements(reflect.TypeFor[json.Marshaler]()) || valueType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func (c marshalerChecker) checkValue(value reflect.Value) (err error) {
	if !value.IsValid() || HasMarshaler(value.Type()) || c[value] {
		return nil
	}
	if HasMarshaler(reflect.PointerTo(value.Type())) {
		if value.CanAddr() {
			return nil
		}
		return fmt.Errorf("value has a %[1]v inside a map or an interface, where encoding/json skips its marshaler; expected a *%[1]v", value.Type())
	}
	switch value.Kind() {
	case reflect.Pointer:
		c[value] = true
		return c.checkValue(value.Elem())
	case reflect.Interface:
		return c.checkValue(value.Elem())
	case reflect.Map:
		c[value] = true
		for entries := value.MapRange(); err == nil && entries.Next(); {
			err = c.checkValue(entries.Value())
		}
	case reflect.Slice, reflect.Array:
		c[value] = true
		for index := 0; err == nil && index < value.Len(); index++ {
			err = c.checkValue(value.Index(index))
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if err == nil && isFieldEncoded(field, member) {
				err = c.checkValue(member)
			}
		}
	}
	return err
}

// isFieldEncoded reports whether encoding/json encodes field, which has value, unless another field hides its name.
func isFieldEncoded(field reflect.StructField, value reflect.Value) bool {
	tag := field.Tag.Get("json")
	options := strings.Split(tag, ",")[1:]
	omitsZero := slices.Contains(options, "omitzero") || slices.Contains(options, "omitempty") && value.Kind() != reflect.Struct && value.Kind() != reflect.Array
	isVisible := field.IsExported() || field.Anonymous && reflect.Indirect(value).Kind() == reflect.Struct
	return isVisible && tag != "-" && (!omitsZero || !value.IsZero())
}
