package pagestore

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// change sets or deletes one entry.
type change struct {
	// data is the key and the value, concatenated.
	data []byte
	// parts, unless nil, holds the value, and data is only the key.
	parts     []trie.Part
	keyLength uint16
	deleted   bool
}

func (c *change) getKey() []byte { return c.data[:c.keyLength:c.keyLength] }

// updateSettings is what an update passes to its forks.
type updateSettings struct {
	base    Tree
	treeTag uint64
	// forkChangeCount is the number of changes from which the children of a page are updated in parallel.
	forkChangeCount int
	// keptChanges selects the changes of the current leaf that its next version inherits: all or none.
	keptChanges uint32
}

// treeUpdate merges sorted changes into one tree. It copies and hashes each affected page once.
type treeUpdate struct {
	updateSettings
	// values holds the changed entries of the current leaf page or group that came as parts.
	values []byte
	// items is a stack. Each level of the recursion builds the items of its page at the top, and
	// replaces them with the items that take that page's position in its parent.
	items []item
	// edits is a stack too, with the edits that each level has applied so far.
	edits     []edit
	lookahead lookahead
	uncached  uncachedLeaves
	stock     pageStock
	packer

	// replaced lists the pages that leave the tree, and sealed those that a failure must return to it.
	replaced []retiredPage
	sealed   []*page
	// forks lists the updates of subtrees, at any depth. The other fields do not include theirs.
	forks []*treeUpdate
}

// newUpdate returns an update whose buffers an earlier one may have grown.
func (s *Store) newUpdate(settings updateSettings) *treeUpdate {
	u, isReused := s.updates.Get().(*treeUpdate)
	if !isReused {
		u = &treeUpdate{}
		u.ahead, u.lookahead.stock = &u.lookahead, &u.stock.Stock
	}
	u.updateSettings, u.stock.Pool = settings, s.recycler.pool
	u.kind, u.limits, u.allocator, u.version = settings.base.kind, s.limits, &u.stock, settings.base.snapshot.version+1
	return u
}

// releaseUpdate keeps the buffers of u, and nothing that they point to.
func (s *Store) releaseUpdate(u *treeUpdate) {
	clear(u.items[:cap(u.items)])
	clear(u.sealed)
	u.reset()
	u.lookahead.reset(nil)
	u.uncached = uncachedLeaves{}
	if u.updateSettings = (updateSettings{}); cap(u.values) > engine.MaxReusedArenaBytes {
		u.values = nil
	}
	u.items, u.edits, u.replaced, u.sealed, u.forks = u.items[:0], u.edits[:0], u.replaced[:0], u.sealed[:0], nil
	s.updates.Put(u)
}

// apply returns the tree's new top page, or nil if the tree becomes empty.
func (u *treeUpdate) apply(changes []change) (*page, error) {
	changes = slices.Clip(changes) // So the capacity of a part of it counts the remaining changes.
	u.lookahead.reset(changes)
	defer u.releasePages()
	var err error
	if u.base.top == nil {
		err = u.insertEntries(changes, u.packLeaves)
	} else {
		u.base.top.guard.set(guardVisited)
		_, err = u.updateChild(u.base.top, 0, changes)
		u.base.top.guard.set(guardSealed)
	}
	for err == nil && len(u.items) > 1 {
		height := uint16(minInnerHeight)
		for index := range u.items {
			height = max(height, min(u.items[index].childHeight+1, topHeight-1))
		}
		err = u.packItems(height, 0, u.getPackFunction(height))
	}
	if err != nil || len(u.items) == 0 {
		return nil, err
	}
	return buildTopPage(u.base.kind, u.items[0]), nil
}

