package proofjoin_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func newLikeIndexChange(t *testing.T, isUnique bool) proofjoin.Operation {
	t.Helper()
	var definition schema.Definition
	requireSuccess(t, json.Unmarshal([]byte(socialschema.JSON), &definition))
	likes := &definition.Collections[2]
	likes.Indexes = append(likes.Indexes, schema.IndexDefinition{Name: "only_like", Fields: []string{"post"}, Unique: isUnique})
	text, err := json.Marshal(definition)
	requireSuccess(t, err)
	return proofjoin.SetSchema(text)
}

// addUniqueLikeIndex returns the session that made the change, and its height, once the check has ended.
func addUniqueLikeIndex(t *testing.T, cluster *fakeCluster, hasDuplicates bool) (*proofjoin.Session, uint64) {
	t.Helper()
	if cluster.apply(social.Like("ada", "post")); hasDuplicates {
		cluster.apply(social.Like("bob", "post"))
	}
	admin := cluster.openSession(proofjoin.Options{})
	first, err := admin.Write(t.Context(), cluster.admin, newLikeIndexChange(t, true))
	requireSuccess(t, err)
	time.Sleep(2 * time.Second)
	return admin, first.Height
}

func resendDeclaredSchema(t *testing.T, cluster *fakeCluster, session *proofjoin.Session) {
	t.Helper()
	text, err := session.FetchSchema(t.Context())
	requireSuccess(t, err)
	_, err = session.Write(t.Context(), cluster.admin, proofjoin.SetSchema(text))
	requireSuccess(t, err)
}

// addUniqueIndexAndSetSchemaAgain returns the session that made both changes, and the height of the first.
func addUniqueIndexAndSetSchemaAgain(t *testing.T, cluster *fakeCluster, hasDuplicates bool) (*proofjoin.Session, uint64) {
	t.Helper()
	admin, firstHeight := addUniqueLikeIndex(t, cluster, hasDuplicates)
	resendDeclaredSchema(t, cluster, admin)
	return admin, firstHeight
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

func TestLateSchemaWaitReportsAUniqueCheckOnce(t *testing.T) {
	for _, hasDuplicates := range []bool{false, true} {
		t.Run(fmt.Sprint(hasDuplicates), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				admin, _ := addUniqueIndexAndSetSchemaAgain(t, cluster, hasDuplicates)
				if hasDuplicates {
					requireClass(t, admin.WaitForSchemaChange(t.Context()), proofjoin.ErrNotUnique)
				}
				requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
			})
		})
	}
}

func TestLateSchemaWaitFailsAfterAnotherSessionClearsTheReport(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin, _ := addUniqueLikeIndex(t, cluster, true)
		other := cluster.openSession(proofjoin.Options{})
		resendDeclaredSchema(t, cluster, other)
		requireSuccess(t, other.WaitForSchemaChange(t.Context()))
		requireClass(t, admin.WaitForSchemaChange(t.Context()), proofjoin.ErrNotUnique)
	})
}

func TestSchemaWaitOmitsAFailedCheckThatTheSessionHasFetched(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin, _ := addUniqueLikeIndex(t, cluster, true)
		if change, err := admin.FetchSchemaChange(t.Context()); err != nil || len(change.Violations) != 1 {
			t.Fatalf("FetchSchemaChange returned %+v and %v, expected one violation", change, err)
		}
		resendDeclaredSchema(t, cluster, admin)
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
	})
}

func TestSchemaWaitOmitsAConstraintThatTheSessionHasRemoved(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		admin, _ := addUniqueLikeIndex(t, cluster, false)
		_, err := admin.Write(t.Context(), cluster.admin, newLikeIndexChange(t, false))
		requireSuccess(t, err)
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
	})
}

func TestSchemaWaitResolvesAChangeWithoutAReceipt(t *testing.T) {
	for name, test := range map[string]struct {
		usesSameSession bool
		delay           time.Duration
	}{
		"cleared by another session": {},
		"cleared by the session":     {usesSameSession: true},
		"result not retained":        {delay: 2 * write.ResultRetention},
	} {
		for _, hasDuplicates := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", hasDuplicates), func(t *testing.T) {
				simulate(t, func(t *testing.T, cluster *fakeCluster) {
					if cluster.apply(social.Like("ada", "post")); hasDuplicates {
						cluster.apply(social.Like("bob", "post"))
					}
					admin, clearing := cluster.openSession(proofjoin.Options{}), cluster.openSession(proofjoin.Options{})
					_, withheld := withholdWrite(t, cluster, admin, newLikeIndexChange(t, true))
					cluster.propose(withheld)
					if time.Sleep(2 * time.Second); test.usesSameSession {
						clearing = admin
					}
					resendDeclaredSchema(t, cluster, clearing)
					if time.Sleep(test.delay); hasDuplicates {
						requireClass(t, admin.WaitForSchemaChange(t.Context()), proofjoin.ErrNotUnique)
					}
					requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
				})
			})
		}
	}
}

func TestSchemaWaitLastsUntilAWithheldChangeExecutesOrExpires(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(social.Like("ada", "post"), social.Like("bob", "post"))
		admin := cluster.openSession(proofjoin.Options{})
		withholdWrite(t, cluster, admin, newLikeIndexChange(t, true))
		requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
		_, withheld := withholdWrite(t, cluster, admin, newLikeIndexChange(t, true))
		time.AfterFunc(time.Second, func() { cluster.propose(withheld) })
		requireClass(t, admin.WaitForSchemaChange(t.Context()), proofjoin.ErrNotUnique)
	})
}

func TestSchemaWaitIgnoresASupersededChange(t *testing.T) {
	for _, isResolved := range []bool{false, true} {
		for _, hasEarlierFailure := range []bool{false, true} {
			t.Run(fmt.Sprint(isResolved, " ", hasEarlierFailure), func(t *testing.T) {
				simulate(t, func(t *testing.T, cluster *fakeCluster) {
					cluster.apply(social.Like("ada", "post"), social.Like("bob", "post"))
					admin := cluster.openSession(proofjoin.Options{})
					_, applied := withholdWrite(t, cluster, admin, newLikeIndexChange(t, hasEarlierFailure))
					cluster.propose(applied)
					time.Sleep(2 * time.Second)
					lostID, _ := withholdWrite(t, cluster, admin, newLikeIndexChange(t, true))
					if resendDeclaredSchema(t, cluster, admin); isResolved {
						_, err := admin.Resolve(t.Context(), lostID)
						requireClass(t, err, proofjoin.ErrWriteRejected)
					}
					if hasEarlierFailure {
						requireClass(t, admin.WaitForSchemaChange(t.Context()), proofjoin.ErrNotUnique)
					}
					requireSuccess(t, admin.WaitForSchemaChange(t.Context()))
				})
			})
		}
	}
}
