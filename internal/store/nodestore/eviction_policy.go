package nodestore

import (
	"math/bits"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
)

// evictionPolicy gives each cached leaf a lifetime. After one without a hit, a whole leaf is pruned and a pruned leaf is evicted.
// Time counts in ticks, which are revolutions of the evictor, so it passes as fast as memory is needed.
//
// A miss costs one read whatever its size. So memory is best spent if each leaf stays until its hits fall below one for each
// hitByteTicks, and a lifetime is that over the leaf's size, times a factor. Each class of each tree learns its factor from the hits
// in the second halves of its lifetimes. The hits of a whole leaf are those that its pruned form would miss, so they pay only for the memory
// beyond that form, as far as that would pay for itself. See journal/pruned-fragments.md.
type evictionPolicy struct {
	// classes is indexed by the tree's index in the leafTable, and by leafState.getClassIndex.
	classes [][leafClassCount]classStatistics
}

const (
	// hitByteTicks sets only the resolution of time: with factor 1, a leaf of 6 KiB stays for 43 ticks. Each tick costs a pass over
	// the leafTable, and a finer resolution saves no read. See journal/baseline-cpu.md.
	hitByteTicks = 256 << 10
	// maxHalfTickCount bounds half of a lifetime.
	maxHalfTickCount = 4096
	// busyPathCount is the number of known paths whose use is a hit of a whole leaf, because it would soon be loaded again.
	busyPathCount = 4
)

// classStatistics describes the second halves of lifetimes whose first had no hit, since the last change of factor.
type classStatistics struct {
	// factor is 0 before the first use.
	factor              float64
	hitCount, byteTicks int64
	// knownHitCount and prunedByteTicks are the hits and the memory that the pruned forms of whole leaves would have had.
	knownHitCount, prunedByteTicks int64
}

func (p *evictionPolicy) getClass(treeIndex uint32, state leafState) *classStatistics {
	for int(treeIndex) >= len(p.classes) {
		p.classes = append(p.classes, [leafClassCount]classStatistics{})
	}
	class := &p.classes[treeIndex][state.getClassIndex()]
	if class.factor == 0 {
		class.factor = getInitialFactor(state)
	}
	return class
}

// getInitialFactor is low for the first levels, because most leaves that a search loads are not visited again.
func getInitialFactor(state leafState) float64 {
	if state.has(scannedFlag) {
		return 0.5
	}
	return [...]float64{0.1, 0.2, 0.5, 0.5}[state&levelMask/levelUnit]
}

func (c *classStatistics) getHalfTickCount(byteCount int64) uint32 {
	return uint32(min(max(c.factor*hitByteTicks/2/float64(byteCount), 1), maxHalfTickCount))
}

// addPrunedSample precedes addSample for a whole leaf, whose pruned form would have taken byteTicks.
func (c *classStatistics) addPrunedSample(byteTicks int64, hitCount int) {
	c.prunedByteTicks += byteTicks
	c.knownHitCount += int64(hitCount)
}

// addSample counts a second half that has taken byteTicks.
func (c *classStatistics) addSample(byteTicks int64, isHit bool) {
	const step, minFactor, maxFactor = 1.25, 1.0 / 256, 4
	// A decision waits until this many hits are expected, or twice as many have occurred.
	const minHitCount = 8
	if c.byteTicks += byteTicks; isHit {
		c.hitCount++
	}
	if c.hitCount < 2*minHitCount && c.byteTicks < minHitCount*hitByteTicks {
		return
	}
	if c.hitCount*hitByteTicks+min(c.knownHitCount*hitByteTicks, c.prunedByteTicks) > c.byteTicks {
		*c = classStatistics{factor: min(c.factor*step, maxFactor)}
	} else {
		*c = classStatistics{factor: max(c.factor/step, minFactor)}
	}
}

// leafUse describes a cached leaf at a visit.
type leafUse struct {
	// form is prunedFlag, scannedFlag or 0.
	form leafState
	// byteCount is the size of the leaf. The paths of a pruned one expire individually, so unitBytes is the size of one.
	byteCount, unitBytes int64
	isHit                bool
	// hasUsedPath means that a search has ended in a whole leaf.
	hasUsedPath bool
	// prunedBytes is about the size of the pruned form of a whole leaf, and knownHitCount the number of its paths that were used.
	prunedBytes   int64
	knownHitCount int
	// pruned is nil for a whole leaf.
	pruned *fragment.Fragment
}

