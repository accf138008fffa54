package storage

import (
	"errors"
	"sync"
	"testing"
)

func countFreePages(store *Store) (count int) {
	lists := &store.recycler.freeLists
	lists.mutex.Lock()
	defer lists.mutex.Unlock()
	for _, pages := range lists.pages {
		count += len(pages)
	}
	return count
}

// overwriteFreePages makes a page that was freed too early fail its next reader, as a reuse might not.
func overwriteFreePages(store *Store) {
	lists := &store.recycler.freeLists
	lists.mutex.Lock()
	defer lists.mutex.Unlock()
	for _, pages := range lists.pages {
		for _, p := range pages {
			if p.count > 0 {
				clear(p.getBytes(headerBytes, int(p.getSlot(int(p.count)).offset)))
				p.count = 0
			}
		}
	}
}

func TestPinnedSnapshotsSurviveRecycling(t *testing.T) {
	runSeeds(t, 32, func(t *testing.T, g generator) {
		store, expected := openStore(t, g.drawOptions()), newModel()
		store.recycler.limitBytes = []int64{20 << 10, 1 << 30}[g.IntN(2)]
		var readers sync.WaitGroup
		for range 40 {
			snapshot := g.commitBatch(t, store, expected)
			if g.IntN(2) == 0 {
				pin, err := snapshot.Pin()
				requireNoError(t, err)
				reader, content := newGenerator(g.Uint64()), expected.clone()
				readers.Go(func() {
					defer pin.Release()
					reader.checkSnapshot(t, snapshot, content)
				})
			}
			if g.IntN(4) == 0 {
				requireNoError(t, store.Checkpoint(snapshot, nil))
			}
			if g.IntN(3) == 0 {
				store.evictPages(0)
			}
			if g.IntN(8) == 0 {
				readers.Wait()
			}
			store.ExpireBefore(snapshot)
			store.recycler.recycleExpired()
			overwriteFreePages(store)
		}
		readers.Wait()
		g.checkSnapshot(t, store.Latest(), expected)
		requireNoError(t, store.Checkpoint(store.Latest(), nil))
		checkDisk(t, store)
	})
}

func TestSnapshotExpiresOnlyWithoutPins(t *testing.T) {
	g := newGenerator(1)
	options := g.drawOptions()
	options.CacheBytes = 1 << 30
	store, expected := openStore(t, options), newModel()
	commitBatches := func() {
		for range 10 {
			store.ExpireBefore(g.commitBatch(t, store, expected))
		}
		store.recycler.recycleExpired()
	}
	commitBatches()
	old, oldContent := store.Latest(), expected.clone()
	pin, err := old.Pin()
	requireNoError(t, err)
	commitBatches()
	overwriteFreePages(store)
	g.checkSnapshot(t, old, oldContent)

	pin.Release()
	commitBatches()
	if countFreePages(store) == 0 {
		t.Error("no page is free, expected those of the expired snapshots")
	}
	_, pinErr := old.Pin()
	_, _, readErr := old.CopyValue(getTreeName(0), g.drawKey())
	for _, err := range []error{pinErr, readErr, store.Checkpoint(old, nil)} {
		if !errors.Is(err, ErrExpired) {
			t.Errorf("error is %v, expected %v", err, ErrExpired)
		}
	}
}

func TestStalledReaderRetainsBoundedMemoryInTheRecycler(t *testing.T) {
	g := newGenerator(2)
	store, expected := openStore(t, g.drawOptions()), newModel()
	store.recycler.limitBytes = 20 << 10
	pin, err := store.Latest().Pin()
	requireNoError(t, err)
	defer pin.Release()
	for range 60 {
		store.ExpireBefore(g.commitBatch(t, store, expected))
		var total int64
		for _, retired := range store.recycler.retired {
			for _, replaced := range retired.pages {
				total += int64(replaced.allocatedBytes)
			}
		}
		if total > store.recycler.limitBytes || countFreePages(store) > 0 {
			t.Fatalf("%d bytes wait and %d pages are free, expected at most %d and none", total, countFreePages(store), store.recycler.limitBytes)
		}
	}
	if store.recycler.droppedCount == 0 {
		t.Fatal("no snapshot's pages were dropped, expected the limit to be reached")
	}
}
