package pagestore

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// cachingMode says whether the pages that a reader loads enter the cache.
type cachingMode uint8

const (
	// cacheWhileCommitting caches them unless too many evicted pages wait, which only commits free.
	// It caches no leaf while Store.isPoolExhausted.
	cacheWhileCommitting cachingMode = iota
	// cacheBelowLimit caches them while the pool has room.
	cacheBelowLimit
	// cacheAlways is for a reader that changes what it loads.
	cacheAlways
	// cacheUnlessExhausted is cacheAlways, except for a leaf while Store.isPoolExhausted.
	cacheUnlessExhausted
	cacheNever
)

// getChild returns a child of parent, from memory or from disk.
func (t *Tree) getChild(parent *page, index int) (*page, error) {
	child := parent.getResidentChild(index)
	if child == nil {
		return t.loadChild(parent, index)
	}
	child.markUsed()
	return child, nil
}

func (t *Tree) loadChild(parent *page, index int) (*page, error) {
	loads := []childLoad{{tree: *t, parent: parent, index: index}}
	err := loadChildren(loads)
	return loads[0].child, err
}

// childLoad asks for the child at index of parent.
type childLoad struct {
	tree   Tree
	parent *page
	index  int
	// child is the result. It stays valid while the tree's snapshot does, cached or not.
	child *page

	// holder has the link source at holderIndex, and receives the page if isCached. It is parent, or the
	// page of the latest tree that has the same child.
	holder      *page
	holderIndex int
	source      link
	isCached    bool
}

// loadList collects distinct loads.
type loadList struct {
	loads   []childLoad
	indexes map[*trie.Hash]int
}

// add returns the index in loads of the child at index of parent.
func (l *loadList) add(tree *Tree, parent *page, index int) int {
	loadIndex, isListed := l.indexes[parent.getItemHash(index)]
	if !isListed {
		if l.indexes == nil {
			l.indexes = map[*trie.Hash]int{}
		}
		loadIndex, l.loads = len(l.loads), append(l.loads, childLoad{tree: *tree, parent: parent, index: index})
		l.indexes[parent.getItemHash(index)] = loadIndex
	}
	return loadIndex
}

func (l *loadList) reset() {
	clear(l.loads)
	clear(l.indexes)
	l.loads = l.loads[:0]
}

// loadChildren sets the child of each load, with concurrent disk reads. All belong to one snapshot.
func loadChildren(loads []childLoad) error {
	var reads []*childLoad
	for index := range loads {
		load := &loads[index]
		if load.prepare(); load.source.isOnDisk() {
			reads = append(reads, load)
		} else if load.child == nil {
			if err := expandGroup(load); err != nil {
				return load.tree.snapshot.recordError(err)
			}
		}
	}
	if len(reads) == 0 {
		return nil
	}
	tree := &reads[0].tree
	if tree.beforeRead != nil {
		if err := tree.beforeRead(reads); err != nil {
			return err
		}
	}
	if tree.snapshot.view != nil && tree.snapshot.view.isClosed() {
		return ErrClosed
	}
	batchLength := getBatchLength(reads)
	if len(reads) <= batchLength {
		return tree.snapshot.recordError(readBatch(reads))
	}
	slices.SortFunc(reads, func(a, b *childLoad) int { return cmp.Compare(a.source, b.source) })
	var group errgroup.Group
	group.SetLimit(tree.readers.GetBatchCount() + 1)
	for batch := range slices.Chunk(reads, batchLength) {
		group.Go(func() error { return readBatch(batch) })
	}
	return tree.snapshot.recordError(group.Wait())
}

// getBatchLength returns how many of reads share a buffer, which is on the Go heap until all their pages are built.
func getBatchLength(reads []*childLoad) int {
	const targetBatchBytes = 512 << 10
	totalBytes := 1
	for _, load := range reads {
		totalBytes += load.source.getLocation().GetLength()
	}
	return min(max(len(reads)*targetBatchBytes/totalBytes, 1), segment.MaxBatchLength)
}

// recordError remembers damage, so that the next checkpoint reports it even if no commit meets it.
func (s *Snapshot) recordError(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if s.view != nil && s.view.isClosed() {
		return ErrClosed // Its segments may be gone.
	}
	s.store.corruption.CompareAndSwap(nil, &err)
	return err
}

// prepare finds the link to load, or the child if it is in memory by now.
func (l *childLoad) prepare() {
	l.holder, l.holderIndex = l.parent, l.index
	isSealed := l.parent.guard.has(guardSealed)
	if isSealed && l.tree.caching != cacheNever {
		// Readers use snapshots that are a few commits old, and would otherwise never fill the cache.
		isSealed = !l.findLatestHolder()
	}
	l.source = l.holder.getLink(l.holderIndex)
	if l.child = l.source.getPage(); l.child != nil {
		l.child.markUsed()
	}
	l.isCached = !isSealed && l.tree.snapshot.store.shouldCache(l.tree.caching, l.source == 0)
	l.checkPoolSpace()
}

// checkPoolSpace keeps a leaf out of an exhausted pool.
func (l *childLoad) checkPoolSpace() {
	if l.isCached && l.tree.caching != cacheAlways && !isInnerChild(l.parent, l.index) && l.tree.snapshot.store.isPoolExhausted() {
		l.isCached = false
	}
}

// findLatestHolder moves the load to the page of the latest tree that has the same child, if that is in memory.
// A group stays a group, which needs no disk read.
func (l *childLoad) findLatestHolder() bool {
	id, hash := l.parent.getKey(l.index), l.parent.getItemHash(l.index)
	for p := l.tree.snapshot.store.Latest().trees[l.tree.name].top; p != nil && p.height > leafHeight; {
		index := p.findItem(id)
		if *p.getItemHash(index) == *hash && p.isInner() == l.parent.isInner() {
			l.holder, l.holderIndex = p, index
			return true
		}
		p = p.getResidentChild(index)
	}
	return false
}

// publishChild adds the new child to the cache, or else seals it, so that nothing is attached to it.
func (l *childLoad) publishChild() {
	snapshot, child := l.tree.snapshot, l.child
	if !l.isCached {
		if snapshot.view == nil || !snapshot.view.retainPage(l) {
			child.guard.set(guardSealed)
		}
		return
	}
	child.markUsed()
	isAttached := l.holder.attachChild(l.holderIndex, l.source, child)
	if !isAttached && l.source != 0 && l.holder.guard.has(guardSealed) && l.findLatestHolder() {
		isAttached = l.holder.attachChild(l.holderIndex, l.source, child)
	}
	if isAttached {
		var growth pageSizes
		growth.addPage(child, 1)
		snapshot.store.cache.addSizes(growth)
	} else if other := l.holder.getResidentChild(l.holderIndex); other != nil {
		snapshot.store.recycler.pool.Free(child.getBlock())
		l.child = other
	} else {
		child.guard.set(guardSealed)
		snapshot.store.recycler.addEvicted(l.tree.name, child)
	}
}
