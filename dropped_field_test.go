package proofjoin_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestWriteMayLeaveADroppedFieldAbsent(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		declareNotes := func(drop, fields string) proofjoin.Operation {
			notes := drop + `"collections": [{"name":"notes","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":8}` + fields + `]},`
			return proofjoin.SetSchema([]byte(strings.Replace(socialschema.JSON, `"collections": [`, notes, 1)))
		}
		cluster.apply(declareNotes("", `,{"name":"score","type":"int","optional":true}`))
		cluster.apply(declareNotes(`"drop":["notes.score"],`, ""))
		type note struct {
			ID    string
			Score *int
		}
		absent := proofjoin.Fields{"id": "a", "score": nil}
		cluster.apply(proofjoin.Put("notes", note{ID: "a"}))
		cluster.apply(proofjoin.Update("notes", absent).IfUnchanged(note{ID: "a"}))
		if len(absent) != 2 {
			t.Errorf("the write changed its argument to %v", absent)
		}
		_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, proofjoin.Put("notes", note{"a", new(0)}))
		requireClass(t, err, proofjoin.ErrInvalidRequest)
	})
}
