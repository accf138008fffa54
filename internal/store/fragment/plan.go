package fragment

import (
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A sparse fragment stores only the hashes of the branches whose parent has more than sparseGroupCount items. It suits
// entries of up to maxShortEntryBytes on average, to which their two hashes would add at least half.
const (
	sparseGroupCount   = 8
	maxShortEntryBytes = 128
)

// plan describes a new fragment before it has memory, because its size depends on which hashes it stores. The work is
// in proportion to the changed paths: the items between two changes are one run, which is copied whole.
type plan struct {
	old       *Fragment
	isSparse  bool
	itemCount uint8
	hashMasks [2]uint64
	// decidedMasks has the nodes that are steps, whose bits in hashMasks do not come from the old fragment.
	decidedMasks [2]uint64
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
	bit         uint16
	left, right stepIndex
	// oldHash is the hash of an unchanged subtree. If it is nil, the step computes its hash, and writes its branch.
	oldHash *trie.Hash
	// change is that of a new item.
	change *Change
	digest nodehash.Operand
}

type stepIndex uint8

// noStep stands for a subtree that its deletions leave empty.
const noStep stepIndex = 0xff

func (p *plan) reset(old *Fragment, isSparse bool) {
	p.old = old
	p.isSparse = isSparse
	p.hashMasks = [2]uint64{}
	p.decidedMasks = [2]uint64{}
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
		p.runs[p.runCount] = run{change: change, oldStart: old.start, start: p.itemCount, itemCount: 1}
		p.runCount++
		p.itemCount++
		index := p.addStep(span{itemFlag | Position(p.itemCount-1), p.itemCount - 1, p.itemCount}, nil)
		p.steps[index].change = change
		return index
	}
	bit, oldLeft, oldRight := p.old.findFork(old, changes)
	leftChanges, rightChanges := changes.Split(bit)
	left, right := p.planSpan(oldLeft, leftChanges), p.planSpan(oldRight, rightChanges)
	if left == noStep {
		return right
	}
	if right == noStep {
		return left
	}
	return p.addBranch(bit, left, right)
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
	left, right := p.old.getChildren(old)
	return p.addBranch(p.old.getBit(old), p.planUnchanged(left, shift), p.planUnchanged(right, shift))
}

func (p *plan) addStep(items span, oldHash *trie.Hash) stepIndex {
	added := &p.steps[p.stepCount]
	added.span = items
	added.oldHash = oldHash
	added.change = nil
	p.stepCount++
	return stepIndex(p.stepCount - 1)
}

func (p *plan) addBranch(bit int, leftIndex, rightIndex stepIndex) stepIndex {
	left, right := &p.steps[leftIndex], &p.steps[rightIndex]
	isAboveGroups := right.end-left.start > sparseGroupCount
	p.decideHash(left.position, !p.isSparse, isAboveGroups)
	p.decideHash(right.position, !p.isSparse, isAboveGroups)
	index := p.addStep(span{Position(left.end - 1), left.start, right.end}, nil)
	p.steps[index].bit = uint16(bit)
	p.steps[index].left = leftIndex
	p.steps[index].right = rightIndex
	return index
}

// decideHash records whether the new fragment stores the hash of position.
func (p *plan) decideHash(position Position, isDense, isAboveGroups bool) {
	maskIndex, bit := position/itemFlag&1, uint64(1)<<position.GetIndex()
	p.decidedMasks[maskIndex] |= bit
	if isDense || isAboveGroups && maskIndex == 0 {
		p.hashMasks[maskIndex] |= bit
	}
}

// finish completes hashMasks: a node that is not a step keeps what it had.
func (p *plan) finish(root stepIndex) {
	p.decideHash(p.steps[root].position, false, false)
	for index := 0; index < int(p.runCount) && p.old != nil; index++ {
		if r := &p.runs[index]; r.change == nil {
			p.hashMasks[0] |= getBitRange(p.old.hashMasks[0], r.oldStart, r.itemCount-1) << r.start &^ p.decidedMasks[0]
			p.hashMasks[1] |= getBitRange(p.old.hashMasks[1], r.oldStart, r.itemCount) << r.start &^ p.decidedMasks[1]
		}
	}
}

// getBitRange returns count bits of mask from start on, as the lowest bits.
func getBitRange(mask uint64, start, count uint8) uint64 { return mask >> start & (1<<count - 1) }

func (p *plan) getDataOffset() int {
	return getHashesOffset(int(p.itemCount)) + trie.HashBytes*(bits.OnesCount64(p.hashMasks[0])+bits.OnesCount64(p.hashMasks[1]))
}
