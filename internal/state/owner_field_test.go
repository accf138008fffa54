package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// newReviewsFixture returns reviews of which ann is the author of each second one, and the creator of each third one.
func newReviewsFixture(t *testing.T, ownerField string, isIndexed bool, reviewCount int) *fixture {
	indexes := ""
	if isIndexed {
		indexes = `{"name": "by_author", "fields": ["author"]}`
	}
	s := schematest.Parse(t, fmt.Sprintf(`{"version": 1, "collections": [{"name": "reviews", "primary_key": ["id"], "write": {"owner_field": %q}, "indexes": [%s], "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "author", "type": "string", "max_bytes": 8}, {"name": "creator", "type": "string"}]}]}`, ownerField, indexes))
	seed, owners := newFixture(t, s, state.Options{}), []string{"ann", "bob", "nobody"}
	var documents []schema.Document
	for index := range reviewCount {
		documents = append(documents, seed.encodeDocument("reviews", fields{"id": fmt.Sprint(index), "author": owners[index%2], "creator": owners[index%3]}))
	}
	return newFixture(t, s, state.Options{MaxBlockWork: 2 << 10}, documents...)
}

func (f *fixture) setOwnerField(name string) {
	f.Helper()
	definition := f.machine.GetSchema().CopyDefinition()
	if f.rules == state.RulesVersion3 {
		definition.Drop = []string{definition.Collections[0].Name + "@" + definition.Collections[0].Write.OwnerField}
	}
	definition.Collections[0].Write.OwnerField = name
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
}

func (f *fixture) countDocumentsOf(expectedOwner string) (count int) {
	for _, owner := range f.listOwners() {
		if owner == expectedOwner {
			count++
		}
	}
	return count
}

func TestNewOwnerFieldDeletesTheDocumentsOfDeletedAccounts(t *testing.T) {
	f := newReviewsFixture(t, "", false, 900)
	f.expectStatus(write.Applied, "admin", newDeleteAccount("ann"))
	f.finishJobs()
	f.setOwnerField("creator")
	changeHeight := f.height
	f.executeBlock()
	f.setOwnerField("creator")
	f.finishJobs()
	if count := f.countLeaves("reviews"); count != 600 || f.countDocumentsOf("ann") != 0 {
		t.Errorf("found %d reviews, %d of ann, expected only the 600 of others", count, f.countDocumentsOf("ann"))
	}
	if trees, err := state.ListTreesToPurge(f.store.Latest(), changeHeight); err != nil || !slices.Contains(trees, "reviews") {
		t.Errorf("the trees to purge are %v (%v), expected reviews among them", trees, err)
	}
	f.checkRoot()
}

func TestDeletionIsNotDoneBeforeItCoversANewOwnerField(t *testing.T) {
	for _, isIndexed := range []bool{false, true} {
		for _, ownerFields := range [][]string{{"creator"}, {"creator", "author"}, {"creator", "author", "creator"}} {
			f := newReviewsFixture(t, "author", isIndexed, 1200)
			f.expectStatus(write.Applied, "admin", newDeleteAccount("ann"))
			f.executeBlock()
			for _, name := range ownerFields {
				if f.setOwnerField(name); f.isDeletionDone("ann") && name == ownerFields[0] {
					t.Fatal("the deletion ended before the schema change")
				}
			}
			for range 200 {
				if !f.isDeletionDone("ann") {
					f.executeBlock()
				}
			}
			if count := f.countDocumentsOf("ann"); !f.isDeletionDone("ann") || count != 0 {
				t.Errorf("index %t, owner fields %q: the deletion is done: %t, and ann owns %d reviews", isIndexed, ownerFields, f.isDeletionDone("ann"), count)
			}
			f.finishJobs()
			f.checkRoot()
		}
	}
}

func TestCopyOfAStateWithDocumentsOfADeletedAccountDeletesThem(t *testing.T) {
	f := newReviewsFixture(t, "", false, 30)
	f.rules = state.RulesVersion2
	f.expectStatus(write.Applied, "admin", newDeleteAccount("ann"), newDeleteAccount("cat"))
	f.finishJobs()
	f.setOwnerField("creator")
	if _, err := bulkload.Check(t.Context(), t.TempDir(), f.loadCatalog(), f.store.Latest(), bulkload.Options{}); err != nil {
		t.Fatal(err)
	}

	directory, s := t.TempDir(), f.machine.GetSchema()
	if _, err := bulkload.Load(t.Context(), directory, s, bulkload.ListShards(s, f.store.Latest()), bulkload.Options{}); err != nil {
		t.Fatal(err)
	}
	loaded, err := store.Open(directory, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer loaded.Close()
	copied := &fixture{TB: t, store: loaded, timestamp: f.timestamp}
	if copied.restartMachine(state.Options{}); copied.isDeletionDone("ann") || !copied.isDeletionDone("cat") {
		t.Error("expected only the deletion of ann, who owns documents, to run again")
	}
	if copied.finishJobs(); !copied.isDeletionDone("ann") || copied.countLeaves("reviews") != 20 {
		t.Errorf("the copy has %d reviews, expected the 20 of others and a finished deletion", copied.countLeaves("reviews"))
	}
}
