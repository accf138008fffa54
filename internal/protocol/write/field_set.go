package write

import "iter"

// maxFieldSetBytes has one bit for each field of the largest collection.
const maxFieldSetBytes = 16

// FieldSet is a set of schema.Field numbers. Number n is bit n%8, from the least significant, of byte n/8.
type FieldSet []byte

// Add adds number to s.
func (s *FieldSet) Add(number int) {
	for len(*s) <= number/8 {
		*s = append(*s, 0)
	}
	(*s)[number/8] |= 1 << (number % 8)
}

// Contains reports whether number is in s.
func (s FieldSet) Contains(number int) bool {
	return number/8 < len(s) && s[number/8]>>(number%8)&1 != 0
}

// Numbers iterates over s in ascending order.
func (s FieldSet) Numbers() iter.Seq[int] {
	return func(yield func(int) bool) {
		for number := range 8 * len(s) {
			if s.Contains(number) && !yield(number) {
				return
			}
		}
	}
}