// updateChild pushes the items that replace a child of the inner page parent, and reports whether it changed.
func (u *treeUpdate) updateChild(parent *page, index int, changes []change) (bool, error) {
	u.lookahead.advance(&u.base, cap(changes))
	old, err := u.getChild(parent, index)
	if err != nil {
		return false, err
	}
	// The changes of a leaf that has been saved whole are in its base.
	start, base := len(u.items), link(old.base.Load())
	if u.keptChanges = 0; base.isDelta() {
		u.keptChanges = allChanges
	}
	var outcome mergeOutcome
	if old.height == leafHeight {
		outcome = u.updateEntries(old, changes)
	} else if outcome, err = u.mergeChildren(old, changes); err != nil {
		return false, err
	}
	if outcome == unchanged {
		u.items = parent.appendItems(u.items[:start], index, index+1, 0)
		return false, nil
	}
	if u.replacePage(old); outcome == merged {
		err = u.packItems(old.height, start, u.getPackFunction(old.height))
	}
	if err != nil || old.isInner() {
		return true, err
	}
	if u.retireUnusedExpansions(); !old.isCached() {
		u.uncached.replacedLinks = append(u.uncached.replacedLinks, childPosition{parent, index})
		u.saveLeaves(u.items[start:])
		return true, nil
	}
	for _, next := range u.items[start:] {
		leaf := next.child.getPage()
		leaf.initializeUsage(old.usage.Load() | usedFlag)
		// A delta only adds to its base. So the cleaner finds the leaf by any key of the base, and no deleted key is written again.
		if base != 0 && len(u.items) == start+1 && leaf.height == old.height && bytes.Equal(next.getKey(), parent.getKey(index)) &&
			!slices.ContainsFunc(changes, func(c change) bool { return c.deleted }) {
			leaf.initializeBase(base | deltaFlag)
		}
	}
	return true, nil
}

func (u *treeUpdate) replacePage(old *page) {
	if old.isCached() {
		u.replaced = append(u.replaced, retiredPage{old.getBlock(), old.version, u.treeTag})
		u.growth.addPage(old, -1)
	}
}

// mergeOutcome describes what a merge left on the stack.
type mergeOutcome int

const (
	// unchanged: nothing of use.
	unchanged mergeOutcome = iota
	// merged: the page's items.
	merged
	// patched: the item of the finished page.
	patched
)

// mergeEntries pushes the entries of old after changes.
func (u *treeUpdate) mergeEntries(old []item, changes []change) mergeOutcome {
	start, outcome := len(u.items), unchanged
	var gaps gapMarker
	u.values = u.values[:0]
	for index := range changes {
		change := &changes[index]
		key := change.getKey()
		position := sort.Search(len(old), func(index int) bool { return bytes.Compare(old[index].getKey(), key) >= 0 })
		exists := position < len(old) && bytes.Equal(old[position].getKey(), key)
		entry := u.newChangedEntry(change)
		if change.deleted && !exists || !change.deleted && exists && bytes.Equal(old[position].data, entry.data) {
			continue
		}
		if u.items, old, outcome = append(u.items, old[:position]...), old[position:], merged; exists {
			entry.changes, old = old[0].changes|findChangedParts(old[0].getValue(), entry.getValue()), old[1:]
		}
		if change.deleted {
			gaps = append(gaps, len(u.items))
		} else {
			u.items = append(u.items, entry)
		}
	}
	u.items = append(u.items, old...)
	gaps.markNeighbors(u.items, start)
	return outcome
}

// newChangedEntry returns the entry of change. Its data is valid until the next reset of values.
func (u *treeUpdate) newChangedEntry(change *change) item {
	entry, start := item{data: change.data, keyLength: change.keyLength, changes: allChanges, changed: true}, len(u.values)
	if change.parts != nil {
		u.values = trie.AppendValue(append(u.values, change.data...), change.parts...)
		entry.data = u.values[start:]
	}
	return entry
}

// gapMarker lists the stack positions at which an item was removed.
type gapMarker []int

// markNeighbors marks the items beside each gap. The removed item's former ancestors are among theirs.
func (g gapMarker) markNeighbors(items []item, start int) {
	for _, position := range g {
		for index := max(start, position-1); index < min(len(items), position+1); index++ {
			items[index].changed = true
		}
	}
}

// edit records that the items from start to end of the stack replace a child, or precede it.
type edit struct {
	index, start, end int
	replaces          bool
}

func (u *treeUpdate) mergeChildren(old *page, changes []change) (mergeOutcome, error) {
	var err error
	start, editStart := len(u.items), len(u.edits)
	if old.guard.set(guardVisited); len(changes) < u.forkChangeCount {
		err = u.applyEdits(old, changes)
	} else {
		err = u.applyEditsInParallel(old, changes)
	}
	if old.isCached() {
		u.sealed = append(u.sealed, old)
	}
	if err != nil {
		return unchanged, err
	}
	edits := u.edits[editStart:]
	if u.edits = u.edits[:editStart]; len(edits) == 0 {
		old.guard.unset(guardVisited)
		return unchanged, nil
	}
	if old.guard.set(guardSealed); old.height == bucketHeight {
		u.retireChangedExpansions(old, edits)
	}
	if u.patchPage(old, edits, start) {
		return patched, nil
	}
	u.spliceEdits(old, edits, start)
	return merged, nil
}

