package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestSchemaChangesOfRulesVersion3GiveTheRootsOfItsRelease(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	// The release with rules version 3 computed these roots, and the work of all blocks.
	for seed, expected := range []string{
		"942389e0534f6f19 526829", "22b70895aaac1986 581111", "10ddb16fe96bc207 519252", "fa0b1d1c60bcdf4a 502578",
		"2beb6f15759181c5 562598", "c8876941c24d57b0 646144", "a3969fce994da5bb 568366", "20d839df26cc7e2e 571644",
	} {
		g := &schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
		genesis, err := g.drawSchema()
		if err != nil {
			t.Fatal(err)
		}
		h := &changeHistory{fixture: newFixture(t, genesis, state.Options{MaxBlockWork: 1000}), generator: g, older: []*schema.Schema{genesis}, events: map[string]bool{}}
		workBytes := 0
		h.current, h.rules = h.loadCatalog(), state.RulesVersion3
		h.onBlock = func(_ state.Input, effects *state.Effects) { workBytes += effects.WorkBytes }
		h.applySchemaToModel(genesis)
		for round := range 90 {
			h.executeRandomBlock(round % 3)
		}
		if root := h.store.Latest().Root(); fmt.Sprintf("%x %d", root[:8], workBytes) != expected {
			t.Errorf(`seed %d: root and work are "%x %d", expected %q`, seed, root[:8], workBytes, expected)
		}
	}
}

func TestEarlierRulesRejectTheRevisionKey(t *testing.T) {
	for rules := state.RulesVersion1; rules <= state.RulesVersion3; rules++ {
		f := newDefaultFixture(t)
		f.rules = rules
		for member, expected := range map[string]write.Status{
			``: write.Applied, `"revision":"",`: write.InvalidSchema, `"revision":null,`: write.InvalidSchema, `"revision":"0000000000000000.1",`: write.InvalidSchema,
		} {
			f.expectStatus(expected, "admin", write.Operation{Kind: write.SetSchema, Body: fmt.Appendf(nil, "{%s%s", member, f.machine.GetSchema().JSON[1:])})
		}
	}
}
