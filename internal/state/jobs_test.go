package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestStepDivisorDividesTheItemsOfAStep(t *testing.T) {
	const postCount = 1000
	countDeleted := func(divisor uint8) int {
		f := newDefaultFixture(t)
		var posts []write.Operation
		for index := range postCount {
			posts = append(posts, f.newPut("posts", newPost(fmt.Sprint(index), "ann")))
		}
		f.expectStatus(write.Applied, "ann", posts...)
		f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
		block, err := state.ParseBlock((&state.Block{StepDivisor: divisor, JobAllowance: state.WholeStepAllowance}).Append(nil))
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

// listStepWork deletes an account whose posts have textBytes each, and returns the work of each step.
func listStepWork(t *testing.T, textBytes int, allowance work.Units) (stepWork []work.Units) {
	f := newFixture(t, schematest.Parse(t, textsSchemaJSON), state.Options{})
	for batch := range 20 {
		var puts []write.Operation
		for index := range 100 {
			puts = append(puts, f.newPut("texts", map[string]any{"owner": "ann", "id": fmt.Sprint(batch, "-", index), "text": strings.Repeat("x", textBytes)}))
		}
		f.expectStatus(write.Applied, "ann", puts...)
	}
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	f.jobAllowance = allowance
	f.onBlock = func(_ state.Input, effects *state.Effects) { stepWork = append(stepWork, effects.Work) }
	if f.finishJobs(); f.countLeaves("texts") != 0 {
		t.Errorf("the deletion left %d documents, expected none", f.countLeaves("texts"))
	}
	return stepWork
}

const textsSchemaJSON = `{"version": 1, "collections": [{"name": "texts", "primary_key": ["owner", "id"], "write": {"owner_field": "owner"}, "fields": [
	{"name": "owner", "type": "string", "max_bytes": 128}, {"name": "id", "type": "string", "max_bytes": 128}, {"name": "text", "type": "string", "max_bytes": 8192}]}]}`

// A step that leaves most of its allowance unused looks slow to flow control, which would then shrink the next.
func TestAllowanceShrinksOnlyTheStepsThatItLimits(t *testing.T) {
	const textBytes = 8000
	whole := listStepWork(t, textBytes, state.WholeStepAllowance)
	sufficient := 3 * slices.Max(whole)
	if steps := listStepWork(t, textBytes, sufficient); sufficient > state.WholeStepAllowance/2 || !slices.Equal(steps, whole) {
		t.Errorf("the steps have %v units with an allowance of %d, expected %v as with %d", steps, sufficient, whole, state.WholeStepAllowance)
	}
	const allowance = 2000
	steps := listStepWork(t, 1, allowance)
	if median := steps[len(steps)/2]; median < allowance*4/10 || median > allowance*6/10 {
		t.Errorf("the steps have %v units, expected about half of the allowance of %d", steps, allowance)
	}
}

func TestStepNeedsAnAllowance(t *testing.T) {
	if _, err := state.ParseBlock((&state.Block{StepDivisor: 1}).Append(nil)); err == nil {
		t.Error("a block with a step and a job allowance of 0 was parsed, expected an error")
	}
}

func TestRulesVersion2HasNoStepDivisor(t *testing.T) {
	if _, err := state.ParseBlock((&state.Block{Rules: state.RulesVersion2, StepDivisor: 2}).Append(nil)); err == nil {
		t.Error("a block of rules version 2 with step divisor 2 was parsed, expected an error")
	}
}
