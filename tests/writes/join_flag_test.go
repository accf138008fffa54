package writes

import (
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// Row.Decode returns the JSON form of a row, which `proofjoin query` prints too.
func TestKnownIssuePutOfARowsJSONFormRemovesAHiddenField(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "collections": [{"name": "lists", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "int"}, {"name": "items_truncated", "type": "bool", "optional": true}]}]}`)})
	f.mustWrite(f.admin, proofjoin.Put("lists", proofjoin.Fields{"id": 0, "items_truncated": true}))
	items := proofjoin.From("lists").Exclude(proofjoin.From("lists").Where("id", proofjoin.Equal, proofjoin.Parent("id")))
	readRow := func() proofjoin.Row {
		result, err := f.session.Query(t.Context(), proofjoin.From("lists").Where("id", proofjoin.Equal, 0).Join("items", items).Build())
		requireNoError(t, err)
		return result.Page().At(0)
	}
	f.mustWrite(f.admin, proofjoin.Put("lists", readRow().Fields()))
	if !readRow().GetBool("items_truncated") {
		t.Fatal("a put of Row.Fields removed items_truncated")
	}
	object := readRow().Decode().(map[string]any)
	delete(object, "items")
	f.mustWrite(f.admin, proofjoin.Put("lists", object))
	if readRow().GetBool("items_truncated") {
		t.Fatal("a put of Row.Decode kept items_truncated; remove this known issue from the README")
	}
}
