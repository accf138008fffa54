package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// maxViolationCount bounds the size of a catalog.
const maxViolationCount = 16

// Violation is two documents that kept an index from becoming unique.
type Violation struct {
	Collection  string    `json:"collection"`
	Index       string    `json:"index"`
	PrimaryKeys [2][]byte `json:"primary_keys"`
}

// AreKeysErased reports whether v is a result of EraseViolationKeys. Two documents never have equal keys.
func (v Violation) AreKeysErased() bool { return bytes.Equal(v.PrimaryKeys[0], v.PrimaryKeys[1]) }

// RecordViolation returns the catalog in which the index of a running CheckUnique is declared as not unique.
func (c *Catalog) RecordViolation(violation Violation) (_ *Catalog, err error) {
	next, definition := c.clone(), c.Declared.CopyDefinition()
	indexes := findDefinition(&definition, violation.Collection).Indexes
	indexes[slices.IndexFunc(indexes, func(index schema.IndexDefinition) bool { return index.Name == violation.Index })].Unique = false
	if next.Declared, err = schema.Compile(definition); err != nil {
		return nil, err
	}
	if len(next.Violations) < maxViolationCount {
		next.Violations = append(next.Violations, violation)
	}
	failed := Task{Kind: CheckUnique, Collection: violation.Collection, Name: violation.Index}
	next.Running = slices.DeleteFunc(next.Running, func(task Task) bool { return task == failed })
	return next, next.continueFrom(c)
}

// EraseViolationKeys returns the catalog in which both keys of c.Violations[index] have only zero values. The violation
// remains, because a client takes its absence for success, and so do well-formed keys, because released clients decode them.
func (c *Catalog) EraseViolationKeys(index int) (*Catalog, error) {
	zeroValues := map[schema.Type]schema.Value{schema.Int: schema.AppendInt(nil, 0), schema.Timestamp: schema.AppendInt(nil, 0), schema.Bool: {0}, schema.String: {}}
	var key []byte
	for _, field := range findCollection(c.Declared, c.Violations[index].Collection).PrimaryKey {
		key = field.Type.AppendComponent(key, zeroValues[field.Type])
	}
	next := c.clone()
	next.Violations[index].PrimaryKeys = [2][]byte{key, key}
	return next, next.compileSchemas()
}

// DescribeViolations returns one sentence for each of c.Violations.
func (c *Catalog) DescribeViolations() (descriptions []string) {
	for _, violation := range c.Violations {
		if violation.AreKeysErased() {
			descriptions = append(descriptions, fmt.Sprintf("index %s/%s is not unique: two documents had the same values, and one has since been removed",
				violation.Collection, violation.Index))
			continue
		}
		collection := findCollection(c.Declared, violation.Collection)
		var keys [2][]string
		for number, key := range violation.PrimaryKeys {
			for _, field := range collection.PrimaryKey {
				keys[number] = append(keys[number], fmt.Sprint(field.Type.Decode(collection.ReadValue(field, key, nil))))
			}
		}
		descriptions = append(descriptions, fmt.Sprintf("index %s/%s is not unique: the documents with the primary keys %q and %q have the same values",
			violation.Collection, violation.Index, keys[0], keys[1]))
	}
	return descriptions
}
