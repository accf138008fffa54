package pointread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var errTableUnavailable = errors.New("table is closed or could not be opened")

// table is one file of the database, as a Reader uses it. It is opened on first use.
type table struct {
	number            uint64
	firstKey, lastKey []byte
	index             atomic.Pointer[tableIndex]

	// mutex is held for reading during each read of file.
	mutex sync.RWMutex
	file  vfs.File
	// isUnavailable is set once the table is closed or has failed to open.
	isUnavailable bool
}

// tableIndex finds the data block of a key without a disk read.
type tableIndex struct {
	checksumType block.ChecksumType
	// filterPolicy is nil if the table has no filter.
	filterPolicy pebble.FilterPolicy
	filter       []byte
	// blocks are in key order. The separator of a block is at least its last key and at most the next
	// block's first key. separators holds them without the first prefixLength bytes of firstKey.
	blocks       []dataBlock
	separators   []byte
	prefixLength int
}

type dataBlock struct {
	block.Handle
	separatorStart, separatorEnd uint32
}

func (x *tableIndex) getSeparator(index int) []byte {
	return x.separators[x.blocks[index].separatorStart:x.blocks[index].separatorEnd]
}

// findBlocks returns the blocks that may hold versions of key, which is within the table's bounds.
// There are several only if a snapshot has kept a compaction from merging those versions.
func (x *tableIndex) findBlocks(key []byte) []dataBlock {
	if x.filterPolicy != nil && !x.filterPolicy.MayContain(pebble.TableFilter, x.filter, key) {
		return nil
	}
	suffix, last := key[x.prefixLength:], len(x.blocks)-1
	start := sort.Search(last, func(index int) bool { return bytes.Compare(x.getSeparator(index), suffix) >= 0 })
	end := start
	for end < last && bytes.Equal(x.getSeparator(end), suffix) {
		end++
	}
	return x.blocks[start : end+1]
}

// getIndex returns the index, and opens the table if this is its first use.
func (t *table) getIndex(directory string, options *pebble.Options) (*tableIndex, error) {
	if index := t.index.Load(); index != nil {
		return index, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.file == nil && !t.isUnavailable {
		// Pebble reads the table instead, and reports the cause if that persists.
		t.isUnavailable = t.open(options.FS.PathJoin(directory, fmt.Sprintf("%06d.sst", t.number)), options) != nil
	}
	if t.isUnavailable {
		return nil, errTableUnavailable
	}
	return t.index.Load(), nil
}

func (t *table) open(path string, options *pebble.Options) error {
	file, err := options.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	index, err := t.readIndex(file, options)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	t.file = file
	t.index.Store(index)
	return nil
}

// readIndex leaves file open. The sstable.Reader holds nothing else, so it needs no Close.
func (t *table) readIndex(file vfs.File, options *pebble.Options) (*tableIndex, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	if !layout.Format.BlockColumnar() || layout.RangeDel.Length > 0 || len(layout.Data) == 0 {
		return nil, fmt.Errorf("table %d has format %v, %d blocks and %d bytes of range deletions, expected columnar blocks of point keys", t.number, layout.Format, len(layout.Data), layout.RangeDel.Length)
	}
	index := &tableIndex{checksumType: reader.BlockReader().ChecksumType(), blocks: make([]dataBlock, 0, len(layout.Data))}
	for index.prefixLength < len(t.firstKey) && bytes.HasPrefix(t.lastKey, t.firstKey[:index.prefixLength+1]) {
		index.prefixLength++
	}
	var content, scratch []byte
	for _, handle := range layout.Index {
		if err := readBlock(file, index.checksumType, handle, &content, &scratch); err != nil {
			return nil, err
		}
		if err := index.addBlocks(content, options.Comparer); err != nil {
			return nil, err
		}
	}
	index.separators = bytes.Clone(index.separators) // The clone has no spare capacity.
	for name, policy := range options.Filters {
		if handle, found := layout.FilterByName("fullfilter." + name); found {
			index.filterPolicy = policy
			return index, readBlock(file, index.checksumType, handle, &index.filter, new([]byte))
		}
	}
	return index, nil
}

// addBlocks appends the entries of an index block.
func (x *tableIndex) addBlocks(content []byte, comparer *pebble.Comparer) error {
	var entries colblk.IndexIter
	if err := entries.Init(comparer, content, sstable.NoTransforms); err != nil {
		return err
	}
	for isValid := entries.First(); isValid; isValid = entries.Next() {
		handle, err := entries.BlockHandleWithProperties()
		if err != nil {
			return err
		}
		// Only the table's last separator may lack the prefix, and findBlocks never reads it.
		start, separator := len(x.separators), entries.Separator()
		x.separators = append(x.separators, separator[min(x.prefixLength, len(separator)):]...)
		x.blocks = append(x.blocks, dataBlock{handle.Handle, uint32(start), uint32(len(x.separators))})
	}
	return nil
}

// readDataBlock is readBlock for a table whose index is loaded.
func (t *table) readDataBlock(handle block.Handle, content, scratch *[]byte) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.isUnavailable {
		return errTableUnavailable
	}
	return readBlock(t.file, t.index.Load().checksumType, handle, content, scratch)
}

// readBlock sets content to a block of file, verified and decompressed. It reuses the memory of
// content and scratch, and may exchange them.
func readBlock(file vfs.File, checksumType block.ChecksumType, handle block.Handle, content, scratch *[]byte) error {
	stored := slices.Grow((*scratch)[:0], int(handle.Length+block.TrailerLen))[:handle.Length+block.TrailerLen]
	*scratch = stored
	if count, err := file.ReadAt(stored, int64(handle.Offset)); count < len(stored) && errors.Is(err, io.EOF) {
		return fmt.Errorf("block %v ends after the file", handle)
	} else if count < len(stored) {
		return fmt.Errorf("%w: block %v: %w", ErrReadFailed, handle, err)
	}
	if err := block.ValidateChecksum(checksumType, stored, handle); err != nil {
		return err
	}
	compression, stored := block.CompressionIndicator(stored[handle.Length]), stored[:handle.Length]
	if compression == block.NoCompressionIndicator {
		*content, *scratch = stored, *content
		return nil
	}
	length, err := block.DecompressedLen(compression, stored)
	if err != nil {
		return err
	}
	*content = slices.Grow((*content)[:0], length)[:length]
	return block.DecompressInto(compression, stored, *content)
}

// close waits for the reads in progress. Later ones fail.
func (t *table) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isUnavailable = true; t.file != nil {
		_ = t.file.Close() // The file was only read.
	}
}
