package pagestore

import (
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Most other leaf pages and groups of a commit gain one entry, such as a like. That adds one node, so they too
// are copied in a few runs of bytes.

// insertedPage is a leaf page that has gained the entry at index.
type insertedPage struct {
	*page
	index int
	hash  trie.Hash
	total summary
}

// insertEntry builds the next version of the leaf page old. It returns false unless changes are one new entry that fits.
func (u *treeUpdate) insertEntry(old *page, changes []change) (result insertedPage, isInserted bool) {
	key, count := changes[0].getKey(), int(old.count)
	if len(changes) > 1 || changes[0].deleted || count >= u.limits.leafItemCount {
		return result, false
	}
	bit := trie.FindCritBit(key, old.getKey(old.findItem(key)))
	if bit < 0 {
		return result, false
	}
	u.values = u.values[:0]
	entry := u.newChangedEntry(&changes[0])
	result.total = old.summarize(u.kind, 0, count).add(summary{trie.GetLeafAggregate(u.kind, key), uint64(len(entry.data))})
	if dataBytes := int(result.total.byteCount); dataBytes > u.limits.leafBytes || old.hasItemHashes != needsItemHashes(leafHeight, dataBytes, count+1) {
		return result, false
	}

	// The new node takes the position of sibling, and has that and the entry as its children.
	sibling, _, _ := old.followKey(key, bit)
	start, end := old.getItemRange(sibling)
	side := trie.GetBit(key, bit)
	index, nodeIndex := start+side*(end-start), start+side*(end-start-1)
	p := old.copyWithGap(&u.stock, index, nodeIndex, entry.data)
	renumber := func(r reference) reference {
		limit := nodeIndex
		if r.isItem() {
			limit = index
		}
		if r.index() >= limit {
			return r + 1
		}
		return r
	}
	redirect := func(r reference) reference {
		if r == sibling {
			return reference(nodeIndex)
		}
		return renumber(r)
	}
	p.root = redirect(old.root)
	for position := range reference(count - 1) {
		source := old.getNode(int(position))
		*p.getNode(int(renumber(position))) = node{source.bit, [2]reference{redirect(source.children[0]), redirect(source.children[1])}}
	}
	added := p.getNode(nodeIndex)
	added.bit, added.children[side], added.children[1-side] = uint16(bit), p.newItemReference(&entry, index, uint16(bit)), renumber(sibling)
	if sibling.isItem() {
		added.children[1-side] = p.newItemReference(&item{data: old.getData(start)}, renumber(sibling).index(), uint16(bit))
	}

	for position := range count + 1 {
		p.getSlot(position).changes &= u.keptChanges
	}
	u.lookahead.step()
	p.setItem(index, &entry)
	var digest trie.Digest
	p.rehash(&digest, u.kind, p.root, 0, count+1, 1<<index, u.ahead)
	result.page, result.index, result.hash = p, index, digest.Hash
	return result, true
}

// pushInsertedGroup pushes the group whose expansion is next. value and changes are those of its previous version.
func (u *treeUpdate) pushInsertedGroup(next *insertedPage, value []byte, changes uint32) {
	// Only the new entry and the one after it have other predecessors than before.
	list := getPackedEntries(value)
	rest := record.Skip(list, next.index)
	u.packed = append(u.packed[:0], list[:len(list)-len(rest)]...)
	for index := next.index; index < min(next.index+2, int(next.count)); index++ {
		sharedLength := 0
		if index > 0 {
			sharedLength = int(next.getNode(index-1).bit >> 3)
		}
		u.packed = record.AppendItem(u.packed, sharedLength, next.getKey(index), next.getValue(index))
	}
	u.packed = append(u.packed, record.Skip(rest, 1)...)

	var buffer [128]byte
	group := u.scratch.newChildItem(u.kind, next.appendID(buffer[:0]), leafHeight, &next.hash, next.total, u.packed)
	before := uint32(1)<<next.index - 1
	group.changes, group.child = changes&before|1<<next.index|changes&^before<<1, u.adoptExpansion(next.page)
	u.items = append(u.items, group)
}
