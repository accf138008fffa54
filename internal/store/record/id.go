package record

import (
	"bytes"
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// AppendID appends the id of the subtree whose keys share the first sharedBits of key: those bits, a 1 bit, and zero
// padding. The ids of disjoint subtrees sort like their keys.
func AppendID(destination, key []byte, sharedBits int) []byte {
	lastByte := byte(0x80 >> (sharedBits & 7))
	if sharedBits&7 != 0 {
		lastByte |= key[sharedBits>>3] &^ (0xff >> (sharedBits & 7))
	}
	return append(append(destination, key[:sharedBits>>3]...), lastByte)
}

// GetIDLabel returns the bits that the keys of the subtree with this id share.
func GetIDLabel(id []byte) trie.Label {
	return trie.Label{Key: id, Bits: 8*len(id) - 1 - bits.TrailingZeros8(id[len(id)-1])}
}

// IsValidID reports whether id, which may be untrusted, is an id.
func IsValidID(id []byte) bool {
	return len(id) > 0 && id[len(id)-1] != 0 && GetIDLabel(id).Bits <= 8*trie.MaxKeyBytes
}

// GetIDRange returns the range of the keys that the subtree with this id can hold.
func GetIDRange(id []byte) trie.Range {
	label := GetIDLabel(id)
	start := label.AppendMinimum(nil)
	last := bytes.Clone(start)
	if partialBits := label.Bits & 7; partialBits != 0 {
		last[len(last)-1] |= 0xff >> partialBits
	}
	return trie.Range{Start: start, End: trie.AppendPrefixEnd(nil, last)}
}

// AreOrderedIDs reports whether the subtrees with the ids left and right are disjoint and in this order, and returns their crit bit.
func AreOrderedIDs(left, right []byte) (bit int, areOrdered bool) {
	bit = trie.FindCritBit(left, right)
	return bit, bit >= 0 && trie.GetBit(left, bit) == 0 && bit < min(GetIDLabel(left).Bits, GetIDLabel(right).Bits)
}

// CompareIDs returns 0 if one of two subtrees contains the other, and otherwise -1 or 1 for their order.
func CompareIDs(a, b []byte) int {
	bit := trie.FindCritBit(a, b)
	if bit < 0 || bit >= min(GetIDLabel(a).Bits, GetIDLabel(b).Bits) {
		return 0
	}
	return 2*trie.GetBit(a, bit) - 1
}
