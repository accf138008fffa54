package pagestore

// A cached page that a commit replaces, and one that is evicted after it, stay in memory until their snapshots expire.
// One commit can change more leaves than the cache holds. So once the pool is exhausted, it reads each missing leaf
// into the Go heap, and writes the next version to disk at once. See journal/bugs/large-writes-exceed-a-small-memory.md.

// uncachedLeaves is the state of a treeUpdate for the leaves that are not in the cache.
type uncachedLeaves struct {
	// loaded holds the leaf, or nil, of each change from position loadedStart on.
	loaded      []*page
	loadedStart int
	// replacedLinks lists the links to the uncached leaves that the update has replaced.
	replacedLinks []childPosition
	encoder       pageEncoder
}

type childPosition struct {
	parent *page
	index  int
}

// isCached reports whether p is in the pool, and not on the Go heap.
func (p *page) isCached() bool { return p.slabNumber != 0 }

// getChild is Tree.getChild for the current change. If that child is on disk, it also reads the pages of the next changes.
func (u *treeUpdate) getChild(parent *page, index int) (*page, error) {
	if parent.getResidentChild(index) != nil {
		return u.base.getChild(parent, index)
	}
	state, position := &u.uncached, u.lookahead.position
	if position >= state.loadedStart+len(state.loaded) {
		remaining := u.lookahead.changes[position:]
		keys := make([][]byte, min(len(remaining), u.base.snapshot.store.getLoadKeyCount()))
		for offset := range keys {
			keys[offset] = remaining[offset].getKey()
		}
		state.loaded, state.loadedStart = make([]*page, len(keys)), position
		if err := u.base.findLeaves(keys, state.loaded, (*page).canChildReceive); err != nil {
			return nil, err
		}
	}
	if leaf := state.loaded[position-state.loadedStart]; leaf != nil && !leaf.isCached() && !isInnerChild(parent, index) {
		return leaf, nil
	}
	return u.base.getChild(parent, index)
}

// saveLeaves replaces the new pages of leaves with records. One that cannot be written stays in the cache, unsaved, and
// the evictor then reports the error. It inherits no base, because the cleaner does not see that of an uncached page.
func (u *treeUpdate) saveLeaves(leaves []item) {
	store := u.base.snapshot.store
	for index := range leaves {
		leaf := leaves[index].child.getPage()
		if leaf.hasResidentChild() {
			continue
		}
		content, _ := u.uncached.encoder.encodeChildless(u.base.name, leaf)
		if location, err := store.leafStream.Append(content, u.treeTag); err == nil {
			leaves[index].child = newDiskLink(location)
			u.growth.addPage(leaf, -1)
			store.cache.recordEviction()
			store.recycler.pool.Free(leaf.getBlock())
		}
	}
}

// releasePages releases the unused blocks and the uncached leaves of an update that has applied its changes.
func (u *treeUpdate) releasePages() {
	u.stock.ReturnBlocks()
	u.uncached.loaded = nil
}

// retireConcurrentLoads removes the copies of replaced uncached leaves that readers have cached. Their parents are sealed.
func (u *treeUpdate) retireConcurrentLoads() {
	for _, replaced := range u.uncached.replacedLinks {
		leaf := replaced.parent.getResidentChild(replaced.index)
		if leaf == nil {
			continue
		}
		leaf.guard.set(guardSealed)
		u.replacePage(leaf)
		for group := 0; leaf.height == bucketHeight && group < int(leaf.count); group++ {
			if expanded := leaf.getResidentChild(group); expanded != nil {
				u.replacePage(expanded)
			}
		}
	}
}
