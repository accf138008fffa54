package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func newDeleteAccount(owner string) write.Operation {
	return newAccountOperation(write.DeleteAccount, write.Account{Owner: owner})
}

func (f *fixture) newAccountImport(account write.Account) write.Operation {
	document := account.Encode(f.machine.GetSchema())
	return write.Operation{Kind: write.Import, Collection: document.Collection, Key: document.Key, Body: document.Body}
}

func (f *fixture) isDeletionDone(owner string) bool {
	return f.readFields(schema.AccountsName, owner)["deletion"] == write.DeletionDone
}

// listOwners returns the owner of each document that has one, by collection and key.
func (f *fixture) listOwners() map[string]string {
	s, owners := f.machine.GetSchema(), map[string]string{}
	documents, err := statetest.ReadDocuments(f.store.Latest(), s)
	if err != nil {
		f.Fatal(err)
	}
	for _, document := range documents {
		if c, _ := s.FindCollection(document.Collection); c.OwnerField != nil {
			owners[c.Name+string(document.Key)] = string(c.ReadValue(c.OwnerField, document.Key, document.Body))
		}
	}
	return owners
}

func TestWhoMayDeleteAnAccount(t *testing.T) {
	f := newDefaultFixture(t)
	for _, signer := range []string{"bob", "moderator", "registrar"} {
		f.expectStatus(write.PermissionDenied, signer, newDeleteAccount("ann"))
	}
	f.expectStatus(write.InvalidAccount, "admin", newDeleteAccount("admin"))
	f.expectStatus(write.UnknownAccount, "admin", newDeleteAccount("dan"))
	f.expectStatus(write.Applied, "ann", newSetRecoveryKey("ann", "recovery"))
	f.expectStatus(write.PermissionDenied, "ann", newDeleteAccount("ann"))
	f.expectStatusWithKey(write.PermissionDenied, "ann", "recovery", newDeleteAccount("bob"))
	f.expectStatusWithKey(write.Applied, "ann", "recovery", newDeleteAccount("ann"))
	f.expectStatus(write.Applied, "bob", newDeleteAccount("bob"))
	f.expectStatus(write.Applied, "admin", newDeleteAccount("moderator"))
}

func TestDeletedAccountCannotBeTakenOver(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", newPost("p", "ann")), f.newLike("ann", "p"))
	f.expectStatus(write.Applied, "bob", f.newPut("posts", newPost("q", "bob")))
	f.expectStatus(write.ConditionFailed, "bob", newDeleteAccount("bob"), write.Operation{
		Kind: write.Check, Collection: "posts", Key: encodeKey("absent"), Condition: write.Condition{Kind: write.IfPresent},
	})
	if outcome := f.executeBlock(f.signWrite("ann", newDeleteAccount("ann")), f.signWrite("ann", f.newLike("ann", "q"))).Outcomes[1]; outcome.Result.Status != write.AccountDeleted {
		t.Errorf("the next write of the block has status %v, expected account_deleted", outcome.Result.Status)
	}
	f.expectStatus(write.AccountExists, "registrar", newKeysOperation(write.CreateAccount, "ann", "new"))
	for _, operation := range []write.Operation{
		newKeysOperation(write.ReplaceKeys, "ann", "new"),
		f.newAccountImport(write.Account{Owner: "ann", Keys: derivePublicKeys("new")}),
		f.newLike("ann", "q"),
		f.newImport("posts", newPost("r", "ann")),
		f.newPut("posts", newPost("q", "ann")),
	} {
		f.expectStatus(write.AccountDeleted, "admin", operation)
	}
	f.expectStatus(write.KeyDeleted, "bob", f.newPut("posts", newPost("p", "bob")))
	if owners := f.listOwners(); !f.isDeletionDone("ann") || len(owners) != 1 || f.readBody("posts", "q") == nil {
		t.Errorf("the documents are %q, expected only the post of bob", owners)
	}
	if trees, err := state.ListTreesToPurge(f.store.Latest(), 0); err != nil || !slices.Contains(trees, "likes/by_post") || !slices.Contains(trees, schema.AccountsName) {
		t.Errorf("the trees to purge are %v (%v), expected those of the likes and the accounts among them", trees, err)
	}
	f.checkRoot()
}

