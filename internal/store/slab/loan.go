package slab

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

// loan is the memory that a Heap has beyond its limit, for as long as the rest of the process does not need it. The chunks of the other
// arenas can rarely be released, because each keeps some block of the index. So the loan has an arena of its own, which takes only
// blocks that their owner can move: those of a HeapCache with MayBorrow. See journal/memory-loan.md.
//
// Invariant: the chunks of memory are open up to openBytes, and then closed or released. Only the open ones are in arena, and none is
// opened while another is closed. The Heap's mutex guards all changes.
type loan struct {
	arena arena
	// memory is nil before the first chunk.
	memory []byte
	// maxOpenBytes bounds openBytes when a chunk is opened.
	maxOpenBytes int64
	// heldBytes is the size of the open and the closed chunks.
	openBytes, heldBytes atomic.Int64
	// closedLineCounts has the number of allocated lines of each closed chunk, by its address.
	closedLineCounts map[Address]int
	// usedBytes is the size of the allocated blocks, and recalledBytes that of those in closed chunks.
	usedBytes, recalledBytes atomic.Int64
}

// getOffset returns the position of block in l.memory, and whether it is there.
func (l *loan) getOffset(block Address) (offset int64, isBorrowed bool) {
	offset = int64(block - Address(unsafe.Pointer(unsafe.SliceData(l.memory))))
	return offset, uint64(offset) < uint64(len(l.memory))
}

// SetLoanLimit offers h offeredBytes beyond its limit, and returns how many it holds there. If it has recalled
// blocks, the caller has to free those for which IsRecalled is true. What the other arenas have taken beyond the limit lowers the offer.
func (h *Heap) SetLoanLimit(offeredBytes int64) (borrowedBytes int64, hasRecalled bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	l := &h.loan
	offeredBytes = max(offeredBytes-max(h.totalBytes.Load()-h.limitBytes, 0), 0)
	// The margin keeps an offer that varies a little from recalling blocks each time.
	l.maxOpenBytes = min(offeredBytes-offeredBytes/8, h.getMaxLoanBytes()) &^ (chunkBytes - 1)
	if hasRecalled = l.openBytes.Load() > offeredBytes; hasRecalled {
		l.closeChunks()
	}
	return l.heldBytes.Load(), hasRecalled
}

// getMaxLoanBytes returns the size of loan.memory.
func (h *Heap) getMaxLoanBytes() int64 { return max(h.limitBytes/2, chunkBytes) }

// GetBorrowedBytes returns the part of GetUsedBytes that is in the loan, and so does not count toward the limit.
func (h *Heap) GetBorrowedBytes() int64 { return h.loan.usedBytes.Load() }

// GetRecalledBytes returns the size of the blocks for which IsRecalled is true.
func (h *Heap) GetRecalledBytes() int64 { return h.loan.recalledBytes.Load() }

// GetOverdueBytes returns the size of the chunks that the recalled blocks keep.
func (h *Heap) GetOverdueBytes() int64 {
	return max(h.loan.heldBytes.Load()-h.loan.openBytes.Load(), 0)
}

// IsRecalled reports whether the allocated block keeps h from returning memory that it has borrowed. The caller has seen a positive
// result of GetRecalledBytes.
func (h *Heap) IsRecalled(block Address) bool {
	offset, isBorrowed := h.loan.getOffset(block)
	return isBorrowed && offset >= h.loan.openBytes.Load()
}

// closeChunks closes the chunks beyond maxOpenBytes.
func (l *loan) closeChunks() {
	closed := l.memory[l.maxOpenBytes:l.openBytes.Load()]
	l.openBytes.Store(l.maxOpenBytes)
	l.recalledBytes.Add(int64(len(closed)))
	for chunk := range slices.Chunk(closed, chunkBytes) {
		l.closedLineCounts[GetAddress(&chunk[0])] = chunkLineCount
		l.arena.chunkCount--
	}
	l.arena.removeFreeExtents(func(start Address) bool { return start >= GetAddress(&closed[0]) }, func(start Address, lineCount int) {
		l.arena.freeLineCount -= lineCount
		l.freeClosed(start, lineCount)
	})
}

// freeClosed frees lines of a closed chunk, and releases that with its last.
func (l *loan) freeClosed(start Address, lineCount int) {
	l.recalledBytes.Add(int64(-lineCount * lineBytes))
	chunk := start &^ (chunkBytes - 1)
	if l.closedLineCounts[chunk] -= lineCount; l.closedLineCounts[chunk] == 0 {
		delete(l.closedLineCounts, chunk)
		l.heldBytes.Add(-chunkBytes)
		releaseMemory(unsafe.Slice((*byte)(chunk.GetPointer()), chunkBytes))
	}
}

// free takes back the block at start and reports true, if that is in l.
func (l *loan) free(start Address, lineCount int) bool {
	offset, isBorrowed := l.getOffset(start)
	if !isBorrowed {
		return false
	}
	if l.usedBytes.Add(int64(-lineCount * lineBytes)); offset < l.openBytes.Load() {
		l.arena.free(start, lineCount)
	} else {
		l.freeClosed(start, lineCount)
	}
	return true
}

// borrowBlocksLocked is arena.takeBlocks for the loan.
func (h *Heap) borrowBlocksLocked(destination []Address, lineCount int) (unfilled []Address) {
	l := &h.loan
	for unfilled = l.arena.takeBlocks(destination, lineCount); len(unfilled) > 0; unfilled = l.arena.takeBlocks(unfilled, lineCount) {
		if openBytes := l.openBytes.Load(); openBytes < l.maxOpenBytes && len(l.closedLineCounts) == 0 {
			if l.memory == nil {
				l.memory, l.closedLineCounts = h.mapping.mapRegion(int(h.getMaxLoanBytes())), map[Address]int{}
			}
			l.arena.addChunk(GetAddress(&l.memory[openBytes]))
			l.openBytes.Add(chunkBytes)
			l.heldBytes.Add(chunkBytes)
		} else if l.arena.isCoalescingDue() {
			for _, chunk := range l.arena.coalesce() {
				l.arena.addChunk(chunk)
			}
		} else {
			break
		}
	}
	l.usedBytes.Add(int64((len(destination) - len(unfilled)) * lineCount * lineBytes))
	return unfilled
}
