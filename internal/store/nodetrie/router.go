package nodetrie

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A batch ends at the first of these limits. Its fragments and their paths should fit the TLB. Changes that share a fragment
// cost little more than one, so more of them spread the cost of ending a batch. The last bounds the copies of keys and parts.
const (
	maxBatchFragmentCount = groupLength / 2
	maxBatchLength        = 1024
	maxBatchBytes         = 256 << 10
)

// router finds where changes meet a tree, and loads the leaves that they need.
type router struct {
	leafLimit node.SizeLimit
	// version is that of the commit's new stubs.
	version uint32
	descents
	batch fragment.Changes
	// data holds the keys of batch, and the values that were given as parts.
	data []byte
	// fragments has those that are closest to the keys of batch, in order.
	fragments []node.Reference
	// prunedStub is the last stub of batch whose pruned leaf takes its changes, or nil.
	prunedStub *node.Stub
	deferred   deferredChanges
}

// deferredChanges has the changes that need a load, and their leaves, in key order.
//
// Invariant: every later change of such a leaf is deferred too. If its pruned leaf took one, the commit would have to load a stub
// that it has made.
type deferredChanges struct {
	changes  []*Change
	stubs    []*node.Stub
	isListed map[node.Reference]bool
}

func (d *deferredChanges) addChange(change *Change, stub node.Reference) {
	if d.changes = append(d.changes, change); !d.isListed[stub] {
		d.isListed[stub] = true
		d.stubs = append(d.stubs, stub.GetStub())
	}
}

// findLabelBit returns the first bit in which key differs from the label of stub, or fragment.NoBit.
func findLabelBit(stub *node.Stub, key []byte) int {
	label := stub.GetLabel()
	if bit := trie.FindCritBit(label.Key, key); bit >= 0 && bit < label.Bits {
		return bit
	}
	return fragment.NoBit
}

// needsLoad reports whether the first of changes, whose descent is c, has to read a leaf that is not cached. A key outside the label
// needs that only to join the leaf, for which it must be its sibling and find room.
func (r *router) needsLoad(root node.Reference, c *cursor, changes []*Change) bool {
	if c.reference.GetType() != node.StubType {
		return false
	}
	stub, change := c.reference.GetStub(), changes[0]
	bit := findLabelBit(stub, change.Key)
	if bit == fragment.NoBit {
		return !r.canChangePrunedLeaf(stub, changes)
	}
	if stub.Version == r.version && stub.Pruned.Load() != 0 {
		return false
	}
	_, parentBit := findStub(root, change.Key)
	isSibling := !change.IsDeleted && bit > parentBit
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

// loadLeaves loads the leaves of the deferred changes, with one call of source.
func (r *router) loadLeaves(source node.Source) error {
	stubs := r.deferred.stubs
	if err := source.LoadSubtrees(stubs, make([]node.Reference, len(stubs))); err != nil {
		return err
	}
	if index := slices.IndexFunc(stubs, func(stub *node.Stub) bool { return stub.Subtree.Load() == 0 }); index >= 0 {
		return fmt.Errorf("leaf %x is not cached after its load, expected the source to store it in its stub", stubs[index].GetLabel().Key)
	}
	return nil
}

// routeBatch sets r.batch to those of the first count changes that have an effect on root, and appends those that need a load to r.deferred.
// prefetched may be nil.
func (r *router) routeBatch(root node.Reference, changes []*Change, prefetched PrefetchedSource) (count int, err error) {
	r.batch = r.batch[:0]
	r.data = r.data[:0]
	r.fragments = r.fragments[:0]
	r.prunedStub = nil
	for count < len(changes) && (r.hasRoom() || r.continuesPrunedLeaf(changes[count])) {
		if prefetched != nil {
			prefetched.WaitForKey(changes[min(count+groupLength, len(changes))-1].Key)
		}
		cursors := r.descend(root, changes[count:])
		findClosestItems(cursors)
		group := changes[count:][:len(cursors)]
		for index := 0; index < len(group) && (len(r.data) < maxBatchBytes || r.continuesPrunedLeaf(group[index])); index++ {
			if ahead := index + prefetchDistance; ahead < len(group) {
				group[ahead].prefetchValue()
			}
			if current := &cursors[index]; r.deferred.isListed[current.reference] || r.needsLoad(root, current, changes[count:]) {
				r.deferred.addChange(group[index], current.reference)
			} else if err := r.routeChange(group[index], current); err != nil {
				return 0, err
			}
			count++
		}
	}
	return count, nil
}

func (r *router) hasRoom() bool {
	return len(r.fragments) < maxBatchFragmentCount && len(r.batch) < maxBatchLength && len(r.data) < maxBatchBytes
}

// routeChange appends change, whose descent is c, to r.batch if it has an effect.
func (r *router) routeChange(change *Change, c *cursor) error {
	// The copy of the key has spare capacity, with which nodehash encodes a prefix faster.
	start := len(r.data)
	r.data = append(r.data, change.Key...)
	key, value := r.data[start:], change.Value
	if change.Parts != nil && !change.IsDeleted {
		r.data = trie.AppendValue(r.data, change.Parts...)
		value = r.data[start+len(key):]
	}
	bit, byteGrowth := 0, len(key)+len(value)
	if change.IsDeleted {
		byteGrowth = 0
	}
	if c.reference.GetType() == node.StubType {
		if bit = findLabelBit(c.reference.GetStub(), key); bit == fragment.NoBit {
			r.prunedStub = c.reference.GetStub()
			c.reference = r.prunedStub.Pruned.Load()
			c.itemIndex, _ = fragment.Get(c.reference).FindEntry(key)
		}
	}
	if c.reference.GetType() == node.FragmentType {
		oldKey, oldValue := fragment.Get(c.reference).GetEntry(c.itemIndex)
		if bit = trie.FindCritBit(oldKey, change.Key); bit < 0 && len(oldKey) == len(key) {
			bit = fragment.NoBit
			byteGrowth -= len(oldKey) + len(oldValue)
		}
		if bit == fragment.NoBit && !change.IsDeleted && bytes.Equal(oldValue, value) {
			return nil
		}
		if bit < 0 && !change.IsDeleted {
			return newPrefixError(oldKey, key)
		}
	}
	if change.IsDeleted && bit != fragment.NoBit {
		return nil
	}
	r.batch.Add(key, value, bit, byteGrowth, change.IsDeleted)
	if c.reference.GetType() == node.FragmentType && (len(r.fragments) == 0 || r.fragments[len(r.fragments)-1] != c.reference) {
		r.fragments = append(r.fragments, c.reference)
	}
	return nil
}
