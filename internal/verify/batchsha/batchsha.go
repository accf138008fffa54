// Package batchsha computes the SHA-256 of many messages at once, which takes a fraction of the time of one after another.
//
// The rounds of one message depend on each other, so a single message leaves most of a core idle. The kernels here run 16 or 8
// messages in the lanes of AVX-512 registers, or interleave two with SHA-NI. Other CPUs use crypto/sha256. The hashes are the
// same on every CPU. See journal/batched-hashing.md.
package batchsha

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// LaneCount is the number of messages in a full batch.
	LaneCount = 16
	// BlockBytes is the length of a block of SHA-256.
	BlockBytes = sha256.BlockSize

	// lengthBytes ends a padded message with its length in bits, and minPaddingBytes adds the marker after the message.
	lengthBytes     = 8
	minPaddingBytes = 1 + lengthBytes
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// CountBlocks returns the number of blocks of a message of messageBytes, once it is padded.
func CountBlocks(messageBytes int) int {
	return int(uint(messageBytes+minPaddingBytes+BlockBytes-1) / BlockBytes)
}

// MaxPaddingBytes is the length of the longest padding.
const MaxPaddingBytes = BlockBytes + lengthBytes

// PadWithSlack appends the padding of SHA-256 to the message in buffer[:messageBytes]. It overwrites the next MaxPaddingBytes.
func PadWithSlack(buffer []byte, messageBytes int) {
	*(*[MaxPaddingBytes]byte)(buffer[messageBytes:]) = [MaxPaddingBytes]byte{}
	markTail(buffer, messageBytes, messageBytes)
}

// markTail pads buffer[:tailBytes], which starts a block and ends a message of messageBytes. Zeros must follow it.
func markTail(buffer []byte, tailBytes, messageBytes int) {
	buffer[tailBytes] = 0x80
	binary.BigEndian.PutUint64(buffer[BlockBytes*CountBlocks(tailBytes)-lengthBytes:], 8*uint64(messageBytes))
}

// HashBatch sets each of the first count outputs to the hash of the message with the same index. messages holds count
// padded messages of blockCount blocks each, without gaps, and count is at most LaneCount.
func HashBatch(messages []byte, blockCount, count int, outputs *[LaneCount]*Hash) {
	stride := BlockBytes * blockCount
	var lanes [LaneCount]lane
	for index, output := range outputs[:count] {
		padded := messages[index*stride : (index+1)*stride]
		if selected.isPortable() {
			SumPadded(padded, output)
		} else {
			lanes[index] = lane{blocks: &padded[0], input: &initialState, output: output}
		}
	}
	if !selected.isPortable() {
		selected.compress(&lanes, count, blockCount)
	}
}