// applyEdits pushes the items of each target of changes in old, and the edits that change old.
func (u *treeUpdate) applyEdits(old *page, changes []change) error {
	for len(changes) > 0 {
		next, count, err := u.routeChanges(old, changes)
		if err != nil {
			return err
		}
		next.start = len(u.items)
		changed, err := u.applyEdit(old, next, changes[:count])
		if err != nil {
			return err
		}
		if changes, next.end = changes[count:], len(u.items); changed {
			u.edits = append(u.edits, next)
		} else {
			u.items = u.items[:next.start]
		}
	}
	return nil
}

// applyEdit pushes the items of a target that routeChanges found, and reports whether old changes.
func (u *treeUpdate) applyEdit(old *page, target edit, changes []change) (bool, error) {
	pack, isBucket := u.packLeaves, old.height == bucketHeight
	switch {
	case target.replaces && isBucket:
		return u.updateGroup(old, target.index, changes)
	case target.replaces:
		return u.updateChild(old, target.index, changes)
	case isBucket:
		pack = u.packGroup
	}
	start := len(u.items)
	err := u.insertEntries(changes, pack)
	return len(u.items) > start, err
}

// routeChanges finds the count of leading changes that go to one child of old, or that form one new
// subtree between its children.
func (u *treeUpdate) routeChanges(old *page, changes []change) (target edit, count int, err error) {
	key := changes[0].getKey()
	index := old.findItem(key)
	labelBits := old.getLabelBits(index)
	target = edit{index: index, replaces: true}
	if sharedBits := countSharedBits(key, old.getKey(index)); sharedBits < labelBits {
		if sharedBits == 8*len(key) {
			if changes[0].deleted {
				return edit{}, 1, nil
			}
			return edit{}, 0, fmt.Errorf("key %x is a prefix of an existing key", key)
		}
		labelBits = sharedBits + 1
		target = edit{index: sort.Search(int(old.count), func(index int) bool { return bytes.Compare(old.getKey(index), key) > 0 })}
	}
	count = 1 + sort.Search(len(changes)-1, func(offset int) bool { return countSharedBits(key, changes[1+offset].getKey()) < labelBits })
	return target, count, nil
}

func countSharedBits(a, b []byte) int {
	if bit := trie.FindCritBit(a, b); bit >= 0 {
		return bit
	}
	return 8 * min(len(a), len(b))
}

// spliceEdits replaces the stack from start with the children of old after edits.
func (u *treeUpdate) spliceEdits(old *page, edits []edit, start int) {
	mergedStart, nextIndex := len(u.items), 0
	var gaps gapMarker
	for _, next := range edits {
		u.items = old.appendItems(u.items, nextIndex, next.index, u.keptChanges)
		if next.start == next.end {
			gaps = append(gaps, len(u.items))
		}
		u.items = append(u.items, u.items[next.start:next.end]...)
		if nextIndex = next.index; next.replaces {
			nextIndex++
		}
	}
	u.items = old.appendItems(u.items, nextIndex, int(old.count), u.keptChanges)
	gaps.markNeighbors(u.items, mergedStart)
	u.items = append(u.items[:start], u.items[mergedStart:]...)
}

// insertEntries pushes what pack makes of the entries of a new subtree.
func (u *treeUpdate) insertEntries(changes []change, pack packFunction) error {
	u.values = u.values[:0]
	start := len(u.items)
	for index := range changes {
		if !changes[index].deleted {
			u.items = append(u.items, u.newChangedEntry(&changes[index]))
		}
	}
	return u.packItems(leafHeight, start, pack)
}

// packItems replaces the stack from start, which holds items of a page with this height, with what pack makes of them.
func (u *treeUpdate) packItems(height uint16, start int, pack packFunction) (err error) {
	items := u.items[start:]
	if len(items) == 0 {
		return nil
	}
	if err := linkItems(height, items); err != nil {
		return err
	}
	u.items, err = packAll(u.items[:start], items, noBit, pack)
	return err
}
