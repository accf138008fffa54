package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const notesSchemaJSON = `{"version": 1, "collections": [{
	"name": "notes",
	"fields": [
		{"name": "id", "type": "string", "max_bytes": 32},
		{"name": "owner", "type": "string", "max_bytes": 32},
		{"name": "created_at", "type": "timestamp", "block_time": true},
		{"name": "text", "type": "string", "max_bytes": 130000},
		{"name": "tags", "type": "string_array", "optional": true, "max_bytes": 8, "max_items": 256},
		{"name": "quote", "type": "string", "optional": true, "max_bytes": 32, "references": "notes"}
	],
	"primary_key": ["id"],
	"write": {"owner_field": "owner", "takedown_roles": ["moderator"]},
	"indexes": [{"name": "by_tag", "fields": ["tags"]}],
	"pins": {"order_by": "created_at", "indexes": ["primary", "by_tag"], "paths": [{"path": "quote", "pin_limit": 16}]}
}]}`

// listEntries returns the value of each entry of the latest snapshot, by tree name and key.
func (f *fixture) listEntries() map[[2]string]string {
	entries, snapshot := map[[2]string]string{}, f.store.Latest()
	for _, tree := range snapshot.ListTrees() {
		if err := snapshot.Tree(tree.Name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
			entries[[2]string{tree.Name, string(key)}] = string(value)
			return true
		}); err != nil {
			f.Fatal(err)
		}
	}
	return entries
}

// measureBlock executes a block, and compares the states before and after it. For each entry that differs,
// it counts the key and the larger of the two values.
func (f *fixture) measureBlock(writes ...*write.Signed) (effects *state.Effects, entryCount, byteCount int) {
	before := f.listEntries()
	effects = f.executeBlock(writes...)
	for name, value := range f.listEntries() {
		if previous, found := before[name]; (!found || previous != value) && name[0] != "$rules" {
			entryCount, byteCount = entryCount+1, byteCount+len(name[1])+max(len(previous), len(value))
		}
		delete(before, name)
	}
	for name, previous := range before {
		entryCount, byteCount = entryCount+1, byteCount+len(name[1])+len(previous)
	}
	return effects, entryCount, byteCount
}

func (f *fixture) newNote(id, owner string, textBytes, tagCount int, quote any) write.Operation {
	tags := make([]string, tagCount)
	for index := range tags {
		tags[index] = fmt.Sprint(index)
	}
	return f.newPut("notes", fields{"id": id, "owner": owner, "text": strings.Repeat("x", textBytes), "tags": tags, "quote": quote})
}

func TestWorkIncludesReferrersOfTheSameBlock(t *testing.T) {
	for _, isOneWrite := range []bool{true, false} {
		f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{MaxBlockWork: 8 << 10})
		var operations []write.Operation
		for index := range 16 {
			operations = append(operations, f.newNote(fmt.Sprint(index), "ann", 1, 1, "target"))
		}
		target := f.newNote("target", "ann", 128000, 0, nil)
		writes := []*write.Signed{f.signWrite("ann", operations...), f.signWrite("ann", target)}
		if isOneWrite {
			writes = []*write.Signed{f.signWrite("ann", append(operations, target)...)}
		}
		outcomes := f.executeBlock(append(writes, f.signWrite("bob", f.newNote("other", "bob", 1, 1, nil)))...).Outcomes
		if status, otherStatus := outcomes[len(writes)-1].Result.Status, outcomes[len(writes)].Result.Status; status != write.TooExpensive || otherStatus != write.Applied {
			t.Errorf("with isOneWrite %t, statuses are %v and %v, expected too_expensive for 4 MB of pins, and applied", isOneWrite, status, otherStatus)
		}
	}
}

