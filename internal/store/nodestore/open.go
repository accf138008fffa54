package nodestore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Open opens the store in directory at its last checkpoint, or creates an empty one. It reads and verifies the whole index,
// and no leaf, unless it migrates a store of an earlier format.
func Open(directory string, options engine.Options) (*Store, error) {
	return OpenContext(context.Background(), directory, options)
}

// OpenContext is Open whose load and repair of the index end with ctx.
func OpenContext(ctx context.Context, directory string, options engine.Options) (*Store, error) {
	return openPartitions(ctx, directory, options, nil)
}

// openPartitions loads the partitions that partial selects, or all if that is nil.
func openPartitions(ctx context.Context, directory string, options engine.Options, partial *partialIndex) (*Store, error) {
	hasCacheLimit := options.CacheBytes > 0
	options = resolveOptions(options)
	segments, err := openSegments(directory, options)
	if err != nil {
		return nil, err
	}
	reads := new(engine.ReadScheduler)
	s := &Store{
		options: options, limits: getLimits(options), segments: segments, partial: partial,
		indexStreams: indexlog.Streams{First: segments.NewIndexStream(), Later: segments.NewIndexStream()},
		hotStream:    segments.NewStream(), evictedStream: segments.NewStream(), coldStream: segments.NewStream(),
		commitReaders: reads.NewPool(5), executionReaders: reads.NewDependentPool(4), proverReaders: reads.NewQueryPool(7),
		lookupReaders: reads.NewPool(2), viewReaders: reads.NewPool(2), backgroundReaders: reads.NewPool(2),
	}
	s.cache.initialize(options.CacheBytes)
	s.recycler.cache = &s.cache
	s.evictor.initialize(s)
	s.cleaner = cleaner{store: s, wake: engine.NewSignal(), runLock: semaphore.NewWeighted(1), purgeLock: semaphore.NewWeighted(1)}
	s.MeasureFreeSpace()
	s.merger.store = s
	s.repairer.store, s.repairer.wake = s, engine.NewSignal()
	s.background, s.stopBackground = context.WithCancel(context.Background())
	for _, number := range segments.ListTruncated() {
		s.repairer.reportDamage(number, errors.New("the file is missing or truncated"))
	}
	detach := context.AfterFunc(ctx, s.stopBackground)
	if err = s.loadIndex(); !detach() {
		err = ctx.Err()
	}
	if err != nil {
		s.stopBackground()
		s.cache.memory.Discard()
		return nil, errors.Join(fmt.Errorf("open store %q: %w", directory, err), segments.Close())
	}
	if !hasCacheLimit {
		s.cache.limitBytes += s.cache.indexBytes.Load()
		s.cache.memory.SetLimit(s.cache.limitBytes)
	}
	s.raiseLeafLimit()
	s.workers.Go(func() { s.evictor.run(s.background) })
	if partial == nil {
		s.workers.Go(func() { s.repairer.run(s.background) })
		s.workers.Go(func() { s.cleaner.run(s.background) })
	}
	return s, nil
}

// loadIndex makes the last checkpoint the latest snapshot.
func (s *Store) loadIndex() error {
	state, err := indexlog.DecodeState(s.segments.GetState())
	if err != nil {
		return err
	}
	if s.partial != nil {
		state = s.partial.selectPartitions(state)
	}
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0)) // Half of them wait for the disk.
	loads := make([][]partitionLoad, len(state.Trees))
	for treeIndex, tree := range state.Trees {
		loads[treeIndex] = make([]partitionLoad, len(tree.Partitions))
		for index, partition := range tree.Partitions {
			load := &loads[treeIndex][index]
			group.Go(func() error {
				if load.err = s.background.Err(); load.err == nil {
					load.subtree, load.err = s.loadPartition(tree.Kind, partition)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // The errors are in loads.
	trees := map[string]*treeState{}
	for index := range state.Trees {
		tree := &state.Trees[index]
		subtrees, err := s.replaceDamagedPartitions(tree, loads[index])
		if err != nil {
			return err
		}
		trees[tree.Name] = newTreeState(tree.Name, tree.BuildRoot(s.cache.memory, subtrees))
	}
	if s.repairer.fetchCount.Load() > 0 {
		if err := s.segments.Commit(state.Encode(), nil); err != nil {
			return err
		}
	}
	s.latest.Store(newSnapshot(s, trees))
	s.saved.Store(state)
	s.space.recordCheckpoint(state.MeasureSegments(), state.EstimateRewrites(), nil)
	s.cache.isComplete.Store(len(trees) == 0)
	return nil
}

// partitionLoad is the result of Store.loadPartition.
type partitionLoad struct {
	subtree node.Reference
	err     error
}

// replaceDamagedPartitions replaces each partition of tree whose load has met damage, and returns the subtrees of all.
func (s *Store) replaceDamagedPartitions(tree *indexlog.Tree, loads []partitionLoad) (subtrees []node.Reference, err error) {
	var partitions []*indexlog.Partition
	for index, load := range loads {
		if load.err == nil {
			partitions, subtrees = append(partitions, tree.Partitions[index]), append(subtrees, load.subtree)
			continue
		}
		if !errors.Is(load.err, engine.ErrCorrupt) {
			return nil, load.err
		}
		replacements, err := s.repairer.replacePartition(treeKey{tree.Name, tree.Kind}, tree.Partitions[index], load.err)
		if err != nil {
			return nil, err
		}
		for _, partition := range replacements {
			subtree, err := s.loadPartition(tree.Kind, partition)
			if err != nil {
				return nil, err
			}
			partitions, subtrees = append(partitions, partition), append(subtrees, subtree)
		}
	}
	tree.Partitions = partitions
	return subtrees, nil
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
	restore := func() (err error) {
		contents, err = readIndexRecords(partition, s.readRecord, s.segments.RestoreRecord)
		return err
	}
	if errors.Is(err, engine.ErrCorrupt) {
		err = restore()
	}
	if diskread.IsMediaError(err) {
		err = s.repairer.retryRead(s.background, partition.Records[0].GetSegment(), restore)
	}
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
