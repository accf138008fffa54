package sdk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const scoreField, dropScore = `,{"name":"score","type":"int","optional":true}`, `"drop":["notes.score"],`

func (c *fakeCluster) declareNotes(drop, fields string) proofjoin.Operation {
	notes := drop + `"collections": [{"name":"notes","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":8}` + fields + `]},`
	return c.newSetSchema(strings.Replace(socialschema.JSON, `"collections": [`, notes, 1))
}

func TestWriteMayLeaveADroppedFieldAbsent(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", scoreField))
		cluster.apply(cluster.declareNotes(dropScore, ""))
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

func TestUpdateUnderACachedDropDoesNotSkipARedeclaredField(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", scoreField))
		cluster.apply(cluster.declareNotes(dropScore, ""))
		session := cluster.openSession(proofjoin.Options{})
		removal := proofjoin.Upsert("notes", proofjoin.Fields{"id": "a", "score": nil})
		_, err := session.Write(t.Context(), cluster.admin, removal)
		requireSuccess(t, err)
		cluster.apply(cluster.declareNotes("", scoreField))
		cluster.apply(proofjoin.Put("notes", proofjoin.Fields{"id": "a", "score": 7}))
		_, err = session.Write(t.Context(), cluster.admin, removal)
		requireClass(t, err, proofjoin.ErrWriteRejected)
		// The rejection has invalidated the cached schema.
		_, err = session.Write(t.Context(), cluster.admin, removal)
		requireSuccess(t, err)
		cluster.apply(proofjoin.Check("notes", proofjoin.Fields{"id": "a"}).IfUnchanged(proofjoin.Fields{"id": "a"}))
	})
}

func TestJoinSurvivesARaisedMaxBytes(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query := proofjoin.From("notes").Join("author", proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parent("owner"))).Build()
		cluster.apply(putProfile("ada", "Ada"))
		for _, maxBytes := range []int{512, 513, 4096} {
			cluster.apply(cluster.declareNotes("", fmt.Sprintf(`,{"name":"owner","type":"string","max_bytes":%d}`, maxBytes)))
			cluster.apply(proofjoin.Put("notes", proofjoin.Fields{"id": "a", "owner": "ada"}),
				proofjoin.Put("notes", proofjoin.Fields{"id": "b", "owner": "ada" + strings.Repeat("\x00", maxBytes-3)}))
			result, err := cluster.openSession(proofjoin.Options{}).Query(t.Context(), query)
			requireSuccess(t, err)
			if page := result.Page(); page.At(0).GetJoin("author").At(0).GetString("name") != "Ada" || !page.At(1).Exists() || page.At(1).GetJoin("author").At(0).Exists() {
				t.Errorf("with max_bytes %d, expected two notes and an author for only the first", maxBytes)
			}
		}
	})
}
