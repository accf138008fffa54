package nodestore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Open opens the store in directory at its last checkpoint, or creates an empty one. It reads and verifies the whole index,
// and no leaf, unless it migrates a store of an earlier format.
func Open(directory string, options engine.Options) (*Store, error) {
	options = resolveOptions(options)
	segments, err := openSegments(directory, options)
	if err != nil {
		return nil, err
	}
	reads := new(engine.ReadScheduler)
	s := &Store{
		options: options, limits: getLimits(options), segments: segments,
		indexStreams: indexlog.Streams{First: segments.NewStream(), Later: segments.NewStream()},
		hotStream:    segments.NewStream(), evictedStream: segments.NewStream(), coldStream: segments.NewStream(),
		commitReaders: reads.NewPool(5), executionReaders: reads.NewPool(4), proverReaders: reads.NewQueryPool(4),
		viewReaders: reads.NewPool(2), backgroundReaders: reads.NewPool(2),
	}
	s.cache.initialize(options.CacheBytes)
	s.recycler.cache = &s.cache
	s.evictor.initialize(s)
	s.cleaner = cleaner{store: s, wake: engine.NewSignal(), runLock: semaphore.NewWeighted(1), purgeLock: semaphore.NewWeighted(1)}
	s.merger.store = s
	if err := s.loadIndex(); err != nil {
		s.cache.memory.Discard()
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), segments.Close())
	}
	s.raiseLeafLimit()
	s.background, s.stopBackground = context.WithCancel(context.Background())
	s.workers.Go(func() { s.evictor.run(s.background) })
	s.workers.Go(func() { s.cleaner.run(s.background) })
	return s, nil
}

// loadIndex makes the last checkpoint the latest snapshot.
func (s *Store) loadIndex() error {
	state, err := indexlog.DecodeState(s.segments.GetState())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0)) // Half of them wait for the disk.
	subtrees := make([][]node.Reference, len(state.Trees))
	for treeIndex, tree := range state.Trees {
		subtrees[treeIndex] = make([]node.Reference, len(tree.Partitions))
		for index, partition := range tree.Partitions {
			group.Go(func() (err error) {
				subtrees[treeIndex][index], err = s.loadPartition(tree.Kind, partition)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	trees := map[string]*treeState{}
	for index, tree := range state.Trees {
		trees[tree.Name] = newTreeState(tree.Name, tree.BuildRoot(s.cache.memory, subtrees[index]))
	}
	s.latest.Store(newSnapshot(s, trees))
	s.saved.Store(state)
	s.space.recordCheckpoint(state.MeasureSegments(), nil)
	s.cache.isComplete.Store(len(trees) == 0)
	return nil
}

func (s *Store) loadPartition(kind trie.Kind, partition *indexlog.Partition) (subtree node.Reference, err error) {
	err = s.readPartition(s.commitReaders, partition, func(leaves []indexlog.Leaf) error {
		allocator := &slab.HeapCache{Heap: s.cache.memory}
		defer allocator.ReturnSpareBlocks()
		if subtree, err = partition.BuildPartition(allocator, kind, leaves); err == nil {
			partition.Summarize(subtree, leaves)
		}
		return err
	})
	if err == nil {
		s.accountStubs(listStubs(subtree), nil, 0)
	}
	return subtree, err
}

var partitionDecoders = sync.Pool{New: func() any { return new(indexlog.Decoder) }}

// readPartition calls visit with the leaves of partition, which are valid during that call.
func (s *Store) readPartition(readers *engine.ReaderPool, partition *indexlog.Partition, visit func([]indexlog.Leaf) error) error {
	reader := takeLeafReader()
	defer reader.release()
	contents, err := reader.readRecords(s, readers, partition.Records)
	if err != nil {
		return err
	}
	decoder := partitionDecoders.Get().(*indexlog.Decoder)
	defer partitionDecoders.Put(decoder)
	leaves, err := decoder.DecodeLeaves(partition, contents)
	if err != nil {
		return err
	}
	return visit(leaves)
}
