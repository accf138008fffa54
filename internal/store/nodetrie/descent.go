package nodetrie

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// groupLength is the number of descents in lockstep. Each touches about 35 pages, which should stay in the TLB until their batch
// is hashed. See journal/commit-overlap.md.
const groupLength = 32

// cursor is the descent of one key. It ends at a fragment, at the stub of a leaf that is not cached, or at 0 in an empty tree.
type cursor struct {
	reference node.Reference
	key       []byte
	// itemIndex is that of the closest item of the fragment.
	itemIndex int
}

// descents runs the descents of a group of keys in lockstep, so that their cache misses overlap.
type descents struct {
	cursors [groupLength]cursor
	// active has the indexes of the cursors that have not ended.
	active [groupLength]uint8
	lines  [groupLength]slab.Address
}

// descend runs a cursor for each of the first changes, and returns those cursors. It prefetches the siblings of their
// paths too, whose digests the new nodes need.
func (d *descents) descend(root node.Reference, changes []*Change) []cursor {
	changes = changes[:min(len(changes), groupLength)]
	for index, change := range changes {
		d.lines[index] = slab.GetAddress(change)
	}
	slab.PrefetchLines(d.lines[:len(changes)])
	for index, change := range changes {
		d.cursors[index].key = change.Key
		d.active[index] = uint8(index)
		d.lines[index] = slab.GetAddress(&change.Key[0])
	}
	slab.PrefetchLines(d.lines[:len(changes)])
	start := findCommonAncestor(root, changes[0].Key, changes[len(changes)-1].Key)
	for index, change := range changes {
		d.cursors[index].reference = start
		if len(change.Parts) > 0 {
			slab.PrefetchRange(slab.GetAddress(&change.Parts[0]), len(change.Parts)*int(unsafe.Sizeof(trie.Part{})))
		}
	}
	for count := len(changes); start != 0 && count > 0; {
		count = d.advanceCursors(count)
	}
	return d.cursors[:len(changes)]
}

// findCommonAncestor returns the node of the index at which the descents of the keys from first to last may part.
func findCommonAncestor(root node.Reference, first, last []byte) node.Reference {
	for sharedBits := countSharedBits(first, last); root != 0 && root.GetType() == node.InnerType && int(root.GetInner().Bit) < sharedBits; {
		root = root.GetInner().Children[trie.GetBit(first, int(root.GetInner().Bit))].Load()
	}
	return root
}

// advanceCursors moves the first count active cursors down one level, and returns the number that stay active. It has no
// branch on a key or a type: a stub's Subtree lies where an inner node has its first child.
func (d *descents) advanceCursors(count int) (activeCount int) {
	// A core tracks about 16 misses, so a longer burst of prefetches would wait instead of overlapping the next steps.
	const burstLength = 4
	for start := 0; start < count; start += burstLength {
		var lines [2 * burstLength]slab.Address
		burst := d.active[start:min(start+burstLength, count)]
		for position, index := range burst {
			current := &d.cursors[index%groupLength]
			reference := current.reference
			inner, isStub := reference.GetInner(), uint(reference.GetType()/node.StubType)
			// Past the end of the key, either child leads to a closest entry.
			bit := min(uint(inner.Bit), 8*uint(len(current.key))-1)
			side := uint(current.key[bit>>3]) >> (^bit & 7) & 1 &^ isStub
			next, sibling := inner.Children[side].Load(), inner.Children[side^1].Load()
			if isStub != 0 {
				sibling = reference + node.Reference(node.InnerBytes) // The rest of the stub.
			}
			lines[2*position%len(lines)] = slab.Address(next)
			lines[(2*position+1)%len(lines)] = slab.Address(sibling)
			d.active[uint(activeCount)%groupLength] = index
			if next != 0 {
				current.reference = next
				activeCount += int(^next & node.Reference(node.FragmentType))
			}
		}
		slab.PrefetchLines(lines[:2*len(burst)])
	}
	return activeCount
}

// usualPrunedLeafBytes is about the size of one path. Waiting for the header, which has the exact size, would cost more than spare lines.
const usualPrunedLeafBytes = 512

// findClosestItems continues each of cursors inside its fragment, and starts to load the pruned leaves of the others.
func findClosestItems(cursors []cursor) {
	const distance = 4
	for index := range cursors {
		if reference := cursors[index].reference; reference.GetType() == node.StubType {
			if pruned := reference.GetStub().Pruned.Load(); pruned != 0 {
				slab.PrefetchRange(slab.Address(pruned), usualPrunedLeafBytes)
			}
		}
	}
	for index := -distance; index < len(cursors); index++ {
		if ahead := index + distance; ahead < len(cursors) && cursors[ahead].reference.GetType() == node.FragmentType {
			fragment.Get(cursors[ahead].reference).PrefetchDirectory()
		}
		if index < 0 {
			continue
		}
		if current := &cursors[index]; current.reference.GetType() == node.FragmentType {
			f := fragment.Get(current.reference)
			current.itemIndex = f.FindItem(current.key)
			f.PrefetchEntry(current.itemIndex)
		}
	}
}

// maxPrefetchBytes is enough to start the CPU's own prefetcher on a longer value.
const maxPrefetchBytes = 1024

func (c *Change) prefetchValue() {
	if len(c.Value) > 0 {
		slab.PrefetchRange(slab.GetAddress(&c.Value[0]), min(len(c.Value), maxPrefetchBytes))
	}
	for index := range c.Parts {
		if part := &c.Parts[index]; len(part.Data) > trie.MaxInlinePartBytes {
			slab.PrefetchRange(slab.GetAddress(part.Hash), trie.HashBytes)
			slab.PrefetchRange(slab.GetAddress(&part.Data[0]), min(len(part.Data), maxPrefetchBytes))
		}
	}
}
