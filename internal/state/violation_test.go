package state_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// newViolationFixture returns a state whose catalog reports the page "kept" and ann's page "secret" as duplicates.
func newViolationFixture(t *testing.T, rules state.RulesVersion) *fixture {
	f := newFixture(t, schematest.Parse(t, `{"version": 1, "collections": [{"name": "pages", "primary_key": ["id"], "write": {"owner_field": "owner"},
		"indexes": [{"name": "by_title", "fields": ["title"]}], "fields": [{"name": "id", "type": "string", "max_bytes": 8},
		{"name": "title", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string"}]}]}`), state.Options{})
	f.rules = rules
	for id, owner := range map[string]string{"kept": "bob", "secret": "ann", "unique": "bob"} {
		f.expectStatus(write.Applied, "admin", f.newPut("pages", fields{"id": id, "title": map[string]string{"unique": "u"}[id], "owner": owner}))
	}
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Indexes[0].Unique = true
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	f.finishJobs()
	f.expectReportedKey(true)
	return f
}

func (f *fixture) expectReportedKey(isExpected bool) {
	f.Helper()
	violations := f.loadCatalog().Violations
	if len(violations) != 1 || bytes.Contains(bytes.Join(violations[0].PrimaryKeys[:], nil), []byte("secret")) != isExpected {
		f.Fatalf("the violations are %q, expected one, in which the presence of the key is %t", violations, isExpected)
	}
}

func (f *fixture) expectPurgeOfTheCatalog(afterHeight uint64) {
	f.Helper()
	if trees, err := state.ListTreesToPurge(f.store.Latest(), afterHeight); err != nil || !slices.Contains(trees, schema.Tree) {
		f.Errorf("the trees to purge are %v (%v), expected %s among them", trees, err, schema.Tree)
	}
}

func TestViolationLosesTheKeyOfARemovedDocument(t *testing.T) {
	deletion, takedown := newKeyOperation(write.Delete, "pages", "secret"), newKeyOperation(write.Takedown, "pages", "secret")
	for name, operations := range map[string][]write.Operation{
		"takedown":                        {takedown},
		"account deletion":                {newDeleteAccount("ann")},
		"takedown after a delete":         {deletion, takedown},
		"account deletion after a delete": {deletion, newDeleteAccount("ann")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newViolationFixture(t, state.RulesVersion3)
			var previousHeight uint64
			for _, operation := range operations {
				previousHeight = f.height
				f.expectStatus(write.Applied, "admin", operation)
				f.finishJobs()
				f.expectReportedKey(false)
			}
			f.expectPurgeOfTheCatalog(previousHeight)
		})
	}
}

func TestViolationKeepsTheKeysOfStoredDocuments(t *testing.T) {
	f := newViolationFixture(t, state.RulesVersion3)
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Takedown, "pages", "unique"))
	f.expectStatus(write.UnknownAccount, "admin", newKeyOperation(write.Takedown, "pages", "secret"), newDeleteAccount("nobody"))
	f.expectReportedKey(true)
}

func TestUpgradeErasesATakenDownKeyFromAViolation(t *testing.T) {
	f := newViolationFixture(t, state.RulesVersion2)
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Takedown, "pages", "secret"))
	f.expectReportedKey(true)
	f.rules = state.RulesVersion3
	f.executeBlock()
	f.expectReportedKey(false)
	f.expectPurgeOfTheCatalog(f.height - 1)
}

func TestPurgeOfADroppedCollectionIncludesItsViolations(t *testing.T) {
	f := newViolationFixture(t, state.RulesVersion3)
	previousHeight := f.height
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Takedown, "pages", "secret"))
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Name, definition.Drop = "notes", []string{"pages"}
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	f.finishJobs()
	f.expectPurgeOfTheCatalog(previousHeight)
}
