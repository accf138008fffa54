package store

import "bytes"

// With pageLimits.holdsBodiesApart, each long entry is a record by itself, which a bulk load writes in index order.
// The lowest inner pages then hold the keys, counts and hashes, are evicted like leaves, and let a commit replace
// an entry without reading it. It is off because it takes more reads; see journal/state-store.md.

// isBodyOnDisk reports whether the child at index of parent is one long entry that a commit need not read.
func (l pageLimits) isBodyOnDisk(parent *page, index int) bool {
	if !l.holdsBodiesApart || parent.height == topHeight || !parent.getLink(index).isOnDisk() {
		return false
	}
	child := decodeSummary(parent.getValue(index))
	return child.Count == 1 && child.byteCount >= minHashedItemBytes
}

// updateBesideBody is updateChild for the entry body, whose link is on disk.
func (u *treeUpdate) updateBesideBody(body item, changes []change) error {
	id := body.getKey()
	body.changed = true
	isPending := true
	for index := range changes {
		if order := bytes.Compare(changes[index].getKey(), id[:len(id)-1]); isPending && order >= 0 {
			if isPending = false; order > 0 {
				u.items = append(u.items, body)
			}
		}
		if err := u.insertEntries(changes[index:index+1], u.packLeaves); err != nil {
			return err
		}
	}
	if isPending {
		u.items = append(u.items, body)
	}
	return nil
}

// retireLoadedBodies removes from the sealed page old the entries that readers loaded after their edits.
func (u *treeUpdate) retireLoadedBodies(old *page, edits []edit) {
	for _, next := range edits {
		if !next.skipsRead {
			continue
		}
		if loaded := old.getResidentChild(next.index); loaded != nil {
			u.replacePage(loaded)
		}
	}
}
