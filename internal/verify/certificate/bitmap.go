package certificate

import (
	"iter"
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Bitmap is a set of signer positions. Position i is bit i%8 of byte i/8, counted from the least
// significant bit. The last byte is never zero, so each set has one representation.
type Bitmap []byte

// Add inserts position.
func (b *Bitmap) Add(position int) {
	for len(*b) <= position/8 {
		*b = append(*b, 0)
	}
	(*b)[position/8] |= 1 << (position % 8)
}

// Contains reports whether position is in the set.
func (b Bitmap) Contains(position int) bool {
	return position/8 < len(b) && b[position/8]&(1<<(position%8)) != 0
}

// Count returns the number of positions.
func (b Bitmap) Count() int {
	count := 0
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// Overlaps reports whether b and other share a position.
func (b Bitmap) Overlaps(other Bitmap) bool {
	for index := range min(len(b), len(other)) {
		if b[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

// All yields the positions in ascending order.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, octet := range b {
			for ; octet != 0; octet &= octet - 1 {
				if !yield(8*index + bits.TrailingZeros8(octet)) {
					return
				}
			}
		}
	}
}

// readBitmap reads a bitmap that is not empty into new memory.
func readBitmap(reader *codec.Reader) Bitmap {
	data := reader.ReadPrefixed("signer bitmap", MaxSigners/8)
	if len(data) == 0 || data[len(data)-1] == 0 {
		reader.Failf("signer bitmap is empty or ends with a zero byte")
	}
	return append(Bitmap(nil), data...)
}
