package state_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const (
	periodSchemaFormat = `{"version": 1, "drop": [%s], "collections": [{"name": "posts", "primary_key": ["id"], "write": {"owner_field": "owner"}, "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 8},
		{"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "score", "type": "int", "optional": true} %s]}]}`
	dayField      = `, {"name": "day", "type": "timestamp", "optional": true, "period_seconds": 86400}`
	fullTextField = `, {"name": "text", "type": "string", "max_bytes": 131072}`
)

func newPeriodFixture(t *testing.T, field string) *fixture {
	f := newFixture(t, schematest.Parse(t, fmt.Sprintf(periodSchemaFormat, "", field)), state.Options{})
	f.timestamp += (13 * time.Hour).Microseconds()
	return f
}

func (f *fixture) checkDay(id, expected string) {
	f.Helper()
	if day, _ := f.readFields("posts", id)["day"].(time.Time); day.Format(time.RFC3339) != expected+"T00:00:00Z" {
		f.Errorf("the day of %q is %v, expected %s", id, day, expected)
	}
}

// newPublicPut encodes content as a client does, which does not know that the cluster sets a field.
func (f *fixture) newPublicPut(content fields) write.Operation {
	f.Helper()
	document, err := f.loadCatalog().Public.Encode(schema.Record{Collection: "posts", Fields: content})
	if err != nil {
		f.Fatal(err)
	}
	return write.Operation{Kind: write.Put, Collection: "posts", Key: document.Key, Body: document.Body}
}

func TestPeriodFieldFollowsTheBlockTimeOfItsDocument(t *testing.T) {
	t.Parallel()
	const chosen = "2020-05-05T00:00:00Z"
	f := newPeriodFixture(t, dayField)
	f.expectStatus(write.Applied, "ann", f.newPublicPut(fields{"id": "a", "owner": "ann", "day": chosen, "created_at": chosen}))
	f.checkDay("a", "2027-01-01")
	f.timestamp += (48 * time.Hour).Microseconds()
	for _, operation := range []write.Operation{
		f.newPublicPut(fields{"id": "a", "owner": "ann"}), f.newUpdate("posts", fields{"id": "a", "day": chosen}),
		f.newUpdate("posts", fields{"id": "a", "day": nil}), f.newIncrement(fields{"id": "a", "score": 1}),
	} {
		f.expectStatus(write.Applied, "ann", operation)
		f.checkDay("a", "2027-01-01")
	}
	for createdAt, expected := range map[string]string{"1969-12-31T23:59:59.999999Z": "1969-12-31", "1970-01-01T00:00:00Z": "1970-01-01", "2024-03-01T01:00:00+02:00": "2024-02-29"} {
		content := fields{"id": "old", "owner": "ann", "created_at": createdAt, "day": chosen}
		f.expectStatus(write.Applied, "admin", asImport(f.newPublicPut(content)))
		f.checkDay("old", expected)
		if offline, err := f.loadCatalog().Declared.Encode(schema.Record{Collection: "posts", Fields: content}); string(offline.Body) != string(f.readBody("posts", "old")) {
			t.Errorf("an offline import stores %q with the error %v, expected %q", offline.Body, err, f.readBody("posts", "old"))
		}
	}
	if public := f.loadCatalog().Public; !catalog.IsPublic(public) || len(public.Collections[2].PeriodFields) > 0 {
		t.Errorf("the public schema is %s, expected one that every client can parse", public.JSON)
	}
	f.checkRoot()
}

func TestPeriodFieldThroughSchemaChanges(t *testing.T) {
	t.Parallel()
	f := newPeriodFixture(t, "")
	setSchema := func(expected write.Status, drop, field string) {
		t.Helper()
		f.expectStatus(expected, "admin", f.newSetSchemaText(fmt.Sprintf(periodSchemaFormat, drop, field)))
	}
	f.expectStatus(write.Applied, "ann", f.newPut("posts", fields{"id": "a", "owner": "ann"}))
	f.timestamp += (48 * time.Hour).Microseconds()
	setSchema(write.Applied, "", dayField)
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "a"}))
	f.checkDay("a", "2027-01-01")
	setSchema(write.InvalidSchema, "", `, {"name": "day", "type": "timestamp", "optional": true, "period_seconds": 3600}`)
	setSchema(write.Applied, `"posts.day"`, "")
	f.expectStatus(write.Applied, "ann", f.newPut("posts", fields{"id": "b", "owner": "ann"}))
	setSchema(write.Applied, "", `, {"name": "day", "type": "timestamp", "optional": true}`)
	setSchema(write.InvalidSchema, "", dayField)
	f.finishJobs()
	f.checkRoot()
}

func TestEarlierRulesRejectAPeriodField(t *testing.T) {
	t.Parallel()
	f := newPeriodFixture(t, "")
	f.rules = state.RulesVersion3
	f.expectStatus(write.InvalidSchema, "admin", f.newSetSchemaText(fmt.Sprintf(periodSchemaFormat, "", dayField)))
}

