package query_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// newListFixture has the list "l" with itemCount items, each of which is hidden if isHidden. noteMembers ends the
// declaration of the list's field "note".
func newListFixture(t *testing.T, itemCount int, isHidden bool, noteMembers string) *fixture {
	const id = `{"name":"id","type":"string","max_bytes":8}`
	parse := func(noteMembers string) *schema.Schema {
		return must(schema.Parse([]byte(`{"version":1,"collections":[` +
			`{"name":"lists","primary_key":["id"],"fields":[` + id + `,{"name":"items_truncated","type":"bool"},{"name":"note","type":"int","optional":true` + noteMembers + `}]},` +
			`{"name":"items","primary_key":["list","id"],"fields":[` + id + `,{"name":"list","type":"string","max_bytes":8}]},` +
			`{"name":"hidden","primary_key":["id"],"fields":[` + id + `]}]}`)))
	}
	records := []schema.Record{{Collection: "lists", Fields: fields{"id": "l", "items_truncated": true, "note": 7}}}
	for number := range itemCount {
		records = append(records, schema.Record{Collection: "items", Fields: fields{"list": "l", "id": fmt.Sprint(number)}})
		if isHidden {
			records = append(records, schema.Record{Collection: "hidden", Fields: fields{"id": fmt.Sprint(number)}})
		}
	}
	f := newFixture(t, parse(""), records)
	f.schema = parse(noteMembers)
	return f
}

const (
	excludeHidden = `"limit":1,"scan_limit":2,"exclude":[{"collection":"hidden","where":[{"field":"id","parent":"id"}]}]`
	listWithItems = `{"collection":"lists","join":[{"name":"items","collection":"items","where":[{"field":"list","parent":"id"}],` + excludeHidden + `}]}`
)

func hashContent(result query.Result) string {
	hash := sha256.New()
	result.WriteContent(hash)
	return string(hash.Sum(nil))
}

func TestContentChangesExactlyWithTheAnswer(t *testing.T) {
	for name, change := range map[string]struct {
		template      string
		before, after *fixture
		isVisible     bool
	}{
		"truncated page": {`{"collection":"items",` + excludeHidden + `}`, newListFixture(t, 1, true, ""), newListFixture(t, 3, true, ""), true},
		"truncated join": {listWithItems, newListFixture(t, 1, true, ""), newListFixture(t, 3, true, ""), true},
		"further page":   {`{"collection":"items","limit":1}`, newListFixture(t, 1, false, ""), newListFixture(t, 2, false, ""), true},
		"dropped field":  {`{"collection":"lists"}`, newListFixture(t, 0, false, ""), newListFixture(t, 0, false, `,"dropped":true`), true},
		"excluded row":   {listWithItems, newListFixture(t, 0, true, ""), newListFixture(t, 1, true, ""), false},
	} {
		r := request{template: change.template}
		if isChanged := hashContent(change.before.read(r)) != hashContent(change.after.read(r)); isChanged != change.isVisible {
			t.Errorf("%s: the content changes: %t, expected %t", name, isChanged, change.isVisible)
		}
	}
}

func TestStoredFieldDoesNotPassAsTheFlagOfAJoin(t *testing.T) {
	checkEqual(t, "row", newListFixture(t, 1, true, "").read(request{template: listWithItems}).Page().At(0).Decode(), fields{
		"id": "l", "items": []any{}, "note": 7, "$fields": fields{"items_truncated": true},
	})
}
