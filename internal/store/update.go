package store

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// change sets or deletes one entry.
type change struct {
	// data is the key and the value, concatenated.
	data      []byte
	keyLength uint16
	deleted   bool
}

func (c *change) getKey() []byte { return c.data[:c.keyLength:c.keyLength] }

// replacedPage is a page that a commit removed from the latest tree. Its fields save later steps a cache miss.
type replacedPage struct {
	header         address
	allocatedBytes uint32
	// version is the commit that made the page, or 0 if it was read from disk.
	version    uint32
	hashPrefix [4]byte
	height     uint16
}

func (r *replacedPage) getPage() *page { return (*page)(r.header.getPointer()) }

func (r *replacedPage) getBlock() block {
	return block{r.header - address(getHeaderOffset(r.height)), r.allocatedBytes}
}

// updateSettings is what all updates of one tree in one commit share.
type updateSettings struct {
	base    Tree
	limits  pageLimits
	version uint32
	epoch   uint32
	// forkChangeCount is the number of changes from which the children of a page are updated in parallel.
	forkChangeCount int
}

// treeUpdate merges sorted changes into one tree. It copies and hashes each affected page once.
type treeUpdate struct {
	updateSettings
	// keys holds the keys of all changes of this update.
	keys [][]byte
	// items is a stack. Each level of the recursion builds the items of its page at the top, and
	// replaces them with the items that take that page's position in its parent.
	items []item
	// edits is a stack too, with the edits that each level has applied so far.
	edits     []edit
	scratch   arena
	lookahead lookahead
	stock     blockStock

	replaced []replacedPage
	// obsoleteKeys are disk keys whose records must be deleted or rewritten whole.
	obsoleteKeys   [][]byte
	allocatedBytes int64
	// forks lists the updates of subtrees, at any depth. The three fields above do not include theirs.
	forks []*treeUpdate
}

// newUpdate returns an update whose buffers an earlier one may have grown.
func (s *Store) newUpdate(settings updateSettings) *treeUpdate {
	u, isReused := s.updates.Get().(*treeUpdate)
	if !isReused {
		u = &treeUpdate{}
	}
	u.updateSettings, u.stock.pool = settings, s.recycler.pool
	return u
}

// releaseUpdate keeps the buffers of u, and nothing that they point to.
func (s *Store) releaseUpdate(u *treeUpdate) {
	clear(u.items[:cap(u.items)])
	u.scratch.reset()
	u.updateSettings, u.lookahead, u.keys = updateSettings{}, lookahead{}, nil
	u.items, u.edits, u.replaced, u.obsoleteKeys, u.allocatedBytes, u.forks = u.items[:0], u.edits[:0], u.replaced[:0], nil, 0, nil
	s.updates.Put(u)
}

// apply returns the tree's new top page, or nil if the tree becomes empty.
func (u *treeUpdate) apply(changes []change) (*page, error) {
	changes = slices.Clip(changes) // So the capacity of a part of it counts the remaining changes.
	defer u.stock.returnBlocks()
	var err error
	if u.base.top == nil {
		err = u.insertEntries(changes)
	} else {
		u.base.top.guard.set(guardVisited)
		_, err = u.updateChild(u.base.top, 0, changes)
		u.base.top.guard.set(guardSealed)
	}
	for err == nil && len(u.items) > 1 {
		var height uint16
		for index := range u.items {
			height = max(height, u.items[index].childHeight)
		}
		err = u.packItems(min(height, math.MaxUint16-1)+1, 0)
	}
	if err != nil || len(u.items) == 0 {
		return nil, err
	}
	return buildTopPage(u.base.kind, u.items[0]), nil
}

// updateChild pushes the items that replace a child of parent, and reports whether it changed.
func (u *treeUpdate) updateChild(parent *page, index int, changes []change) (bool, error) {
	if err := u.lookahead.advance(&u.base, cap(changes)); err != nil {
		return false, err
	}
	old, err := u.base.getChild(parent, index)
	if err != nil {
		return false, err
	}
	start := len(u.items)
	var outcome mergeOutcome
	if old.height == 0 {
		outcome = u.mergeEntries(old, changes)
	} else if outcome, err = u.mergeChildren(old, changes); err != nil {
		return false, err
	}
	if outcome == unchanged {
		u.items = parent.appendItems(u.items[:start], index, index+1)
		return false, nil
	}
	hashPrefix := [4]byte(parent.getItemHash(index)[:])
	u.replaced = append(u.replaced, replacedPage{getAddress(old), old.allocatedBytes, parent.getSlot(index).version, hashPrefix, old.height})
	if outcome == patched {
		return true, nil
	}
	if err := u.packItems(old.height, start); err != nil {
		return false, err
	}
	// If a page splits, the part that has its id still holds all of its keys.
	id := parent.getKey(index)
	if kept := slices.IndexFunc(u.items[start:], func(next item) bool { return bytes.Equal(next.getKey(), id) }); outcome == extended && kept >= 0 {
		u.items[start+kept].child.baseVersion = old.baseVersion
	} else {
		u.obsoleteKeys = append(u.obsoleteKeys, appendPageKey(nil, u.base.name, old.height, id))
	}
	return true, nil
}

// mergeOutcome describes what a merge left on the stack.
type mergeOutcome int

const (
	// unchanged: nothing of use.
	unchanged mergeOutcome = iota
	// extended: the page's items, which include every key that it had.
	extended
	// restructured: the page's items.
	restructured
	// patched: the item of the finished page.
	patched
)

