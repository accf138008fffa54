package state_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// checkIndexes runs the check of an operator, which accepts the entries of all rules versions.
func (f *fixture) checkIndexes() {
	f.Helper()
	options := bulkload.Options{OnDeletedOwner: func(owner string) { f.Errorf("height %d: the deleted account %q has documents", f.height, owner) }}
	if _, err := bulkload.Check(f.Context(), f.TempDir(), f.loadCatalog(), f.store.Latest(), options); err != nil {
		f.Fatalf("height %d: %v", f.height, err)
	}
}

// addLargeReferrers stores the note "target", and 16 notes that quote it and have 64 entries of 8 KB each.
func (f *fixture) addLargeReferrers() {
	f.expectStatus(write.Applied, "ann", f.newNote("target", "ann", 1, 0, nil))
	for index := range 16 {
		f.expectStatus(write.Applied, "bob", f.newNote(fmt.Sprint(index), "bob", 8000, 64, "target"))
	}
}

func TestDeletionRewritesNoArrayEntriesOfLargeReferrers(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	f.addLargeReferrers()
	if _, _, byteCount := f.measureBlock(f.signWrite("ann", newKeyOperation(write.Delete, "notes", "target"))); byteCount > 16*9000 || f.readBody("notes", "target") != nil {
		t.Errorf("the deletion rewrote %d bytes, expected only one entry of each referrer", byteCount)
	}
	f.checkRoot()
}

func TestArrayEntriesOfRulesVersion1KeepNoDeletedTarget(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{MaxBlockWork: 32 << 10})
	f.rules = state.RulesVersion1
	f.addLargeReferrers()
	f.checkIndexes()
	f.rules = state.RulesVersion2
	f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "notes", "target"))
	f.checkRoot()
}

func TestUpgradeRemovesLargeArrayPinsInBoundedSteps(t *testing.T) {
	// A referrer's entries have 0.5 MB, and a step aims at that.
	const maxBlockWork, maxStepBytes = 32 << 10, 2 << 20
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{MaxBlockWork: maxBlockWork})
	f.rules = state.RulesVersion1
	f.addLargeReferrers()
	f.rules = state.RulesVersion2
	for f.executeBlock(); f.countLeaves(state.JobsTree) > 0; f.restartMachine(state.Options{MaxBlockWork: maxBlockWork}) {
		if _, _, byteCount := f.measureBlock(); byteCount > maxStepBytes {
			t.Fatalf("height %d rewrote %d bytes, expected at most %d", f.height, byteCount, maxStepBytes)
		}
	}
	f.checkRoot()
}

func TestSchemaThatAllowsAHugeDeletionIsRefused(t *testing.T) {
	withLimit := func(text string, limit int) *schema.Schema {
		return schematest.Parse(t, regexp.MustCompile(`"pin_limit": \d+`).ReplaceAllLiteralString(text, fmt.Sprint(`"pin_limit": `, limit)))
	}
	huge := withLimit(notesSchemaJSON, 256)
	if err := state.CheckDeletionWork(nil, huge); !errors.Is(err, schema.ErrInvalidSchema) {
		t.Errorf("the error for pin_limit 256 is %v, expected ErrInvalidSchema", err)
	}
	for _, pair := range [][2]*schema.Schema{{nil, withLimit(notesSchemaJSON, 64)}, {nil, withLimit(socialschema.JSON, 256)}, {huge, huge}} {
		if err := state.CheckDeletionWork(pair[0], pair[1]); err != nil {
			t.Error(err)
		}
	}
	expiring := huge.CopyDefinition()
	for number := range expiring.Collections {
		c := &expiring.Collections[number]
		c.Fields = append(c.Fields, schema.FieldDefinition{Name: "ends_at", Type: "timestamp", Optional: true})
		c.Indexes = append(c.Indexes, schema.IndexDefinition{Name: "by_end", Fields: []string{"ends_at"}, Sparse: true, ExpireAfterSeconds: new(int64(0))})
	}
	if next, err := schema.Compile(expiring); err != nil {
		t.Fatal(err)
	} else if err := state.CheckDeletionWork(huge, next); !errors.Is(err, schema.ErrInvalidSchema) {
		t.Errorf("the error for an expiry under pin_limit 256 is %v, expected ErrInvalidSchema", err)
	}
	f := newFixture(t, schematest.Parse(t, socialschema.JSON), state.Options{})
	extended := f.machine.GetSchema().CopyDefinition()
	extended.Collections = append(extended.Collections, huge.CopyDefinition().Collections...)
	proposed, err := schema.Compile(extended)
	if err != nil {
		t.Fatal(err)
	}
	f.expectStatus(write.InvalidSchema, "admin", f.newSetSchema(proposed.CopyDefinition()))
}

