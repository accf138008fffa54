package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// formatExpirySchema gives posts the expiry in keys, and a second one by the optional field ends_at. Views expire after a second.
func formatExpirySchema(keys string) string {
	return fmt.Sprintf(`{"version": 1, "collections": [
		{"name": "posts", "primary_key": ["id"], "tombstones": true,
			"write": {"owner_field": "owner", "takedown_roles": ["moderator"], "quota": {"max_stored_bytes": 100000}},
			"fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 8},
				{"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "ends_at", "type": "timestamp", "optional": true}],
			"indexes": [{"name": "by_time", "fields": ["created_at"] %s}, {"name": "by_end", "fields": ["ends_at"], "sparse": true, "expire_after_seconds": 0}],
			"embedded": [{"name": "view_count", "count": "views", "by": "post"}]},
		{"name": "views", "primary_key": ["post"], "indexes": [{"name": "by_time", "fields": ["created_at"], "expire_after_seconds": 1}],
			"fields": [{"name": "post", "type": "string", "max_bytes": 8, "references": "posts"}, {"name": "created_at", "type": "timestamp", "block_time": true}]}]}`, keys)
}

func newExpiryFixture(t *testing.T, keys string, options state.Options) *fixture {
	return newFixture(t, schematest.Parse(t, formatExpirySchema(keys)), options)
}

// advanceTime executes a block after duration, and then the jobs that it starts.
func (f *fixture) advanceTime(duration time.Duration) {
	f.timestamp += duration.Microseconds()
	f.executeBlock()
	f.finishJobs()
	f.checkRoot()
}

func (f *fixture) expectPostCount(expected uint64) {
	f.Helper()
	if actual := f.countLeaves("posts"); actual != expected {
		f.Fatalf("height %d has %d posts, expected %d", f.height, actual, expected)
	}
}

func (f *fixture) putNumberedPosts(count int) {
	f.Helper()
	for index := range count {
		f.expectStatus(write.Applied, "ann", f.newPut("posts", fields{"id": fmt.Sprint(index), "owner": "ann"}))
	}
}

func TestExpiryDeletesExactlyTheDocumentsUpToTheBlockTime(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t, "", state.Options{})
	// The puts have the next block, the one after it starts the job, and the third has the step.
	stepTime := time.UnixMicro(f.timestamp).Add(3 * blockInterval)
	newEndingPut := func(id string, end any) write.Operation {
		return f.newPut("posts", fields{"id": id, "owner": "ann", "ends_at": end})
	}
	f.expectStatus(write.Applied, "ann", newEndingPut("old", "0001-01-01T00:00:00Z"), newEndingPut("extended", stepTime.Add(-time.Hour)),
		newEndingPut("due", stepTime), newEndingPut("early", stepTime.Add(time.Microsecond)), newEndingPut("endless", nil))
	f.expectStatus(write.Applied, "ann", newEndingPut("extended", stepTime.Add(time.Hour)))
	after := f.readChangePage(changes.Request{}).End
	f.executeBlock()
	f.expectChanges(changes.Request{After: after}, `delete posts "old\x00"`, `delete posts "due\x00"`)
	f.expectPostCount(3)
	f.expectStatus(write.KeyDeleted, "ann", newEndingPut("due", nil))
	f.finishJobs()
	f.expectPostCount(3) // No job starts until "early" has been expired for 2 s.
	f.advanceTime(2 * time.Second)
	f.expectPostCount(2)
	if f.executeBlock().HasJobs {
		t.Error("a job remains, expected none while nothing has expired")
	}
}

