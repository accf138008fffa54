package leaf_test

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var (
	workloadFile   = flag.String("workload", "../../../workloads/large-app.json", "workload file")
	benchmarkScale = flag.Float64("scale", 0.002, "scale of the workload")
	storeDirectory = flag.String("store", "", "directory that keeps the dataset between runs; the default is a temporary one")
)

// maxSampleCount leaves exceed the L2 cache, as the leaves of real misses do.
const maxSampleCount = 1000

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func openDataset(b *testing.B) *store.Store {
	directory := *storeDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	if names, _ := filepath.Glob(filepath.Join(directory, "*")); len(names) == 0 {
		spec, err := workload.Load(*workloadFile)
		requireNoError(b, err)
		dataset, err := workload.NewDataset(spec, *benchmarkScale)
		requireNoError(b, err)
		social, err := schema.Parse([]byte(socialschema.JSON))
		requireNoError(b, err)
		shards, err := dataset.Genesis(social, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		requireNoError(b, err)
		_, err = bulkload.Load(b.Context(), directory, social, shards, bulkload.Options{})
		requireNoError(b, err)
	}
	opened, err := store.Open(directory, store.Options{})
	requireNoError(b, err)
	b.Cleanup(func() { opened.Close() })
	return opened
}

func appendLeaves(leaves [][]trie.Leaf, entries []trie.Leaf) [][]trie.Leaf {
	if (node.SizeLimit{EntryCount: 128, ByteCount: 8 << 10}).CanHold(entries) {
		return append(leaves, entries)
	}
	_, split := node.FindSplit(entries)
	return appendLeaves(appendLeaves(leaves, entries[:split]), entries[split:])
}

// reusingAllocator gives each leaf the memory of the previous one.
type reusingAllocator struct {
	words     [1 << 20]uint64
	wordCount int
}

func (a *reusingAllocator) Allocate(byteCount int) unsafe.Pointer {
	block := &a.words[a.wordCount]
	a.wordCount += (byteCount + 7) / 8
	return unsafe.Pointer(block)
}

// BenchmarkLeaves encodes and decodes the leaves of each tree of a workload's dataset.
func BenchmarkLeaves(b *testing.B) {
	snapshot := openDataset(b).Latest()
	for _, tree := range snapshot.ListTrees() {
		if tree.EntryCount <= uint64(node.GetDefaultLimits().Leaf.EntryCount) {
			continue
		}
		b.Run(tree.Name, func(b *testing.B) {
			entries := make([]trie.Leaf, 0, tree.EntryCount)
			requireNoError(b, snapshot.Tree(tree.Name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
				entries = append(entries, trie.Leaf{Key: slices.Clone(key), Value: slices.Clone(value)})
				return true
			}))
			benchmarkTree(b, tree.Name, tree.Kind, appendLeaves(nil, entries))
		})
	}
}

func benchmarkTree(b *testing.B, name string, kind trie.Kind, leaves [][]trie.Leaf) {
	var encoder leaf.Encoder
	var heap node.HeapAllocator
	var samples []node.Reference
	var records [][]byte
	builder := fragment.Builder{Allocator: &heap, Kind: kind, Limit: node.GetDefaultLimits().Fragment, AllowsSparse: true}
	entryCount, recordBytes := 0, 0
	for index, entries := range leaves {
		subtree := builder.BuildSubtree(entries)
		record := encoder.EncodeRecord(nil, name, subtree)
		entryCount += len(entries)
		recordBytes += len(record)
		if index%(1+len(leaves)/maxSampleCount) == 0 {
			samples = append(samples, subtree)
			records = append(records, record)
		}
	}
	b.Run("encode", func(b *testing.B) {
		var record []byte
		for index := 0; b.Loop(); index++ {
			record = encoder.EncodeRecord(record[:0], name, samples[index%len(samples)])
		}
		b.ReportMetric(float64(entryCount), "entries")
		b.ReportMetric(float64(entryCount)/float64(len(leaves)), "entries/leaf")
		b.ReportMetric(float64(recordBytes)/float64(entryCount), "B/entry")
	})
	for _, editCount := range []int{0, 4, 16} {
		var editedStubs []*node.Stub
		builder.Allocator = &heap
		for index, sample := range samples {
			editedStubs = append(editedStubs, newEditedStub(&builder, fragment.AppendEntries(nil, sample), editCount, uint64(index)))
		}
		b.Run(fmt.Sprint("decode/edits=", editCount), func(b *testing.B) {
			var decoder leaf.Decoder
			allocator := new(reusingAllocator)
			builder.Allocator = allocator
			for index := 0; b.Loop(); index++ {
				allocator.wordCount = 0
				if _, err := decoder.DecodeLeaf(editedStubs[index%len(records)], records[index%len(records)], &builder); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint("path/edits=", editCount), func(b *testing.B) {
			var decoder leaf.Decoder
			allocator := new(reusingAllocator)
			builder.Allocator = allocator
			for index := 0; b.Loop(); index++ {
				allocator.wordCount = 0
				stub := editedStubs[index%len(records)]
				if _, err := decoder.DecodePath(stub, records[index%len(records)], stub.GetLabel().Key, &builder); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runtime.KeepAlive(&heap)
}

// newEditedStub returns the stub of entries with a delta that appends a part to editCount random ones.
func newEditedStub(builder *fragment.Builder, entries []trie.Leaf, editCount int, seed uint64) *node.Stub {
	var edits []leaf.Edit
	ordinals := rand.New(rand.NewPCG(seed, 0)).Perm(len(entries))[:min(editCount, len(entries))]
	for _, ordinal := range slices.Sorted(slices.Values(ordinals)) {
		previous := entries[ordinal].Value
		value := trie.AppendValue(nil, append(previous.AppendParts(nil), trie.NewPart([]byte{1}))...)
		entries[ordinal].Value = value
		edits = append(edits, leaf.Edit{Type: leaf.Update, Ordinal: ordinal, Value: value, ChangedParts: leaf.FindChangedParts(previous, value)})
	}
	return node.NewStub(builder.Allocator, &node.StubContent{
		Digest:    builder.BuildSubtree(entries).GetHeader().GetDigest(),
		Label:     node.GetSharedLabel(entries[0].Key, entries[len(entries)-1].Key),
		Delta:     leaf.ExtendDelta(nil, nil, edits),
		ByteCount: uint32(node.CountBytes(entries)),
	})
}

// BenchmarkExtendDelta changes a count in a leaf whose delta has insertions and updates of likes' size.
func BenchmarkExtendDelta(b *testing.B) {
	for _, operationCount := range []int{0, 8, 100} {
		b.Run(fmt.Sprint("operations=", operationCount), func(b *testing.B) {
			value := trie.NewValue(nil, []byte{1, 2})
			var edits []leaf.Edit
			for index := range operationCount {
				key := fmt.Appendf(nil, "%04d and the rest of a key", index)
				edits = append(edits, leaf.Edit{Type: []leaf.EditType{leaf.Insertion, leaf.Update}[index%2], Ordinal: index * 200 / operationCount, Key: key, Value: value, ChangedParts: 2})
			}
			delta, extended := leaf.ExtendDelta(nil, nil, edits), make([]byte, 0, 2*leaf.MaxDeltaBytes)
			for index := 0; b.Loop(); index++ {
				leaf.ExtendDelta(extended, delta, []leaf.Edit{{Type: leaf.Update, Ordinal: index * 37 % 200, Value: value, ChangedParts: 2}})
			}
			b.ReportMetric(float64(len(delta)), "delta-bytes")
		})
	}
}
