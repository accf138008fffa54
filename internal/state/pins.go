package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/schema"
	"github.com/proofjoin/proofjoin/internal/storage"
	"github.com/proofjoin/proofjoin/internal/trie"
)

// pin holds the changes of one pin path in a block.
type pin struct {
	*schema.Pin
	// reverseTree is the tree of reverse keys before the block.
	reverseTree storage.Tree
	// referrers is keyed by the primary key of the target.
	referrers map[string]*referrers
	// changed lists the elements of referrers whose pins may change, in a deterministic order.
	changed []*referrers
}

// referrers describes the documents that refer to one target along one path. The Limit referrers with
// the greatest reverse keys pin the target.
type referrers struct {
	targetKey []byte
	// stored holds the greatest reverse keys before the block, in descending order. It is the result
	// of a scan for scanLimit keys, so it has them all if it has fewer.
	stored    [][]byte
	scanLimit int
	// added and removed hold the block's changes to the reverse keys.
	added   []addedReferrer
	removed [][]byte
	// hasTargetChanged means that the parts that a pin copies have changed.
	hasTargetChanged bool
	isListed         bool
}

type addedReferrer struct {
	reverseKey []byte
	document   *document
}

func newPin(definition *schema.Pin, snapshot *storage.Snapshot) *pin {
	return &pin{Pin: definition, reverseTree: snapshot.Tree(definition.ReverseTree), referrers: map[string]*referrers{}}
}

// getPathCount returns the number of pin paths that start with this one, itself included.
func (p *pin) getPathCount() (count int) {
	for _, other := range p.Collection.Pins {
		for other != nil && other != p.Pin {
			other = other.Parent
		}
		if other != nil {
			count++
		}
	}
	return count
}

// getParts returns the parts of this path in v: the target's body and its embedded values.
func (p *pin) getParts(v *version) []trie.Part {
	return v.parts[p.Part : p.Part+1+len(p.Target.Embedded)]
}

// getReferrers returns the one referrers of this block for targetKey, which it retains.
func (e *execution) getReferrers(p *pin, targetKey []byte) *referrers {
	r := p.referrers[string(targetKey)]
	if r == nil {
		r = &referrers{targetKey: targetKey}
		p.referrers[string(targetKey)] = r
	}
	return r
}

// getChangedReferrers is getReferrers for a caller that changes the result.
func (e *execution) getChangedReferrers(p *pin, targetKey []byte) *referrers {
	r := e.getReferrers(p, targetKey)
	if !r.isListed {
		r.isListed, p.changed = true, append(p.changed, r)
	}
	return r
}

// loadStoredKeys returns the greatest limit reverse keys before the block, in descending order.
func (e *execution) loadStoredKeys(p *pin, r *referrers, limit int) [][]byte {
	if limit > r.scanLimit && len(r.stored) == r.scanLimit {
		r.stored, r.scanLimit = r.stored[:0], limit
		e.scratch = trie.AppendPrefixEnd(e.scratch[:0], r.targetKey)
		e.recordError(p.reverseTree.Scan(trie.Range{Start: r.targetKey, End: e.scratch}, true, func(key []byte, _ trie.Value) bool {
			r.stored = append(r.stored, key)
			return len(r.stored) < limit
		}))
	}
	return r.stored[:min(limit, len(r.stored))]
}

// loadPinningKeys returns the reverse keys of the documents that pinned the target before the block.
func (e *execution) loadPinningKeys(p *pin, r *referrers) [][]byte {
	return e.loadStoredKeys(p, r, p.Limit)
}

// loadReferrer returns the document of a stored reverse key.
func (e *execution) loadReferrer(p *pin, reverseKey []byte) *document {
	e.scratch = p.AppendReferrerKey(e.scratch[:0], reverseKey)
	d := e.loadDocument(e.getCollection(p.Collection), e.scratch)
	if d.stored.body == nil {
		e.recordError(fmt.Errorf("tree %q has key %x, but its document is absent", p.ReverseTree, reverseKey))
	}
	return d
}

// getTargetKey returns the primary key that v, a version of d, refers to along path, or nil if it is
// not a referrer. For a path with a parent, the parent's parts in v must be final.
func (e *execution) getTargetKey(path *schema.Pin, d *document, v *version) []byte {
	if path.Parent == nil {
		return e.getReference(d, v, path.Field)
	}
	parentBody := v.parts[path.Parent.Part].Data
	if len(parentBody) == 0 || string(parentBody) == schema.AbsentPin {
		return nil
	}
	return e.encodeComponent(path.Field, path.Parent.Target.ReadValue(path.Field, e.getTargetKey(path.Parent, d, v), parentBody))
}

