package batchsha

import (
	"crypto/sha256"
	"encoding"
)

// The layout of the marshaled state of crypto/sha256, which later Go versions must keep readable.
const (
	marshaledStateBytes = 108
	chainingValueOffset = 4
)

// Sum sets output to the SHA-256 of message. The result is a pointer because each further copy of it costs about 10 ns.
func Sum(message []byte, output *Hash) {
	var tail [maxTailBytes]byte
	headBytes := len(message) &^ (BlockBytes - 1)
	tailBytes := copy(tail[:], message[headBytes:])
	markTail(tail[:], tailBytes, len(message))
	sumBlocks(message[:headBytes], tail[:BlockBytes*CountBlocks(tailBytes)], output)
}

// SumPadded is Sum for a message that PadWithSlack has padded.
func SumPadded(padded []byte, output *Hash) { sumBlocks(nil, padded, output) }

// sumBlocks sets output to the chaining value after head and tail, which are whole blocks. After a padded message, that is the
// hash. It spares the copies of the state and of the last block that sha256.Sum256 makes, a quarter of its time for two blocks.
func sumBlocks(head, tail []byte, output *Hash) {
	if selected.hasSHANI() && len(head)+len(tail) <= maxStepBlockCount*BlockBytes {
		input := &initialState
		if len(head) > 0 {
			compressSHANISingle(&[1]lane{{blocks: &head[0], input: input, output: output}}, len(head)/BlockBytes)
			input = output
		}
		compressSHANISingle(&[1]lane{{blocks: &tail[0], input: input, output: output}}, len(tail)/BlockBytes)
		return
	}
	state := sha256.New()
	if len(head) > 0 {
		state.Write(head)
	}
	state.Write(tail)
	var buffer [marshaledStateBytes]byte
	marshaled, _ := state.(encoding.BinaryAppender).AppendBinary(buffer[:0]) // It never returns an error.
	*output = Hash(marshaled[chainingValueOffset:])
}
