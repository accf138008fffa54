package state_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func (f *fixture) newUpdate(collectionName string, changes fields) write.Operation {
	f.Helper()
	collection, err := f.machine.GetSchema().FindCollection(collectionName)
	if err != nil {
		f.Fatal(err)
	}
	document, removed, err := collection.EncodePartial(changes)
	if err != nil {
		f.Fatal(err)
	}
	operation := write.Operation{Kind: write.Update, Collection: collectionName, Key: document.Key, Body: document.Body}
	for _, field := range removed {
		operation.Removed.Add(field.Number)
	}
	return operation
}

func TestUpdateChangesOnlyTheFieldsThatItNames(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", newPost("quoted", "ann")), f.newUpdate("posts", newPost("p", "ann")))
	expected := f.readFields("posts", "p")
	for _, changes := range []fields{{"quote": "quoted"}, {"text": "edited", "score": int64(3)}, {}, {"quote": nil, "text": ""}} {
		maps.Copy(expected, changes)
		maps.DeleteFunc(expected, func(_ string, value any) bool { return value == nil })
		changes["id"], changes["created_at"] = "p", "2000-01-01T00:00:00Z"
		f.expectStatus(write.Applied, "ann", f.newUpdate("posts", changes))
		if difference := cmp.Diff(expected, f.readFields("posts", "p")); difference != "" {
			t.Errorf("after %v: %s", changes, difference)
		}
		f.checkRoot()
	}
	// Each update sees those before it in its block, and none that was reverted.
	f.executeBlock(
		f.signWrite("ann", f.newUpdate("posts", fields{"id": "p", "text": "first"})),
		f.signWrite("ann", f.newUpdate("posts", fields{"id": "p", "quote": "reverted"}), f.newUpdate("posts", fields{"id": "absent"})),
		f.signWrite("ann", f.newUpdate("posts", fields{"id": "p", "score": 4})))
	expected["text"], expected["score"] = "first", int64(4)
	if difference := cmp.Diff(expected, f.readFields("posts", "p")); difference != "" {
		t.Error(difference)
	}
	f.checkRoot()
}

func TestUpdateHasTheChecksOfAPut(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", newPost("p", "ann")), f.newPut("posts", newPost("deleted", "ann")), newKeyOperation(write.Delete, "posts", "deleted"))
	f.expectStatus(write.PermissionDenied, "bob", f.newUpdate("posts", fields{"id": "p", "text": "x"}))
	f.expectStatus(write.PermissionDenied, "bob", f.newUpdate("posts", fields{"id": "p", "owner": "bob"}))
	f.expectStatus(write.PermissionDenied, "ann", f.newUpdate("posts", fields{"id": "p", "owner": "bob"}))
	f.expectStatus(write.PermissionDenied, "admin", f.newUpdate(schema.AccountsName, fields{"owner": "ann", "suspended": true}))
	f.expectStatus(write.InvalidDocument, "bob", f.newUpdate("posts", fields{"id": "new", "text": "", "score": 0}))
	f.expectStatus(write.KeyDeleted, "ann", f.newUpdate("posts", newPost("deleted", "ann")))
	// The first fields are the key and the owner, and the last number is beyond the schema.
	for _, number := range []int{0, 1, 127} {
		operation := f.newUpdate("posts", fields{"id": "p"})
		operation.Removed.Add(number)
		f.expectStatus(write.InvalidDocument, "ann", operation)
	}
}

func TestUpdateIsChargedForTheStoredBytes(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "int"}, {"name": "first", "type": "string", "max_bytes": 100000}, {"name": "second", "type": "string", "optional": true}]}]}`), state.Options{})
	f.expectStatus(write.Applied, "admin", f.newPut("notes", fields{"id": 1, "first": strings.Repeat("x", 100_000)}))
	f.expectStatus(write.InvalidDocument, "admin", f.newUpdate("notes", fields{"id": 1, "second": strings.Repeat("x", 40_000)}))
	f.expectStatus(write.TooExpensive, "admin", slices.Repeat([]write.Operation{f.newUpdate("notes", fields{"id": 1})}, 1000)...)
}

func TestRemovalOfADroppedFieldWhoseNameIsInUseAgainIsRejected(t *testing.T) {
	f := newDefaultFixture(t)
	staleRemoval := f.newUpdate("settings", fields{"owner": "ann", "theme": nil})
	original, dropped := f.machine.GetSchema().CopyDefinition(), f.machine.GetSchema().CopyDefinition()
	dropped.Collections[1].Fields, dropped.Drop = dropped.Collections[1].Fields[:1], []string{"settings.theme"}
	f.expectStatus(write.Applied, "admin", f.newSetSchema(dropped))
	f.expectStatus(write.Applied, "ann", staleRemoval)

	f.expectStatus(write.Applied, "admin", f.newSetSchema(original))
	f.expectStatus(write.Applied, "ann", f.newPut("settings", fields{"owner": "ann", "theme": 1}))
	f.expectStatus(write.InvalidDocument, "ann", staleRemoval)
	f.expectStatus(write.Applied, "ann", f.newUpdate("settings", fields{"owner": "ann", "theme": nil}))
	if theme := f.readFields("settings", "ann")["theme"]; theme != nil {
		t.Errorf("theme is %v, expected it to be absent", theme)
	}
}
