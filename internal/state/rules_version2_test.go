package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// runVersion2WriteHistory starts under rules version 1 for an odd seed, and has deferred and too expensive writes.
func runVersion2WriteHistory(t *testing.T, seed int, onBlock func(state.Input, *state.Effects)) *fixture {
	f, g, m := newHistory(t, seed, state.Options{MaxBlockWork: 100 << (seed % 3)})
	f.onBlock = onBlock
	for round := range 60 {
		if f.rules = state.RulesVersion2; round < 20*(seed%2) {
			f.rules = state.RulesVersion1
		}
		f.executeRandomBlock(g, m)
	}
	return f
}

func runVersion2SchemaHistory(t *testing.T, seed int, onBlock func(state.Input, *state.Effects)) *fixture {
	g := &schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
	genesis, err := g.drawSchema()
	if err != nil {
		t.Fatal(err)
	}
	h := &changeHistory{fixture: newFixture(t, genesis, state.Options{MaxBlockWork: 1000}), generator: g, older: []*schema.Schema{genesis}, events: map[string]bool{}}
	h.current, h.rules, h.onBlock = h.loadCatalog(), state.RulesVersion2, onBlock
	h.applySchemaToModel(genesis)
	for round := range 90 {
		h.executeRandomBlock(round % 3 / 2)
	}
	return h.fixture
}

// runVersion2AccountHistory deletes accounts, which also write in that write, while an owner field comes and goes.
func runVersion2AccountHistory(t *testing.T, seed int, onBlock func(state.Input, *state.Effects)) *fixture {
	f, g, _ := newHistory(t, seed, state.Options{MaxBlockWork: 1000})
	f.rules, f.onBlock, g.userCount, g.postCount = state.RulesVersion2, onBlock, 8, 100
	for index := range g.userCount {
		f.expectStatus(write.Applied, "admin", newKeysOperation(write.CreateAccount, fmt.Sprint("u", index), fmt.Sprint("u", index)))
	}
	definition := f.machine.GetSchema().CopyDefinition()
	for round := range 80 {
		var writes []*write.Signed
		for range 8 {
			writes = append(writes, f.signSteps([]step{g.drawStep()}))
		}
		switch owner := g.drawUser(); round % 16 {
		case 3, 8:
			definition.Collections[2].Write.OwnerField = []string{"", "owner", "text"}[g.IntN(3)]
			writes = append(writes, f.signWrite("admin", f.newSetSchema(definition)))
		case 7:
			writes = append(writes, f.signWrite(owner, newDeleteAccount(owner), f.newLike(owner, "p")))
		case 9:
			suspension := newAccountOperation(write.SetSuspended, write.Account{Owner: owner, Suspended: true})
			unsigned := f.newWrite(owner, f.newLike(owner, "p"))
			unsigned.Supersedes = []write.Reference{{Expiry: unsigned.Expiry}}
			writes = append(writes, f.signWrite("admin", suspension), f.signWith(owner, unsigned))
		}
		f.executeBlock(writes...)
	}
	return f
}

func TestRulesVersion2GivesTheRootsOfItsRelease(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	// The release with rules version 2 computed these roots, and the work of all blocks.
	for _, test := range []struct {
		name       string
		runHistory func(*testing.T, int, func(state.Input, *state.Effects)) *fixture
		expected   []string
	}{
		{"writes", runVersion2WriteHistory, []string{
			"18ecd3fe22a72b27 595180", "5d24a69e33c34c39 1618753", "cb738b1855155eb5 1273780", "c3f71d8bf094ea4c 720021", "4769a5a45ab002c3 838369", "e914ab11224839dd 1061202",
		}},
		{"schema changes", runVersion2SchemaHistory, []string{
			"86b9704015887343 748328", "feca7bad01bdcd13 724749", "a6a4466384bdfac8 943803", "e09cbdc7e4ff2247 1069131", "9962526238fba209 917449", "f3aaf2b028a9e9b3 613572",
		}},
		{"accounts", runVersion2AccountHistory, []string{
			"5ecca2728e0498ae 2690447", "e11fa7c3984d7d09 3210471", "897effa322147be6 2798124", "f15a8e78dbea0836 1226162",
		}},
	} {
		for seed, expected := range test.expected {
			workBytes := 0
			root := test.runHistory(t, seed, func(_ state.Input, effects *state.Effects) { workBytes += effects.WorkBytes }).store.Latest().Root()
			if actual := fmt.Sprintf("%x %d", root[:8], workBytes); actual != expected {
				t.Errorf("%s, seed %d: root and work are %q, expected %q", test.name, seed, actual, expected)
			}
		}
	}
}
