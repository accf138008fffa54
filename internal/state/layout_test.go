package state_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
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

func TestOperationWithoutALayoutIsRejectedFromRulesVersion4(t *testing.T) {
	f := newDefaultFixture(t)
	put := f.newPut("posts", newPost("p", "admin"))
	var operations []write.Operation
	for _, kind := range []write.Kind{write.Put, write.Import, write.Update, write.Check, write.Delete, write.Takedown} {
		operations = append(operations, write.Operation{Kind: kind, Collection: put.Collection, Key: put.Key, Body: put.Body})
	}
	f.rules = state.RulesVersion3
	f.expectStatus(write.Applied, "admin", operations...)
	f.rules = state.RulesVersion4
	for _, operation := range operations {
		// The second write has version 2, in which a layout may be empty.
		for _, prefix := range [][]write.Operation{nil, {newKeyOperation(write.Check, "posts", "other")}} {
			unsigned := f.newWrite("admin", prefix...)
			unsigned.Operations = append(unsigned.Operations, operation)
			outcome := f.expectOutcome(write.InvalidDocument, f.signWith("admin", unsigned))
			if !errors.Is(outcome.Reason, write.ErrMissingLayout) || outcome.Result.OperationIndex != len(prefix) {
				t.Errorf("the outcome of %v is %+v, expected a missing layout in operation %d", operation.Kind, outcome, len(prefix))
			}
		}
	}
}

func TestMatchedLayoutIsCheckedAgainAfterASchemaChange(t *testing.T) {
	const format = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}%s]}]}`
	f := newFixture(t, schematest.Parse(t, fmt.Sprintf(format, "")), state.Options{})
	check := f.newPut("notes", fields{"id": 1})
	notes, err := f.machine.GetSchema().FindCollection("notes")
	if err != nil {
		t.Fatal(err)
	}
	// The layout says that there is no field 1.
	check.Kind, check.Layout = write.Check, write.NewFieldLayout(notes, write.FieldSet{1 << 1})
	f.expectStatus(write.Applied, "admin", check, check)
	var definition schema.Definition
	if err := json.Unmarshal(fmt.Appendf(nil, format, `, {"name": "rank", "type": "int", "optional": true}`), &definition); err != nil {
		t.Fatal(err)
	}
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	f.expectStatus(write.InvalidDocument, "admin", check)
	f.expectStatus(write.InvalidDocument, "admin", check)
}

func TestLargestWriteFitsABlockWithTheLargestLayouts(t *testing.T) {
	f := newDefaultFixture(t)
	f.rules = state.RulesVersion3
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
