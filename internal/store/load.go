package store

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// getChild returns a child of the inner page parent, from memory or from disk.
func (t *Tree) getChild(parent *page, index int) (*page, error) {
	child := parent.getChildren()[index].Load()
	if child == nil {
		return t.loadChild(parent, index)
	}
	t.markUsed(child)
	return child, nil
}

func (t *Tree) markUsed(p *page) {
	if p.lastUse.Load() < t.epoch {
		p.lastUse.Store(t.epoch)
	}
}

func (t *Tree) loadChild(parent *page, index int) (*page, error) {
	callBeforeWait(t.beforeWait)
	store := t.snapshot.store
	if t.snapshot.view != nil {
		return t.loadViewChild(parent, index)
	}
	if parent.guard.has(guardSealed) {
		return t.loadSealedChild(parent, index)
	}
	// Evicted pages are freed by commits. While there is none, the cache must stop turning over.
	if store.recycler.evictedBytes.Load() > store.cache.limitBytes/2 && !parent.guard.has(guardVisited) {
		return t.loadUncachedChild(parent, index)
	}
	child, err := t.readChild(store.recycler.pool, parent, index)
	if errors.Is(err, ErrCorrupt) && parent.guard.has(guardSealed) {
		return t.getChild(parent, index) // A commit and its checkpoint overtook the read.
	}
	if err != nil {
		return nil, err
	}
	if child.lastUse.Store(t.epoch); !parent.attachChild(index, child) {
		freeUnpublished(store.recycler.pool, child)
		return t.getChild(parent, index)
	}
	store.cache.addBytes(int64(child.allocatedBytes))
	return child, nil
}

// loadSealedChild loads through the latest tree if that still has the page. Readers use snapshots that
// are a few commits old, and would otherwise never fill the cache.
func (t *Tree) loadSealedChild(parent *page, index int) (*page, error) {
	latest := t.snapshot.store.Latest().Tree(t.name)
	latest.sequentialView = t.sequentialView
	if latestParent, latestIndex := latest.findChild(parent.getKey(index), parent.getItemHash(index)); latestParent != nil && latestParent != parent {
		return latest.getChild(latestParent, latestIndex)
	}
	return t.loadUncachedChild(parent, index)
}

// loadUncachedChild returns a page that parent gets no pointer to.
func (t *Tree) loadUncachedChild(parent *page, index int) (*page, error) {
	child, err := t.readChild(heapAllocator{}, parent, index)
	if errors.Is(err, ErrCorrupt) {
		if replaced := t.snapshot.undo.findPage(parent.getItemHash(index)); replaced != nil {
			return replaced, nil
		}
	}
	if err != nil {
		return nil, err
	}
	child.guard.set(guardSealed)
	return child, nil
}

func (t *Tree) readChild(allocator pageAllocator, parent *page, index int) (*page, error) {
	disk := t.snapshot.store.disk
	// An outdated view may hold a version of the page with the same hash and other children.
	if t.sequentialView != nil && t.sequentialView.ingestionCount == disk.ingestionCount.Load() {
		if child, err := disk.readPage(allocator, t.sequentialView, t.treeState, parent, index); err == nil {
			return child, nil
		}
	}
	return disk.readLatestPage(allocator, t.treeState, parent, index)
}

// minViewCachedHeight is the height from which the snapshot of a View keeps the pages that it
// loads. They are about a thousandth of the state.
const minViewCachedHeight = 3

func (t *Tree) loadViewChild(parent *page, index int) (*page, error) {
	child, err := t.snapshot.store.disk.readPage(heapAllocator{}, t.snapshot.view, t.treeState, parent, index)
	if err == nil && child.height >= minViewCachedHeight && parent.getChildren()[index].CompareAndSwap(nil, child) {
		t.snapshot.viewPages.Store(child, nil)
	}
	return child, err
}

// findChild returns the position of the page with this id and hash, if its parent is in memory.
func (t *Tree) findChild(id []byte, hash *trie.Hash) (parent *page, index int) {
	for parent = t.top; parent != nil && parent.height > 0; parent = parent.getChildren()[index].Load() {
		if index = parent.findItem(id); *parent.getItemHash(index) == *hash {
			return parent, index
		}
	}
	return nil, 0
}
