package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const activityTree = "posts/by_owner/$activity"

// addActivitySets returns the definition of s with activity sets on the index by_owner of posts.
func addActivitySets(s *schema.Schema) schema.Definition {
	definition := s.CopyDefinition()
	posts := definition.Collections[slices.IndexFunc(definition.Collections, func(c schema.CollectionDefinition) bool { return c.Name == "posts" })]
	posts.Indexes[slices.IndexFunc(posts.Indexes, func(index schema.IndexDefinition) bool { return index.Name == "by_owner" })].ActivitySets = true
	return definition
}

func TestActivitySetsEqualNaiveRebuildThroughBackfillAndWrites(t *testing.T) {
	for seed := range *seedCount / 6 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, g, m := newHistory(t, seed, state.Options{MaxBlockWork: []int{0, 600}[seed%2]})
			g.postCount += 30
			for range 20 {
				f.executeRandomBlock(g, m)
			}
			f.expectStatus(write.Applied, write.AdminAccount, f.newSetSchema(addActivitySets(f.machine.GetSchema())))
			for current := f.loadCatalog(); len(current.ListTasks()) > 0; current = f.loadCatalog() {
				if part := current.EncodeActivityPart(); len(part) > 0 {
					t.Fatalf("the activity part is %v during %v, expected it to be empty", part, current.ListTasks())
				}
				f.executeRandomBlock(g, m)
			}
			for range 25 {
				f.executeRandomBlock(g, m)
				f.checkRoot()
			}
			if current := f.loadCatalog(); f.countLeaves(activityTree) == 0 || len(current.EncodeActivityPart()) == 0 || !catalog.IsPublic(current.Public) {
				t.Errorf("found %d sets and the public schema %s, expected sets that it does not declare", f.countLeaves(activityTree), current.Public.JSON)
			}
		})
	}
}

func TestEarlierRulesRejectActivitySets(t *testing.T) {
	for _, rules := range []state.RulesVersion{state.RulesVersion1, state.RulesVersion2, state.RulesVersion3} {
		f := newDefaultFixture(t)
		f.rules = rules
		f.expectStatus(write.InvalidSchema, write.AdminAccount, f.newSetSchema(addActivitySets(f.machine.GetSchema())))
	}
}