func TestWorkIncludesDisplacedReferrers(t *testing.T) {
	const targetCount, maxBlockWork = 20, 4 << 10
	s := schematest.Parse(t, socialschema.JSON)
	newQuote := func(id string, target, textBytes int) fields {
		return fields{"id": id, "owner": "ann", "topic": "t", "text": strings.Repeat("x", textBytes), "quote": fmt.Sprint("target", target), "created_at": time.Unix(0, 0)}
	}
	seed := newFixture(t, s, state.Options{})
	var documents []schema.Document
	var writes []*write.Signed
	for index := range 16 * targetCount {
		documents = append(documents, seed.encodeDocument("posts", newQuote(fmt.Sprint("long", index), index/16, 16<<10)))
		writes = append(writes, seed.signWrite("ann", seed.newPut("posts", newQuote(fmt.Sprint("empty", index), index/16, 0))))
	}
	f := newFixture(t, s, state.Options{MaxBlockWork: maxBlockWork}, documents...)
	effects, _, byteCount := f.measureBlock(append(writes, seed.signWrite("bob", f.newLike("bob", "p")))...)
	if limit := maxBlockWork * state.WorkUnitBytes * 3 / 2; byteCount > limit || byteCount < limit/4 {
		t.Errorf("the block rewrote %d bytes, expected %d to %d", byteCount, limit/4, limit)
	}
	if status := effects.Outcomes[len(writes)].Result.Status; status != write.Applied {
		t.Errorf("the status of another account's write is %v, expected applied", status)
	}
	f.checkRoot()
}

func TestManyAccountsShareTheLimitOfABlock(t *testing.T) {
	const maxBlockWork, accountCount = 1 << 10, 200
	s := schematest.Parse(t, notesSchemaJSON)
	seed := newFixture(t, s, state.Options{})
	var accounts []schema.Document
	var writes []*write.Signed
	for index := range accountCount {
		owner := fmt.Sprint("u", index)
		accounts = append(accounts, (&write.Account{Owner: owner, Keys: derivePublicKeys(owner)}).Encode(s))
		writes = append(writes, seed.signWrite(owner, seed.newNote(owner, owner, 8000, 0, nil)))
	}
	_, _, byteCount := newFixture(t, s, state.Options{MaxBlockWork: maxBlockWork}, accounts...).measureBlock(writes...)
	if limit := maxBlockWork * state.BlockWorkFactor * state.WorkUnitBytes; byteCount > limit || byteCount < limit*3/4 {
		t.Errorf("the block rewrote %d bytes, expected %d to %d", byteCount, limit*3/4, limit)
	}
}

func TestBlockOfManyWritesIsSplitOnlyAboveItsLimit(t *testing.T) {
	const writeCount, writeWorkBytes = 2048, 512
	f := newDefaultFixture(t)
	var writes []*write.Signed
	for range writeCount {
		writes = append(writes, f.signWrite("ann", newKeyOperation(write.Check, "posts", "absent")))
	}
	for _, spareUnitCount := range []int{0, -1} {
		maxBlockWork := writeCount*writeWorkBytes/state.WorkUnitBytes/state.BlockWorkFactor + spareUnitCount
		machine, groupCount := newFixture(t, schematest.Parse(t, testSchemaJSON), state.Options{MaxBlockWork: maxBlockWork}).machine, 0
		err := machine.Prepare(state.Input{Height: 1, Timestamp: f.timestamp + 1, Rules: state.CurrentRulesVersion, Writes: writes}, func(group *state.PreparedGroup) error {
			groupCount++
			_, _, err := machine.Commit(group)
			return err
		})
		if isSplit := groupCount > 1; err != nil || isSplit != (spareUnitCount < 0) {
			t.Errorf("with %d spare units, the block has %d groups and error %v, expected a split only without them", spareUnitCount, groupCount, err)
		}
	}
}

