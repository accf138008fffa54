package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// expectTier checks the tier of a document's copy, which is 0 without one, and that all copies equal their entries.
func (f *fixture) expectTier(expected byte, collection, id string) {
	f.Helper()
	value, _, err := f.store.Latest().Tree("$tiers/" + collection).Get(encodeKey(id))
	if tier := append(slices.Clone(value.GetPart(0).Data), 0)[0]; err != nil || tier != expected {
		f.Fatalf("%q of %s has the tier %d and the error %v, expected %d", id, collection, tier, err, expected)
	}
	f.checkRoot()
}

func (f *fixture) writePosts(owner string, start, end int) {
	f.Helper()
	var operations []write.Operation
	for number := start; number < end; number++ {
		operations = append(operations, f.newPut("posts", newPost(fmt.Sprint(owner, number), owner)))
	}
	f.expectStatus(write.Applied, owner, operations...)
}

func TestCopyFollowsItsDocumentThroughTheTiers(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", f.newPut("profiles", fields{"owner": "ann"}))
	f.writePosts("ann", 0, 2)
	f.expectTier(0, "profiles", "ann")
	f.writePosts("ann", 2, 63)
	f.expectTier(5, "profiles", "ann")
	f.writePosts("ann", 63, 150)
	f.expectTier(7, "profiles", "ann")
	f.expectStatus(write.Applied, "ann", f.newPut("profiles", fields{"owner": "ann", "handle": "edited"}))
	f.expectTier(7, "profiles", "ann")
	f.writePosts("bob", 0, 63)
	f.expectTier(0, "profiles", "bob") // It has no profile.

	f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "profiles", "ann"))
	f.expectTier(0, "profiles", "ann")
	if trees, err := state.ListTreesToPurge(f.store.Latest(), f.height-1); err != nil || !slices.Contains(trees, "profiles/$frequent") {
		t.Errorf("the trees to purge are %v with the error %v, expected profiles/$frequent among them", trees, err)
	}
}

func TestEmbeddedCountGivesACopyFrom256UnlessTheEntryIsLarge(t *testing.T) {
	definition := schematest.Parse(t, testSchemaJSON).CopyDefinition()
	definition.Collections[3].Pins = nil // Likes pin their post, which gives a copy earlier.
	s, err := schema.Compile(definition)
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, s, state.Options{})
	operations := []write.Operation{f.newPut("posts", newPost("p", "ann"))}
	for number := range 255 {
		operations = append(operations, f.newLike(fmt.Sprint("u", number), "p"))
	}
	f.expectStatus(write.Applied, write.AdminAccount, operations...)
	f.expectTier(0, "posts", "p")
	f.expectStatus(write.Applied, "bob", f.newLike("bob", "p"))
	f.expectTier(8, "posts", "p")
	f.expectStatus(write.Applied, "bob", newKeyOperation(write.Delete, "likes", "bob", "p"))
	f.expectTier(8, "posts", "p")
	large := newPost("p", "ann")
	large["text"] = strings.Repeat("x", 4096)
	f.expectStatus(write.Applied, "ann", f.newPut("posts", large))
	f.expectTier(0, "posts", "p")
}

func TestRulesVersion1MaintainsCopiesAndAddsNone(t *testing.T) {
	template := newDefaultFixture(t)
	documents := []schema.Document{template.encodeDocument("profiles", fields{"owner": "ann"}), template.encodeDocument("profiles", fields{"owner": "bob"})}
	for number := range 3 {
		post := newPost(fmt.Sprint("old", number), "ann")
		post["created_at"] = "2026-01-01T00:00:00Z"
		documents = append(documents, template.encodeDocument("posts", post))
	}
	f := newFixture(t, template.machine.GetSchema(), state.Options{}, documents...)
	f.rules = state.RulesVersion1
	f.writePosts("ann", 0, 100)
	f.writePosts("bob", 0, 100)
	f.expectTier(1, "profiles", "ann")
	f.expectTier(0, "profiles", "bob")
}

// The random histories of the other tests check copies only if they have some.
func TestRandomHistoriesHaveCopies(t *testing.T) {
	copyCount := 0
	for seed := range 10 {
		f, g, m := newHistory(t, seed, state.Options{})
		for range 40 {
			f.executeRandomBlock(g, m)
		}
		for _, tree := range f.store.Latest().ListTrees() {
			if tree.Name == "profiles/$frequent" || tree.Name == "posts/$frequent" {
				copyCount++
			}
		}
	}
	if copyCount < 5 {
		t.Errorf("10 histories end with %d frequent trees, expected at least 5", copyCount)
	}
}
