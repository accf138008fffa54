package state_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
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
		{state.RulesVersion3, state.RulesVersion3},
		{state.RulesVersion2, state.RulesVersion3},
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

func TestOnlyLeavingRulesVersion1StartsItsMigration(t *testing.T) {
	for _, previous := range []state.RulesVersion{state.RulesVersion1, state.RulesVersion2} {
		f := newDefaultFixture(t)
		f.rules = previous
		f.expectStatus(write.Applied, "ann", f.newPut("posts", newPost("p", "ann")))
		f.finishJobs()
		f.rules = state.RulesVersion3
		if hasJobs := f.executeBlock().HasJobs; hasJobs != (previous == state.RulesVersion1) {
			t.Errorf("after the rise from rules version %d, HasJobs is %t", previous, hasJobs)
		}
	}
}

func TestBlockOfUnknownRulesVersionIsRefused(t *testing.T) {
	if _, err := state.ParseBlock((&state.Block{Rules: state.CurrentRulesVersion + 1}).Append(nil)); !errors.Is(err, store.ErrUnknownVersion) {
		t.Errorf("the error of ParseBlock is %v, expected %v", err, store.ErrUnknownVersion)
	}
	if block, err := state.ParseBlock(new(state.Block).Append(nil)); err != nil || block.Rules != state.CurrentRulesVersion {
		t.Errorf("a proposed block is %+v (%v), expected the current rules version", block, err)
	}
}

// runVersion1History returns the root after a history in which many writes are deferred or too expensive.
func runVersion1History(t *testing.T, seed int) string {
	f, g, m := newHistory(t, seed, state.Options{MaxBlockWork: 200 << (seed % 3)})
	f.rules = state.RulesVersion1
	for range 60 {
		f.executeRandomBlock(g, m)
	}
	root := f.store.Latest().Root()
	return fmt.Sprintf("%x", root[:8])
}

func TestRulesVersion1GivesTheRootsOfItsRelease(t *testing.T) {
	// The release with rules version 1 computed these roots.
	for seed, expected := range []string{
		"679c308d21e03e95", "8f2b265885564e88", "eca69d1f5099fd8e", "e3c92b13fe6a2f74", "46db7328e63e2800", "ffe8d608dd1c8f22",
		"3c2eb65769c565e3", "bce66f85143323b7", "35b12dbb15e7799e", "f31cfee03382415d", "bf8fee139affd21e", "3af838e5ac49b244",
	} {
		if root := runVersion1History(t, seed); root != expected {
			t.Errorf("seed %d: root starts with %s, expected %s", seed, root, expected)
		}
	}
}

func TestRulesVersion1IgnoresTheReplacementInAMembershipChange(t *testing.T) {
	const promotion = `{"version":1,"changes":[{"member":{"index":4,"role":"voter"},"quorum":3}]}`
	replacement := strings.Replace(promotion, `"quorum":3`, `"quorum":3,"replaces":3`, 1)
	for rules, expected := range map[state.RulesVersion]string{state.RulesVersion1: promotion, state.RulesVersion2: replacement} {
		f := newDefaultFixture(t)
		f.restartMachine(state.Options{ChangeMembership: func(_, request []byte, _ bool) ([]byte, error) { return request, nil }})
		f.rules = rules
		effects := f.executeBlock(f.signWrite("admin", write.Operation{Kind: write.SetMembership, Body: []byte(replacement)}))
		if string(effects.Membership) != expected {
			t.Errorf("rules version %d applied %s, expected %s", rules, effects.Membership, expected)
		}
	}
}
