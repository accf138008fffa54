package slab

import (
	"math/rand/v2"
	"testing"
	"unsafe"
)

func getBytes(block Block) []byte {
	return unsafe.Slice((*byte)(block.Start.GetPointer()), block.ByteCount)
}

func TestBlocksDoNotOverlap(t *testing.T) {
	pool, random := NewPool(1<<20), rand.New(rand.NewPCG(1, 2))
	stock := Stock{Pool: pool}
	var blocks []Block
	for step := range 20000 {
		stock.Reserve(Round(1 + random.IntN(maxClassBytes+500)))
		if index := random.IntN(len(blocks) + 500); index < len(blocks) {
			content := getBytes(blocks[index])
			for _, value := range content {
				if value != content[0] {
					t.Fatalf("block %+v holds %d and %d, expected one value", blocks[index], content[0], value)
				}
			}
			pool.Free(blocks[index])
			blocks[index] = blocks[len(blocks)-1]
			blocks = blocks[:len(blocks)-1]
			continue
		}
		taken := stock.Take(Round(1 + random.IntN(maxClassBytes+500)))
		for index := range taken.ByteCount {
			getBytes(taken)[index] = byte(step)
		}
		blocks = append(blocks, taken)
	}
	stock.ReturnBlocks()
	if pool.Free(blocks...); pool.Reclaim(0) != nil || pool.GetUsedBytes() != 0 || pool.GetTotalBytes() != 0 {
		t.Errorf("an empty pool has %d used and %d total bytes, expected none", pool.GetUsedBytes(), pool.GetTotalBytes())
	}
}

func TestStockTakesReservedBlocksInOrder(t *testing.T) {
	stock := Stock{Pool: NewPool(1 << 20)}
	var reserved []Address
	for address := stock.Reserve(128); address != 0; address = stock.Reserve(128) {
		reserved = append(reserved, address)
	}
	for index := range 5 * stockLength {
		if taken := stock.Take(128); taken.Start != reserved[index] {
			t.Fatalf("block %d starts at %x, expected %x", index, taken.Start, reserved[index])
		}
		reserved = append(reserved, stock.Reserve(128))
	}
}

func TestPoolAtItsLimitGivesOutLargerBlocks(t *testing.T) {
	const limitBytes = 1 << 20
	pool := NewPool(limitBytes)
	var blocks []Block
	for pool.GetUsedBytes() < limitBytes {
		blocks = append(blocks, pool.Take(2048))
	}
	pool.Free(blocks[:10]...)
	if taken := pool.Take(1280); taken.ByteCount != 2048 || pool.GetTotalBytes() != limitBytes {
		t.Errorf("the block has %d bytes and the pool %d, expected 2048 and %d", taken.ByteCount, pool.GetTotalBytes(), limitBytes)
	}
}

func TestMovingSparseBlocksFreesTheirSlabs(t *testing.T) {
	const limitBytes, blockBytes = 1 << 20, 1024
	pool := NewPool(limitBytes)
	var kept, freed []Block
	for index := range 4 * limitBytes / blockBytes {
		if block := pool.Take(blockBytes); index%8 == 0 {
			kept = append(kept, block)
		} else {
			freed = append(freed, block)
		}
	}
	pool.Free(freed...)
	sparse := pool.Reclaim(limitBytes)
	for _, block := range kept {
		if sparse[block.Slab] {
			pool.Take(blockBytes)
			pool.Free(block)
		}
	}
	if pool.GetTotalBytes() > limitBytes || pool.Reclaim(limitBytes) != nil {
		t.Errorf("the pool has %d bytes for %d used ones, expected at most %d and no sparse slab", pool.GetTotalBytes(), pool.GetUsedBytes(), limitBytes)
	}
}
