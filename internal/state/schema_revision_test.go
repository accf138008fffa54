package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const revisionSchemaFormat = `{"version": 1, "drop": [%s], "collections": [{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}%s]}]}`

// getRevision requires a machine without Options.ClusterID.
func (f *fixture) getRevision() string { return f.loadCatalog().GetRevision(certificate.ClusterID{}) }

func (f *fixture) newSetSchemaText(text string) write.Operation {
	f.Helper()
	return f.newSetSchema(schematest.Parse(f, text).CopyDefinition())
}

// newFieldChange declares the collection "notes" with these optional fields.
func (f *fixture) newFieldChange(drops string, fieldNames ...string) write.Operation {
	f.Helper()
	var declarations strings.Builder
	for _, name := range fieldNames {
		fmt.Fprintf(&declarations, `, {"name": %q, "type": "int", "optional": true}`, name)
	}
	return f.newSetSchemaText(fmt.Sprintf(revisionSchemaFormat, drops, &declarations))
}

func newRevisionFixture(t *testing.T) *fixture {
	return newFixture(t, schematest.Parse(t, fmt.Sprintf(revisionSchemaFormat, "", "")), state.Options{})
}

func TestOnlyOneOfTwoEditsOfARevisionApplies(t *testing.T) {
	f := newRevisionFixture(t)
	first, second := f.newFieldChange("", "a"), f.newFieldChange("", "a", "b")
	outcomes := f.executeBlock(f.signWrite("admin", first), f.signWrite("admin", second), f.signWrite("admin", first)).Outcomes
	for index, expected := range []write.Status{write.Applied, write.ConditionFailed, write.Applied} {
		if outcomes[index].Result.Status != expected {
			t.Errorf("the outcome of write %d is %+v, expected %v", index, outcomes[index], expected)
		}
	}
	expected := fmt.Sprint("0000000000000000.", f.height)
	f.restartMachine(state.Options{})
	f.expectStatus(write.ConditionFailed, "admin", second)
	f.expectStatus(write.Applied, "admin", first)
	f.expectStatus(write.Applied, "admin", f.newFieldChange("", "a"))
	if revision := f.getRevision(); revision != expected {
		t.Errorf("revision is %q after files that change nothing, expected %q", revision, expected)
	}
}

func TestRevisionDoesNotRecurWithItsSchema(t *testing.T) {
	f := newRevisionFixture(t)
	original := f.loadCatalog().Declared.CopyDefinition()
	edited := original
	edited.ChangeStream.RetentionSeconds = 7200
	outdated := f.newSetSchema(edited)
	f.expectStatus(write.Applied, "admin", outdated)
	f.expectStatus(write.Applied, "admin", f.newSetSchema(original))
	f.expectStatus(write.ConditionFailed, "admin", outdated)
}

func TestFileOfAnEarlierReleaseOrAnotherClusterDropsNoLaterField(t *testing.T) {
	for rules := state.RulesVersion1; rules <= state.RulesVersion3; rules++ {
		f := newRevisionFixture(t)
		// The cluster has recorded no height for either schema.
		beforeUpgrade := f.newFieldChange(`"notes.score"`)
		f.rules = rules
		withoutRevision := f.newFieldChange(`"notes.score"`)
		f.expectStatus(write.Applied, "admin", f.newFieldChange("", "score"))
		f.rules = state.RulesVersion4
		f.expectStatus(write.InvalidSchema, "admin", withoutRevision)
		f.expectStatus(write.ConditionFailed, "admin", beforeUpgrade)

		current := f.newFieldChange(`"notes.score"`)
		f.restartMachine(state.Options{ClusterID: certificate.ClusterID{1}})
		f.expectStatus(write.ConditionFailed, "admin", current)
		f.restartMachine(state.Options{})
		f.expectStatus(write.Applied, "admin", current)
	}
}

func TestRedeclaredFieldIsDroppedByItsName(t *testing.T) {
	f := newRevisionFixture(t)
	for range 2 {
		f.expectStatus(write.Applied, "admin", f.newFieldChange("", "score"))
		f.expectStatus(write.InvalidSchema, "admin", f.newFieldChange(""))
		f.expectStatus(write.Applied, "admin", f.newFieldChange(`"notes.score"`))
	}
}

func TestRevisionDoesNotCountTowardTheSizeOfASchema(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, quotesSchemaJSON), state.Options{})
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Indexes, definition.Drop = nil, []string{"posts/by_quote"}
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	definition.Drop = nil
	largest := f.newSetSchema(padDefinition(t, definition, schema.MaxSchemaBytes))
	f.expectStatus(write.Applied, "admin", largest)
	largest.Body = append(largest.Body, ' ')
	f.expectStatus(write.InvalidSchema, "admin", largest)
}
