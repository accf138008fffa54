package nodestore

import (
	"bytes"
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

var stressSeedCount = flag.Uint64("stress-seeds", 6, "the number of seeds of TestConcurrentUseOfPrunedLeaves")

// stressedStore is a faultyStore without faults. Its commits and proofs are small and share their keys, so that they use pruned leaves.
type stressedStore struct {
	faultyStore
	hotKeys [][]byte
	// prunedChangeCount counts the pruned leaves that commits have changed, and heldCommitCount the commits during which a
	// checkpoint held an expired snapshot.
	prunedChangeCount, heldCommitCount atomic.Int64
}

func (s *stressedStore) drawKey(g generator) []byte {
	if g.IntN(8) == 0 {
		return g.DrawKey()
	}
	return s.hotKeys[g.IntN(len(s.hotKeys))]
}

// commitHotKeys does not wait for IsFull, so that snapshots expire during every checkpoint.
func (s *stressedStore) commitHotKeys(t *testing.T, g generator) {
	latest, _ := s.getVersion(0)
	expected, batch := latest.expected.Clone(), s.NewBatch()
	for range 1 + g.IntN(8) {
		index, key := g.IntN(len(expected)), s.drawKey(g)
		tree := batch.Tree(storetest.GetTreeName(index), trie.Kind(index))
		if g.IntN(10) == 0 {
			tree.Delete(key)
			delete(expected[index], string(key))
		} else {
			expected[index][string(key)] = g.DrawValue()
			tree.Put(key, expected[index][string(key)])
		}
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	for _, tree := range batch.trees {
		s.prunedChangeCount.Add(int64(len(tree.result.Orphans)))
	}
	s.heldCommitCount.Add(min(s.cache.heldBytes.Load(), 1))
	s.mutex.Lock()
	s.versions = append(s.versions, faultyVersion{snapshot, expected})
	s.mutex.Unlock()
	oldest, _ := s.getVersion(g.IntN(3))
	s.ExpireBefore(oldest.snapshot)
	s.RequirePinsBefore(snapshot)
}

// checkProofs compares proofs of a recent snapshot with the reference. It yields between the reads of one, so that their leaves change form.
func (s *stressedStore) checkProofs(t *testing.T, g generator) {
	recent, _ := s.getVersion(g.IntN(3))
	pin, err := recent.snapshot.Pin()
	if !succeeded(t, err) {
		return
	}
	defer pin.Release()
	reference, err := trietest.NewProver(recent.expected.GetContent()...)
	requireNoError(t, err)
	var prover Prover
	defer prover.Reset(nil)
	prover.Reset(recent.snapshot)
	for range 1 + g.IntN(4) {
		name, keys, parts := storetest.GetTreeName(g.IntN(3)), [][]byte{s.drawKey(g), s.drawKey(g)}, trie.PartMask(g.IntN(8))
		requireNoError(t, prover.Include(name, keys, parts))
		requireNoError(t, reference.Include(name, keys, parts))
		time.Sleep(time.Duration(g.IntN(200)) * time.Microsecond)
	}
	proof, err := prover.AppendProof(nil)
	requireNoError(t, err)
	expectedProof, err := reference.AppendProof(nil)
	if requireNoError(t, err); !bytes.Equal(proof, expectedProof) {
		t.Fatalf("proof of %v is\n%x, expected\n%x", reference.Selections, proof, expectedProof)
	}
	if g.IntN(20) == 0 {
		g.checkSnapshot(t, recent.snapshot, recent.expected)
	}
}

// delayCheckpoint blocks a checkpoint between its hold of the index and its walk; see Store.listSettledSegments.
func (s *stressedStore) delayCheckpoint(*testing.T, generator) {
	s.cleaner.stepMutex.Lock()
	defer s.cleaner.stepMutex.Unlock()
	time.Sleep(time.Duration(rand.IntN(10)) * time.Millisecond)
}

// checkCheckpoint saves a recent snapshot, and opens a copy of the disk.
func (s *stressedStore) checkCheckpoint(t *testing.T, g generator) {
	s.saveRecentSnapshot(t)
	if g.IntN(2) == 0 {
		s.checkPowerLoss(t, g)
	} else {
		checkDisk(t, s.Store)
	}
}

func (s *stressedStore) runEvictorStep(t *testing.T, g generator) {
	excessBytes := g.Int64N(20<<10) + 1
	_, err := s.evictor.runStep(func() int64 { return excessBytes }, true)
	requireNoError(t, err)
}

// TestConcurrentUseOfPrunedLeaves runs commits and proofs of pruned leaves beside pruning, eviction, cleaning, merges, purges and checkpoints
// that outlast their snapshots. Freed memory is poisoned. Proofs and checkpoints must equal the reference, and no memory may leak.
func TestConcurrentUseOfPrunedLeaves(t *testing.T) {
	const commitCount, minEventCount, maxCommitCount = 400, 20, 50_000
	runSeeds(t, *stressSeedCount, func(t *testing.T, g generator) {
		options, expected := newSmallOptions(), g.DrawModel(900)
		// These limits give sliced commits, sparse fragments, and dense ones.
		options.CacheBytes = []int64{100 << 10, 400 << 10, 1 << 30}[g.IntN(3)]
		options.EngineLimits = []Limits{newLimits(16, 2000, 4, 40), newLimits(40, 4000, 16, 5), newLimits(128, 8<<10, 32, 1024)}[g.IntN(3)]
		s := &stressedStore{faultyStore: faultyStore{Store: loadStore(t, options, expected), disk: options.FS.(*vfs.MemFS)}}
		s.versions = []faultyVersion{{s.Latest(), expected}}
		for range 30 {
			s.hotKeys = append(s.hotKeys, g.DrawKey())
		}

		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for _, step := range []struct {
			name string
			run  func(*testing.T, generator)
		}{
			{"prove", s.checkProofs}, {"prove", s.checkProofs}, {"checkpoint", s.checkCheckpoint}, {"delay", s.delayCheckpoint}, {"evict", s.runEvictorStep},
			{"prune", func(t *testing.T, _ generator) { requireNoError(t, pruneLeaves(s.Store, nil)) }},
			{"clean", func(t *testing.T, _ generator) { succeeded(t, s.cleaner.removeGarbage(ctx, 0, 0)) }},
			{"merge", func(t *testing.T, g generator) { succeeded(t, mergeLeaves(ctx, s.Store, 1+g.IntN(2))) }},
		} {
			stepGenerator := newGenerator(g.Uint64())
			group.Go(func() {
				defer cancel()
				t.Run(step.name, func(t *testing.T) {
					for ; ctx.Err() == nil; time.Sleep(time.Duration(stepGenerator.IntN(3000)) * time.Microsecond) {
						step.run(t, stepGenerator)
					}
				})
			})
		}
		hasEnoughEvents := func() bool { return min(s.prunedChangeCount.Load(), s.heldCommitCount.Load()) >= minEventCount }
		for count := 0; ctx.Err() == nil && (count < commitCount || !hasEnoughEvents()); count++ {
			if count == maxCommitCount {
				t.Fatalf("prunedChangeCount is %d and heldCommitCount %d, expected at least %d", s.prunedChangeCount.Load(), s.heldCommitCount.Load(), minEventCount)
			}
			if s.commitHotKeys(t, g); count == commitCount/2 {
				s.purgeSecret(ctx, t, g)
			}
			time.Sleep(time.Duration(g.IntN(200)) * time.Microsecond)
		}
		cancel()
		group.Wait()
		t.Logf("prunedChangeCount is %d and heldCommitCount %d", s.prunedChangeCount.Load(), s.heldCommitCount.Load())
		latest, _ := s.getVersion(0)
		g.checkWritable(t, s.Store, latest.expected)
		checkAccounting(t, s.Store)
	})
}
