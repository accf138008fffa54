package query_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func parseTemplate(text string) (template query.Template) {
	if err := json.Unmarshal([]byte(text), &template); err != nil {
		panic(err)
	}
	return template
}

func checkInvalid(t *testing.T, f *fixture, r request, expected string) {
	t.Helper()
	f.prover.Reset()
	if _, err := f.execute(r, f.prover); !errors.Is(err, query.ErrInvalidQuery) || !strings.Contains(err.Error(), expected) {
		t.Errorf("%.200s: error is %v, expected ErrInvalidQuery with %q", r.template, err, expected)
	}
}

func TestInvalidTemplatesAreExplained(t *testing.T) {
	f := newFixture(t, loadCommunitySchema(), nil)
	const byOwner = `"collection":"posts","where":[{"field":"owner","value":"u"}]`
	where := func(conditions string) string { return `{"collection":"posts","where":[` + conditions + `]}` }
	join := func(members string) string { return `{"collection":"posts","join":[{"name":"j",` + members + `}]}` }
	for template, expected := range map[string]string{
		``:                                         "line 1: unexpected end",
		`[]`:                                       "expected an object",
		`{"version":2}`:                            `"version": version is 2`,
		"{\r\n\r\n\"collection\":\"post\"}":        `line 3: field "collection": unknown collection "post"`,
		"{\n" + byOwner + ",\n\"limt\":1}":         `line 3: field "limt": unknown key`,
		`{` + byOwner + `,"limit":1001}`:           "limit is 1001",
		`{` + byOwner + `,"limit":-1}`:             "limit is -1",
		`{` + byOwner + `,"offset":1}`:             `{"fields":["owner"],"countable":true}`,
		`{` + byOwner + `,"order_by":["text"]}`:    `needs an index with {"fields":["owner","text"]}`,
		`{` + byOwner + `,"order_by":["owner"]}`:   "has an equality",
		`{` + byOwner + `,"index":"by_topic"}`:     "no index serves",
		`{` + byOwner + `,"index":"x"}`:            `unknown index "x"`,
		`{` + byOwner + `,"scan_limit":5}`:         "in a node with exclude",
		`{` + byOwner + `,"count":true,"limit":1}`: "count and sum take no",
		`{"collection":"tips","sum":"cents","where":[{"field":"owner","value":"u"}]}`:                             `"sum":"cents"`,
		`{"collection":"posts","order_by":["topic"]}`:                                                             "no index serves",
		`{"collection":"posts","count":true,"where":[{"field":"hashtags","op":"in","value":[]}]}`:                 "once for each matching element",
		`{"collection":"posts","limit":1,"where":[{"field":"id","op":"in","value":["a"]}]}`:                       "returned whole",
		`{"collection":"posts","exclude":[{"collection":"blocks","limit":2}]}`:                                    `field "exclude[0]": an exclusion and its joins take only`,
		`{"collection":"posts","exclude":[{"collection":"blocks","join":[{"name":"j","collection":"users"}]}]}`:   "an exclusion with a join needs an equality",
		`{` + byOwner + `,"siblings":[{"name":"s","collection":"users","limit":10001}]}`:                          "limit is 10001, expected 1 to 10000",
		where(`{"field":"topic","op":"absent"}`):                                                                  "no index serves",
		where(`{"field":"owner","op":"absent"}`):                                                                  "takes an optional field",
		where(`{"field":"owner","op":"like","value":"u"}`):                                                        `field "where[0]": op is "like"`,
		where(strings.Repeat(`{"field":"id","op":"gt","value":""},`, 2) + `{"field":"id","op":"lt","value":"b"}`): "more than 2 range",
		where(`{"field":"owner"}`):                                                                                       "exactly one of",
		where(`{"field":"owner","value":5}`):                                                                             "expected string",
		where(`{"field":"owner","op":"in","value":[null]}`):                                                              "element 0 is null",
		where(`{"field":"owner","parent":"id"}`):                                                                         "only inside a join",
		where(`{"field":"owner","op":"in","sibling":"s","select":"id"}`):                                                 "an earlier sibling",
		where(`{"field":"created_at","op":"prefix","value":"2"}`):                                                        "does not apply",
		where(`{"field":"created_at","op":"gt","value":"2024-01-01 10:00:00"}`):                                          "with a UTC offset",
		where(`{"field":"owner","value":"a"},{"field":"owner","op":"gt","value":"a"}`):                                   "an equality and another",
		where(`{"field":"owner","op":"gt","value":"a"},{"field":"id","op":"gt","value":"a"}`):                            "on one field",
		where(`{"field":"owner","op":"in","value":[]},{"field":"id","op":"in","value":[]}`):                              "at most one",
		where(`{"field":"owner","parameter":"p"},{"field":"created_at","parameter":"p"}`):                                "another type",
		join(`"collection":"users","where":[{"field":"id","parent":"created_at"}]`):                                      `field "join[0].where[0]": field "created_at" has type timestamp`,
		join(`"collection":"users"},{"name":"j","collection":"users"`):                                                   "already in use",
		join(`"collection":"users","limit":1000`):                                                                        "cost limit exceeded",
		`{` + byOwner + strings.Repeat(`,"join":[{"name":"j","collection":"users"`, 80) + strings.Repeat(`}]`, 80) + `}`: "nesting exceeds",
		`{` + byOwner + strings.Repeat(" ", query.MaxTemplateBytes) + `}`:                                                "expected at most 65536",
	} {
		if checkInvalid(t, f, request{template: template}, expected); len(f.prover.Selections) > 0 {
			t.Errorf("%s: read the state before the refusal", template)
		}
	}
}

