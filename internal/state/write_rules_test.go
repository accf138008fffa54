package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const rulesSchemaFormat = `{"version": 1, "collections": [
	{"name": "posts", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 16}, {"name": "owner", "type": "string", "max_bytes": 16},
		{"name": "parent", "type": "string", "optional": true, "references": "posts"}, {"name": "text", "type": "string", "optional": true},
		{"name": "tags", "type": "string_array", "optional": true}],
		"write": {"owner_field": "owner", "takedown_roles": ["moderator"] %s}},
	{"name": "blocks", "primary_key": ["owner", "target"], "write": {"owner_field": "owner"}, "fields": [
		{"name": "owner", "type": "string", "max_bytes": 16}, {"name": "target", "type": "string", "max_bytes": 16}]}]}`

const replyRules = `, "deleter_fields": ["parent.owner"], "rules": [
	{"exists": "posts", "key": ["parent"]}, {"absent": "blocks", "key": ["parent.owner", "owner"]},
	{"field": "text", "pattern": "[a-z]{1,999}"}, {"field": "tags", "pattern": "#\\w+"}]`

func newRulesFixture(t *testing.T, rules string, options state.Options) *fixture {
	f := newFixture(t, schematest.Parse(t, fmt.Sprintf(rulesSchemaFormat, rules)), options)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", fields{"id": "root", "owner": "ann"}))
	return f
}

func (f *fixture) newReply(id, owner, parent string) write.Operation {
	return f.newPut("posts", fields{"id": id, "owner": owner, "parent": parent})
}

func (f *fixture) newPostUpdate(content fields) write.Operation {
	f.Helper()
	document, _, err := f.machine.GetSchema().Collections[2].EncodePartial(content)
	if err != nil {
		f.Fatal(err)
	}
	return write.Operation{Kind: write.Update, Collection: "posts", Key: document.Key, Body: document.Body}
}

func asImport(operation write.Operation) write.Operation {
	operation.Kind = write.Import
	return operation
}

func TestExistsRule(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, replyRules, state.Options{})
	f.expectStatus(write.ExistsRuleFailed, "bob", f.newReply("a", "bob", "absent"))
	f.expectStatus(write.ExistsRuleFailed, "admin", f.newReply("a", "bob", "absent"))
	f.expectStatus(write.ExistsRuleFailed, "bob", f.newReply("a", "bob", "a"))
	f.expectStatus(write.ExistsRuleFailed, "bob", f.newReply("a", "bob", strings.Repeat("\x00", 1000)))
	f.expectStatus(write.ExistsRuleFailed, "bob", f.newReply("a", "bob", strings.Repeat("x", 60_000)))
	f.expectStatus(write.Applied, "bob", f.newReply("a", "bob", "root"), f.newReply("b", "bob", "a"))
	f.expectStatus(write.ExistsRuleFailed, "bob", newKeyOperation(write.Delete, "posts", "b"), f.newReply("c", "bob", "b"))
	f.expectStatus(write.ExistsRuleFailed, "bob", f.newPostUpdate(fields{"id": "b", "parent": "absent"}))

	f.expectStatus(write.Applied, "ann", newKeyOperation(write.Delete, "posts", "root"))
	f.expectStatus(write.Applied, "bob", f.newPostUpdate(fields{"id": "a", "text": "edited"}))
	f.expectStatus(write.Applied, "admin", asImport(f.newReply("d", "bob", "root")))
	f.checkRoot()
}

func TestAbsentRuleSeesEarlierWritesOfItsBlock(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, replyRules, state.Options{})
	block, unblock := f.newPut("blocks", fields{"owner": "ann", "target": "bob"}), newKeyOperation(write.Delete, "blocks", "ann", "bob")
	expected := []write.Status{write.Applied, write.Applied, write.AbsentRuleFailed, write.AbsentRuleFailed, write.Applied, write.Applied, write.Applied, write.Applied}
	for index, outcome := range f.executeBlock(
		f.signWrite("bob", f.newReply("a", "bob", "root")), f.signWrite("ann", block), f.signWrite("bob", f.newReply("b", "bob", "root")),
		f.signWrite("bob", f.newPostUpdate(fields{"id": "a", "text": "edited"})), f.signWrite("cat", f.newReply("c", "cat", "root")),
		f.signWrite("admin", asImport(f.newReply("d", "bob", "root"))), f.signWrite("ann", unblock), f.signWrite("bob", f.newReply("b", "bob", "root")),
	).Outcomes {
		if outcome.Result.Status != expected[index] {
			t.Errorf("write %d has status %v (%v), expected %v", index, outcome.Result.Status, outcome.Reason, expected[index])
		}
	}
	f.checkRoot()
}

func TestDeleterMayOnlyDelete(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, replyRules, state.Options{})
	f.expectStatus(write.Applied, "bob", f.newReply("a", "bob", "root"))
	f.expectStatus(write.PermissionDenied, "cat", newKeyOperation(write.Delete, "posts", "a"))
	f.expectStatus(write.PermissionDenied, "bob", newKeyOperation(write.Delete, "posts", "root"))
	f.expectStatus(write.PermissionDenied, "ann", newKeyOperation(write.Takedown, "posts", "a"))
	f.expectStatus(write.PermissionDenied, "ann", f.newPostUpdate(fields{"id": "a", "text": "edited"}))
	f.expectStatus(write.PermissionDenied, "ann", f.newReply("a", "ann", "root"))
	for range 2 {
		if f.expectStatus(write.Applied, "ann", newKeyOperation(write.Delete, "posts", "a")); f.readBody("posts", "a") != nil {
			t.Fatal("the reply exists, expected the owner of its parent to have deleted it")
		}
	}
}

