package state

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// slabChunkLength is the number of elements that a slab allocates at once.
const slabChunkLength = 4096

// slab allocates small slices from chunks that each block reuses.
type slab[T any] struct {
	// The current block uses chunks[:usedCount], and free is the rest of the last of those.
	chunks    [][]T
	usedCount int
	free      []T
}

// allocate returns length zero elements.
func (s *slab[T]) allocate(length int) []T {
	if length > slabChunkLength {
		return make([]T, length)
	}
	if length > len(s.free) {
		if s.usedCount == len(s.chunks) {
			s.chunks = append(s.chunks, make([]T, slabChunkLength))
		}
		s.free = s.chunks[s.usedCount]
		s.usedCount++
	}
	allocated := s.free[:length:length]
	s.free = s.free[length:]
	return allocated
}

// reset invalidates all allocations, and frees one of the chunks that they did not use. Block sizes
// vary, so the next block may need the others.
func (s *slab[T]) reset() {
	for index, chunk := range s.chunks[:s.usedCount] {
		if index == s.usedCount-1 {
			chunk = chunk[:len(chunk)-len(s.free)]
		}
		clear(chunk)
	}
	keptCount := max(s.usedCount, len(s.chunks)-1)
	clear(s.chunks[keptCount:])
	*s = slab[T]{chunks: s.chunks[:keptCount]}
}

// clone returns a copy of elements.
func (s *slab[T]) clone(elements []T) []T { return append(s.allocate(len(elements))[:0], elements...) }

// clearList empties a list that blocks reuse. It clears the whole capacity, because one pointer that a longer block has
// left there would retain a whole chunk that slab.reset has dropped.
func clearList[T any](list *[]T) {
	clear((*list)[:cap(*list)])
	*list = (*list)[:0]
}

// arena holds the memory of one block's execution. Nothing that outlives the block refers to it.
type arena struct {
	documentSlab   slab[document]
	partSlab       slab[trie.Part]
	valueSlab      slab[schema.Value]
	byteSlab       slab[byte]
	referrersSlab  slab[referrers]
	windowSlab     slab[store.ScanWindow]
	keySlab        slab[[]byte]
	entryValueSlab slab[trie.Value]
	// scratch is valid until the next call of a method of execution.
	scratch []byte
}

func (a *arena) reset() {
	a.documentSlab.reset()
	a.partSlab.reset()
	a.valueSlab.reset()
	a.byteSlab.reset()
	a.referrersSlab.reset()
	a.windowSlab.reset()
	a.keySlab.reset()
	a.entryValueSlab.reset()
}

// toMapKey returns key as a string without copying it. key must not change while a map holds it.
func toMapKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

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
