package pagestore

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A task of visitTrees reads a subtree with taskBytes of keys and values from one snapshot.
const taskBytes, maxTaskCount = 8 << 20, 8

// Preload reads the inner pages. If all leaves fit in the cache, it reads them and expands groups into up to half of it.
// Otherwise it reads those that had changed in the cache at the last checkpoint. It only saves later reads and commits
// their latency, so run it in the background.
func (s *Store) Preload(ctx context.Context) error {
	// The cleaner does not see the base of a delta on disk, and would take its segment for emptier than it is.
	if err := s.cleaner.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.cleaner.runLock.Release(1)
	evictionCount := s.cache.evictionCount.Load()
	if _, err := s.preloadPages(ctx, isInnerChild); err != nil {
		return err
	}
	// Pages take about this much more than their keys and values.
	if stateBytes := int64(s.Latest().getTotalSummary().byteCount); stateBytes+stateBytes/4 > s.cache.getTargetBytes() {
		_, err := s.preloadPages(ctx, func(parent *page, index int) bool { return parent.getLink(index).isDelta() })
		return err
	}
	isComplete, err := s.preloadPages(ctx, isAnyChild)
	s.maintenanceMutex.Lock()
	s.cache.isComplete.Store(isComplete && s.cache.evictionCount.Load() == evictionCount)
	s.maintenanceMutex.Unlock()
	if !isComplete {
		return err
	}
	hasRoom := func() bool { return s.cache.residentBytes.Load() < s.cache.getTargetBytes()/2 }
	return s.visitTrees(ctx, hasRoom, expandGroups)
}

// preloadPages reads the children that shouldLoad selects, until the cache is full.
func (s *Store) preloadPages(ctx context.Context, shouldLoad func(parent *page, index int) bool) (isComplete bool, err error) {
	hasRoom := func() bool {
		targetBytes := s.cache.getTargetBytes()
		return s.cache.residentBytes.Load() < targetBytes*15/16 && s.cache.innerBytes.Load() < getMaxInnerBytes(targetBytes)
	}
	err = s.visitTrees(ctx, hasRoom, func(tree Tree, r trie.Range) (bool, error) { return loadLevel(tree, r, shouldLoad) })
	return err == nil && hasRoom(), err
}

// visitTrees calls visit for each range of each tree until that is finished, while hasRoom holds. Smaller trees
// come first, because each of their entries is likelier to be used.
func (s *Store) visitTrees(ctx context.Context, hasRoom func() bool, visit func(tree Tree, r trie.Range) (isFinished bool, err error)) error {
	trees := s.Latest().ListTrees()
	slices.SortStableFunc(trees, func(a, b TreeSize) int { return cmp.Compare(a.EntryCount, b.EntryCount) })
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxTaskCount)
	for _, size := range trees {
		if !hasRoom() {
			break
		}
		latest, pin := s.pinLatest()
		tree := s.getBackgroundTree(latest, size.Name)
		subtrees, err := tree.listSubtrees(taskBytes)
		if pin.Release(); err != nil {
			group.Go(func() error { return err })
		}
		visitSubtrees(groupContext, group, subtrees, func(r trie.Range) error {
			// A later snapshot has the pages that were loaded through it, so each level takes the latest.
			var err error
			for isFinished := false; !isFinished && err == nil && hasRoom() && ctx.Err() == nil; {
				latest, pin := s.pinLatest()
				isFinished, err = visit(s.getBackgroundTree(latest, size.Name), r)
				pin.Release()
			}
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// expandGroups expands the groups in r. The first change of a packed group would hash all its entries.
func expandGroups(tree Tree, r trie.Range) (isFinished bool, err error) {
	w := walk{tree: tree, visit: func(_ *page, _ int, child *page) (err error) {
		for index := 0; child != nil && child.height == bucketHeight && index < int(child.count) && err == nil; index++ {
			_, err = tree.getChild(child, index)
		}
		return err
	}}
	return true, w.visitAll(r)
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
