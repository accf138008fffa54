package nodestore

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openCongested returns a store whose cache has free memory, but in which much waits for a pinned snapshot.
func openCongested(t *testing.T) *Store {
	t.Helper()
	g := newGenerator(1)
	store, _ := g.openNumbers(t, 4<<20)
	pin, err := store.Latest().Pin()
	requireNoError(t, err)
	for !store.cache.isCongested() {
		g.putNumbers(t, store, []int{g.IntN(100)})
	}
	t.Cleanup(func() {
		pin.Release()
		checkAccounting(t, store)
	})
	return store
}

func TestCongestedCacheAdmitsALeafAtItsSecondMiss(t *testing.T) {
	store := openCongested(t)
	keys := [][]byte{getNumberKey(numberCount / 2), getNumberKey(numberCount/2 + 1)} // One key would load only its path.
	for index, expected := range []int64{1, 1, 0} {
		if actual := countReads(store, func() {
			requireNoError(t, store.Latest().VisitValues("numbers", keys, func(keyIndex int, value trie.Value) {
				if len(value) < bodyBytes {
					t.Errorf("key %x has value %x, expected at least %d bytes", keys[keyIndex], value, bodyBytes)
				}
			}))
		}); actual != expected {
			t.Errorf("lookup %d took %d disk reads, expected %d", index, actual, expected)
		}
	}
}

// TestEvictionKeepsABusyLeafWithoutAPrunedForm reads the only entry of a tree, as each query does with the schema.
func TestEvictionKeepsABusyLeafWithoutAPrunedForm(t *testing.T) {
	store, _ := newGenerator(1).openNumbers(t, 64<<20)
	batch := store.NewBatch()
	batch.Tree("single", trie.Plain).Put([]byte("key"), nil)
	_, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	for tickCount := 0; tickCount < 10*maxHalfTickCount; {
		if countReads(store, func() {
			if _, found, err := store.Latest().CopyValue("single", []byte("key")); err != nil || !found {
				t.Fatalf("CopyValue returned %t, %v, expected the entry", found, err)
			}
		}) != 0 {
			t.Fatalf("the lookup after %d ticks took a disk read, expected the leaf to be cached", tickCount)
		}
		stepTickCount, err := store.evictor.runStep(func() int64 { return 1 }, true)
		requireNoError(t, err)
		tickCount += stepTickCount
	}
}
