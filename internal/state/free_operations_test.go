package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

const oneFreeOperationQuota = `"max_operations": 1, "period_seconds": 31622400, "free_per_block": 1`

// setBlockGap makes the next block follow the last one after gap.
func (f *fixture) setBlockGap(gap time.Duration) { f.timestamp += (gap - blockInterval).Microseconds() }

// newExhaustedQuotaFixture returns a fixture in which ann and bob have reached max_operations.
func newExhaustedQuotaFixture(t *testing.T) *fixture {
	f := newQuotaFixture(t, oneFreeOperationQuota, state.Options{})
	for _, account := range []string{"ann", "bob"} {
		put := f.newSizedPut(account, account, 30)
		f.expectStatus(write.Applied, account, put, put)
	}
	f.executeBlock()
	return f
}

func TestFreeOperationsDoNotGrowWithTheRateOfBlocks(t *testing.T) {
	t.Parallel()
	// The 200 blocks span 1 s.
	for rules, expectedCount := range map[state.RulesVersion]int{state.RulesVersion4: 200, state.RulesVersion5: 11} {
		f, appliedCount := newQuotaFixture(t, oneFreeOperationQuota, state.Options{}), -1
		f.rules = rules
		var blocks []recordedBlock
		f.onBlock = func(input state.Input, effects *state.Effects) {
			blocks = append(blocks, f.recordBlock(input, effects))
		}
		put := f.newSizedPut("a", "ann", 30)
		for index := range 200 {
			f.setBlockGap(5 * time.Millisecond)
			for _, outcome := range f.executeBlock(f.signWrite("ann", put), f.signWrite("ann", put)).Outcomes {
				if outcome.Result.Status == write.Applied {
					appliedCount++
				}
			}
			if index%7 == 0 {
				f.restartMachine(state.Options{})
			}
		}
		if appliedCount != expectedCount {
			t.Errorf("rules version %d applied %d operations above max_operations, expected %d", rules, appliedCount, expectedCount)
		}
		newQuotaFixture(t, oneFreeOperationQuota, state.Options{}).replayOverlapped(blocks, true)
	}
}

func TestEarlyBlockHasTheFreeOperationsThatAnAccountHasNotUsed(t *testing.T) {
	t.Parallel()
	f := newExhaustedQuotaFixture(t)
	annPut, bobPut := f.newSizedPut("ann", "ann", 30), f.newSizedPut("bob", "bob", 30)
	f.expectBlockStatuses([]*write.Signed{f.signWrite("ann", annPut), f.signWrite("bob", bobPut, bobPut)}, write.Applied, write.RateQuotaExceeded)
	for _, expected := range []write.Status{write.Applied, write.RateQuotaExceeded} {
		f.setBlockGap(time.Millisecond)
		f.expectBlockStatuses([]*write.Signed{f.signWrite("ann", annPut), f.signWrite("bob", bobPut)}, write.RateQuotaExceeded, expected)
	}
}

func TestEachBlockOfTheDefaultScheduleHasFreeOperations(t *testing.T) {
	t.Parallel()
	f := newExhaustedQuotaFixture(t)
	// A late block shortens the next gap, to at least half of the interval.
	for _, gapMilliseconds := range []time.Duration{100, 100, 119, 81, 100, 150, 50, 100, 900, 50, 100, 100} {
		f.setBlockGap(gapMilliseconds * time.Millisecond)
		f.expectStatus(write.Applied, "ann", f.newSizedPut("ann", "ann", 30))
	}
	if count := f.countLeaves("$free"); count != 1 {
		t.Errorf("found %d leaves of free operations, expected only that of the last block", count)
	}
}

// The block is split into several groups, or has one group with several leaves of hashes.
func TestLargeBlockHasItsFreeOperationsOnce(t *testing.T) {
	t.Parallel()
	for _, options := range []state.Options{{MaxBlockWork: 8000}, {}} {
		f := newQuotaFixture(t, `"max_operations": 1, "period_seconds": 31622400, "free_per_block": 9000`, options)
		var writes []*write.Signed
		for index := range 12 {
			writes = append(writes, f.signWrite("ann", slices.Repeat([]write.Operation{f.newSizedPut(fmt.Sprint(index), "ann", 30)}, 1000)...))
		}
		appliedCount := 0
		for len(writes) > 0 {
			f.setBlockGap(time.Millisecond)
			var deferred []*write.Signed
			for index, outcome := range f.executeBlock(writes...).Outcomes {
				if outcome.Result.Status == write.Pending {
					deferred = append(deferred, writes[index])
				}
				if outcome.Result.Status == write.Applied {
					appliedCount++
				}
			}
			writes = deferred
		}
		f.setBlockGap(time.Millisecond)
		put := f.newSizedPut("a", "ann", 30)
		if f.expectStatus(write.RateQuotaExceeded, "ann", put, put); appliedCount != 9 {
			t.Errorf("%d writes of 1,000 operations applied with options %+v, expected 9", appliedCount, options)
		}
	}
}
