package state_test

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestPrefetchLoadsWhatTheBlockReadsAndChanges(t *testing.T) {
	spec := workload.Default()
	spec.Writes.Mix = workload.WriteMix{Like: 5, Post: 3, ProfileUpdate: 1, PostDelete: 1}
	spec.Viral.PostCount = 0
	dataset, err := workload.NewDataset(spec, 0.01)
	if err != nil {
		t.Fatal(err)
	}
	s, directory := parseSchema(t, socialschema.JSON), t.TempDir()
	shards, err := dataset.Genesis(s, deriveKey(write.AdminAccount))
	if err == nil {
		_, err = bulkload.Load(t.Context(), directory, s, shards, bulkload.Options{})
	}
	if err != nil {
		t.Fatal(err)
	}
	opened, err := store.Open(directory, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	f := &fixture{TB: t, store: opened, timestamp: workload.HistoryEnd}
	f.restartMachine(state.Options{})
	writes := state.VerifyWrites(f.generateBlocks(dataset, 1, 200)[0].Writes, []byte(testClusterID))

	var prefetcher state.Prefetcher
	root := opened.Latest().Root()
	if err := prefetcher.Prefetch(opened.Latest(), s, state.Input{Height: 1, Timestamp: f.timestamp, Writes: writes}); err != nil || opened.Latest().Root() != root {
		t.Fatalf("the prefetch changed the root or failed: %v", err)
	}
	prefetchedCount := opened.GetStatistics().PageLoadCount
	for position, outcome := range f.executeBlock(writes...).Outcomes {
		if outcome.Result.Status != write.Applied {
			t.Fatalf("write %d: status is %v, expected applied", position, outcome.Result.Status)
		}
	}
	// A commit also reads the neighbor of a leaf that it merges, which no key names.
	if loadCount := opened.GetStatistics().PageLoadCount - prefetchedCount; loadCount > prefetchedCount/50 || prefetchedCount < int64(len(writes)) {
		t.Errorf("the prefetch loaded %d pages and the block %d, expected at least %d and 2%% of that", prefetchedCount, loadCount, len(writes))
	}
}
