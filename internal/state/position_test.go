package state_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

func newSetPosition(name, previous, value string) write.Operation {
	return write.NewSetPosition(name, []byte(previous), []byte(value))
}

func (f *fixture) expectPositions(account string, expected map[string]string) {
	f.Helper()
	var prover store.Prover
	prover.Reset(f.store.Latest())
	actual, err := write.ReadPositions(&prover, account)
	if err != nil || !maps.EqualFunc(actual, expected, func(a []byte, b string) bool { return string(a) == b }) {
		f.Fatalf("the positions of %q are %q with error %v, expected %q", account, actual, err, expected)
	}
}

func TestPositionChangesAtomicallyWithItsWrite(t *testing.T) {
	f := newDefaultFixture(t)
	writes := []struct {
		expected   write.Status
		operations []write.Operation
	}{
		{write.ConditionFailed, []write.Operation{newSetPosition("p", "1", "2"), f.newPut("posts", newPost("early", "ann"))}},
		{write.Applied, []write.Operation{newSetPosition("p", "", "1"), newSetPosition("q", "", "1")}},
		{write.ConditionFailed, []write.Operation{newSetPosition("p", "", "1")}},
		{write.UnknownCollection, []write.Operation{newSetPosition("p", "1", "2"), newSetPosition("r", "", "1"), newKeyOperation(write.Delete, "absent", "a")}},
		{write.Applied, []write.Operation{newSetPosition("p", "1", "3"), f.newPut("posts", newPost("written", "ann"))}},
		{write.Applied, []write.Operation{newSetPosition("q", "1", "")}},
	}
	var block []*write.Signed
	for _, step := range writes {
		block = append(block, f.signWrite("admin", step.operations...))
	}
	for index, outcome := range f.executeBlock(block...).Outcomes {
		if outcome.Result.Status != writes[index].expected {
			t.Errorf("write %d has status %v, expected %v", index, outcome.Result.Status, writes[index].expected)
		}
	}
	f.expectPositions("admin", map[string]string{"p": "3"})
	if f.readBody("posts", "early") != nil || f.readBody("posts", "written") == nil {
		t.Error("the posts differ from those of the applied writes")
	}
	f.expectStatus(write.UnknownCollection, "admin", newSetPosition("p", "3", ""), newKeyOperation(write.Delete, "absent", "a"))
	f.expectStatus(write.Applied, "admin", newSetPosition("p", "3", ""))
	f.expectPositions("admin", nil)
	f.checkRoot()
}

func TestPositionsBelongToOneAccountUntilItsDeletion(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "admin", newSetPosition("p", "", "admin"))
	f.expectStatus(write.Applied, "ann", newSetPosition("p", "", "ann"), newSetPosition("q", "", "ann"))
	f.expectPositions("ann", map[string]string{"p": "ann", "q": "ann"})
	f.expectPositions("an", nil)
	f.expectStatus(write.Applied, "admin", write.Operation{Kind: write.DeleteAccount, Account: &write.Account{Owner: "ann"}})
	f.finishJobs()
	f.expectPositions("ann", nil)
	f.expectPositions("admin", map[string]string{"p": "admin"})
	f.checkRoot()
}

func TestNumberOfPositionsIsLimited(t *testing.T) {
	f := newDefaultFixture(t)
	var block []*write.Signed
	for index := range write.MaxPositionCount + 1 {
		block = append(block, f.signWrite("admin", newSetPosition(fmt.Sprint(index), "", "1")))
	}
	if outcomes := f.executeBlock(block...).Outcomes; outcomes[write.MaxPositionCount-1].Result.Status != write.Applied || outcomes[write.MaxPositionCount].Result.Status != write.InvalidAccount {
		t.Fatalf("the last outcomes are %v, expected applied and invalid_account", outcomes[write.MaxPositionCount-1:])
	}
	f.expectStatus(write.InvalidAccount, "admin", newSetPosition("new", "", "1"))
	f.expectStatus(write.Applied, "admin", newSetPosition("0", "1", "2"))
	f.expectStatus(write.Applied, "admin", newSetPosition("0", "2", ""), newSetPosition("new", "", "1"))
}

func TestRulesVersion3IgnoresAWriteWithAPosition(t *testing.T) {
	f := newDefaultFixture(t)
	f.rules = state.RulesVersion3
	f.expectStatus(write.Pending, "admin", newSetPosition("p", "", "1"))
	f.expectPositions("admin", nil)
}
