package writes

import (
	"errors"
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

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
		_, err := f.session.Write(t.Context(), f.admin, f.newSetSchema(text))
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
