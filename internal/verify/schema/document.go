package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// bodyVersion is the first byte of a body. Each field that is not in the primary key follows, in
// declaration order: a uvarint that is 0 if the field is absent and otherwise 1 more than the length
// of the value, then the value. Trailing absent fields are omitted, so appending an optional field
// to a collection changes no body.
const bodyVersion = 1

// Document is an encoded document.
type Document struct {
	Collection string
	Key, Body  []byte
}

// AppendBody appends the body of the document whose values are indexed by Field.Number.
func (c *Collection) AppendBody(destination []byte, values []Value) []byte {
	destination = append(destination, bodyVersion)
	end := len(destination)
	for _, field := range c.Fields {
		switch value := values[field.Number]; {
		case field.BodyIndex < 0:
		case value == nil:
			destination = append(destination, 0)
		default:
			destination = append(binary.AppendUvarint(destination, uint64(len(value))+1), value...)
			end = len(destination)
		}
	}
	return destination[:end]
}

// ReadBodyValue returns the value of a field that is not in the primary key from a valid body.
func (f *Field) ReadBodyValue(body []byte) Value {
	for offset, remaining := 1, f.BodyIndex; offset < len(body); remaining-- {
		// A branch between headers of 1 and 2 bytes would be mispredicted for half of all texts.
		first, second := uint64(body[offset]), uint64(0x80)
		if offset+1 < len(body) {
			second = uint64(body[offset+1])
		}
		hasSecond := first >> 7
		header, size := first&0x7f|second<<7&-hasSecond, 1+int(hasSecond)
		if first&second >= 0x80 {
			header, size = binary.Uvarint(body[offset:])
		}
		start := offset + size
		if size <= 0 || header > uint64(len(body)-start)+1 || header == 0 && remaining == 0 {
			return nil
		}
		if offset = start + max(int(header)-1, 0); remaining == 0 {
			return body[start:offset:offset]
		}
	}
	return nil
}

// ReadValue returns the value of field in a valid document.
func (c *Collection) ReadValue(field *Field, key, body []byte) Value {
	if field.BodyIndex >= 0 {
		return field.ReadBodyValue(body)
	}
	return field.Type.DecodeComponent(c.ReadKeyComponent(field, key))
}

// ReadKeyComponent returns the component of a primary key field in a valid primary key.
func (c *Collection) ReadKeyComponent(field *Field, key []byte) []byte {
	if len(c.PrimaryKey) == 1 {
		return key
	}
	var component []byte
	for _, keyField := range c.PrimaryKey {
		if component, key = keyField.Type.CutComponent(key); keyField == field {
			break
		}
	}
	return component
}

// SplitKey decodes an untrusted primary key into one value for each field, nil for the fields of the
// body, and checks the key's values. It reuses the capacity of buffer. The values alias key.
func (c *Collection) SplitKey(buffer []Value, key []byte) ([]Value, error) {
	values := slices.Grow(buffer[:0], len(c.Fields))[:len(c.Fields)]
	clear(values)
	for _, field := range c.PrimaryKey {
		var component []byte
		component, key = field.Type.CutComponent(key)
		if values[field.Number] = field.Type.DecodeComponent(component); values[field.Number] == nil {
			return nil, c.newFieldError(field.Name, fmt.Errorf("key component %x is malformed", component))
		}
		if err := field.CheckValue(values[field.Number]); err != nil {
			return nil, c.newFieldError(field.Name, err)
		}
	}
	if len(key) > 0 {
		return nil, fmt.Errorf("%w: collection %q: primary key has %d trailing bytes", ErrInvalidDocument, c.Name, len(key))
	}
	return values, nil
}

// Split decodes an untrusted document into one value for each field, indexed by Field.Number. It
// accepts only the encoding that AppendKey and AppendBody produce. The values of the body are
// valid only if CheckValues accepts them. It reuses the capacity of buffer. The values alias the
// document.
func (c *Collection) Split(buffer []Value, key, body []byte) ([]Value, error) {
	values, err := c.SplitKey(buffer, key)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(body)
	if version := reader.ReadUint8(); version != bodyVersion {
		reader.Failf("body version is %d, expected %d", version, bodyVersion)
	}
	for _, field := range c.Fields {
		if field.BodyIndex < 0 || reader.Remaining() == 0 {
			continue
		}
		if header := reader.ReadCount("field header", MaxBodyBytes); header > 0 {
			values[field.Number] = reader.ReadBytes(header - 1)
		} else if reader.Remaining() == 0 {
			reader.Failf("body ends with absent field %q", field.Name)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: collection %q: %w", ErrInvalidDocument, c.Name, err)
	}
	return values, nil
}

// CheckValues checks that values, indexed by Field.Number, are a complete document within the limits.
func (c *Collection) CheckValues(values []Value) error { return c.checkValues(values, nil, nil) }

// CheckChangedValues is CheckValues, except that it does not parse a value that equals the one in storedValues, which
// is nil or a stored document. That stays valid, because a schema change can only relax a field.
func (c *Collection) CheckChangedValues(values, storedValues []Value) error {
	return c.checkValues(values, storedValues, nil)
}

// checkValues is CheckChangedValues, except that the field omissible, if not nil, may be absent.
func (c *Collection) checkValues(values, storedValues []Value, omissible *Field) error {
	byteCount := 1
	for _, field := range c.Fields {
		value := values[field.Number]
		if value == nil && field == omissible {
			continue
		}
		if len(value) == 0 || storedValues == nil || !bytes.Equal(value, storedValues[field.Number]) {
			if err := field.CheckValue(value); err != nil {
				return c.newFieldError(field.Name, err)
			}
		}
		if field.BodyIndex >= 0 && value != nil {
			byteCount += len(value)
		}
	}
	// Only a body within its headers' size of the limit needs to be encoded for an exact length.
	if byteCount+binary.MaxVarintLen32*len(c.Fields) > MaxBodyBytes {
		if length := len(c.AppendBody(nil, values)); length > MaxBodyBytes {
			return fmt.Errorf("%w: collection %q: body has %d bytes, expected at most %d", ErrInvalidDocument, c.Name, length, MaxBodyBytes)
		}
	}
	return nil
}

func (c *Collection) newFieldError(fieldName string, cause error) error {
	return fmt.Errorf("%w: collection %q: field %.64q: %w", ErrInvalidDocument, c.Name, fieldName, cause)
}