func TestRulesVersion1DeletesNoAccount(t *testing.T) {
	f := newDefaultFixture(t)
	f.rules = state.RulesVersion1
	f.expectStatus(write.Pending, "ann", newDeleteAccount("ann"))
	f.expectStatus(write.InvalidDocument, "admin", f.newAccountImport(write.Account{Owner: "ann", Deletion: write.DeletionDone}))
}

func TestOwnerOfAMalformedDocumentIsNotRead(t *testing.T) {
	f, random := newDefaultFixture(t), rand.New(rand.NewPCG(1, 1))
	drawBytes := func() (data []byte) {
		for range random.IntN(5) {
			data = append(data, []byte{0, 1, 2, 0x80, 0xff}[random.IntN(5)])
		}
		return data
	}
	for range 300 {
		operation := write.Operation{Kind: write.Put, Collection: []string{"profiles", "posts", "likes"}[random.IntN(3)], Key: drawBytes(), Body: drawBytes()}
		if status := f.executeBlock(f.signWrite("ann", operation)).Outcomes[0].Result.Status; status != write.InvalidDocument && status != write.PermissionDenied {
			t.Fatalf("%+v has status %v, expected a rejection", operation, status)
		}
	}
}

func TestLargeAccountDoesNotDelayTheDeletionOfAnother(t *testing.T) {
	seed := newDefaultFixture(t)
	documents := []schema.Document{seed.encodeDocument("settings", fields{"owner": "bob"})}
	for index := range 2000 {
		documents = append(documents, seed.encodeDocument("likes", fields{"owner": "ann", "post": fmt.Sprint(index), "created_at": "2020-01-01T00:00:00Z"}))
	}
	f := newFixture(t, seed.machine.GetSchema(), state.Options{MaxBlockWork: 4 << 10}, documents...)
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	f.expectStatus(write.Applied, "bob", newDeleteAccount("bob"))
	for range 3 {
		f.executeBlock()
	}
	if f.isDeletionDone("ann") || !f.isDeletionDone("bob") {
		t.Errorf("the deletions are done for ann: %t, and for bob: %t, expected only the second", f.isDeletionDone("ann"), f.isDeletionDone("bob"))
	}
}

func TestAccountThatJoinsAScanLateAwaitsTheNextPass(t *testing.T) {
	seed := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	var documents []schema.Document
	for index, owner := range slices.Concat([]string{"ann", "bob"}, slices.Repeat([]string{"cat"}, 3000), []string{"ann", "bob"}) {
		documents = append(documents, seed.encodeDocument("notes", fields{"id": fmt.Sprintf("%04d", index), "owner": owner, "text": "", "created_at": "2020-01-01T00:00:00Z"}))
	}
	f := newFixture(t, seed.machine.GetSchema(), state.Options{MaxBlockWork: 4 << 10}, documents...)
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	for f.readBody("notes", "0000") != nil {
		f.executeBlock()
	}
	f.expectStatus(write.Applied, "bob", newDeleteAccount("bob"))
	for !f.isDeletionDone("ann") {
		f.executeBlock()
	}
	if f.isDeletionDone("bob") || f.readBody("notes", "0001") == nil || f.readBody("notes", "3003") != nil {
		t.Fatal("expected the first pass to delete only the last note of bob, and to leave that deletion running")
	}
	for !f.isDeletionDone("bob") {
		f.executeBlock()
	}
	if count := f.countLeaves("notes"); count != 3000 {
		t.Errorf("found %d notes, expected the 3000 of cat", count)
	}
}

func TestCheckReportsADocumentOfADeletedAccount(t *testing.T) {
	seed := newDefaultFixture(t)
	s := seed.machine.GetSchema()
	for deletion, expected := range map[string][]string{write.DeletionRunning: nil, write.DeletionDone: {"dan"}} {
		f := newFixture(t, s, state.Options{}, (&write.Account{Owner: "dan", Deletion: deletion}).Encode(s),
			seed.encodeDocument("settings", fields{"owner": "cat"}), seed.encodeDocument("settings", fields{"owner": "dan"}), seed.encodeDocument("profiles", fields{"owner": "dan"}))
		var owners []string
		options := bulkload.Options{OnDeletedOwner: func(owner string) { owners = append(owners, owner) }}
		if _, err := bulkload.Check(t.Context(), t.TempDir(), f.loadCatalog(), f.store.Latest(), options); err != nil || !slices.Equal(owners, expected) {
			t.Errorf("with deletion %q, the reported owners are %q (%v), expected %q", deletion, owners, err, expected)
		}
	}
}

