package slab

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// borrowBlocks allocates byteCount bytes in large blocks that may be borrowed.
func borrowBlocks(heap *Heap, random *rand.Rand, byteCount int) (blocks []markedBlock) {
	cache := HeapCache{Heap: heap, MayBorrow: true}
	defer cache.ReturnSpareBlocks()
	for byteCount > 0 {
		blocks = append(blocks, allocateMarked(cache.Allocate, 200+random.IntN(3000), byte(len(blocks))))
		byteCount -= len(blocks[len(blocks)-1].data)
	}
	return blocks
}

func TestOnlyMovableBlocksAreBorrowed(t *testing.T) {
	const limitBytes, offeredBytes = 64 << 20, 16 << 20
	heap := NewHeap(limitBytes)
	heap.SetLoanLimit(offeredBytes)
	heap.Allocate(1000)
	(&HeapCache{Heap: heap}).Allocate(1000)
	(&HeapCache{Heap: heap, MayBorrow: true}).Allocate(maxSmallLineCount * lineBytes)
	if borrowedBytes, _ := heap.SetLoanLimit(offeredBytes); borrowedBytes != 0 {
		t.Fatalf("%d bytes are borrowed, expected 0", borrowedBytes)
	}
	borrowBlocks(heap, rand.New(rand.NewPCG(1, 1)), 2*offeredBytes)
	borrowedBytes, hasRecalled := heap.SetLoanLimit(offeredBytes - offeredBytes/16)
	if usedBytes := heap.GetBorrowedBytes(); hasRecalled || borrowedBytes > offeredBytes || usedBytes < offeredBytes*3/4 {
		t.Errorf("%d bytes are borrowed and %d of them used, and hasRecalled is %v; expected most of %d, and false", borrowedBytes, usedBytes, hasRecalled, offeredBytes)
	}
}

func TestExcessOfTheHeapLowersTheOffer(t *testing.T) {
	const limitBytes, offeredBytes = 32 << 20, 8 << 20
	heap, random := NewHeap(limitBytes), rand.New(rand.NewPCG(1, 1))
	replaceBlocks(t, heap, random, nil, 2000, limitBytes+offeredBytes)
	heap.SetLoanLimit(offeredBytes)
	if borrowBlocks(heap, random, 1<<20); heap.GetBorrowedBytes() != 0 {
		t.Errorf("%d bytes are borrowed, expected 0", heap.GetBorrowedBytes())
	}
}

func TestFreeingTheRecalledBlocksReturnsTheLoan(t *testing.T) {
	const limitBytes = 64 << 20
	heap, random := NewHeap(limitBytes), rand.New(rand.NewPCG(1, 1))
	heap.PoisonFreedBlocks()
	var blocks []markedBlock
	recallCount := 0
	replaceHalf := func() {
		random.Shuffle(len(blocks), func(a, b int) { blocks[a], blocks[b] = blocks[b], blocks[a] })
		freeMarked(t, heap, blocks[len(blocks)/2:]...)
		blocks = append(blocks[:len(blocks)/2], borrowBlocks(heap, random, 10<<20)...)
	}
	for range 20 {
		offeredBytes := random.Int64N(limitBytes / 3)
		heap.SetLoanLimit(random.Int64N(limitBytes / 3))
		replaceHalf()
		if _, hasRecalled := heap.SetLoanLimit(offeredBytes); hasRecalled {
			recallCount++
		}
		replaceHalf()
		expectedBytes, recalledBytes := heap.GetRecalledBytes(), int64(0)
		blocks = slices.DeleteFunc(blocks, func(block markedBlock) bool {
			isRecalled := heap.IsRecalled(GetAddress(&block.data[0]))
			if isRecalled {
				recalledBytes += int64(Round(len(block.data)))
				freeMarked(t, heap, block)
			}
			return isRecalled
		})
		if borrowedBytes, _ := heap.SetLoanLimit(offeredBytes); borrowedBytes > offeredBytes || recalledBytes != expectedBytes {
			t.Fatalf("%d bytes are borrowed after %d were freed, expected at most %d after %d", borrowedBytes, recalledBytes, offeredBytes, expectedBytes)
		}
	}
	freeMarked(t, heap, blocks...)
	if borrowedBytes, _ := heap.SetLoanLimit(0); borrowedBytes != 0 || heap.GetUsedBytes() != 0 || heap.GetBorrowedBytes() != 0 || recallCount < 3 {
		t.Errorf("%d bytes are borrowed and %d used after %d recalls, expected none after several", borrowedBytes, heap.GetUsedBytes(), recallCount)
	}
}
