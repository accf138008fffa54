package query_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var schemaCount = flag.Int("schemas", 50, "number of random schemas, each with 25 random queries")

func TestRandomQueriesMatchNaiveEvaluator(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	checkRandomQueries(t, querytest.NewGenerator, *schemaCount,
		"lookup", "scan", "merge", "aggregate", "embedded", "pinned", "reused", "copy", "exclusion", "joined exclusion", "key list exclusion", "truncation", "offset")
}

func TestRandomTimelinesMatchNaiveEvaluator(t *testing.T) {
	checkRandomQueries(t, querytest.NewTimelineGenerator, *schemaCount/4, "merge", "activity set", "witness", "pinned", "exclusion", "truncation")
}

// checkRandomQueries also fails unless some query returns a row through each of features.
func checkRandomQueries(t *testing.T, newGenerator func(seed uint64) *querytest.Generator, seedCount int, features ...string) {
	coverage := map[string]int{}
	for seed := range uint64(seedCount) {
		g := newGenerator(seed)
		f := newFixture(t, g.Schema, g.GenerateRecords())
		for number := range 25 {
			generated := g.GenerateQuery()
			r, siblings, page := request{template: generated.Template, parameters: generated.Parameters, isCompact: number%3 != 0}, generated.Siblings, generated.Page
			t.Run(fmt.Sprintf("seed %d query %d", seed, number), func(t *testing.T) {
				f.TB = t
				if _, err := f.execute(r, f.prover); errors.Is(err, query.ErrCostLimit) {
					coverage["over the cost limit"]++
					return
				}
				t.Logf("template %s\nparameters %q", r.template, r.parameters)
				evaluator := naiveEvaluator{f, r.parameters, map[string][]fields{}}
				expected := evaluator.evaluate(siblings, page)
				checkEqual(t, "bypassed answer", f.read(r.withBypass()).Decode(), expected)
				result := f.read(r)
				checkEqual(t, "answer", result.Decode(), expected)
				checkProveEqualsExecute(f, r)
				for _, collection := range f.schema.Collections {
					coverage["copy"] += len(f.prover.Selections[collection.GetFrequentTree()])
				}
				if tree := page.Collection + "/" + page.Index; len(f.prover.Selections[tree+"/$activity"]) > 0 {
					if coverage["activity set"] += result.Page().Len(); len(f.prover.Selections[tree]) == 0 {
						coverage["witness"] += result.Page().Len()
					}
				}
				checkWeakenedProofs(f, r, expected, g.Rand)
				if !page.IsSingle && !page.IsKeyList && !page.Count && page.Sum == "" {
					checkPaging(evaluator, r, page)
				}
				recordCoverage(coverage, result, page)
			})
		}
	}
	t.Log(coverage)
	for _, name := range features {
		if coverage[name] == 0 {
			t.Errorf("no query returned a row through %q", name)
		}
	}
}

func recordCoverage(coverage map[string]int, result query.Result, page *querytest.Node) {
	for _, step := range result.Explain() {
		coverage[step.Operator] += step.RowCount
		coverage["pinned"] += step.PinnedCount
		coverage["reused"] += step.ReusedCount
	}
	for name, isUsed := range map[string]bool{
		"exclusion": page.Excludes != nil, "truncation": result.Page().IsTruncated(), "offset": page.Offset > 0,
		"key list exclusion": page.IsKeyList && page.Excludes != nil,
		"joined exclusion":   slices.ContainsFunc(page.Excludes, func(n *querytest.Node) bool { return n.Joins != nil }),
	} {
		if isUsed {
			coverage[name] += result.Page().Len()
		}
	}
}

// checkProveEqualsExecute checks that the server's shortcuts select what the client reads.
func checkProveEqualsExecute(f *fixture, r request) {
	proven := f.prove(r)
	f.prover.Reset()
	must(f.execute(r, f.prover))
	if executed := must(f.prover.AppendProof(nil)); !bytes.Equal(proven, executed) {
		f.Fatalf("Prove gives a proof of %d bytes, and Execute another one of %d bytes", len(proven), len(executed))
	}
}

// checkWeakenedProofs drops selections and parts from a proof under the true root. What is left
// must fail or give the right answer.
func checkWeakenedProofs(f *fixture, r request, expected fields, random *rand.Rand) {
	for range 3 {
		f.prove(r)
		for _, tree := range slices.Sorted(maps.Keys(f.prover.Selections)) {
			selections := f.prover.Selections[tree]
			if len(selections) == 0 || random.IntN(2) == 0 {
				continue
			}
			if victim := random.IntN(len(selections)); random.IntN(2) == 0 {
				selections[victim].Parts &= trie.PartMask(random.Uint32())
			} else {
				f.prover.Selections[tree] = slices.Delete(selections, victim, victim+1)
			}
		}
		if result, err := f.verify(r, must(f.prover.AppendProof(nil))); err == nil {
			checkEqual(f, "answer from a weakened proof", result.Decode(), expected)
		} else if !errors.Is(err, trie.ErrInvalidProof) {
			f.Fatalf("error is %v, expected ErrInvalidProof", err)
		}
	}
}

// checkPaging pages to the end, and from the last page back to the start.
func checkPaging(e naiveEvaluator, r request, page *querytest.Node) {
	all, expected := []any{}, []any{}
	for index, row := range e.findMatches(page, page.Where, nil) {
		if e.findsDocument(page.Excludes, row) {
			continue
		}
		if all = append(all, e.joinRow(page, row)); index >= int(page.Offset) {
			expected = append(expected, all[len(all)-1])
		}
	}
	result := e.read(r)
	rows := result.Page().Decode().([]any)
	for result.HasMore() {
		result = e.read(r.withCursor(result.NextCursor()))
		rows = append(rows, result.Page().Decode().([]any)...)
	}
	checkEqual(e, "rows paged forward", rows, expected)
	checkEqual(e, "last cursor", result.NextCursor(), []byte(nil))
	rows = result.Page().Decode().([]any)
	for hasMore := true; hasMore; hasMore = result.HasMore() {
		result = e.read(r.withCursor(result.PreviousCursor()))
		rows = append(result.Page().Decode().([]any), rows...)
	}
	checkEqual(e, "rows paged backward", rows, all)

	emptyPage := e.read(r.withCursor(result.PreviousCursor()))
	rows = e.read(r.withCursor(emptyPage.NextCursor())).Page().Decode().([]any)
	checkEqual(e, "rows after the empty page before the first row", rows, all[:len(rows)])
}
