package state_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// failingDisk is a file system on which one chosen read of a segment fails.
type failingDisk struct {
	vfs.FS
	// countdown is the number of reads up to the failing one. No read fails while it is 0 or less.
	countdown atomic.Int64
}

func newFailingDisk() *failingDisk {
	disk := &failingDisk{}
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") && disk.countdown.Add(-1) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	return disk
}

func openStore(t *testing.T, disk vfs.FS) *store.Store {
	store, err := store.Open("", store.Options{FS: disk})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return store
}

// saveCopy writes a checkpoint of the fixture's state to disk.
func (f *fixture) saveCopy(t *testing.T, disk vfs.FS) {
	store, source := openStore(t, disk), f.store.Latest()
	kinds := map[string]trie.Kind{}
	for _, collection := range f.machine.GetSchema().Collections {
		for _, index := range collection.Indexes {
			kinds[index.Tree] = index.Kind
		}
	}
	batch := store.NewBatch()
	for _, size := range source.ListTrees() {
		tree := batch.Tree(size.Name, kinds[size.Name])
		if err := source.Tree(size.Name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
			tree.Put(key, value)
			return true
		}); err != nil {
			t.Fatal(err)
		}
	}
	snapshot, err := batch.Commit()
	if err == nil {
		err = errors.Join(store.Checkpoint(snapshot, nil), store.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// A read error must never pass for an absent document, which would give another root.
func TestBlockOnDiskGivesSameRootOrError(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, g, m := newHistory(t, seed, state.Options{})
			g.postCount += 100
			for range 60 {
				f.executeRandomBlock(g, m)
			}
			disk := newFailingDisk()
			f.saveCopy(t, disk)
			var writes []*write.Signed
			for range 40 {
				writes = append(writes, f.signSteps([]step{g.drawStep(), g.drawStep()}))
			}
			f.executeBlock(writes...)

			errorCount := 0
			for failingRead, hasFailed := int64(1), true; hasFailed; failingRead++ {
				store := openStore(t, disk)
				machine, err := state.NewMachine(store, state.Options{})
				if err != nil {
					t.Fatal(err)
				}
				disk.countdown.Store(failingRead)
				snapshot, _, err := machine.Execute(f.height, f.timestamp, writes)
				if hasFailed = disk.countdown.Swap(0) <= 0; errors.Is(err, errorfs.ErrInjected) {
					errorCount++
				} else if err != nil || snapshot.Root() != f.store.Latest().Root() {
					t.Fatalf("with read %d failing, the root differs or the error is %v", failingRead, err)
				}
				store.Close()
			}
			if errorCount == 0 {
				t.Error("no read error reached the machine")
			}
		})
	}
}
