package slab

import (
	"math/bits"
	"slices"
)

const (
	chunkBytes     = hugePageBytes
	chunkLineCount = chunkBytes / lineBytes
)

// arena divides chunks into blocks by quick fit with deferred coalescing. A freed block goes on the stack of its size, which
// touches no block and serves nearly every request while the sizes are steady. Otherwise a larger block is split. Only when
// none is large enough does coalesce join the neighbors, all at once.
type arena struct {
	// stacks is indexed by the number of lines. runs has the longer free extents.
	stacks [maxLineCount + 1][]Address
	runs   []Extent
	// stackMask has a bit for each stack that is not empty, and for some that are.
	stackMask  [maxLineCount/64 + 1]uint64
	chunkCount int
	// transferredLineCount is the number of lines that the arena has received from another, less those that it has given.
	transferredLineCount int
	// freedLineCount counts the freed lines that no coalesce has been charged to, and freeLineCount those that are free.
	freedLineCount, freeLineCount int
	// stripe selects the chunks of the next coalesce.
	stripe Address
	// hasFreedNoChunk describes the last coalesce.
	hasFreedNoChunk bool
}

// countLines returns the size of a, and at least that of a chunk, so that each coalesce has to be paid for.
func (a *arena) countLines() int {
	return max(a.chunkCount*chunkLineCount+a.transferredLineCount, chunkLineCount)
}

// transferExtent gives the shortest free extent of at least minLineCount lines to target, and reports whether there was one.
func (a *arena) transferExtent(target *arena, minLineCount int) bool {
	extent := a.takeLarger(minLineCount - 1)
	lineCount := extent.countLines()
	a.freeLineCount -= lineCount
	a.transferredLineCount -= lineCount
	target.freeLineCount += lineCount
	target.transferredLineCount += lineCount
	target.addFree(extent.GetStart(), lineCount)
	return extent != 0
}

func (a *arena) addChunk(chunk Address) {
	a.chunkCount++
	a.freeLineCount += chunkLineCount
	a.addFree(chunk, chunkLineCount)
}

func (a *arena) addFree(start Address, lineCount int) {
	if lineCount > maxLineCount {
		a.runs = append(a.runs, newExtent(start, lineCount))
	} else if lineCount > 0 {
		a.push(start, lineCount)
	}
}

func (a *arena) push(start Address, lineCount int) {
	a.stacks[lineCount] = append(a.stacks[lineCount], start)
	a.stackMask[lineCount/64] |= 1 << (lineCount % 64)
}

func (a *arena) free(start Address, lineCount int) {
	a.freedLineCount += lineCount
	a.freeLineCount += lineCount
	a.push(start, lineCount)
}

// takeBlocks fills destination from its end with blocks of lineCount lines, and returns the part for which it has none.
func (a *arena) takeBlocks(destination []Address, lineCount int) []Address {
	a.freeLineCount -= len(destination) * lineCount
	stack := a.stacks[lineCount]
	count := min(len(stack), len(destination))
	copy(destination[len(destination)-count:], stack[len(stack)-count:])
	a.stacks[lineCount] = stack[:len(stack)-count]
	for destination = destination[:len(destination)-count]; len(destination) > 0; {
		larger := a.takeLarger(lineCount)
		if larger == 0 {
			break
		}
		start, remainingCount := larger.GetStart(), larger.countLines()
		for ; len(destination) > 0 && remainingCount >= lineCount; remainingCount -= lineCount {
			destination[len(destination)-1] = start
			destination = destination[:len(destination)-1]
			start += Address(lineCount * lineBytes)
		}
		a.addFree(start, remainingCount)
	}
	a.freeLineCount += len(destination) * lineCount
	return destination
}

// takeLarger returns the shortest free extent of more than lineCount lines, or 0.
func (a *arena) takeLarger(lineCount int) Extent {
	for size := lineCount + 1; size <= maxLineCount; {
		word := a.stackMask[size/64] >> (size % 64)
		if word == 0 {
			size = size&^63 + 64
			continue
		}
		size += bits.TrailingZeros64(word)
		if last := len(a.stacks[size]) - 1; last >= 0 {
			start := a.stacks[size][last]
			a.stacks[size] = a.stacks[size][:last]
			return newExtent(start, size)
		}
		a.stackMask[size/64] &^= 1 << (size % 64)
	}
	last := len(a.runs) - 1
	if last < 0 {
		return 0
	}
	run := a.runs[last]
	a.runs = a.runs[:last]
	return run
}

