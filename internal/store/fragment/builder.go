package fragment

import (
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxPendingJobCount keeps the blocks that wait for their hashes within the CPU cache.
const maxPendingJobCount = 4096

// Builder builds cached leaves, from sorted entries with prefix-free keys or from a fragment and its changes. It is not
// safe for concurrent use.
type Builder struct {
	Allocator node.Allocator
	Kind      trie.Kind
	Limit     node.SizeLimit
	// AllowsSparse makes fragments of short entries sparse. That halves them, and costs a proof a few hashes for each path.
	AllowsSparse bool
	// Scheduler has the pending hashes of each nodehash.Subtree that a method has returned.
	Scheduler nodehash.Scheduler

	insertions Changes
	// old is the fragment that ApplyChanges replaces, and keepsOld says that the result refers to it.
	old      *Fragment
	keepsOld bool
	plan     plan
	items    itemList
}

// BuildSubtree returns inner nodes above fragments with a copy of entries, which is not empty.
func (b *Builder) BuildSubtree(entries []trie.Leaf) node.Reference {
	subtree := b.InsertEntries(entries)
	b.Scheduler.Flush(b.Kind)
	return subtree.Reference
}

// InsertEntries is BuildSubtree without the final flush of b.Scheduler.
func (b *Builder) InsertEntries(entries []trie.Leaf) nodehash.Subtree {
	for index := range entries {
		entry := &entries[index]
		b.insertions.Add(entry.Key, entry.Value, 0, len(entry.Key)+len(entry.Value), false)
	}
	subtree, _ := b.ApplyChanges(nil, b.insertions)
	clear(b.insertions)
	b.insertions = b.insertions[:0]
	return subtree
}

// ApplyChanges returns inner nodes above fragments with the entries of old after changes, and schedules only the hashes
// that old lacks. old is nil for a new subtree. keepsOld reports whether old is a part of the result, as it is when all
// changes are insertions beside it that do not fit.
func (b *Builder) ApplyChanges(old *Fragment, changes Changes) (result nodehash.Subtree, keepsOld bool) {
	var whole span
	if old != nil {
		whole = old.getRootSpan()
	}
	b.old = old
	b.keepsOld = false
	result = b.buildSpan(whole, changes)
	b.old = nil
	return result, b.keepsOld
}

func (b *Builder) buildSpan(old span, changes Changes) nodehash.Subtree {
	if len(changes) == 0 && old.countItems() == b.old.CountItems() {
		b.keepsOld = true
		return nodehash.Subtree{Reference: b.old.GetReference()}
	}
	itemCount, dataBytes := changes.SumGrowth()
	itemCount += old.countItems()
	dataBytes += b.old.countBytes(old)
	if itemCount == 0 {
		return nodehash.Subtree{}
	}
	if b.Limit.IsWithin(itemCount, dataBytes) {
		return b.buildFragment(old, changes, itemCount, dataBytes)
	}
	bit, oldLeft, oldRight := b.old.findFork(old, changes)
	leftChanges, rightChanges := changes.Split(bit)
	left, right := b.buildSpan(oldLeft, leftChanges), b.buildSpan(oldRight, rightChanges)
	if left.Reference == 0 {
		return right
	}
	if right.Reference == 0 {
		return left
	}
	return b.Scheduler.InitializeInner((*node.Inner)(b.Allocator.Allocate(node.InnerBytes)), GetFirstKey(right.Reference), bit, 0, left, right)
}

func (b *Builder) buildFragment(old span, changes Changes, itemCount, dataBytes int) nodehash.Subtree {
	if b.Scheduler.CountJobs() > maxPendingJobCount {
		b.Scheduler.Flush(b.Kind)
	}
	p := &b.plan
	p.reset(b.old, b.AllowsSparse && hasShortEntries(itemCount, dataBytes))
	p.finish(p.planSpan(old, changes))
	byteCount := p.getDataOffset() + dataBytes
	f := (*Fragment)(b.Allocator.Allocate(byteCount))
	p.writeItems(f, byteCount)
	return nodehash.Subtree{Reference: f.GetReference(), Level: p.writeNodes(f, b.Kind, &b.Scheduler)}
}

// GetFirstKey returns the least key of the cached leaf subtree. It aliases a fragment.
func GetFirstKey(subtree node.Reference) []byte {
	for subtree.GetType() == node.InnerType {
		subtree = subtree.GetInner().Children[0].Load()
	}
	key, _ := Get(subtree).GetEntry(0)
	return key
}
