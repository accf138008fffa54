package extsort

import (
	"bufio"
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const runBufferBytes = 32 << 10

// Iterator reads a sorter's records in key order. It starts at the first record.
type Iterator struct {
	readers runHeap
	err     error
}

// Iterate waits for the sorter's background work and returns an iterator. All writers are closed.
func (s *Sorter) Iterate() *Iterator {
	iterator := &Iterator{err: s.flushes.Wait()}
	if iterator.err != nil {
		return iterator
	}
	for _, run := range s.runs {
		reader := &runReader{input: bufio.NewReaderSize(io.NewSectionReader(s.file, run.offset, run.length), int(min(run.length, runBufferBytes)))}
		iterator.err = errors.Join(iterator.err, reader.readRecord())
		iterator.readers = append(iterator.readers, reader)
	}
	heap.Init(&iterator.readers)
	return iterator
}

// IsValid reports whether the iterator is at a record. It is false at the end and after an error.
func (i *Iterator) IsValid() bool { return len(i.readers) > 0 && i.err == nil }

// Key returns the current key, which is valid until Next.
func (i *Iterator) Key() []byte { return i.readers[0].key }

// Value returns the current value, which is valid until Next.
func (i *Iterator) Value() []byte { return i.readers[0].value }

// Err returns the first error of writing or reading the records.
func (i *Iterator) Err() error { return i.err }

// Next advances a valid iterator.
func (i *Iterator) Next() {
	switch err := i.readers[0].readRecord(); {
	case err == nil:
		heap.Fix(&i.readers, 0)
	case errors.Is(err, io.EOF):
		heap.Pop(&i.readers)
	default:
		i.err = fmt.Errorf("read a sorted run: %w", err)
	}
}

// SkipTo advances to the first record whose key is at least key, and reports whether its key equals key.
func (i *Iterator) SkipTo(key []byte) bool {
	for ; i.IsValid(); i.Next() {
		if order := bytes.Compare(i.Key(), key); order >= 0 {
			return order == 0
		}
	}
	return false
}

type runReader struct {
	input *bufio.Reader
	// record backs key and value.
	record, key, value []byte
}

// readRecord returns io.EOF only at a record boundary.
func (r *runReader) readRecord() error {
	var lengths [3]int
	for index := range lengths {
		length, err := binary.ReadUvarint(r.input)
		if err != nil {
			return convertEOF(err, index > 0)
		}
		lengths[index] = int(length)
	}
	sharedBytes, keyBytes := lengths[0], lengths[0]+lengths[1]
	r.record = slices.Grow(r.record[:sharedBytes], lengths[1]+lengths[2])[:keyBytes+lengths[2]]
	r.key, r.value = r.record[:keyBytes:keyBytes], r.record[keyBytes:]
	_, err := io.ReadFull(r.input, r.record[sharedBytes:])
	return convertEOF(err, true)
}

func convertEOF(err error, withinRecord bool) error {
	if withinRecord && errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// runHeap implements heap.Interface, with the smallest current key first.
type runHeap []*runReader

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(a, b int) bool { return bytes.Compare(h[a].key, h[b].key) < 0 }
func (h runHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *runHeap) Push(reader any)   { *h = append(*h, reader.(*runReader)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
