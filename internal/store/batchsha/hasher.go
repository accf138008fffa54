package batchsha

import (
	"crypto/sha256"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// maxTailBytes holds the end of any message with its padding.
	maxTailBytes = 2 * BlockBytes
	// maxStepBlockCount bounds one call of a kernel to about 30 µs, because the runtime cannot preempt assembly.
	maxStepBlockCount = 64
)

// job is a message in progress. Its whole blocks are read in place, and its end from a padded copy.
type job struct {
	// blocks is not empty, and tail follows it.
	blocks, tail  []byte
	input, output *trie.Hash
	// buffer holds the padded copy. An idle job keeps it.
	buffer *[maxTailBytes]byte
}

// Hasher hashes messages of any lengths. A lane takes the next message as soon as its own ends, so the lanes stay full until
// Flush. The zero value is ready for use. It is not safe for concurrent use.
type Hasher struct {
	// jobs[:jobCount] are in progress.
	jobs     [LaneCount]job
	jobCount int
}

// Submit makes output the SHA-256 of message by the time that Flush returns. Until then, the caller must not change message,
// nor use output, which holds intermediate values.
func (h *Hasher) Submit(message []byte, output *trie.Hash) {
	if selected.isPortable() {
		*output = sha256.Sum256(message)
		return
	}
	added := &h.jobs[h.jobCount]
	if added.buffer == nil {
		added.buffer = new([maxTailBytes]byte)
	}
	headBytes := 0
	if len(message)+minPaddingBytes > maxTailBytes {
		headBytes = len(message) &^ (BlockBytes - 1)
	}
	tailBytes := copy(added.buffer[:], message[headBytes:])
	padTail(added.buffer[:], tailBytes, len(message))
	added.blocks = message[:headBytes]
	added.tail = added.buffer[:BlockBytes*CountBlocks(tailBytes)]
	added.input = &initialState
	added.output = output
	added.skipBytes(0)
	for h.jobCount++; h.jobCount == LaneCount; {
		h.runStep()
	}
}

// Flush completes every submitted message. h then holds no reference to a message or an output.
func (h *Hasher) Flush() {
	for h.jobCount > 0 {
		h.runStep()
	}
}

// runStep advances all jobs until the blocks of one end, and removes the complete ones.
func (h *Hasher) runStep() {
	var lanes [LaneCount]lane
	stepBytes := maxStepBlockCount * BlockBytes
	for index := range h.jobs[:h.jobCount] {
		current := &h.jobs[index]
		lanes[index] = lane{blocks: &current.blocks[0], input: current.input, output: current.output}
		stepBytes = min(stepBytes, len(current.blocks))
	}
	selected.compress(&lanes, h.jobCount, stepBytes/BlockBytes)
	for index := h.jobCount - 1; index >= 0; index-- {
		current := &h.jobs[index]
		current.input = current.output
		if current.skipBytes(stepBytes); len(current.blocks) == 0 {
			h.jobCount--
			idle := job{buffer: current.buffer}
			*current = h.jobs[h.jobCount]
			h.jobs[h.jobCount] = idle
		}
	}
}

// skipBytes drops byteCount bytes of blocks, and continues with the tail after the last one.
func (j *job) skipBytes(byteCount int) {
	if j.blocks = j.blocks[byteCount:]; len(j.blocks) == 0 {
		j.blocks = j.tail
		j.tail = nil
	}
}
