package conformance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// generatePlanningVectors has one collection for each list of indexes, with the same documents and the primary key k, l.
// The document with the smallest key has the greatest rank.
func generatePlanningVectors(t *testing.T) *vectorFile {
	const byRank, byTopic = `{"name":"by_rank","fields":["topic","rank"],"countable":true}`, `{"name":"by_topic","fields":["topic"]}`
	const unique = `{"name":"unique_rank","fields":["rank"],"unique":true,"countable":true}`
	var collections []string
	var records []schema.Record
	for _, collection := range []struct{ name, indexes string }{
		{"ranked", byRank}, {"both", byRank + "," + byTopic}, {"unique", unique}, {"later_unique", `{"name":"by_rank","fields":["rank"]},` + unique},
		{"swapped_key", `{"name":"by_l","fields":["topic","l"]}`}, {"after_key", `{"name":"by_key","fields":["topic","k","l","rank"]}`},
		{"later_countable", byTopic + `,{"name":"counted","fields":["topic"],"countable":true}`},
		{"wider_countable", byTopic + `,{"name":"counted","fields":["topic","k","l","rank"],"countable":true}`},
	} {
		collections = append(collections, fmt.Sprintf(`{"name":%q,"primary_key":["k","l"],"indexes":[%s],"fields":[{"name":"k","type":"int"},`+
			`{"name":"l","type":"int"},{"name":"topic","type":"int"},{"name":"rank","type":"int"}]}`, collection.name, collection.indexes))
		for k := 1; k <= 2; k++ {
			records = append(records, schema.Record{Collection: collection.name, Fields: map[string]any{"k": k, "l": 3 - k, "topic": 0, "rank": 3 - k}})
		}
	}
	// Only an embedded value counts the reviews of a shop, and an index counts its orders too.
	const shopFields = `"primary_key":["id"],"fields":[{"name":"id","type":"int"},{"name":"shop","type":"int","references":"shops"}]`
	collections = append(collections,
		`{"name":"users","primary_key":["id"],"fields":[{"name":"id","type":"int"}],"embedded":[{"name":"shop","record":"shops"}]}`,
		`{"name":"shops","primary_key":["id"],"fields":[{"name":"id","type":"int","references":"users"}],`+
			`"embedded":[{"name":"review_count","count":"reviews","by":"shop"},{"name":"order_count","count":"orders","by":"shop"}]}`,
		`{"name":"reviews",`+shopFields+`}`, `{"name":"orders",`+shopFields+`,"indexes":[{"name":"by_shop","fields":["shop"],"countable":true}]}`)
	records = append(records, schema.Record{Collection: "shops", Fields: map[string]any{"id": 1}})
	for id := 1; id <= 2; id++ {
		records = append(records, schema.Record{Collection: "users", Fields: map[string]any{"id": id}},
			schema.Record{Collection: "reviews", Fields: map[string]any{"id": id, "shop": 1}}, schema.Record{Collection: "orders", Fields: map[string]any{"id": id, "shop": id}})
	}
	const shop = `"join":[{"name":"shop","collection":"shops","where":[{"field":"id","parent":"id"}],"join":`
	const reviewCount = `{"name":"reviews","collection":"reviews","where":[{"field":"shop","parent":"id"}],"count":true}`
	orderCount := strings.ReplaceAll(reviewCount, "reviews", "orders")
	parsed := must(schema.Parse([]byte(`{"version":1,"collections":[` + strings.Join(collections, ",") + `]}`)))
	s := newCertifiedState(t, parsed, encodeRecords(parsed, records), 1)
	const topic, rank = `"where":[{"field":"topic","value":0}]`, `"where":[{"field":"rank","value":2}]`
	const key = `"where":[{"field":"k","value":1},{"field":"l","value":2}]`
	for _, test := range []struct{ name, collection, members, class string }{
		{"implicit order", "ranked", topic, invalidRequest},
		{"implicit order of a join", "ranked", `"join":[{"name":"j","collection":"ranked",` + topic + `}]`, invalidRequest},
		{"implicit order of the key", "swapped_key", topic, invalidRequest},
		{"stated order", "ranked", topic + `,"order_by":["rank"]`, ""},
		{"stated order of the key", "swapped_key", topic + `,"order_by":["l"]`, ""},
		{"named index", "ranked", topic + `,"index":"by_rank"`, ""},
		{"later index with the key order", "both", topic, ""},
		{"column after the key", "after_key", topic, ""},
		{"column before a listed key", "after_key", `"where":[{"field":"topic","value":0},{"field":"k","op":"in","value":[1,2]}]`, invalidRequest},
		{"count in any order", "ranked", topic + `,"count":true`, ""},
		{"exclusion in any order", "ranked", `"exclude":[{"collection":"both",` + topic + `}]`, ""},
		{"unique index", "unique", rank, invalidRequest},
		{"row by a unique index", "unique", rank + `,"one":true`, ""},
		{"null by a unique index", "unique", `"where":[{"field":"rank","value":3}],"one":true`, ""},
		{"list by a unique index", "unique", rank + `,"one":false`, ""},
		{"count by a unique index", "unique", rank + `,"count":true`, ""},
		{"exclusion through a unique index", "ranked", `"exclude":[{"collection":"unique",` + rank + `,"join":[{"name":"j","collection":"both",` + topic + `}]}]`, ""},
		{"exclusion through a later unique index", "ranked", `"exclude":[{"collection":"later_unique","where":[{"field":"rank","parent":"k"}],` +
			`"join":[{"name":"j","collection":"both","where":[{"field":"k","parent":"k"},{"field":"l","value":1}]}]}]`, ""},
		{"exclusion through a plain index", "ranked", `"exclude":[{"collection":"both",` + topic + `,"join":[{"name":"j","collection":"both",` + topic + `}]}]`, invalidRequest},
		{"count with an index below an embedded record", "users", shop + `[` + orderCount + `]}]`, ""},
		{"count without an index below an embedded record", "users", shop + `[` + orderCount + `,` + reviewCount + `]}]`, ""},
		{"list before a unique index", "later_unique", rank, ""},
		{"row by a later unique index", "later_unique", rank + `,"one":true`, ""},
		{"row without a unique index", "both", topic + `,"one":true`, invalidRequest},
		{"row by primary key", "ranked", key + `,"one":true`, ""},
		{"list by primary key", "ranked", key + `,"one":false`, invalidRequest},
		{"row by a list", "unique", `"where":[{"field":"rank","op":"in","value":[1,2]}],"one":true`, invalidRequest},
		{"result type of a count", "unique", rank + `,"one":false,"count":true`, invalidRequest},
		{"result type of an exclusion", "ranked", `"exclude":[{"collection":"unique","one":true,` + rank + `}]`, invalidRequest},
	} {
		input := call{Template: fmt.Sprintf(`{"collection":%q,%s}`, test.collection, test.members)}
		if test.class == "" {
			s.addHonestQuery(test.name, input)
		} else {
			s.addQuery(test.name, input, encodeResponse(s.certify(), must(s.prove(call{Template: `{"collection":"ranked"}`}, 0))), test.class)
		}
	}
	s.addHonestQuery("offset argument with a later countable index", call{Template: `{"collection":"later_countable",` + topic + `}`, Offset: 1})
	wider := `{"collection":"wider_countable",` + topic + `}`
	second := s.addHonestQuery("offset argument with a wider countable index", call{Template: wider, Offset: 1})
	s.addHonestQuery("cursor of the countable index without its offset", call{Template: wider, Cursor: second.PreviousCursor})
	s.addQuery("offset argument without a countable index", call{Template: `{"collection":"both",` + topic + `}`, Offset: 1},
		encodeResponse(s.certify(), must(s.prove(call{Template: `{"collection":"ranked"}`}, 0))), invalidRequest)
	return s.file
}
