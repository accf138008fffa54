package fragment_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// BenchmarkBuildSubtree builds leaves of likes and of posts, as a load does. They differ, so that the CPU learns no shape.
func BenchmarkBuildSubtree(b *testing.B) {
	for _, shape := range []struct {
		name                   string
		entryCount, valueBytes int
	}{{"likes", 180, 8}, {"posts", 32, 300}} {
		b.Run(shape.name, func(b *testing.B) {
			random, leaves := rand.New(rand.NewPCG(1, 1)), make([][]trie.Leaf, 64)
			for index := range leaves {
				for range shape.entryCount {
					key := binary.BigEndian.AppendUint64(make([]byte, 12), random.Uint64())
					leaves[index] = append(leaves[index], trie.Leaf{Key: key, Value: trie.NewValue(make([]byte, shape.valueBytes))})
				}
				slices.SortFunc(leaves[index], func(a, b trie.Leaf) int { return bytes.Compare(a.Key, b.Key) })
			}
			allocator := slab.HeapCache{Heap: slab.NewHeap(1 << 30)}
			builder := fragment.Builder{Allocator: &allocator, Limit: node.GetDefaultLimits().Fragment, AllowsSparse: true}
			for index := 0; b.Loop(); index++ {
				builder.BuildSubtree(leaves[index%len(leaves)])
				allocator.Heap.Free(allocator.Allocated)
				allocator.Allocated = allocator.Allocated[:0]
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.entryCount), "ns/entry")
		})
	}
}
