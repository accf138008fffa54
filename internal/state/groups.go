package state

import (
	"errors"
	"math"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// maxFailedGroupCount bounds the time that a block spends on groups that do not fit. It exceeds the
// depth of the bisection, so that the first write of a block always gets a result.
const maxFailedGroupCount = 64

// blockExecution is the state of one block while it executes. Nearly every block is one group. One that
// exceeds the work limit is bisected, and each group that fits is committed before the next starts.
type blockExecution struct {
	Input
	store     *store.Store
	options   *Options
	workspace *workspace
	effects   *Effects
	// schema governs the whole block. nextSchema is the schema after the groups so far.
	schema, nextSchema *schema.Schema
	// hasNewRules means that Rules differs from that of the previous block.
	hasNewRules bool

	remainingWorkBytes, failedGroupCount int
	// deferredAccounts have had a write that did not fit. Their later writes are deferred without an attempt.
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
}

func (b *blockExecution) getMaxGroupBytes() int {
	return min(b.remainingWorkBytes, b.options.getMaxGroupBytes())
}

func (b *blockExecution) getWholeGroup() group {
	whole := group{end: len(b.Writes), maxWorkBytes: b.getMaxGroupBytes(), isLast: true}
	if b.Rules == RulesVersion1 {
		whole.maxWorkBytes = math.MaxInt // See applyWithinEstimate.
	}
	return whole
}

// executeInGroups executes and commits a block whose whole group does not fit.
func (b *blockExecution) executeInGroups() error {
	b.deferredAccounts = map[string]bool{}
	if err := b.bisectRange(0, len(b.Writes)); err != nil {
		return err
	}
	return b.executeWithoutLimit(group{isLast: true})
}

// bisectRange executes writes that do not fit together.
func (b *blockExecution) bisectRange(start, end int) error {
	b.failedGroupCount++
	middle := (start + end) / 2
	if err := b.executeRange(start, middle); err != nil {
		return err
	}
	return b.executeRange(middle, end)
}

func (b *blockExecution) executeRange(start, end int) error {
	switch {
	case start == end:
		return nil
	case b.failedGroupCount >= maxFailedGroupCount:
		return b.executeWithoutLimit(group{start: start, end: end, isDeferred: true})
	case start+1 == end:
		return b.executeSingleWrite(start)
	}
	err := b.executeGroup(group{start: start, end: end, maxWorkBytes: b.getMaxGroupBytes()})
	if errors.Is(err, errWorkLimit) {
		return b.bisectRange(start, end)
	}
	return err
}

func (b *blockExecution) executeSingleWrite(position int) error {
	single := group{start: position, end: position + 1, maxWorkBytes: b.options.getMaxGroupBytes()}
	e := b.prepareNextGroup(single)
	isOversized := errors.Is(e.err, errWorkLimit)
	if !isOversized && (e.err != nil || e.getWorkBytes() <= b.remainingWorkBytes) {
		return b.commitGroup(e)
	}
	b.failedGroupCount++
	signed := b.Writes[position]
	switch {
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

// isSingleDeletion reports whether signed is never too expensive. Other accounts decide what refers to a
// document, and must not be able to prevent its removal.
func isSingleDeletion(signed *write.Signed) bool {
	return len(signed.Operations) == 1 && (signed.Operations[0].Kind == write.Delete || signed.Operations[0].Kind == write.Takedown)
}

// executeWithoutLimit executes g, and leaves the remaining work to the other groups.
func (b *blockExecution) executeWithoutLimit(g group) error {
	remainingWorkBytes := b.remainingWorkBytes
	g.maxWorkBytes = math.MaxInt
	err := b.executeGroup(g)
	b.remainingWorkBytes = remainingWorkBytes
	return err
}

// executeGroup commits g, or returns errWorkLimit and changes nothing.
func (b *blockExecution) executeGroup(g group) error {
	return b.commitGroup(b.prepareNextGroup(g))
}

// prepareNextGroup discards the previous execution, and executes g on the latest snapshot.
func (b *blockExecution) prepareNextGroup(g group) *execution {
	b.workspace.reset()
	return b.prepareGroup(g, view{base: b.store.Latest()})
}

// prepareGroup executes g on snapshot, up to its commit, in the empty workspace.
func (b *blockExecution) prepareGroup(g group, snapshot view) *execution {
	e := newExecution(b, g, snapshot)
	e.executeWrites(b.Writes[g.start:g.end], b.effects.Outcomes[g.start:g.end])
	if g.isLast && e.err == nil {
		e.backfillIndexes()
	}
	e.deriveChanges()
	if g.isLast && e.err == nil {
		e.finishBlock(b.hasNewRules)
	}
	return e
}

func (b *blockExecution) commitGroup(e *execution) error {
	if e.err != nil {
		return e.err
	}
	if err := e.commit(b.store); err != nil {
		return err
	}
	b.remainingWorkBytes -= e.getWorkBytes()
	b.effects.WorkBytes += e.getWorkBytes()
	b.effects.Deferred = append(b.effects.Deferred, e.effects.Deferred...)
	if b.nextSchema = e.nextSchema; e.effects.Membership != nil {
		b.effects.Membership = e.effects.Membership
	}
	return nil
}
