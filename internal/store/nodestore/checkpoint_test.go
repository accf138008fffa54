package nodestore

import (
	"bytes"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var benchmarkStubCount = flag.Int("stubs", 2_000_000, "the size of the index of BenchmarkCheckpoint")

// numberedStore has a tree whose keys are numbers, with two entries in each leaf.
type numberedStore struct {
	*Store
	generator
	t         testing.TB
	stubCount int
}

func newNumberedStore(t testing.TB, stubCount int) *numberedStore {
	options := engine.Options{FS: vfs.NewMem(), CacheBytes: 8 << 30, EngineLimits: newLimits(2, 1000, 2, 1024)}
	loader, err := NewLoader("store", options)
	requireNoError(t, err)
	tree := loader.Tree("tree", trie.Plain)
	for number := range 2 * stubCount {
		requireNoError(t, tree.Add(getNumberKey(number), nil))
	}
	_, err = loader.Finish(nil)
	requireNoError(t, err)
	requireNoError(t, loader.Close())
	return &numberedStore{Store: openStore(t, options), generator: newGenerator(1), t: t, stubCount: stubCount}
}

// changeEntries commits new values for changeCount random keys.
func (s *numberedStore) changeEntries(changeCount int) *Snapshot {
	batch := s.NewBatch()
	for range changeCount {
		batch.Tree("tree", trie.Plain).Put(getNumberKey(s.IntN(2*s.stubCount)), trie.NewValue(getNumberKey(s.Int())))
	}
	snapshot, err := batch.Commit()
	requireNoError(s.t, err)
	s.ExpireBefore(snapshot)
	return snapshot
}

// TestCheckpointSkipsUnchangedSubtrees clears the links of unchanged subtrees for the duration of a checkpoint, so a visit would crash.
func TestCheckpointSkipsUnchangedSubtrees(t *testing.T) {
	s := newNumberedStore(t, 4096)
	s.stopBackground()
	s.workers.Wait()
	for round := range 40 {
		batch := s.NewBatch()
		batch.Tree("tree", trie.Plain).Put(getNumberKey(round), trie.NewValue([]byte("changed")))
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		// The right half of the first partition has 512 stubs.
		partition := snapshot.trees["tree"].root.Load().GetInner().Children[0].Load().GetInner().Children[0].Load()
		link := &partition.GetInner().Children[1].Load().GetInner().Children[0]
		hidden := link.Load()
		link.Store(0)
		requireNoError(t, s.Checkpoint(snapshot, nil))
		link.Store(hidden)
	}
	checkDisk(t, reopenStore(t, s.Store, s.options))
}

// TestChainsAreConsolidated makes small changes to one partition, for several times the length of a chain and across restarts.
func TestChainsAreConsolidated(t *testing.T) {
	s := newNumberedStore(t, 1024)
	firstRecord := s.saved.Load().Trees[0].Partitions[0].Records[0]
	for round := range 80 {
		snapshot := s.changeEntries(2)
		requireNoError(t, s.Checkpoint(snapshot, nil))
		if checkDisk(t, s.Store); round%7 == 0 {
			s.Store = reopenStore(t, s.Store, s.options)
		}
	}
	if records := s.saved.Load().Trees[0].Partitions[0].Records; records[0] != firstRecord {
		t.Errorf("the chain is %v, expected it to start with %v", records, firstRecord)
	}
	requireNoError(t, s.Checkpoint(s.changeEntries(10_000), nil))
	if records := s.saved.Load().Trees[0].Partitions[0].Records; len(records) != 1 {
		t.Errorf("the chain is %v after changes of most leaves, expected one record", records)
	}
}

// TestPartitionsFollowTheTree deletes and inserts ranges that span partitions.
func TestPartitionsFollowTheTree(t *testing.T) {
	const stubCount = 8192
	s := newNumberedStore(t, stubCount)
	requirePartitionCount := func(change func(tree *BatchTree), expected int) {
		t.Helper()
		batch := s.NewBatch()
		change(batch.Tree("tree", trie.Plain))
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		requireNoError(t, s.Checkpoint(snapshot, nil))
		if s.Store = reopenStore(t, s.Store, s.options); s.Latest().Root() != snapshot.Root() || len(s.saved.Load().Trees[0].Partitions) != expected {
			t.Fatalf("store has root %x and %d partitions, expected %x and %d", s.Latest().Root(), len(s.saved.Load().Trees[0].Partitions), snapshot.Root(), expected)
		}
	}
	requirePartitionCount(func(tree *BatchTree) { requireNoError(t, tree.DeleteRange(trie.Range{End: getNumberKey(stubCount)})) }, 4)
	requirePartitionCount(func(tree *BatchTree) {
		for number := stubCount; number < 2*stubCount; number++ {
			if number%32 != 0 {
				tree.Delete(getNumberKey(number))
			}
		}
	}, 4)
	requirePartitionCount(func(*BatchTree) {}, 1)
	requirePartitionCount(func(tree *BatchTree) {
		for number := range 2 * stubCount {
			tree.Put(getNumberKey(number), nil)
		}
	}, 8)
}

// BenchmarkCheckpoint reports the time and the bytes of a checkpoint after some changes of random leaves. Use -benchtime 100x, so
// that chains start again.
func BenchmarkCheckpoint(b *testing.B) {
	for _, stubsPerChange := range []int{400, 50} {
		b.Run(fmt.Sprint("one_stub_in_", stubsPerChange), func(b *testing.B) {
			s := newNumberedStore(b, *benchmarkStubCount)
			var duration time.Duration
			changeCount, initialBytes := s.stubCount/stubsPerChange, s.GetStatistics().WrittenBytes
			for b.Loop() {
				snapshot := s.changeEntries(changeCount)
				start := time.Now()
				requireNoError(b, s.Checkpoint(snapshot, nil))
				duration += time.Since(start)
			}
			b.ReportMetric(duration.Seconds()*1e3/float64(b.N), "checkpoint-ms")
			b.ReportMetric(float64(s.GetStatistics().WrittenBytes-initialBytes)/float64(b.N*changeCount), "B/change")
			start := time.Now()
			reopenStore(b, s.Store, s.options)
			b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
		})
	}
}

// TestCheckpointOfATreeThatChangedItsKind deletes a tree and creates it again between two checkpoints. The hash of a single entry is
// the same in every kind of tree, but its sum is not.
func TestCheckpointOfATreeThatChangedItsKind(t *testing.T) {
	store, key := openStore(t, newSmallOptions()), []byte("a key with a sum")
	commitChange := func(kind trie.Kind, change func(*BatchTree)) {
		batch := store.NewBatch()
		change(batch.Tree("tree", kind))
		_, err := batch.Commit()
		requireNoError(t, err)
	}
	for _, kind := range []trie.Kind{trie.Counted, trie.Summed, trie.Plain} {
		commitChange(kind, func(tree *BatchTree) { tree.Put(key, nil) })
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		if actual, expected := store.saved.Load().ComputeRoot(), store.Latest().Root(); actual != expected {
			t.Fatalf("the checkpoint of kind %v has root %x, expected %x", kind, actual, expected)
		}
		checkDisk(t, store)
		commitChange(kind, func(tree *BatchTree) { tree.Delete(key) })
	}
}

// TestLeafStaysValidWhileACheckpointEncodesIt evicts an unsaved leaf and expires its snapshot from within the checkpoint's call of the
// Fingerprinter, whose arguments alias that leaf. Freed memory is poisoned.
func TestLeafStaysValidWhileACheckpointEncodesIt(t *testing.T) {
	store, expected := openStore(t, newSmallOptions()), trie.NewValue([]byte("value"))
	commitAndExpire := func(batch *Batch) *Snapshot {
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		store.ExpireBefore(snapshot)
		store.recycler.recycleExpired(0)
		return snapshot
	}
	var hasStarted atomic.Bool
	encoding, resumed := make(chan trie.Value), make(chan struct{})
	store.SetFingerprinter(engine.Fingerprinter{"tree": func(destination []engine.Fingerprint, _ []byte, value trie.Value) []engine.Fingerprint {
		if !hasStarted.Swap(true) {
			encoding <- value
			<-resumed
		}
		return destination
	}})
	batch := store.NewBatch()
	batch.Tree("tree", trie.Plain).Put([]byte("key"), expected)
	snapshot := commitAndExpire(batch)
	var group errgroup.Group
	group.Go(func() error { return store.Checkpoint(snapshot, nil) })
	value := <-encoding
	requireNoError(t, evictLeaves(t.Context(), store, 0))
	latest := commitAndExpire(store.NewBatch())
	if isEvicted := latest.trees["tree"].root.Load().GetStub().Subtree.Load() == 0; !isEvicted || !bytes.Equal(value, expected) {
		t.Errorf("isEvicted is %t and the checkpoint reads %x, expected true and %x", isEvicted, value, expected)
	}
	close(resumed)
	requireNoError(t, group.Wait())
	checkDisk(t, store)
}

// TestCheckpointOfOneLargePieceLetsSnapshotsExpire commits during each write of the first checkpoint of a tree.
func TestCheckpointOfOneLargePieceLetsSnapshotsExpire(t *testing.T) {
	const count, valueBytes = 500, 10_000
	var onWrite atomic.Pointer[func()]
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if callback := onWrite.Load(); op.Kind == errorfs.OpFileWriteAt && callback != nil {
			(*callback)()
		}
		return nil
	}))
	store := openStore(t, engine.Options{FS: fs})
	stopWorkers(store)
	putRandomValues(t, store, count, valueBytes, func(int) bool { return true })
	first, expiredCount := store.Latest(), 0
	onWrite.Store(new(func() {
		putRandomValues(t, store, 0, 0, nil)
		store.recycler.recycleExpired(0)
		// The hold keeps expired generations until all leaves are written.
		expiredCount = max(expiredCount, len(store.recycler.held))
	}))
	requireNoError(t, store.Checkpoint(first, nil))
	if onWrite.Store(nil); expiredCount < 2 {
		t.Errorf("%d snapshots expired while the checkpoint wrote its leaves, expected at least 2", expiredCount)
	}
}
