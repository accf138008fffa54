package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const quotesSchemaJSON = `{"version": 1, "collections": [
	{"name": "posts", "primary_key": ["id"], "indexes": [{"name": "by_quote", "fields": ["quote"]}], "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "quote", "type": "string", "max_bytes": 8, "references": "posts"}, {"name": "old", "type": "int", "optional": true}]},
	{"name": "padding", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}], "write": {"roles": ["r"]}}]}`

// padDefinition adds roles until the text of definition, without its drop list, has byteCount bytes.
func padDefinition(t *testing.T, definition schema.Definition, byteCount int) schema.Definition {
	const roleBytes = 50
	unpadded, err := schema.Compile(schema.Definition{Version: definition.Version, Collections: definition.Collections})
	if err != nil {
		t.Fatal(err)
	}
	padded, missingBytes := unpadded.CopyDefinition(), byteCount-len(unpadded.JSON)
	roles := []string{strings.Repeat("r", 1+missingBytes%roleBytes)}
	for index := range missingBytes / roleBytes {
		roles = append(roles, fmt.Sprintf("r%046d", index))
	}
	padded.Collections[1].Write.Roles = roles
	return padded
}

func (f *fixture) putQuotes(start, end int) {
	f.Helper()
	for index := start; index < end; index++ {
		f.expectStatus(write.Applied, "admin", f.newPut("posts", fields{"id": fmt.Sprint(index), "quote": fmt.Sprint(index / 3)}))
	}
}

func TestChangeWhosePublicSchemaOutgrowsTheLimitStopsNoBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	const backfillBytes = len(`,"backfill":"running"`)
	for name, edit := range map[string]func(*schema.CollectionDefinition){
		"pins": func(posts *schema.CollectionDefinition) {
			posts.Pins = &schema.PinsDefinition{OrderBy: "id", Indexes: []string{"primary"}, Paths: []schema.PinDefinition{{Path: "quote", PinLimit: 2}}}
			posts.Indexes = nil
		},
		"embedded count": func(posts *schema.CollectionDefinition) {
			posts.Embedded, posts.Indexes = []schema.EmbeddedDefinition{{Name: "quote_count", Count: "posts", By: "quote"}}, nil
		},
		"rebuilt index": func(posts *schema.CollectionDefinition) { posts.Indexes[0].Countable = true },
	} {
		f := newFixture(t, schematest.Parse(t, quotesSchemaJSON), state.Options{})
		f.rules = state.RulesVersion2
		f.putQuotes(0, 6)
		small := f.machine.GetSchema().CopyDefinition()
		posts := &small.Collections[0]
		if edit(posts); posts.Indexes == nil {
			small.Drop = []string{"posts/by_quote"}
		}
		small.Drop = append(small.Drop, "posts.old")
		posts.Fields[2].Dropped = true
		large := padDefinition(t, small, schema.MaxSchemaBytes-5-backfillBytes*len(posts.Indexes))
		large.Collections[0].Fields, large.Drop = large.Collections[0].Fields[:2], small.Drop
		f.expectStatus(write.Applied, "admin", f.newSetSchema(large))
		f.putQuotes(6, 9)
		f.rules = state.RulesVersion3
		f.restartMachine(state.Options{})
		f.putQuotes(9, 12)
		if _, remainingCount, err := state.ReadScanProgress(f.store.Latest(), f.loadCatalog()); err != nil || remainingCount != 0 || len(f.loadCatalog().Running) == 0 {
			t.Fatalf("%s: tasks %v have %d remaining items (%v), expected a running task without any", name, f.loadCatalog().Running, remainingCount, err)
		}
		f.checkIndexes()
		f.expectStatus(write.InvalidSchema, "admin", f.newSetSchema(large))
		f.expectStatus(write.Applied, "admin", f.newSetSchema(small))
		f.finishJobs()
		f.checkRoot()
	}
}

func TestBackfillOfRulesVersion1InTheLargestSchemaStopsNoBlock(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, quotesSchemaJSON), state.Options{})
	f.rules = state.RulesVersion1
	f.putQuotes(0, 6)
	small := f.machine.GetSchema().CopyDefinition()
	small.Collections[0].Indexes = append(small.Collections[0].Indexes, schema.IndexDefinition{Name: "by_old", Fields: []string{"old"}, Backfill: schema.BackfillRunning})
	f.expectStatus(write.Applied, "admin", f.newSetSchema(padDefinition(t, small, schema.MaxSchemaBytes)))
	f.rules = state.RulesVersion3
	f.putQuotes(6, 9)
	f.expectStatus(write.Applied, "admin", f.newSetSchema(small))
	f.finishJobs()
	f.checkRoot()
}