func TestPatternAppliesToChangedValuesFromItsSchemaChange(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, "", state.Options{})
	f.expectStatus(write.Applied, "ann", f.newPostUpdate(fields{"id": "root", "text": "Old"}))
	f.expectStatus(write.Applied, "admin", f.newSetSchemaText(fmt.Sprintf(rulesSchemaFormat, replyRules)))
	f.restartMachine(state.Options{})
	f.expectStatus(write.Applied, "ann", f.newPostUpdate(fields{"id": "root", "tags": []string{"#a", "#b"}}))
	for _, invalid := range []fields{{"text": "New"}, {"text": ""}, {"tags": []string{"#a", "b"}}} {
		invalid["id"], invalid["owner"] = "root", "ann"
		f.expectStatus(write.PatternRuleFailed, "ann", f.newPostUpdate(invalid))
		invalid["id"] = "new"
		f.expectStatus(write.PatternRuleFailed, "admin", asImport(f.newPut("posts", invalid)))
	}
	f.checkRoot()
}

const immutableRules = `, "rules": [{"field": "text", "immutable": true}, {"field": "parent", "immutable": true}]`

func TestImmutableFieldKeepsItsValueOrAbsenceFromItsSchemaChange(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, "", state.Options{})
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "root", "text": "first"}))
	f.expectStatus(write.Applied, "admin", f.newSetSchemaText(fmt.Sprintf(rulesSchemaFormat, immutableRules)))
	f.restartMachine(state.Options{})
	for _, changes := range []fields{{"text": "second"}, {"text": ""}, {"text": nil}, {"text": "first", "parent": ""}} {
		changes["id"], changes["owner"] = "root", "ann"
		for _, account := range []string{"ann", "admin"} {
			f.expectStatus(write.ImmutableRuleFailed, account, f.newUpdate("posts", changes))
			f.expectStatus(write.ImmutableRuleFailed, account, f.newPut("posts", changes))
		}
	}
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "root", "tags": []string{"a"}}), f.newPut("posts", fields{"id": "root", "owner": "ann", "text": "first"}))
	f.expectStatus(write.ImmutableRuleFailed, "ann", f.newReply("a", "ann", "root"), f.newUpdate("posts", fields{"id": "a", "parent": "a"}))
	f.expectStatus(write.Applied, "admin", asImport(f.newPut("posts", fields{"id": "root", "owner": "ann", "text": "corrected"})))
	f.expectStatus(write.Applied, "ann", newKeyOperation(write.Delete, "posts", "root"))
	f.checkRoot()
}

func TestEarlierRulesRejectImmutableFields(t *testing.T) {
	t.Parallel()
	for _, rules := range []string{immutableRules, `, "rules": [{"field": "text", "pattern": "a", "immutable": false}]`} {
		f := newFixture(t, schematest.Parse(t, fmt.Sprintf(rulesSchemaFormat, "")), state.Options{})
		f.rules = state.RulesVersion3
		f.expectStatus(write.InvalidSchema, "admin", write.Operation{Kind: write.SetSchema, Body: fmt.Appendf(nil, rulesSchemaFormat, rules), CanRemovePrivateKeys: true})
		f.expectStatus(write.Applied, "admin", f.newSetSchemaText(fmt.Sprintf(rulesSchemaFormat, replyRules)))
	}
}

func TestRulesAreChargedAsWork(t *testing.T) {
	t.Parallel()
	const maxWorkBytes = 1 << 20
	for rules, expected := range map[string]write.Status{"": write.Applied, replyRules: write.TooExpensive} {
		f := newRulesFixture(t, rules, state.Options{MaxBlockWork: maxWorkBytes / state.WorkUnitBytes})
		f.expectStatus(expected, "ann", f.newPostUpdate(fields{"id": "root", "text": strings.Repeat("a", 2000)}))
		var replies []write.Operation
		for index := range 20 {
			id := fmt.Sprint(index)
			f.expectStatus(write.Applied, "admin", asImport(f.newReply(id, "ann", strings.Repeat("x", 60_000))))
			replies = append(replies, f.newReply("r"+id, "bob", id))
		}
		f.expectStatus(expected, "bob", replies...)
	}
}

// A write that is not authorized executes no rule, so only the prefetch can load the targets.
func TestRuleTargetsArePrefetched(t *testing.T) {
	t.Parallel()
	const targetCount = 50
	f := newRulesFixture(t, replyRules, state.Options{})
	var replies []write.Operation
	for index := range targetCount {
		id := fmt.Sprint("p", index)
		f.expectStatus(write.Applied, "admin", asImport(f.newReply(id, "ann", strings.Repeat("x", 9000)))) // No leaf holds two.
		replies = append(replies, f.newReply("r"+id, "bob", id))
	}
	disk := vfs.NewMem()
	f.saveCopy(t, disk)
	f.store = openStore(t, disk)
	f.restartMachine(state.Options{})
	if f.expectStatus(write.PermissionDenied, "cat", replies...); f.store.GetStatistics().PageLoadCount < targetCount {
		t.Fatalf("%d pages were loaded, expected one for each of %d targets", f.store.GetStatistics().PageLoadCount, targetCount)
	}
}
