package nodestore

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var faultSeedCount = flag.Uint64("fault-seeds", 12, "the number of seeds of TestConcurrentFaults")

var errInjectedRead = errors.New("injected read error")

// faultyStore is a store whose reads and writes fail at random while readers, checkpoints, the cleaner and purges run beside its commits.
type faultyStore struct {
	*Store
	disk *vfs.MemFS
	// isFaulty enables the errors.
	isFaulty atomic.Bool
	// savedIndex is the index in versions of the last checkpoint that has succeeded. Its metadata holds that index.
	savedIndex atomic.Int64

	mutex    sync.Mutex // Guards versions.
	versions []faultyVersion
}

type faultyVersion struct {
	snapshot *Snapshot
	expected storetest.Model
}

// injectError spares the syncs of segments, which TestFailedSyncIsNotRepeated covers, and removals, whose errors the store ignores.
func (f *faultyStore) injectError(op errorfs.Op) error {
	switch {
	case !f.isFaulty.Load() || isSegmentSync(op) || op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpFileClose:
		return nil
	case op.Kind.ReadOrWrite() == errorfs.OpIsWrite && rand.IntN(200) == 0:
		return syscall.ENOSPC
	case op.Kind == errorfs.OpFileReadAt && rand.IntN(300) == 0:
		return errInjectedRead
	}
	return nil
}

func isInjected(err error) bool {
	return errors.Is(err, errInjectedRead) || errors.Is(err, engine.ErrDiskFull)
}

// succeeded fails the test for an error that was not injected.
func succeeded(t *testing.T, err error) bool {
	t.Helper()
	if !isInjected(err) && !errors.Is(err, context.Canceled) && !errors.Is(err, engine.ErrExpired) {
		requireNoError(t, err)
	}
	return err == nil
}

// getVersion returns the version that is age commits before the latest, or the first, and its index.
func (f *faultyStore) getVersion(age int) (faultyVersion, int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := max(len(f.versions)-1-age, 0)
	return f.versions[index], index
}

func (f *faultyStore) getExpected(metadata []byte) (storetest.Model, int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := int64(0)
	if len(metadata) == 8 {
		index = int64(binary.BigEndian.Uint64(metadata))
	}
	return f.versions[index].expected, index
}

// commit waits for space as a replica does, and changes the latest version at random and by change.
func (f *faultyStore) commit(t *testing.T, g generator, change func(tree *BatchTree, expected storetest.Model)) {
	t.Helper()
	for {
		latest, _ := f.getVersion(0)
		for deadline := time.Now().Add(time.Minute); f.IsFull(latest.snapshot); time.Sleep(100 * time.Microsecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the store is full for a minute, with statistics %+v", f.GetStatistics())
			}
		}
		expected, batch := latest.expected.Clone(), f.NewBatch()
		var rangeErr error
		g.ApplyChanges(t, expected, func(name string, kind trie.Kind) storetest.BatchTree {
			return errorKeepingTree{batch.Tree(name, kind), &rangeErr}
		})
		if change(batch.Tree("plain", trie.Plain), expected); !succeeded(t, rangeErr) {
			continue
		}
		if snapshot, err := batch.Commit(); succeeded(t, err) {
			f.mutex.Lock()
			f.versions = append(f.versions, faultyVersion{snapshot, expected})
			f.mutex.Unlock()
			oldest, _ := f.getVersion(g.IntN(6))
			f.ExpireBefore(oldest.snapshot)
			return
		}
	}
}

// errorKeepingTree stores the errors of DeleteRange in err, because Generator.ApplyChanges allows none.
type errorKeepingTree struct {
	*BatchTree
	err *error
}

func (t errorKeepingTree) DeleteRange(r trie.Range) error {
	*t.err = errors.Join(*t.err, t.BatchTree.DeleteRange(r))
	return nil
}

// checkScans compares all entries of snapshot with expected, unless a read fails.
func checkScans(t *testing.T, snapshot *Snapshot, expected storetest.Model) {
	t.Helper()
	for index, entries := range expected {
		count := 0
		err := snapshot.Tree(storetest.GetTreeName(index)).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
			if expectedValue, found := entries[string(key)]; !found || string(value) != string(expectedValue) {
				t.Errorf("key %x has value %x, expected %x (found: %t)", key, value, expectedValue, found)
			}
			count++
			return !t.Failed()
		})
		if succeeded(t, err) && count != len(entries) {
			t.Fatalf("tree %d has %d entries, expected %d", index, count, len(entries))
		}
	}
}

func (f *faultyStore) checkOldSnapshot(t *testing.T) {
	old, _ := f.getVersion(rand.IntN(6))
	if pin, err := old.snapshot.Pin(); err == nil {
		defer pin.Release()
		checkScans(t, old.snapshot, old.expected)
	}
}

