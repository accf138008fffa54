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

// FailedCheck is an index whose check failed or was canceled. It has no primary keys, so there can be one for
// each index. It is apart from Violations because released clients fail every wait while that list has an element.
type FailedCheck struct {
	Collection string `json:"collection"`
	Index      string `json:"index"`
	// RevisionHeight is that of the last revision in which the check was unfinished.
	RevisionHeight uint64 `json:"revision_height"`
	// MissingField, unless empty, is a period field of the index that a document lacked.
	MissingField string `json:"missing_field,omitempty"`
}

func (c *Catalog) newFailedCheck(collection, index string) FailedCheck {
	return FailedCheck{Collection: collection, Index: index, RevisionHeight: c.RevisionHeight}
}

func (f FailedCheck) describeCause() string {
	if f.MissingField != "" {
		return fmt.Sprintf("found that a document lacks the period field %q, which an update sets", f.MissingField)
	}
	return "found duplicates or was canceled"
}

// listRetainedFailures returns the FailedChecks after a change to proposed, which ends the unfinished checks that it does not repeat.
func (c *Catalog) listRetainedFailures(proposed *schema.Schema) []FailedCheck {
	failures := slices.Clone(c.FailedChecks)
	for _, violation := range c.Violations {
		failures = append(failures, c.newFailedCheck(violation.Collection, violation.Index))
	}
	for _, task := range c.ListTasks() {
		if task.Kind == CheckUnique {
			failures = append(failures, c.newFailedCheck(task.Collection, task.Name))
		}
	}
	return slices.DeleteFunc(failures, func(failure FailedCheck) bool { return !hasNonUniqueIndex(proposed, failure.Collection, failure.Index) })
}

func hasNonUniqueIndex(s *schema.Schema, collectionName, indexName string) bool {
	collection := findCollection(s, collectionName)
	if collection == nil {
		return false
	}
	index, err := collection.FindIndex(indexName)
	return err == nil && !index.Unique
}

// AreKeysErased reports whether v is a result of EraseViolationKeys. Two documents never have equal keys.
func (v Violation) AreKeysErased() bool { return bytes.Equal(v.PrimaryKeys[0], v.PrimaryKeys[1]) }

// RecordViolation returns the catalog in which the index of a running CheckUnique is declared as not unique.
func (c *Catalog) RecordViolation(violation Violation) (*Catalog, error) {
	next := c.clone()
	if len(next.Violations) < maxViolationCount {
		next.Violations = append(next.Violations, violation)
	} else if c.RevisionHeight > 0 { // Earlier rules, which record no revision, omit it.
		next.FailedChecks = append(next.FailedChecks, c.newFailedCheck(violation.Collection, violation.Index))
	}
	return next, next.failCheck(c, violation.Collection, violation.Index)
}

// RecordMissingField is RecordViolation for a document that lacks a period field of the index of check.
func (c *Catalog) RecordMissingField(check Task, field string) (*Catalog, error) {
	next, failure := c.clone(), c.newFailedCheck(check.Collection, check.Name)
	failure.MissingField = field
	next.FailedChecks = append(next.FailedChecks, failure)
	return next, next.failCheck(c, check.Collection, check.Name)
}

// failCheck completes c, a clone of previous, without the running CheckUnique of an index, which it declares as not unique.
func (c *Catalog) failCheck(previous *Catalog, collectionName, indexName string) (err error) {
	definition := c.Declared.CopyDefinition()
	indexes := findDefinition(&definition, collectionName).Indexes
	indexes[slices.IndexFunc(indexes, func(index schema.IndexDefinition) bool { return index.Name == indexName })].Unique = false
	if c.Declared, err = schema.Compile(definition); err != nil {
		return err
	}
	failed := Task{Kind: CheckUnique, Collection: collectionName, Name: indexName}
	c.Running = slices.DeleteFunc(c.Running, func(task Task) bool { return task == failed })
	return c.continueFrom(previous)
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

// DescribeViolations returns one sentence for each index that the last change could not make unique.
func (c *Catalog) DescribeViolations() []string { return c.DescribeViolationsFrom(c.RevisionHeight) }

// DescribeViolationsFrom is DescribeViolations that includes each earlier revision whose height is at least minHeight.
func (c *Catalog) DescribeViolationsFrom(minHeight uint64) (descriptions []string) {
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
	for _, failure := range c.FailedChecks {
		if failure.RevisionHeight >= minHeight {
			descriptions = append(descriptions, fmt.Sprintf("index %s/%s is not unique: its check %s, in the revision of height %d",
				failure.Collection, failure.Index, failure.describeCause(), failure.RevisionHeight))
		}
	}
	return descriptions
}
