package query_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// newRankedFixture has an index for each word of indexes: one field for each letter, then "!" for unique.
// The primary key is k and l. The document with the smallest key has the greatest r.
func newRankedFixture(t *testing.T, indexes string) *fixture {
	var definitions []string
	for word := range strings.FieldsSeq(indexes) {
		letters, isUnique := strings.CutSuffix(word, "!")
		definitions = append(definitions, fmt.Sprintf(`{"name":%q,"fields":%s,"unique":%t,"countable":true}`,
			strings.ReplaceAll(word, "!", "_unique"), encodeJSON(strings.Split(letters, "")), isUnique))
	}
	s := must(schema.Parse(fmt.Appendf(nil, `{"version":1,"collections":[{"name":"c","primary_key":["k","l"],"indexes":[%s],"fields":[`+
		`{"name":"k","type":"int"},{"name":"l","type":"int"},{"name":"t","type":"int"},{"name":"r","type":"int"}]}]}`, strings.Join(definitions, ","))))
	return newFixture(t, s, []schema.Record{
		{Collection: "c", Fields: fields{"k": 1, "l": 2, "t": 0, "r": 2}}, {Collection: "c", Fields: fields{"k": 2, "l": 1, "t": 0, "r": 1}},
	})
}

// bindAsVersion1 returns the error of a replica for a request of an SDK of query version 1.
func (f *fixture) bindAsVersion1(r request) (requiresUpgrade bool, err error) {
	arguments := must(r.encodeArguments())
	arguments[0] = 1
	plan, err := query.NewPlan(f.schema, []byte(r.template))
	if err == nil {
		err = new(query.Executor).Bind(plan, arguments, r.cursor)
	}
	return query.RequiresUpgrade(err, arguments), err
}

