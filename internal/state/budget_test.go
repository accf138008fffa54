package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// meterAsLeader gives each write the allowance that a leader assigns, or that of its last deferral. It fails
// the test if a block has more work than its allowances and its discarded attempts permit.
func (f *fixture) meterAsLeader() {
	const maxAttemptCount = 4
	raised := map[string]work.Units{}
	f.getAllowance = func(signed *write.Signed) work.Units {
		if allowance, isRaised := raised[string(signed.Bytes)]; isRaised {
			return allowance
		}
		return state.AssignAllowances(f.loadCatalog().Active, [][]byte{signed.Bytes})[0]
	}
	f.onBlock = func(input state.Input, effects *state.Effects) {
		for index, data := range effects.Deferred {
			raised[string(data)] = effects.DeferredAllowances[index]
		}
		if allowance := state.SharedAllowance + work.Sum(input.Allowances); effects.Work > maxAttemptCount*allowance {
			f.Errorf("block %d has %d units of work, expected at most %d times its allowance of %d", input.Height, effects.Work, maxAttemptCount, allowance)
		}
	}
}

// executeUntilDecided proposes writes, and then those that are deferred. It returns the number of blocks that each write was in.
func (f *fixture) executeUntilDecided(writes ...*write.Signed) (attemptCounts []int) {
	f.Helper()
	const maxBlockCount = 8
	attemptCounts = make([]int, len(writes))
	for pending, blockCount := writes, 0; len(pending) > 0; blockCount++ {
		if blockCount == maxBlockCount {
			f.Fatalf("%d writes are deferred after %d blocks, expected none", len(pending), maxBlockCount)
		}
		var deferred []*write.Signed
		for position, outcome := range f.executeBlock(pending...).Outcomes {
			attemptCounts[slices.Index(writes, pending[position])]++
			if outcome.Result.Status == write.Pending {
				deferred = append(deferred, pending[position])
			}
		}
		pending = deferred
	}
	return attemptCounts
}

func (f *fixture) requireApplied(writes ...*write.Signed) {
	f.Helper()
	for index, signed := range writes {
		if status := f.readResult(signed).Status; status != write.Applied {
			f.Fatalf("write %d has the status %v, expected applied", index, status)
		}
	}
	f.checkRoot()
}

// addQuotedNote stores a note of ann that 16 notes with 100 tags quote. Its edit takes about 10,000 units.
func (f *fixture) addQuotedNote(id string) {
	operations := []write.Operation{f.newNote(id, "ann", 0, 0, nil)}
	for referrer := range 16 {
		operations = append(operations, f.newNote(fmt.Sprint(id, "-", referrer), "ann", 0, 100, id))
	}
	f.expectStatus(write.Applied, "ann", operations...)
}

func newQuotedNotesFixture(t *testing.T, targetCount int) *fixture {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	for target := range targetCount {
		f.addQuotedNote(fmt.Sprint(target))
	}
	f.meterAsLeader()
	return f
}

func TestWriteAboveItsAllowanceChangesNothingAndAppliesLater(t *testing.T) {
	f := newQuotedNotesFixture(t, 1)
	edit := f.signWrite("ann", f.newNote("0", "ann", 1, 0, nil))
	effects, entryCount, _ := f.measureBlock(edit)
	if len(effects.Deferred) != 1 || entryCount != 0 || effects.DeferredAllowances[0] < 10_000 {
		t.Fatalf("the block changed %d entries and deferred writes with the allowances %v, expected no change and one of at least 10000", entryCount, effects.DeferredAllowances)
	}
	if attemptCounts := f.executeUntilDecided(edit); attemptCounts[0] != 1 {
		t.Errorf("the write took %d more blocks, expected 1", attemptCounts[0])
	}
	f.requireApplied(edit)
	// A new leader knows only the first allowance, and the write must not execute again.
	first := f.readResult(edit)
	f.meterAsLeader()
	if effects, entryCount, _ = f.measureBlock(edit); effects.Outcomes[0].Result != first || entryCount != 0 {
		t.Errorf("a repetition has the result %v and changed %d entries, expected %v and none", effects.Outcomes[0].Result, entryCount, first)
	}
}

