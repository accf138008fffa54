package state

import (
	"errors"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// maxOverrunCount is the number of attempts that a block discards for its allowances. After the last it defers all writes.
	maxOverrunCount = 3
	// A deferred write's next allowance is its measured work times completeGrowth, because the state may change meanwhile,
	// or times partialGrowth if the measurement stopped early. So all its attempts cost a bounded multiple of the last.
	completeGrowth, partialGrowth = 2, 4
)

// budget enforces the allowances of a block's writes.
//
// The operations of a write stop at its own allowance. The derived work is known only for a whole group, and may use
// what other writes have left. If the group exceeds even that, it is discarded, and runs again without the writes that exceeded their own.
//
// Invariants:
//   - The committed work of a block is at most its allowances and SharedAllowance.
//   - Each overrun at least doubles the allowance of a write, so each write eventually fits.
//   - Once a write is deferred, so are the later ones of its account in the block.
type budget struct {
	// allowances is nil if the block is unmetered.
	allowances []work.Units
	// remainingTicks is what the groups so far have left of the block's allowances.
	remainingTicks int
	// spareTicks is what operations may still take from SharedAllowance. The rest of that is for derived work.
	spareTicks   int
	overrunCount int
	// nextAllowances holds, by position, the raised allowance of each write that has exceeded its own.
	nextAllowances map[int]work.Units
	// firstDeferrals holds the lowest of those positions for each account.
	firstDeferrals map[string]int
}

func newBudget(input *Input, sharedAllowance work.Units) budget {
	if input.Rules < RulesVersion4 || input.Allowances == nil {
		return budget{}
	}
	return budget{
		allowances: input.Allowances, remainingTicks: toTicks(sharedAllowance + work.Sum(input.Allowances)), spareTicks: toTicks(sharedAllowance) / 2,
		nextAllowances: map[int]work.Units{}, firstDeferrals: map[string]int{},
	}
}

func (b *budget) isEnforcedFor(g group) bool {
	return b.allowances != nil && g.jobKind == 0 && !g.isDeferred && g.maxWorkBytes != math.MaxInt
}

// getMaxTicks returns the limit of an attempt of g, which leaves the later writes their allowances.
func (b *budget) getMaxTicks(g group) int {
	switch {
	case g.maxStepTicks != 0:
		return g.maxStepTicks
	case b.isEnforcedFor(g):
		return max(b.remainingTicks-toTicks(work.Sum(b.allowances[g.end:])), toTicks(work.Sum(b.allowances[g.start:g.end])))
	}
	return math.MaxInt
}

func (b *budget) isDeferred(position int, account string) bool {
	first, isFound := b.firstDeferrals[account]
	return isFound && first <= position
}

// raiseAllowance defers the write at position, whose next attempt gets expectedTicks.
func (b *budget) raiseAllowance(position int, account string, expectedTicks int) {
	next := max(toUnits(expectedTicks), completeGrowth*b.allowances[position], b.nextAllowances[position])
	b.nextAllowances[position] = min(next, work.MaxAllowance)
	if !b.isDeferred(position, account) {
		b.firstDeferrals[account] = position
	}
}

// getNextAllowance returns the allowance with which the leader proposes a deferred write again. One that only follows a
// deferred write of its account grows with that one. Otherwise each of a series of like writes would need a block to be measured.
func (b *budget) getNextAllowance(position int, account string) work.Units {
	own := b.allowances[position]
	if next, isMeasured := b.nextAllowances[position]; isMeasured {
		return next
	}
	if !b.isDeferred(position, account) {
		return own
	}
	first := b.firstDeferrals[account]
	return max(own, min(own*b.nextAllowances[first]/max(b.allowances[first], 1), b.nextAllowances[first]))
}

// startWrite makes the write at position the payer, and charges what it has cost before its operations. That
// is spent whatever its result, so it cannot defer the write. signed may be nil.
func (e *execution) startWrite(position int, signed *write.Signed) {
	m, ticks := &e.meter, writeTicks
	if m.payer = payer(position - e.start); signed != nil {
		ticks = getFixedTicks(signed.Bytes, len(signed.Supersedes))
	}
	if e.budget.isEnforcedFor(e.group) {
		allowedTicks := toTicks(e.budget.allowances[position])
		ticks = min(ticks, allowedTicks)
		m.maxOperationTicks = allowedTicks + e.budget.spareTicks
	}
	e.addTicks(ticks)
}

func getFixedTicks(data []byte, supersededCount int) int {
	ticks := writeTicks + len(data)*writeByteTicks + supersededCount*(readTicks+entryTicks)
	if write.IsP256(data) {
		ticks += p256Ticks
	}
	return ticks
}

// finishOperations settles the operations of the current write. If it is deferred, doneCount of them have run.
func (e *execution) finishOperations(signed *write.Signed, doneCount int, isDeferred bool) {
	if !e.budget.isEnforcedFor(e.group) {
		return
	}
	m, position := &e.meter, e.start+int(e.meter.payer)
	measuredTicks := m.ticks[m.payer]
	excessTicks := max(measuredTicks-toTicks(e.budget.allowances[position]), 0)
	e.budget.spareTicks = max(e.budget.spareTicks-excessTicks, 0)
	if isDeferred {
		// The other operations probably cost as much as these, and the entries of all are still unknown.
		fixedTicks := min(getFixedTicks(signed.Bytes, len(signed.Supersedes)), measuredTicks)
		e.budget.raiseAllowance(position, signed.Account, completeGrowth*(fixedTicks+(measuredTicks-fixedTicks)/doneCount*len(signed.Operations)))
		m.chargePayer(m.payer, -excessTicks) // The write stopped before most of that, and must not take it from the others.
	}
}

// prepareGroup executes g on the result of all submitted groups, without the writes that exceed their allowances.
// The caller submits or releases the result.
func (b *blockExecution) prepareGroup(g group) *PreparedGroup {
	for {
		g.isDeferred = g.isDeferred || b.budget.overrunCount >= maxOverrunCount && g.maxWorkBytes != math.MaxInt
		prepared := b.prepareAttempt(g)
		b.spentTicks += prepared.meter.getSpentTicks()
		if g.jobKind != 0 || !errors.Is(prepared.err, errOverrun) {
			return prepared
		}
		b.deferExcessiveWrites(g, &prepared.meter)
		b.machine.release(prepared)
	}
}

// deferExcessiveWrites defers each write of an overrun whose work exceeds its allowance.
//
// If many writes change one expensive document, another of them would pay for it in each attempt. So from the second overrun on,
// all are deferred with equal parts of the excess, which together pay for the document in a later block.
func (b *blockExecution) deferExcessiveWrites(g group, m *meter) {
	b.budget.overrunCount++
	growth, sharers := partialGrowth, map[payer][]payer{}
	if m.isComplete {
		growth = completeGrowth
	}
	if b.budget.overrunCount > 1 {
		for _, next := range m.shares {
			sharers[next.payer] = append(sharers[next.payer], next.other)
		}
	}
	for index, ticks := range m.ticks {
		excessTicks := ticks - toTicks(b.Allowances[g.start+index])
		if excessTicks <= 0 {
			continue
		}
		payers := slices.Compact(slices.Sorted(slices.Values(append(sharers[payer(index)], payer(index)))))
		for _, deferred := range payers {
			position := g.start + int(deferred)
			b.budget.raiseAllowance(position, b.Writes[position].Account, growth*(toTicks(b.Allowances[position])+excessTicks/len(payers)))
		}
	}
}
