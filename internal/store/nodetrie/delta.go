package nodetrie

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// deltaBuffers is the memory for one delta at a time.
type deltaBuffers struct {
	edits []leaf.Edit
	delta []byte
}

// extendDelta returns where the leaf of old is on disk after changes, which leave it with entryCount entries. The location
// is 0 if it needs a new record. The delta is valid until the next call.
func (b *deltaBuffers) extendDelta(old *node.Stub, changes fragment.Changes, entryCount int) (segment.Location, []byte) {
	location := old.GetLocation()
	if location == 0 {
		return 0, nil
	}
	delta := b.appendEdits(old, old.Subtree.Load(), changes)
	// Only a deletion can remove the record's last entry, for which CanKeepDelta reads the whole delta.
	if len(delta) > leaf.MaxDeltaBytes || hasShrinkage(changes) && !leaf.CanKeepDelta(delta, entryCount) {
		return 0, nil
	}
	return location, delta
}

// appendEdits returns the delta of old followed by changes. subtree is its whole or pruned leaf.
func (b *deltaBuffers) appendEdits(old *node.Stub, subtree node.Reference, changes fragment.Changes) []byte {
	b.edits = slices.Grow(b.edits[:0], len(changes))
	edits := b.edits[:len(changes)]
	for index := range changes {
		setEdit(&edits[index], subtree, &changes[index])
	}
	b.delta = leaf.ExtendDelta(b.delta[:0], old.GetDelta(), edits)
	return b.delta
}

// setEdit sets edit to change, which applies to the whole or pruned leaf subtree.
func setEdit(edit *leaf.Edit, subtree node.Reference, change *fragment.Change) {
	*edit = leaf.Edit{Type: leaf.Insertion, Key: change.Key, Value: change.Value}
	for subtree.GetType() == node.InnerType && int32(subtree.GetInner().Bit) < change.Bit {
		inner := subtree.GetInner()
		side := trie.GetBit(change.Key, int(inner.Bit))
		edit.Ordinal += side * int(inner.Children[0].Load().GetHeader().GetCount())
		subtree = inner.Children[side].Load()
	}
	if subtree.GetType() == node.InnerType {
		edit.Ordinal += trie.GetBit(change.Key, int(change.Bit)) * int(subtree.GetHeader().GetCount())
		return
	}
	f := fragment.Get(subtree)
	index := f.CountItemsBefore(change)
	if edit.Ordinal += int(f.ComputeAggregate(trie.Plain, 0, index).Count); change.IsDeleted {
		edit.Type = leaf.Deletion
	} else if change.Bit == fragment.NoBit {
		_, oldValue := f.GetEntry(index)
		edit.Type = leaf.Update
		edit.ChangedParts = leaf.FindChangedParts(oldValue, change.Value)
	}
}
