package nodetrie

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A batch ends at either limit. The second bounds the copies of the values that are given as parts.
const (
	maxBatchLength     = 64
	maxBatchValueBytes = 256 << 10
)

// router finds where changes meet a tree, and loads the leaves that they need.
type router struct {
	leafLimit node.SizeLimit
	cursors   [maxBatchLength]cursor
	batch     [maxBatchLength]fragment.Change
	values    []byte
}

// cursor is the descent of one key. It ends at a fragment, or at the stub of a leaf that is not cached.
type cursor struct {
	reference node.Reference
	key       []byte
	// parentBit is the crit bit of the last inner node, or -1.
	parentBit int
}

// descend sets a cursor for each of the first changes, and returns those cursors.
func (r *router) descend(root node.Reference, changes []*Change) []cursor {
	cursors := r.cursors[:min(len(changes), maxBatchLength)]
	for index := range cursors {
		current := &cursors[index]
		*current = cursor{root, changes[index].Key, -1}
		for root != 0 && current.advance() {
		}
	}
	return cursors
}

// advance moves c down one level, or reports that it has ended.
func (c *cursor) advance() bool {
	switch c.reference.GetType() {
	case node.InnerType:
		inner := c.reference.GetInner()
		c.parentBit = int(inner.Bit)
		// Past the end of the key, either child leads to a closest entry.
		c.reference = inner.Children[trie.GetBit(c.key, min(c.parentBit, 8*len(c.key)-1))].Load()
		return true
	case node.StubType:
		if subtree := c.reference.GetStub().Subtree.Load(); subtree != 0 {
			c.reference = subtree
			return true
		}
	}
	return false
}

// findLabelBit returns the first bit in which key differs from the label of stub, or fragment.NoBit.
func findLabelBit(stub *node.Stub, key []byte) int {
	label := stub.GetLabel()
	if bit := trie.FindCritBit(label.Key, key); bit >= 0 && bit < label.Bits {
		return bit
	}
	return fragment.NoBit
}

// needsLoad reports whether change, whose descent is c, has to read a leaf that is not cached. A key outside the label
// needs that only to join the leaf, for which it must be its sibling and find room.
func (r *router) needsLoad(c *cursor, change *Change) bool {
	if c.reference.GetType() != node.StubType {
		return false
	}
	stub := c.reference.GetStub()
	bit := findLabelBit(stub, change.Key)
	if bit == fragment.NoBit {
		return true
	}
	isSibling := !change.IsDeleted && bit > c.parentBit
	return isSibling && r.leafLimit.IsWithin(int(stub.GetCount())+1, int(stub.ByteCount)+change.countBytes())
}

// countBytes returns the length of the key and the value, without the lengths and hashes of Parts.
func (c *Change) countBytes() int {
	if c.Parts == nil {
		return len(c.Key) + len(c.Value)
	}
	byteCount := len(c.Key)
	for _, part := range c.Parts {
		byteCount += len(part.Data)
	}
	return byteCount
}

// loadLeaves loads all leaves that changes need, with one call of source.
func (r *router) loadLeaves(root node.Reference, changes []*Change, source node.Source) error {
	var stubs []*node.Stub
	isListed := map[*node.Stub]bool{}
	for group := range slices.Chunk(changes, maxBatchLength) {
		cursors := r.descend(root, group)
		for index := range cursors {
			if current := &cursors[index]; r.needsLoad(current, group[index]) && !isListed[current.reference.GetStub()] {
				isListed[current.reference.GetStub()] = true
				stubs = append(stubs, current.reference.GetStub())
			}
		}
	}
	if err := source.LoadSubtrees(stubs, make([]node.Reference, len(stubs))); err != nil {
		return err
	}
	if index := slices.IndexFunc(stubs, func(stub *node.Stub) bool { return stub.Subtree.Load() == 0 }); index >= 0 {
		return fmt.Errorf("leaf %x is not cached after its load, expected the source to store it in its stub", stubs[index].GetLabel().Key)
	}
	return nil
}

// routeBatch returns those of the first count changes that have an effect on root. The result is valid until the next call.
// Only when it meets a leaf that is not cached does it search the later changes for others, so a cached tree takes one descent.
func (r *router) routeBatch(root node.Reference, changes []*Change, source node.Source) (batch fragment.Changes, count int, err error) {
	cursors := r.descend(root, changes)
	for index := range cursors {
		if r.needsLoad(&cursors[index], changes[index]) {
			if err := r.loadLeaves(root, changes, source); err != nil {
				return nil, 0, err
			}
			cursors = r.descend(root, changes)
			break
		}
	}
	batch = r.batch[:0]
	r.values = r.values[:0]
	for ; count < len(cursors) && len(r.values) < maxBatchValueBytes; count++ {
		routed := &r.batch[len(batch)]
		hasEffect, err := r.routeChange(routed, changes[count], cursors[count].reference)
		if err != nil {
			return nil, 0, err
		}
		if hasEffect {
			batch = batch[:len(batch)+1]
		}
	}
	return batch, count, nil
}

// routeChange sets routed from change, whose descent has ended at closest. That is 0 for an empty tree.
func (r *router) routeChange(routed *fragment.Change, change *Change, closest node.Reference) (hasEffect bool, err error) {
	*routed = fragment.Change{Key: change.Key, IsDeleted: change.IsDeleted}
	if !change.IsDeleted {
		routed.Value = r.getValue(change)
		routed.ByteGrowth = int32(len(routed.Key) + len(routed.Value))
	}
	switch closest.GetType() {
	case node.StubType:
		routed.Bit = int32(findLabelBit(closest.GetStub(), change.Key))
	case node.FragmentType:
		f := fragment.Get(closest)
		key, value := f.GetEntry(f.FindItem(change.Key))
		routed.Bit = int32(trie.FindCritBit(key, change.Key))
		if routed.Bit < 0 && len(key) == len(change.Key) {
			routed.Bit = fragment.NoBit
			routed.ByteGrowth -= int32(len(key) + len(value))
			return change.IsDeleted || !bytes.Equal(value, routed.Value), nil
		}
		if routed.Bit < 0 && !change.IsDeleted {
			return false, newPrefixError(key, change.Key)
		}
	}
	return !change.IsDeleted, nil
}

func (r *router) getValue(change *Change) trie.Value {
	if change.Parts == nil {
		return change.Value
	}
	start := len(r.values)
	r.values = trie.AppendValue(r.values, change.Parts...)
	return r.values[start:]
}
