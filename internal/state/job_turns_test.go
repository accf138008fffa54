package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const (
	scannedNoteCount = 3000
	// scannedOwnerCount exceeds the number of blocks of each test, which may delete an account in each.
	scannedOwnerCount = 300
)

// newScanFixture has notes without an index by owner, of which ann owns every tenth. A pass over them takes many steps.
func newScanFixture(t *testing.T) *fixture {
	s := schematest.Parse(t, notesSchemaJSON)
	seed := newFixture(t, s, state.Options{})
	var documents []schema.Document
	for index := range scannedOwnerCount {
		documents = append(documents, (&write.Account{Owner: fmt.Sprint("u", index), Keys: derivePublicKeys("u")}).Encode(s))
	}
	for index := range scannedNoteCount {
		owner := "cat"
		if index%10 == 0 {
			owner = "ann"
		}
		documents = append(documents, seed.encodeDocument("notes", fields{"id": fmt.Sprintf("%04d", index), "owner": owner, "text": strings.Repeat("x", 1000), "created_at": "2020-01-01T00:00:00Z"}))
	}
	return newFixture(t, s, state.Options{MaxBlockWork: 4 << 10}, documents...)
}

// countDeletionBlocks returns the number of blocks until the deletion of ann is done. The admin's write in each is getOperation(index).
func (f *fixture) countDeletionBlocks(getOperation func(index int) write.Operation) (blockCount int) {
	for ; blockCount < scannedOwnerCount && !f.isDeletionDone("ann"); blockCount++ {
		f.expectStatus(write.Applied, "admin", getOperation(blockCount))
	}
	return blockCount
}

func newNumberedDeletion(index int) write.Operation { return newDeleteAccount(fmt.Sprint("u", index)) }

// newUnindexedCollection returns the schema change that adds a collection without an index by owner.
func (f *fixture) newUnindexedCollection(name string) write.Operation {
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections = append(definition.Collections, schema.CollectionDefinition{
		Name: name, Fields: definition.Collections[0].Fields[:2], PrimaryKey: []string{"id"}, Write: schema.WriteDefinition{OwnerField: "owner"},
	})
	return f.newSetSchema(definition)
}

func countUndisturbedDeletionBlocks(t *testing.T) int {
	f := newScanFixture(t)
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	return f.countDeletionBlocks(newNumberedDeletion)
}

func TestRepeatedDeletionRestartsNothing(t *testing.T) {
	expected := countUndisturbedDeletionBlocks(t)
	for name, newRepetition := range map[string]func(*fixture) write.Operation{
		"delete_account": func(*fixture) write.Operation { return newDeleteAccount("ann") },
		"import": func(f *fixture) write.Operation {
			return f.newAccountImport(write.Account{Owner: "ann", Deletion: write.DeletionDone})
		},
	} {
		f := newScanFixture(t)
		f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
		if blockCount := f.countDeletionBlocks(func(int) write.Operation { return newRepetition(f) }); blockCount > expected {
			t.Errorf("with %s in each block, the deletion took %d blocks or more, expected %d", name, blockCount, expected)
		}
		if f.expectStatus(write.Applied, "admin", newRepetition(f)); !f.isDeletionDone("ann") {
			t.Errorf("%s after the deletion was done has made it running", name)
		}
	}
}

// Only rules version 2 could leave such a document. The manual's remedy is to repeat the deletion.
func TestRepeatedDeletionRemovesADocumentThatRemained(t *testing.T) {
	seed := newDefaultFixture(t)
	s := seed.machine.GetSchema()
	f := newFixture(t, s, state.Options{}, (&write.Account{Owner: "dan", Deletion: write.DeletionDone}).Encode(s), seed.encodeDocument("settings", fields{"owner": "dan"}))
	f.expectStatus(write.Applied, "admin", newDeleteAccount("dan"))
	if f.finishJobs(); len(f.listOwners()) != 0 || !f.isDeletionDone("dan") {
		t.Errorf("the documents are %q, expected none and a deletion that is done", f.listOwners())
	}
}

// The name of the second scan is a hash, so about half of these sort before the first.
func TestLaterDeletionsDoNotStarveAnEarlierScan(t *testing.T) {
	expected := 3 * countUndisturbedDeletionBlocks(t)
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		f := newScanFixture(t)
		f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
		f.executeBlock()
		f.expectStatus(write.Applied, "admin", f.newUnindexedCollection(name))
		if blockCount := f.countDeletionBlocks(newNumberedDeletion); blockCount > expected {
			t.Errorf("with the new collection %q, the deletion took %d blocks or more, expected at most %d", name, blockCount, expected)
		}
		if f.finishJobs(); f.countLeaves("notes") != scannedNoteCount*9/10 {
			t.Errorf("found %d notes, expected those of cat", f.countLeaves("notes"))
		}
	}
}

func TestDeletionsOfRulesVersion4GiveTheRootsOfItsRelease(t *testing.T) {
	// The release with rules version 4 computed these roots, and the work of all blocks.
	for seed, expected := range []string{"b4deb91d13e5ff69 198879", "bb0313b7bad18dab 194860", "1fcafacedb6390a5 198050", "d7c6e06d22c67060 200701"} {
		f, random, workBytes := newScanFixture(t), rand.New(rand.NewPCG(uint64(seed), 1)), 0
		f.rules, f.jobRandom, f.jobAllowance = state.RulesVersion4, rand.New(rand.NewPCG(uint64(seed), 2)), 1<<16
		f.onBlock = func(_ state.Input, effects *state.Effects) { workBytes += effects.WorkBytes }
		for round := range 200 {
			switch operation := newNumberedDeletion(random.IntN(round + 1)); {
			case round%50 == 10:
				f.expectStatus(write.Applied, "admin", f.newUnindexedCollection(fmt.Sprint("added", seed, "_", round)))
			case round%20 == 0:
				f.expectStatus(write.Applied, "admin", newDeleteAccount("ann"), f.newAccountImport(write.Account{Owner: "u0", Deletion: write.DeletionDone}))
			default:
				f.expectStatus(write.Applied, "admin", operation)
			}
		}
		if root := f.store.Latest().Root(); fmt.Sprintf("%x %d", root[:8], workBytes) != expected {
			t.Errorf(`seed %d: root and work are "%x %d", expected %q`, seed, root[:8], workBytes, expected)
		}
		// The upgrade finishes every deletion that the release began.
		f.rules, f.jobRandom = 0, nil
		if f.finishJobs(); !f.isDeletionDone("ann") {
			t.Errorf("seed %d: no job is left, but the deletion of ann is not done", seed)
		}
		f.checkIndexes()
	}
}
