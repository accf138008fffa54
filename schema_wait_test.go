package proofjoin_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// addUniqueIndexAndSetSchemaAgain returns the session that made both changes, and the height of the first.
func addUniqueIndexAndSetSchemaAgain(t *testing.T, cluster *fakeCluster, hasDuplicates bool) (*proofjoin.Session, uint64) {
	t.Helper()
	if cluster.apply(social.Like("ada", "post")); hasDuplicates {
		cluster.apply(social.Like("bob", "post"))
	}
	var definition schema.Definition
	requireSuccess(t, json.Unmarshal([]byte(socialschema.JSON), &definition))
	likes := &definition.Collections[2]
	likes.Indexes = append(likes.Indexes, schema.IndexDefinition{Name: "only_like", Fields: []string{"post"}, Unique: true})
	text, err := json.Marshal(definition)
	requireSuccess(t, err)
	admin := cluster.openSession(proofjoin.Options{})
	first, err := admin.Write(t.Context(), cluster.admin, proofjoin.SetSchema(text))
	requireSuccess(t, err)
	time.Sleep(2 * time.Second)
	text, err = admin.FetchSchema(t.Context())
	requireSuccess(t, err)
	_, err = admin.Write(t.Context(), cluster.admin, proofjoin.SetSchema(text))
	requireSuccess(t, err)
	return admin, first.Height
}

func TestWaitForSchemaChangeReportsAUniqueCheckAcrossALaterChange(t *testing.T) {
	for _, hasDuplicates := range []bool{false, true} {
		t.Run(fmt.Sprint(hasDuplicates), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				_, firstHeight := addUniqueIndexAndSetSchemaAgain(t, cluster, hasDuplicates)
				// The first poll sees the start of the first change, and the next one the end of the second.
				cluster.intercept(cluster.serveAt(firstHeight))
				session := cluster.openSession(proofjoin.Options{MaxAge: time.Minute})
				requireName(t, session, "")
				time.AfterFunc(time.Millisecond, func() { cluster.intercept(nil) })
				if err := session.WaitForSchemaChange(t.Context()); hasDuplicates {
					requireClass(t, err, proofjoin.ErrNotUnique)
				} else {
					requireSuccess(t, err)
				}
			})
		})
	}
}

func TestKnownIssueLateSchemaWaitMissesAFailedUniqueCheck(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin, _ := addUniqueIndexAndSetSchemaAgain(t, cluster, true)
		if err := admin.WaitForSchemaChange(t.Context()); err != nil {
			t.Errorf("WaitForSchemaChange returned %v; if the known issue is fixed, remove it and this test", err)
		}
	})
}
