package state_test

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func (f *fixture) expectSignUp(expected write.Status, owner string) {
	f.Helper()
	f.expectStatus(expected, "registrar", newKeysOperation(write.CreateAccount, owner, owner))
}

// importLastReview imports the review that a scan reaches last. Neither its author dan nor its creator eve has an account.
func (f *fixture) importLastReview() {
	f.Helper()
	f.expectStatus(write.Applied, "admin", f.newImport("reviews", fields{"id": "r", "author": "dan", "creator": "eve"}))
}

func TestRegistrarGainsNoDocumentWithoutAnIndexByOwner(t *testing.T) {
	f := newReviewsFixture(t, "author", false, 0)
	f.importLastReview()
	f.expectStatus(write.UnknownAccount, "admin", f.newImport("reviews", fields{"id": "s", "author": "fay", "creator": "fay"}), newDeleteAccount("nobody"))
	f.expectSignUp(write.PermissionDenied, "dan")
	for _, owner := range []string{"da", "dana", "eve", "fay"} {
		f.expectSignUp(write.Applied, owner)
	}
	f.expectStatus(write.Applied, "admin", newKeysOperation(write.CreateAccount, "dan", "dan"))
}

func TestScanFindsTheOwnersOfEarlierDocuments(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) (f *fixture, owner, unusedName string){
		"genesis": func(t *testing.T) (*fixture, string, string) {
			return newReviewsFixture(t, "creator", false, 900), "nobody", "dan"
		},
		"upgrade": func(t *testing.T) (*fixture, string, string) {
			f := newReviewsFixture(t, "author", false, 900)
			f.rules = state.RulesVersion2
			if f.importLastReview(); f.countLeaves("$owners")+f.countLeaves(state.JobsTree) > 0 {
				t.Error("rules version 2 has recorded an owner or started a job, expected neither")
			}
			f.rules = state.RulesVersion4
			return f, "dan", "eve"
		},
		"first owner field": func(t *testing.T) (*fixture, string, string) {
			f := newReviewsFixture(t, "", false, 900)
			f.importLastReview()
			f.setOwnerField("author")
			return f, "dan", "eve"
		},
		"other owner field": func(t *testing.T) (*fixture, string, string) {
			f := newReviewsFixture(t, "author", false, 900)
			f.importLastReview()
			f.setOwnerField("creator")
			return f, "eve", "dan"
		},
		"dropped index": func(t *testing.T) (*fixture, string, string) {
			f := newReviewsFixture(t, "author", true, 0)
			definition := f.machine.GetSchema().CopyDefinition()
			definition.Collections[0].Indexes, definition.Drop = nil, []string{"reviews/by_author"}
			f.executeBlock(f.signWrite("admin", f.newSetSchema(definition)), f.signWrite("admin", f.newImport("reviews", fields{"id": "r", "author": "dan", "creator": "eve"})))
			return f, "dan", "eve"
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, owner, unusedName := prepare(t)
			f.skipsJobs = true
			f.expectSignUp(write.OwnerScanRunning, "fay")
			f.expectStatus(write.Applied, "admin", newKeysOperation(write.CreateAccount, "gil", "gil"))
			f.skipsJobs = false
			f.restartMachine(state.Options{MaxBlockWork: 2 << 10})
			f.finishJobs()
			f.expectSignUp(write.PermissionDenied, owner)
			f.expectSignUp(write.Applied, unusedName)
		})
	}
}

func TestRegistrarGainsNoDocumentWhileTheIndexByOwnerIsReplaced(t *testing.T) {
	f := newReviewsFixture(t, "author", true, 900)
	f.importLastReview()
	stored := f.machine.GetSchema().CopyDefinition().Collections[0].Indexes[0]
	rebuilt, renamed := stored, stored
	rebuilt.Countable, renamed.Name = true, "renamed"
	setIndexes := func(expected write.Status, indexes ...schema.IndexDefinition) {
		t.Helper()
		definition := f.machine.GetSchema().CopyDefinition()
		if definition.Collections[0].Indexes = indexes; indexes[0].Name != stored.Name {
			definition.Drop = []string{"reviews/" + stored.Name}
		}
		f.expectStatus(expected, "admin", f.newSetSchema(definition))
		f.expectSignUp(write.PermissionDenied, "dan")
	}
	setIndexes(write.InvalidSchema, rebuilt)
	setIndexes(write.InvalidSchema, renamed)
	setIndexes(write.Applied, stored, renamed)
	f.finishJobs()
	setIndexes(write.Applied, rebuilt, renamed)
	setIndexes(write.Applied, renamed)
}

func TestRegistrarGainsNoDocumentInAnyBlockOfTheScanForOwners(t *testing.T) {
	f := newReviewsFixture(t, "", false, 900)
	f.importLastReview()
	f.setOwnerField("author")
	var statuses []write.Status
	for f.countLeaves(state.JobsTree) > 0 {
		statuses = append(statuses, f.executeBlock(f.signWrite("registrar", newKeysOperation(write.CreateAccount, "dan", "dan"))).Outcomes[0].Result.Status)
	}
	if expected := []write.Status{write.OwnerScanRunning, write.PermissionDenied}; !slices.Equal(slices.Compact(statuses), expected) {
		t.Errorf("the distinct statuses are %v, expected %v", statuses, expected)
	}
}

func TestRulesVersion3SignsUpDuringTheScanForOwners(t *testing.T) {
	f := newReviewsFixture(t, "creator", false, 900)
	f.rules = state.RulesVersion3
	f.expectSignUp(write.Applied, "nobody")
	f.rules = state.RulesVersion4
	f.expectSignUp(write.OwnerScanRunning, "fay")
}

func TestEmptyCollectionDelaysNoSignUp(t *testing.T) {
	f := newReviewsFixture(t, "author", false, 0)
	f.expectSignUp(write.Applied, "dan")
	f.setOwnerField("creator")
	f.skipsJobs = true
	f.expectSignUp(write.Applied, "eve")
}
