package trie

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// GetBit returns the bit of key at index, where index 0 is the most significant bit of the first byte.
func GetBit(key []byte, index int) int { return int(key[index>>3]>>(7-index&7)) & 1 }

// FindCritBit returns the index of the first bit in which a and b differ, or -1 if one is a prefix
// of the other, which two distinct keys of one tree never are.
func FindCritBit(a, b []byte) int {
	length := min(len(a), len(b))
	if length < 8 {
		return findShortCritBit(a[:length], b[:length])
	}
	// The last word may overlap the one before it.
	for offset := 0; ; offset = min(offset+8, length-8) {
		if difference := binary.BigEndian.Uint64(a[offset:]) ^ binary.BigEndian.Uint64(b[offset:]); difference != 0 {
			return 8*offset + bits.LeadingZeros64(difference)
		} else if offset == length-8 {
			return -1
		}
	}
}

// findShortCritBit is FindCritBit for keys that have the same length of less than 8 bytes.
func findShortCritBit(a, b []byte) int {
	var difference uint64
	if last := len(a) - 4; last >= 0 {
		difference = uint64(binary.BigEndian.Uint32(a)^binary.BigEndian.Uint32(b))<<32 |
			uint64(binary.BigEndian.Uint32(a[last:])^binary.BigEndian.Uint32(b[last:]))<<((32-8*last)&63)
	} else {
		for offset := range a {
			difference |= uint64(a[offset]^b[offset]) << ((56 - 8*offset) & 63)
		}
	}
	if difference == 0 {
		return -1
	}
	return bits.LeadingZeros64(difference)
}

// Range is the keys from Start, inclusive, to End, exclusive, in bytewise order. A nil End is
// unbounded. The bounds need not be keys.
type Range struct {
	Start, End []byte
}

// NewKeyRange returns the range that holds only key.
func NewKeyRange(key []byte) Range { return Range{key, AppendSuccessor(nil, key)} }

// NewPrefixRange returns the range of the keys that start with prefix.
func NewPrefixRange(prefix []byte) Range { return Range{prefix, AppendPrefixEnd(nil, prefix)} }

// AppendSuccessor appends the smallest byte string that is greater than key.
func AppendSuccessor(destination, key []byte) []byte { return append(append(destination, key...), 0) }

// AppendPrefixEnd appends the smallest byte string that is greater than every string that starts
// with prefix. It returns nil, the unbounded End, if prefix is empty or has only 0xff bytes.
func AppendPrefixEnd(destination, prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			return append(append(destination, prefix[:length-1]...), prefix[length-1]+1)
		}
	}
	return nil
}

// IsEmpty reports whether no byte string lies in r.
func (r Range) IsEmpty() bool { return r.End != nil && bytes.Compare(r.Start, r.End) >= 0 }

// Contains reports whether key lies in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && (r.End == nil || bytes.Compare(key, r.End) < 0)
}

// Label is the set of byte strings whose first Bits bits equal those of Key. The label of a node is
// what its ancestors reveal about its keys: its parent's prefix and the branch bit. The label of a
// root has 0 bits.
type Label struct {
	Key  []byte
	Bits int
}

// AppendMinimum appends the smallest member of l: its bits, padded with zeros to whole bytes.
func (l Label) AppendMinimum(destination []byte) []byte {
	destination = append(destination, l.Key[:l.Bits>>3]...)
	if partialBits := l.Bits & 7; partialBits != 0 {
		destination = append(destination, l.Key[l.Bits>>3]&^(0xff>>partialBits))
	}
	return destination
}

// Position is the position of a range bound relative to a Label.
type Position int8

// The positions of a bound.
const (
	// Before means that the bound is at most the label's smallest member.
	Before Position = iota - 1
	// Inside means that the label has members on both sides of the bound.
	Inside
	// After means that the bound is greater than all of the label's members.
	After
)

// Locate returns the position of bound relative to l.
func (l Label) Locate(bound []byte) Position {
	wholeBytes := l.Bits >> 3
	if order := bytes.Compare(bound[:min(len(bound), wholeBytes)], l.Key[:wholeBytes]); order != 0 {
		return Position(order)
	}
	if len(bound) == wholeBytes {
		return Before
	}
	if partialBits := l.Bits & 7; partialBits != 0 {
		freeBits := byte(0xff >> partialBits)
		minimum := l.Key[wholeBytes] &^ freeBits
		if bound[wholeBytes] < minimum || bound[wholeBytes] == minimum && len(bound) == wholeBytes+1 {
			return Before
		}
		if bound[wholeBytes] > minimum|freeBits {
			return After
		}
	}
	return Inside
}

// Overlaps reports whether a member of l lies in the non-empty range r.
func (l Label) Overlaps(r Range) bool {
	return l.Locate(r.Start) != After && (r.End == nil || l.Locate(r.End) != Before)
}

// IsWithin reports whether all members of l lie in r.
func (l Label) IsWithin(r Range) bool {
	return l.Locate(r.Start) == Before && (r.End == nil || l.Locate(r.End) == After)
}