func (u *treeUpdate) mergeEntries(old *page, changes []change) mergeOutcome {
	start, next, count, outcome := len(u.items), 0, int(old.count), unchanged
	var gaps gapMarker
	for index := range changes {
		change := &changes[index]
		key := change.getKey()
		position := next + sort.Search(count-next, func(offset int) bool { return bytes.Compare(old.getKey(next+offset), key) >= 0 })
		exists := position < count && bytes.Equal(old.getKey(position), key)
		if change.deleted && !exists || !change.deleted && exists && bytes.Equal(old.getData(position), change.data) {
			continue
		}
		u.items = old.appendItems(u.items, next, position)
		entry := u.newEntryItem(change)
		if next = position; exists {
			if next++; !hasNewLongPart(old.getValue(position), entry.getValue()) {
				entry.childHeight = uint16(min(u.version-old.getSlot(position).getLongPartVersion(), math.MaxUint16))
			}
		}
		if change.deleted {
			gaps, outcome = append(gaps, len(u.items)), restructured
		} else {
			u.items, outcome = append(u.items, entry), max(outcome, extended)
		}
	}
	u.items = old.appendItems(u.items, next, count)
	gaps.markNeighbors(u.items, start)
	return outcome
}

func (u *treeUpdate) newEntryItem(change *change) item {
	return item{data: change.data, keyLength: change.keyLength, version: u.version, changed: true}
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
	start, editStart, outcome := len(u.items), len(u.edits), unchanged
	if old.guard.set(guardVisited); len(changes) < u.forkChangeCount {
		err = u.applyEdits(old, changes)
	} else {
		err = u.applyEditsInParallel(old, changes)
	}
	if err != nil {
		return unchanged, err
	}
	edits := u.edits[editStart:]
	u.edits = u.edits[:editStart]
	for _, next := range edits {
		if outcome = max(outcome, extended); next.replaces && (next.end != next.start+1 || !bytes.Equal(u.items[next.start].getKey(), old.getKey(next.index))) {
			outcome = restructured
		}
	}
	if outcome == unchanged {
		old.guard.unset(guardVisited)
		return unchanged, nil
	}
	if old.guard.set(guardSealed); outcome == extended && u.canPatch(edits) {
		u.patchPage(old, edits, start)
		return patched, nil
	}
	u.spliceEdits(old, edits, start)
	return outcome, nil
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
	if target.replaces {
		return u.updateChild(old, target.index, changes)
	}
	start := len(u.items)
	err := u.insertEntries(changes)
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

// canPatch reports whether edits, which keep the ids of the children, also keep the page's nodes.
// The child of a single entry may change its smallLeafFlag.
func (u *treeUpdate) canPatch(edits []edit) bool {
	for _, next := range edits {
		if !next.replaces || u.items[next.start].getSummary().Count == 1 {
			return false
		}
	}
	return true
}

// patchPage is the common case of an inner page: a copy with a few children replaced.
func (u *treeUpdate) patchPage(old *page, edits []edit, start int) {
	p := old.cloneInner(&u.stock)
	var changed uint64
	for _, next := range edits {
		source, slot := &u.items[next.start], p.getSlot(next.index)
		slot.version, slot.childHeight = u.version, source.childHeight
		copy(p.getData(next.index), source.data)
		*p.getItemHash(next.index) = *source.hash
		p.initializeChild(next.index, source.child)
		changed |= 1 << next.index
	}
	var digest trie.Digest
	p.rehash(&digest, u.base.kind, p.root, 0, int(p.count), changed)
	u.items = append(u.items[:start], u.adoptPage(p, &digest.Hash))
}

// spliceEdits replaces the stack from start with the children of old after edits.
func (u *treeUpdate) spliceEdits(old *page, edits []edit, start int) {
	mergedStart, nextIndex := len(u.items), 0
	var gaps gapMarker
	for _, next := range edits {
		u.items = old.appendItems(u.items, nextIndex, next.index)
		if next.start == next.end {
			gaps = append(gaps, len(u.items))
		}
		u.items = append(u.items, u.items[next.start:next.end]...)
		if nextIndex = next.index; next.replaces {
			nextIndex++
		}
	}
	u.items = old.appendItems(u.items, nextIndex, int(old.count))
	gaps.markNeighbors(u.items, mergedStart)
	u.items = append(u.items[:start], u.items[mergedStart:]...)
}

// insertEntries pushes the leaf pages of a new subtree.
func (u *treeUpdate) insertEntries(changes []change) error {
	start := len(u.items)
	for index := range changes {
		if !changes[index].deleted {
			u.items = append(u.items, u.newEntryItem(&changes[index]))
		}
	}
	return u.packItems(0, start)
}

// packItems replaces the stack from start with the pages of this height that hold those items.
// A child that would be alone in an inner page moves up instead.
func (u *treeUpdate) packItems(height uint16, start int) error {
	items := u.items[start:]
	if len(items) == 0 {
		return nil
	}
	if err := linkItems(height, items); err != nil {
		return err
	}
	u.items = u.items[:start]
	for leftBit := int16(noBit); len(items) > 0; {
		count := u.limits.countGroup(height, items, leftBit)
		packed := items[0]
		if height == 0 || count > 1 {
			p, hash := buildPage(&u.stock, u.base.kind, height, items[:count])
			p.baseVersion = u.version
			packed = u.adoptPage(p, &hash)
		}
		packed.changed = true
		leftBit, items = items[count-1].bit, items[count:]
		u.items = append(u.items, packed)
	}
	return nil
}

func (u *treeUpdate) adoptPage(p *page, hash *trie.Hash) item {
	p.lastUse.Store(u.epoch)
	u.allocatedBytes += int64(p.allocatedBytes)
	result := u.scratch.newPageItem(u.base.kind, p, hash)
	result.child, result.version = p, u.version
	return result
}
