package writes

import (
	"fmt"
	"strings"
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

// putUserAfterChange writes a struct after an attempt to change a schema with initialFields to drops and fields, whose error it returns.
func putUserAfterChange(t *testing.T, initialFields, drops, fields string) (*fixture, error) {
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, usersSchemaFormat, "", initialFields)})
	_, changeErr := f.session.Write(t.Context(), f.admin, f.newSetSchema(fmt.Appendf(nil, usersSchemaFormat, drops, fields)))
	_, err := f.session.FetchSchema(t.Context())
	requireNoError(t, err)
	_, err = f.session.Write(t.Context(), f.admin, proofjoin.Put("users", struct {
		ID       int
		UserName string
	}{1, "ann"}))
	requireNoError(t, err)
	return f, changeErr
}

func (f *fixture) requireUserField(t *testing.T, name string) {
	result, err := f.session.Query(t.Context(), proofjoin.From("users").Build())
	requireNoError(t, err)
	if actual := result.Page().At(0).GetString(name); actual != "ann" {
		t.Errorf("%s is %q, expected ann", name, actual)
	}
}

func TestStructPrefersADeclaredFieldToADroppedOneOfASimilarName(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct{ drops, fields string }{"username": {`"users.user_name"`, newNameField}, "user_name": {`"users.username"`, oldNameField}} {
		f, err := putUserAfterChange(t, oldNameField+newNameField, change.drops, change.fields)
		requireNoError(t, err)
		f.requireUserField(t, name)
	}
}

func TestSimilarFieldNameCannotBreakAnUntaggedStruct(t *testing.T) {
	t.Parallel()
	for _, fields := range []string{oldNameField + newNameField, newNameField + oldNameField} {
		f, err := putUserAfterChange(t, oldNameField, "", fields)
		if err == nil || !strings.Contains(err.Error(), `new field "username" differs from "user_name" only in case or underscores`) {
			t.Errorf("error is %v, expected the refusal of the new field", err)
		}
		f.requireUserField(t, "user_name")
	}
	f, err := putUserAfterChange(t, oldNameField, `"users.user_name"`, newNameField)
	requireNoError(t, err)
	f.requireUserField(t, "username")
}
