package store

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestSearchForEmptySlabsAddsNoSlab(t *testing.T) {
	const blockCount, searchCount = 100_000, 20
	pool := newBlockPool(0)
	takeBlock := func() block { return block{address(pool.allocateBlock(classStepBytes)), classStepBytes} }
	blocks := make([]block, blockCount)
	for index := range blocks {
		blocks[index] = takeBlock()
	}
	for index := 0; index < blockCount; index += 2 {
		pool.freeBlocks(blocks[index])
	}
	initialBytes, _ := pool.getSizes()

	var isSearching atomic.Bool
	for range searchCount {
		var search sync.WaitGroup
		isSearching.Store(true)
		search.Go(func() {
			defer isSearching.Store(false)
			pool.dropEmptySlabs()
		})
		// A commit replaces blocks like this. Every fourth block stays, so no slab becomes empty.
		for index := 1; isSearching.Load(); index = (index + 4) % blockCount {
			replacement := takeBlock()
			pool.freeBlocks(blocks[index])
			blocks[index] = replacement
		}
		search.Wait()
		if totalBytes, freeBytes := pool.getSizes(); totalBytes > initialBytes {
			t.Fatalf("slabs grew from %d to %d bytes although %d are free, expected no growth", initialBytes, totalBytes, freeBytes)
		}
	}
}