// takeUse returns what has happened to the leaf of stub since the last visit, at which it got state.
func takeUse(stub *node.Stub, state leafState) leafUse {
	subtree, pruned := stub.Subtree.Load(), stub.Pruned.Load()
	if subtree == 0 && pruned != 0 {
		use := leafUse{form: prunedFlag, byteCount: getPrunedBytes(pruned), isHit: state.has(node.UsedFlag), pruned: fragment.Get(pruned)}
		use.unitBytes = use.byteCount / int64(max(use.pruned.CountMarkedPaths(), 1))
		return use
	}
	use := leafUse{byteCount: estimateCachedBytes(stub), unitBytes: estimateCachedBytes(stub)}
	if subtree == 0 || state.isIdleInFirstHalf() {
		return use
	}
	var summary fragment.UsageSummary
	fragment.CollectUsage(&summary, subtree)
	use.byteCount = int64(summary.ByteCount)
	use.prunedBytes = min(estimatePrunedBytes(stub, summary.KnownCount), use.byteCount)
	if state.has(scheduledFlag) && !state.has(node.UsedFlag) {
		return use
	}
	if use.knownHitCount = summary.UsedCount - summary.NewCount; summary.IsScanned {
		use.form = scannedFlag
	}
	use.hasUsedPath = summary.UsedCount > 0
	// The pruned leaf would have served a known path. But an unsaved leaf cannot be pruned without a write.
	use.isHit = summary.IsScanned || summary.NewCount > 0 || summary.UsedCount >= busyPathCount || stub.GetLocation() == 0
	return use
}

// estimatePrunedBytes returns about the size of the pruned leaf of stub with pathCount paths.
func estimatePrunedBytes(stub *node.Stub, pathCount int) int64 {
	const siblingBytes = 41
	entryCount := int(stub.GetCount())
	siblingCount := bits.Len(uint(entryCount / max(pathCount, 1)))
	return int64(pathCount * (int(stub.ByteCount)/entryCount + siblingCount*siblingBytes))
}

// verdict is the outcome of a visit.
type verdict uint8

const (
	keepLeaf verdict = iota
	// trimLeaf removes the paths of a pruned leaf that are no longer marked, or the pruned leaf beside a whole one.
	trimLeaf
	// pruneLeaf is expireLeaf for a whole leaf whose known paths are in use. It stays if they have no pruned form.
	pruneLeaf
	// expireLeaf prunes a whole leaf, and evicts a pruned one. If that fails, the leaf gets another lifetime.
	expireLeaf
)

// visitLeaf judges a leaf at the start, the middle or the end of its lifetime, and schedules the next visit.
func (p *evictionPolicy) visitLeaf(due dueLeaf) (result verdict) {
	state := leafState(due.stub.Usage.And(^uint32(node.UsedFlag)))
	use := takeUse(due.stub, state)
	if class := p.getClass(due.treeIndex, state); state.has(secondHalfFlag) && !state.has(earlyHitFlag) {
		tickCount := int64(class.getHalfTickCount(use.unitBytes))
		class.addPrunedSample(use.prunedBytes*tickCount, use.knownHitCount)
		class.addSample(use.byteCount*tickCount, use.isHit)
	}
	switch {
	case !state.has(scheduledFlag):
		state = use.form
	case !state.has(secondHalfFlag) && use.isHit:
		state |= secondHalfFlag | earlyHitFlag | use.form
	case !state.has(secondHalfFlag):
		state |= secondHalfFlag
	case !use.isHit && !state.has(earlyHitFlag):
		state &= classMask
		if result = expireLeaf; use.hasUsedPath {
			result = pruneLeaf
		}
	default:
		state = state&scannedFlag | use.form | min(state&levelMask+levelUnit, levelMask)
		if use.pruned != nil && use.pruned.ForgetUnusedPaths() || use.pruned == nil && due.stub.Pruned.Load() != 0 {
			result = trimLeaf
		}
	}
	scheduleVisit(due.stub, state, due.tick+p.getClass(due.treeIndex, state).getHalfTickCount(use.unitBytes))
	return result
}
