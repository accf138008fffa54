package pagestore

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

type model = storetest.Model

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open("store", options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func (s *Store) evictPages(ctx context.Context, targetBytes int64) error {
	return s.evictAndMovePages(ctx, targetBytes, nil)
}

type generator struct{ storetest.Generator }

func newGenerator(seed uint64) generator { return generator{storetest.NewGenerator(seed)} }

func (g generator) drawOptions() Options {
	return Options{
		FS:              vfs.NewCrashableMem(),
		CacheBytes:      []int64{1, 30 << 10, 1 << 30}[g.IntN(3)],
		ForkChangeCount: []int{2, 16, 0}[g.IntN(3)],
		EngineLimits:    []pageLimits{{1, 1, 2}, {3, 200, 3}, {2, 2000, 4}, {8, 1000, 5}, {}}[g.IntN(5)],
		ChunkBytes:      []uint64{1, 500, 5000, 0}[g.IntN(4)],
		SegmentBytes:    []int64{2000, 20 << 10, 0}[g.IntN(3)],
	}
}

// commitBatch makes random changes to store and expected.
func (g generator) commitBatch(t testing.TB, store *Store, expected model) *Snapshot {
	t.Helper()
	batch := store.NewBatch()
	g.ApplyChanges(t, expected, func(name string, kind trie.Kind) storetest.BatchTree { return batch.Tree(name, kind) })
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	return snapshot
}

func (g generator) checkSnapshot(t testing.TB, snapshot *Snapshot, expected model) {
	t.Helper()
	var prover Prover
	g.CheckState(t, storetest.State{
		Root:    snapshot.Root(),
		GetTree: func(name string) storetest.Tree { return snapshot.Tree(name) },
		StartProof: func() storetest.Prover {
			prover.Reset(snapshot)
			return &prover
		},
	}, expected)
}

// checkDisk verifies the last checkpoint.
func checkDisk(t testing.TB, store *Store) {
	t.Helper()
	view := openView(t, store)
	defer view.Close()
	requireNoError(t, view.Verify(t.Context()))
}

// cleanSegments cleans each sealed segment with probability 1 in divisor.
func (g generator) cleanSegments(t testing.TB, store *Store, divisor int) {
	t.Helper()
	requireNoError(t, store.cleaner.runLock.Acquire(t.Context(), 1))
	defer store.cleaner.runLock.Release(1)
	if g.IntN(2) == 0 {
		requireNoError(t, store.segments.Seal())
	}
	candidates := store.cleaner.listCandidates()
	store.waitForLinks() // A precondition of cleanSegment.
	for _, info := range candidates {
		if g.IntN(divisor) == 0 {
			requireNoError(t, store.cleanSegment(t.Context(), info))
		}
	}
}