func TestLargeReferrersCannotPreventDeletion(t *testing.T) {
	// With 1 tag, the deletion of a target exceeds the limit of a block, and each referrer fits that of a write.
	const maxBlockWork = 4 << 10
	for _, tagCount := range []int{0, 1} {
		f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{MaxBlockWork: []int{0, maxBlockWork}[tagCount]})
		for _, target := range []string{"deleted", "taken down"} {
			f.expectStatus(write.Applied, "ann", f.newNote(target, "ann", 1, 0, nil))
			for index := range 16 {
				f.expectStatus(write.Applied, "bob", f.newNote(fmt.Sprint(target, index), "bob", 66000, tagCount, target))
			}
		}
		if tagCount == 0 {
			f.expectStatus(write.Applied, "ann", f.newNote("deleted", "ann", 2, 0, nil))
		}
		effects := f.executeBlock(
			f.signWrite("ann", newKeyOperation(write.Delete, "notes", "deleted")),
			f.signWrite("moderator", newKeyOperation(write.Takedown, "notes", "taken down")),
			f.signWrite("cat", f.newNote("other", "cat", 1, 1, nil)))
		if len(effects.Deferred) != tagCount {
			t.Errorf("with %d tags, %d writes were deferred, expected %d", tagCount, len(effects.Deferred), tagCount)
		}
		f.executeBlock(state.VerifyWrites(effects.Deferred, testVerifier)...)
		if f.readBody("notes", "deleted") != nil || f.readBody("notes", "taken down") != nil || f.readBody("notes", "other") == nil {
			t.Errorf("with %d tags, a write was not applied", tagCount)
		}
		f.checkRoot()
	}
}

func TestWorkIncludesDocumentsThatAreOnlyRead(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{MaxBlockWork: 4 << 10})
	f.expectStatus(write.Applied, "ann", f.newNote("long", "ann", 100000, 0, nil))
	checks := slices.Repeat([]write.Operation{newKeyOperation(write.Check, "notes", "long")}, 11)
	f.expectStatus(write.TooExpensive, "bob", checks...)
	f.expectStatus(write.Applied, "bob", checks[1:]...)
}

func TestPruningAfterAnOutageTakesSeveralBlocks(t *testing.T) {
	const maxBlockWork = 100
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{MaxBlockWork: maxBlockWork})
	for range 25 {
		var writes []*write.Signed
		for range 10 {
			writes = append(writes, f.signWrite("ann", newKeyOperation(write.Check, "notes", "absent")))
		}
		f.executeBlock(writes...)
	}
	f.timestamp += time.Hour.Microseconds()
	for _, expected := range []uint64{150, 50, 0} {
		if f.executeBlock(); f.countLeaves(write.ResultsTree) != expected {
			t.Errorf("found %d results, expected %d", f.countLeaves(write.ResultsTree), expected)
		}
	}
}