// The documents are near their largest size, so that the entries of many cross MaxArrayPinBytes in both directions.
func TestDeletionStaysWithinTheBoundOfItsSchema(t *testing.T) {
	const maxTextBytes, maxTagCount = 16 << 10, 6
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			collectionCount := 1 + random.IntN(2)
			definition := drawJoinSchema(t, random, collectionCount).CopyDefinition()
			for _, c := range definition.Collections {
				c.Fields[len(c.Fields)-2].MaxBytes, c.Fields[len(c.Fields)-1].MaxItems = maxTextBytes, maxTagCount
			}
			s, err := schema.Compile(definition)
			if err != nil {
				t.Fatal(err)
			}
			f := newFixture(t, s, state.Options{})
			for range 100 {
				c, drawID := s.Collections[len(s.Collections)-1-random.IntN(collectionCount)], func() string { return fmt.Sprint(min(random.IntN(10), random.IntN(10))) }
				if random.IntN(4) > 0 {
					f.expectStatus(write.Applied, "admin", f.newPut(c.Name, fields{
						"id": fmt.Sprint(random.IntN(10)), "a": drawID(), "b": drawID(), "rank": random.IntN(5),
						"text": strings.Repeat("x", maxTextBytes>>random.IntN(2)), "tags": strings.Split("abcdef", "")[random.IntN(maxTagCount):],
					}))
					continue
				}
				effects := f.executeBlock(f.signWrite("admin", newKeyOperation(write.Delete, c.Name, drawID())))
				if status, limit := effects.Outcomes[0].Result.Status, state.GetMaxDeletionBytes(c); status != write.Applied || effects.WorkBytes > limit {
					t.Fatalf("height %d: a deletion has status %v and %d bytes of work, expected applied and at most %d", f.height, status, effects.WorkBytes, limit)
				}
			}
			f.checkRoot()
			f.checkIndexes()
		})
	}
}

func TestDeletionAboveTheLimitWaitsForASchemaChange(t *testing.T) {
	// Each referrer has 256 entries of 128 KB, so those of 6 exceed state.MaxDeletionBytes and the work of a step.
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	f.rules = state.RulesVersion1
	f.expectStatus(write.Applied, "ann", f.newNote("target", "ann", 1, 0, nil))
	for index := range 7 {
		f.expectStatus(write.Applied, "bob", f.newNote(fmt.Sprint("z", index), "bob", 128_000, 256, "target"))
	}
	f.rules = state.RulesVersion3
	outcomes := f.executeBlock(f.signWrite("moderator", newKeyOperation(write.Takedown, "notes", "target")), f.signWrite("ann", newDeleteAccount("ann"))).Outcomes
	if outcomes[0].Result.Status != write.TooExpensive || outcomes[1].Result.Status != write.Applied {
		t.Fatalf("the outcomes are %+v, expected too_expensive and applied", outcomes)
	}
	// The job that rewrites the referrers runs first, and reaches one of them.
	if f.executeBlock(); f.readBody("notes", "target") == nil {
		t.Fatal("a step of the account's deletion exceeded the limit")
	}
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Pins.Paths[0].PinLimit = 1
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "notes", "target"))
	if f.finishJobs(); !f.isDeletionDone("ann") {
		t.Error("no job is left, but the deletion of ann is not done")
	}
	f.checkRoot()
}

func TestNewOwnerFieldWaitsAtADeletionAboveTheLimit(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	f.rules = state.RulesVersion1
	f.expectStatus(write.Applied, "bob", f.newNote("ann", "bob", 1, 0, nil))
	for index := range 8 {
		f.expectStatus(write.Applied, "bob", f.newNote(fmt.Sprint("z", index), "bob", 128_000, 256, "ann"))
	}
	f.rules = state.RulesVersion3
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Write.OwnerField, definition.Drop = "id", []string{"notes@owner"}
	f.executeBlock(f.signWrite("ann", newDeleteAccount("ann")), f.signWrite("admin", f.newSetSchema(definition)))
	if f.executeBlock(); f.readBody("notes", "ann") == nil {
		t.Fatal("a step of finish_deletions exceeded the limit")
	}
	definition.Collections[0].Pins.Paths[0].PinLimit = 1
	f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
	if f.finishJobs(); f.readBody("notes", "ann") != nil || !f.isDeletionDone("ann") {
		t.Error("no job is left, but the deletion of ann is not done")
	}
	f.checkRoot()
}

func TestDeletionLimitNamesActivitySets(t *testing.T) {
	t.Parallel()
	var definitions, indexes []string
	for number := range 7 {
		definitions = append(definitions, fmt.Sprintf(`{"name": "f%d", "type": "int"}`, number))
		indexes = append(indexes, fmt.Sprintf(`{"name": "i%d", "fields": ["f%[1]d", "time"], "activity_sets": true}`, number))
	}
	err := state.CheckDeletionWork(nil, schematest.Parse(t, fmt.Sprintf(`{"version": 1, "collections": [{"name": "c", "primary_key": ["id"], "indexes": [%s],
		"fields": [{"name": "id", "type": "int"}, {"name": "time", "type": "timestamp", "block_time": true}, %s]}]}`, strings.Join(indexes, ","), strings.Join(definitions, ","))))
	if expected := "activity_sets, which take 140 MiB"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}
