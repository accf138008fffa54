package fragment

import (
	"math/bits"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func (f *Fragment) getBlock() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(f)), f.byteCount) }

// getHashOffset returns the offset of the first stored hash of hashMasks[maskIndex] from index on.
func (f *Fragment) getHashOffset(maskIndex int, index uint8) int {
	rank := bits.OnesCount64(f.hashMasks[maskIndex]&(1<<index-1)) + maskIndex*bits.OnesCount64(f.hashMasks[0])
	return getHashesOffset(f.CountItems()) + trie.HashBytes*rank
}

// writeItems fills the block f with the runs. The branches and hashes of the steps are undefined until writeNodes.
func (p *plan) writeItems(f *Fragment, byteCount int) {
	*f = Fragment{hashMasks: p.hashMasks, byteCount: uint32(byteCount), itemCount: p.itemCount, root: p.steps[p.stepCount-1].position}
	block, offset := f.getBlock(), p.getDataOffset()
	for _, r := range p.runs[:p.runCount] {
		if r.change != nil {
			*f.getSlot(int(r.start)) = slot{offset: uint16(offset), keyBytes: uint16(len(r.change.Key))}
			offset += copy(block[offset:], r.change.Key)
			offset += copy(block[offset:], r.change.Value)
			continue
		}
		oldOffset := p.old.getOffset(r.oldStart)
		f.copySlots(p.old, r, uint16(offset-oldOffset))
		f.copyBranches(p.old, r)
		f.copyHashes(p.old, 0, r, r.itemCount-1)
		f.copyHashes(p.old, 1, r, r.itemCount)
		offset += copy(block[offset:], p.old.getBlock()[oldOffset:p.old.getOffset(r.oldStart+r.itemCount)])
	}
}

// copySlots copies the slots of r, whose offsets grow by shift modulo 2^16.
func (f *Fragment) copySlots(old *Fragment, r run, shift uint16) {
	slots := unsafe.Slice(f.getSlot(int(r.start)), r.itemCount)
	for index, oldSlot := range unsafe.Slice(old.getSlot(int(r.oldStart)), len(slots)) {
		slots[index] = slot{oldSlot.offset + shift, oldSlot.keyBytes}
	}
}

// copyBranches copies the branches of r. One with a child outside r gets a wrong index, but is also a step.
func (f *Fragment) copyBranches(old *Fragment, r run) {
	branches, shift := unsafe.Slice(f.GetBranch(int(r.start)), r.itemCount-1), Position(r.start-r.oldStart)
	for index, branch := range unsafe.Slice(old.GetBranch(int(r.oldStart)), len(branches)) {
		branches[index] = Branch{branch.Bit, [2]Position{branch.Children[0] + shift, branch.Children[1] + shift}}
	}
}

// copyHashes copies the hashes of the first count branches, or items, of r that both fragments store.
func (f *Fragment) copyHashes(old *Fragment, maskIndex int, r run, count uint8) {
	oldMask, mask := getBitRange(old.hashMasks[maskIndex], r.oldStart, count), getBitRange(f.hashMasks[maskIndex], r.start, count)
	source, target := old.getBlock()[old.getHashOffset(maskIndex, r.oldStart):], f.getBlock()[f.getHashOffset(maskIndex, r.start):]
	for oldMask&mask != 0 {
		// The masks agree below their first difference, which is in one of them alone.
		difference := (oldMask ^ mask) & -(oldMask ^ mask)
		copy(target, source[:trie.HashBytes*bits.OnesCount64(mask&(difference-1))])
		done := difference | (difference - 1)
		source = source[trie.HashBytes*bits.OnesCount64(oldMask&done):]
		target = target[trie.HashBytes*bits.OnesCount64(mask&done):]
		oldMask &^= done
		mask &^= done
	}
}

// writeNodes writes the branches of the steps, schedules their hashes, and returns the level of the root's.
func (p *plan) writeNodes(f *Fragment, kind trie.Kind, scheduler *nodehash.Scheduler) nodehash.Level {
	for index := range p.steps[:p.stepCount] {
		s := &p.steps[index]
		output := f.FindHash(s.position)
		s.digest = nodehash.Operand{Hash: s.oldHash, Aggregate: trie.Aggregate{Count: uint64(s.countItems())}}
		if kind == trie.Summed {
			s.digest.Aggregate = f.ComputeAggregate(kind, int(s.start), int(s.end))
		}
		if s.oldHash != nil {
			if output != nil {
				nodehash.CopyHash(output, s.oldHash)
			}
			continue
		}
		if output == nil {
			output = scheduler.TakeScratch()
		}
		s.digest.Hash = output
		key, value := f.GetEntry(int(s.start))
		if s.position.IsItem() {
			s.digest.Level = scheduler.AddEntry(output, key, value)
			continue
		}
		left, right, bit := &p.steps[s.children[0]], &p.steps[s.children[1]], int(s.bit)
		*f.GetBranch(s.position.GetIndex()) = Branch{s.bit, [2]Position{f.markSmallItem(left.span, bit), f.markSmallItem(right.span, bit)}}
		s.digest.Level = scheduler.AddInner(output, key, bit, &left.digest, &right.digest)
	}
	root := &p.steps[p.stepCount-1].digest
	f.Sum = root.Sum
	f.SetCount(root.Count)
	return root.Level
}

func (f *Fragment) markSmallItem(child span, parentBit int) Position {
	if child.position.IsItem() && trie.IsSmallLeafLength(parentBit+1, f.countBytes(child)) {
		return child.position | smallFlag
	}
	return child.position
}
