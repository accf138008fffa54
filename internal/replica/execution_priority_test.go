package replica

import (
	"testing"
	"time"
)

func TestExecutionHasPriorityOnlyBrieflyAfterAPause(t *testing.T) {
	var priority executionPriority
	now := time.Now()
	requirePriority := func(situation string, expected ExecutionPhase) {
		t.Helper()
		if actual := priority.getPhase(now); actual != expected {
			t.Errorf("%s: the phase is %d, expected %d", situation, actual, expected)
		}
	}
	requirePriority("no block", ExecutionIdle)
	priority.startBlock(now)
	requirePriority("a block has started", ExecutionPrioritized)
	priority.finishBlock()
	requirePriority("it has ended early", ExecutionIdle)
	priority.startBlock(now)
	now = now.Add(priorityDuration)
	requirePriority("a long block", ExecutionContinuous)
	priority.startBlock(now)
	priority.finishBlock()
	requirePriority("a block follows without a pause", ExecutionContinuous)
	priority.finishBlock()
	priority.startBlock(now)
	requirePriority("a block follows a pause", ExecutionPrioritized)
}
