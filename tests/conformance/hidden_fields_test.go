package conformance_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// generateHiddenFieldVectors gives each kind of join the name of a field of each type, which only one document has.
func generateHiddenFieldVectors(t *testing.T) *vectorFile {
	lists := must(schema.Parse([]byte(`{"version":1,"collections":[{"name":"lists","primary_key":["id"],"fields":[{"name":"id","type":"int"},
		{"name":"next","type":"int","optional":true},{"name":"data","type":"json","optional":true},{"name":"day","type":"timestamp","optional":true},
		{"name":"tags","type":"string_array","optional":true},{"name":"items_truncated","type":"bool","optional":true}]}]}`)))
	s := newCertifiedState(t, lists, encodeRecords(lists, []schema.Record{
		{Collection: "lists", Fields: map[string]any{
			"id": 1, "next": 2, "data": json.RawMessage(`[null,1.0]`), "day": "2027-01-02T03:04:05Z", "tags": []string{"a"}, "items_truncated": false,
		}},
		{Collection: "lists", Fields: map[string]any{"id": 2}},
	}), 1)
	const (
		lookup    = `"collection":"lists","where":[{"field":"id","parent":"next"}]`
		truncated = `"collection":"lists","limit":1,"scan_limit":1,"exclude":[{"collection":"lists","where":[{"field":"id","parent":"id"}]}]`
	)
	addQuery := func(name, joins string) {
		s.addHonestQuery(name, call{Template: fmt.Sprintf(`{"collection":"lists","join":[%s]}`, joins)})
	}
	for _, field := range []string{"id", "next", "data", "day", "tags"} {
		addQuery("lookup with the name "+field, fmt.Sprintf(`{"name":%q,%s}`, field, lookup))
	}
	addQuery("flag of a truncated join", `{"name":"items",`+truncated+`}`)
	addQuery("join without a flag hides nothing", `{"name":"items",`+lookup+`}`)
	addQuery("hidden fields at two levels", `{"name":"items",`+truncated+`},{"name":"data",`+lookup+`,"join":[{"name":"tags",`+lookup+`}]}`)
	return s.file
}