func TestOverrunDefersOnlyTheExpensiveWritesAndTheLaterOnesOfTheirAccounts(t *testing.T) {
	const targetCount = 8
	f := newQuotedNotesFixture(t, targetCount)
	writes := []*write.Signed{f.signWrite("ann", f.newNote("before", "ann", 0, 0, nil))}
	expected := []bool{false}
	for target := range targetCount {
		writes = append(writes, f.signWrite("ann", f.newNote(fmt.Sprint(target), "ann", 1, 0, nil)), f.signWrite("bob", f.newNote(fmt.Sprint("b", target), "bob", 0, 0, nil)))
		expected = append(expected, true, false)
	}
	writes, expected = append(writes, f.signWrite("ann", f.newNote("after", "ann", 0, 0, nil))), append(expected, true)
	for position, attemptCount := range f.executeUntilDecided(writes...) {
		if (attemptCount > 1) != expected[position] {
			t.Errorf("write %d took %d blocks, expected a deferral to be %v", position, attemptCount, expected[position])
		}
	}
	f.requireApplied(writes...)
}

func TestWritesThatShareAnExpensiveDocumentPayForItTogether(t *testing.T) {
	const writerCount = 20
	definition := strings.Replace(notesSchemaJSON, `"owner_field": "owner"`, `"roles": ["editor"], "owner_field": "owner"`, 1)
	s := schematest.Parse(t, definition)
	var accounts []schema.Document
	for number := range writerCount {
		accounts = append(accounts, (&write.Account{Owner: fmt.Sprint(number), Keys: derivePublicKeys(fmt.Sprint(number)), Roles: []string{"editor"}}).Encode(s))
	}
	f := newFixture(t, s, state.Options{}, accounts...)
	f.addQuotedNote("hot")
	f.meterAsLeader()
	var writes []*write.Signed
	for number := range writerCount {
		writes = append(writes, f.signWrite(fmt.Sprint(number), f.newNote("hot", "ann", 1+number, 0, nil)))
	}
	writes = append(writes, f.signWrite("bob", f.newNote("other", "bob", 0, 0, nil)))
	attemptCounts := f.executeUntilDecided(writes...)
	if expected := append(slices.Repeat([]int{2}, writerCount), 1); !slices.Equal(attemptCounts, expected) {
		t.Errorf("the writes took %v blocks, expected %v", attemptCounts, expected)
	}
	f.requireApplied(writes...)
}

func TestOperationsStopAtTheAllowanceOfTheirWrite(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, calibrationSchemaJSON), state.Options{})
	f.executeBlock()
	f.meterAsLeader()
	claims := []write.Operation{f.newPut("unique", fields{"id": 0, "rank": 0, "tags": drawTags(256)})}
	for rank := range 150 {
		claims = append(claims, f.newUpdate("unique", fields{"id": 0, "rank": 1 + rank}))
	}
	signed := f.signWrite(write.AdminAccount, claims...)
	allowance := f.getAllowance(signed)
	effects, entryCount, _ := f.measureBlock(signed)
	if len(effects.Deferred) != 1 || entryCount != 0 || effects.Work > allowance+state.SharedAllowance {
		t.Fatalf("the block deferred %d writes, changed %d entries and has %d units, expected 1, 0 and about %d", len(effects.Deferred), entryCount, effects.Work, allowance)
	}
	if attemptCounts := f.executeUntilDecided(signed); attemptCounts[0] != 1 {
		t.Errorf("the write took %d more blocks, expected 1", attemptCounts[0])
	}
	f.requireApplied(signed)
}

// A check that is skipped above the allowance must neither pass nor be remembered.
func TestDeferredWriteKeepsItsRejection(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, calibrationSchemaJSON), state.Options{})
	f.executeBlock(f.signWrite(write.AdminAccount, f.newPut("unique", fields{"id": 0, "rank": 0, "tags": []string{"z"}})))
	f.restartMachine(state.Options{SharedAllowance: 20})
	for expected, operation := range map[write.Status]write.Operation{
		write.UniqueViolation:   f.newPut("unique", fields{"id": 1, "rank": 0, "tags": append(drawTags(255), "z")}),
		write.PatternRuleFailed: f.newPut("matched", fields{"id": 1, "text": strings.Repeat("x", 4095) + "z"}),
	} {
		signed := f.signWrite(write.AdminAccount, operation)
		f.getAllowance = func(*write.Signed) work.Units { return 0 }
		f.expectOutcome(write.Pending, signed)
		f.meterAsLeader()
		f.expectOutcome(expected, signed)
	}
}

