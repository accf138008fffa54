// Package pointread reads single records of a Pebble database straight from its tables. It takes
// under half the CPU time of pebble.DB.Get, which opens an iterator in each level, and allocates and
// caches each block. See journal/disk-reads.md.
//
// The database must use the default comparer, and receive only ingested tables of sets, merges and
// deletes. A read may fail while a compaction replaces tables, so after any error but ErrReadFailed the
// caller repeats it through Pebble, which also reports damaged files.
package pointread

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// storeBytesPerIndexByte is about the ratio of the size of tables to that of their tableIndex values.
	storeBytesPerIndexByte = 400
	// maxSlotCount covers the blocks of a few hundred concurrent scans.
	maxSlotCount = 1024
	// maxKeptBlockBytes keeps the slots from retaining the memory of large records.
	maxKeptBlockBytes = 64 << 10
)

// ErrReadFailed wraps an I/O error of the file system.
var ErrReadFailed = errors.New("read failed")

var errDisabled = errors.New("point reads are disabled")

// Reader reads the latest version of a database. Its methods are safe for concurrent use.
type Reader struct {
	directory string
	options   *pebble.Options
	// maxStoreBytes is the size of the tables above which their indexes would take too much memory.
	maxStoreBytes int64
	// runs holds lists of tables without overlap, in key order. A later list has the older versions of a key.
	runs atomic.Pointer[[][]*table]

	// slots is a direct-mapped cache, for adjacent records that are read in short succession.
	slots          []blockSlot
	seed           maphash.Seed
	scratchBuffers sync.Pool
	blockReadCount atomic.Int64

	// mutex guards the fields below, and stores to runs.
	mutex    sync.Mutex
	database *pebble.DB
	tables   map[uint64]*table
}

// blockSlot holds one data block.
type blockSlot struct {
	// mutex is held during the disk read too, so concurrent readers of one block share that read.
	mutex sync.Mutex
	// id is zero while the slot is empty.
	id       blockID
	content  []byte
	decoder  colblk.DataBlockDecoder
	iterator colblk.DataBlockIter
}

type blockID struct{ tableNumber, offset uint64 }

// NewReader returns a reader that takes about memoryBytes at most, and is disabled until SetDatabase.
// Call it before pebble.Open, because it sets the TableDeleted listener of options.
func NewReader(directory string, options *pebble.Options, memoryBytes int64) *Reader {
	r := &Reader{
		directory: directory, options: options, maxStoreBytes: memoryBytes * 3 / 4 * storeBytesPerIndexByte, seed: maphash.MakeSeed(),
		slots: make([]blockSlot, min(1+memoryBytes/4/int64(options.Levels[0].BlockSize), maxSlotCount)),
	}
	options.EventListener.TableDeleted = r.releaseTable
	r.scratchBuffers.New = func() any { return new([]byte) }
	for index := range r.slots {
		r.slots[index].iterator.InitOnce(options.KeySchemas[options.KeySchema], options.Comparer, nil)
	}
	return r
}

// CanIndex reports whether the indexes of tables of storeBytes fit in the memory of r. If not, each read fails.
func (r *Reader) CanIndex(storeBytes int64) bool { return storeBytes <= r.maxStoreBytes }

// GetBlockReadCount returns the number of data blocks that r has read from files.
func (r *Reader) GetBlockReadCount() int64 { return r.blockReadCount.Load() }

// SetDatabase starts reading the tables of database. Call it with nil, which closes all files, before pebble.DB.Close.
func (r *Reader) SetDatabase(database *pebble.DB) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.database = database
	r.listTablesLocked()
}

// RefreshTables makes the records of an ingestion visible. A compaction needs no call, because it changes no record.
func (r *Reader) RefreshTables() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.listTablesLocked()
}

// releaseTable closes a deleted table, which frees its disk space.
func (r *Reader) releaseTable(info pebble.TableDeleteInfo) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tables[uint64(info.FileNum)] != nil {
		r.listTablesLocked()
	}
}

