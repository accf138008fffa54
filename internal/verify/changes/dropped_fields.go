package changes

import (
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// DroppedField is a field that a schema change has removed from every document of its collection.
//
// A SchemaChange record lists them as the key fields of its collection, and has no key. Released readers stop at an
// unknown kind and take any key for a document's, but they ignore the key fields of a record without a key.
type DroppedField struct {
	Collection string `json:"collection"`
	Field      string `json:"field"`
}

// NewSchemaRecord returns the SchemaChange record that lists dropped.
func NewSchemaRecord(dropped ...DroppedField) Record {
	collection := &schema.Collection{Name: schema.Tree}
	for _, field := range dropped {
		collection.PrimaryKey = append(collection.PrimaryKey, &schema.Field{Name: field.Collection + "." + field.Field, Type: schema.String})
	}
	return Record{Kind: SchemaChange, Collection: collection}
}

// ListDroppedFields returns the arguments of NewSchemaRecord, or nil for another kind of record.
func (r *Record) ListDroppedFields() (dropped []DroppedField) {
	if r.Kind != SchemaChange {
		return nil
	}
	for _, keyField := range r.Collection.PrimaryKey {
		collection, field, _ := strings.Cut(keyField.Name, ".")
		dropped = append(dropped, DroppedField{collection, field})
	}
	return dropped
}
