// Package store keeps the Merkle trees of a replica: immutable snapshots, the batches that derive
// one from another, proofs, and checkpoints on disk.
//
// A tree is cut into pages, each a connected piece of the crit-bit tree, and a commit copies the
// pages on the paths that it changes. Readers take no lock. Pages are read from disk on first use,
// checked against their parent's hash, and evicted when the cache is full, so opening a store takes
// constant time. The root does not depend on how the pages are cut.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 1 << 30

// Options configures a store. The zero value is valid.
type Options struct {
	// CacheBytes bounds the memory of cached pages and records. 0 selects DefaultCacheBytes. The cache of
	// disk blocks takes up to an eighth as much in addition.
	// Pages that no checkpoint holds yet stay in memory even beyond it; see NeedsCheckpoint.
	CacheBytes int64
	// KernelCacheBytes is the memory that is left for the kernel's page cache, or 0 if it is unknown.
	// The store bypasses a cache that is too small for its files, and keeps no record cache beside one that is not.
	KernelCacheBytes int64
	// FS is the file system; nil selects the operating system's. Tests pass vfs.NewMem().
	FS vfs.FS
	// Logger receives background errors; nil discards them.
	Logger *slog.Logger

	// These let tests get deep trees, many chunks and parallel updates from few entries.
	forkChangeCount int
	limits          pageLimits
	chunkBytes      uint64
}

func (o Options) withDefaults() Options {
	if o.CacheBytes <= 0 {
		o.CacheBytes = DefaultCacheBytes
	}
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.limits = cmp.Or(o.limits, pageLimits{leafItemCount: 24, leafBytes: 3 << 10, innerItemCount: maxChildCount})
	o.forkChangeCount = cmp.Or(o.forkChangeCount, defaultForkChangeCount)
	// Several chunks are in memory at once, beside the cache.
	o.chunkBytes = cmp.Or(o.chunkBytes, uint64(min(max(o.CacheBytes/64, 1<<20), 8<<20)))
	return o
}

// Store is a durable sequence of snapshots. Its methods are safe for concurrent use.
type Store struct {
	disk *disk
	// Provers have their own readers, so that a burst of queries does not delay the next commit.
	commitReaders, proverReaders *readerPool
	cache                        cache
	// commitMutex is held for the whole of a commit.
	commitMutex sync.Mutex
	commitSlots workerSlots
	recycler    recycler
	// updates holds idle *treeUpdate values, and changeBuffers the idle *changeBuffers by tree name.
	updates         sync.Pool
	changeBuffers   sync.Map
	limits          pageLimits
	chunkBytes      uint64
	forkChangeCount int
	// preloadMutex is held for reading by each task of Preload, and for writing by PreloadNow.
	preloadMutex sync.RWMutex
	// checkpointMutex is held for the whole of a checkpoint, and guards the next two fields.
	checkpointMutex sync.Mutex
	isClosed        bool
	// checkpointLoadCount is the number of pages loaded before the last checkpoint.
	checkpointLoadCount int64

	// mutex guards the fields below, and stores to latest.
	mutex  sync.Mutex
	latest atomic.Pointer[Snapshot]
	// savedVersion, savedDirtyTotal and metadata belong to the last checkpoint.
	savedVersion    uint32
	savedDirtyTotal int64
	metadata        []byte
	// obsolete lists the obsolete keys of the commits after savedVersion, oldest first.
	obsolete []obsoleteKeys
}

type obsoleteKeys struct {
	version uint32
	keys    [][]byte
}

// Open opens the store in directory at its last checkpoint, or creates an empty one.
func Open(directory string, options Options) (*Store, error) {
	options = options.withDefaults()
	disk, err := openDisk(directory, options)
	if err != nil {
		return nil, err
	}
	trees, metadata, err := disk.readState(nil)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), disk.close())
	}
	store := &Store{disk: disk, commitReaders: newReaderPool(readerCount), proverReaders: newReaderPool(readerCount / 4), limits: options.limits, chunkBytes: options.chunkBytes, forkChangeCount: options.forkChangeCount, metadata: metadata}
	store.recycler.pool, store.commitSlots = newBlockPool(options.CacheBytes), newWorkerSlots()
	store.latest.Store(newSnapshot(store, trees))
	store.divideCache(options.CacheBytes)
	store.startEviction()
	return store, nil
}

