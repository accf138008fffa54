package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// streamingProver lets Prove use the join prover, and counts its scans.
type streamingProver struct {
	*trietest.Prover
	scanCount int
}

func (p *streamingProver) VisitScan(visitor trie.EntryVisitor, tree string, r trie.Range, descending bool, limit int, parts trie.PartMask) error {
	p.scanCount++
	entries, err := p.Scan(nil, tree, r, descending, limit, parts)
	for _, entry := range entries {
		visitor.VisitEntry(entry.Key, trie.NewValue(entry.Parts...))
	}
	return err
}

// compareProvers compares the proofs of each page of r, and of the page before each. It reports whether the join
// prover has run, and adds the rows of each source to coverage. One executor is reused, as on a replica.
func compareProvers(f *fixture, executor *query.Executor, r request, coverage map[string]int) bool {
	plan, streaming := must(query.NewPlan(f.schema, []byte(r.template))), &streamingProver{Prover: f.prover}
	comparePage := func(cursor []byte) query.Result {
		f.prover.Reset()
		r.isCompact = !r.isCompact
		executor.TierReader = f.newExecutor(r).TierReader
		if err := executor.Prove(plan, must(r.encodeArguments()), cursor, streaming); err != nil {
			f.Fatalf("prove %s: %v", r.template, err)
		}
		actual := must(f.prover.AppendProof(nil))
		f.prover.Reset()
		result := must(f.execute(r.withCursor(cursor), f.prover))
		if expected := must(f.prover.AppendProof(nil)); !bytes.Equal(actual, expected) {
			f.Fatalf("template %s with parameters %q and cursor %x: the proof has %d bytes and differs from the executor's of %d",
				r.template, r.parameters, cursor, len(actual), len(expected))
		}
		return result
	}
	result := comparePage(nil)
	if streaming.scanCount == 0 {
		return false
	}
	for ; ; result = comparePage(result.NextCursor()) {
		for _, step := range result.Explain()[1:] {
			if step.Operator == "lookup" {
				coverage["pinned"] += step.PinnedCount
				coverage["reused"] += step.ReusedCount
				coverage["looked up"] += step.RowCount - step.PinnedCount - step.ReusedCount
			}
		}
		if comparePage(result.PreviousCursor()); !result.HasMore() {
			return true
		}
	}
}

// generateLookups returns joins by the primary keys of a querytest schema.
func generateLookups(g *querytest.Generator, depth int) (joins []query.Node) {
	for number := range min(depth, 1+g.IntN(3)) {
		collection := g.Schema.Collections[2+[]int{0, 0, 0, 1, 1, 2, 3}[g.IntN(7)]]
		join := query.Node{Name: fmt.Sprint("join", number), Collection: collection.Name, Join: generateLookups(g, depth-1)}
		if len(collection.PrimaryKey) == 2 {
			first := collection.PrimaryKey[0]
			join.Where = []query.Condition{{Field: first.Name, Op: query.Equal, Value: map[string]any{"to_a": "a", "number": 0}[first.Name]}}
		}
		parentField := "to_" + collection.Name
		if collection.Name > "b" || g.IntN(5) == 0 {
			parentField = []string{"id", "word", "to_a"}[g.IntN(3)]
		}
		join.Where = append(join.Where, query.Condition{Field: collection.PrimaryKey[len(join.Where)].Name, Op: query.Equal, Parent: parentField})
		joins = append(joins, join)
	}
	return joins
}

func requireCoverage(t *testing.T, coverage map[string]int) {
	t.Log(coverage)
	for _, source := range []string{"pinned", "reused", "looked up"} {
		if coverage[source] < 100 {
			t.Errorf("%d rows were %s, expected at least 100", coverage[source], source)
		}
	}
}

func TestJoinProverEqualsExecutor(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	var executor query.Executor
	t.Run("random queries", func(t *testing.T) {
		coverage := map[string]int{}
		for seed := range uint64(*schemaCount) {
			g := querytest.NewGenerator(seed)
			f := newFixture(t, g.Schema, g.GenerateRecords())
			for number := range 20 {
				generated := g.GenerateQuery()
				r := request{template: generated.Template, parameters: generated.Parameters}
				// Few generated queries have the join prover's shape, so most get other joins.
				if page := generated.Page.Node; number%4 != 0 && !page.Count && page.Sum == "" {
					page.Join, page.Exclude, page.ScanLimit = generateLookups(g, 3), nil, 0
					r = request{template: encodeJSON(query.Template{Node: page}), parameters: fields{}}
					for _, where := range page.Where {
						if where.Parameter != "" {
							r.parameters[where.Parameter] = generated.Parameters[where.Parameter]
						}
					}
				}
				if _, err := f.execute(r, f.prover); !errors.Is(err, query.ErrInvalidQuery) {
					compareProvers(f, &executor, r, coverage)
				}
			}
		}
		requireCoverage(t, coverage)
	})
	t.Run("feeds", func(t *testing.T) {
		coverage := map[string]int{}
		for seed := range uint64(24) {
			random := rand.New(rand.NewPCG(seed, 5))
			s := loadSocialSchema(1<<(seed%4), [][]string{{"by_topic"}, {"by_topic", "by_owner"}, {"primary", "by_topic", "by_owner"}}[seed%3]...)
			f := newFixture(t, s, generateSocialRecords(random, 1+random.IntN(90)))
			for timeline, subject := range []string{"t1", getUserID(int(seed % 12)), getUserID(1 + int(seed%2))} {
				r := newFeedRequest(socialschema.Timeline(timeline), subject, 1+random.IntN(20))
				if seed%5 == 0 {
					r.parameters["viewer"] = nil
				}
				if !compareProvers(f, &executor, r, coverage) {
					t.Fatalf("the join prover did not prove %s", r.template)
				}
			}
		}
		requireCoverage(t, coverage)
	})
}
