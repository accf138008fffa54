package nodehash

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/batchsha"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The framing of the hash inputs of docs/spec/proof.md. Package trie has the same in trie.HashLeaf and trie.HashInner.
const (
	leafTag, innerTag = 0, 1
	hashedPartMarker  = 0xff
	// headerBytes is a tag, and the length of a key or the crit bit.
	headerBytes         = 3
	aggregateFieldBytes = 8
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
	input        []byte
}

// getBuffer returns the memory of the next message with blockCount blocks.
func (q *messageQueues) getBuffer(blockCount int) []byte {
	queue := &q.byBlockCount[blockCount]
	if queue.messages == nil {
		queue.messages = make([]byte, batchsha.BlockBytes*(blockCount*batchsha.LaneCount+2))
	}
	return queue.messages[batchsha.BlockBytes*blockCount*queue.count:]
}

// submitInput queues a padded copy of q.input. Unlike batchsha.Pad, it writes a fixed number of zeros, which takes no branch.
func (q *messageQueues) submitInput(output *trie.Hash) {
	blockCount := batchsha.CountBlocks(len(q.input))
	if blockCount > maxBlockCount {
		*output = sha256.Sum256(q.input)
		return
	}
	buffer := q.getBuffer(blockCount)
	messageBytes := copy(buffer, q.input)
	*(*[batchsha.BlockBytes]byte)(buffer[messageBytes:]) = [batchsha.BlockBytes]byte{}
	buffer[messageBytes] = 0x80
	binary.BigEndian.PutUint64(buffer[batchsha.BlockBytes*blockCount-8:], 8*uint64(messageBytes))
	q.byBlockCount[blockCount].addOutput(output, blockCount)
}

// addOutput completes the next message, which is padded.
func (q *messageQueue) addOutput(output *trie.Hash, blockCount int) {
	q.outputs[q.count] = output
	if q.count++; q.count == batchsha.LaneCount {
		q.flush(blockCount)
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
	if messageBytes := headerBytes + len(key) + len(value); len(value) <= trie.HashBytes && batchsha.CountBlocks(messageBytes) == 1 {
		// Such a value has no room for a long part, so it is its own input.
		message := (*[batchsha.BlockBytes]byte)(q.getBuffer(1))
		*message = [batchsha.BlockBytes]byte{}
		message[2] = byte(len(key))
		copy(message[headerBytes:], key)
		copy(message[headerBytes+len(key):], value)
		message[messageBytes] = 0x80
		binary.BigEndian.PutUint64(message[batchsha.BlockBytes-8:], 8*uint64(messageBytes))
		q.byBlockCount[1].addOutput(output, 1)
		return
	}
	input := append(append(q.input[:0], leafTag, byte(len(key)>>8), byte(len(key))), key...)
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
	q.input = input
	q.submitInput(output)
}

// Nearly every inner node has a prefix of at most maxShortPrefixBytes, and a message of shortBlockCount blocks.
const maxShortPrefixBytes, shortBlockCount = 32, 2

// addInners is addInner for each of jobs. It encodes the usual message with copies of a fixed length, each of which
// overwrites the excess of the one before.
func (q *messageQueues) addInners(kind trie.Kind, jobs []innerJob) {
	const strideBytes = shortBlockCount * batchsha.BlockBytes
	q.getBuffer(shortBlockCount)
	queue := &q.byBlockCount[shortBlockCount]
	childrenBytes := 2 * (trie.HashBytes + aggregateFieldBytes*int(kind))
	for index := range jobs {
		job := &jobs[index]
		prefixBytes := uint(job.bit+7) >> 3
		messageBytes := headerBytes + int(prefixBytes) + childrenBytes
		if prefixBytes > maxShortPrefixBytes || cap(job.key) < maxShortPrefixBytes || batchsha.CountBlocks(messageBytes) != shortBlockCount {
			q.addInner(kind, job)
			continue
		}
		message := (*[2 * strideBytes]byte)(queue.messages[strideBytes*queue.count:])
		key := (*trie.Hash)(job.key[:maxShortPrefixBytes])
		CopyHash((*trie.Hash)(message[headerBytes:]), key)
		message[headerBytes-1+prefixBytes] = key[(prefixBytes-1)%maxShortPrefixBytes] & (0xff << (-job.bit & 7))
		message[0] = innerTag + byte(kind)
		binary.BigEndian.PutUint16(message[1:], uint16(job.bit))
		children := (*[strideBytes]byte)(message[headerBytes+prefixBytes:])
		CopyHash((*trie.Hash)(children[:]), job.hashes[0])
		CopyHash((*trie.Hash)(children[trie.HashBytes:]), job.hashes[1])
		*(*[batchsha.BlockBytes]byte)(children[2*trie.HashBytes:]) = [batchsha.BlockBytes]byte{}
		if kind != trie.Plain {
			job.appendAggregates(children[2*trie.HashBytes:][:0], kind)
		}
		message[messageBytes] = 0x80
		binary.BigEndian.PutUint64(message[strideBytes-8:], 8*uint64(messageBytes))
		queue.addOutput(job.output, shortBlockCount)
	}
}

func (j *innerJob) appendAggregates(destination []byte, kind trie.Kind) []byte {
	for side := 0; side < len(j.aggregates) && kind != trie.Plain; side++ {
		if destination = binary.BigEndian.AppendUint64(destination, j.aggregates[side].Count); kind == trie.Summed {
			destination = binary.BigEndian.AppendUint64(destination, uint64(j.aggregates[side].Sum))
		}
	}
	return destination
}

func (q *messageQueues) addInner(kind trie.Kind, job *innerJob) {
	input := append(append(q.input[:0], 0, 0, 0), job.key[:(job.bit+7)>>3]...)
	input[len(input)-1] &= 0xff << (-job.bit & 7)
	input[0] = innerTag + byte(kind)
	binary.BigEndian.PutUint16(input[1:], uint16(job.bit))
	q.input = job.appendAggregates(append(append(input, job.hashes[0][:]...), job.hashes[1][:]...), kind)
	q.submitInput(job.output)
}
