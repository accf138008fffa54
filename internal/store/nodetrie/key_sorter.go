package nodetrie

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// sortEntry is the index of a key in its low bits. While a keySorter runs, the other bits hold a
// piece of that key.
type sortEntry uint64

// keySorter sorts byte strings stably. It sorts integers that hold the first bits in which the keys
// differ, which is several times faster than comparing the keys through a function. It is reusable.
type keySorter struct {
	entries, buffer []sortEntry
	indexMask       sortEntry
}

// sort returns the indexes below count in the order of their keys. They are valid until the next call.
func (s *keySorter) sort(count int, getKey func(index int) []byte) []sortEntry {
	s.entries, s.indexMask = s.entries[:0], 1<<bits.Len(uint(count))-1
	for index := range count {
		s.entries = append(s.entries, sortEntry(index))
	}
	s.sortGroup(s.entries, getKey)
	return s.entries
}

// sortGroup sorts entries, which hold only indexes before and after the call.
func (s *keySorter) sortGroup(entries []sortEntry, getKey func(index int) []byte) {
	if len(entries) < 2 {
		return
	}
	first := getKey(int(entries[0]))
	sharedBytes, maxLength := len(first), 0
	for _, entry := range entries {
		key := getKey(int(entry))
		sharedBytes, maxLength = countSharedBits(first[:sharedBytes], key)/8, max(maxLength, len(key))
	}
	if sharedBytes == maxLength {
		return
	}
	// The top bit separates the keys that end with the shared bytes, so each group below is smaller.
	for position, entry := range entries {
		if suffix := getKey(int(entry))[sharedBytes:]; len(suffix) > 0 {
			var piece [8]byte
			copy(piece[:], suffix)
			entries[position] |= sortEntry(1<<63|binary.BigEndian.Uint64(piece[:])>>1) &^ s.indexMask
		}
	}
	s.sortIntegers(entries)
	for start, end := 0, 0; start < len(entries); start = end {
		for piece := entries[start] &^ s.indexMask; end < len(entries) && entries[end]&^s.indexMask == piece; end++ {
			entries[end] &= s.indexMask
		}
		s.sortGroup(entries[start:end], getKey)
	}
}

// sortIntegers sorts entries whose indexes ascend. Many take a radix sort, which mispredicts no branch.
func (s *keySorter) sortIntegers(entries []sortEntry) {
	const minRadixCount = 64
	if len(entries) < minRadixCount {
		slices.Sort(entries)
		return
	}
	var differences sortEntry
	for _, entry := range entries {
		differences |= entry ^ entries[0]
	}
	s.buffer = slices.Grow(s.buffer[:0], len(entries))
	source, target := entries, s.buffer[:len(entries)]
	for differences &^= s.indexMask; differences != 0; source, target = target, source {
		shift := bits.TrailingZeros64(uint64(differences)) & 63
		differences &^= 0xff << shift
		var starts [256]int32
		for _, entry := range source {
			starts[byte(entry>>shift)]++
		}
		var total int32
		for digit, count := range &starts {
			starts[digit], total = total, total+count
		}
		for _, entry := range source {
			target[starts[byte(entry>>shift)]] = entry
			starts[byte(entry>>shift)]++
		}
	}
	copy(entries, source)
}

// SortIndexes returns the indexes of keys in the order in which a commit visits those.
func SortIndexes(keys [][]byte) []int {
	indexes := make([]int, len(keys))
	for position, entry := range new(keySorter).sort(len(keys), func(index int) []byte { return keys[index] }) {
		indexes[position] = int(entry)
	}
	return indexes
}
