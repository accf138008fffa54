// Package nodestore is the engine of package store that keeps trees as nodes above fragments, in the layout of package node.
//
// The index of every tree is in memory. Leaves are cached within Options.CacheBytes, and a missed one costs one read. Files
// are only appended to: by checkpoints, by the evictor and by the cleaner, which empties whole segments.
//
// Readers take no lock. Any of them may fill the empty subtree of a stub. Every other change of a link or of a location is
// made under Store.writerMutex, so it falls between commits. See journal/node-store.md.
package nodestore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// Limits is the type of Options.EngineLimits. No hash depends on it.
type Limits struct {
	node.Limits
	// MaxLeafBytes bounds the doubling of Leaf by raiseLeafLimits.
	MaxLeafBytes int
	// PartitionStubCount bounds a partition of an index.
	PartitionStubCount int
	// MergedDeltaBytes is the length from which an eviction merges a delta into a new record.
	MergedDeltaBytes int
}

// maxPartitionStubCount is the default of Limits.PartitionStubCount, and so bounds the leaves of a subtree in a manifest.
const maxPartitionStubCount = 1024

func getLimits(options engine.Options) Limits {
	defaults := Limits{Limits: node.GetDefaultLimits(), MaxLeafBytes: 32 << 10, PartitionStubCount: maxPartitionStubCount, MergedDeltaBytes: 512}
	limits, _ := options.EngineLimits.(Limits)
	return cmp.Or(limits, defaults)
}

// Store is a durable sequence of snapshots. Its methods are safe for concurrent use.
type Store struct {
	options  engine.Options
	limits   Limits
	segments *segment.Set
	// partial is nil unless UpdateKeys has opened the store.
	partial *partialIndex
	// Records with similar lifetimes share a stream: partitions, the cached leaves that a checkpoint saves, evicted
	// leaves, and leaves that outlived a segment.
	indexStreams                         indexlog.Streams
	hotStream, evictedStream, coldStream *segment.Stream
	// Each kind of reader has its own limit, so that neither a burst of queries nor background work delays the others.
	commitReaders, executionReaders, proverReaders, lookupReaders, viewReaders, backgroundReaders *engine.ReaderPool

	latest atomic.Pointer[Snapshot]
	// writerMutex is held for the whole of a commit, and for each change of the latest snapshot's links and locations.
	writerMutex sync.Mutex
	writers     atomic.Pointer[writerSet]
	// changeBuffers holds the idle *changeBuffers by tree name.
	changeBuffers sync.Map

	cache         cache
	recycler      recycler
	space         segmentTable
	disk          diskSpace
	evictor       evictor
	cleaner       cleaner
	merger        leafMerger
	repairer      repairer
	scrub         scrubProgress
	erased        erasedRecords
	fingerprinter atomic.Pointer[versionedFingerprinter]
	// background ends with stopBackground, and workers counts the goroutines that use it.
	background     context.Context
	stopBackground context.CancelFunc
	workers        sync.WaitGroup

	// checkpointMutex is held for the whole of a checkpoint, and guards the next two fields. It precedes every other mutex.
	checkpointMutex sync.Mutex
	isClosed        bool
	savedVersion    uint32
	saved           atomic.Pointer[indexlog.State]
	// views has each open *View as a key.
	views                      sync.Map
	leafLoadCount, zeroedBytes atomic.Int64
}

// Close releases the store and its views. It writes no checkpoint. Later reads that need the disk return ErrClosed.
func (s *Store) Close() error {
	s.checkpointMutex.Lock()
	s.isClosed = true
	s.checkpointMutex.Unlock()
	s.stopBackground()
	s.workers.Wait()
	for _, view := range s.listViews() {
		view.closeOnce()
	}
	return s.segments.Close()
}

// ReleaseCache returns the memory of all trees to the kernel, which otherwise waits for the garbage collector. It follows
// Close, and expires every snapshot. If ctx ends while one is pinned, it returns that error and releases nothing.
func (s *Store) ReleaseCache(ctx context.Context) error {
	for _, snapshot := range append(s.recycler.listSnapshots(), s.Latest()) {
		for !snapshot.readers.Expire() {
			if engine.Sleep(ctx, time.Millisecond); ctx.Err() != nil {
				return fmt.Errorf("snapshot %d is still pinned: %w", snapshot.version, ctx.Err())
			}
		}
	}
	s.cache.memory.Discard()
	return nil
}

// Latest returns the snapshot of the last commit.
func (s *Store) Latest() *Snapshot { return s.latest.Load() }

// pinLatest returns the latest snapshot with a pin. It fails only after ReleaseCache.
func (s *Store) pinLatest() (*Snapshot, engine.Pin, error) {
	for {
		latest := s.Latest()
		if pin, err := latest.Pin(); err == nil {
			return latest, pin, nil
		}
		if latest == s.Latest() {
			return nil, engine.Pin{}, engine.ErrClosed
		}
	}
}

// Metadata returns the metadata of the last checkpoint, or nil if there is none. It is read-only.
func (s *Store) Metadata() []byte { return s.saved.Load().Metadata }

// GetStatistics returns the current statistics.
func (s *Store) GetStatistics() engine.Statistics {
	disk, totalBytes := s.segments.GetStatistics(), s.cache.memory.GetTotalBytes()
	return engine.Statistics{
		ResidentBytes: s.cache.getResidentBytes(), InnerBytes: s.cache.indexBytes.Load(),
		SlabBytes: totalBytes, FreeBytes: totalBytes - s.cache.memory.GetUsedBytes(), DiskBytes: disk.DiskBytes,
		PageLoadCount: s.leafLoadCount.Load(), ReadCount: disk.ReadCount, WrittenBytes: disk.WrittenBytes, CleanedBytes: s.cleaner.cleanedBytes.Load(),
		ZeroedBytes: s.zeroedBytes.Load(),
		DamageCount: s.repairer.damageCount.Load(), DamagedSegmentCount: int64(len(s.space.listDamaged())),
		FetchCount: s.repairer.fetchCount.Load(), FetchedBytes: s.repairer.fetchedBytes.Load(),
		ScrubbedBytes: s.scrub.totalBytes.Load(), ScrubPassBytes: s.scrub.passBytes.Load(), ScrubPassCount: s.scrub.passCount.Load(),
	}
}
