package writes

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

const taggedNotesSchema = `{"version": 1, "collections": [{
	"name": "notes",
	"fields": [
		{"name": "id", "type": "string", "max_bytes": 32},
		{"name": "text", "type": "string"},
		{"name": "tags", "type": "string_array", "optional": true, "max_bytes": 8},
		{"name": "quote", "type": "string", "optional": true, "max_bytes": 32, "references": "notes"}
	],
	"primary_key": ["id"],
	"indexes": [{"name": "by_tag", "fields": ["tags"]}],
	"pins": {"order_by": "id", "indexes": ["primary", "by_tag"], "paths": [{"path": "quote", "pin_limit": 16}]}
}]}`

func TestJoinIsCurrentWhetherOrNotArrayEntriesOmitTheirPins(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(taggedNotesSchema)})
	// With 8 tags, the entries of the large note never have pins, and those of the small one only while the target is short.
	tags := strings.Split("abcdefgh", "")
	f.mustWrite(f.admin,
		proofjoin.Put("notes", proofjoin.Fields{"id": "large", "text": strings.Repeat("x", 20_000), "tags": tags, "quote": "target"}),
		proofjoin.Put("notes", proofjoin.Fields{"id": "small", "text": "", "tags": tags, "quote": "target"}))
	query := proofjoin.From("notes").Where("tags", proofjoin.Equal, "c").Limit(10).
		Join("quoted", proofjoin.From("notes").Where("id", proofjoin.Equal, proofjoin.Parent("quote"))).Build()
	for _, expected := range []string{"short", strings.Repeat("y", 20_000), "short again", ""} {
		if expected == "" {
			f.mustWrite(f.admin, proofjoin.Takedown("notes", proofjoin.Fields{"id": "target"}))
		} else {
			f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "target", "text": expected}))
		}
		result, err := f.session.Query(t.Context(), query)
		requireNoError(t, err)
		for index := range 2 {
			text := ""
			for quoted := range result.Page().At(index).GetJoin("quoted").All() {
				text = quoted.GetString("text")
			}
			if text != expected {
				t.Errorf("note %d quotes %.20q, expected %.20q", index, text, expected)
			}
		}
	}
}
