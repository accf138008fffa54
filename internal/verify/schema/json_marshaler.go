package schema

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// marshalerChecker finds what encoding/json changes without an error. It skips the marshaler of a value that has it
// only on its pointer and is not addressable, because a map or an interface holds it, so a big.Int would be stored
// as {}. It also replaces invalid UTF-8, which can make two map keys equal.
type marshalerChecker struct {
	// visited holds containers, since a field that encoding/json treats as hidden can be part of a cycle.
	visited map[reflect.Value]bool
	// shouldCheckUTF8 is false if the encoding shows that nothing was replaced. The check calls each marshaler again.
	shouldCheckUTF8 bool
}

// checkMarshaled returns an error if text, which encoding/json has produced from value, has lost a part of it.
func checkMarshaled(value reflect.Value, text []byte) error {
	return marshalerChecker{map[reflect.Value]bool{}, mayHaveReplacement(text)}.checkValue(value)
}

// HasMarshaler reports whether valueType has a method by which encoding/json encodes it.
func HasMarshaler(valueType reflect.Type) bool {
	return valueType.Implements(reflect.TypeFor[json.Marshaler]()) || valueType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func (c marshalerChecker) checkValue(value reflect.Value) (err error) {
	if !value.IsValid() || c.visited[value] {
		return nil
	}
	if value.CanAddr() && HasMarshaler(reflect.PointerTo(value.Type())) {
		value = value.Addr()
	}
	if HasMarshaler(value.Type()) {
		if c.shouldCheckUTF8 {
			return checkMarshalerText(value)
		}
		return nil
	}
	if HasMarshaler(reflect.PointerTo(value.Type())) {
		return fmt.Errorf("value has a %[1]v inside a map or an interface, where encoding/json skips its marshaler; expected a *%[1]v", value.Type())
	}
	switch value.Kind() {
	case reflect.String:
		if c.shouldCheckUTF8 {
			return checkUTF8(value.String())
		}
	case reflect.Pointer:
		c.visited[value] = true
		return c.checkValue(value.Elem())
	case reflect.Interface:
		return c.checkValue(value.Elem())
	case reflect.Map:
		c.visited[value] = true
		for entries := value.MapRange(); err == nil && entries.Next(); {
			if err = c.checkValue(entries.Value()); err == nil && c.shouldCheckUTF8 {
				err = checkMapKey(entries.Key())
			}
		}
	case reflect.Slice, reflect.Array:
		c.visited[value] = true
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
