package sdk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// newSetSchema returns the change to schemaJSON from the current revision.
func (c *fakeCluster) newSetSchema(schemaJSON string) proofjoin.Operation {
	c.t.Helper()
	text, err := proofjoin.WithRevision([]byte(schemaJSON), c.fetchRevision())
	requireSuccess(c.t, err)
	return proofjoin.SetSchema(text)
}

func (c *fakeCluster) fetchRevision() string {
	c.t.Helper()
	change, err := c.openSession(proofjoin.Options{}).FetchSchemaChange(c.t.Context())
	requireSuccess(c.t, err)
	return change.Revision
}

// newLikeIndexChange declares the index "only_like". Each retentionSeconds makes another schema.
func newLikeIndexChange(t *testing.T, cluster *fakeCluster, isUnique bool, retentionSeconds int64) proofjoin.Operation {
	t.Helper()
	var definition schema.Definition
	requireSuccess(t, json.Unmarshal([]byte(socialschema.JSON), &definition))
	likes := &definition.Collections[2]
	likes.Indexes = append(likes.Indexes, schema.IndexDefinition{Name: "only_like", Fields: []string{"post"}, Unique: isUnique})
	definition.ChangeStream.RetentionSeconds = retentionSeconds
	text, err := json.Marshal(definition)
	requireSuccess(t, err)
	return cluster.newSetSchema(string(text))
}

// addUniqueLikeIndex returns the session that made the change, once the check has ended.
func addUniqueLikeIndex(t *testing.T, cluster *fakeCluster, hasDuplicates bool) *proofjoin.Session {
	t.Helper()
	if cluster.apply(social.Like("ada", "post")); hasDuplicates {
		cluster.apply(social.Like("bob", "post"))
	}
	admin := cluster.openSession(proofjoin.Options{})
	_, err := admin.Write(t.Context(), cluster.admin, newLikeIndexChange(t, cluster, true, 0))
	requireSuccess(t, err)
	time.Sleep(2 * time.Second)
	return admin
}

func resendDeclaredSchema(t *testing.T, cluster *fakeCluster, session *proofjoin.Session) {
	t.Helper()
	text, err := session.FetchSchema(t.Context())
	requireSuccess(t, err)
	_, err = session.Write(t.Context(), cluster.admin, proofjoin.SetSchema(text))
	requireSuccess(t, err)
}

func requireCheckResult(t *testing.T, err error, hasDuplicates bool) {
	t.Helper()
	if hasDuplicates {
		requireClass(t, err, proofjoin.ErrNotUnique)
	} else {
		requireSuccess(t, err)
	}
}

func restoreSession(t *testing.T, cluster *fakeCluster, session *proofjoin.Session) *proofjoin.Session {
	t.Helper()
	saved, err := session.Save()
	requireSuccess(t, err)
	restored, err := cluster.openClient(proofjoin.Options{}).RestoreSession(saved)
	requireSuccess(t, err)
	return restored
}

func TestSchemaWaitOfAnySessionReportsACheckBeforeALaterChange(t *testing.T) {
	for _, hasDuplicates := range []bool{false, true} {
		t.Run(fmt.Sprint(hasDuplicates), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				base := cluster.fetchRevision()
				admin := addUniqueLikeIndex(t, cluster, hasDuplicates)
				checked := cluster.fetchRevision()
				cluster.apply(newLikeIndexChange(t, cluster, !hasDuplicates, 7200))
				for _, session := range []*proofjoin.Session{admin, restoreSession(t, cluster, admin), cluster.openSession(proofjoin.Options{})} {
					requireCheckResult(t, session.WaitForSchemaChange(t.Context()), hasDuplicates)
					requireCheckResult(t, session.WaitForSchemaChangeSince(t.Context(), base), hasDuplicates)
					requireSuccess(t, session.WaitForSchemaChangeSince(t.Context(), checked))
				}
			})
		})
	}
}

func TestSchemaWaitReportsTheLastChangeSinceItsOwnRevision(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin := addUniqueLikeIndex(t, cluster, true)
		checked := cluster.fetchRevision()
		requireClass(t, admin.WaitForSchemaChangeSince(t.Context(), checked), proofjoin.ErrNotUnique)
		resendDeclaredSchema(t, cluster, admin)
		requireSuccess(t, admin.WaitForSchemaChangeSince(t.Context(), checked))
		requireClass(t, admin.WaitForSchemaChangeSince(t.Context(), "0000000000000000.5"), proofjoin.ErrInvalidRequest)
	})
}

func TestSchemaWaitOmitsAViolationWhoseIndexWasCheckedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin := addUniqueLikeIndex(t, cluster, true)
		resendDeclaredSchema(t, cluster, admin)
		cluster.apply(social.Unlike("bob", "post"))
		cluster.apply(newLikeIndexChange(t, cluster, true, 0))
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
	})
}

func TestSchemaWaitOmitsARemovedConstraint(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin := addUniqueLikeIndex(t, cluster, false)
		cluster.apply(newLikeIndexChange(t, cluster, false, 0))
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
	})
}

func TestSchemaWaitResolvesAChangeWithoutAReceipt(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * write.ResultRetention} {
		for _, hasDuplicates := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, " ", hasDuplicates), func(t *testing.T) {
				simulate(t, func(t *testing.T, cluster *fakeCluster) {
					if cluster.apply(social.Like("ada", "post")); hasDuplicates {
						cluster.apply(social.Like("bob", "post"))
					}
					admin := cluster.openSession(proofjoin.Options{})
					_, withheld := withholdWrite(t, cluster, admin, newLikeIndexChange(t, cluster, true, 0))
					cluster.propose(withheld)
					time.Sleep(2 * time.Second)
					resendDeclaredSchema(t, cluster, cluster.openSession(proofjoin.Options{}))
					time.Sleep(delay)
					requireCheckResult(t, admin.WaitForSchemaChange(t.Context()), hasDuplicates)
				})
			})
		}
	}
}

func TestSchemaWaitLastsUntilAWithheldChangeExecutesOrExpires(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(social.Like("ada", "post"), social.Like("bob", "post"))
		admin := cluster.openSession(proofjoin.Options{})
		withholdWrite(t, cluster, admin, newLikeIndexChange(t, cluster, true, 0))
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
		_, withheld := withholdWrite(t, cluster, admin, newLikeIndexChange(t, cluster, true, 0))
		time.AfterFunc(time.Second, func() { cluster.propose(withheld) })
		requireClass(t, restoreSession(t, cluster, admin).WaitForSchemaChange(t.Context()), proofjoin.ErrNotUnique)
	})
}

func TestSchemaWaitIgnoresASupersededChange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(social.Like("ada", "post"), social.Like("bob", "post"))
		admin := cluster.openSession(proofjoin.Options{})
		withholdWrite(t, cluster, admin, newLikeIndexChange(t, cluster, true, 0))
		resendDeclaredSchema(t, cluster, admin)
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
	})
}

func TestRevisionFromAnotherSessionIsNotComparedWithAnOlderRoot(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		oldHeight := cluster.apply(social.Like("ada", "post")).Height
		text, err := addUniqueLikeIndex(t, cluster, false).FetchSchema(t.Context())
		requireSuccess(t, err)
		serveOldRoot, requestCount := cluster.serveAt(oldHeight), 0
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if requestCount++; requestCount == 1 {
				return serveOldRoot(request)
			}
			return cluster.serve(request)
		})
		_, err = cluster.openSession(proofjoin.Options{MaxAge: time.Minute}).PlanSchemaChange(t.Context(), bytes.ReplaceAll(text, []byte(`,"unique":true`), nil))
		requireSuccess(t, err)
	})
}