func TestExpiryThroughSchemaChanges(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t, "", state.Options{MaxBlockWork: 300})
	setExpiry := func(keys string) {
		f.expectStatus(write.Applied, "admin", f.newSetSchemaText(formatExpirySchema(keys)))
	}
	f.putNumberedPosts(60)
	setExpiry(`, "expire_after_seconds": 3600`)
	f.advanceTime(59 * time.Minute)
	setExpiry(`, "expire_after_seconds": 7200`)
	f.advanceTime(time.Hour)
	f.expectPostCount(60)

	setExpiry(`, "expire_after_seconds": 60`)
	for f.countLeaves("posts") == 60 {
		f.executeBlock()
	}
	setExpiry("")
	remainingCount := f.countLeaves("posts")
	if f.advanceTime(24 * time.Hour); remainingCount == 0 {
		t.Fatal("two steps deleted all posts, expected smaller steps")
	}
	f.expectPostCount(remainingCount)

	setExpiry(`, "expire_after_seconds": 60, "countable": true`) // The index is rebuilt first.
	for len(f.loadCatalog().ListTasks()) > 0 {
		f.executeBlock()
		f.expectPostCount(remainingCount)
	}
	f.advanceTime(0)
	f.expectPostCount(0)

	f = newQuotaFixture(t, "", state.Options{})
	f.rules = state.RulesVersion3
	f.expectStatus(write.InvalidSchema, "admin", write.Operation{Kind: write.SetSchema, Body: []byte(`{"version": 1, "drop": ["posts"], "collections": [{"name": "views",
		"primary_key": ["time"], "fields": [{"name": "time", "type": "timestamp"}], "indexes": [{"name": "by_time", "fields": ["time"], "expire_after_seconds": 1}]}]}`)})
}

func TestExpiryBacklogDelaysNoOtherCollectionAndStaysWithinItsAllowance(t *testing.T) {
	t.Parallel()
	f := newExpiryFixture(t, `, "expire_after_seconds": 3600`, state.Options{})
	f.putNumberedPosts(200)
	f.expectStatus(write.Applied, "admin", f.newPut("views", fields{"post": "199"}))
	f.timestamp, f.jobAllowance = f.timestamp+(2*time.Hour).Microseconds(), 400
	for range 5 {
		before := f.countLeaves("posts")
		if f.executeBlock(); before-f.countLeaves("posts") > 400/18 {
			t.Fatalf("a step deleted %d posts, whose three entries exceed its allowance", before-f.countLeaves("posts"))
		}
	}
	if f.countLeaves("views") != 0 || f.countLeaves("posts") < 100 {
		t.Errorf("found %d views and %d posts, expected the view to expire during the backlog", f.countLeaves("views"), f.countLeaves("posts"))
	}
	f.advanceTime(0)
	f.expectPostCount(0)
}

func TestExpiryWithTakedownsImportsAndADeletedAccount(t *testing.T) {
	t.Parallel()
	const keys = `, "expire_after_seconds": 3600`
	options := state.Options{MaxBlockWork: 300}
	f := newExpiryFixture(t, keys, options)
	var blocks []recordedBlock
	f.onBlock = func(input state.Input, effects *state.Effects) {
		blocks = append(blocks, f.recordBlock(input, effects))
	}
	f.putNumberedPosts(40)
	f.timestamp += (2 * time.Hour).Microseconds()
	const longAgo = "2020-01-01T00:00:00Z"
	f.expectStatus(write.Applied, "admin", asImport(f.newPut("posts", fields{"id": "twice", "owner": "bob", "created_at": longAgo, "ends_at": longAgo})),
		f.newPut("posts", fields{"id": "kept", "owner": "bob"}), newKeyOperation(write.Takedown, "posts", "39"), newDeleteAccount("ann"))
	f.restartMachine(options)
	f.advanceTime(0)
	f.expectPostCount(1)
	takedowns := state.TakedownSet{}
	if err := takedowns.AddState(f.store.Latest()); err != nil || len(takedowns) != 1 || !f.isDeletionDone("ann") {
		t.Errorf("found %d takedowns with the error %v, expected one, and a finished deletion", len(takedowns), err)
	}
	if deletionCount := len(f.listChanges(changes.Request{Collections: []string{"posts"}})) - 42; deletionCount != 41 {
		t.Errorf("the stream has %d removals, expected one for each of 41 posts", deletionCount)
	}
	newExpiryFixture(t, keys, options).replayOverlapped(blocks, true)
}
