package store

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// preloadTaskBytes is the data size of the subtrees that Preload reads from one snapshot.
const preloadTaskBytes = 8 << 20

// Preload reads the inner pages, and then the leaves if all fit in the cache. It only saves later reads
// their latency, so run it in the background.
func (s *Store) Preload(ctx context.Context) error {
	evictionCount := s.cache.evictionCount.Load()
	if _, err := s.preloadPages(ctx, isInnerChild); err != nil {
		return err
	}
	// Pages take about this much more than their keys and values.
	if stateBytes := int64(s.Latest().getTotalSummary().byteCount); stateBytes+stateBytes/4 > s.cache.getTargetBytes() {
		return nil
	}
	isComplete, err := s.preloadPages(ctx, isAnyChild)
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.cache.isComplete.Store(isComplete && s.cache.evictionCount.Load() == evictionCount)
	return err
}

// preloadPages reads the children that shouldLoad selects, until the cache is full. Smaller trees come
// first, because each of their entries is likelier to be used.
func (s *Store) preloadPages(ctx context.Context, shouldLoad func(parent *page, index int) bool) (isComplete bool, err error) {
	trees := s.Latest().ListTrees()
	slices.SortStableFunc(trees, func(a, b TreeSize) int { return cmp.Compare(a.EntryCount, b.EntryCount) })
	hasRoom := func() bool { return s.cache.residentBytes.Load() < s.cache.getTargetBytes()*15/16 }
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(2 * s.backgroundReaders.batchCount)
	for _, size := range trees {
		latest, pin := s.pinLatest()
		tree := s.getBackgroundTree(latest, size.Name)
		subtrees, err := tree.listSubtrees(preloadTaskBytes)
		if pin.Release(); err != nil {
			group.Go(func() error { return err })
		}
		visitSubtrees(groupContext, group, subtrees, func(r trie.Range) error {
			// A later snapshot has the pages that were loaded through it, so each level takes the latest.
			var err error
			for isFinished := false; !isFinished && err == nil && hasRoom() && ctx.Err() == nil; {
				latest, pin := s.pinLatest()
				isFinished, err = loadLevel(s.getBackgroundTree(latest, size.Name), r, shouldLoad)
				pin.Release()
			}
			return err
		})
	}
	err = cmp.Or(group.Wait(), ctx.Err())
	return err == nil && hasRoom(), err
}

// loadLevel loads the selected children in r of all pages in memory at once, so that those that are adjacent
// on disk share reads. It is finished unless that has brought an inner page into the cache.
func loadLevel(tree Tree, r trie.Range, shouldLoad func(parent *page, index int) bool) (isFinished bool, err error) {
	var loads []childLoad
	w := walk{tree: tree, visit: func(parent *page, index int, child *page) error {
		if child == nil && shouldLoad(parent, index) {
			loads = append(loads, childLoad{tree: tree, parent: parent, index: index})
		}
		return nil
	}}
	if err = w.visitAll(r); err == nil {
		err = loadChildren(loads)
	}
	return !slices.ContainsFunc(loads, func(load childLoad) bool { return load.isCached && load.child != nil && load.child.isInner() }), err
}