// updatePins brings all pins up to date. A pin copies only bodies and embedded values, which are
// final, so the only order among paths is that a parent precedes its children.
func (e *execution) updatePins() {
	for _, c := range e.collections {
		for _, p := range c.pins {
			for _, d := range c.dirty {
				if d.hasBodyChanged() || p.Parent != nil && d.havePartsChanged(c.corePartCount, p.Parent.Part+1) {
					e.moveReferrer(p, d)
				}
			}
			target := e.getCollection(p.Target)
			for _, d := range target.dirty {
				if d.hasBodyChanged() || d.current.body != nil && d.havePartsChanged(1, target.corePartCount) {
					e.getChangedReferrers(p, d.key).hasTargetChanged = true
				}
			}
			for _, r := range p.changed {
				e.updateReferrers(p, r)
			}
		}
	}
}

// moveReferrer records the change of the reverse key of d. If there is one, d starts as not pinning.
func (e *execution) moveReferrer(p *pin, d *document) {
	storedTarget, storedKey := e.getReverseKey(p, d, &d.stored)
	currentTarget, currentKey := e.getReverseKey(p, d, &d.current)
	if bytes.Equal(storedKey, currentKey) {
		return
	}
	clear(p.getParts(&d.current))
	if storedKey != nil {
		r := e.getChangedReferrers(p, storedTarget)
		r.removed = append(r.removed, storedKey)
		if p.ReverseIndex == nil {
			e.batch.Tree(p.ReverseTree, trie.Plain).Delete(storedKey)
		}
	}
	if currentKey != nil {
		r := e.getChangedReferrers(p, currentTarget)
		r.added = append(r.added, addedReferrer{currentKey, d})
		if p.ReverseIndex == nil {
			e.batch.Tree(p.ReverseTree, trie.Plain).Put(currentKey, nil)
		}
	}
}

// getReverseKey returns the target and the reverse key of v, a version of d, or nil for both.
func (e *execution) getReverseKey(p *pin, d *document, v *version) (targetKey, reverseKey []byte) {
	if targetKey = e.getTargetKey(p.Pin, d, v); targetKey == nil {
		return nil, nil
	}
	values := e.getValues(d, v)
	return targetKey, e.keepScratch(p.AppendReverseKey(e.scratch[:0], targetKey, values))
}

// updateReferrers merges the stored and the added referrers of one target in descending order, and
// rewrites those that cross the limit. If the target changed, it rewrites all that are within it.
// It reads at most Limit keys more than the block removed, however many referrers there are.
func (e *execution) updateReferrers(p *pin, r *referrers) {
	slices.SortFunc(r.added, func(a, b addedReferrer) int { return bytes.Compare(b.reverseKey, a.reverseKey) })
	slices.SortFunc(r.removed, bytes.Compare)
	added, pinningCount := r.added, 0
	// pinAddedAbove pins the added referrers that precede key, while the limit allows.
	pinAddedAbove := func(key []byte) {
		for len(added) > 0 && pinningCount < p.Limit && bytes.Compare(added[0].reverseKey, key) > 0 {
			e.copyTarget(p, r, added[0].document)
			added, pinningCount = added[1:], pinningCount+1
		}
	}
	for storedRank, key := range e.loadStoredKeys(p, r, p.Limit+len(r.removed)) {
		if _, isRemoved := slices.BinarySearchFunc(r.removed, key, bytes.Compare); isRemoved {
			continue
		}
		pinAddedAbove(key)
		wasPinning := storedRank < p.Limit
		if pinningCount < p.Limit {
			pinningCount++
			if !wasPinning || r.hasTargetChanged {
				e.copyTarget(p, r, e.loadReferrer(p, key))
			}
		} else if wasPinning {
			d := e.loadReferrer(p, key)
			e.loadParts(d)
			clear(p.getParts(&d.current))
		}
	}
	pinAddedAbove(nil)
}

// copyTarget makes d pin the target of r.
func (e *execution) copyTarget(p *pin, r *referrers, d *document) {
	e.loadParts(d)
	parts := p.getParts(&d.current)
	clear(parts)
	switch target := e.loadDocument(e.getCollection(p.Target), r.targetKey); {
	case target.current.body == nil:
		parts[0].Data = []byte(schema.AbsentPin)
	case target.isDirty:
		copy(parts, target.current.parts)
	default:
		for index, value := 0, target.primaryValue; index < len(parts) && len(value) > 0; index++ {
			parts[index], value = value.Cut()
		}
	}
}
