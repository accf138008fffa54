package schema

import (
	"slices"
	"strconv"
	"strings"
)

// placeholderPrefix starts the name of an optional field that only keeps the position of a dropped one, so
// that no other value moves within a body. A name marks it, because older clients refuse an unknown key.
const placeholderPrefix = "Dropped__"

// GetPlaceholderName returns the name that the field with this Number gets when it is dropped.
func GetPlaceholderName(number int) string { return placeholderPrefix + strconv.Itoa(number) }

func isPlaceholder(definition FieldDefinition) bool {
	return definition.Optional && strings.HasPrefix(definition.Name, placeholderPrefix)
}

// HasDroppedValue reports whether values, indexed by Field.Number, has one for a dropped field.
func (c *Collection) HasDroppedValue(values []Value) bool {
	return slices.ContainsFunc(c.DroppedFields, func(field *Field) bool { return values[field.Number] != nil })
}
