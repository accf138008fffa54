package nodehash

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/store/batchsha"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The framing of the hash inputs of docs/spec/proof.md. Package trie has the same in trie.HashLeaf and trie.HashInner.
const (
	leafTag, innerTag = 0, 1
	hashedPartMarker  = 0xff
	// headerBytes is a tag, and the length of a key or the crit bit.
	headerBytes = 3
)

// maxBlockCount is that of the longest message that is batched. Longer ones are too rare to fill the lanes.
const maxBlockCount = 8

// messageQueue collects padded messages with one number of blocks, and hashes them whenever they fill the lanes.
type messageQueue struct {
	// messages has room for all lanes, and two more blocks, which the padding of the last may overwrite.
	messages []byte
	outputs  [batchsha.LaneCount]*trie.Hash
	count    int
}

// messageQueues encodes hash inputs in place, in the queue of their length.
type messageQueues struct {
	byBlockCount [maxBlockCount + 1]messageQueue
	entryInput   []byte
}

// getBuffer returns the memory of the next message with blockCount blocks.
func (q *messageQueues) getBuffer(blockCount int) []byte {
	queue := &q.byBlockCount[blockCount]
	if queue.messages == nil {
		queue.messages = make([]byte, batchsha.BlockBytes*(blockCount*batchsha.LaneCount+2))
	}
	return queue.messages[batchsha.BlockBytes*blockCount*queue.count:]
}

// submit pads the first messageBytes of buffer, which is from getBuffer, and queues them. Unlike batchsha.Pad, it writes
// a fixed number of zeros, which takes no branch.
func (q *messageQueues) submit(buffer []byte, messageBytes, blockCount int, output *trie.Hash) {
	*(*[batchsha.BlockBytes]byte)(buffer[messageBytes:]) = [batchsha.BlockBytes]byte{}
	buffer[messageBytes] = 0x80
	binary.BigEndian.PutUint64(buffer[batchsha.BlockBytes*blockCount-8:], 8*uint64(messageBytes))
	queue := &q.byBlockCount[blockCount]
	queue.outputs[queue.count] = output
	if queue.count++; queue.count == batchsha.LaneCount {
		queue.flush(blockCount)
	}
}

func (q *messageQueue) flush(blockCount int) {
	batchsha.HashBatch(q.messages, blockCount, q.count, &q.outputs)
	q.count = 0
}

func (q *messageQueues) flush() {
	for blockCount := range q.byBlockCount {
		if queue := &q.byBlockCount[blockCount]; queue.count > 0 {
			queue.flush(blockCount)
		}
	}
}

func (q *messageQueues) addEntry(output *trie.Hash, key []byte, value trie.Value) {
	input := append(append(q.entryInput[:0], leafTag, byte(len(key)>>8), byte(len(key))), key...)
	for remaining := value; len(remaining) > 0; {
		// Inline parts have the same form in a value and in the input.
		inlineBytes := 0
		for inlineBytes < len(remaining) && remaining[inlineBytes] <= trie.MaxInlinePartBytes {
			inlineBytes += 1 + int(remaining[inlineBytes])
		}
		input = append(input, remaining[:inlineBytes]...)
		if remaining = remaining[inlineBytes:]; len(remaining) > 0 {
			var part trie.Part
			part, remaining = remaining.Cut()
			input = append(append(input, hashedPartMarker), part.Hash[:]...)
		}
	}
	q.entryInput = input
	blockCount := batchsha.CountBlocks(len(input))
	if blockCount > maxBlockCount {
		*output = trie.HashPart(input)
		return
	}
	buffer := q.getBuffer(blockCount)
	q.submit(buffer, copy(buffer, input), blockCount, output)
}

func (q *messageQueues) addInner(kind trie.Kind, job *innerJob) {
	const aggregateFieldBytes = 8
	hashesOffset := headerBytes + len(job.prefix)
	messageBytes := hashesOffset + 2*(trie.HashBytes+aggregateFieldBytes*int(kind))
	blockCount := batchsha.CountBlocks(messageBytes)
	if blockCount > maxBlockCount {
		left, right := trie.Digest{Hash: *job.hashes[0], Aggregate: job.aggregates[0]}, trie.Digest{Hash: *job.hashes[1], Aggregate: job.aggregates[1]}
		*job.output = trie.HashInner(kind, job.prefix, job.bit, &left, &right).Hash
		return
	}
	buffer := q.getBuffer(blockCount)
	copy(buffer[headerBytes:], job.prefix)
	buffer[hashesOffset-1] &= 0xff << (-job.bit & 7)
	*(*[headerBytes]byte)(buffer) = [headerBytes]byte{innerTag + byte(kind), byte(job.bit >> 8), byte(job.bit)}
	tail := (*[2*trie.HashBytes + 4*aggregateFieldBytes]byte)(buffer[hashesOffset:])
	CopyHash((*trie.Hash)(tail[:]), job.hashes[0])
	CopyHash((*trie.Hash)(tail[trie.HashBytes:]), job.hashes[1])
	if kind != trie.Plain {
		fields := tail[2*trie.HashBytes:][:0]
		for _, aggregate := range &job.aggregates {
			if fields = binary.BigEndian.AppendUint64(fields, aggregate.Count); kind == trie.Summed {
				fields = binary.BigEndian.AppendUint64(fields, uint64(aggregate.Sum))
			}
		}
	}
	q.submit(buffer, messageBytes, blockCount, job.output)
}
