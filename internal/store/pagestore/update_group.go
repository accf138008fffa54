package pagestore

import "github.com/proofjoin/proofjoin/internal/verify/trie"

// A bucket keeps a group's expansion, the leaf page that a reader or a commit has built of it, until the evictor drops it.
// A commit passes it on to the next version of the bucket, and updates it with the group. See journal/read-path.md.

// updateGroup is updateChild for a group of a bucket.
func (u *treeUpdate) updateGroup(bucket *page, index int, changes []change) (_ bool, err error) {
	start, pack, keptChanges := len(u.items), u.packGroup, bucket.getSlot(index).changes&u.keptChanges
	if expanded := bucket.getResidentChild(index); expanded != nil {
		if next, isInserted := u.insertEntry(expanded, changes); isInserted {
			u.pushInsertedGroup(&next, bucket.getValue(index), keptChanges)
			return true, nil
		}
		u.entries, pack = expanded.appendItems(u.entries[:0], 0, int(expanded.count), 0), u.packExpandedGroup
		for entry := range u.entries {
			u.entries[entry].changes = allChanges * (keptChanges >> entry & 1)
		}
	} else if u.entries, err = u.unpackGroup(u.entries[:0], bucket.getValue(index), keptChanges); err != nil {
		return false, err
	}
	// A group that has changed once is likely to change again, such as the one with a user's newest likes.
	if u.base.snapshot.store.shouldCache(cacheAlways, true) {
		pack = u.packExpandedGroup
	}
	if u.lookahead.step(); u.mergeEntries(u.entries, changes) == unchanged {
		return false, nil
	}
	return true, u.packItems(leafHeight, start, pack)
}

// packExpandedGroup is packGroup that also builds the expansion, and so hashes only the nodes above the changed entries.
func (k *packer) packExpandedGroup(output, entries []item, leftBit int16) ([]item, int, error) {
	count := k.limits.countSubtree(leafHeight, entries, leftBit, k.limits.leafItemCount)
	expanded, hash := buildPage(k.allocator, k.kind, leafHeight, entries[:count], k.ahead)
	group := k.newHashedGroup(entries[:count], &trie.Digest{Hash: hash, Aggregate: expanded.summarize(k.kind, 0, count).Aggregate})
	group.child = k.adoptExpansion(expanded)
	return append(output, group), count, nil
}

func (k *packer) adoptExpansion(expanded *page) link {
	expanded.version = k.version
	k.growth.addPage(expanded, 1)
	return newMemoryLink(expanded)
}

// retireChangedExpansions removes the expansions of the groups that edits replace in a sealed bucket.
func (u *treeUpdate) retireChangedExpansions(bucket *page, edits []edit) {
	for _, next := range edits {
		if next.replaces && bucket.getResidentChild(next.index) != nil {
			u.replacePage(bucket.getResidentChild(next.index))
		}
	}
}

func (u *treeUpdate) retireUnusedExpansions() {
	for _, expanded := range u.unusedExpansions {
		u.replacePage(expanded)
	}
	u.unusedExpansions = u.unusedExpansions[:0]
}
