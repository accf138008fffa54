package nodestore

import (
	"errors"
	"flag"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
)

var simulationSeedCount = flag.Uint64("simulation-seeds", 24, "the number of seeds of TestSimulationMatchesTheReference")

// simulation is a store with the content that each of its snapshots must have.
type simulation struct {
	generator
	t       *testing.T
	store   *Store
	options engine.Options
	// history has the snapshots that have not expired, oldest first. savedIndex is the first that a checkpoint may take.
	history       []simulatedVersion
	savedIndex    int
	saved         storetest.Model
	savedMetadata string
}

type simulatedVersion struct {
	snapshot *Snapshot
	expected storetest.Model
}

func (s *simulation) open() {
	s.store = openStore(s.t, s.options)
	s.history = []simulatedVersion{{s.store.Latest(), s.saved}}
	s.savedIndex = 0
	if string(s.store.Metadata()) != s.savedMetadata {
		s.t.Fatalf("metadata is %x, expected %x", s.store.Metadata(), s.savedMetadata)
	}
	s.checkSnapshot(s.t, s.store.Latest(), s.saved)
}

func (s *simulation) close() {
	checkAccounting(s.t, s.store)
	requireNoError(s.t, s.store.Close())
}

func (s *simulation) commit() {
	expected := s.history[len(s.history)-1].expected.Clone()
	s.history = append(s.history, simulatedVersion{s.commitBatch(s.t, s.store, expected), expected})
}

func (s *simulation) checkpoint() {
	s.savedIndex = max(s.savedIndex, len(s.history)-1-s.IntN(3))
	s.saved = s.history[s.savedIndex].expected
	s.savedMetadata = string([]byte{byte(s.Uint32())})
	requireNoError(s.t, s.store.Checkpoint(s.history[s.savedIndex].snapshot, []byte(s.savedMetadata)))
}

func (s *simulation) expire() {
	count := s.IntN(len(s.history))
	s.history = s.history[count:]
	s.savedIndex = max(s.savedIndex-count, 0)
	s.store.ExpireBefore(s.history[0].snapshot)
	s.store.recycler.recycleExpired(0)
	s.store.cleaner.releaseExpired()
}

// crash restarts, with other options, from what a power loss leaves.
func (s *simulation) crash() {
	disk := s.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: s.IntN(2) * 50, RNG: s.Rand})
	s.close()
	s.options = s.drawOptions()
	s.options.FS = disk
	s.open()
	if s.IntN(2) == 0 {
		requireNoError(s.t, s.store.Preload(s.t.Context()))
	}
}

// transfer replaces the store by an import of its last checkpoint, from a view whose segments have been cleaned since.
func (s *simulation) transfer() {
	view := openView(s.t, s.store)
	s.commit()
	s.cleanSegments(s.t, s.store, 1)
	requireNoError(s.t, errors.Join(s.store.Checkpoint(s.store.Latest(), nil), view.Verify(s.t.Context())))
	s.expire()
	s.checkSnapshot(s.t, view.Snapshot(), s.saved)

	manifest, err := view.Manifest()
	requireNoError(s.t, err)
	requests, err := transfer.ListChunkRequests(view.Root(), manifest)
	requireNoError(s.t, err)
	s.options = s.drawOptions()
	importer, err := NewImporter("store", s.options, view.Root(), manifest)
	requireNoError(s.t, err)
	for _, index := range s.Perm(len(requests)) {
		chunk, err := view.AppendChunk(nil, requests[index])
		requireNoError(s.t, err)
		requireNoError(s.t, importer.AddChunk(index, chunk))
	}
	requireNoError(s.t, errors.Join(importer.Finish([]byte(s.savedMetadata)), importer.Close()))
	s.close()
	s.open()
}

// TestSimulationMatchesTheReference mixes commits, checkpoints of older snapshots, pruning, evictions, cleaning, merges, expiry, crashes
// and transfers, and reads old snapshots. Every limit and schedule must give the roots, results and proofs of the reference implementation.
func TestSimulationMatchesTheReference(t *testing.T) {
	counts := newPruningCounts(t, 20)
	runSeeds(t, *simulationSeedCount, func(t *testing.T, g generator) {
		s := &simulation{generator: g, t: t, options: g.drawOptions(), saved: storetest.NewModel()}
		s.open()
		for range 50 {
			if s.commit(); g.IntN(3) == 0 {
				s.checkpoint()
			}
			if expected := s.history[len(s.history)-1].expected.Clone(); g.IntN(3) == 0 {
				s.history = append(s.history, simulatedVersion{g.commitPruned(t, s.store, expected, counts), expected})
			}
			if g.IntN(4) == 0 {
				requireNoError(t, evictLeaves(t.Context(), s.store, int64(g.IntN(2)*g.IntN(50<<10))))
			}
			if g.IntN(5) == 0 {
				g.cleanSegments(t, s.store, 1+g.IntN(3))
			}
			if g.IntN(8) == 0 {
				requireNoError(t, mergeLeaves(t.Context(), s.store, 1+g.IntN(4)))
			}
			if g.IntN(4) == 0 {
				s.expire()
			}
			version := s.history[len(s.history)-1-g.IntN(2)*g.IntN(len(s.history))]
			g.checkSnapshot(t, version.snapshot, version.expected)
			counts.countReads(version.snapshot)
			switch g.IntN(30) {
			case 0, 1:
				s.crash()
			case 2:
				s.transfer()
			}
		}
		checkDisk(t, s.store)
		s.close()
	})
}
