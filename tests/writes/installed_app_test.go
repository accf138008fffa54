package writes

import (
	"errors"
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestKnownIssueRebuildMovesAQueryToAnotherIndex(t *testing.T) {
	t.Parallel()
	const schemaJSON = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "write": {"roles": ["admin"]},
		"fields": [{"name": "id", "type": "int"}, {"name": "topic", "type": "int"}, {"name": "rank", "type": "int"}],
		"indexes": [{"name": "by_rank", "fields": ["topic", "rank"], "countable": %t}, {"name": "by_topic", "fields": ["topic"]}]}]}`
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, schemaJSON, false)})
	_, err := f.session.Write(t.Context(), f.admin,
		proofjoin.Put("notes", proofjoin.Fields{"id": 1, "topic": 0, "rank": 2}), proofjoin.Put("notes", proofjoin.Fields{"id": 2, "topic": 0, "rank": 1}))
	requireNoError(t, err)
	requireFirstID := func(querier proofjoin.Querier, expectedID int64) {
		result, err := querier.Query(t.Context(), proofjoin.From("notes").Where("topic", proofjoin.Equal, 0).Build())
		requireNoError(t, err)
		if id := result.Page().At(0).GetInt("id"); id != expectedID {
			t.Errorf("the first id at height %d is %d, expected %d", result.Height, id, expectedID)
		}
	}
	requireFirstID(f.session, 2)
	receipt, err := f.session.Write(t.Context(), f.admin, proofjoin.SetSchema(fmt.Appendf(nil, schemaJSON, true)))
	requireNoError(t, err)
	// Once this is ErrIndexNotReady, make it a regression test and remove the issue from the README.
	requireFirstID(f.client.AtHeight(receipt.Height), 1)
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
