package state_test

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/state"
)

func TestRulesVersionNeverDecreases(t *testing.T) {
	f := newDefaultFixture(t)
	genesisRoot := f.store.Latest().Root()
	for index, test := range []struct{ proposed, expected state.RulesVersion }{
		{0, state.RulesVersion1},
		{state.RulesVersion1, state.RulesVersion1},
		{state.RulesVersion2, state.RulesVersion2},
		{state.RulesVersion1, state.RulesVersion2},
		{0, state.RulesVersion2},
	} {
		f.restartMachine(state.Options{})
		snapshot, _, err := f.machine.ExecuteBlock(state.Input{Height: uint64(1 + index), Timestamp: f.timestamp + int64(index), Rules: test.proposed})
		if err != nil {
			t.Fatal(err)
		}
		if version, err := state.LoadRulesVersion(snapshot); err != nil || version != test.expected {
			t.Errorf("block %d: rules version is %d (%v), expected %d", index, version, err, test.expected)
		}
		if hasGenesisRoot := snapshot.Root() == genesisRoot; hasGenesisRoot != (test.expected == state.RulesVersion1) {
			t.Errorf("block %d: equality with the genesis root is %t under rules version %d", index, hasGenesisRoot, test.expected)
		}
	}
}

func TestBlockOfUnknownRulesVersionIsMalformed(t *testing.T) {
	if _, err := state.ParseBlock((&state.Block{Rules: state.CurrentRulesVersion + 1}).Append(nil)); err == nil {
		t.Error("ParseBlock succeeded, expected an error")
	}
	if block, err := state.ParseBlock(new(state.Block).Append(nil)); err != nil || block.Rules != state.CurrentRulesVersion {
		t.Errorf("a proposed block is %+v (%v), expected the current rules version", block, err)
	}
}
