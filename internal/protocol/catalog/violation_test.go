package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// buildIndexedSchema returns collections c0 and c1, each with the first indexCount of the indexes i0 to i9. It drops the others.
func buildIndexedSchema(isUnique bool, indexCount int) *schema.Schema {
	definition := schema.Definition{Version: schema.Version}
	for _, name := range []string{"c0", "c1"} {
		collection := schema.CollectionDefinition{Name: name, PrimaryKey: []string{"id"}, Fields: []schema.FieldDefinition{{Name: "id", Type: "bool"}, {Name: "n", Type: "int"}}}
		for number := range 10 {
			if indexName := fmt.Sprint("i", number); number < indexCount {
				collection.Indexes = append(collection.Indexes, schema.IndexDefinition{Name: indexName, Fields: []string{"n"}, Unique: isUnique})
			} else {
				definition.Drop = append(definition.Drop, name+"/"+indexName)
			}
		}
		definition.Collections = append(definition.Collections, collection)
	}
	return must(schema.Compile(definition))
}

// reviseAt passes the result through its encoding.
func reviseAt(current *catalog.Catalog, proposed *schema.Schema, height uint64) *catalog.Catalog {
	proposed = must(schema.Parse(catalog.FormatFile(proposed, current.GetRevision(certificate.ClusterID{}))))
	next := must(current.Revise(proposed, certificate.ClusterID{}, height))
	return must(catalog.Decode(next.Public, next.Encode().GetPart(catalog.StatePart).Data))
}

func failAllChecks(current *catalog.Catalog) *catalog.Catalog {
	for len(current.Running) > 0 {
		task := current.Running[0]
		current = must(current.RecordViolation(catalog.Violation{Collection: task.Collection, Index: task.Name, PrimaryKeys: [2][]byte{{0}, {1}}}))
	}
	return current
}

func requireViolationCount(t *testing.T, current *catalog.Catalog, minHeight uint64, expected int) {
	t.Helper()
	if descriptions := current.DescribeViolationsFrom(minHeight); len(descriptions) != expected {
		t.Errorf("the violations from height %d are %q, expected %d", minHeight, descriptions, expected)
	}
}

func TestFailedCheckRemainsUntilItsIndexIsDroppedOrCheckedAgain(t *testing.T) {
	failed := failAllChecks(reviseAt(must(catalog.New(buildIndexedSchema(false, 10))), buildIndexedSchema(true, 10), 5))
	requireViolationCount(t, failed, 5, 20)

	later := reviseAt(failed, buildIndexedSchema(false, 3), 7)
	requireViolationCount(t, later, 5, 6)
	requireViolationCount(t, later, 6, 0)
	if len(later.Violations) > 0 {
		t.Errorf("Violations is %v, expected none, because released clients fail each wait on it", later.Violations)
	}
	requireViolationCount(t, reviseAt(later, buildIndexedSchema(true, 3), 9), 0, 0)
}

func TestCanceledCheckCountsForTheRevisionThatItWasPartOf(t *testing.T) {
	checking := reviseAt(must(catalog.New(buildIndexedSchema(false, 1))), buildIndexedSchema(true, 1), 5)
	canceled := reviseAt(checking, buildIndexedSchema(false, 1), 7)
	requireViolationCount(t, canceled, 5, 2)
	requireViolationCount(t, canceled, 7, 0)
}

func TestViolationsOfRulesVersion3SurviveTheFirstRevision(t *testing.T) {
	failed := failAllChecks(must(must(catalog.New(buildIndexedSchema(false, 10))).ChangeUnderVersion3(buildIndexedSchema(true, 10))))
	if state := string(failed.Encode().GetPart(catalog.StatePart).Data); strings.Contains(state, "revision") {
		t.Errorf("the state of rules version 3 is %s, expected no later key", state)
	}
	descriptions := reviseAt(failed, failed.Declared, 5).DescribeViolationsFrom(0)
	if len(descriptions) != 16 || !slices.ContainsFunc(descriptions, func(text string) bool { return strings.Contains(text, "c0/i0") }) {
		t.Errorf("the violations are %q, expected the first 16", descriptions)
	}
}
