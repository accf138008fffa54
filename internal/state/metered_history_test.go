package state_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// meterAtRandom gives the writes and the jobs of each later block allowances that many exceed, and appends the block to blocks.
func (f *fixture) meterAtRandom(seed int, blocks *[]recordedBlock) {
	random := rand.New(rand.NewPCG(uint64(seed), 6))
	f.getAllowance = func(*write.Signed) work.Units { return work.Units(random.IntN(30 << (seed % 3))) }
	f.jobAllowance = 1
	f.onBlock = func(input state.Input, effects *state.Effects) {
		*blocks = append(*blocks, f.recordBlock(input, effects))
		f.jobAllowance = work.Units(1 + random.IntN(1<<random.IntN(18)))
	}
}

// replayFromCheckpoints executes each block on a newly opened store, whose cache is empty.
func (f *fixture) replayFromCheckpoints(t *testing.T, blocks []recordedBlock, options state.Options) {
	disk := vfs.NewMem()
	f.saveCopy(t, disk)
	for _, block := range blocks {
		reopened := openStore(t, disk)
		machine, err := state.NewMachine(reopened, options)
		if err != nil {
			t.Fatal(err)
		}
		snapshot, effects, err := machine.ExecuteBlock(block.input)
		if err == nil {
			err = errors.Join(block.compareWith(snapshot.Root(), effects), reopened.Checkpoint(snapshot, nil), reopened.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// checkReplays executes blocks again, on fixtures from newGenesis, with the schedule and the cache of other replicas.
func checkReplays(t *testing.T, blocks []recordedBlock, options state.Options, newGenesis func() *fixture) {
	deferredCount := 0
	for _, block := range blocks {
		deferredCount += len(block.deferredAllowances)
	}
	if deferredCount == 0 {
		t.Error("no write was deferred, expected some")
	}
	newGenesis().replayOverlapped(blocks, false)
	newGenesis().replayOverlapped(blocks, true)
	newGenesis().replayFromCheckpoints(t, blocks, options)
}

func TestMeteredSchemaChangesHaveEqualWorkOnEachReplica(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	for seed := range *seedCount / 20 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 7)), hasVersion4Features: seed%2 == 1}
			genesis, err := g.drawSchema()
			if err != nil {
				t.Fatal(err)
			}
			options := state.Options{MaxBlockWork: []int{0, 300, 1000}[seed%3], SharedAllowance: 20}
			newGenesis := func() *fixture { return newFixture(t, genesis, options) }
			h := &changeHistory{fixture: newGenesis(), generator: g, older: []*schema.Schema{genesis}, events: map[string]bool{}}
			h.current = h.loadCatalog()
			h.applySchemaToModel(genesis)
			var blocks []recordedBlock
			h.meterAtRandom(seed, &blocks)
			for round := 0; round < 60 || len(h.current.ListTasks()) > 0; round++ {
				changeCount := 0
				if round >= 15 && round < 60 && len(h.current.Running) == 0 {
					changeCount = 1
				}
				if h.executeAndCheck(changeCount); round == 2000 {
					t.Fatalf("the tasks %v do not finish", h.current.ListTasks())
				}
			}
			checkReplays(t, blocks, options, newGenesis)
		})
	}
}

// The blocks also have writes with invalid signatures, which must pay for no document.
func TestMeteredAccountDeletionsHaveEqualWorkOnEachReplica(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	const userCount = 6
	for seed := range *seedCount / 20 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 8)), userCount: userCount, postCount: 40}
			s, err := schema.Compile(addActivitySets(drawSchema(t, g.Rand)))
			if err != nil {
				t.Fatal(err)
			}
			var accounts []schema.Document
			for index := range userCount {
				accounts = append(accounts, (&write.Account{Owner: fmt.Sprint("u", index), Keys: derivePublicKeys("u")}).Encode(s))
			}
			options := state.Options{MaxBlockWork: []int{0, 0, 2000}[seed%3], SharedAllowance: 20}
			newGenesis := func() *fixture { return newFixture(t, s, options, accounts...) }
			f := newGenesis()
			var blocks []recordedBlock
			f.meterAtRandom(seed, &blocks)
			for round := range 60 {
				writes := make([]*write.Signed, g.IntN(24))
				for index := range writes {
					switch next := g.drawStep(); {
					case g.IntN(8) == 0:
					case round > 20 && g.IntN(60) == 0:
						writes[index] = f.signWrite("admin", newDeleteAccount(g.drawUser()))
					case next.kind == write.Put && next.collection != "moderation" && g.IntN(2) == 0:
						writes[index] = f.signWith("u", f.newWrite(next.content["owner"].(string), f.newPut(next.collection, next.content)))
					default:
						writes[index] = f.signSteps([]step{next, g.drawStep()})
					}
				}
				f.executeBlock(writes...)
				f.checkRoot()
			}
			f.finishJobs()
			for name, owner := range f.listOwners() {
				if f.isDeletionDone(owner) {
					t.Errorf("the deletion of %s is done, but it owns %q", owner, name)
				}
			}
			checkReplays(t, blocks, options, newGenesis)
		})
	}
}
