package state_test

import (
	"bytes"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestKnownIssueViolationKeepsATakenDownKey(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, `{"version": 1, "collections": [{"name": "pages", "primary_key": ["id"], "indexes": [{"name": "by_title", "fields": ["title"]}],
		"fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "title", "type": "string", "max_bytes": 8}]}]}`), state.Options{})
	f.expectStatus(write.Applied, "admin", f.newPut("pages", fields{"id": "kept", "title": "t"}), f.newPut("pages", fields{"id": "secret", "title": "t"}))
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Indexes[0].Unique = true
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	f.finishJobs()
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Takedown, "pages", "secret"))
	if violations := f.loadCatalog().Violations; len(violations) == 0 || !bytes.Contains(bytes.Join(violations[0].PrimaryKeys[:], nil), []byte("secret")) {
		t.Error("no violation has the key, so the known issue is fixed; make this a regression test and remove the issue from the README")
	}
}
