package batchsha

import (
	"math/bits"
	"unsafe"
)

const (
	// narrowLaneCount lanes fit in 256 bits. A Hasher runs for microseconds between other work, and an Intel core takes longer than
	// that to reach its speed on registers of 512 bits. See journal/verifier-speed.md.
	narrowLaneCount = 8
	// maxTailBytes holds the end of any message with its padding.
	maxTailBytes = 2 * BlockBytes
	// maxStepBlockCount bounds one call of a kernel to about 30 µs, because the runtime cannot preempt assembly.
	maxStepBlockCount = 64
	// maxShortBlockCount covers the hash inputs of nearly all nodes.
	maxShortBlockCount = 3
)

// job is a message in progress. Its whole blocks are read in place, and its end from a padded copy.
type job struct {
	// blockCount blocks remain at the job's lane, at least 1, and tailBlockCount of buffer follow them.
	blockCount, tailBlockCount int
	// buffer holds the padded copy. An idle job keeps it.
	buffer *[maxTailBytes]byte
}

// batch holds count messages.
type batch struct {
	lanes [narrowLaneCount]lane
	count int
}

// Hasher hashes messages of any lengths. A lane takes the next message as soon as its own ends, so the lanes stay full until
// Flush. The zero value is ready for use. It is not safe for concurrent use.
type Hasher struct {
	// jobs is parallel to running.lanes.
	running batch
	jobs    [narrowLaneCount]job
	// shortBatches[i] holds padded messages of i+1 blocks. They end together, so they need no jobs.
	shortBatches [maxShortBlockCount]batch
}

// Submit makes output the SHA-256 of message by the time that Flush returns. Until then, the caller must not change message,
// nor use output, which holds intermediate values.
func (h *Hasher) Submit(message []byte, output *Hash) {
	if selected.isPortable() {
		Sum(message, output)
		return
	}
	added := &h.jobs[h.running.count]
	if added.buffer == nil {
		added.buffer = new([maxTailBytes]byte)
	}
	headBytes := 0
	if len(message)+minPaddingBytes > maxTailBytes {
		headBytes = len(message) &^ (BlockBytes - 1)
	}
	*added.buffer = [maxTailBytes]byte{}
	tailBytes := copy(added.buffer[:], message[headBytes:])
	markTail(added.buffer[:], tailBytes, len(message))
	if headBytes == 0 {
		h.startJob(&added.buffer[0], CountBlocks(tailBytes), 0, output)
	} else {
		h.startJob(&message[0], headBytes/BlockBytes, CountBlocks(tailBytes), output)
	}
}

// SubmitPadded is Submit for a message that PadWithSlack has padded, which it does not copy.
func (h *Hasher) SubmitPadded(padded []byte, output *Hash) {
	switch blockCount := len(padded) / BlockBytes; {
	case selected.isPortable():
		SumPadded(padded, output)
	case blockCount > maxShortBlockCount:
		h.startJob(&padded[0], blockCount, 0, output)
	default:
		short := &h.shortBatches[blockCount-1]
		if short.add(&padded[0], output); short.count == narrowLaneCount {
			selected.compressNarrow(&short.lanes, narrowLaneCount, blockCount)
			short.count = 0
		}
	}
}

func (b *batch) add(blocks *byte, output *Hash) {
	added := &b.lanes[b.count]
	added.blocks, added.input, added.output = blocks, &initialState, output
	b.count++
}

func (h *Hasher) startJob(blocks *byte, blockCount, tailBlockCount int, output *Hash) {
	added := &h.jobs[h.running.count]
	added.blockCount, added.tailBlockCount = blockCount, tailBlockCount
	for h.running.add(blocks, output); h.running.count == narrowLaneCount; {
		h.runStep()
	}
}

// Flush completes every submitted message. h then holds no reference to the arguments of Submit.
func (h *Hasher) Flush() {
	for h.running.count > 0 {
		h.runStep()
	}
	clear(h.running.lanes[:])
	for index := range h.shortBatches {
		if short := &h.shortBatches[index]; short.count > 0 {
			selected.compressNarrow(&short.lanes, short.count, index+1)
			short.count = 0
		}
	}
}

// runStep advances all jobs until the blocks of one end, and removes the complete ones.
func (h *Hasher) runStep() {
	jobs, lanes := h.jobs[:h.running.count], &h.running.lanes
	stepBlockCount := maxStepBlockCount
	for index := range jobs {
		stepBlockCount = min(stepBlockCount, jobs[index].blockCount)
	}
	selected.compressNarrow(lanes, len(jobs), stepBlockCount)
	// The loop has no branch that depends on a job, because none could be predicted.
	var endedLanes uint
	for index := range jobs {
		current, remainingCount := &lanes[index], jobs[index].blockCount-stepBlockCount
		hasEnded := uint(remainingCount-1) >> (bits.UintSize - 1)
		// An ended lane stays at its last block, because a pointer must not leave its allocation.
		current.blocks = (*byte)(unsafe.Add(unsafe.Pointer(current.blocks), BlockBytes*(stepBlockCount-int(hasEnded))))
		current.input, jobs[index].blockCount = current.output, remainingCount
		endedLanes |= hasEnded << (index % narrowLaneCount)
	}
	for endedLanes != 0 {
		index := bits.Len(endedLanes) - 1
		endedLanes ^= 1 << index
		if ended := &jobs[index]; ended.tailBlockCount > 0 {
			lanes[index].blocks, ended.blockCount, ended.tailBlockCount = &ended.buffer[0], ended.tailBlockCount, 0
		} else {
			h.running.count--
			last := h.running.count
			lanes[index], jobs[index], jobs[last] = lanes[last], jobs[last], jobs[index]
		}
	}
}