func TestWriteAboveTheWorkLimitEndsAsTooExpensive(t *testing.T) {
	f := newQuotedNotesFixture(t, 4)
	f.restartMachine(state.Options{MaxBlockWork: 5000})
	var edits []write.Operation
	for target := range 4 {
		edits = append(edits, f.newNote(fmt.Sprint(target), "ann", 1, 0, nil))
	}
	signed := f.signWrite("ann", edits...)
	if f.executeUntilDecided(signed); f.readResult(signed).Status != write.TooExpensive {
		t.Errorf("the status is %v, expected %v", f.readResult(signed).Status, write.TooExpensive)
	}
}

func TestAllowancesDoNotApplyBeforeRulesVersion4(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	f.rules = state.RulesVersion3
	f.addQuotedNote("0")
	f.getAllowance = func(*write.Signed) work.Units { return 0 }
	f.expectStatus(write.Applied, "ann", f.newNote("0", "ann", 1, 0, nil))
}

func TestStepStaysWithinItsAllowanceAndAsksForWhatOneItemNeeds(t *testing.T) {
	f := newQuotedNotesFixture(t, 2)
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	f.jobAllowance = 1000
	var maxAllowance work.Units
	f.onBlock = func(input state.Input, effects *state.Effects) {
		// The whole item limit falls to one item in four retries.
		if maxAllowance = max(maxAllowance, input.JobAllowance); effects.Work > 5*input.JobAllowance {
			t.Errorf("block %d has %d units, expected about its allowance of %d", input.Height, effects.Work, input.JobAllowance)
		}
	}
	if f.finishJobs(); !f.isDeletionDone("ann") || f.countLeaves("notes") != 0 || maxAllowance == f.jobAllowance {
		t.Errorf("%d notes remain, and the largest allowance was %d, expected none and over %d", f.countLeaves("notes"), maxAllowance, f.jobAllowance)
	}
	f.checkRoot()
}

// Most of these blocks defer writes, in their operations or by an overrun, and a third are also split.
func TestRandomAllowancesGiveTheNaiveRootOnEachReplica(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := state.Options{MaxBlockWork: []int{0, 0, 400}[seed%3], SharedAllowance: 20}
			deferredCount := 0
			newMeteredHistory := func() (*fixture, *generator, *model) {
				f, g, m := newHistory(t, seed, options)
				random := rand.New(rand.NewPCG(uint64(seed), 1))
				f.getAllowance = func(*write.Signed) work.Units { return work.Units(random.IntN(30 * (1 + seed%4))) }
				f.onBlock = func(_ state.Input, effects *state.Effects) { deferredCount += len(effects.Deferred) }
				return f, g, m
			}
			first, firstGenerator, firstModel := newMeteredHistory()
			second, secondGenerator, secondModel := newMeteredHistory()
			for range 25 {
				first.executeRandomBlock(firstGenerator, firstModel)
				first.checkDocuments(firstModel)
				first.checkRoot()
				second.restartMachine(options)
				second.executeRandomBlock(secondGenerator, secondModel)
				if first.store.Latest().Root() != second.store.Latest().Root() {
					t.Fatalf("the roots differ at height %d", first.height)
				}
			}
			if deferredCount == 0 {
				t.Error("no write was deferred, expected some")
			}
		})
	}
}

func TestOrdinaryWritesAreNotDeferred(t *testing.T) {
	dataset, err := workload.NewDataset(workload.Default(), 0.0001)
	if err != nil {
		t.Fatal(err)
	}
	s := schematest.Parse(t, socialschema.JSON)
	shards, err := dataset.Genesis(s, deriveKey(write.AdminAccount))
	if err != nil {
		t.Fatal(err)
	}
	var documents []schema.Document
	for _, shard := range shards {
		for document, err := range shard {
			if err != nil {
				t.Fatal(err)
			}
			documents = append(documents, schema.Document{Collection: document.Collection, Key: slices.Clone(document.Key), Body: slices.Clone(document.Body)})
		}
	}
	f := newFixture(t, s, state.Options{}, documents...)
	f.timestamp = workload.HistoryEnd
	var total executionTotals
	if f.executeUnverified(f.generateBlocks(dataset, 40, 100), &total); total.deferredCount != 0 {
		t.Errorf("the blocks deferred %d writes, expected none", total.deferredCount)
	}
}
