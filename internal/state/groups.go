package state

import (
	"errors"
	"math"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// maxFailedGroupCount bounds the time that a block spends on groups that do not fit. It exceeds the
// depth of the splits, so that the first write of a block always gets a result.
const maxFailedGroupCount = 64

// operationWorkFactor multiplies the work limit of a group for the operations of all groups of a block, including the discarded
// ones. Unlike a changed entry, an operation takes its time before the commit. The factor also exceeds the depth of the splits.
const operationWorkFactor = 12

// claimOperationBytes is the work of other operations that takes as long as the claim of one unique value.
// It counts only toward the limit of operationWorkFactor, so it makes no write too expensive.
const claimOperationBytes = 2 << 10

// splitPartCount is more than 2, because each level of splits executes the writes once more.
const splitPartCount = 4

// blockExecution is the state of one block while it executes. Nearly every block is one group. One that
// exceeds the work limit of a group is split recursively, and each part that fits is a group.
type blockExecution struct {
	Input
	machine *Machine
	submit  func(*PreparedGroup) error
	// catalog governs the whole block.
	catalog *catalog.Catalog
	// scan is the position of the schema job, whose step precedes the writes.
	scan scanPosition
	// effects are those of the groups so far.
	effects *Effects
	// previousRules is the version of the previous block.
	previousRules RulesVersion
	// jobKinds includes each kind that has a leaf in JobsTree.
	jobKinds jobKindSet

	remainingWorkBytes, failedGroupCount int
	// operationWorkBytes is the work of all groups before deriveChanges; see operationWorkFactor.
	operationWorkBytes int
	budget             budget
	// spentTicks is the work so far, with that of discarded attempts. jobTicks is that of the committed steps.
	spentTicks, jobTicks int
	// checks is shared by all groups, including the discarded ones.
	checks checkCache
	// accountWorkBytes is nil until the block is split; see chargeAccounts.
	accountWorkBytes map[string]int
	// deferredAccounts have had a write that did not fit, or their share of the block. Their later writes are deferred without an attempt.
	deferredAccounts map[string]bool
	// hasOversizedDeletion means that the block has applied its one deletion above the work limit.
	hasOversizedDeletion bool
}

// group is consecutive writes of a block that execute together.
type group struct {
	// start and end are positions in the block. end is exclusive.
	start, end   int
	maxWorkBytes int
	// isLast means that the group also does what each block does once.
	isLast bool
	// isDeferred and isTooExpensive decide each write that could execute.
	isDeferred, isTooExpensive bool
	// mayExceedCheckLimit lets one write of a block finish its checks. Otherwise small writes could defer a large one in every block.
	mayExceedCheckLimit bool
	// jobKind, if not 0, makes the group a step of jobs, without writes. An itemLimit of 0 selects the stored one, over stepDivisor.
	jobKind                jobKind
	itemLimit, stepDivisor int
	// maxStepTicks is what remains of the block's JobAllowance, or 0 for an unmetered step.
	maxStepTicks int
	// skipsStep makes a group of the schema job only read its position.
	skipsStep bool
	// readsSegments makes a group only load storedSegments.
	readsSegments bool
	// defersDeletion makes a step leave the document of its single item to a later step.
	defersDeletion bool
	// rebuildingCatalog, unless nil, makes a step only store this result of planPinRebuild.
	rebuildingCatalog *catalog.Catalog
	// restoredTakedowns are those of a group of Machine.ApplyTakedowns.
	restoredTakedowns []restoredTakedown
}

func (b *blockExecution) getMaxGroupBytes() int {
	return min(b.remainingWorkBytes, b.machine.options.getMaxGroupBytes())
}

// getMaxUnsplitBytes returns the work up to which the block is one group. A block of many writes may use its whole
// limit. A split would execute it twice, and rewrite the entries and pages that its parts share in each of them.
func (b *blockExecution) getMaxUnsplitBytes() int {
	const groupWriteCount = 1024
	return min(b.remainingWorkBytes, b.machine.options.getMaxGroupBytes()*max(len(b.Writes), groupWriteCount)/groupWriteCount)
}

func (b *blockExecution) run() error {
	whole := group{end: len(b.Writes), maxWorkBytes: b.getMaxUnsplitBytes(), isLast: true}
	if b.Rules == RulesVersion1 {
		return b.executeWithoutLimit(whole) // See applyWithinEstimate.
	}
	if err := b.joinSegments(); err != nil {
		return err
	}
	if err := b.runJobs(); err != nil {
		return err
	}
	if err := b.executeGroup(whole); !errors.Is(err, errWorkLimit) {
		return err
	}
	b.deferredAccounts, b.accountWorkBytes = map[string]bool{}, map[string]int{}
	if err := b.splitRange(0, len(b.Writes)); err != nil {
		return err
	}
	return b.executeWithoutLimit(group{isLast: true})
}

// splitRange executes writes that do not fit together. A block of even writes within its limit is split once.
func (b *blockExecution) splitRange(start, end int) error {
	b.failedGroupCount++
	for part := range splitPartCount {
		if err := b.executeRange(start+(end-start)*part/splitPartCount, start+(end-start)*(part+1)/splitPartCount); err != nil {
			return err
		}
	}
	return nil
}

func (b *blockExecution) executeRange(start, end int) error {
	switch {
	case start == end:
		return nil
	case b.failedGroupCount >= maxFailedGroupCount,
		b.Rules >= RulesVersion3 && b.operationWorkBytes >= operationWorkFactor*b.machine.options.getMaxGroupBytes():
		return b.executeWithoutLimit(group{start: start, end: end, isDeferred: true})
	case start+1 == end:
		return b.executeSingleWrite(start)
	}
	err := b.executeGroup(group{start: start, end: end, maxWorkBytes: b.getMaxGroupBytes()})
	if errors.Is(err, errWorkLimit) {
		return b.splitRange(start, end)
	}
	return err
}

func (b *blockExecution) executeSingleWrite(position int) error {
	signed, single := b.Writes[position], group{start: position, end: position + 1, maxWorkBytes: b.machine.options.getMaxGroupBytes()}
	if isSingleDeletion(signed) {
		single.maxWorkBytes *= BlockWorkFactor
	}
	single.mayExceedCheckLimit = b.checks.remainingWorkBytes >= 0
	prepared := b.prepareGroup(single)
	isOverLimit := errors.Is(prepared.err, errWorkLimit)
	isOversized := isOverLimit && !errors.Is(prepared.err, errCheckLimit)
	if !isOverLimit && (prepared.err != nil || prepared.getWorkBytes() <= b.remainingWorkBytes) {
		return b.submitGroup(prepared)
	}
	b.machine.release(prepared)
	b.failedGroupCount++
	switch {
	case isOversized && b.Rules >= RulesVersion3 && single.maxWorkBytes >= MaxDeletionBytes:
		single.isTooExpensive = true
	case !isOversized, isSingleDeletion(signed) && b.hasOversizedDeletion:
		single.isDeferred = true
	case isSingleDeletion(signed):
		b.hasOversizedDeletion = true
	default:
		single.isTooExpensive = true
	}
	err := b.executeWithoutLimit(single)
	b.deferredAccounts[signed.Account] = true
	return err
}

// addOperationWork adds the operations of e to operationWorkBytes. claimOperationBytes counts only once an account is deferred,
// because the splits before the first expensive write could otherwise reach the limit, and defer it in every block.
func (b *blockExecution) addOperationWork(e *execution) {
	if b.operationWorkBytes += min(e.getWorkBytes(), e.maxWorkBytes); len(b.deferredAccounts) > 0 {
		b.operationWorkBytes += e.claimCount * claimOperationBytes
	}
}

// chargeAccounts divides the work of an accepted group among its operations. An account stops after half the
// limit of a group, so that only many accounts together reach the limit of a block, whose replaced pages
// stay in memory until the next root is served.
func (b *blockExecution) chargeAccounts(g group, workBytes int) {
	operationCounts, totalCount := map[string]int{}, 0
	for position := g.start; position < g.end; position++ {
		// An account is charged only for writes that it has signed and that this block executed.
		if result := b.effects.Outcomes[position].Result; result.Height == b.Height && result.Status.IsStored() && result.Status != write.UnknownKey {
			signed := b.Writes[position]
			operationCounts[signed.Account] += len(signed.Operations)
			totalCount += len(signed.Operations)
		}
	}
	for account, count := range operationCounts {
		if b.accountWorkBytes[account] += workBytes * count / totalCount; b.accountWorkBytes[account] > b.machine.options.getMaxGroupBytes()/2 {
			b.deferredAccounts[account] = true
		}
	}
}

// isSingleDeletion reports whether signed may have MaxDeletionBytes of work. Other accounts decide what refers to a
// document, and must not be able to prevent its removal. It exceeds that only with a schema or with entries that
// RulesVersion1 stored; see CheckDeletionWork and MaxArrayPinBytes. RulesVersion2 executes it even then.
func isSingleDeletion(signed *write.Signed) bool {
	return signed != nil && len(signed.Operations) == 1 && (signed.Operations[0].Kind == write.Delete || signed.Operations[0].Kind == write.Takedown)
}

// executeWithoutLimit executes g, and leaves the remaining work to the other groups.
func (b *blockExecution) executeWithoutLimit(g group) error {
	remainingWorkBytes := b.remainingWorkBytes
	g.maxWorkBytes = math.MaxInt
	g.maxStepTicks = 0
	err := b.executeGroup(g)
	b.remainingWorkBytes = remainingWorkBytes
	return err
}

// executeGroup submits g, or returns errWorkLimit and changes nothing.
func (b *blockExecution) executeGroup(g group) error { return b.submitGroup(b.prepareGroup(g)) }
