package store

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// goldenPath has what the engine of 57db603 returns for the input of storetest. A change of that input needs that engine
// again: at 8fc98aa, this test records the file with -tags pagestore -record-digests.
const goldenPath = "testdata/digests.txt"

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeProof writes the results of random reads, their proof, and the span of each tree in that.
func writeProof(t *testing.T, output io.Writer, g storetest.Generator, snapshot *Snapshot) {
	t.Helper()
	var prover Prover
	prover.PacksBodies = g.IntN(2) == 0
	prover.Reset(snapshot)
	results := storetest.RunReads(t, &prover, g.Uint64())
	proof, err := prover.AppendProof(nil)
	requireSuccess(t, err)
	fmt.Fprintf(output, "%x %x", results, proof)
	for index := range len(storetest.Model{}) {
		fmt.Fprint(output, prover.GetTreeSpan(storetest.GetTreeName(index)))
	}
}

// writeChunks writes a chunk of random adjacent entries of each tree.
func writeChunks(t *testing.T, output io.Writer, g storetest.Generator, view *View, expected storetest.Model) {
	t.Helper()
	for _, tree := range expected.GetContent() {
		if len(tree.Leaves) == 0 {
			continue
		}
		request := codec.AppendPrefixed([]byte{1}, tree.Name)
		first := g.IntN(len(tree.Leaves))
		for _, index := range []int{first, first + g.IntN(len(tree.Leaves)-first)} {
			key := tree.Leaves[index].Key
			request = codec.AppendPrefixed(request, record.AppendID(nil, key, 8*len(key)))
		}
		chunk, err := view.AppendChunk(nil, request)
		requireSuccess(t, err)
		fmt.Fprintf(output, "%x ", chunk)
	}
}

// computeDigests returns the line of goldenPath for the history of seed. Odd seeds have no cache.
func computeDigests(t *testing.T, seed uint64) string {
	t.Helper()
	g, expected := storetest.NewGenerator(seed), storetest.NewModel()
	store, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: int64(seed % 2)})
	requireSuccess(t, err)
	roots, proofs, chunks := sha256.New(), sha256.New(), sha256.New()
	for range 40 {
		batch := store.NewBatch()
		g.ApplyChanges(t, expected, func(name string, kind trie.Kind) storetest.BatchTree { return batch.Tree(name, kind) })
		snapshot, err := batch.Commit()
		requireSuccess(t, err)
		fmt.Fprint(roots, snapshot.Root(), snapshot.ListTrees())
		for range 5 {
			writeProof(t, proofs, g, snapshot)
		}
		requireSuccess(t, store.Checkpoint(snapshot, nil))
		view, err := store.OpenView()
		requireSuccess(t, err)
		writeChunks(t, chunks, g, view, expected)
		requireSuccess(t, view.Close())
	}
	requireSuccess(t, store.Close())
	return fmt.Sprintf("seed %d roots %.16x proofs %.16x chunks %.16x\n", seed, roots.Sum(nil), proofs.Sum(nil), chunks.Sum(nil))
}

// TestGoldenDigests requires the roots, proofs and chunks of the releases, byte for byte.
func TestGoldenDigests(t *testing.T) {
	var actual strings.Builder
	for seed := range uint64(16) {
		actual.WriteString(computeDigests(t, seed))
	}
	expected, err := os.ReadFile(goldenPath)
	if requireSuccess(t, err); actual.String() != string(expected) {
		t.Errorf("digests are\n%sexpected\n%s", &actual, expected)
	}
}
