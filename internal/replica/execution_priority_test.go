package replica

import (
	"testing"
	"time"
)

func TestExecutionHasPriorityOnlyBrieflyAfterAPause(t *testing.T) {
	var priority executionPriority
	now := time.Now()
	requirePriority := func(situation string, expected bool) {
		t.Helper()
		if actual := priority.isActive(now); actual != expected {
			t.Errorf("%s: isActive is %t, expected %t", situation, actual, expected)
		}
	}
	requirePriority("no block", false)
	priority.startBlock(now)
	requirePriority("a block has started", true)
	priority.finishBlock()
	requirePriority("it has ended early", false)
	priority.startBlock(now)
	now = now.Add(priorityDuration)
	requirePriority("a long block", false)
	priority.startBlock(now)
	priority.finishBlock()
	requirePriority("a block follows without a pause", false)
	priority.finishBlock()
	priority.startBlock(now)
	requirePriority("a block follows a pause", true)
}
