package state

import (
	"github.com/proofjoin/proofjoin/internal/schema"
	"github.com/proofjoin/proofjoin/internal/trie"
)

// slabChunkLength is the number of elements that a slab allocates at once.
const slabChunkLength = 1024

// slab allocates small slices from large chunks, which saves most of a block's heap allocations.
type slab[T any] struct{ free []T }

// allocate returns length zero elements.
func (s *slab[T]) allocate(length int) []T {
	if length > len(s.free) {
		s.free = make([]T, max(length, slabChunkLength))
	}
	allocated := s.free[:length:length]
	s.free = s.free[length:]
	return allocated
}

// clone returns a copy of elements.
func (s *slab[T]) clone(elements []T) []T { return append(s.allocate(len(elements))[:0], elements...) }

// arena holds the memory of one block's execution.
type arena struct {
	documentSlab slab[document]
	partSlab     slab[trie.Part]
	valueSlab    slab[schema.Value]
	byteSlab     slab[byte]
	// scratch is valid until the next call of a method of execution.
	scratch []byte
}

// keepScratch returns a copy of data, which was appended to scratch[:0], and retains its capacity.
func (a *arena) keepScratch(data []byte) []byte {
	a.scratch = data
	return a.byteSlab.clone(data)
}

// encodeComponent returns value as a key component of field, or nil if value is absent. For a
// reference field, that is the primary key of its target.
func (a *arena) encodeComponent(field *schema.Field, value schema.Value) []byte {
	if value == nil {
		return nil
	}
	return a.keepScratch(field.Type.AppendComponent(a.scratch[:0], value))
}