func TestWriteThatDeletesItsAccountStoresNoLaterDocument(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.AccountDeleted, "ann", newDeleteAccount("ann"), f.newLike("ann", "p"))
	f.expectStatus(write.AccountDeleted, "ann", newDeleteAccount("ann"), f.newUpdate("posts", newPost("p", "ann")))
	f.expectStatus(write.Applied, "ann", f.newLike("ann", "p"), newDeleteAccount("ann"))
}

// Accounts are deleted while others write and the machine restarts. In half of the histories, the posts have no index by owner until a schema change.
func TestAccountDeletionRemovesExactlyItsDocumentsInBoundedSteps(t *testing.T) {
	const userCount, maxBlockWork = 8, 2 << 10
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 3)), userCount: userCount, postCount: 300}
			definition := drawSchema(t, g.Rand).CopyDefinition()
			posts := &definition.Collections[2]
			if seed%2 == 0 {
				posts.Indexes[0].Fields, posts.Indexes[2].Fields = []string{"created_at"}, []string{"like_count"}
			}
			s, err := schema.Compile(definition)
			if err != nil {
				t.Fatal(err)
			}
			var accounts []schema.Document
			for index := range userCount {
				accounts = append(accounts, (&write.Account{Owner: fmt.Sprint("u", index), Keys: derivePublicKeys("u")}).Encode(s))
			}
			options := state.Options{MaxBlockWork: maxBlockWork}
			f, expected, deleted := newFixture(t, s, options, accounts...), map[string]string{}, map[string]bool{}
			f.jobRandom = rand.New(rand.NewPCG(uint64(seed), 4))
			writeDocuments := func(count int) {
				var steps []step
				var writes []*write.Signed
				for len(steps) < count {
					if next := g.drawStep(); next.kind == write.Put && next.collection != "moderation" {
						steps, writes = append(steps, next), append(writes, f.signSteps([]step{next}))
					}
				}
				for index, outcome := range f.executeBlock(writes...).Outcomes {
					if operation, owner := writes[index].Operations[0], steps[index].content["owner"].(string); outcome.Result.Status == write.Applied {
						if expected[operation.Collection+string(operation.Key)] = owner; deleted[owner] {
							t.Fatalf("height %d stored a document of the deleted account %s", f.height, owner)
						}
					}
				}
			}
			for range 40 {
				writeDocuments(15)
			}
			schemaChangeRound := g.IntN(60)
			for round := 0; round < 30 || f.countLeaves(state.JobsTree) > 0; round++ {
				if owner := g.drawUser(); round < 30 && round%6 == 0 {
					f.expectStatus(write.Applied, "admin", newDeleteAccount(owner))
					deleted[owner] = true
				}
				if round == schemaChangeRound {
					posts.Indexes = append(posts.Indexes, schema.IndexDefinition{Name: "added", Fields: []string{"owner", "score"}})
					f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
				}
				if writeDocuments(g.IntN(4)); g.IntN(4) == 0 {
					f.restartMachine(options)
				}
				if _, _, byteCount := f.measureBlock(); byteCount > maxBlockWork*state.WorkUnitBytes/2 || round > 1000 {
					t.Fatalf("round %d rewrote %d bytes, expected a bounded step and an end", round, byteCount)
				}
				for name, owner := range f.listOwners() {
					if deleted[owner] && f.isDeletionDone(owner) {
						t.Fatalf("height %d: the deletion of %s is done, but it owns %q", f.height, owner, name)
					}
				}
			}
			maps.DeleteFunc(expected, func(_, owner string) bool { return deleted[owner] })
			if difference := cmp.Diff(expected, f.listOwners()); difference != "" {
				t.Errorf("the documents differ (-expected +actual):\n%s", difference)
			}
			for owner := range deleted {
				if !f.isDeletionDone(owner) {
					t.Errorf("no job is left, but the deletion of %s is not done", owner)
				}
			}
			f.checkRoot()
			f.checkIndexes()
		})
	}
}
