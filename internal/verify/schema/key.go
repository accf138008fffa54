package schema

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	stringTerminator = 0x00
	stringEscape     = 0x01
)

// AppendComponent appends a present value of this type, or one element of a string array, as a key
// component. Components sort like their values, and none is a prefix of another.
func (t Type) AppendComponent(destination []byte, value Value) []byte {
	if t.getWidth() != 0 {
		return append(destination, value...)
	}
	return append(AppendStringPrefix(destination, value), stringTerminator)
}

// AppendStringPrefix appends the bytes with which the component of each string that starts with
// prefix starts.
func AppendStringPrefix(destination, prefix []byte) []byte {
	if !mayNeedEscape(prefix) {
		return append(destination, prefix...)
	}
	start := 0
	for index, character := range prefix {
		if character <= stringEscape {
			destination = append(append(destination, prefix[start:index]...), stringEscape, character+1)
			start = index + 1
		}
	}
	return append(destination, prefix[start:]...)
}

// mayNeedEscape tests 4 to 16 bytes at once for one that is at most stringEscape. For another
// length, it returns true.
func mayNeedEscape(text []byte) bool {
	const eachByte = 0x0101010101010101
	var first, last uint64
	switch length := len(text); {
	case length < 4 || length > 16:
		return true
	case length <= 8:
		first = uint64(binary.LittleEndian.Uint32(text))<<32 | uint64(binary.LittleEndian.Uint32(text[length-4:]))
		last = first
	default:
		first, last = binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[length-8:])
	}
	const limits = (stringEscape + 1) * eachByte
	return ((first-limits)&^first|(last-limits)&^last)&(0x80*eachByte) != 0
}

// CutComponent splits key after its first component, which is nil if key is truncated.
func (t Type) CutComponent(key []byte) (component, rest []byte) {
	length := t.getWidth()
	if length == 0 {
		length = bytes.IndexByte(key, stringTerminator) + 1
	}
	if length == 0 || length > len(key) {
		return nil, nil
	}
	return key[:length:length], key[length:]
}

// DecodeComponent returns the value of a component from CutComponent, or nil if it is malformed.
// The value aliases component unless it has an escaped byte.
func (t Type) DecodeComponent(component []byte) Value {
	if t == Bool && component != nil && component[0] > 1 {
		return nil
	}
	if t.getWidth() != 0 || component == nil {
		return component
	}
	text := component[: len(component)-1 : len(component)-1]
	if bytes.IndexByte(text, stringEscape) < 0 {
		return text
	}
	value := make(Value, 0, len(text))
	for index := 0; index < len(text); index++ {
		character := text[index]
		if character == stringEscape {
			if index++; index == len(text) || text[index] > stringEscape+1 {
				return nil
			}
			character = text[index] - 1
		}
		value = append(value, character)
	}
	return value
}

// AppendComponent appends value as this column's component. Only a Nullable column takes nil.
func (c Column) AppendComponent(destination []byte, value Value) []byte {
	if c.Nullable {
		if value == nil {
			return append(destination, 0)
		}
		destination = append(destination, 1)
	}
	return c.Field.Type.AppendComponent(destination, value)
}

// Skip returns key without its first component, which belongs to this column.
func (c Column) Skip(key []byte) []byte {
	if c.Nullable && len(key) > 0 {
		if key[0] == 0 {
			return key[1:]
		}
		key = key[1:]
	}
	_, rest := c.Field.Type.CutComponent(key)
	return rest
}

// AppendKey appends the primary key of the document whose values are indexed by Field.Number.
func (c *Collection) AppendKey(destination []byte, values []Value) []byte {
	for _, field := range c.PrimaryKey {
		destination = field.Type.AppendComponent(destination, values[field.Number])
	}
	return destination
}

// AppendKeys appends the keys that a valid document has in this index to keys, and their bytes to
// buffer. There is one, none for a document that a sparse index omits, or one for each distinct
// element of an indexed array. values is indexed by Field.Number. parts holds the parts of the
// document's entry, of which only the embedded counts are read; missing parts count as empty.
func (i *Index) AppendKeys(keys [][]byte, buffer []byte, values []Value, parts [][]byte) ([][]byte, []byte) {
	var array *Field
	for _, column := range i.Columns {
		if column.Count == nil && !column.Nullable && values[column.Field.Number] == nil {
			return keys, buffer
		}
		if column.Field.Type == StringArray {
			array = column.Field
		}
	}
	if array == nil {
		start := len(buffer)
		buffer = i.appendKey(buffer, values, parts, nil)
		return append(keys, slices.Clip(buffer[start:])), buffer
	}
	// The keys sort like their elements, so no key is built for a repeated element.
	firstKey := len(keys)
	for element := range values[array.Number].Elements() {
		keys = append(keys, element)
	}
	slices.SortFunc(keys[firstKey:], bytes.Compare)
	elements := slices.CompactFunc(keys[firstKey:], bytes.Equal)
	for position, element := range elements {
		start := len(buffer)
		buffer = i.appendKey(buffer, values, parts, element)
		keys[firstKey+position] = slices.Clip(buffer[start:])
	}
	return keys[:firstKey+len(elements)], buffer
}

func (i *Index) appendKey(destination []byte, values []Value, parts [][]byte, element Value) []byte {
	for _, column := range i.Columns {
		switch {
		case column.Count != nil && column.Count.Part < len(parts):
			destination = AppendInt(destination, int64(DecodeCount(parts[column.Count.Part])))
		case column.Count != nil:
			destination = AppendInt(destination, 0)
		case column.Field.Type == StringArray:
			destination = column.AppendComponent(destination, element)
		default:
			destination = column.AppendComponent(destination, values[column.Field.Number])
		}
	}
	return destination
}

// SkipColumns returns what follows the first columnCount components of a key of this index.
func (i *Index) SkipColumns(key []byte, columnCount int) []byte {
	for _, column := range i.Columns[:columnCount] {
		key = column.Skip(key)
	}
	return key
}

// GetDeclaredPrefix returns the declared components of a key of this index.
func (i *Index) GetDeclaredPrefix(key []byte) []byte {
	return key[:len(key)-len(i.SkipColumns(key, i.DeclaredCount))]
}

// AppendPrimaryKey appends the primary key of the document that has this key in the index.
func (i *Index) AppendPrimaryKey(destination, key []byte) []byte {
	for _, field := range i.Collection.PrimaryKey {
		rest := key
		for _, column := range i.Columns {
			if column.Field == field {
				break
			}
			rest = column.Skip(rest)
		}
		component, _ := field.Type.CutComponent(rest)
		destination = append(destination, component...)
	}
	return destination
}

// AppendReverseKey appends the key that orders a referrer among the referrers of targetKey: that
// key, the referrer's value of Collection.PinOrder, and its primary key fields other than those two.
// values is the referrer's, indexed by Field.Number.
func (p *Pin) AppendReverseKey(destination, targetKey []byte, values []Value) []byte {
	destination = append(destination, targetKey...)
	for _, column := range p.reverseColumns[1:] {
		destination = column.AppendComponent(destination, values[column.Field.Number])
	}
	return destination
}

// AppendReferrerKey appends the primary key of the referrer in a key from AppendReverseKey.
func (p *Pin) AppendReferrerKey(destination, reverseKey []byte) []byte {
	index := Index{Collection: p.Collection, Columns: p.reverseColumns}
	return index.AppendPrimaryKey(destination, reverseKey)
}
