package nodestore

import "github.com/proofjoin/proofjoin/internal/store/node"

// leafState is the value of node.Stub.Usage. Between node.UsedFlag and removedFlag, it belongs to the evictionPolicy.
type leafState uint32

const (
	// scheduledFlag is clear from a load or a pruning until the evictor's next visit.
	scheduledFlag leafState = node.UsedFlag << (iota + 1)
	secondHalfFlag
	// earlyHitFlag records a hit in the first half of the lifetime.
	earlyHitFlag
	// A leaf's class is prunedFlag, scannedFlag and its level, which counts its lifetimes with a hit.
	prunedFlag
	scannedFlag
	levelUnit

	levelMask      = 3 * levelUnit
	classMask      = prunedFlag | scannedFlag | levelMask
	leafClassCount = classMask/prunedFlag + 1
	// The remaining bits are the low ones of the tick of the next visit.
	dueShift, dueBitCount = 8, 23
)

func (s leafState) has(flag leafState) bool { return s&flag != 0 }

// isIdleInFirstHalf reports whether the next visit can judge a whole leaf without reading it.
func (s leafState) isIdleInFirstHalf() bool {
	return s&(scheduledFlag|secondHalfFlag|node.UsedFlag) == scheduledFlag
}

func (s leafState) getClassIndex() leafState { return s & classMask / prunedFlag }

// getDueTick returns the tick of the next visit, which is near tick.
func (s leafState) getDueTick(tick uint32) uint32 {
	if !s.has(scheduledFlag) {
		return tick
	}
	const unusedBitCount = 32 - dueBitCount
	return tick + uint32(int32((uint32(s>>dueShift)-tick)<<unusedBitCount)>>unusedBitCount)
}

// scheduleVisit replaces the policy's state of stub, for a visit at dueTick.
func scheduleVisit(stub *node.Stub, state leafState, dueTick uint32) {
	next := uint32(state&(secondHalfFlag|earlyHitFlag|classMask)|scheduledFlag) | dueTick%(1<<dueBitCount)<<dueShift
	for usage := stub.Usage.Load(); !stub.Usage.CompareAndSwap(usage, usage&(removedFlag|node.UsedFlag)|next); {
		usage = stub.Usage.Load()
	}
}

// resetState makes the next visit of stub the first of its whole or pruned leaf.
func resetState(stub *node.Stub) { stub.Usage.And(removedFlag | node.UsedFlag) }
