package state_test

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// readCounts counts the disk reads of a store. A single read is one of a lone lookup or scan, which overlaps with no other.
// A prefetched read is one of store.Store.PrefetchChanges.
type readCounts struct{ total, single, prefetched atomic.Int64 }

// reopenOnDisk moves the fixture to a store with an empty cache.
func (f *fixture) reopenOnDisk(t *testing.T) *readCounts {
	counts := &readCounts{}
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			counts.total.Add(1)
			if stack := debug.Stack(); bytes.Contains(stack, []byte(".Tree.Get(")) || bytes.Contains(stack, []byte(".Tree.ScanFrom(")) {
				counts.single.Add(1)
			} else if bytes.Contains(stack, []byte(".loadRange(")) {
				counts.prefetched.Add(1)
			}
		}
		return nil
	}))
	f.saveCopy(t, disk)
	f.store = openStore(t, disk)
	f.restartMachine(state.Options{})
	return counts
}

// prepareBlock executes writes without their commit, so the next block reads them through the overlay.
func (f *fixture) prepareBlock(writes []*write.Signed) {
	f.height++
	input := state.Input{Height: f.height, Timestamp: f.timestamp, Rules: state.CurrentRulesVersion, Writes: writes, SkipsJobs: true}
	if err := f.machine.Prepare(input, func(*state.PreparedGroup) error { return nil }); err != nil {
		f.Fatal(err)
	}
	f.Cleanup(f.machine.Close)
}

func (c *readCounts) expectBatchedReads(t *testing.T, run func()) {
	t.Helper()
	// The bookkeeping of a block has a few lone lookups, whatever its size.
	const maxSingleCount = 4
	c.total.Store(0)
	c.single.Store(0)
	if run(); c.single.Load() > maxSingleCount || c.total.Load() == 0 {
		t.Errorf("%d of %d disk reads were single, expected at most %d of at least 1", c.single.Load(), c.total.Load(), maxSingleCount)
	}
}

func TestReferrersUnderTheOverlayAreReadInBatches(t *testing.T) {
	t.Parallel()
	const authorCount, postCount = 8, 12
	s := schematest.Parse(t, strings.Replace(testSchemaJSON, `"owner", "pin_limit": 2`, `"owner", "pin_limit": 10`, 1))
	var documents []schema.Document
	for author := range authorCount {
		owner := fmt.Sprint("author", author)
		documents = append(documents, (&write.Account{Owner: owner, Keys: derivePublicKeys(owner)}).Encode(s))
		for index := range postCount {
			post := newPost(fmt.Sprint(owner, "-", index), owner)
			post["text"] = strings.Repeat("x", 9000) // No leaf holds two.
			post["created_at"] = time.Unix(int64(index), 0)
			document, err := s.Encode(schema.Record{Collection: "posts", Fields: post})
			if err != nil {
				t.Fatal(err)
			}
			documents = append(documents, document)
		}
	}
	f := newFixture(t, s, state.Options{}, documents...)
	f.executeBlock()
	signPosts := func(suffix string) (writes []*write.Signed) {
		for author := range authorCount {
			owner := fmt.Sprint("author", author)
			writes = append(writes, f.signWrite(owner, f.newPut("posts", newPost(owner+suffix, owner))))
		}
		return writes
	}
	counts := f.reopenOnDisk(t)
	f.prepareBlock(signPosts("-x"))
	counts.expectBatchedReads(t, func() { f.prepareBlock(signPosts("-y")) })
}

func TestGroupLoadsItsLeavesBeforeItsCommit(t *testing.T) {
	t.Parallel()
	f := newDefaultFixture(t)
	f.executeBlock(f.signWrite("ann", f.newPut("posts", newPost("stored", "ann"))))
	counts := f.reopenOnDisk(t)
	input := state.Input{Height: f.height + 1, Timestamp: f.timestamp + 1, Rules: state.CurrentRulesVersion, SkipsJobs: true}
	input.Writes = []*write.Signed{f.signWrite("ann", f.newPut("posts", newPost("added", "ann")))}
	if err := f.machine.Prepare(input, func(*state.PreparedGroup) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if f.machine.Close(); counts.prefetched.Load() == 0 {
		t.Error("an uncommitted block prefetched 0 leaves, expected at least 1")
	}
}

func TestUsageCountersAreReadInBatches(t *testing.T) {
	t.Parallel()
	const accountCount = 1500
	s, key := schematest.Parse(t, testSchemaJSON), derivePublicKeys("shared")
	owners, accounts := make([]string, accountCount), make([]schema.Document, accountCount)
	for index := range owners {
		owners[index] = fmt.Sprint(index, strings.Repeat("x", 100))
		accounts[index] = (&write.Account{Owner: owners[index], Keys: key, WriteLimit: 1 + index%2}).Encode(s)
	}
	f := newFixture(t, s, state.Options{}, accounts...)
	signChecks := func() (writes []*write.Signed) {
		for _, owner := range owners {
			writes = append(writes, f.signWith("shared", f.newWrite(owner, newKeyOperation(write.Check, "settings", "ann"))))
		}
		return writes
	}
	f.executeBlock(signChecks()...)
	f.reopenOnDisk(t).expectBatchedReads(t, func() {
		for index, outcome := range f.executeBlock(signChecks()...).Outcomes {
			if expected := [...]write.Status{write.WriteLimitExceeded, write.Applied}[index%2]; outcome.Result.Status != expected {
				t.Fatalf("the second write of account %d has status %v, expected %v", index, outcome.Result.Status, expected)
			}
		}
	})
}

// The stored referrers of an edited profile are whole in the scanned index, so their primary entries and pins need no read.
func TestScannedReferrersAreNotReadAgain(t *testing.T) {
	t.Parallel()
	const authorCount, postCount = 8, 4
	s := schematest.Parse(t, socialschema.JSON)
	seed := newFixture(t, s, state.Options{})
	var documents []schema.Document
	var edits []*write.Signed
	for author := range authorCount {
		owner := fmt.Sprint("author", author)
		for index := range postCount {
			// No leaf holds two posts.
			post := fields{"id": fmt.Sprint(owner, "-", index), "owner": owner, "topic": "t", "text": strings.Repeat("x", 9000), "created_at": time.Unix(int64(index), 0)}
			documents = append(documents, seed.encodeDocument("posts", post))
		}
		edits = append(edits, seed.signWrite("admin", seed.newPut("profiles", fields{"id": owner, "owner": owner, "name": "new", "bio": ""})))
	}
	f := newFixture(t, s, state.Options{}, documents...)
	f.executeBlock()
	f.reopenOnDisk(t)
	startCount := f.store.GetStatistics().PageLoadCount
	f.executeBlock(edits...)
	const changedLeafCount = 2 * authorCount * postCount
	if loadCount := f.store.GetStatistics().PageLoadCount - startCount; loadCount < changedLeafCount || loadCount > changedLeafCount*5/4 {
		t.Errorf("the block loaded %d leaves, expected the %d that it changes and a few others", loadCount, changedLeafCount)
	}
	f.checkRoot()
}
