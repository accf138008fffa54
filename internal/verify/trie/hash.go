// Package trie defines proofjoin's commitment: the hashes of its crit-bit Merkle trees, the wire
// format of a merged proof, and the verifier that reads from such a proof.
//
// A state is a set of named trees under a directory tree. A leaf is a key and a list of parts; the
// keys of one tree are prefix-free. An inner node splits its keys at the first bit in which they
// differ, so every hash is a pure function of the content. docs/spec/proof.md is the specification.
package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/batchsha"
)

// Limits of a leaf.
const (
	MaxKeyBytes  = 1024
	MaxPartCount = 32
	MaxPartBytes = 1 << 20
	// MaxInlinePartBytes is the length of the longest part that enters a leaf hash verbatim.
	// A longer part enters by its own hash, so a proof can withhold it.
	MaxInlinePartBytes = 32
)

// HashBytes is the length of a Hash.
const HashBytes = sha256.Size

// Hash is a SHA-256 digest.
type Hash = [HashBytes]byte

// Kind selects the aggregates that a tree's inner nodes commit to.
type Kind uint8

// The kinds of tree.
const (
	// Plain trees commit to no aggregate.
	Plain Kind = iota
	// Counted trees commit to the number of leaves of each subtree.
	Counted
	// Summed trees commit to the number of leaves and to the sum of their weights; see GetWeight.
	Summed
)

// String returns the name of the kind.
func (k Kind) String() string {
	if k > Summed {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"plain", "counted", "summed"}[k]
}

// The first byte of each node's hash input. An inner node's tag is tagInner plus its tree's Kind.
const (
	tagLeaf          = 0
	tagInner         = 1
	tagDirectoryLeaf = 4
	tagEmptyState    = 5
)

// hashedPartMarker precedes a part's hash in a leaf's hash input, where an inline part has its length.
const hashedPartMarker = 0xff

// maxInputBytes holds the longest hash input of a node, which is a leaf's, and its padding.
const maxInputBytes = 3 + MaxKeyBytes + MaxPartCount*(1+HashBytes) + batchsha.MaxPaddingBytes

// Aggregate summarizes a set of leaves. Sum wraps modulo 2^64.
type Aggregate struct {
	Count uint64
	Sum   int64
}

// Add returns the aggregate of the union of two disjoint sets.
func (a Aggregate) Add(other Aggregate) Aggregate {
	return Aggregate{a.Count + other.Count, a.Sum + other.Sum}
}

// Digest is what a parent commits to for one child. Hashes and proofs ignore the aggregates that
// the tree's Kind does not commit to.
type Digest struct {
	Hash Hash
	Aggregate
}

// GetWeight returns the weight of a leaf in a Summed tree: the last 8 bytes of its key, as a
// big-endian int64 with the sign bit inverted. A shorter key has weight 0.
func GetWeight(key []byte) int64 {
	if len(key) < 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(key[len(key)-8:]) ^ 1<<63)
}

// GetLeafAggregate returns the aggregate of the one leaf with this key.
func GetLeafAggregate(kind Kind, key []byte) Aggregate {
	if kind == Summed {
		return Aggregate{Count: 1, Sum: GetWeight(key)}
	}
	return Aggregate{Count: 1}
}

// HashPart returns the hash of a part. It needs no tag, because a leaf's hash input marks where it
// holds a part hash and no node hash is accepted there.
func HashPart(data []byte) (hash Hash) {
	batchsha.Sum(data, &hash)
	return hash
}

// HashLeaf returns the hash of a leaf. It uses the part hashes stored in value.
func HashLeaf(key []byte, value Value) (hash Hash) {
	var buffer [320]byte
	input := appendKeyInput(buffer[:0], tagLeaf, key)
	for len(value) > 0 {
		var part Part
		part, value = value.Cut()
		input = appendPartInput(input, part)
	}
	batchsha.Sum(input, &hash)
	return hash
}

