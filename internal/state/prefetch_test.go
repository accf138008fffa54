package state_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// openColdFixture returns a fixture whose leaves are all on disk, and a block for it.
func openColdFixture(t *testing.T) (*fixture, []*write.Signed) {
	spec := workload.Default()
	spec.Writes.Mix = workload.WriteMix{Like: 5, Post: 3, ProfileUpdate: 1, PostDelete: 1}
	spec.Viral.PostCount = 0
	dataset, err := workload.NewDataset(spec, 0.01)
	if err != nil {
		t.Fatal(err)
	}
	s, directory := schematest.Parse(t, socialschema.JSON), t.TempDir()
	shards, err := dataset.Genesis(s, deriveKey(write.AdminAccount))
	if err == nil {
		_, err = bulkload.Load(t.Context(), directory, s, shards, bulkload.Options{})
	}
	if err != nil {
		t.Fatal(err)
	}
	f := openStoredFixture(t, directory)
	return f, state.VerifyWrites(f.generateBlocks(dataset, 1, 200)[0].Writes, testVerifier)
}

func openStoredFixture(t *testing.T, directory string) *fixture {
	opened, err := store.Open(directory, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	f := &fixture{TB: t, store: opened, timestamp: workload.HistoryEnd}
	f.restartMachine(state.Options{})
	return f
}

// requireFewLoads checks that the store has loaded nearly nothing since it had loaded prefetchedCount pages.
func (f *fixture) requireFewLoads(prefetchedCount int64) {
	// A commit also reads the neighbor of a leaf that it merges, which no key names.
	if loadCount := f.store.GetStatistics().PageLoadCount - prefetchedCount; loadCount > prefetchedCount/50 || prefetchedCount < 200 {
		f.Errorf("%d pages were prefetched and %d loaded later, expected at least 200 and 2%% of that", prefetchedCount, loadCount)
	}
}

func TestPrefetchLoadsWhatTheBlockReadsAndChanges(t *testing.T) {
	f, writes := openColdFixture(t)
	root := f.store.Latest().Root()
	if f.machine.Prefetch(state.Input{Height: 1, Timestamp: f.timestamp, Writes: writes}); f.store.Latest().Root() != root {
		t.Fatal("the prefetch changed the root")
	}
	prefetchedCount := f.store.GetStatistics().PageLoadCount
	f.executeBlock(writes...)
	f.requireFewLoads(prefetchedCount)
}

func TestPrepareLoadsWhatTheCommitChanges(t *testing.T) {
	f, writes := openColdFixture(t)
	// A block prefetches while it waits for the commit of the one before it.
	var blocks []*state.PreparedGroup
	for index, blockWrites := range [][]*write.Signed{nil, writes} {
		input := state.Input{Height: uint64(1 + index), Timestamp: f.timestamp + int64(index), Rules: state.CurrentRulesVersion, Writes: blockWrites}
		if err := f.machine.Prepare(input, func(group *state.PreparedGroup) error {
			blocks = append(blocks, group)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	prefetchedCount := f.store.GetStatistics().PageLoadCount
	for _, prepared := range blocks {
		_, effects, err := f.machine.Commit(prepared)
		if err != nil || slices.ContainsFunc(effects.Outcomes, func(outcome state.Outcome) bool { return outcome.Result.Status != write.Applied }) {
			t.Fatalf("a write was not applied, with error %v", err)
		}
	}
	f.requireFewLoads(prefetchedCount)
}

// The small documents raise the item limit of the scan for owners above the number of large ones.
func TestStepLoadsNoMoreThanItsWork(t *testing.T) {
	const smallCount, largeCount = 2000, 400
	const collection = `"primary_key": ["id"], "write": {"owner_field": "owner"},
		"fields": [{"name": "id", "type": "int"}, {"name": "owner", "type": "string", "max_bytes": 8}, {"name": "text", "type": "string"}]`
	s, directory := schematest.Parse(t, `{"version": 1, "collections": [{"name": "likes", `+collection+`}, {"name": "pages", `+collection+`}]}`), t.TempDir()
	newShard := func(name string, documentCount, textBytes int) bulkload.Shard {
		return func(yield func(schema.Document, error) bool) {
			for id := range documentCount {
				if !yield(s.Encode(schema.Record{Collection: name, Fields: fields{"id": id, "owner": "ann", "text": strings.Repeat("x", textBytes)}})) {
					return
				}
			}
		}
	}
	if _, err := bulkload.Load(t.Context(), directory, s, []bulkload.Shard{newShard("likes", smallCount, 0), newShard("pages", largeCount, 50<<10)}, bulkload.Options{}); err != nil {
		t.Fatal(err)
	}
	f := openStoredFixture(t, directory)
	f.restartMachine(state.Options{MaxBlockWork: 8 << 10})
	var loadCount int64
	f.onBlock = func(input state.Input, _ *state.Effects) {
		previousCount := loadCount
		if loadCount = f.store.GetStatistics().PageLoadCount; loadCount-previousCount > largeCount/8 {
			t.Errorf("block %d loaded %d pages, expected at most %d", input.Height, loadCount-previousCount, largeCount/8)
		}
	}
	f.executeBlock()
	if f.finishJobs(); loadCount < largeCount {
		t.Errorf("the scan loaded %d pages, expected at least %d", loadCount, largeCount)
	}
}
