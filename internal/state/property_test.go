package state_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

var seedCount = flag.Int("seeds", 60, "number of random histories")

// step is an operation with the fields of its document, or of its key.
type step struct {
	kind       write.Kind
	collection string
	content    fields
}

func (s step) getName() string {
	if s.collection == "likes" {
		return fmt.Sprint("likes/", s.content["owner"], "/", s.content["post"])
	}
	keyField := map[string]string{"profiles": "owner", "settings": "owner", "posts": "id", "moderation": "post"}[s.collection]
	return fmt.Sprint(s.collection, "/", s.content[keyField])
}

// model is an independent statement of the rules for an admin's writes. Its keys come from step.getName.
type model struct {
	documents  map[string]step
	tombstones map[string]bool
}

func (m *model) applyWrite(steps []step, timestamp int64) write.Status {
	documents, tombstones := maps.Clone(m.documents), maps.Clone(m.tombstones)
	for _, s := range steps {
		name := s.getName()
		previous, exists := documents[name]
		if s.kind == write.Delete || s.kind == write.Takedown {
			tombstones[name] = tombstones[name] || s.kind == write.Takedown || exists && s.collection == "posts"
			delete(documents, name)
			continue
		}
		if tombstones[name] {
			return write.KeyDeleted
		}
		s.content = maps.Clone(s.content)
		if _, hasTime := s.content["created_at"]; hasTime && s.kind == write.Put {
			if s.content["created_at"] = time.UnixMicro(timestamp); exists {
				s.content["created_at"] = previous.content["created_at"]
			}
		}
		delete(documents, name)
		for _, other := range documents {
			aliases, _ := s.content["aliases"].([]string)
			otherAliases, _ := other.content["aliases"].([]string)
			if s.content["handle"] != nil && s.content["handle"] == other.content["handle"] ||
				slices.ContainsFunc(aliases, func(alias string) bool { return slices.Contains(otherAliases, alias) }) {
				return write.UniqueViolation
			}
		}
		documents[name] = s
	}
	m.documents, m.tombstones = documents, tombstones
	return write.Applied
}

// generator draws steps over few keys, so that cycles, self-quotes, late targets and promotions are common.
type generator struct {
	*rand.Rand
	userCount, postCount int
	// firstPost grows, because deleted ids cannot be used again.
	firstPost int
}

func (g *generator) drawUser() string { return fmt.Sprint("u", g.IntN(g.userCount)) }

func (g *generator) drawPost() string {
	return fmt.Sprint("p\x00", g.firstPost+min(g.IntN(g.postCount), g.IntN(g.postCount)))
}

func (g *generator) drawOptional(value any) any {
	if g.IntN(4) == 0 {
		return nil
	}
	return value
}

func (g *generator) drawWords() any {
	return g.drawOptional([]string{fmt.Sprint("w", g.IntN(12)), fmt.Sprint("w", g.IntN(12))}[:g.IntN(3)])
}

func (g *generator) drawStep() step {
	createdAt, text := time.Unix(g.Int64N(5), 0), strings.Repeat("x", 20*g.IntN(3))
	s := []step{
		{collection: "profiles", content: fields{"owner": g.drawUser()}},
		{collection: "profiles", content: fields{
			"owner": g.drawUser(), "handle": g.drawOptional(fmt.Sprint("h", g.IntN(6))), "aliases": g.drawWords(), "favorite": g.drawOptional(g.drawPost()),
		}},
		{collection: "settings", content: fields{"owner": g.drawUser(), "theme": g.IntN(3)}},
		{collection: "moderation", content: fields{"post": g.drawPost(), "reason": text}},
		{collection: "likes", content: fields{"owner": g.drawUser(), "post": g.drawPost(), "created_at": createdAt}},
		{collection: "posts", content: fields{
			"id": g.drawPost(), "owner": g.drawUser(), "created_at": createdAt, "text": text, "score": g.IntN(7) - 3,
			"tags": g.drawWords(), "quote": g.drawOptional(g.drawPost()),
		}},
	}[[]int{0, 1, 2, 3, 4, 4, 5, 5, 5, 5}[g.IntN(10)]]
	switch draw := g.IntN(200); {
	case draw == 0:
		s.kind = write.Takedown
	case draw < 10 || draw < 60 && s.collection != "posts":
		s.kind = write.Delete
	case draw < 130:
		s.kind = write.Import
	default:
		s.kind = write.Put
	}
	return s
}

func (f *fixture) signSteps(steps []step) *write.Signed {
	var operations []write.Operation
	for _, s := range steps {
		operation := f.newPut(s.collection, s.content)
		operation.Kind = s.kind
		operations = append(operations, operation)
	}
	return f.signWrite(write.AdminAccount, operations...)
}

