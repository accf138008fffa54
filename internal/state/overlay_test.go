package state_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

type recordedBlock struct {
	input     state.Input
	root      trie.Hash
	workBytes int
	work      work.Units
	// deferredAllowances also shows which writes were deferred.
	deferredAllowances []work.Units
}

// recordBlock returns the fixture's last block, which had input and effects.
func (f *fixture) recordBlock(input state.Input, effects *state.Effects) recordedBlock {
	return recordedBlock{input, f.store.Latest().Root(), effects.WorkBytes, effects.Work, effects.DeferredAllowances}
}

// compareWith returns an error unless another execution of b has the same root and work.
func (b *recordedBlock) compareWith(root trie.Hash, effects *state.Effects) error {
	if root != b.root || effects.WorkBytes != b.workBytes || effects.Work != b.work || !slices.Equal(effects.DeferredAllowances, b.deferredAllowances) {
		return fmt.Errorf("block %d has root %x, %d bytes and %d units of work and the deferred allowances %v, expected %x, %d, %d and %v",
			b.input.Height, root, effects.WorkBytes, effects.Work, effects.DeferredAllowances, b.root, b.workBytes, b.work, b.deferredAllowances)
	}
	return nil
}

// recordHistory returns random blocks among which are repeated writes, a write limit, membership changes,
// both rules versions, pruning, and a schema change with a backfill.
func recordHistory(t *testing.T, seed int, options state.Options) (blocks []recordedBlock) {
	f, g, m := newHistory(t, seed, options)
	f.onBlock = func(input state.Input, effects *state.Effects) {
		blocks = append(blocks, f.recordBlock(input, effects))
	}
	f.rules, f.jobRandom = state.RulesVersion1, rand.New(rand.NewPCG(uint64(seed), 4))
	f.executeBlock(f.signWrite("admin", write.Operation{Kind: write.SetWriteLimit, Account: &write.Account{Owner: "ann", WriteLimit: 3}}))
	for round := range 40 {
		switch round {
		case 5:
			f.rules = state.CurrentRulesVersion
		case 20:
			definition := f.machine.GetSchema().CopyDefinition()
			posts := &definition.Collections[2]
			posts.Indexes = append(posts.Indexes, schema.IndexDefinition{Name: "by_score", Fields: []string{"score", "like_count"}})
			f.executeBlock(f.signWrite("admin", f.newSetSchema(definition)))
		}
		f.executeRandomBlock(g, m)
		if g.IntN(4) > 0 {
			continue
		}
		writes := slices.DeleteFunc(slices.Clone(blocks[len(blocks)-1].input.Writes), func(signed *write.Signed) bool { return !f.readResult(signed).Status.IsStored() })
		for range 2 {
			f.executeBlock(append(slices.Clip(writes),
				f.signWrite("ann", newKeyOperation(write.Check, "settings", "ann")),
				f.signWrite("admin", write.Operation{Kind: write.SetMembership, Body: []byte("m")}))...)
		}
		f.timestamp += int64(g.IntN(2)) * time.Minute.Microseconds()
	}
	return blocks
}

func TestOverlappedBlocksGiveTheRootsOfSequentialOnes(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := state.Options{
				MaxBlockWork:     []int{0, 1000, 100}[seed%3],
				ChangeMembership: func(stored, request []byte, _ bool) ([]byte, error) { return slices.Concat(stored, request), nil },
			}
			blocks := recordHistory(t, seed, options)
			f, _, _ := newHistory(t, seed, options)
			f.replayOverlapped(blocks, seed%2 == 1)
		})
	}
}

// replayOverlapped commits each group during the next one if isConcurrent, and after it otherwise.
func (f *fixture) replayOverlapped(blocks []recordedBlock, isConcurrent bool) {
	commitPending := func() error { return nil }
	for _, block := range blocks {
		if err := f.machine.Prepare(block.input, func(group *state.PreparedGroup) error {
			if commitEarlier := commitPending; group.IsEmpty() {
				commitPending = func() error { return errors.Join(commitEarlier(), f.commitAndCompare(group, block)) }
				return nil
			}
			err := commitPending()
			if commitPending = func() error { return f.commitAndCompare(group, block) }; isConcurrent && err == nil {
				var commit errgroup.Group
				commit.Go(commitPending)
				commitPending = commit.Wait
			}
			return err
		}); err != nil {
			f.Fatal(err)
		}
	}
	if err := commitPending(); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) commitAndCompare(group *state.PreparedGroup, expected recordedBlock) error {
	snapshot, effects, err := f.machine.Commit(group)
	if effects == nil {
		return err
	}
	f.store.ExpireBefore(snapshot)
	return expected.compareWith(snapshot.Root(), effects)
}
