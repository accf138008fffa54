// Package activity encodes activity sets. The set of a bucket, which is about a second, has the fingerprint of the
// leading components of each index entry whose time is in that bucket. A merge of many ranges then reads only the
// ranges whose fingerprints a set has. See docs/spec/schema.md and journal/activity-sets.md.
//
// A set also counts the entries of each fingerprint, so it is a function of the entries alone, whatever their history.
package activity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// FingerprintBits balances the bits of each element against the proofs of false matches, for about 500 ranges.
	FingerprintBits = 21
	// bucketBits is the number of low bits of a timestamp, in microseconds, that a bucket spans.
	bucketBits = 20
	// KeyBytes is the length of a bucket's key.
	KeyBytes = 6
	// MaxSetBytes bounds a set of fewer than 2^32 entries.
	MaxSetBytes = 5 << FingerprintBits
)

// ErrMalformedSet means that a leaf of an activity tree is not the encoding of a set.
var ErrMalformedSet = errors.New("malformed activity set")

// Bucket is the first timestamp of a bucket, as the integer of its key component.
type Bucket uint64

// GetBucket returns the bucket of a timestamp component or of a bucket's key. Missing bytes count as 0.
func GetBucket(component []byte) Bucket {
	var padded [8]byte
	copy(padded[:], component)
	return Bucket(binary.BigEndian.Uint64(padded[:]) >> bucketBits << bucketBits)
}

// AppendKey appends the key of b, which sorts after each timestamp component of an earlier bucket and before all others.
func (b Bucket) AppendKey(destination []byte) []byte {
	return binary.BigEndian.AppendUint64(destination, uint64(b))[:len(destination)+KeyBytes]
}

// GetNext returns the bucket that follows b.
func (b Bucket) GetNext() Bucket { return b + 1<<bucketBits }

// ComputeFingerprint hashes the key components before the time. A collision costs proof bytes and cannot change an
// answer, so the hash is not cryptographic.
func ComputeFingerprint(prefix []byte) uint32 {
	hash := uint32(0x811c9dc5)
	for _, value := range prefix {
		hash = (hash ^ uint32(value)) * 0x01000193
	}
	return (hash ^ hash>>15) * 0x9e3779b1 >> (32 - FingerprintBits)
}

// Element is a fingerprint with its number of entries or, in a list of changes, with the difference of that number.
type Element struct {
	Fingerprint uint32
	Count       int64
}

// Merge appends the sums of two lists that are sorted by fingerprint, without those that are 0. changes may repeat a fingerprint.
func Merge(destination, elements, changes []Element) []Element {
	for len(changes) > 0 {
		sum := Element{Fingerprint: changes[0].Fingerprint}
		for ; len(changes) > 0 && changes[0].Fingerprint == sum.Fingerprint; changes = changes[1:] {
			sum.Count += changes[0].Count
		}
		index, isFound := slices.BinarySearchFunc(elements, sum, CompareElements)
		if destination, elements = append(destination, elements[:index]...), elements[index:]; isFound {
			sum.Count, elements = sum.Count+elements[0].Count, elements[1:]
		}
		if sum.Count != 0 {
			destination = append(destination, sum)
		}
	}
	return append(destination, elements...)
}

// CompareElements orders by fingerprint.
func CompareElements(a, b Element) int { return int(a.Fingerprint) - int(b.Fingerprint) }

// getRemainderBits returns the parameter of the Rice code, for which the mean gap has a quotient of 1 to 2.
func getRemainderBits(elementCount int) int {
	return max(FingerprintBits-bits.Len(uint(elementCount)), 0)
}

// EncodeSet returns the leaf of elements, which are sorted and have positive counts, or nil if there are none.
func EncodeSet(elements []Element) trie.Value {
	if len(elements) == 0 {
		return nil
	}
	remainderBits := getRemainderBits(len(elements))
	data := binary.AppendUvarint(make([]byte, 0, 16+len(elements)*(remainderBits+4)/8), uint64(len(elements)))
	previousNumber := 0
	for index, element := range elements {
		if element.Count > 1 {
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(index+1-previousNumber)), uint64(element.Count))
			previousNumber = index + 1
		}
	}
	data = append(data, 0)
	var pending uint64
	var pendingBits int
	var smallest uint32
	for _, element := range elements {
		gap := uint64(element.Fingerprint - smallest)
		for pendingBits += int(gap >> remainderBits); pendingBits >= 8; pendingBits -= 8 {
			data, pending = append(data, byte(pending)), pending>>8
		}
		pending |= (1 | gap&(1<<remainderBits-1)<<1) << pendingBits
		pendingBits, smallest = pendingBits+1+remainderBits, element.Fingerprint+1
	}
	for ; pendingBits > 0; pendingBits -= 8 {
		data, pending = append(data, byte(pending)), pending>>8
	}
	return trie.NewValue(slices.Collect(slices.Chunk(data, trie.MaxPartBytes))...)
}

// DecodeSet appends the elements of the leaf that has parts.
func DecodeSet(destination []Element, parts [][]byte) ([]Element, error) {
	if len(parts) == 0 {
		return destination, nil
	}
	data := parts[0]
	if len(parts) > 1 {
		data = bytes.Join(parts, nil)
	}
	reader, start := codec.NewReader(data), len(destination)
	elementCount := reader.ReadCount("element count", min(1<<FingerprintBits, 8*len(data)))
	destination = slices.Grow(destination, elementCount)[:start+elementCount]
	elements := destination[start:]
	for index := range elements {
		elements[index].Count = 1
	}
	for number := 0; ; {
		distance := reader.ReadCount("distance", elementCount-number)
		if distance == 0 {
			break
		}
		number += distance
		elements[number-1].Count = int64(reader.ReadUvarint())
	}
	if reader.Err() != nil || !decodeFingerprints(elements, reader.ReadBytes(reader.Remaining())) {
		return nil, ErrMalformedSet
	}
	return destination, nil
}

// decodeFingerprints reports whether data has a code for each of elements.
func decodeFingerprints(elements []Element, data []byte) bool {
	remainderBits, offset, smallest := getRemainderBits(len(elements)), 0, 0
	for index := range elements {
		start, word := offset, readBits(data, offset)
		for ; uint32(word) == 0; word = readBits(data, offset) {
			if offset += 32; offset > 8*len(data) {
				return false
			}
		}
		zeroCount := bits.TrailingZeros64(word)
		fingerprint := smallest + (offset+zeroCount-start)<<remainderBits + int(word>>(zeroCount+1))&(1<<remainderBits-1)
		elements[index].Fingerprint = uint32(fingerprint)
		offset, smallest = offset+zeroCount+1+remainderBits, fingerprint+1
	}
	return offset <= 8*len(data) && smallest <= 1<<FingerprintBits
}

// readBits returns at least 57 bits of data from the bit offset on, lowest first. Those beyond its end are 0.
func readBits(data []byte, offset int) uint64 {
	if start := offset >> 3; start+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[start:]) >> (offset & 7)
	}
	var padded [8]byte
	copy(padded[:], data[min(offset>>3, len(data)):])
	return binary.LittleEndian.Uint64(padded[:]) >> (offset & 7)
}
