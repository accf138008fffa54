// Package pagestore keeps the Merkle trees of a replica: immutable snapshots, the batches that derive
// one from another, proofs, and checkpoints on disk.
//
// A tree is cut into pages, each a connected piece of the crit-bit tree, and a commit copies the
// pages on the paths that it changes. Readers take no lock. A parent holds the address or the disk
// location of each child, so with the inner pages in memory a missed leaf costs one read. It is checked
// against its parent's hash. Records are only appended: by checkpoints, by the evictor and by the
// cleaner, which empties whole segments. The root does not depend on how the pages are cut.
package pagestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// getLimits returns the page limits of options.
func getLimits(options Options) pageLimits {
	limits, _ := options.EngineLimits.(pageLimits)
	return cmp.Or(limits, pageLimits{leafItemCount: 24, leafBytes: 4 << 10, innerItemCount: maxChildCount})
}

// Store is a durable sequence of snapshots. Its methods are safe for concurrent use.
type Store struct {
	options  Options
	limits   pageLimits
	segments *segment.Set
	// Records with similar lifetimes share a stream: inner pages and deltas, which the next checkpoints
	// replace, leaves that were changed, and leaves that outlived a segment.
	checkpointStream, leafStream, coldStream *segment.Stream
	// Each kind of reader has its own limit, so that a burst of queries does not delay the next commit.
	commitReaders, prefetchReaders, proverReaders, viewReaders, backgroundReaders *engine.ReaderPool

	latest atomic.Pointer[Snapshot]
	// commitMutex is held for the whole of a commit.
	commitMutex sync.Mutex
	commitSlots workerSlots
	// updates holds idle *treeUpdate values, and changeBuffers the idle *changeBuffers by tree name.
	updates       sync.Pool
	changeBuffers sync.Map

	cache    cache
	recycler recycler
	evictor  evictor
	cleaner  cleaner
	// maintenanceMutex is held while the evictor or the cleaner changes links. It precedes commitMutex.
	maintenanceMutex sync.Mutex
	// background ends with stopBackground, and workers counts the goroutines that use it.
	background     context.Context
	stopBackground context.CancelFunc
	workers        sync.WaitGroup

	// checkpointMutex is held for the whole of a checkpoint, and guards the next two fields.
	checkpointMutex sync.Mutex
	isClosed        bool
	savedVersion    uint32
	metadata        atomic.Pointer[[]byte]
	// views has each open *View as a key.
	views sync.Map
	// corruption is the first damage that a read met, or nil.
	corruption    atomic.Pointer[error]
	pageLoadCount atomic.Int64
}

// Open opens the store in directory at its last checkpoint, or creates an empty one. It takes constant
// time, unless it migrates a store of format 1.
func Open(directory string, options Options) (*Store, error) {
	options = options.WithDefaults()
	segments, err := openSegments(directory, options)
	if err != nil {
		return nil, err
	}
	trees, metadata, err := decodeState(segments.GetState(), childForm)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), segments.Close())
	}
	s := &Store{
		options: options, limits: getLimits(options), segments: segments, commitSlots: newWorkerSlots(),
		checkpointStream: segments.NewStream(), leafStream: segments.NewStream(), coldStream: segments.NewStream(),
		commitReaders: engine.NewReaderPool(4), prefetchReaders: engine.NewReaderPool(5), proverReaders: engine.NewReaderPool(4),
		viewReaders: engine.NewReaderPool(4), backgroundReaders: engine.NewReaderPool(3),
	}
	s.latest.Store(newSnapshot(s, trees))
	s.metadata.Store(&metadata)
	s.cache.limitBytes, s.cache.wake = options.CacheBytes, engine.NewSignal()
	s.cache.recordCommit(time.Now(), 0, options.CacheBytes/8) // A replica may start under load.
	s.recycler.pool, s.evictor.store = slab.NewPool(s.cache.getMaxUsedBytes()), s
	s.cache.isComplete.Store(len(trees) == 0)
	s.cleaner.store, s.cleaner.wake, s.cleaner.cleaned, s.cleaner.purged = s, engine.NewSignal(), map[uint32]cleanedSegment{}, map[uint32]bool{}
	s.cleaner.runLock = semaphore.NewWeighted(1)
	s.background, s.stopBackground = context.WithCancel(context.Background())
	s.workers.Go(func() { s.runEviction(s.background) })
	s.workers.Go(func() { s.cleaner.run(s.background) })
	return s, nil
}

// Close releases the store and its views. It writes no checkpoint. Later reads that need the disk
// return ErrClosed.
func (s *Store) Close() error {
	s.checkpointMutex.Lock()
	s.isClosed = true
	s.checkpointMutex.Unlock() // The cleaner may be waiting for it.
	s.stopBackground()
	s.workers.Wait()
	for _, view := range s.listViews() {
		view.closeOnce()
	}
	return s.segments.Close()
}

// ReleaseCache returns the memory of all pages to the kernel, which otherwise waits for the garbage collector. It follows
// Close, and expires every snapshot. If ctx ends while one is pinned, it returns that error and releases nothing.
func (s *Store) ReleaseCache(ctx context.Context) error {
	s.recycler.mutex.Lock()
	snapshots := []*Snapshot{s.Latest()}
	for _, retired := range s.recycler.retired {
		snapshots = append(snapshots, retired.snapshot)
	}
	s.recycler.mutex.Unlock()
	for _, snapshot := range snapshots {
		for !snapshot.pin.Expire() {
			if engine.Sleep(ctx, time.Millisecond); ctx.Err() != nil {
				return fmt.Errorf("snapshot %d is still pinned: %w", snapshot.version, ctx.Err())
			}
		}
	}
	s.recycler.pool.Discard()
	return nil
}

// Latest returns the snapshot of the last commit.
func (s *Store) Latest() *Snapshot { return s.latest.Load() }

// Metadata returns the metadata of the last checkpoint, or nil if there is none. It is read-only.
func (s *Store) Metadata() []byte { return *s.metadata.Load() }

// publish makes next, which updates derived from base, the latest snapshot.
func (s *Store) publish(base, next *Snapshot, updates []*treeUpdate) {
	var growth pageSizes
	for _, update := range updates {
		growth.totalBytes, growth.innerBytes = growth.totalBytes+update.growth.totalBytes, growth.innerBytes+update.growth.innerBytes
	}
	retiredBytes := s.recycler.retire(base, updates)
	next.version, next.supersededBytes = base.version+1, base.supersededBytes+retiredBytes
	s.latest.Store(next)
	s.cleaner.loadedBytes.Store(0)
	s.cache.recordCommit(time.Now(), retiredBytes, s.recycler.pool.GetUsedBytes()-s.cache.residentBytes.Load()-growth.totalBytes)
	if s.cache.addSizes(growth); s.isFragmented() {
		s.cache.wake.Send()
	}
}

// GetStatistics returns the current statistics.
func (s *Store) GetStatistics() Statistics {
	disk, slabBytes := s.segments.GetStatistics(), s.recycler.pool.GetTotalBytes()
	return Statistics{
		ResidentBytes: s.cache.residentBytes.Load(), InnerBytes: s.cache.innerBytes.Load(),
		SlabBytes: slabBytes, FreeBytes: slabBytes - s.recycler.pool.GetUsedBytes(), DiskBytes: disk.DiskBytes,
		PageLoadCount: s.pageLoadCount.Load(), ReadCount: disk.ReadCount, WrittenBytes: disk.WrittenBytes, CleanedBytes: s.cleaner.cleanedBytes.Load(),
	}
}