// maxStripeChunkCount bounds the pause of one coalesce, which takes the chunks of a large arena in turns.
const maxStripeChunkCount = 512

// The freeing of 1/coalescingDivisor of an arena pays for one round of all stripes.
const coalescingDivisor = 16

// countStripes returns a power of two.
func (a *arena) countStripes() int {
	return 1 << bits.Len(uint(a.countLines()/chunkLineCount/maxStripeChunkCount))
}

// isCoalescingDue reports whether enough is free to gain from coalesce, and enough was freed to pay for it.
func (a *arena) isCoalescingDue() bool {
	lineCount := a.countLines()
	return a.freeLineCount > lineCount/coalescingDivisor/2 && a.freedLineCount >= lineCount/coalescingDivisor/a.countStripes()
}

// isShrinkingDue is isCoalescingDue for a coalesce that only serves to free chunks. A steady load leaves live blocks in every chunk,
// so a failed attempt delays the next.
func (a *arena) isShrinkingDue() bool {
	return a.isCoalescingDue() && (!a.hasFreedNoChunk || a.freedLineCount >= a.countLines()/4)
}

// lineSet has a bit for each line of a chunk.
type lineSet [chunkLineCount / 64]uint64

func (s *lineSet) addRange(start, end int) {
	for ; start < end; start = start&^63 + 64 {
		s[start/64] |= (1<<min(end-start, 64) - 1) << (start % 64)
	}
}

// findNext returns the first line from start on whose bit differs from those of skipped, which is all zeros or all ones.
func (s *lineSet) findNext(start int, skipped uint64) int {
	for ; start < chunkLineCount; start = start&^63 + 64 {
		if word := (s[start/64] ^ skipped) >> (start % 64); word != 0 {
			return start + bits.TrailingZeros64(word)
		}
	}
	return chunkLineCount
}

// coalesce joins the adjacent free extents of the next stripe. It removes the chunks that are wholly free from a, and returns them.
func (a *arena) coalesce() (freeChunks []Address) {
	freeLines := map[Address]*lineSet{}
	var chunks []Address
	markFree := func(start Address, lineCount int) {
		chunk, line := start&^(chunkBytes-1), int(start%chunkBytes/lineBytes)
		lines := freeLines[chunk]
		if lines == nil {
			lines = new(lineSet)
			freeLines[chunk] = lines
			chunks = append(chunks, chunk)
		}
		lines.addRange(line, line+lineCount)
	}
	a.stripe++
	stripeMask := Address(a.countStripes() - 1)
	isInStripe := func(start Address) bool { return (start/chunkBytes-a.stripe)&stripeMask == 0 }
	for lineCount, stack := range &a.stacks {
		kept := stack[:0]
		for _, start := range stack {
			if isInStripe(start) {
				markFree(start, lineCount)
			} else {
				kept = append(kept, start)
			}
		}
		a.stacks[lineCount] = kept
	}
	a.runs = slices.DeleteFunc(a.runs, func(run Extent) bool {
		if isInStripe(run.GetStart()) {
			markFree(run.GetStart(), run.countLines())
		}
		return isInStripe(run.GetStart())
	})
	roundLineCount := a.countLines() / coalescingDivisor
	a.freedLineCount = max(min(a.freedLineCount, roundLineCount)-roundLineCount/a.countStripes(), 0)
	slices.Sort(chunks) // Allocation then prefers one end of the arena, which lets the other drain.
	for _, chunk := range chunks {
		lines := freeLines[chunk]
		for start := lines.findNext(0, 0); start < chunkLineCount; {
			end := lines.findNext(start, ^uint64(0))
			if end-start == chunkLineCount {
				freeChunks = append(freeChunks, chunk)
			} else {
				a.addFree(chunk+Address(start*lineBytes), end-start)
			}
			start = lines.findNext(end, 0)
		}
	}
	a.hasFreedNoChunk = len(freeChunks) == 0
	a.chunkCount -= len(freeChunks)
	a.freeLineCount -= len(freeChunks) * chunkLineCount
	return freeChunks
}