func (f *faultyStore) saveRecentSnapshot(t *testing.T) {
	recent, index := f.getVersion(rand.IntN(3))
	if int64(index) >= f.savedIndex.Load() && succeeded(t, f.Checkpoint(recent.snapshot, binary.BigEndian.AppendUint64(nil, uint64(index)))) {
		f.savedIndex.Store(int64(index))
	}
}

func (f *faultyStore) checkView(t *testing.T) {
	view := openView(t, f.Store)
	defer view.Close()
	time.Sleep(time.Duration(rand.IntN(5)) * time.Millisecond)
	expected, _ := f.getExpected(view.Metadata())
	checkScans(t, view.Snapshot(), expected)
}

func (f *faultyStore) checkPowerLoss(t *testing.T, g generator) {
	savedIndex := f.savedIndex.Load()
	recovered, err := Open("store", engine.Options{FS: f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * g.IntN(3), RNG: g.Rand})})
	requireNoError(t, err)
	defer recovered.Close()
	expected, index := f.getExpected(recovered.Metadata())
	if index < savedIndex {
		t.Fatalf("a power loss left version %d, expected at least %d", index, savedIndex)
	}
	checkScans(t, recovered.Latest(), expected)
	requireNoError(t, recovered.VerifySegments(t.Context()))
}

// purgeSecret adds and deletes a secret, as a key and as a value, and then commits until a purge has erased it.
func (f *faultyStore) purgeSecret(ctx context.Context, t *testing.T, g generator) {
	secret := fmt.Appendf(nil, "%016x", g.Uint64())
	keys := [][]byte{[]byte("value\x55"), fmt.Appendf(nil, "key%s\x55", secret)}
	f.commit(t, g, func(tree *BatchTree, expected storetest.Model) {
		for _, key := range keys {
			tree.Put(key, trie.NewValue(secret))
			expected[0][string(key)] = trie.NewValue(secret)
		}
	})
	changeNothing := func(*BatchTree, storetest.Model) {}
	for range g.IntN(10) {
		f.commit(t, g, changeNothing)
	}
	f.commit(t, g, func(tree *BatchTree, expected storetest.Model) {
		for _, key := range keys {
			tree.Delete(key)
			delete(expected[0], string(key))
		}
	})
	for _, index := f.getVersion(0); f.savedIndex.Load() < int64(index) && ctx.Err() == nil; {
		f.commit(t, g, changeNothing)
	}
	for isPurged := false; !isPurged; {
		done := make(chan error, 1)
		go func() { done <- purgeTrees(ctx, f.Store, "plain") }()
		for len(done) == 0 {
			f.commit(t, g, changeNothing)
		}
		isPurged = succeeded(t, <-done)
		requireNoError(t, ctx.Err())
	}
	if isOnDisk(t, f.disk, secret) {
		t.Fatalf("a segment has secret %s after the purge", secret)
	}
}

// TestConcurrentFaults fails reads and writes at random, also in the middle of commits, while every kind of background work runs.
// Snapshots, views and the disk after a power loss must have the right entries, a purge must be complete, and no memory may leak.
func TestConcurrentFaults(t *testing.T) {
	runSeeds(t, *faultSeedCount, func(t *testing.T, g generator) {
		options, expected := g.drawOptions(), g.DrawModel(400)
		options.SegmentBytes = 20 << 10
		f := &faultyStore{disk: options.FS.(*vfs.MemFS)}
		options.FS = errorfs.Wrap(f.disk, errorfs.InjectorFunc(f.injectError))
		f.Store = loadStore(t, options, expected)
		f.versions = []faultyVersion{{f.Latest(), expected}}
		f.isFaulty.Store(true)

		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		crashes := newGenerator(g.Uint64())
		for name, step := range map[string]func(t *testing.T){
			"read":       f.checkOldSnapshot,
			"checkpoint": f.saveRecentSnapshot,
			"view":       f.checkView,
			"power loss": func(t *testing.T) { f.checkPowerLoss(t, crashes) },
			"clean":      func(t *testing.T) { succeeded(t, f.cleaner.removeGarbage(ctx, 0, 0)) },
			"evict":      func(t *testing.T) { succeeded(t, evictLeaves(ctx, f.Store, int64(rand.IntN(20<<10)))) },
			"prune":      func(t *testing.T) { succeeded(t, pruneLeaves(f.Store, nil)) },
			"preload":    func(t *testing.T) { succeeded(t, f.Preload(ctx)) },
			"merge":      func(t *testing.T) { succeeded(t, mergeLeaves(ctx, f.Store, 1+rand.IntN(3))) },
		} {
			group.Go(func() {
				defer cancel()
				t.Run(name, func(t *testing.T) {
					for ; ctx.Err() == nil; time.Sleep(time.Duration(rand.IntN(4000)) * time.Microsecond) {
						step(t)
					}
				})
			})
		}
		for range 3 {
			f.purgeSecret(ctx, t, g)
		}
		cancel()
		group.Wait()
		f.isFaulty.Store(false)
		latest, _ := f.getVersion(0)
		g.checkWritable(t, f.Store, latest.expected)
		checkAccounting(t, f.Store)
	})
}
