package fragment

import (
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// MaxGroupCount is the number of entries of the largest Group that has a hash.
const MaxGroupCount = sparseGroupCount

// minHashedValueBytes is the length of the shortest value whose entry is a Group with a hash. Such an entry is never small.
const minHashedValueBytes = 96

// Group is consecutive entries of a leaf. If Hash is set, they are one long entry, or a subtree of several short ones inside which a
// sparse fragment stores no hash.
type Group struct {
	EntryCount int
	Hash       *trie.Hash
}

func hasShortEntries(entryCount, dataBytes int) bool {
	return dataBytes <= maxShortEntryBytes*entryCount
}

// AppendGroups appends groups that cover the whole cached leaf subtree, in key order. The hashes alias its fragments.
func AppendGroups(destination []Group, subtree node.Reference) []Group {
	if subtree.GetType() == node.InnerType {
		children := &subtree.GetInner().Children
		return AppendGroups(AppendGroups(destination, children[0].Load()), children[1].Load())
	}
	f := Get(subtree)
	if !hasShortEntries(f.CountItems(), f.CountBytes()) {
		for index := range f.CountItems() {
			group := Group{EntryCount: 1}
			if _, value := f.GetEntry(index); len(value) >= minHashedValueBytes {
				group.Hash = f.FindHash(Position(index) | itemFlag)
			}
			destination = append(destination, group)
		}
		return destination
	}
	return f.appendGroups(destination, f.getRootSpan())
}

func (f *Fragment) appendGroups(destination []Group, s span) []Group {
	if s.countItems() == 1 {
		return append(destination, Group{EntryCount: 1})
	}
	if s.countItems() <= MaxGroupCount {
		return append(destination, Group{s.countItems(), f.FindHash(s.position)})
	}
	left, right := f.getChildren(s)
	return f.appendGroups(f.appendGroups(destination, left), right)
}
