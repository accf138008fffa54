// Package extsort sorts more key-value records than fit in memory.
//
// Writers fill buffers from a shared Pool. A full buffer is sorted in the background and appended
// to the sorter's temporary file as one run, and an Iterator merges the runs.
package extsort

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// Pool bounds the memory and CPU of a set of sorters: each open Writer holds one buffer, and at most
// GOMAXPROCS more are being sorted.
type Pool struct {
	directory   string
	bufferBytes int
	// sortSlots holds one token for each buffer that is being sorted.
	sortSlots chan struct{}
	buffers   sync.Pool
	// minFreeBytes is 0 without a call of KeepSpaceFree. writingBytes bounds the size of the runs that are being written.
	minFreeBytes int64
	writingBytes atomic.Int64
}

// NewPool returns a pool whose buffers hold about bufferBytes and whose files are in directory.
func NewPool(directory string, bufferBytes int) *Pool {
	pool := &Pool{directory: directory, bufferBytes: bufferBytes, sortSlots: make(chan struct{}, runtime.GOMAXPROCS(0))}
	pool.buffers.New = func() any { return new(buffer) }
	return pool
}

// KeepSpaceFree makes a run fail with syscall.ENOSPC before it takes the last GiB of its disk, or the last half of what is free now
// if that is less. Other programs may need that space. Call it before the first record is added.
func (p *Pool) KeepSpaceFree() { p.minFreeBytes = min(p.measureFreeBytes()/2, 1<<30) }

// measureFreeBytes returns math.MaxInt64 for a file system that reports no size.
func (p *Pool) measureFreeBytes() int64 {
	usage, err := vfs.Default.GetDiskUsage(p.directory)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// Sorter is a set of records. Write it through Writers, close them, and then read it any number of
// times, also concurrently. Records with equal keys have an unspecified order.
type Sorter struct {
	pool    *Pool
	flushes errgroup.Group
	// mutex guards file, fileBytes and runs until flushes has finished.
	mutex     sync.Mutex
	file      *os.File
	fileBytes int64
	runs      []run
}

// run is a sorted section of the file. A record is three uvarints (the length of the prefix shared
// with the previous key, of the rest of the key, and of the value), the rest of the key and the value.
type run struct {
	offset, length int64
}

// NewSorter returns an empty sorter. The caller closes it.
func (p *Pool) NewSorter() *Sorter { return &Sorter{pool: p} }

// Close waits for background work and frees the sorter's disk space. It can be called repeatedly.
func (s *Sorter) Close() {
	_ = s.flushes.Wait() // Iterate reports this error, and without a reader it has no effect.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
}

// Writer adds records to one or more sorters from one goroutine, through one buffer. Iterate reports its errors.
type Writer struct {
	pool    *Pool
	sorters []*Sorter
	buffer  *buffer
}

type buffer struct {
	data    []byte
	records []bufferedRecord
}

type bufferedRecord struct {
	// abbreviation is the first 16 bytes of the key, which decide most comparisons.
	abbreviation                              [2]uint64
	offset, keyBytes, valueBytes, sorterIndex uint32
}

const bufferedRecordBytes = 32

// NewWriter returns a writer, which the caller closes before the sorter is read.
func (s *Sorter) NewWriter() *Writer { return s.pool.NewWriter(s) }

// NewWriter returns a writer for several sorters of p, whose memory does not grow with their number.
func (p *Pool) NewWriter(sorters ...*Sorter) *Writer { return &Writer{pool: p, sorters: sorters} }

// Add copies one record into the first sorter.
func (w *Writer) Add(key, value []byte) { w.AddTo(0, key, value) }

// AddTo copies one record into the sorter with this index.
func (w *Writer) AddTo(sorterIndex int, key, value []byte) {
	if w.buffer == nil {
		w.buffer = w.pool.buffers.Get().(*buffer)
	}
	b := w.buffer
	var padded [16]byte
	copy(padded[:], key)
	abbreviation := [2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
	b.records = append(b.records, bufferedRecord{abbreviation, uint32(len(b.data)), uint32(len(key)), uint32(len(value)), uint32(sorterIndex)})
	b.data = append(append(b.data, key...), value...)
	if len(b.data)+bufferedRecordBytes*len(b.records) >= w.pool.bufferBytes {
		w.Close()
	}
}

// Close hands the buffered records to their sorters.
func (w *Writer) Close() {
	b, pool := w.buffer, w.pool
	if b == nil {
		return
	}
	w.buffer = nil
	pool.sortSlots <- struct{}{}
	slices.SortFunc(b.records, func(x, y bufferedRecord) int { return cmp.Compare(x.sorterIndex, y.sorterIndex) })
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(b.records)))
	for rest := b.records; len(rest) > 0; {
		sorterIndex := rest[0].sorterIndex
		count := sort.Search(len(rest), func(index int) bool { return rest[index].sorterIndex > sorterIndex })
		sorter, part := w.sorters[sorterIndex], &buffer{b.data, rest[:count]}
		rest = rest[count:]
		sorter.flushes.Go(func() error {
			defer func() {
				if remainingCount.Add(-int64(count)) == 0 {
					b.data, b.records = b.data[:0], b.records[:0]
					pool.buffers.Put(b)
					<-pool.sortSlots
				}
			}()
			part.sortRecords()
			if err := sorter.appendRun(part); err != nil {
				return fmt.Errorf("write a sorted run in %s: %w", pool.directory, err)
			}
			return nil
		})
	}
}

