package schema

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Record is the generic form of a document. Fields holds values that Type.Encode accepts, or that
// Type.Decode returns. An absent field is omitted or nil.
type Record struct {
	Collection string
	Fields     map[string]any
}

// Encode validates and encodes a record. It may omit its collection's BlockTimeField.
func (s *Schema) Encode(record Record) (Document, error) {
	collection, err := s.FindCollection(record.Collection)
	if err != nil {
		return Document{}, fmt.Errorf("%w: %w", ErrInvalidDocument, err)
	}
	return collection.Encode(record.Fields)
}

// Decode returns the record of a document.
func (s *Schema) Decode(document Document) (Record, error) {
	collection, err := s.FindCollection(document.Collection)
	if err != nil {
		return Record{}, fmt.Errorf("%w: %w", ErrInvalidDocument, err)
	}
	fields, err := collection.Decode(document.Key, document.Body)
	return Record{collection.Name, fields}, err
}

// Encode validates and encodes a document. fields may omit BlockTimeField, which a block then sets.
func (c *Collection) Encode(fields map[string]any) (Document, error) {
	values, err := c.encodeValues(fields)
	if err == nil {
		c.SetImportedPeriodValues(values)
		err = c.checkValues(values, nil, c.BlockTimeField)
	}
	if err != nil {
		return Document{}, err
	}
	return Document{c.Name, c.AppendKey(nil, values), c.AppendBody(nil, values)}, nil
}

// EncodePartial is Encode for some of the fields of a document, which include its primary key. It also
// returns the optional fields that are in fields as absent values.
func (c *Collection) EncodePartial(fields map[string]any) (document Document, removed []*Field, err error) {
	values, err := c.encodeValues(fields)
	if err != nil {
		return Document{}, nil, err
	}
	for _, field := range c.Fields {
		if _, isNamed := fields[field.Name]; !isNamed && field.BodyIndex >= 0 {
			continue
		}
		if err := field.CheckValue(values[field.Number]); err != nil {
			return Document{}, nil, c.newFieldError(field.Name, err)
		}
		if values[field.Number] == nil {
			removed = append(removed, field)
		}
	}
	return Document{c.Name, c.AppendKey(nil, values), c.AppendBody(nil, values)}, removed, nil
}

// EncodeAddends encodes the primary key in fields, and each other field as an int that is added to the stored one. So
// min and max do not limit it.
func (c *Collection) EncodeAddends(fields map[string]any) (Document, error) {
	key, err := c.EncodeKey(fields)
	if err != nil {
		return Document{}, err
	}
	values, _ := c.encodeValues(fields) // EncodeKey has encoded them.
	for _, field := range c.VisibleFields {
		if _, isNamed := fields[field.Name]; isNamed && field.BodyIndex >= 0 {
			if err := c.CheckAddend(field, values[field.Number]); err != nil {
				return Document{}, err
			}
		}
	}
	return Document{c.Name, key, c.AppendBody(nil, values)}, nil
}

// CheckAddend checks that field is an int, and that addend is one.
func (c *Collection) CheckAddend(field *Field, addend Value) error {
	if field.Type != Int {
		return c.newFieldError(field.Name, fmt.Errorf("type is %v, expected int for an increment", field.Type))
	} else if len(addend) != Int.getWidth() {
		return c.newFieldError(field.Name, errors.New("expected an integer to add"))
	}
	return nil
}

// EncodeKey validates and encodes the primary key in fields, which may hold other fields too.
func (c *Collection) EncodeKey(fields map[string]any) ([]byte, error) {
	values, err := c.encodeValues(fields)
	if err != nil {
		return nil, err
	}
	for _, field := range c.PrimaryKey {
		if err := field.CheckValue(values[field.Number]); err != nil {
			return nil, c.newFieldError(field.Name, err)
		}
	}
	return c.AppendKey(nil, values), nil
}

func (c *Collection) encodeValues(fields map[string]any) ([]Value, error) {
	values, knownCount := make([]Value, len(c.Fields)), 0
	for _, field := range c.VisibleFields {
		input, found := fields[field.Name]
		if !found {
			continue
		}
		knownCount++
		var err error
		if values[field.Number], err = field.Type.Encode(input); err != nil {
			return nil, c.newFieldError(field.Name, err)
		}
	}
	if knownCount < len(fields) {
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			if _, err := c.FindField(name); err != nil {
				return nil, c.newFieldError(name, errors.New("the collection has no such field"))
			}
		}
	}
	return values, nil
}

// Decode returns the present fields of a document. The result does not alias key or body.
func (c *Collection) Decode(key, body []byte) (map[string]any, error) {
	values, err := c.Split(nil, key, body)
	if err != nil {
		return nil, err
	}
	fields := make(map[string]any, len(values))
	for _, field := range c.VisibleFields {
		if value := values[field.Number]; value != nil {
			fields[field.Name] = field.Type.Decode(value)
		}
	}
	return fields, nil
}
