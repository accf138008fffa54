package fragment

import (
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Path is one path of a FlatTree, from which Build makes a pruned leaf. The subtrees beside it need only their digests, so the value of
// an entry there may be missing from FlatTree.Data if its hash is known. See journal/path-loads.md.
type Path struct {
	// steps is ordered from the root down.
	steps []pathStep
	// entry is the one at the end, which has entryIndex.
	entry      trie.Leaf
	entryIndex int
	digest     nodehash.Operand
	// blockLength is the argument of reserveBlocks.
	blockLength [1]int
}

// pathStep is a branch of a Path.
type pathStep struct {
	bit     int
	sibling flatSpan
	digest  nodehash.Operand
	// smallEntry is the sibling if that cannot be pruned. Otherwise its key is nil.
	smallEntry trie.Leaf
	// itemIndex is that of the sibling in the pruned leaf.
	itemIndex int
}

// Find sets p to the path of key in t, and returns the index of the entry at its end. key may be empty. isValid is false if no
// pruned leaf can hold that path.
func (p *Path) Find(t *FlatTree, key []byte) (entryIndex int, isValid bool) {
	t.linkBranches()
	current := t.root
	p.steps = p.steps[:0]
	for lastBit := 8*len(key) - 1; current.end-current.start > 1; {
		left, right := t.getChildren(current)
		bit, sibling := int(t.Entries[right.start].Bit), right
		if current = left; lastBit >= 0 && trie.GetBit(key, min(bit, lastBit)) == 1 {
			current = right
			sibling = left
		}
		p.steps = append(p.steps, pathStep{bit: bit, sibling: sibling})
	}
	p.entryIndex = current.start
	return current.start, len(p.steps) > 0 && len(p.steps) < MaxItemCount
}

// ComputeDigest returns the digest of t, after Find. value is that of the path's entry. Build then takes the same builder.
func (p *Path) ComputeDigest(t *FlatTree, builder *Builder, scheduler *nodehash.Scheduler, value trie.Value) trie.Digest {
	kind := builder.Kind
	key, _ := t.GetEntry(p.entryIndex)
	p.entry = trie.Leaf{Key: key, Value: value}
	p.digest = nodehash.Operand{Hash: scheduler.TakeScratch(), Aggregate: trie.GetLeafAggregate(kind, key)}
	p.digest.Level = scheduler.AddEntry(p.digest.Hash, key, value)
	for index := len(p.steps) - 1; index >= 0; index-- {
		step := &p.steps[index]
		t.scheduleSubtree(step.sibling, kind, scheduler, &step.digest)
		// An entry whose own hash is known is never small.
		if start := step.sibling.start; step.sibling.end == start+1 && t.Entries[start].GroupCount != 1 {
			if key, value := t.GetEntry(start); trie.IsSmallLeaf(step.bit+1, key, value) {
				step.smallEntry = trie.Leaf{Key: key, Value: value}
			}
		}
		child := p.digest
		left, right := &step.digest, &child
		if step.sibling.start > p.entryIndex {
			left, right = right, left
		}
		p.digest.Hash = scheduler.TakeScratch()
		p.digest.Aggregate = trie.Aggregate{Count: left.Count + right.Count, Sum: left.Sum + right.Sum}
		p.digest.Level = scheduler.AddInner(p.digest.Hash, t.Data[t.Entries[p.entryIndex].Offset:], step.bit, left, right)
	}
	p.listItems(&builder.items)
	p.blockLength[0] = builder.items.countBytes()
	reserveBlocks(builder.Allocator, p.blockLength[:])
	scheduler.Flush(kind)
	return p.getDigest()
}

// scheduleSubtree sets result to the pending digest of s. Unlike scheduleHash, it uses every known hash in place, and keeps no other.
func (t *FlatTree) scheduleSubtree(s flatSpan, kind trie.Kind, scheduler *nodehash.Scheduler, result *nodehash.Operand) {
	first, count := &t.Entries[s.start], s.end-s.start
	result.Count = uint64(count)
	if int(first.GroupCount) == count {
		result.Hash = &t.GroupHashes[first.GroupIndex]
		result.Sum = t.sumWeights(s, kind)
		result.Level = 0
		return
	}
	result.Hash = scheduler.TakeScratch()
	if count == 1 {
		key, value := t.GetEntry(s.start)
		result.Sum = trie.GetLeafAggregate(kind, key).Sum
		result.Level = scheduler.AddEntry(result.Hash, key, value)
		return
	}
	var leftDigest, rightDigest nodehash.Operand
	left, right := t.getChildren(s)
	t.scheduleSubtree(left, kind, scheduler, &leftDigest)
	t.scheduleSubtree(right, kind, scheduler, &rightDigest)
	result.Sum = leftDigest.Sum + rightDigest.Sum
	result.Level = scheduler.AddInner(result.Hash, t.Data[first.Offset:], int(t.Entries[right.start].Bit), &leftDigest, &rightDigest)
}

func (p *Path) getDigest() trie.Digest {
	return trie.Digest{Hash: *p.digest.Hash, Aggregate: p.digest.Aggregate}
}

// listItems sets list to the items of the pruned leaf, whose hashes are still pending.
func (p *Path) listItems(list *itemList) {
	list.reset()
	for index := range p.steps {
		if step := &p.steps[index]; step.sibling.start < p.entryIndex {
			list.addSibling(step)
			list.nextBit = uint16(step.bit)
		}
	}
	list.add(listItem{key: p.entry.Key, value: p.entry.Value, isKnown: true})
	for index := len(p.steps) - 1; index >= 0; index-- {
		if step := &p.steps[index]; step.sibling.start > p.entryIndex {
			list.nextBit = uint16(step.bit)
			list.addSibling(step)
		}
	}
}

// Build returns the pruned leaf of p, in which that path is known. The scheduler of ComputeDigest must have taken no job since.
func (p *Path) Build(builder *Builder) node.Reference {
	list := &builder.items
	for index := range p.steps {
		step := &p.steps[index]
		nodehash.CopyHash(&list.items[step.itemIndex].hash, step.digest.Hash)
	}
	f, digest := list.write(builder.Allocator), p.getDigest()
	f.SetDigest(&digest)
	return f.GetReference()
}

// Release drops the references of p to its tree.
func (p *Path) Release() {
	clear(p.steps)
	p.entry = trie.Leaf{}
}

func (l *itemList) addSibling(step *pathStep) {
	if step.itemIndex = len(l.items); step.smallEntry.Key != nil {
		l.add(listItem{key: step.smallEntry.Key, value: step.smallEntry.Value})
	} else {
		l.addPruned(trie.Digest{Aggregate: step.digest.Aggregate})
	}
}