// drawJoinSchema returns collections "c0" and up, with random references, indexes, embedded values and pins.
func drawJoinSchema(t *testing.T, random *rand.Rand, collectionCount int) *schema.Schema {
	getName := func(number int) string { return fmt.Sprint("c", number) }
	collections, targets := make([]schema.CollectionDefinition, collectionCount), make([]map[string]int, collectionCount)
	for number := range collections {
		c := &collections[number]
		c.Name, c.PrimaryKey, targets[number] = getName(number), []string{"id"}, map[string]int{}
		for _, name := range []string{"id", "a", "b"} {
			target := random.IntN(collectionCount)
			targets[number][name] = target
			c.Fields = append(c.Fields, schema.FieldDefinition{Name: name, Type: "string", MaxBytes: 8, Optional: name == "b", References: getName(target)})
			if embedded := &collections[target].Embedded; len(*embedded) < 2 && random.IntN(2) == 0 {
				definition := schema.EmbeddedDefinition{Name: fmt.Sprint("e", len(*embedded)), Count: c.Name, By: name}
				if name == "id" {
					definition = schema.EmbeddedDefinition{Name: definition.Name, Record: c.Name}
				}
				*embedded = append(*embedded, definition)
			}
		}
		c.Fields = append(c.Fields, schema.FieldDefinition{Name: "rank", Type: "int"}, schema.FieldDefinition{Name: "text", Type: "string"},
			schema.FieldDefinition{Name: "tags", Type: "string_array", Optional: true, MaxBytes: 64, MaxItems: 256})
	}
	for number := range collections {
		c := &collections[number]
		c.Pins = &schema.PinsDefinition{OrderBy: "rank", Indexes: []string{[]string{"primary", "i0"}[random.IntN(2)]}}
		columnLists := [][]string{{"a", "rank"}, {"tags"}, {"b", "rank"}, {"tags", "a"}}
		if len(c.Embedded) > 0 && c.Embedded[0].Count != "" {
			columnLists = append(columnLists, []string{"tags", "e0"})
		}
		for index, columns := range columnLists {
			if index == 0 || random.IntN(2) == 0 {
				c.Indexes = append(c.Indexes, schema.IndexDefinition{Name: fmt.Sprint("i", index), Fields: columns, Sparse: columns[0] == "b"})
				if index > 0 && random.IntN(2) == 0 {
					c.Pins.Indexes = append(c.Pins.Indexes, fmt.Sprint("i", index))
				}
			}
		}
		for _, name := range []string{"a", "b"}[random.IntN(2):] {
			path := name
			for depth := random.IntN(3); depth >= 0; depth-- {
				c.Pins.Paths = append(c.Pins.Paths, schema.PinDefinition{Path: path, PinLimit: 1 + random.IntN(6)})
				path += []string{".a", ".b"}[random.IntN(2)]
			}
		}
	}
	s, err := schema.Compile(schema.Definition{Version: schema.Version, Collections: collections})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func (f *fixture) drawJoinOperation(random *rand.Rand, collectionCount int) write.Operation {
	drawID := func() string { return fmt.Sprint(min(random.IntN(16), random.IntN(16))) }
	collection := fmt.Sprint("c", random.IntN(collectionCount))
	if draw := random.IntN(100); draw < 20 {
		return newKeyOperation([]write.Kind{write.Takedown, write.Delete}[min(draw, 1)], collection, drawID())
	}
	tags := make([]string, random.IntN(1<<random.IntN(4)))
	for index := range tags {
		tags[index] = strings.Repeat(drawID(), 1+random.IntN(30))
	}
	content := fields{"id": drawID(), "a": drawID(), "rank": random.IntN(5), "text": strings.Repeat("x", random.IntN(1<<random.IntN(13))), "tags": tags}
	if random.IntN(3) > 0 {
		content["b"] = drawID()
	}
	return f.newPut(collection, content)
}

func TestWorkBoundsRewrittenBytesForRandomSchemas(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			collectionCount, maxBlockWork := 1+random.IntN(3), 32<<random.IntN(6)
			f := newFixture(t, drawJoinSchema(t, random, collectionCount), state.Options{MaxBlockWork: maxBlockWork})
			// The collections need the admin role, and an account's writes wait behind one that does not fit.
			accounts := []string{"admin", "ann", "bob"}
			f.executeBlock(f.signWrite("admin",
				write.Operation{Kind: write.SetRoles, Account: &write.Account{Owner: "ann", Roles: []string{write.RoleAdmin}}},
				write.Operation{Kind: write.SetRoles, Account: &write.Account{Owner: "bob", Roles: []string{write.RoleAdmin}}}))
			totalWorkBytes, totalRewrittenBytes := 0, 0
			for range 30 {
				writes, hasDeletion := make([]*write.Signed, 1+random.IntN(1<<random.IntN(5))), false
				for index := range writes {
					operations := make([]write.Operation, 1+random.IntN(1<<random.IntN(3)))
					for position := range operations {
						operations[position] = f.drawJoinOperation(random, collectionCount)
					}
					writes[index] = f.signWrite(accounts[random.IntN(len(accounts))], operations...)
				}
				effects, entryCount, byteCount := f.measureBlock(writes...)
				for index, outcome := range effects.Outcomes {
					status, isDeletion := outcome.Result.Status, len(writes[index].Operations) == 1 && writes[index].Operations[0].Kind != write.Put
					if hasDeletion = hasDeletion || isDeletion && status == write.Applied; index == 0 && status == write.Pending || isDeletion && status == write.TooExpensive {
						t.Fatalf("height %d: write %d, with isDeletion %t, has status %v", f.height, index, isDeletion, status)
					}
				}
				if limit := maxBlockWork * state.BlockWorkFactor * state.WorkUnitBytes; byteCount > effects.WorkBytes || byteCount > limit && !hasDeletion {
					t.Fatalf("height %d: rewrote %d bytes, expected at most the work %d and the limit %d", f.height, byteCount, effects.WorkBytes, limit)
				}
				totalWorkBytes, totalRewrittenBytes = totalWorkBytes+effects.WorkBytes, totalRewrittenBytes+byteCount+entryCount*state.WorkUnitBytes
			}
			// A rewritten entry may also be read twice: from the primary index, and from the one that carries the pins.
			if totalWorkBytes > 3*totalRewrittenBytes {
				t.Errorf("work is %d bytes, expected at most 3 times the %d of the rewritten entries", totalWorkBytes, totalRewrittenBytes)
			}
			f.checkRoot()
		})
	}
}