// A document that predates a period field gains it by any write or import. So a check that ignored it would let an index become
// unique under which that document can be neither edited nor imported from an export.
func TestUniquenessCheckFailsWhileADocumentLacksItsPeriodField(t *testing.T) {
	t.Parallel()
	f := newPeriodFixture(t, "")
	declareUniqueIndex := func() []string {
		t.Helper()
		const index = `], "indexes": [{"name": "daily", "fields": ["owner", "day"], "sparse": true, "unique": true}`
		f.expectStatus(write.Applied, "admin", f.newSetSchemaText(fmt.Sprintf(periodSchemaFormat, "", dayField+index)))
		f.finishJobs()
		return f.loadCatalog().DescribeViolations()
	}
	for _, id := range []string{"a", "b"} {
		f.expectStatus(write.Applied, "ann", f.newPut("posts", fields{"id": id, "owner": "ann"}))
	}
	if violations := declareUniqueIndex(); len(violations) != 1 || !strings.Contains(violations[0], `lacks the period field "day"`) {
		t.Errorf("the violations are %q, expected one that names the field", violations)
	}
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "a"}), f.newUpdate("posts", fields{"id": "b"}))
	if violations := declareUniqueIndex(); len(violations) != 1 || !strings.Contains(violations[0], "have the same values") {
		t.Errorf("after the updates, the violations are %q, expected the duplicate", violations)
	}
	f.expectStatus(write.Applied, "ann", newKeyOperation(write.Delete, "posts", "b"))
	if violations := declareUniqueIndex(); len(violations) > 0 {
		t.Errorf("after the deletion, the violations are %q, expected none", violations)
	}
	f.expectStatus(write.UniqueViolation, "ann", f.newPut("posts", fields{"id": "c", "owner": "ann"}))
	f.checkRoot()
}

// newFullDocumentFixture stores the post "a", whose fullText gives it the largest body, and then adds a period field.
func newFullDocumentFixture(t *testing.T) (f *fixture, fullText string) {
	f = newPeriodFixture(t, fullTextField)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", fields{"id": "a", "owner": "ann", "score": 1, "text": strings.Repeat("x", schema.MaxBodyBytes-30)}))
	fullText = strings.Repeat("x", 2*schema.MaxBodyBytes-30-len(f.readBody("posts", "a")))
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "a", "text": fullText}))
	f.expectStatus(write.Applied, "admin", f.newSetSchemaText(fmt.Sprintf(periodSchemaFormat, "", fullTextField+dayField)))
	return f, fullText
}

func TestDocumentWithoutRoomForAPeriodFieldIsImportedUnlessThatIsUnique(t *testing.T) {
	t.Parallel()
	const uniqueIndex = `], "indexes": [{"name": "daily", "fields": ["owner", "day"], "sparse": true, "unique": true}`
	source, _ := newFullDocumentFixture(t)
	exported, body := source.readFields("posts", "a"), source.readBody("posts", "a")
	operation := source.newPublicPut(exported)
	operation.Kind = write.Import
	source.expectStatus(write.Applied, "admin", operation)
	for _, test := range []struct {
		index    string
		rules    state.RulesVersion
		expected write.Status
	}{{"", state.RulesVersion5, write.Applied}, {uniqueIndex, state.RulesVersion5, write.InvalidDocument}, {"", state.RulesVersion4, write.InvalidDocument}} {
		target := newPeriodFixture(t, fullTextField+dayField+test.index)
		target.rules, target.timestamp = test.rules, source.timestamp
		target.expectStatus(test.expected, "admin", operation)
		if stored := target.readBody("posts", "a"); test.expected == write.Applied && !bytes.Equal(stored, body) {
			t.Errorf("the imported body has %d bytes, expected the %d exported ones", len(stored), len(body))
		}
		target.checkRoot()
		// A bulk load encodes its documents with the whole schema.
		document, err := target.loadCatalog().Active.Encode(schema.Record{Collection: "posts", Fields: exported})
		if isLoaded := err == nil && bytes.Equal(document.Body, body); isLoaded != (test.index == "") {
			t.Errorf("with the index %q, the encoding has %d bytes and the error %v", test.index, len(document.Body), err)
		}
	}
}

func TestDocumentWithoutRoomForANewPeriodFieldCanBeUpdated(t *testing.T) {
	t.Parallel()
	f, fullText := newFullDocumentFixture(t)
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "a", "score": 2}))
	if stored := f.readFields("posts", "a"); stored["score"] != int64(2) || stored["day"] != nil {
		t.Errorf("score is %v and day is %v, expected 2 and none", stored["score"], stored["day"])
	}
	f.expectStatus(write.InvalidDocument, "ann", f.newPut("posts", fields{"id": "b", "owner": "ann", "score": 1, "text": fullText}))
	f.expectStatus(write.Applied, "ann", f.newUpdate("posts", fields{"id": "a", "text": "short"}))
	f.checkDay("a", "2027-01-01")
	f.expectStatus(write.InvalidDocument, "ann", f.newUpdate("posts", fields{"id": "a", "text": fullText}))
	f.checkRoot()
}
