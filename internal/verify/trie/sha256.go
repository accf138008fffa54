package trie

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

// The layout of the marshaled state of crypto/sha256, which later Go versions must keep readable.
const (
	marshaledStateBytes = 108
	chainingValueOffset = 4
)

// maxPaddingBytes is the length of the longest padding of a SHA-256 message.
const maxPaddingBytes = sha256.BlockSize + 8

// hashMessage sets hash to the SHA-256 of head, which is whole blocks, followed by tail[:tailBytes]. The
// rest of tail is zero and has room for the padding. It overwrites tail, which has at least
// marshaledStateBytes.
//
// After a padded message, the chaining value of crypto/sha256 is the hash. That spares the copies of
// the state and of the last block that sha256.Sum256 makes, a quarter of its time for an inner node.
// The result is a pointer because each further copy of it costs about 10 ns.
func hashMessage(hash *Hash, head, tail []byte, tailBytes int) {
	end := (tailBytes + maxPaddingBytes) &^ (sha256.BlockSize - 1)
	tail[tailBytes] = 0x80
	binary.BigEndian.PutUint64(tail[end-8:], 8*uint64(len(head)+tailBytes))
	state := sha256.New()
	if len(head) > 0 {
		state.Write(head)
	}
	state.Write(tail[:end])
	marshaled, _ := state.(encoding.BinaryAppender).AppendBinary(tail[:0:marshaledStateBytes]) // It never returns an error.
	copyHash(hash[:], marshaled[chainingValueOffset:])
}

// copyHash copies HashBytes. An assignment of arrays that may overlap would call memmove.
func copyHash(destination, source []byte) {
	const half = HashBytes / 2
	*(*[half]byte)(destination[half:]) = [half]byte(source[half:])
	*(*[half]byte)(destination) = [half]byte(source)
}

// hashInput sets hash to the SHA-256 of input. It uses buffer, which was zero, if input was appended to
// buffer[:0] and leaves room for the padding.
func hashInput(hash *Hash, buffer, input []byte) {
	if len(input)+maxPaddingBytes > len(buffer) {
		hashBytes(hash, input)
	} else {
		hashMessage(hash, nil, buffer, len(input))
	}
}

// hashBytes sets hash to the SHA-256 of data.
func hashBytes(hash *Hash, data []byte) {
	var tail [2 * sha256.BlockSize]byte
	headBytes := len(data) &^ (sha256.BlockSize - 1)
	hashMessage(hash, data[:headBytes], tail[:], copy(tail[:], data[headBytes:]))
}
