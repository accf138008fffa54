package slab

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"unsafe"
)

// markedBlock is filled with one byte, so that an overlap with another block shows.
type markedBlock struct {
	data []byte
	mark byte
}

func allocateMarked(allocate func(int) unsafe.Pointer, byteCount int, mark byte) markedBlock {
	data := unsafe.Slice((*byte)(allocate(byteCount)), byteCount)
	copy(data, bytes.Repeat([]byte{mark}, byteCount))
	return markedBlock{data, mark}
}

func freeMarked(t *testing.T, heap *Heap, blocks ...markedBlock) {
	var extents []Extent
	for _, block := range blocks {
		if count := bytes.Count(block.data, []byte{block.mark}); count != len(block.data) {
			t.Errorf("%d bytes of a block have its mark, expected %d", count, len(block.data))
		}
		extents = append(extents, NewExtent(unsafe.Pointer(&block.data[0]), len(block.data)))
	}
	heap.Free(extents)
}

func TestHeapBlocksNeverOverlap(t *testing.T) {
	heap := NewHeap(0)
	heap.PoisonFreedBlocks()
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random, cache := rand.New(rand.NewPCG(seed, 0)), HeapCache{Heap: heap}
			blocks := make([]markedBlock, 500)
			for index := range 20_000 {
				allocate := cache.Allocate
				if random.IntN(4) == 0 {
					allocate = heap.Allocate
				}
				replaced := &blocks[random.IntN(len(blocks))]
				if replaced.data != nil {
					freeMarked(t, heap, *replaced)
				}
				*replaced = allocateMarked(allocate, 1+random.IntN([]int{128, 20_000, 1000, 5000}[index/2500%4]), byte(index))
				if address := GetAddress(&replaced.data[0]); address%lineBytes != 0 {
					t.Errorf("address is %#x, expected a multiple of %d", address, lineBytes)
				}
			}
			cache.ReturnSpareBlocks()
			freeMarked(t, heap, blocks...)
		})
	}
	if group.Wait(); heap.GetUsedBytes() != 0 {
		t.Errorf("%d bytes are used, expected 0", heap.GetUsedBytes())
	}
}

// replaceBlocks frees each of blocks in random order, and allocates blocks of about meanBytes to keep liveBytes in use.
func replaceBlocks(t *testing.T, heap *Heap, random *rand.Rand, blocks []markedBlock, meanBytes int, liveBytes int64) (added []markedBlock, peakBytes int64) {
	random.Shuffle(len(blocks), func(a, b int) { blocks[a], blocks[b] = blocks[b], blocks[a] })
	for index := 0; index <= len(blocks); index++ {
		if index > 0 {
			freeMarked(t, heap, blocks[index-1])
		}
		for heap.GetUsedBytes() < liveBytes {
			added = append(added, allocateMarked(heap.Allocate, meanBytes/2+random.IntN(meanBytes), byte(len(added))))
		}
		peakBytes = max(peakBytes, heap.GetTotalBytes())
	}
	return added, peakBytes
}

func TestFreedBlocksServeOtherSizes(t *testing.T) {
	const liveBytes = 64 << 20
	heap, random := NewHeap(1<<40), rand.New(rand.NewPCG(1, 1))
	blocks, _ := replaceBlocks(t, heap, random, nil, 4000, liveBytes)
	// With a class for each size, each shift would add liveBytes. Larger blocks have to wait for several neighbors to be free.
	for _, shift := range []struct{ meanBytes, maxPercent int }{{4000, 112}, {600, 112}, {4000, 170}, {1500, 170}} {
		var peakBytes int64
		blocks, peakBytes = replaceBlocks(t, heap, random, blocks, shift.meanBytes, liveBytes)
		if percent := int(100 * peakBytes / liveBytes); percent > shift.maxPercent {
			t.Errorf("with blocks of %d bytes the heap took %d%% of their size, expected at most %d%%", shift.meanBytes, percent, shift.maxPercent)
		}
	}
}

