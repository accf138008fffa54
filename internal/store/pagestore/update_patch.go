package pagestore

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Most pages of a commit keep their nodes, because each edit replaces one item with one. Such a page is
// patched: copied in a few runs of bytes, and not built from its items.

// updateEntries pushes the entries of the leaf page old after changes, or the item of its next version.
func (u *treeUpdate) updateEntries(old *page, changes []change) mergeOutcome {
	if next, isInserted := u.insertEntry(old, changes); isInserted {
		u.items = append(u.items, u.adoptPage(next.page, &next.hash, next.total))
		return patched
	}
	start, editStart := len(u.items), len(u.edits)
	isComplete := u.replaceEntries(old, changes)
	edits := u.edits[editStart:]
	switch u.edits = u.edits[:editStart]; {
	case isComplete && len(edits) == 0:
		return unchanged
	case isComplete && u.patchPage(old, edits, start):
		return patched
	}
	u.items, u.entries = u.items[:start], old.appendItems(u.entries[:0], 0, int(old.count), u.keptChanges)
	return u.mergeEntries(u.entries, changes)
}

// replaceEntries pushes an entry and an edit for each new value. It returns false at an insertion or a deletion.
func (u *treeUpdate) replaceEntries(old *page, changes []change) bool {
	u.values = u.values[:0]
	for position := range changes {
		change := &changes[position]
		index := old.findItem(change.getKey())
		if change.deleted || !bytes.Equal(old.getKey(index), change.getKey()) {
			return false
		}
		entry := u.newChangedEntry(change)
		if entry.changes = findChangedParts(old.getValue(index), entry.getValue()); entry.changes != 0 {
			entry.changes |= old.getSlot(index).changes & u.keptChanges
			u.edits = append(u.edits, edit{index: index, start: len(u.items), end: len(u.items) + 1, replaces: true})
			u.items = append(u.items, entry)
		}
	}
	return true
}

// patchPage replaces the stack from start with the item of the next version of old. It returns false, and changes
// nothing, if edits change the nodes of old or the result is outside the limits.
func (u *treeUpdate) patchPage(old *page, edits []edit, start int) bool {
	if slices.ContainsFunc(edits, func(next edit) bool { return !next.replaces || next.end != next.start+1 }) {
		return false
	}
	count := int(old.count)
	byteCount := int(old.getSlot(count).offset)
	total := old.summarize(u.kind, 0, count)
	for _, next := range edits {
		source := &u.items[next.start]
		growth := len(source.data) - len(old.getData(next.index))
		if byteCount += growth; old.height == leafHeight {
			total.byteCount += uint64(growth)
		} else {
			total = total.add(source.getSummary()).subtract(decodeSummary(old.getValue(next.index)))
		}
	}
	if !old.isInner() && count > 1 && total.byteCount > uint64(u.limits.leafBytes) ||
		old.hasItemHashes != needsItemHashes(old.height, int(total.byteCount), count) {
		return false
	}
	p := old.copyWithEdits(&u.stock, byteCount, edits, u.items)
	var changed uint64
	for _, next := range edits {
		changed |= 1 << next.index
	}
	for index := 0; index < count && u.keptChanges == 0 && !old.isInner(); index++ {
		if changed>>index&1 == 0 {
			p.getSlot(index).changes = 0
		}
	}
	for _, next := range edits {
		u.lookahead.step()
		p.setItem(next.index, &u.items[next.start])
		p.setItemReference(next.index, &u.items[next.start])
	}
	var digest trie.Digest
	p.rehash(&digest, u.kind, p.root, 0, count, changed, u.ahead)
	u.items = append(u.items[:start], u.adoptPage(p, &digest.Hash, total))
	return true
}