func (b *buffer) getKey(record *bufferedRecord) []byte {
	return b.data[record.offset : record.offset+record.keyBytes]
}

func (b *buffer) sortRecords() {
	slices.SortFunc(b.records, func(x, y bufferedRecord) int {
		if x.abbreviation[0] != y.abbreviation[0] {
			return cmp.Compare(x.abbreviation[0], y.abbreviation[0])
		}
		if x.abbreviation[1] != y.abbreviation[1] {
			return cmp.Compare(x.abbreviation[1], y.abbreviation[1])
		}
		return bytes.Compare(b.getKey(&x), b.getKey(&y))
	})
}

func (s *Sorter) appendRun(b *buffer) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.pool.directory, "sort-"); err != nil {
			return err
		}
		// An unlinked file leaves nothing behind if the process is killed.
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	// Each sorter of a buffer writes its run at the same time, so a short run gets a short write buffer.
	runBytes := 0
	for _, record := range b.records {
		runBytes += int(record.keyBytes+record.valueBytes) + 3*binary.MaxVarintLen32
	}
	neededBytes := s.pool.writingBytes.Add(int64(runBytes)) + s.pool.minFreeBytes
	defer s.pool.writingBytes.Add(-int64(runBytes))
	if freeBytes := s.pool.measureFreeBytes(); s.pool.minFreeBytes > 0 && freeBytes < neededBytes {
		return fmt.Errorf("%w: %d bytes are free, expected %d, of which %d stay free", syscall.ENOSPC, freeBytes, neededBytes, s.pool.minFreeBytes)
	}
	output, offset := bufio.NewWriterSize(s.file, min(runBytes, 1<<18)), s.fileBytes
	var previousKey []byte
	for index := range b.records {
		record := &b.records[index]
		key, sharedBytes := b.getKey(record), 0
		for sharedBytes < min(len(key), len(previousKey)) && key[sharedBytes] == previousKey[sharedBytes] {
			sharedBytes++
		}
		encoded := binary.AppendUvarint(output.AvailableBuffer(), uint64(sharedBytes))
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(len(key)-sharedBytes)), uint64(record.valueBytes))
		encoded = append(encoded, b.data[int(record.offset)+sharedBytes:record.offset+record.keyBytes+record.valueBytes]...)
		_, _ = output.Write(encoded) // Flush returns the first error.
		s.fileBytes, previousKey = s.fileBytes+int64(len(encoded)), key
	}
	s.runs = append(s.runs, run{offset, s.fileBytes - offset})
	return output.Flush()
}