// executeRandomBlock executes one block on both the machine and the model, and compares the statuses.
func (f *fixture) executeRandomBlock(g *generator, m *model) {
	var batches [][]step
	var writes []*write.Signed
	for range g.IntN(1 << g.IntN(6)) {
		steps := make([]step, 1+g.IntN(3))
		for index := range steps {
			steps[index] = g.drawStep()
		}
		batches, writes = append(batches, steps), append(writes, f.signSteps(steps))
	}
	effects := f.executeBlock(writes...)
	for position, outcome := range effects.Outcomes {
		if status := outcome.Result.Status; status == write.Pending || status == write.TooExpensive {
			continue // The comparison of the documents shows that the write had no effect.
		}
		if expected := m.applyWrite(batches[position], f.timestamp); outcome.Result.Status != expected {
			f.Fatalf("height %d, write %d: status is %v (%v), expected %v", f.height, position, outcome.Result.Status, outcome.Reason, expected)
		}
	}
	g.firstPost += g.IntN(2)
}

func (f *fixture) checkDocuments(m *model) {
	f.Helper()
	documents, err := statetest.ReadDocuments(f.store.Latest(), f.machine.GetSchema())
	if err != nil {
		f.Fatal(err)
	}
	actual, expected := map[string]string{}, map[string]string{}
	for _, document := range documents {
		if document.Collection[0] != '$' {
			actual[document.Collection+string(document.Key)] = string(document.Body)
		}
	}
	for _, s := range m.documents {
		document := f.encodeDocument(s.collection, s.content)
		expected[document.Collection+string(document.Key)] = string(document.Body)
	}
	if !maps.Equal(expected, actual) {
		f.Fatalf("height %d: documents differ (-expected +actual):\n%s", f.height, cmp.Diff(expected, actual))
	}
}

// drawSchema returns the test schema with random pin limits and pin indexes, or without pins.
func drawSchema(t *testing.T, random *rand.Rand) *schema.Schema {
	definition := schematest.Parse(t, testSchemaJSON).CopyDefinition()
	dropsPins := random.IntN(4) == 0
	for number := range definition.Collections {
		collection := &definition.Collections[number]
		if dropsPins || collection.Pins == nil {
			collection.Pins = nil
			continue
		}
		for index := range collection.Pins.Paths {
			collection.Pins.Paths[index].PinLimit = 1 + random.IntN(3)
		}
		if collection.Name == "posts" {
			collection.Pins.Indexes = [][]string{{"by_tag", "by_likes"}, {"by_owner"}, {"by_quote", "primary"}}[random.IntN(3)]
		}
	}
	compiled, err := schema.Compile(definition)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func newHistory(t *testing.T, seed int, options state.Options) (*fixture, *generator, *model) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	g := &generator{Rand: random, userCount: 1 + random.IntN(6), postCount: 3 + random.IntN(25)}
	return newFixture(t, drawSchema(t, random), options), g, &model{map[string]step{}, map[string]bool{}}
}

func TestRootEqualsNaiveRebuildAfterEachBlock(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			// A third of the histories have a work limit that defers and rejects many writes.
			f, g, m := newHistory(t, seed, state.Options{MaxBlockWork: []int{0, 0, 400}[seed%3]})
			for range 40 {
				f.executeRandomBlock(g, m)
				f.checkDocuments(m)
				f.checkRoot()
			}
		})
	}
}

func TestEqualBlocksGiveEqualRootsAcrossRestarts(t *testing.T) {
	options := state.Options{MaxBlockWork: 600}
	for seed := range 5 {
		first, firstGenerator, firstModel := newHistory(t, seed, options)
		second, secondGenerator, secondModel := newHistory(t, seed, options)
		for range 30 {
			first.executeRandomBlock(firstGenerator, firstModel)
			second.restartMachine(options)
			second.executeRandomBlock(secondGenerator, secondModel)
			if first.store.Latest().Root() != second.store.Latest().Root() {
				t.Fatalf("seed %d: roots differ at height %d", seed, first.height)
			}
		}
	}
}

func TestVersion1BackfillUnderWritesGivesNaiveRoot(t *testing.T) {
	// This limit backfills about three posts in each block under rules version 1.
	options := state.Options{MaxBlockWork: 1000}
	for seed := range *seedCount / 4 {
		f, g, m := newHistory(t, seed, options)
		g.postCount += 30
		f.rules = state.RulesVersion1
		for range 25 {
			f.executeRandomBlock(g, m)
		}
		definition := f.machine.GetSchema().CopyDefinition()
		posts, likes := &definition.Collections[2], &definition.Collections[3]
		posts.Indexes = append(posts.Indexes,
			schema.IndexDefinition{Name: "by_score", Fields: []string{"score", "like_count"}, Countable: true},
			schema.IndexDefinition{Name: "by_tag_and_owner", Fields: []string{"tags", "owner"}})
		likes.Indexes = append(likes.Indexes, schema.IndexDefinition{Name: "by_time", Fields: []string{"created_at"}})
		f.expectStatus(write.Applied, write.AdminAccount, f.newSetSchema(definition))

		blockCount := 0
		for ; len(f.loadCatalog().ListTasks()) > 0; blockCount++ {
			if seed%2 == 0 && blockCount == 2 {
				f.rules = state.RulesVersion2
			}
			f.executeRandomBlock(g, m)
			f.restartMachine(options)
		}
		if blockCount <= 3 {
			t.Errorf("seed %d: the backfill of 3 indexes took %d blocks, expected more", seed, blockCount)
		}
		f.checkDocuments(m)
		f.checkRoot()
	}
}
