package state_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

func TestWriteWithALayoutIsMalformedBeforeRulesVersion3(t *testing.T) {
	f := newDefaultFixture(t)
	posts, err := f.machine.GetSchema().FindCollection("posts")
	if err != nil {
		t.Fatal(err)
	}
	operation := f.newPut("posts", newPost("p", "admin"))
	if operation.Layout, err = write.NewLayout(posts, nil); err != nil {
		t.Fatal(err)
	}
	signed := f.signWrite("admin", operation)
	f.rules = state.RulesVersion2
	if outcome := f.executeBlock(signed).Outcomes[0]; !errors.Is(outcome.Reason, state.ErrInvalidSignature) {
		t.Errorf("the outcome under rules version 2 is %+v, expected an ignored write", outcome)
	}
	f.rules = state.RulesVersion3
	f.expectOutcome(write.Applied, signed)
}

func TestLargestWriteFitsABlockWithTheLargestLayouts(t *testing.T) {
	f := newDefaultFixture(t)
	operations := slices.Repeat([]write.Operation{{Kind: write.Put, Collection: "posts", Body: make([]byte, 1000)}}, write.MaxOperationCount)
	operations[0].Body = make([]byte, 1000+write.MaxBytes-len(f.signWrite("admin", operations...).Bytes)-1)
	if byteCount := len(f.signWrite("admin", operations...).Bytes); byteCount != write.MaxBytes {
		t.Fatalf("the write has %d bytes without layouts, expected %d", byteCount, write.MaxBytes)
	}
	for index := range operations {
		operations[index].Layout = make(write.Layout, 24)
	}
	writes := [][]byte{f.signWrite("admin", operations...).Bytes}
	for _, rules := range []state.RulesVersion{state.RulesVersion2, state.RulesVersion3} {
		if _, err := state.ParseBlock((&state.Block{Rules: rules, Writes: writes}).Append(nil)); (err == nil) != (rules == state.RulesVersion3) {
			t.Errorf("the error for a block of rules version %d is %v, expected one only before version 3", rules, err)
		}
	}
}
