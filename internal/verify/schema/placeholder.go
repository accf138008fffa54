package schema

import (
	"slices"
	"strconv"
	"strings"
)

// A dropped field stays in its collection as a placeholder, so that no other value moves within a body, and so that
// an installed app that reads it by name finds it absent.

const dropMarkerPrefix = "Dropped__"

// IsDropMarker reports whether role may be a result of GetDropMarker.
func IsDropMarker(role string) bool { return strings.HasPrefix(role, dropMarkerPrefix) }

// GetDropMarker returns the role by which a public schema marks the field with this Number as dropped. The first
// release's clients refuse an unknown key such as "dropped", but ignore roles.
func GetDropMarker(number int) string { return dropMarkerPrefix + strconv.Itoa(number) }

func isDropped(collection *CollectionDefinition, number int) bool {
	field := collection.Fields[number]
	return field.Dropped || field.Optional && slices.Contains(collection.Write.Roles, GetDropMarker(number))
}

// FindStoredField is FindField, except that it also finds a dropped field.
func (c *Collection) FindStoredField(name string) (*Field, error) {
	return findByName("field", name, c.Fields, func(f *Field) string { return f.Name })
}

// HasDroppedValue reports whether values, indexed by Field.Number, has one for a dropped field.
func (c *Collection) HasDroppedValue(values []Value) bool {
	return slices.ContainsFunc(c.DroppedFields, func(field *Field) bool { return values[field.Number] != nil })
}
