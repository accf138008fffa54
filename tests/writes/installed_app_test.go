package writes

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

const (
	notesSchemaFormat = `{"version": 1, "drop": [%s], "collections": [{"name": "notes", "primary_key": ["id"], "write": {"roles": ["admin"]},
		"fields": [{"name": "id", "type": "int"}, {"name": "topic", "type": "int"}, {"name": "rank", "type": "int"}],
		"indexes": [%s{"name": "by_topic", "fields": ["topic"]}]}]}`
	rankIndex          = `{"name": "by_rank", "fields": ["topic", "rank"]}, `
	countableRankIndex = `{"name": "by_rank", "fields": ["topic", "rank"], "countable": true}, `
	secondRankIndex    = `{"name": "by_rank2", "fields": ["topic", "rank"], "countable": true}, `
)

// startRankedNotes stores two notes, of which the one with id 2 has the lower rank.
func startRankedNotes(t *testing.T) *fixture {
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, notesSchemaFormat, "", rankIndex)})
	_, err := f.session.Write(t.Context(), f.admin,
		proofjoin.Put("notes", proofjoin.Fields{"id": 1, "topic": 0, "rank": 2}), proofjoin.Put("notes", proofjoin.Fields{"id": 2, "topic": 0, "rank": 1}))
	requireNoError(t, err)
	return f
}

// requireFirstNoteAfterChange checks a query without order_by at the height of the change, and then waits for its tasks.
func requireFirstNoteAfterChange(t *testing.T, f *fixture, drops, indexes string, expectedID int64) {
	t.Helper()
	receipt, err := f.session.Write(t.Context(), f.admin, proofjoin.SetSchema(fmt.Appendf(nil, notesSchemaFormat, drops, indexes)))
	requireNoError(t, err)
	result, err := f.client.AtHeight(receipt.Height).Query(t.Context(), proofjoin.From("notes").Where("topic", proofjoin.Equal, 0).Build())
	requireNoError(t, err)
	if id := result.Page().At(0).GetInt("id"); id != expectedID {
		t.Errorf("the first id at height %d is %d, expected %d", result.Height, id, expectedID)
	}
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
}

func TestRebuildThatChangesTheOrderOfAQueryIsRefused(t *testing.T) {
	t.Parallel()
	f := startRankedNotes(t)
	_, err := f.session.Write(t.Context(), f.admin, proofjoin.SetSchema(fmt.Appendf(nil, notesSchemaFormat, "", countableRankIndex)))
	if err == nil || !strings.Contains(err.Error(), `"notes/by_rank@by_topic"`) {
		t.Fatalf("the rebuild has error %v, expected a refusal that names its entry", err)
	}
	requireFirstNoteAfterChange(t, f, "", rankIndex+secondRankIndex, 2)
	requireFirstNoteAfterChange(t, f, `"notes/by_rank@by_topic"`, countableRankIndex+secondRankIndex, 1)
}

func TestKnownIssueReplacingAnIndexMovesAQueryToAnotherOne(t *testing.T) {
	t.Parallel()
	f := startRankedNotes(t)
	requireFirstNoteAfterChange(t, f, "", rankIndex+secondRankIndex, 2)
	// Once the id is 2, make this a regression test and remove the issue from the README.
	requireFirstNoteAfterChange(t, f, `"notes/by_rank"`, secondRankIndex, 1)
}

const (
	usersSchemaFormat = `{"version": 1, "drop": [%s], "collections": [{"name": "users", "primary_key": ["id"], "write": {"roles": ["admin"]},
		"fields": [{"name": "id", "type": "int"}%s]}]}`
	oldNameField = `, {"name": "user_name", "type": "string", "optional": true}`
	newNameField = `, {"name": "username", "type": "string", "optional": true}`
)

// putUserAfterRename writes a struct after the schema has gained newNameField, and then been changed to drops and fields.
func putUserAfterRename(t *testing.T, drops, fields string) (*fixture, error) {
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, usersSchemaFormat, "", oldNameField)})
	for _, text := range [][]byte{fmt.Appendf(nil, usersSchemaFormat, "", oldNameField+newNameField), fmt.Appendf(nil, usersSchemaFormat, drops, fields)} {
		_, err := f.session.Write(t.Context(), f.admin, proofjoin.SetSchema(text))
		requireNoError(t, err)
	}
	_, err := f.session.Write(t.Context(), f.admin, proofjoin.Put("users", struct {
		ID       int
		UserName string
	}{1, "ann"}))
	return f, err
}

func TestStructPrefersADeclaredFieldToADroppedOneOfASimilarName(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct{ drops, fields string }{"username": {`"users.user_name"`, newNameField}, "user_name": {`"users.username"`, oldNameField}} {
		f, err := putUserAfterRename(t, change.drops, change.fields)
		requireNoError(t, err)
		result, err := f.session.Query(t.Context(), proofjoin.From("users").Build())
		requireNoError(t, err)
		if actual := result.Page().At(0).GetString(name); actual != "ann" {
			t.Errorf("%s is %q, expected ann", name, actual)
		}
	}
}

func TestKnownIssueSimilarFieldNameBreaksAnUntaggedStruct(t *testing.T) {
	t.Parallel()
	if _, err := putUserAfterRename(t, "", oldNameField+newNameField); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("error is %v, expected the known issue", err)
	}
}