func TestInvalidArgumentsAndCursorsAreExplained(t *testing.T) {
	f, _ := newCommunityFixture(t)
	const template = `{"collection":"posts","where":[{"field":"owner","parameter":"owner"},{"field":"created_at","op":"gt","parameter":"since"}]}`
	valid := request{template: template, parameters: fields{"owner": getUserID(0), "since": "2020-01-01T00:00:00+02:00"}, limit: 2}
	cursor := f.read(valid).NextCursor()
	for expected, r := range map[string]request{
		`parameter "since" has no value`: {template: template, parameters: fields{"owner": "u"}},
		`has no parameter "other"`:       {template: template, parameters: fields{"other": "u"}},
		"expected an RFC 3339":           {template: template, parameters: fields{"owner": "u", "since": "yesterday"}},
		"number of values is 2":          {template: template, parameters: fields{"owner": []string{"a", "b"}}},
		"has 513 bytes":                  {template: template, parameters: fields{"owner": strings.Repeat("a", 513)}},
		"expected a string, an integer":  {template: template, parameters: fields{"owner": 1.5}},
		"limit is 1001":                  {template: template, limit: query.MaxLimit + 1},
		"needs a countable index":        {template: template, parameters: valid.parameters, offset: 1},
		"cursor version is 2":            valid.withCursor([]byte{2, 0}),
		"no valid flags":                 valid.withCursor([]byte{1, 17}),
		"is not a position":              valid.withCursor(append(slices.Clone(cursor), 0)),
		"only one page":                  {template: `{"collection":"follows","count":true}`, cursor: cursor},
	} {
		checkInvalid(t, f, r, expected)
	}
	for length := 1; length < len(cursor); length++ {
		checkInvalid(t, f, valid.withCursor(cursor[:length]), "cursor")
	}
}

func TestEveryNodeCanBeNested(t *testing.T) {
	f, _ := newCommunityFixture(t)
	const joinCount, join = 62, `,"join":[{"name":"j","collection":"posts","where":[{"field":"id","parent":"id"}]`
	const innermost = `,"join":[{"name":"j","collection":"posts","where":[{"field":"id","op":"in","value":["a"]}]}]`
	template := `{"collection":"posts","limit":1` + strings.Repeat(join, joinCount) + innermost + strings.Repeat("}]", joinCount) + "}"
	checkEqual(t, "row count", f.read(request{template: template}).Page().Len(), 1)
}

func TestExtremeLimitsAndOffsets(t *testing.T) {
	f, _ := newCommunityFixture(t)
	for expected, r := range map[int]request{
		1: {template: `{"collection":"likes"}`, limit: 1}, query.DefaultLimit: {template: `{"collection":"likes"}`},
		len(f.documents["likes"]): {template: `{"collection":"likes"}`, limit: query.MaxLimit},
		0:                         {template: `{"collection":"follows"}`, offset: math.MaxUint64},
	} {
		checkEqual(t, "row count", f.read(r).Page().Len(), min(expected, query.MaxLimit))
	}
}

func TestCostIsTheWorstCaseOfSeeksAndEntries(t *testing.T) {
	f := newFixture(t, loadCommunitySchema(), nil)
	for template, expected := range map[string]int{
		`{"collection":"users","join":[{"name":"j","collection":"users"}]}`:                                                          1 + 100*(1+1+100),
		`{"collection":"posts","limit":10,"order_by":["created_at"],"where":[{"field":"hashtags","op":"in","value":["a","b","c"]}]}`: 3 + 10*3,
		`{"collection":"users","limit":1,"exclude":[{"collection":"blocks"}]}`:                                                       4 + 30*(1+1+1),
	} {
		checkEqual(t, template, f.read(request{template: template}).Cost(), expected)
	}
}

func TestQueryFileAsUsersSaveIt(t *testing.T) {
	f, _ := newCommunityFixture(t)
	clean := "{\n\"collection\": \"users\",\n\"limit\": 3\n}"
	saved := "\ufeff\r\n" + strings.ReplaceAll(clean, "\n", "\r\n\r\n") + "\r\n"
	checkEqual(t, "answer", f.read(request{template: saved}), f.read(request{template: clean}))
}

