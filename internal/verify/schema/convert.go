package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The first and last microsecond of the years 1 to 9999, which RFC 3339 can express.
const (
	minTimestamp = -62135596800_000000
	maxTimestamp = 253402300799_999999
)

// Encode converts a Go value, or a value from encoding/json, to this type. nil becomes the absent
// value. An int or a bool may be given as a string, and a timestamp as an RFC 3339 string or as a
// time.Time, which is truncated to microseconds. A json.RawMessage keeps its exact text. A pointer stands
// for its target, and a named type for its underlying one. It does not check a field's limits.
func (t Type) Encode(input any) (Value, error) {
	if input = t.simplifyInput(input); input == nil {
		return nil, nil
	}
	text, isString := input.(string)
	switch t {
	case String:
		if isString {
			return NewString(text), nil
		}
	case Int:
		if number, ok := convertInt(input); ok {
			return AppendInt(nil, number), nil
		}
	case Timestamp:
		if isString {
			return parseTimestamp(text)
		}
		if instant, ok := input.(time.Time); ok && instant.UTC().Year() >= 1 && instant.UTC().Year() <= 9999 {
			return AppendInt(nil, instant.UnixMicro()), nil
		}
	case Bool:
		if flag, ok := input.(bool); ok || text == "true" || text == "false" {
			if flag || text == "true" {
				return Value{1}, nil
			}
			return Value{0}, nil
		}
	case JSON:
		return encodeJSON(input)
	case StringArray:
		if value, ok := convertStrings(input); ok {
			return value, nil
		}
	}
	return nil, fmt.Errorf("value is %s, expected %v", DescribeInput(input), t)
}

// simplifyInput follows a pointer, and converts a named string or bool to its underlying type. It leaves
// that to encoding/json for a JSON field, whose value may have its own marshaler.
func (t Type) simplifyInput(input any) any {
	_, isRawPointer := input.(*json.RawMessage)
	if _, isString := input.(string); isString || t == JSON && !isRawPointer {
		return input
	}
	switch value := reflect.Indirect(reflect.ValueOf(input)); {
	case !value.IsValid():
		return nil
	case value.Kind() == reflect.String && value.Type() != reflect.TypeFor[json.Number]():
		return value.String()
	case value.Kind() == reflect.Bool:
		return value.Bool()
	default:
		return value.Interface()
	}
}

// DescribeInput returns the type and the start of input for an error message. A value from
// encoding/json has the name of its JSON type.
func DescribeInput(input any) string {
	switch input := input.(type) {
	case json.Number:
		return fmt.Sprintf("the number %.64s", input)
	case map[string]any:
		return "an object"
	case []any:
		return fmt.Sprintf("the array %.64q", fmt.Sprint(input))
	}
	return fmt.Sprintf("the %T %.64q", input, fmt.Sprint(input))
}

// Decode returns a copy of a valid value as a string, an int64, a time.Time in UTC, a bool, a
// json.RawMessage or a []string, or nil if it is absent.
func (t Type) Decode(value Value) any {
	if value == nil {
		return nil
	}
	switch t {
	case Int:
		return value.Int()
	case Timestamp:
		return time.UnixMicro(value.Int()).UTC()
	case Bool:
		return value.Bool()
	case JSON:
		return json.RawMessage(bytes.Clone(value))
	case StringArray:
		elements := []string{}
		for element := range value.Elements() {
			elements = append(elements, string(element))
		}
		return elements
	default:
		return string(value)
	}
}

// decimalPattern matches a JSON number that is small enough to evaluate exactly.
var decimalPattern = regexp.MustCompile(`^-?[0-9]{1,32}(\.[0-9]{1,32})?([eE][-+]?[0-9]{1,2})?$`)

func convertInt(input any) (int64, bool) {
	// maxExactFloat is the largest float64 that no other integer rounds to.
	const maxExactFloat = 1<<53 - 1
	switch value := reflect.ValueOf(input); {
	case value.CanInt():
		return value.Int(), true
	case value.CanUint():
		return int64(value.Uint()), value.Uint() <= math.MaxInt64
	case value.CanFloat():
		return int64(value.Float()), value.Float() == math.Trunc(value.Float()) && math.Abs(value.Float()) <= maxExactFloat
	case value.Kind() != reflect.String:
		return 0, false
	default:
		if number, err := strconv.ParseInt(value.String(), 10, 64); err == nil || !decimalPattern.MatchString(value.String()) {
			return number, err == nil
		}
		number, _ := new(big.Rat).SetString(value.String())
		return number.Num().Int64(), number.IsInt() && number.Num().IsInt64()
	}
}

func convertStrings(input any) (Value, bool) {
	list, value := reflect.ValueOf(input), Value{}
	if list.Kind() != reflect.Slice {
		return nil, false
	}
	for index := range list.Len() {
		text, isString := String.simplifyInput(list.Index(index).Interface()).(string)
		if !isString {
			return nil, false
		}
		value = codec.AppendPrefixed(value, text)
	}
	return value, true
}

func encodeJSON(input any) (Value, error) {
	if text, isRaw := input.(json.RawMessage); isRaw && json.Valid(text) && string(bytes.TrimSpace(text)) != "null" {
		return Value(bytes.Clone(text)), nil
	}
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	// encoding/json calls a marshaler with a pointer receiver only for an addressable value.
	pointer := reflect.New(reflect.TypeOf(input))
	pointer.Elem().Set(reflect.ValueOf(input))
	if err := encoder.Encode(pointer.Interface()); err != nil || buffer.String() == "null\n" {
		return nil, err
	}
	if err := checkMarshaled(pointer, buffer.Bytes()); err != nil {
		return nil, err
	}
	return bytes.TrimSpace(buffer.Bytes()), nil
}

// invalidOffsetPattern matches the UTC offsets with hour 24 or minute 60, which time.Parse accepts and RFC 3339 does not.
var invalidOffsetPattern = regexp.MustCompile(`[-+](24(:?\d\d)?|\d\d:?60)$`)

// parseTimestamp accepts RFC 3339 in either case, with a space in place of the T, and with an
// offset of the form +hhmm or +hh. A time without an offset is ambiguous, and is rejected.
func parseTimestamp(text string) (Value, error) {
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		instant, err := time.Parse(layout, normalized)
		if err == nil && instant.Nanosecond()%int(time.Microsecond) != 0 {
			return nil, fmt.Errorf("timestamp %.64q is more precise than a microsecond", text)
		}
		if err == nil && instant.Location() != time.UTC && invalidOffsetPattern.MatchString(text) {
			return nil, fmt.Errorf("timestamp %.64q has an invalid UTC offset, expected at most 23 hours and 59 minutes", text)
		}
		if err == nil {
			return Timestamp.Encode(instant)
		}
	}
	return nil, fmt.Errorf("value is %.64q, expected an RFC 3339 timestamp with a UTC offset, such as 2024-03-04T15:05:50Z", text)
}
