package slab

import (
	"math/rand/v2"
	"testing"
	"unsafe"
)

// The caller follows, abandons or departs from each reservation, as a load does that succeeds, fails or builds a repaired leaf.
func TestReservedBlocksAreDisjointAndReturned(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	cache := ReservingCache{HeapCache: HeapCache{Heap: NewHeap(8 << 20)}}
	cache.Heap.PoisonFreedBlocks()
	var blocks [][]byte
	var expectedBytes int64
	for step := range 500 {
		byteCounts := make([]int, random.IntN(6))
		for index := range byteCounts {
			byteCounts[index] = 1 + random.IntN([]int{lineBytes, 3000, 2 * maxLineCount * lineBytes}[random.IntN(3)])
		}
		cache.Reserve(byteCounts)
		for _, byteCount := range byteCounts[:min(random.IntN(10), len(byteCounts))] {
			if random.IntN(8) == 0 {
				byteCount = 1 + random.IntN(3000)
			}
			block := unsafe.Slice((*byte)(cache.Allocate(byteCount)), byteCount)
			for offset := range block {
				block[offset] = byte(len(blocks))
			}
			blocks = append(blocks, block)
			expectedBytes += int64(Round(byteCount))
		}
		if step%3 == 1 {
			if cache.ReturnSpareBlocks(); cache.Heap.GetUsedBytes() != expectedBytes {
				t.Fatalf("step %d: %d bytes are used, expected %d", step, cache.Heap.GetUsedBytes(), expectedBytes)
			}
		}
	}
	for index, block := range blocks {
		for _, value := range block {
			if value != byte(index) {
				t.Fatalf("block %d of %d bytes was overwritten", index, len(block))
			}
		}
	}
	if cache.Heap.Free(cache.Allocated); cache.Heap.GetUsedBytes() != 0 {
		t.Fatalf("%d bytes are used after all blocks were freed, expected 0", cache.Heap.GetUsedBytes())
	}
}