// Close releases the store and its views. It writes no checkpoint. Later reads that need the disk
// return ErrClosed.
func (s *Store) Close() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	s.stopEviction()
	s.commitReaders.close()
	s.proverReaders.close()
	return s.disk.close()
}

// Latest returns the snapshot of the last commit.
func (s *Store) Latest() *Snapshot { return s.latest.Load() }

// Metadata returns the metadata of the last checkpoint, or nil if there is none. It is read-only.
func (s *Store) Metadata() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.metadata
}

// publish makes next, which updates derived from base, the latest snapshot.
func (s *Store) publish(base, next *Snapshot, updates []*treeUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next.version, next.dirtyTotal = base.version+1, base.dirtyTotal
	var allocatedBytes, replacedBytes int64
	replacedCount := 0
	for _, update := range updates {
		replacedCount += len(update.replaced)
	}
	next.undo.pages = make([]replacedPage, 0, replacedCount)
	for _, update := range updates {
		next.undo.pages, allocatedBytes = append(next.undo.pages, update.replaced...), allocatedBytes+update.allocatedBytes
		for _, replaced := range update.replaced {
			if replacedBytes += int64(replaced.allocatedBytes); replaced.version > s.savedVersion {
				next.dirtyTotal -= int64(replaced.allocatedBytes)
			}
		}
		if len(update.obsoleteKeys) > 0 {
			s.obsolete = append(s.obsolete, obsoleteKeys{next.version, update.obsoleteKeys})
		}
	}
	next.dirtyTotal += allocatedBytes
	next.supersededBytes = base.supersededBytes + s.recycler.retire(base, next.undo.pages, replacedBytes)
	base.undo.next.Store(next.undo)
	s.latest.Store(next)
	s.cache.addBytes(allocatedBytes - replacedBytes)
}

// Statistics holds a store's gauges and counters.
type Statistics struct {
	// ResidentBytes estimates the pages in memory, and DirtyBytes those that no checkpoint holds.
	ResidentBytes, DirtyBytes int64
	// SlabBytes is the memory for pages: the resident ones, those that wait for old snapshots, and FreeBytes.
	SlabBytes, FreeBytes int64
	// DiskBytes is the size of the files.
	DiskBytes, CompactionDebtBytes int64
	// PageLoadCount and RecordHitCount count the pages decoded since Open, from the database and from the
	// record cache. BlockReadCount counts the misses of the block caches.
	PageLoadCount, RecordHitCount, BlockReadCount int64
	// CheckpointedBytes and CompactedBytes count the bytes written since Open.
	CheckpointedBytes, CompactedBytes int64
}

// GetStatistics returns the current statistics. Those of the disk are 0 after Close.
func (s *Store) GetStatistics() Statistics {
	result := Statistics{ResidentBytes: s.cache.residentBytes.Load(), DirtyBytes: s.getDirtyBytes(), PageLoadCount: s.disk.pageLoadCount.Load(), RecordHitCount: s.disk.recordHitCount.Load()}
	result.SlabBytes, result.FreeBytes = s.recycler.pool.getSizes()
	_ = s.disk.use(func() error {
		metrics := s.disk.database.Metrics()
		result.DiskBytes, result.CompactionDebtBytes = int64(metrics.DiskSpaceUsage()), int64(metrics.Compact.EstimatedDebt)
		result.BlockReadCount = metrics.BlockCache.Misses + s.disk.points.GetBlockReadCount()
		for _, level := range metrics.Levels {
			result.CheckpointedBytes += int64(level.TableBytesIngested)
			result.CompactedBytes += int64(level.TableBytesCompacted)
		}
		return nil
	})
	return result
}

func (s *Store) getDirtyBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(0, s.Latest().dirtyTotal-s.savedDirtyTotal)
}
