package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// preloadTaskBytes is the data size of the subtrees that Preload reads from one snapshot.
const preloadTaskBytes = 4 << 20

// Preload reads pages on half of the processors until all are in memory or the cache is nearly full.
// It only saves later reads their latency, so run it in the background.
//
// It reads the upper pages of all trees first. The rest follows tree by tree, in ascending order of
// entry count, because each entry of a smaller tree is likelier to be used.
func (s *Store) Preload(ctx context.Context) error {
	return s.preloadPages(ctx, max(1, runtime.GOMAXPROCS(0)/2), []uint16{2, 1, 0}, s.preloadMutex.RLocker())
}

// maxPreloadBytesPerProcessor is what one processor loads in about 15 s.
const maxPreloadBytesPerProcessor = 1536 << 20

// PreloadNow reads the whole state on all processors, while Preload pauses. It does nothing if the
// state exceeds the cache, or would take more than about 15 s.
func (s *Store) PreloadNow(ctx context.Context) error {
	processorCount := runtime.GOMAXPROCS(0)
	if s.estimateStateBytes() > min(s.cache.getTargetBytes(), int64(processorCount)*maxPreloadBytesPerProcessor) {
		return nil
	}
	s.preloadMutex.Lock()
	defer s.preloadMutex.Unlock()
	return s.preloadPages(ctx, processorCount, []uint16{2, 0}, new(sync.RWMutex).RLocker())
}

// preloadPages makes one pass for each of minHeights. Each task holds taskLock.
func (s *Store) preloadPages(ctx context.Context, workerCount int, minHeights []uint16, taskLock sync.Locker) error {
	trees := s.Latest().ListTrees()
	slices.SortStableFunc(trees, func(a, b TreeSize) int { return cmp.Compare(a.EntryCount, b.EntryCount) })
	for _, minHeight := range minHeights {
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(workerCount)
		for _, size := range trees {
			latest, pin := s.pinLatest()
			tree := latest.Tree(size.Name)
			subtrees, err := tree.listSubtrees(preloadTaskBytes)
			pin.Release()
			if err != nil {
				group.Go(func() error { return err })
			}
			for _, subtree := range subtrees {
				group.Go(func() error {
					taskLock.Lock()
					defer taskLock.Unlock()
					if groupContext.Err() != nil || s.cache.residentBytes.Load() >= s.cache.getTargetBytes() {
						return nil
					}
					return s.preloadRange(size.Name, getIDRange(subtree.getKey()), minHeight)
				})
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// preloadRange reads from the latest snapshot. An older one would retain every replaced page, and
// load pages that no reader uses.
func (s *Store) preloadRange(name string, r trie.Range, minHeight uint16) (err error) {
	latest, pin := s.pinLatest()
	defer pin.Release()
	tree := latest.Tree(name)
	if tree.top == nil {
		return nil
	}
	if tree.sequentialView, err = s.disk.openSequentialView(); err != nil {
		return err
	}
	return errors.Join(tree.loadRange(tree.top, r, minHeight), s.disk.use(func() error { return s.disk.closeView(tree.sequentialView) }))
}
