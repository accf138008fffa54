package state_test

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestEmbeddedRecordNeedsAFinishedIndexForEachCountOfItsSource(t *testing.T) {
	t.Parallel()
	const schemaFormat = `{"version": 1, "drop": [%s], "collections": [
		{"name": "users", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}], "embedded": [%s]},
		{"name": "shops", "primary_key": ["id"], "fields": [{"name": "id", "type": "int", "references": "users"}],
		 "embedded": [{"name": "review_count", "count": "reviews", "by": "shop"}]},
		{"name": "reviews", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "shop", "type": "int", "references": "shops"}], "indexes": [%s]}]}`
	const record, index = `{"name": "shop", "record": "shops"}`, `{"name": "by_shop", "fields": ["shop"], "countable": true}`
	f := newFixture(t, schematest.Parse(t, fmt.Sprintf(schemaFormat, "", "", "")), state.Options{})
	setSchema := func(expected write.Status, drop, embedded, indexes string) {
		t.Helper()
		f.expectStatus(expected, "admin", f.newSetSchemaText(fmt.Sprintf(schemaFormat, drop, embedded, indexes)))
		f.finishJobs()
	}
	setSchema(write.InvalidSchema, "", record, "")
	setSchema(write.InvalidSchema, "", record, index)
	setSchema(write.Applied, "", "", index)
	setSchema(write.Applied, "", record, index)
	setSchema(write.Applied, `"reviews/by_shop"`, record, "")

	f = newFixture(t, schematest.Parse(t, fmt.Sprintf(schemaFormat, "", "", "")), state.Options{})
	f.rules = state.RulesVersion4
	setSchema(write.Applied, "", record, "")
}
