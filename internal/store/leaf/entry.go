package leaf

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// This file has the keys and the patches of deltas. A key is the number of bytes shared with the previous key, and a string of
// the rest. A patch is a trie.PartMask, and a string for each part in it, which it replaces.

func countSharedBytes(previousKey, key []byte) int {
	if bit := trie.FindCritBit(previousKey, key); bit >= 0 {
		return bit / 8
	}
	return min(len(previousKey), len(key))
}

func appendKey(destination, previousKey, key []byte) []byte {
	sharedBytes := countSharedBytes(previousKey, key)
	return codec.AppendPrefixed(binary.AppendUvarint(destination, uint64(sharedBytes)), key[sharedBytes:])
}

// readKey overwrites previousKey with the next key.
func readKey(reader *codec.Reader, previousKey []byte) []byte {
	sharedBytes := reader.ReadCount("shared key length", len(previousKey))
	return append(previousKey[:sharedBytes], reader.ReadPrefixed("key suffix", trie.MaxKeyBytes-sharedBytes)...)
}

// cutPart is trie.Value.Cut for a value that may be empty, like all parts after its last.
func cutPart(value trie.Value) (data []byte, rest trie.Value) {
	if len(value) == 0 {
		return nil, nil
	}
	part, rest := value.Cut()
	return part.Data, rest
}

// FindChangedParts returns the parts in which two values differ.
func FindChangedParts(previous, next trie.Value) (mask trie.PartMask) {
	for bit := trie.PartMask(1); len(previous) > 0 || len(next) > 0; bit <<= 1 {
		var previousData, nextData []byte
		previousData, previous = cutPart(previous)
		nextData, next = cutPart(next)
		if !bytes.Equal(previousData, nextData) {
			mask |= bit
		}
	}
	return mask
}

func findPresentParts(value trie.Value) trie.PartMask { return FindChangedParts(nil, value) }

// appendPatch appends the parts of value that are in mask.
func appendPatch(destination []byte, value trie.Value, mask trie.PartMask) []byte {
	destination = binary.AppendUvarint(destination, uint64(mask))
	for ; mask != 0; mask >>= 1 {
		var data []byte
		if data, value = cutPart(value); mask&1 != 0 {
			destination = codec.AppendPrefixed(destination, data)
		}
	}
	return destination
}

// partList is a value during its update. Only the elements of parts that are in mask are defined, and none of those is empty.
// A long part may lack its hash.
type partList struct {
	parts [trie.MaxPartCount]trie.Part
	mask  trie.PartMask
}

// setStoredValue sets p to a value of a record, which it then aliases, and reports whether that is well formed.
func (p *partList) setStoredValue(value []byte) bool {
	p.mask = 0
	for index, offset := 0, 0; offset < len(value); index++ {
		start, end := findStoredPart(value, offset)
		if end > len(value) || index == trie.MaxPartCount {
			return false
		}
		if p.parts[index] = (trie.Part{Data: value[start:end]}); end-start >= minHashedPartBytes {
			p.parts[index].Hash = (*trie.Hash)(value[start-trie.HashBytes:])
		}
		if offset = end; end > start {
			p.mask |= 1 << index
		}
	}
	return true
}

func readPartMask(reader *codec.Reader) trie.PartMask {
	mask := reader.ReadUvarint()
	if mask>>trie.MaxPartCount != 0 {
		reader.Failf("part mask is %#x, expected at most %d bits", mask, trie.MaxPartCount)
	}
	return trie.PartMask(mask)
}

// applyPatch reads a patch, whose bytes p then aliases.
func (p *partList) applyPatch(reader *codec.Reader) {
	mask := readPartMask(reader)
	for p.mask |= mask; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros32(uint32(mask))
		if p.parts[index] = (trie.Part{Data: reader.ReadPrefixed("part", trie.MaxPartBytes)}); len(p.parts[index].Data) == 0 {
			p.mask &^= 1 << index
		}
	}
}

func skipPatch(reader *codec.Reader) {
	for range bits.OnesCount32(uint32(readPartMask(reader))) {
		reader.ReadPrefixed("part", trie.MaxPartBytes)
	}
}