// HashInner returns the digest of the inner node that splits at bit. key is any key below the
// node, or any other byte string with the same first bit bits.
func HashInner(kind Kind, key []byte, bit int, left, right *Digest) (digest Digest) {
	digest.SetInner(kind, key, bit, left, right)
	return digest
}

// SetInner sets d, which may be one of the children, to the result of HashInner, and spares its copy.
func (d *Digest) SetInner(kind Kind, key []byte, bit int, left, right *Digest) {
	// Beside the prefix, the input has a tag, the bit, and the hash and aggregate of each child.
	const maxOtherBytes = 3 + 2*(HashBytes+16) + batchsha.MaxPaddingBytes
	buffer := make([]byte, 256)
	if (bit+7)>>3+maxOtherBytes > len(buffer) {
		buffer = make([]byte, maxInputBytes)
	}
	hashOffset, inputBytes := putInnerInput(buffer, kind, key, bit, left.Aggregate, right.Aggregate)
	copyHash(buffer[hashOffset:], left.Hash[:])
	copyHash(buffer[hashOffset+HashBytes:], right.Hash[:])
	d.Aggregate = left.Add(right.Aggregate)
	batchsha.PadWithSlack(buffer, inputBytes)
	batchsha.SumPadded(buffer[:batchsha.BlockBytes*batchsha.CountBlocks(inputBytes)], &d.Hash)
}

// putInnerInput writes the hash input of an inner node to buffer, except for the hashes of its two children at hashOffset.
func putInnerInput(buffer []byte, kind Kind, key []byte, bit int, left, right Aggregate) (hashOffset, inputBytes int) {
	const headerBytes = 3
	prefix := key[:(bit+7)>>3]
	hashOffset = headerBytes + len(prefix)
	if len(prefix) <= HashBytes && len(key) >= HashBytes {
		copyHash(buffer[headerBytes:], key) // The children's hashes overwrite the excess.
	} else {
		copy(buffer[headerBytes:], prefix)
	}
	buffer[hashOffset-1] &= 0xff << (-bit & 7)
	buffer[0], buffer[1], buffer[2] = tagInner+byte(kind), byte(bit>>8), byte(bit)
	return hashOffset, len(appendAggregateInput(appendAggregateInput(buffer[:hashOffset+2*HashBytes], kind, left), kind, right))
}

func hashDirectoryLeaf(key []byte, kind Kind, root *Digest) Hash {
	var buffer [192]byte
	input, _ := buildDirectoryLeafInput(buffer[:], key, kind, root)
	return sha256.Sum256(input)
}

// buildDirectoryLeafInput returns the hash input, in buffer if it fits, and the offset of the hash of root in it.
func buildDirectoryLeafInput(buffer, key []byte, kind Kind, root *Digest) (input []byte, hashOffset int) {
	input = append(appendKeyInput(buffer[:0], tagDirectoryLeaf, key), byte(kind))
	return appendAggregateInput(append(input, root.Hash[:]...), kind, root.Aggregate), len(input)
}

// copyHash copies HashBytes. An assignment of arrays that may overlap would call memmove.
func copyHash(destination, source []byte) {
	const half = HashBytes / 2
	*(*[half]byte)(destination[half:]) = [half]byte(source[half:])
	*(*[half]byte)(destination) = [half]byte(source)
}

func hashEmptyState() Hash { return sha256.Sum256([]byte{tagEmptyState}) }

func appendKeyInput(input []byte, tag byte, key []byte) []byte {
	return append(append(input, tag, byte(len(key)>>8), byte(len(key))), key...)
}

func appendPartInput(input []byte, part Part) []byte {
	if part.Hash != nil {
		return append(append(input, hashedPartMarker), part.Hash[:]...)
	}
	return append(append(input, byte(len(part.Data))), part.Data...)
}

func appendAggregateInput(input []byte, kind Kind, aggregate Aggregate) []byte {
	if kind >= Counted {
		input = binary.BigEndian.AppendUint64(input, aggregate.Count)
	}
	if kind == Summed {
		input = binary.BigEndian.AppendUint64(input, uint64(aggregate.Sum))
	}
	return input
}
