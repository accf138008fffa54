package writes

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const rankedNotesSchema = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "write": {"roles": ["admin"]},
	"fields": [{"name": "id", "type": "int"}, {"name": "topic", "type": "int"}, {"name": "rank", "type": "int"}],
	"indexes": [{"name": "by_rank", "fields": ["topic", "rank"]}, {"name": "by_topic", "fields": ["topic"]}]}]}`

// startRankedNotes stores two notes, of which the one with id 2 has the lower rank.
func startRankedNotes(t *testing.T) *fixture {
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(rankedNotesSchema)})
	f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": 1, "topic": 0, "rank": 2}), proofjoin.Put("notes", proofjoin.Fields{"id": 2, "topic": 0, "rank": 1}))
	return f
}

// setNoteIndexes waits for the change, and returns the snapshot in which its tasks have not yet run.
func setNoteIndexes(t *testing.T, f *fixture, drops []string, indexes ...schema.IndexDefinition) proofjoin.Querier {
	t.Helper()
	text, err := f.session.FetchSchema(t.Context())
	requireNoError(t, err)
	var definition schema.Definition
	requireNoError(t, json.Unmarshal(text, &definition))
	definition.Drop, definition.Collections[0].Indexes = drops, indexes
	text, err = json.Marshal(definition)
	requireNoError(t, err)
	receipt, err := f.session.Write(t.Context(), f.admin, proofjoin.SetSchema(text))
	requireNoError(t, err)
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	return f.client.AtHeight(receipt.Height)
}

func requireNoteIDs(t *testing.T, querier proofjoin.Querier, builder proofjoin.Builder, expected ...int64) {
	t.Helper()
	result, err := querier.Query(t.Context(), builder.Build())
	requireNoError(t, err)
	var ids []int64
	for row := range result.Page().All() {
		ids = append(ids, row.GetInt("id"))
	}
	if !slices.Equal(ids, expected) {
		t.Errorf("the ids at height %d are %d, expected %d", result.Height, ids, expected)
	}
}

func requireQueryError(t *testing.T, querier proofjoin.Querier, builder proofjoin.Builder, expected error, expectedText string) {
	t.Helper()
	if _, err := querier.Query(t.Context(), builder.Build()); !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected %v with %q", err, expected, expectedText)
	}
}

func TestReplacingAnIndexKeepsTheOrderOfAQuery(t *testing.T) {
	t.Parallel()
	f := startRankedNotes(t)
	unordered := proofjoin.From("notes").Where("topic", proofjoin.Equal, 0)
	ranked := unordered.OrderBy("rank")
	requireNoteIDs(t, f.session, unordered, 1, 2)
	requireNoteIDs(t, f.session, ranked, 2, 1)

	byTopic := schema.IndexDefinition{Name: "by_topic", Fields: []string{"topic"}}
	duringRebuild := setNoteIndexes(t, f, nil, schema.IndexDefinition{Name: "by_rank", Fields: []string{"topic", "rank"}, Countable: true}, byTopic)
	requireNoteIDs(t, duringRebuild, unordered, 1, 2)
	requireQueryError(t, duringRebuild, ranked, proofjoin.ErrIndexNotReady, "")

	countedByRank := schema.IndexDefinition{Name: "counted_by_rank", Fields: []string{"topic", "rank"}, Countable: true}
	duringChange := setNoteIndexes(t, f, []string{"notes/by_rank"}, byTopic, countedByRank)
	requireNoteIDs(t, duringChange, unordered, 1, 2)
	requireQueryError(t, duringChange, ranked, proofjoin.ErrIndexNotReady, "")
	requireNoteIDs(t, f.session, unordered, 1, 2)
	requireNoteIDs(t, f.session, ranked, 2, 1)

	setNoteIndexes(t, f, []string{"notes/by_topic"}, countedByRank)
	requireQueryError(t, f.session, unordered, proofjoin.ErrInvalidRequest, `"order_by": ["rank"]`)
}

func TestOneRowNeedsACheckedUniqueIndex(t *testing.T) {
	t.Parallel()
	f := startRankedNotes(t)
	lookup := proofjoin.From("notes").Where("topic", proofjoin.Equal, 0).Where("rank", proofjoin.Equal, 1)
	requireQueryError(t, f.session, lookup.One(), proofjoin.ErrInvalidRequest, "is not unique")

	duringCheck := setNoteIndexes(t, f, []string{"notes/by_topic"}, schema.IndexDefinition{Name: "by_rank", Fields: []string{"topic", "rank"}, Unique: true})
	requireQueryError(t, duringCheck, lookup.One(), proofjoin.ErrIndexNotReady, "")
	requireNoteIDs(t, duringCheck, lookup.List(), 2)
	requireNoteIDs(t, f.session, lookup.One(), 2)
	requireNoteIDs(t, f.session, lookup.List(), 2)
	requireQueryError(t, f.session, lookup, proofjoin.ErrInvalidRequest, `"one": true`)
}

func TestCursorOfADroppedIndexIsNotReadInAnotherOrder(t *testing.T) {
	t.Parallel()
	f := startRankedNotes(t)
	unordered := proofjoin.From("notes").Where("topic", proofjoin.Equal, 0).Limit(1)
	var nextPages []proofjoin.Query
	for _, query := range []proofjoin.Query{unordered.Build(), unordered.Descending().Build()} {
		result, err := f.session.Query(t.Context(), query)
		requireNoError(t, err)
		nextPage := query.WithCursor(result.NextCursor())
		_, err = f.session.Query(t.Context(), nextPage)
		requireNoError(t, err)
		nextPages = append(nextPages, nextPage)
	}
	setNoteIndexes(t, f, []string{"notes/by_topic"}, schema.IndexDefinition{Name: "by_rank", Fields: []string{"topic", "rank"}})
	for _, nextPage := range nextPages {
		if _, err := f.session.Query(t.Context(), nextPage); !errors.Is(err, proofjoin.ErrInvalidRequest) {
			t.Errorf("error is %v, expected ErrInvalidRequest", err)
		}
	}
}
