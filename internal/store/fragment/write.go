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
	f.Bit = 0
	f.hashMasks[0] = p.hashMasks[0]
	f.hashMasks[1] = p.hashMasks[1]
	f.byteCount = uint32(byteCount)
	f.itemCount = p.itemCount
	f.root = p.steps[p.stepCount-1].position
	p.inheritUsage(f)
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
	oldBranches := unsafe.Slice(old.GetBranch(int(r.oldStart)), len(branches))
	for index := range branches {
		branches[index].Bit = oldBranches[index].Bit
		branches[index].Children[0] = oldBranches[index].Children[0] + shift
		branches[index].Children[1] = oldBranches[index].Children[1] + shift
	}
}

// copyHashes copies the hashes of the first count branches, or items, of r that both fragments store.
func (f *Fragment) copyHashes(old *Fragment, maskIndex int, r run, count uint8) {
	oldMask, mask := getBitRange(old.hashMasks[maskIndex], r.oldStart, count), getBitRange(f.hashMasks[maskIndex], r.start, count)
	if oldMask&mask == 0 {
		return
	}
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
	steps, block := p.steps[:p.stepCount], f.getBlock()
	hashesOffset := getHashesOffset(f.CountItems())
	hashOffsets := [2]int{hashesOffset, hashesOffset + trie.HashBytes*bits.OnesCount64(p.hashMasks[0])}
	for index := range steps {
		s := &steps[index]
		s.digest = nodehash.Operand{Hash: s.oldHash, Aggregate: trie.Aggregate{Count: uint64(s.countItems())}}
		if kind == trie.Summed {
			s.digest.Sum = f.addAggregates(kind, int(s.start), int(s.end)).Sum
		}
		if s.oldHash != nil {
			// The runs have copied every hash that both masks select, but neither selects that of its root.
			if s.oldHash == &p.old.Hash || index == len(steps)-1 {
				if output := f.FindHash(s.position); output != nil {
					nodehash.CopyHash(output, s.oldHash)
				}
			}
			continue
		}
		output, maskIndex, positionBit := &f.Hash, s.position/itemFlag&1, uint64(1)<<s.position.GetIndex()
		if mask := p.hashMasks[maskIndex]; mask&positionBit != 0 {
			output = (*trie.Hash)(f.getPointer(hashOffsets[maskIndex] + trie.HashBytes*bits.OnesCount64(mask&(positionBit-1))))
		} else if index < len(steps)-1 {
			output = scheduler.TakeScratch()
		}
		s.digest.Hash = output
		if s.change != nil {
			s.digest.Level = scheduler.AddEntry(output, s.change.Key, s.change.Value)
			continue
		}
		if s.position.IsItem() {
			key, value := f.GetEntry(int(s.start))
			s.digest.Level = scheduler.AddEntry(output, key, value)
			continue
		}
		left, right, bit, branch := &p.steps[s.left], &p.steps[s.right], int(s.bit), f.GetBranch(s.position.GetIndex())
		branch.Bit = s.bit
		branch.Children[0] = f.markSmallItem(left.span, bit)
		branch.Children[1] = f.markSmallItem(right.span, bit)
		s.digest.Level = scheduler.AddInner(output, block[f.getSlot(int(s.start)).offset:], bit, &left.digest, &right.digest)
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
