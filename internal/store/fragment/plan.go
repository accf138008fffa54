package fragment

import (
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A sparse fragment stores only the hashes of the branches whose parent has more than sparseGroupCount items. It suits
// entries of up to maxShortEntryBytes on average, which would otherwise be no larger than their two hashes.
const (
	sparseGroupCount   = 8
	maxShortEntryBytes = 96
)

// plan describes a new fragment before it has memory, because its size depends on which hashes it stores. The work is
// in proportion to the changed paths: the items between two changes are one run, which is copied whole.
type plan struct {
	old       *Fragment
	isSparse  bool
	itemCount uint8
	hashMasks [2]uint64
	// runs is in key order, and steps has children before their parents.
	runs                [MaxItemCount]run
	steps               [2 * MaxItemCount]step
	runCount, stepCount uint8
}

// run is consecutive items of the old fragment with the branches between them, or the one item of a change.
type run struct {
	change                     *Change
	oldStart, start, itemCount uint8
}

// step is a node of the new fragment that is on a changed path, or is a child of such a node, or whose hash is needed and not stored.
type step struct {
	span
	isStored bool
	bit      uint16
	children [2]stepIndex
	// oldHash is the hash of an unchanged subtree. If it is nil, the step computes its hash, and writes its branch.
	oldHash *trie.Hash
	digest  nodehash.Operand
}

type stepIndex uint8

// noStep stands for a subtree that its deletions leave empty.
const noStep stepIndex = 0xff

func (p *plan) reset(old *Fragment, isSparse bool) {
	p.old = old
	p.isSparse = isSparse
	p.hashMasks = [2]uint64{}
	p.itemCount, p.runCount, p.stepCount = 0, 0, 0
}

// planSpan appends the items of old after changes, and returns the step above them.
func (p *plan) planSpan(old span, changes Changes) stepIndex {
	if len(changes) == 0 {
		shift := p.itemCount - old.start
		p.addOldRun(old)
		return p.planUnchanged(old, shift)
	}
	if change := &changes[0]; len(changes) == 1 && (old.countItems() == 0 || old.countItems() == 1 && change.Bit == NoBit) {
		if change.IsDeleted {
			return noStep
		}
		p.runs[p.runCount] = run{change: change, start: p.itemCount, itemCount: 1}
		p.runCount++
		p.itemCount++
		return p.addStep(span{itemFlag | Position(p.itemCount-1), p.itemCount - 1, p.itemCount}, nil)
	}
	var top fork
	p.old.findFork(&top, old, changes)
	left, right := p.planSpan(top.spans[0], top.changes[0]), p.planSpan(top.spans[1], top.changes[1])
	if left == noStep {
		return right
	}
	if right == noStep {
		return left
	}
	return p.addBranch(top.bit, left, right)
}

func (p *plan) addOldRun(old span) {
	itemCount := old.end - old.start
	if last := &p.runs[max(p.runCount, 1)-1]; p.runCount > 0 && last.change == nil && last.oldStart+last.itemCount == old.start {
		last.itemCount += itemCount
	} else {
		p.runs[p.runCount] = run{oldStart: old.start, start: p.itemCount, itemCount: itemCount}
		p.runCount++
	}
	p.itemCount += itemCount
}

// planUnchanged returns the step of the subtree old, whose indexes grow by shift modulo 256.
func (p *plan) planUnchanged(old span, shift uint8) stepIndex {
	if hash := p.old.FindHash(old.position); hash != nil || old.position.IsItem() {
		return p.addStep(span{old.position&^smallFlag + Position(shift), old.start + shift, old.end + shift}, hash)
	}
	children := p.old.getChildren(old)
	return p.addBranch(p.old.getBit(old), p.planUnchanged(children[0], shift), p.planUnchanged(children[1], shift))
}

func (p *plan) addStep(items span, oldHash *trie.Hash) stepIndex {
	added := &p.steps[p.stepCount]
	added.span = items
	added.oldHash = oldHash
	p.stepCount++
	return stepIndex(p.stepCount - 1)
}

func (p *plan) addBranch(bit int, leftIndex, rightIndex stepIndex) stepIndex {
	left, right := &p.steps[leftIndex], &p.steps[rightIndex]
	isAboveGroups := right.end-left.start > sparseGroupCount
	left.isStored = !p.isSparse || isAboveGroups && !left.position.IsItem()
	right.isStored = !p.isSparse || isAboveGroups && !right.position.IsItem()
	index := p.addStep(span{Position(left.end - 1), left.start, right.end}, nil)
	p.steps[index].bit = uint16(bit)
	p.steps[index].children = [2]stepIndex{leftIndex, rightIndex}
	return index
}

// finish sets hashMasks: each step has decided for itself, and any other node keeps what it had.
func (p *plan) finish(root stepIndex) {
	p.steps[root].isStored = false
	for _, r := range p.runs[:p.runCount] {
		if r.change == nil {
			p.hashMasks[0] |= getBitRange(p.old.hashMasks[0], r.oldStart, r.itemCount-1) << r.start
			p.hashMasks[1] |= getBitRange(p.old.hashMasks[1], r.oldStart, r.itemCount) << r.start
		}
	}
	for index := range p.steps[:p.stepCount] {
		s := &p.steps[index]
		mask, bit := &p.hashMasks[s.position/itemFlag&1], uint64(1)<<s.position.GetIndex()
		if *mask &^= bit; s.isStored {
			*mask |= bit
		}
	}
}

// getBitRange returns count bits of mask from start on, as the lowest bits.
func getBitRange(mask uint64, start, count uint8) uint64 { return mask >> start & (1<<count - 1) }

func (p *plan) getDataOffset() int {
	return getHashesOffset(int(p.itemCount)) + trie.HashBytes*(bits.OnesCount64(p.hashMasks[0])+bits.OnesCount64(p.hashMasks[1]))
}
