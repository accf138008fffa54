package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// newLargePinsFixture returns a state in which 100 notes of bob pin the 128 KB of the note "ann" in 13 indexes, each of which starts
// with firstField. That note belongs to targetOwner. If that is not ann, she likes it. The state has RulesVersion4.
func newLargePinsFixture(t *testing.T, firstField, targetOwner string) *fixture {
	var indexes, indexNames []string
	for number := range 13 {
		indexes = append(indexes, fmt.Sprintf(`{"name": "i%d", "fields": [%q, "created_at"]}`, number, firstField))
		indexNames = append(indexNames, fmt.Sprintf(`"i%d"`, number))
	}
	f := newFixture(t, schematest.Parse(t, fmt.Sprintf(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "write": {"owner_field": "owner"}, "fields": [
			{"name": "id", "type": "string", "max_bytes": 32}, {"name": "owner", "type": "string", "max_bytes": 32},
			{"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "text", "type": "string", "max_bytes": 130000},
			{"name": "quote", "type": "string", "max_bytes": 32, "references": "notes"}],
			"embedded": [{"name": "like_count", "count": "likes", "by": "note"}],
			"indexes": [%s], "pins": {"order_by": "created_at", "indexes": [%s], "paths": [{"path": "quote", "pin_limit": 256}]}},
		{"name": "likes", "primary_key": ["owner", "note"], "write": {"owner_field": "owner"}, "fields": [
			{"name": "owner", "type": "string", "max_bytes": 32}, {"name": "note", "type": "string", "max_bytes": 32, "references": "notes"}]}]}`,
		strings.Join(indexes, ","), strings.Join(indexNames, ","))), state.Options{})
	f.rules = state.RulesVersion4
	f.expectStatus(write.Applied, targetOwner, f.newPut("notes", fields{"id": "ann", "owner": targetOwner, "text": strings.Repeat("x", 128_000), "quote": "absent"}))
	if targetOwner != "ann" {
		f.expectStatus(write.Applied, "ann", f.newPut("likes", fields{"owner": "ann", "note": "ann"}))
	}
	for index := range 100 {
		f.expectStatus(write.Applied, "bob", f.newPut("notes", fields{"id": fmt.Sprint("z", index), "owner": "bob", "text": "", "quote": "ann"}))
	}
	return f
}

func TestDeletionAboveTheLimitRebuildsThePins(t *testing.T) {
	for name, test := range map[string]struct {
		firstField, targetOwner string
		changesOwnerField       bool
	}{
		"index by owner":   {"owner", "ann", false},
		"owner scan":       {"id", "ann", false},
		"embedded count":   {"owner", "cat", false},
		"finish_deletions": {"id", "cat", true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLargePinsFixture(t, test.firstField, test.targetOwner)
			f.rules = state.RulesVersion5
			if test.changesOwnerField {
				f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
				f.finishJobs()
				definition := f.loadCatalog().Declared.CopyDefinition()
				definition.Collections[0].Write.OwnerField = "id"
				f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
			} else {
				f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
			}
			before, blockedCount := f.loadCatalog(), 0
			f.onBlock = func(_ state.Input, effects *state.Effects) {
				if effects.BlockedDeletion != nil {
					blockedCount++
				}
			}
			// Writes and restarts fall into each stage of the rebuild.
			for index := 0; index < 1000 && f.countLeaves(state.JobsTree) > 0; index++ {
				f.expectStatus(write.Applied, "admin", f.newPut("notes", fields{"id": fmt.Sprint("y", index%5), "owner": "bob", "text": "", "quote": fmt.Sprint("z", index%3)}))
				f.restartMachine(state.Options{})
			}
			if !f.isDeletionDone("ann") || f.countLeaves(state.JobsTree) > 0 || blockedCount != 1 {
				t.Fatalf("the deletion was blocked %d times and the tasks are %v, expected it to be done after one rebuild", blockedCount, f.loadCatalog().ListTasks())
			}
			if isKept := f.readBody("notes", "ann") != nil; isKept != (name == "embedded count") || f.readBody("likes", "ann", "ann") != nil {
				t.Errorf("the note is kept: %t, expected exactly the documents of ann to be deleted", isKept)
			}
			if after := f.loadCatalog(); after.Declared.Hash != before.Declared.Hash || after.Public.Hash != before.Public.Hash || after.RevisionHeight != before.RevisionHeight {
				t.Errorf("the schema is %s of height %d, expected %s of height %d", after.Public.JSON, after.RevisionHeight, before.Public.JSON, before.RevisionHeight)
			}
			f.checkRoot()
		})
	}
}

func TestRulesVersion4StartsNoRebuildOfPins(t *testing.T) {
	f := newLargePinsFixture(t, "owner", "ann")
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	if effects := f.executeBlock(); effects.BlockedDeletion == nil || len(effects.Catalog.ListTasks()) > 0 {
		t.Fatalf("the blocked deletion is %v and the tasks are %v, expected that of ann and no task", effects.BlockedDeletion, effects.Catalog.ListTasks())
	}
	f.rules = state.RulesVersion5
	if f.finishJobs(); !f.isDeletionDone("ann") {
		t.Error("no job is left after the upgrade, but the deletion of ann is not done")
	}
	f.checkRoot()
}
