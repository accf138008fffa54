package schema

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"unicode/utf8"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Type is the type of a field.
type Type uint8

// The field types, with the content of their Value.
const (
	// String is UTF-8 text.
	String Type = iota
	// Int is a signed 64-bit integer, as written by AppendInt.
	Int
	// Timestamp is microseconds since the Unix epoch, as written by AppendInt.
	Timestamp
	// Bool is one byte, 0 or 1.
	Bool
	// JSON is an opaque JSON text. It cannot be indexed.
	JSON
	// StringArray is a sequence of strings, each written by codec.AppendPrefixed.
	StringArray
	typeCount
)

// String returns the type's name in a schema file.
func (t Type) String() string {
	return [typeCount]string{"string", "int", "timestamp", "bool", "json", "string_array"}[t]
}

// getWidth returns the length of each value of the type, or 0 if it varies.
func (t Type) getWidth() int { return [typeCount]int{Int: intBytes, Timestamp: intBytes, Bool: 1}[t] }

const (
	intBytes = 8
	signBit  = 1 << 63
)

// Value is the encoded value of a field. It is nil if the field is absent, so the empty string is
// empty and not nil. Values of one scalar type sort bytewise.
type Value []byte

// NewString returns the value of a string.
func NewString(text string) Value { return append(Value{}, text...) }

// AppendInt appends the value of an int or a timestamp: big-endian, with the sign bit flipped.
func AppendInt(destination []byte, number int64) Value {
	return binary.BigEndian.AppendUint64(destination, uint64(number)^signBit)
}

// Int returns the number in a valid int or timestamp value, or 0 if the value is absent.
func (v Value) Int() int64 {
	if len(v) != intBytes {
		return 0
	}
	return int64(binary.BigEndian.Uint64(v) ^ signBit)
}

// Bool returns the content of a bool value, or false if the value is absent.
func (v Value) Bool() bool { return len(v) == 1 && v[0] == 1 }

// Elements iterates over the strings of a valid string array value.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for reader := codec.NewReader(v); reader.Remaining() > 0; {
			if element := reader.ReadPrefixed("element", MaxBodyBytes); element == nil || !yield(element) {
				return
			}
		}
	}
}

// AppendCount appends the part of an embedded count: a uvarint, or nothing for 0.
func AppendCount(destination []byte, count uint64) []byte {
	if count == 0 {
		return destination
	}
	return binary.AppendUvarint(destination, count)
}

// DecodeCount returns the count in a part that AppendCount wrote.
func DecodeCount(part []byte) uint64 {
	count, _ := binary.Uvarint(part)
	return count
}

// CheckValue checks value against the field's type and limits.
func (f *Field) CheckValue(value Value) error {
	switch width := f.Type.getWidth(); {
	case value == nil && f.Optional:
		return nil
	case value == nil:
		return errors.New("a value is required")
	case width != 0 && len(value) != width:
		return fmt.Errorf("value has %d bytes, expected %d", len(value), width)
	}
	switch f.Type {
	case Int, Timestamp:
		if number := value.Int(); number < f.Min || number > f.Max {
			return fmt.Errorf("value is %d, expected %d to %d", number, f.Min, f.Max)
		}
	case Bool:
		if value[0] > 1 {
			return fmt.Errorf("value is byte %d, expected 0 or 1", value[0])
		}
	case StringArray:
		return f.checkArray(value)
	default:
		return f.checkText(value)
	}
	return nil
}

func (f *Field) checkText(text []byte) error {
	switch {
	case len(text) < f.MinBytes || len(text) > f.MaxBytes:
		return fmt.Errorf("value has %d bytes, expected %d to %d", len(text), f.MinBytes, f.MaxBytes)
	case !utf8.Valid(text):
		return errors.New("value is not valid UTF-8")
	case f.Type == JSON && (!json.Valid(text) || bytes.Equal(bytes.TrimSpace(text), []byte("null"))):
		return errors.New("value is not valid JSON, or is null")
	}
	return nil
}

func (f *Field) checkArray(value Value) error {
	reader := codec.NewReader(value)
	for index := 0; reader.Remaining() > 0; index++ {
		if index == f.MaxItems {
			return fmt.Errorf("array has more than %d elements", f.MaxItems)
		}
		if err := f.checkText(reader.ReadPrefixed("element", MaxBodyBytes)); err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
	}
	return reader.Err()
}