func TestSmallBlocksReuseTheMemoryOfScatteredLargeBlocks(t *testing.T) {
	const limitBytes, liveBytes = 32 << 20, 29 << 20
	heap, random := NewHeap(limitBytes), rand.New(rand.NewPCG(1, 1))
	large, _ := replaceBlocks(t, heap, random, nil, 2000, liveBytes)
	random.Shuffle(len(large), func(a, b int) { large[a], large[b] = large[b], large[a] })
	var small []markedBlock
	for _, block := range large[:len(large)/2] {
		for freeMarked(t, heap, block); heap.GetUsedBytes() < liveBytes; {
			small = append(small, allocateMarked(heap.Allocate, 1+random.IntN(maxSmallLineCount*lineBytes), byte(len(small))))
		}
	}
	if totalBytes := heap.GetTotalBytes(); totalBytes > limitBytes+chunkBytes {
		t.Errorf("the heap has %d bytes, expected at most one chunk above its limit of %d", totalBytes, limitBytes)
	}
	freeMarked(t, heap, append(small, large[len(large)/2:]...)...)
}

func TestArenaWithoutAChunkServesBlocksFromTransferredExtents(t *testing.T) {
	heap := NewHeap(0)
	heap.Allocate(3 * lineBytes)
	// Each extent of three lines leaves one that no coalesce can make usable.
	for range 100 {
		freed := allocateMarked(heap.Allocate, 3*lineBytes, 1)
		heap.Allocate(3 * lineBytes)
		freeMarked(t, heap, freed)
		heap.Allocate(2 * lineBytes)
	}
	if totalBytes := heap.GetTotalBytes(); totalBytes != chunkBytes {
		t.Errorf("the heap has %d bytes, expected %d", totalBytes, chunkBytes)
	}
}

func TestHeapAboveItsLimitReleasesFreeChunks(t *testing.T) {
	const limitBytes = 8 << 20
	heap := NewHeap(limitBytes)
	blocks, _ := replaceBlocks(t, heap, rand.New(rand.NewPCG(1, 1)), nil, 2000, 8*limitBytes)
	freeMarked(t, heap, blocks[100:]...)
	residentBytes := heap.GetTotalBytes() + int64(len(heap.mapping.idle)-heap.mapping.releasedCount)*chunkBytes
	if residentBytes > limitBytes {
		t.Errorf("%d bytes are resident, expected at most %d", residentBytes, limitBytes)
	}
	freeMarked(t, heap, blocks[:100]...)
}

// newCheckeredArena returns an arena without memory, in which every period-th block of lineCount lines is free.
func newCheckeredArena(chunkCount, lineCount, period int) *arena {
	a := &arena{chunkCount: chunkCount}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(chunkCount * chunkLineCount / lineCount / period) {
		a.free(chunkBytes+Address(index*period*lineCount*lineBytes), lineCount)
	}
	return a
}

func TestLargeArenaIsCoalescedInTurns(t *testing.T) {
	const chunkCount = 3 * maxStripeChunkCount
	a := newCheckeredArena(chunkCount, maxLineCount, 1)
	for turn := 0; turn < 20 && a.chunkCount > 0; turn++ {
		if count := len(a.coalesce()); count > maxStripeChunkCount {
			t.Fatalf("one turn freed %d chunks, expected at most %d", count, maxStripeChunkCount)
		}
	}
	if a.chunkCount != 0 || a.freeLineCount != 0 {
		t.Errorf("%d chunks and %d free lines remain, expected none", a.chunkCount, a.freeLineCount)
	}
}

// BenchmarkCoalesce measures one pause of an arena of 100 GiB, of which a sixteenth is free in blocks of 1 KiB.
func BenchmarkCoalesce(b *testing.B) {
	a := newCheckeredArena(100<<30/chunkBytes, 16, 16)
	for b.Loop() {
		a.coalesce()
	}
}
