package fragment

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// flatPath is the path of a FlatTree from which BuildPath makes a pruned leaf. The subtrees beside it need only their digests, so
// the value of an entry there may be missing from FlatTree.Data if its hash is known. See journal/path-loads.md.
type flatPath struct {
	// steps is ordered from the root down.
	steps []pathStep
	// entryIndex is that of the entry at the end, and entryValue its value.
	entryIndex int
	entryValue trie.Value
	digest     nodehash.Operand
}

// pathStep is a branch of a flatPath.
type pathStep struct {
	bit     int
	sibling flatSpan
	digest  nodehash.Operand
}

// FindPath selects the path of key, which may be empty, and returns the index of the entry at its end. isValid is false if no
// pruned leaf can hold that path.
func (t *FlatTree) FindPath(key []byte) (entryIndex int, isValid bool) {
	t.linkBranches()
	path, current := &t.path, t.root
	path.steps = path.steps[:0]
	for lastBit := 8*len(key) - 1; current.end-current.start > 1; {
		left, right := t.getChildren(current)
		step := pathStep{bit: int(t.Entries[right.start].Bit), sibling: right}
		if current = left; lastBit >= 0 && trie.GetBit(key, min(step.bit, lastBit)) == 1 {
			current = right
			step.sibling = left
		}
		path.steps = append(path.steps, step)
	}
	path.entryIndex = current.start
	return current.start, len(path.steps) > 0 && len(path.steps) < MaxItemCount
}

// SchedulePath gives the hashes of the path to scheduler, after FindPath. value is that of the path's entry.
func (t *FlatTree) SchedulePath(builder *Builder, scheduler *nodehash.Scheduler, value trie.Value) {
	t.builder = builder
	t.scheduler = scheduler
	t.hashes = slices.Grow(t.hashes[:0], 2*len(t.Entries))[:2*len(t.Entries)]
	path := &t.path
	path.entryValue = value
	key, _ := t.GetEntry(path.entryIndex)
	digest := nodehash.Operand{Hash: &t.hashes[2*path.entryIndex], Aggregate: trie.GetLeafAggregate(builder.Kind, key)}
	digest.Level = t.scheduler.AddEntry(digest.Hash, key, value)
	// A sparse owner makes scheduleHash use every known hash.
	owner := flatFragment{isSparse: true}
	for index := len(path.steps) - 1; index >= 0; index-- {
		step := &path.steps[index]
		t.scheduleHash(step.sibling, &owner, &step.digest)
		child, left, right, split := digest, &step.digest, &step.digest, step.sibling.start
		if split > path.entryIndex {
			left = &child
		} else {
			right = &child
			split = step.sibling.end
		}
		digest.Hash = &t.hashes[2*split-1]
		digest.Aggregate = trie.Aggregate{Count: left.Count + right.Count, Sum: left.Sum + right.Sum}
		digest.Level = t.scheduler.AddInner(digest.Hash, t.Data[t.Entries[path.entryIndex].Offset:], step.bit, left, right)
	}
	path.digest = digest
}

// GetPathDigest returns the digest of the entries, once the scheduler of SchedulePath is flushed.
func (t *FlatTree) GetPathDigest() trie.Digest {
	return trie.Digest{Hash: *t.path.digest.Hash, Aggregate: t.path.digest.Aggregate}
}

// BuildPath returns the pruned leaf of the path, which is known in it, once the scheduler of SchedulePath is flushed.
func (t *FlatTree) BuildPath() node.Reference {
	path, list := &t.path, &t.builder.items
	list.reset()
	for index := range path.steps {
		if step := &path.steps[index]; step.sibling.start < path.entryIndex {
			t.addSibling(list, step)
			list.nextBit = uint16(step.bit)
		}
	}
	key, _ := t.GetEntry(path.entryIndex)
	list.add(listItem{key: key, value: path.entryValue, isKnown: true})
	for index := len(path.steps) - 1; index >= 0; index-- {
		if step := &path.steps[index]; step.sibling.start > path.entryIndex {
			list.nextBit = uint16(step.bit)
			t.addSibling(list, step)
		}
	}
	f := list.write(t.builder.Allocator)
	digest := t.GetPathDigest()
	f.SetDigest(&digest)
	return f.GetReference()
}

func (t *FlatTree) addSibling(list *itemList, step *pathStep) {
	// An entry whose own hash is known is never small.
	if start := step.sibling.start; step.sibling.end == start+1 && t.Entries[start].GroupCount != 1 {
		if key, value := t.GetEntry(start); trie.IsSmallLeaf(step.bit+1, key, value) {
			list.add(listItem{key: key, value: value})
			return
		}
	}
	list.addPruned(trie.Digest{Hash: *step.digest.Hash, Aggregate: step.digest.Aggregate})
}
