// Package structs converts between an app's structs and the fields and joins of documents.
package structs

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// member is an exported field of a struct, or of a struct that it embeds.
type member struct {
	reflect.StructField
	// name is that of the tag, or empty.
	name                  string
	isJoin, isZeroOmitted bool
}

// matches reports whether m stands for the field or join with this name.
func (m *member) matches(name string) bool {
	if m.name != "" {
		return m.name == name
	}
	return strings.EqualFold(m.Name, name) || strings.EqualFold(m.Name, strings.ReplaceAll(name, "_", ""))
}

// findField returns the one field of collection that m stands for. That is a dropped one only if no other matches.
func (m *member) findField(collection *schema.Collection) (found *schema.Field, err error) {
	if found, err = m.findMatch(collection.VisibleFields); found == nil && err == nil {
		found, err = m.findMatch(collection.DroppedFields)
	}
	if found == nil && err == nil {
		err = fmt.Errorf(`collection %q has no such field; expected a proofjoin tag with a field's name, the option "join", or "-"`, collection.Name)
	}
	return found, err
}

// findMatch returns nil if m matches none of fields.
func (m *member) findMatch(fields []*schema.Field) (found *schema.Field, err error) {
	for _, field := range fields {
		if !m.matches(field.Name) {
			continue
		}
		if found != nil {
			return nil, fmt.Errorf("it matches the fields %q and %q, expected a proofjoin tag that names one", found.Name, field.Name)
		}
		found = field
	}
	return found, nil
}

func (m *member) wrapError(structType reflect.Type, err error) error {
	return fmt.Errorf("field %s of %v: %w", m.Name, structType, err)
}

// membersByType maps a reflect.Type to its []member.
var membersByType sync.Map

func listMembers(structType reflect.Type) ([]member, error) {
	if cached, found := membersByType.Load(structType); found {
		return cached.([]member), nil
	}
	members, err := appendMembers(nil, structType, nil)
	if err == nil {
		membersByType.Store(structType, members)
	}
	return members, err
}

// appendMembers appends the members of structType, which is embedded at the index path prefix.
func appendMembers(members []member, structType reflect.Type, prefix []int) (_ []member, err error) {
	for field := range structType.Fields() {
		tag := field.Tag.Get("proofjoin")
		m := member{StructField: field}
		m.Index = slices.Concat(prefix, field.Index)
		name, option, _ := strings.Cut(tag, ",")
		m.name, m.isJoin, m.isZeroOmitted = name, option == "join", option == "omitzero"
		switch {
		case tag == "-":
		case field.Anonymous && tag == "" && field.Type.Kind() == reflect.Struct && !isOpaqueValue(field.Type):
			if members, err = appendMembers(members, field.Type, m.Index); err != nil {
				return nil, err
			}
		case option != "" && !m.isJoin && !m.isZeroOmitted:
			return nil, m.wrapError(structType, fmt.Errorf(`the tag's option is %q, expected "join" or "omitzero"`, option))
		case field.IsExported():
			members = append(members, m)
		case tag != "":
			return nil, m.wrapError(structType, errors.New("it has a proofjoin tag, expected an exported name"))
		case field.Anonymous && field.Type.Kind() == reflect.Pointer && hasExportedField(field.Type.Elem()):
			return nil, m.wrapError(structType, errors.New(`it is an embedded pointer, expected an embedded struct or the proofjoin tag "-"`))
		}
	}
	return members, nil
}

func hasExportedField(goType reflect.Type) bool {
	return goType.Kind() == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(goType), reflect.StructField.IsExported)
}

// isOpaqueValue reports whether structType is one value, as time.Time is, and not a group of fields.
func isOpaqueValue(structType reflect.Type) bool {
	return !hasExportedField(structType) && schema.HasMarshaler(reflect.PointerTo(structType))
}

// replaceNilArrays returns fields, or a copy in which the nil slice of each optional string array is absent.
func replaceNilArrays(collection *schema.Collection, fields map[string]any) map[string]any {
	for _, field := range collection.Fields {
		if field.Type != schema.StringArray || !field.Optional {
			continue
		}
		if value := reflect.ValueOf(fields[field.Name]); value.Kind() == reflect.Slice && value.IsNil() {
			fields = maps.Clone(fields)
			fields[field.Name] = nil
		}
	}
	return fields
}

func getMapFields(collection *schema.Collection, row map[string]any) (map[string]any, error) {
	input, hasHiddenFields := row[query.HiddenFieldsKey]
	if !hasHiddenFields {
		return replaceNilArrays(collection, row), nil
	}
	hidden, isObject := input.(map[string]any)
	if !isObject {
		return nil, fmt.Errorf("%s is %s, expected an object with the values of the hidden fields by name", query.HiddenFieldsKey, schema.DescribeInput(input))
	}
	fields, err := MergeHiddenFields(row, hidden)
	return replaceNilArrays(collection, fields), err
}

// GetFields returns the fields of document by name. document is nil, a map with string keys, a struct, or a
// pointer to a struct. If isUpdate, it refuses a struct with a zero that DecodeRow also gives for an absent field.
func GetFields(collection *schema.Collection, document any, isUpdate bool) (map[string]any, error) {
	if fields, isMap := document.(map[string]any); isMap || document == nil {
		return getMapFields(collection, fields)
	}
	value, fields := reflect.Indirect(reflect.ValueOf(document)), map[string]any{}
	if value.Kind() == reflect.Map && value.Type().Key().Kind() == reflect.String {
		for key, element := range value.Seq2() {
			fields[key.String()] = element.Interface()
		}
		return getMapFields(collection, fields)
	}
	if value.Kind() != reflect.Struct {
		return nil, fmt.Errorf("the document is %s, expected Fields, a struct or a pointer to one", schema.DescribeInput(document))
	}
	members, err := listMembers(value.Type())
	if err != nil {
		return nil, err
	}
	for _, m := range members {
		if m.isJoin {
			continue
		}
		field, err := m.findField(collection)
		if err != nil {
			return nil, m.wrapError(value.Type(), err)
		}
		switch element := value.FieldByIndex(m.Index); {
		case fields[field.Name] != nil:
			return nil, m.wrapError(value.Type(), fmt.Errorf("an earlier one also sets %q", field.Name))
		case !isZero(element):
			fields[field.Name] = element.Interface()
		case m.isZeroOmitted:
		case field.Optional && isZeroAbsent(element.Type()):
			fields[field.Name] = nil
		case field.Optional && isUpdate:
			return nil, m.wrapError(value.Type(), fmt.Errorf(`it is zero, which can mean that the optional field %q is absent or that it has that value; `+
				`expected a pointer, or the tag option "omitzero", with which a zero keeps the stored value`, field.Name))
		default:
			fields[field.Name] = element.Interface()
		}
	}
	return fields, nil
}

// storedZeroLocation tells a zero time that DecodeRow has read from an absent one. The SDK of 39b53940 stores it for an unset field.
var storedZeroLocation = time.FixedZone("UTC", 0)

// isZero also holds for the zero time in any location but storedZeroLocation.
func isZero(value reflect.Value) bool {
	if value.Type() != reflect.TypeFor[time.Time]() {
		return value.IsZero()
	}
	instant := value.Interface().(time.Time)
	return instant.IsZero() && instant.Location() != storedZeroLocation
}

// isZeroAbsent reports whether Go programs use the zero of goType only for "no value".
func isZeroAbsent(goType reflect.Type) bool {
	switch goType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface:
		return true
	default:
		return goType == reflect.TypeFor[time.Time]()
	}
}
