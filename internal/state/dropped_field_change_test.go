package state_test

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// expectDroppedFields checks the lists of the whole stream. No record of a schema may have a key.
func (f *fixture) expectDroppedFields(expected string) {
	f.Helper()
	var lists [][]changes.DroppedField
	for _, change := range f.listChanges(changes.Request{Collections: []string{schema.AccountsName}}) {
		if change.DecodeKey() != nil {
			f.Errorf("the change %+v has a key, expected none", change)
		}
		if dropped := change.ListDroppedFields(); dropped != nil {
			lists = append(lists, dropped)
		}
	}
	if fmt.Sprint(lists) != expected {
		f.Errorf("the dropped fields are %v, expected %s", lists, expected)
	}
}

func TestChangeStreamNamesEachDroppedFieldOnce(t *testing.T) {
	const format = `{"name": %q, "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "a", "type": "int"}, {"name": "b", "type": "int"}]}`
	text := fmt.Sprintf(`{"version": 1, "collections": [`+format+","+format+"]}", "notes", "users")
	for rules, expected := range map[state.RulesVersion]string{state.RulesVersion3: "[]", state.RulesVersion4: "[[{notes a} {notes b}] [{users b}]]"} {
		f := newFixture(t, schematest.Parse(t, text), state.Options{})
		f.rules = rules
		definition := f.machine.GetSchema().CopyDefinition()
		notes, users := &definition.Collections[0], &definition.Collections[1]
		notes.Fields, users.Fields = notes.Fields[:1], users.Fields[:2]
		definition.Drop = []string{"notes.a", "notes.b", "users.b"}
		f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
		f.finishJobs()
		f.expectDroppedFields(expected)
	}
}

func TestChangeStreamNamesAFieldThatItsBlockDeclaresAgain(t *testing.T) {
	f := newRevisionFixture(t)
	f.expectStatus(write.Applied, "admin", f.newFieldChange("", "phone"))
	redeclaration := write.Operation{Kind: write.SetSchema, Body: catalog.FormatFile(f.loadCatalog().Declared, fmt.Sprint("0000000000000000.", f.height+1))}
	f.executeBlock(f.signWrite("admin", f.newFieldChange(`"notes.phone"`)), f.signWrite("admin", redeclaration))
	if fields := f.machine.GetSchema().Collections[2].VisibleFields; len(fields) != 2 || fields[1].Number != 2 {
		t.Fatalf("the fields are %+v, expected a second one with number 2", fields)
	}
	f.expectDroppedFields("[[{notes phone}]]")
}

// The followers of the SDKs up to 57db603 use only the changes with a key.
func TestKnownIssueFollowerOfAnOldSDKGetsNoChangeForADroppedField(t *testing.T) {
	f := newRevisionFixture(t)
	f.expectStatus(write.Applied, "admin", f.newFieldChange("", "phone"))
	f.expectStatus(write.Applied, "admin", f.newPut("notes", fields{"id": 1, "phone": 555}))
	putHeight := f.height
	f.expectStatus(write.Applied, "admin", f.newFieldChange(`"notes.phone"`))
	f.finishJobs()
	var heights []uint64
	for _, change := range f.listChanges(changes.Request{Collections: []string{"notes"}}) {
		if change.DecodeKey() != nil {
			heights = append(heights, change.Position.Height)
		}
	}
	if len(heights) != 1 || heights[0] != putHeight {
		t.Errorf("the document has changes at the heights %v, expected only its put at %d while the known issue exists", heights, putHeight)
	}
}
