package pagestore

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

func runSeeds(t *testing.T, count uint64, test func(t *testing.T, g generator)) {
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, newGenerator(seed))
		})
	}
}

type version struct {
	snapshot *Snapshot
	expected model
}

// TestHistory mixes commits, checkpoints of older snapshots, evictions, cleaning and crashes, and reads
// old snapshots. Every cache size, page size and schedule must give the oracle's root, reads and proofs.
func TestHistory(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, g generator) {
		options := g.drawOptions()
		store, expected := openStore(t, options), storetest.NewModel()
		history := []version{{store.Latest(), expected.Clone()}}
		savedIndex := 0
		var savedMetadata []byte
		for step := range 60 {
			history = append(history, version{g.commitBatch(t, store, expected), expected.Clone()})
			if g.IntN(3) == 0 {
				savedIndex, savedMetadata = max(savedIndex, len(history)-1-g.IntN(3)), []byte{byte(step)}
				requireNoError(t, store.Checkpoint(history[savedIndex].snapshot, savedMetadata))
			}
			if g.IntN(4) == 0 {
				requireNoError(t, store.evictPages(t.Context(), int64(g.IntN(2)*g.IntN(50<<10))))
			}
			if g.IntN(4) == 0 {
				g.cleanSegments(t, store, 1+g.IntN(3))
			}
			old := history[len(history)-1-g.IntN(2)*g.IntN(len(history))]
			g.checkSnapshot(t, old.snapshot, old.expected)
			if g.IntN(20) == 0 {
				options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: g.IntN(2) * 50, RNG: g.Rand})
				requireNoError(t, store.Close())
				store, expected = openStore(t, options), history[savedIndex].expected
				history, savedIndex = []version{{store.Latest(), expected.Clone()}}, 0
				if !bytes.Equal(store.Metadata(), savedMetadata) {
					t.Fatalf("metadata after the crash is %x, expected %x", store.Metadata(), savedMetadata)
				}
			}
		}
		checkDisk(t, store)
		if root := trietest.ComputeRoot(expected.GetContent()...); store.Latest().Root() != root {
			t.Fatalf("root is %x, expected %x", store.Latest().Root(), root)
		}
	})
}

func loadStore(t testing.TB, options Options, expected model) *Store {
	t.Helper()
	loader, err := NewLoader("store", options)
	requireNoError(t, err)
	for _, content := range expected.GetContent() {
		tree := loader.Tree(content.Name, content.Kind)
		for _, leaf := range content.Leaves {
			requireNoError(t, tree.Add(leaf.Key, leaf.Value))
		}
	}
	root, err := loader.Finish([]byte("genesis"))
	requireNoError(t, err)
	requireNoError(t, loader.Close())
	store := openStore(t, options)
	if store.Latest().Root() != root || string(store.Metadata()) != "genesis" {
		t.Fatalf("store has root %x and metadata %q, expected %x and \"genesis\"", store.Latest().Root(), store.Metadata(), root)
	}
	return store
}

// checkWritable checks store, and then that its pages can be changed and saved.
func (g generator) checkWritable(t *testing.T, store *Store, expected model) {
	t.Helper()
	checkDisk(t, store)
	g.checkSnapshot(t, store.Latest(), expected)
	for range 5 {
		g.checkSnapshot(t, g.commitBatch(t, store, expected), expected)
	}
	requireNoError(t, store.Checkpoint(store.Latest(), nil))
	checkDisk(t, store)
}

func TestLoader(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, g generator) {
		expected := g.DrawModel([]int{0, 1, 30, 6000}[g.IntN(4)])
		g.checkWritable(t, loadStore(t, g.drawOptions(), expected), expected)
	})
}

func openView(t testing.TB, store *Store) *View {
	t.Helper()
	view, err := store.OpenView()
	requireNoError(t, err)
	return view
}

// TestImport takes chunks in random order from two stores with different pages, while one of them changes.
func TestImport(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, g generator) {
		expected := g.DrawModel([]int{0, 1, 30, 1500}[g.IntN(4)])
		source := loadStore(t, g.drawOptions(), expected)
		g.checkWritable(t, source, expected)
		views := []*View{openView(t, source), openView(t, loadStore(t, g.drawOptions(), expected))}
		g.checkWritable(t, source, expected.Clone())
		g.checkSnapshot(t, views[0].Snapshot(), expected)

		manifest, err := views[0].Manifest()
		requireNoError(t, err)
		requests, err := transfer.ListChunkRequests(views[0].Root(), manifest)
		requireNoError(t, err)
		options := g.drawOptions()
		importer, err := NewImporter("store", options, views[0].Root(), manifest)
		requireNoError(t, err)
		for _, index := range g.Perm(len(requests)) {
			chunk, err := views[g.IntN(2)].AppendChunk(nil, requests[index])
			requireNoError(t, err)
			requireNoError(t, importer.AddChunk(index, chunk))
		}
		requireNoError(t, importer.Finish([]byte("imported")))
		requireNoError(t, importer.Close())
		g.checkWritable(t, openStore(t, options), expected)
	})
}