func TestQueryDeterminesItsOrderAndResultType(t *testing.T) {
	const (
		byT, byR      = `"where":[{"field":"t","value":0}]`, `"where":[{"field":"r","value":2}]`
		byKey         = `"where":[{"field":"k","value":1},{"field":"l","value":2}]`
		first, second = `{"k":1,"l":2,"r":2,"t":0}`, `{"k":2,"l":1,"r":1,"t":0}`
		keyOrder      = `[` + first + `,` + second + `]`
		rankOrder     = `[` + second + `,` + first + `]`
	)
	for name, test := range map[string]struct {
		indexes, members, expected, expectedError string
		requiresUpgrade                           bool
	}{
		"key order":                      {indexes: "t tr", members: byT, expected: keyOrder},
		"later index with the key order": {indexes: "tr t", members: byT, expected: keyOrder, requiresUpgrade: true},
		"implicit order":                 {indexes: "tr", members: byT, expectedError: `set "order_by": ["r"]`, requiresUpgrade: true},
		"implicit order of the key":      {indexes: "tl", members: byT, expectedError: `set "order_by": ["l"]`, requiresUpgrade: true},
		"implicit order of ties":         {indexes: "trl", members: byT + `,"order_by":["r"]`, expectedError: `set "order_by": ["r","l"]`, requiresUpgrade: true},
		"implicit order of a join":       {indexes: "tr", members: `"join":[{"name":"j","collection":"c",` + byT + `}]`, expectedError: `join[0]`, requiresUpgrade: true},
		"stated order":                   {indexes: "t tr", members: byT + `,"order_by":["r"]`, expected: rankOrder},
		"named index":                    {indexes: "t tr", members: byT + `,"index":"tr"`, expected: rankOrder},
		"column after the key":           {indexes: "tklr", members: byT, expected: keyOrder},
		"column before a listed key": {
			indexes: "tklr", members: `"where":[{"field":"t","value":0},{"field":"k","op":"in","value":[1,2]}]`, expectedError: `["l","r"]`, requiresUpgrade: true,
		},
		"count":                        {indexes: "tr", members: byT + `,"count":true`, expected: "2"},
		"exclusion":                    {indexes: "tr r!", members: `"exclude":[{"collection":"c",` + byT + `},{"collection":"c",` + byR + `}]`, expected: "[]"},
		"unique index":                 {indexes: "r!", members: byR, expectedError: `set "one": true`, requiresUpgrade: true},
		"count by a unique index":      {indexes: "r!", members: byR + `,"count":true`, expected: "1"},
		"later unique index":           {indexes: "r r!", members: byR, expected: `[` + first + `]`},
		"row by a unique index":        {indexes: "r!", members: byR + `,"one":true`, expected: first},
		"list by a unique index":       {indexes: "r!", members: byR + `,"one":false`, expected: `[` + first + `]`},
		"row without a unique index":   {indexes: "t", members: byT + `,"one":true`, expectedError: `{"fields":["t"],"unique":true}`},
		"row by a part of its fields":  {indexes: "tr!", members: byT + `,"one":true`, expectedError: `is not unique`},
		"row by primary key":           {members: byKey, expected: first},
		"stated row by primary key":    {members: byKey + `,"one":true`, expected: first},
		"list by primary key":          {members: byKey + `,"one":false`, expectedError: `use op "in"`},
		"row by a list":                {indexes: "r!", members: `"where":[{"field":"r","op":"in","value":[1,2]}],"one":true`, expectedError: `several documents`},
		"result type of a count":       {indexes: "r!", members: byR + `,"one":true,"count":true`, expectedError: `take no one`},
		"result type of an exclusion":  {indexes: "r!", members: `"exclude":[{"collection":"c","one":true,` + byR + `}]`, expectedError: `take only`},
		"no index covers the equality": {members: byT, expectedError: `no index serves`},
	} {
		t.Run(name, func(t *testing.T) {
			f, r := newRankedFixture(t, test.indexes), request{template: `{"collection":"c",` + test.members + `}`}
			if test.expectedError != "" {
				checkInvalid(t, f, r, test.expectedError)
			} else {
				checkEqual(t, "page", encodeJSON(f.read(r).Page().Decode()), test.expected)
			}
			requiresUpgrade, err := f.bindAsVersion1(r)
			if isRefused := test.requiresUpgrade || test.expectedError != ""; requiresUpgrade != test.requiresUpgrade || isRefused != (err != nil) {
				t.Errorf("query version 1 has the error %v, which requires an upgrade: %t, expected %t", err, requiresUpgrade, test.requiresUpgrade)
			}
		})
	}
}

func TestErrorNamesAnIndexThatServesTheQuery(t *testing.T) {
	const schemaFormat = `{"version":1,"collections":[{"name":"c","primary_key":["k"],"fields":[{"name":"k","type":"int"},` +
		`{"name":"n","type":"int","min":0,"max":9},{"name":"o","type":"int","optional":true}],"indexes":[{"name":"s","fields":["o"],"sparse":true}%s]}]}`
	for members, expected := range map[string]string{
		`"count":true`:                          `{"fields":["k"],"countable":true}`,
		`"sum":"n"`:                             `{"fields":["k"],"countable":true,"sum":"n"}`,
		`"offset":1`:                            `{"fields":["k"],"countable":true}`,
		`"where":[{"field":"o","op":"absent"}]`: `{"fields":["o"],"sparse":false}`,
		`"order_by":["o"]`:                      `{"fields":["o"],"sparse":false}`,
	} {
		template := []byte(`{"collection":"c",` + members + `}`)
		if _, err := query.NewPlan(must(schema.Parse(fmt.Appendf(nil, schemaFormat, ""))), template); err == nil || !strings.HasSuffix(err.Error(), expected) {
			t.Errorf("%s has the error %v, expected one that names %s", template, err, expected)
		}
		if _, err := query.NewPlan(must(schema.Parse(fmt.Appendf(nil, schemaFormat, `,{"name":"added",`+expected[1:]))), template); err != nil {
			t.Errorf("%s has the error %v with the index %s, expected none", template, err, expected)
		}
	}
}
