package catalog

import (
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

// DescribeViolations returns one sentence for each of c.Violations.
func (c *Catalog) DescribeViolations() (descriptions []string) {
	for _, violation := range c.Violations {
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
