package state_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestPurgeCoversEveryTreeThatHeldAReference(t *testing.T) {
	const id, link = `{"name": "id", "type": "string", "max_bytes": 32}`, "taken-down-link"
	f := newFixture(t, schematest.Parse(t, `{"version": 1, "collections": [
		{"name": "previews", "primary_key": ["id"], "fields": [`+id+`], "embedded": [{"name": "post_count", "count": "posts", "by": "link"}]},
		{"name": "posts", "primary_key": ["id"], "fields": [`+id+`, {"name": "link", "type": "string", "max_bytes": 32, "references": "previews"}]},
		{"name": "shares", "primary_key": ["id"], "indexes": [{"name": "by_time", "fields": ["created_at"]}],
			"fields": [`+id+`, {"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "post", "type": "string", "max_bytes": 32, "references": "posts"}],
			"pins": {"indexes": ["by_time"], "order_by": "created_at", "paths": [{"path": "post", "pin_limit": 4}, {"path": "post.link", "pin_limit": 4}]}}]}`), state.Options{})
	f.expectStatus(write.Applied, "admin", f.newPut("posts", fields{"id": "p", "link": link}), f.newPut("shares", fields{"id": "s", "post": "p"}))
	var holders []string
	for _, tree := range f.store.Latest().ListTrees() {
		if err := f.store.Latest().Tree(tree.Name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
			if bytes.Contains(key, []byte(link)) || bytes.Contains(value, []byte(link)) {
				holders = append(holders, tree.Name)
			}
			return true
		}); err != nil {
			t.Fatal(err)
		}
	}
	f.expectStatus(write.Applied, "admin", newKeyOperation(write.Takedown, "posts", "p"))
	trees, err := state.ListTreesToPurge(f.store.Latest(), 0)
	if err != nil || len(holders) < 4 || slices.ContainsFunc(holders, func(name string) bool { return !slices.Contains(trees, name) }) {
		t.Errorf("the trees to purge are %v with error %v, expected all of %v, which are at least 4", trees, err, holders)
	}
}

func TestPurgeCoversACollectionThatLosesItsOwnerFieldDuringADeletion(t *testing.T) {
	for _, isIndexed := range []bool{false, true} {
		f := newReviewsFixture(t, "author", isIndexed, 1200)
		f.expectStatus(write.Applied, "admin", newDeleteAccount("ann"))
		for f.countLeaves("reviews") == 1200 {
			f.executeBlock()
		}
		if f.setOwnerField(""); f.isDeletionDone("ann") {
			t.Fatal("the deletion ended before the schema change")
		}
		f.finishJobs()
		if trees, err := state.ListTreesToPurge(f.store.Latest(), 0); err != nil || !slices.Contains(trees, "reviews") {
			t.Errorf("with isIndexed %v, the trees to purge are %v (%v), expected reviews among them", isIndexed, trees, err)
		}
	}
}

func TestPurgeCoversThePositionsOfJobs(t *testing.T) {
	f := newReviewsFixture(t, "author", false, 1200)
	f.expectStatus(write.Applied, "admin", newDeleteAccount("ann"))
	f.finishJobs()
	if trees, err := state.ListTreesToPurge(f.store.Latest(), 0); err != nil || !slices.Contains(trees, state.JobsTree) {
		t.Errorf("the trees to purge are %v (%v), expected %s, whose scan positions are primary keys", trees, err, state.JobsTree)
	}
}
