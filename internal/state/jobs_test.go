package state_test

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

func TestStepDivisorDividesTheItemsOfAStep(t *testing.T) {
	const postCount = 1000
	countDeleted := func(divisor work.Units) int {
		f := newDefaultFixture(t)
		var posts []write.Operation
		for index := range postCount {
			posts = append(posts, f.newPut("posts", newPost(fmt.Sprint(index), "ann")))
		}
		f.expectStatus(write.Applied, "ann", posts...)
		f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
		block, err := state.ParseBlock((&state.Block{JobAllowance: state.WholeStepAllowance / divisor}).Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		f.height, f.timestamp = f.height+1, f.timestamp+1
		if _, _, err := f.machine.ExecuteBlock(block.GetInput(f.height, f.timestamp, nil)); err != nil {
			t.Fatal(err)
		}
		deletedCount := postCount - int(f.countLeaves("posts"))
		if f.finishJobs(); !f.isDeletionDone("ann") || f.countLeaves("posts") != 0 {
			t.Errorf("the deletion left %d posts after a step with divisor %d, expected none", f.countLeaves("posts"), divisor)
		}
		return deletedCount
	}
	if wholeCount, dividedCount := countDeleted(1), countDeleted(8); dividedCount == 0 || dividedCount > wholeCount/7 {
		t.Errorf("steps with divisors 1 and 8 deleted %d and %d posts, expected an eighth in the second", wholeCount, dividedCount)
	}
}

func TestRulesVersion2HasNoStepDivisor(t *testing.T) {
	if _, err := state.ParseBlock((&state.Block{Rules: state.RulesVersion2, JobAllowance: state.WholeStepAllowance / 2}).Append(nil)); err == nil {
		t.Error("a block of rules version 2 with step divisor 2 was parsed, expected an error")
	}
}