func TestListOverItsLimitIsAProvenErrorAndNeverAShorterTimeline(t *testing.T) {
	f, _ := newCommunityFixture(t)
	const template = `{"siblings":[{"name":"follows","collection":"follows","limit":%d}],
		"collection":"posts","where":[{"field":"owner","op":"in","sibling":"follows","select":"target"}],"order_by":["created_at"]}`
	checkEqual(t, "follow count", f.read(request{template: fmt.Sprintf(template, 20)}).Sibling("follows").Len(), 20)
	r := request{template: fmt.Sprintf(template, 19)}
	if _, err := f.verify(r, f.prove(r)); !errors.Is(err, query.ErrCostLimit) {
		t.Fatalf("error is %v, expected ErrCostLimit", err)
	}
}

func TestCursorOfARebuiltIndexIsRefused(t *testing.T) {
	r := request{template: `{"collection":"posts","index":"by_topic","where":[{"field":"topic","value":"sailing"}]}`, limit: 1}
	records := []schema.Record{}
	for _, id := range []string{"a", "b"} {
		records = append(records, schema.Record{Collection: "posts", Fields: fields{"id": id, "owner": "u", "topic": "sailing", "created_at": "2020-01-01T00:00:00Z", "text": ""}})
	}
	before := newFixture(t, loadCommunitySchema(), records)
	cursor := before.read(r).NextCursor()
	checkEqual(t, "second page", listIDs(before.read(r.withCursor(cursor)).Page()), []string{"b"})
	// The new index of that name has columns of the same types: topic, like_count and id.
	definition := before.schema.CopyDefinition()
	definition.Collections[1].Indexes[1].Fields = []string{"topic", "like_count"}
	checkInvalid(t, newFixture(t, must(schema.Compile(definition)), records), r.withCursor(cursor), "predates a schema change")
}

func TestNewIndexIsUsedOnlyAfterItsBackfill(t *testing.T) {
	current := loadCommunitySchema()
	definition := current.CopyDefinition()
	definition.Collections[5].Indexes = append(definition.Collections[5].Indexes, schema.IndexDefinition{Name: "by_owner", Fields: []string{"owner"}})
	changed, r := must(current.PrepareVersion1Change(must(schema.Compile(definition)))), request{template: `{"collection":"tips","where":[{"field":"owner","value":"u"}]}`}
	checkInvalid(t, newFixture(t, changed, nil), r, `index "tips/by_owner" is still being backfilled`)
	finished := must(changed.FinishBackfill(must(must(changed.FindCollection("tips")).FindIndex("by_owner"))))
	checkEqual(t, "tree", newFixture(t, finished, nil).read(r).Explain()[0].Tree, "tips/by_owner")
}

func TestCacheSeparatesSchemasAndEvicts(t *testing.T) {
	var cache query.Cache
	s, template := loadCommunitySchema(), []byte(`{"collection":"users"}`)
	first := must(cache.GetPlan(s, template))
	if _, err := cache.GetPlan(loadSocialSchema(1, "primary"), template); err == nil || must(cache.GetPlan(s, template)) != first {
		t.Fatal("the cache returned the plan of another schema, or planned twice")
	}
	for limit := range query.MaxLimit {
		must(cache.GetPlan(s, fmt.Appendf(nil, `{"collection":"users","limit":%d}`, limit)))
	}
	if must(cache.GetPlan(s, template)) == first {
		t.Fatalf("the cache still holds its first plan after %d others", query.MaxLimit)
	}
}

// FuzzQuery checks that any request is refused, or is proven and verifies to the same answer.
func FuzzQuery(fuzzer *testing.F) {
	data := community{documentCount: 200, followCount: 8}
	f := newFixture(fuzzer, loadCommunitySchema(), slices.Collect(data.generateShard(0, 1)))
	for _, operator := range data.listOperators() {
		fuzzer.Add([]byte(operator.template), must(operator.encodeArguments()), f.read(operator.request).PreviousCursor())
	}
	fuzzer.Fuzz(func(t *testing.T, template, arguments, cursor []byte) {
		plan, err := query.NewPlan(f.schema, template)
		var direct query.Result
		if f.prover.Reset(); err == nil {
			direct, err = new(query.Executor).Execute(plan, arguments, cursor, f.prover)
		}
		if errors.Is(err, query.ErrInvalidQuery) {
			return
		}
		var proof trie.Proof
		if err = errors.Join(err, proof.Verify(must(f.prover.AppendProof(nil)), f.prover.Root())); err != nil {
			t.Fatal(err)
		}
		verified := must(new(query.Executor).Execute(plan, arguments, cursor, &proof))
		checkEqual(t, "answer", []any{verified, verified.PreviousCursor(), verified.Explain()}, []any{direct, direct.PreviousCursor(), direct.Explain()})
		// Only a proof shows that a full page is the last.
		if next := verified.NextCursor(); next != nil {
			checkEqual(t, "next cursor", next, direct.NextCursor())
		} else if next = direct.NextCursor(); next != nil {
			checkEqual(t, "rows after the end", must(new(query.Executor).Execute(plan, arguments, next, f.prover)).Page().Len(), 0)
		}
	})
}
