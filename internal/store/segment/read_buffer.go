package segment

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// A word of bufferArena.usedUnits has a bit for each of its units, and no buffer spans two words.
	bufferUnitBytes, unitsPerWord = 2 * alignment, 64
	maxArenaBufferBytes           = unitsPerWord * bufferUnitBytes
	// arenaWordCount gives 16 MiB, which is twice maxReadsInProgress records of the largest leaves.
	arenaWordCount = 32
)

// bufferArena provides the buffers of batches of reads from huge pages. A record in one physical extent is a single segment of a disk
// request, which the kernel pins and the device transfers faster than one segment for each 4 KiB. See journal/load-cost.md.
//
// Invariant: a buffer takes the lowest free units, so only as many huge pages are resident as the reads have needed at once.
// It is safe for concurrent use.
type bufferArena struct {
	memory    []byte
	usedUnits [arenaWordCount]atomic.Uint64
}

// getReadArena returns the arena of all sets. It is never unmapped, because a reader may decode its records after their set is closed.
var getReadArena = sync.OnceValue(newBufferArena)

// newBufferArena panics if the process has no address space left, as make does.
func newBufferArena() *bufferArena {
	const arenaBytes = arenaWordCount * maxArenaBufferBytes
	region, err := unix.Mmap(-1, 0, arenaBytes+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic("map the buffers of disk reads: " + err.Error())
	}
	adviseHugePages(region)
	return &bufferArena{memory: region[-uintptr(unsafe.Pointer(&region[0]))%hugePageBytes:][:arenaBytes]}
}

// readBuffer is aligned memory with undefined content. The zero value is empty.
type readBuffer struct {
	memory []byte
	// units are the bits of word that the buffer holds. word is nil for a buffer on the Go heap.
	word  *atomic.Uint64
	units uint64
}

// allocateBuffer returns a buffer of byteCount bytes, at least 1. It is on the Go heap if a has no room for it.
func (a *bufferArena) allocateBuffer(byteCount int) readBuffer {
	unitCount := (byteCount + bufferUnitBytes - 1) / bufferUnitBytes
	for index := 0; index < arenaWordCount && unitCount <= unitsPerWord; {
		word := &a.usedUnits[index]
		used := word.Load()
		start := findZeroRun(used, unitCount)
		if start == unitsPerWord {
			index++
		} else if units := (uint64(1)<<unitCount - 1) << start; word.CompareAndSwap(used, used|units) {
			return readBuffer{a.memory[(index*unitsPerWord+start)*bufferUnitBytes:][:byteCount:byteCount], word, units}
		}
	}
	return readBuffer{memory: allocateAligned(byteCount)[:byteCount]}
}

// findZeroRun returns the index of the lowest run of length zero bits in word, or 64 if it has none.
func findZeroRun(word uint64, length int) int {
	starts := ^word
	for runLength := 1; runLength < length; runLength *= 2 {
		starts &= starts >> min(runLength, length-runLength)
	}
	return bits.TrailingZeros64(starts)
}

// release ends the use of b.memory, and leaves b empty.
func (b *readBuffer) release() {
	if b.word != nil {
		b.word.And(^b.units)
	}
	*b = readBuffer{}
}