// newOversizedFixture returns a fixture, and one write for each of accountCount accounts whose operations exceed the work limit of a block.
func newOversizedFixture(t *testing.T, accountCount int) (f *fixture, writes []*write.Signed) {
	s := schematest.Parse(t, notesSchemaJSON)
	var accounts []schema.Document
	for index := range accountCount {
		accounts = append(accounts, (&write.Account{Owner: fmt.Sprint(index), Keys: derivePublicKeys(fmt.Sprint(index))}).Encode(s))
	}
	f = newFixture(t, s, state.Options{MaxBlockWork: 8 << 10}, accounts...)
	f.rules = state.RulesVersion2
	f.expectStatus(write.Applied, "ann", f.newNote("long", "ann", 100000, 0, nil))
	f.rules = state.RulesVersion3
	for index := range accountCount {
		writes = append(writes, f.signWrite(fmt.Sprint(index), slices.Repeat([]write.Operation{newKeyOperation(write.Check, "notes", "long")}, 50)...))
	}
	return f, writes
}

func TestOperationsOfDiscardedGroupsAreLimited(t *testing.T) {
	for rules, expectedCount := range map[state.RulesVersion]int{state.RulesVersion2: 44, state.RulesVersion3: 7} {
		f, writes := newOversizedFixture(t, 48)
		f.rules = rules
		effects := f.executeBlock(writes...)
		if resultCount := len(writes) - len(effects.Deferred); resultCount != expectedCount {
			t.Errorf("rules version %d: %d writes have a result, expected %d", rules, resultCount, expectedCount)
		}
		for len(effects.Deferred) > 0 {
			effects = f.executeBlock(state.VerifyWrites(effects.Deferred, testVerifier)...)
			if status := effects.Outcomes[0].Result.Status; status != write.TooExpensive {
				t.Fatalf("rules version %d: the first write of a block has status %v, expected %v", rules, status, write.TooExpensive)
			}
		}
	}
}

func TestOneOversizedWriteDefersNoOtherAccount(t *testing.T) {
	f, writes := newOversizedFixture(t, 1)
	for len(writes) < 4096 {
		writes = append(writes, f.signWrite([]string{"ann", "bob", "cat"}[len(writes)%3], newKeyOperation(write.Check, "notes", "absent")))
	}
	if effects := f.executeBlock(writes...); len(effects.Deferred) != 0 || effects.Outcomes[0].Result.Status != write.TooExpensive {
		t.Errorf("%d writes are deferred and the first has status %v, expected 0 and %v", len(effects.Deferred), effects.Outcomes[0].Result.Status, write.TooExpensive)
	}
}