func (r *Reader) listTablesLocked() {
	var runs [][]*table
	tables := make(map[uint64]*table, len(r.tables))
	for level, infos := range r.listLevels() {
		run := make([]*table, len(infos))
		for index := range infos {
			info := &infos[index]
			number := uint64(info.BackingSSTNum)
			if run[index] = r.tables[number]; run[index] == nil {
				run[index] = &table{number: number, firstKey: info.Smallest.UserKey, lastKey: info.Largest.UserKey}
			}
			tables[number] = run[index]
		}
		if level == 0 { // Its tables may overlap, and are listed from the oldest to the newest.
			slices.Reverse(run)
			runs = slices.Collect(slices.Chunk(run, 1))
		} else if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	r.runs.Store(&runs)
	for number, previous := range r.tables {
		if tables[number] == nil {
			previous.close()
		}
	}
	r.tables = tables
}

// listLevels returns the tables of each level, or nil if r cannot read them.
func (r *Reader) listLevels() [][]pebble.SSTableInfo {
	if r.database == nil {
		return nil
	}
	levels, err := r.database.SSTables()
	if err != nil {
		return nil
	}
	var storeBytes int64
	for _, infos := range levels {
		for index := range infos {
			if storeBytes += int64(infos[index].Size); !r.CanIndex(storeBytes) || infos[index].Virtual {
				return nil
			}
		}
	}
	return levels
}

// recordVersions merges the versions of one record, from the newest to the oldest.
type recordVersions struct {
	key    []byte
	merger pebble.ValueMerger
	// isComplete means that a whole record or a deletion has hidden all older versions.
	isComplete bool
}

// ReadRecord calls decode with the record of key, which is valid during the call. It returns
// pebble.ErrNotFound if there is none.
func (r *Reader) ReadRecord(key []byte, decode func(record []byte) error) error {
	runs := *r.runs.Load()
	if len(runs) == 0 {
		return errDisabled
	}
	versions := recordVersions{key: key}
	for ; len(runs) > 0 && !versions.isComplete; runs = runs[1:] {
		run := runs[0]
		index := sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].lastKey, key) >= 0 })
		if index < len(run) && bytes.Compare(run[index].firstKey, key) <= 0 {
			if err := r.readTable(run[index], &versions); err != nil {
				return err
			}
		}
	}
	if versions.merger == nil {
		return pebble.ErrNotFound
	}
	record, closer, err := versions.merger.Finish(true)
	if err != nil {
		return err
	}
	if closer != nil {
		defer closer.Close()
	}
	return decode(record)
}

func (r *Reader) readTable(source *table, versions *recordVersions) error {
	index, err := source.getIndex(r.directory, r.options)
	if err != nil {
		return err
	}
	for blocks := index.findBlocks(versions.key); len(blocks) > 0 && !versions.isComplete && err == nil; blocks = blocks[1:] {
		err = r.readVersions(source, blocks[0], versions)
	}
	return err
}

// readVersions adds the versions in one block. It never reaches a value that Pebble has moved to a value
// block, because such a version follows a whole record of the same key.
func (r *Reader) readVersions(source *table, location dataBlock, versions *recordVersions) (err error) {
	id := blockID{source.number, location.Offset}
	slot := &r.slots[maphash.Comparable(r.seed, id)%uint64(len(r.slots))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.id != id {
		slot.id = blockID{}
		if err := r.fillSlot(slot, source, location); err != nil {
			return err
		}
		slot.id = id
	}
	for entry := slot.iterator.SeekGE(versions.key, 0); entry != nil && bytes.Equal(entry.K.UserKey, versions.key); entry = slot.iterator.Next() {
		if err = versions.add(entry.Kind(), entry.InPlaceValue(), r.options.Merger); err != nil || versions.isComplete {
			break
		}
	}
	if cap(slot.content) > maxKeptBlockBytes {
		slot.id, slot.content, slot.decoder = blockID{}, nil, colblk.DataBlockDecoder{}
		err = errors.Join(err, slot.iterator.Close())
	}
	return err
}

func (r *Reader) fillSlot(slot *blockSlot, source *table, location dataBlock) error {
	r.blockReadCount.Add(1)
	scratch := r.scratchBuffers.Get().(*[]byte)
	defer r.scratchBuffers.Put(scratch)
	if err := source.readDataBlock(location.Handle, &slot.content, scratch); err != nil {
		return err
	}
	slot.decoder.Init(r.options.KeySchemas[r.options.KeySchema], slot.content)
	return slot.iterator.Init(&slot.decoder, sstable.NoTransforms)
}

func (v *recordVersions) add(kind pebble.InternalKeyKind, value []byte, merger *pebble.Merger) (err error) {
	v.isComplete = kind != pebble.InternalKeyKindMerge
	switch {
	case kind == pebble.InternalKeyKindDelete:
	case kind != pebble.InternalKeyKindMerge && kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete:
		err = fmt.Errorf("record %x has kind %v, expected a set, a merge or a delete", v.key, kind)
	case v.merger == nil:
		v.merger, err = merger.Merge(v.key, value)
	default:
		err = v.merger.MergeOlder(value)
	}
	return err
}
