package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// variantGenerator makes schemas that differ only in their indexes, and queries that are independent of those.
// Its domains are small, so that indexes overlap and values collide.
type variantGenerator struct {
	*rand.Rand
	primaryKey []string
	records    []schema.Record
	// columns is the order of fields from which the indexes and the queries deviate at random.
	columns []string
}

func newVariantGenerator(seed uint64) *variantGenerator {
	g := &variantGenerator{Rand: rand.New(rand.NewPCG(seed, 2)), columns: []string{"k", "l", "a", "serial", "optional", "tags"}}
	g.primaryKey = [][]string{{"serial"}, {"k", "l"}, {"l", "a", "k"}}[g.IntN(3)]
	g.Shuffle(len(g.columns), func(i, j int) { g.columns[i], g.columns[j] = g.columns[j], g.columns[i] })
	for _, serial := range g.Perm(30) {
		document := fields{"serial": serial, "k": g.IntN(4), "l": g.IntN(4), "a": g.IntN(3), "tags": []any{fmt.Sprint(g.IntN(3)), fmt.Sprint(g.IntN(3))}}
		if g.IntN(4) > 0 {
			document["optional"] = g.IntN(3)
		}
		g.records = append(g.records, schema.Record{Collection: "c", Fields: document})
	}
	return g
}

func (g *variantGenerator) generateColumns(count int) []string {
	columns := slices.Clone(g.columns)
	for index := range count {
		if other := index + g.IntN(len(columns)-index); g.IntN(3) == 0 {
			columns[index], columns[other] = columns[other], columns[index]
		}
	}
	return columns[:count]
}

func (g *variantGenerator) generateSchema() *schema.Schema {
	collection := schema.CollectionDefinition{Name: "c", PrimaryKey: g.primaryKey, Fields: []schema.FieldDefinition{
		{Name: "k", Type: "int"}, {Name: "l", Type: "int"}, {Name: "a", Type: "int"}, {Name: "serial", Type: "int"},
		{Name: "optional", Type: "int", Optional: true}, {Name: "tags", Type: "string_array", MaxBytes: 4, MaxItems: 2},
	}}
	for number := range 6 {
		index := schema.IndexDefinition{Name: fmt.Sprint("index", number), Fields: g.generateColumns(1 + g.IntN(4)), Sparse: g.IntN(2) == 0, Countable: g.IntN(2) == 0}
		canBeUnique := slices.Contains(index.Fields, "serial") && (index.Sparse || !slices.Contains(index.Fields, "optional"))
		if index.Unique = canBeUnique && g.IntN(2) == 0; g.IntN(8) == 0 {
			index.Backfill = schema.BackfillRunning
		}
		collection.Indexes = append(collection.Indexes, index)
	}
	return must(schema.Compile(schema.Definition{Version: schema.Version, Collections: []schema.CollectionDefinition{collection}}))
}

func (g *variantGenerator) generateFilter(hasParent bool) (n query.Node, order []string) {
	n.Collection = "c"
	columns, hasList := g.generateColumns(g.IntN(4)), false
	equalityCount := min(g.IntN(4), len(columns))
	document := g.records[g.IntN(len(g.records))].Fields
	for _, name := range columns[:equalityCount] {
		condition := query.Condition{Field: name, Value: fmt.Sprint(append(flattenValue(document[name]), 0)[0])}
		switch choice := g.IntN(4); {
		case choice == 0 && !hasList:
			condition.Op, condition.Value, hasList = query.In, []string{"2", "0", "3"}, true
		case choice == 1 && name == "optional":
			condition.Op, condition.Value = query.Absent, nil
		case choice == 2 && hasParent && name != "tags":
			condition.Parent, condition.Value = "a", nil
		}
		n.Where = append(n.Where, condition)
	}
	if order = columns[equalityCount:]; len(order) > 0 && g.IntN(3) == 0 {
		n.Where = append(n.Where, query.Condition{Field: order[0], Op: query.Greater, Value: 0})
	}
	return n, order
}

func (g *variantGenerator) generateNode(hasParent bool) query.Node {
	n, order := g.generateFilter(hasParent)
	if g.IntN(8) == 0 {
		n.Count = true
		return n
	}
	n.OrderBy, n.Descending, n.Limit, n.One = order, g.IntN(2) == 0, g.IntN(4), []*bool{nil, nil, new(true), new(false)}[g.IntN(4)]
	switch g.IntN(10) {
	case 0:
		n.Offset = 1
	case 1:
		exclusion, _ := g.generateFilter(true)
		n.Exclude = append(n.Exclude, exclusion)
	case 2, 3:
		join := g.generateNode(true)
		join.Name = "joined"
		n.Join = append(n.Join, join)
	}
	return n
}

// checkSameAnswer compares the answers of the variants that accept r. It returns one, and how many there are.
func checkSameAnswer(variants []*fixture, r request) (first query.Result, answerCount int) {
	var firstSchema []byte
	for _, f := range variants {
		f.prover.Reset()
		result, err := f.execute(r, f.prover)
		if errors.Is(err, query.ErrInvalidQuery) {
			continue
		} else if err != nil {
			f.Fatal(err)
		}
		if answerCount++; answerCount == 1 {
			first, firstSchema = result, f.schema.JSON
		} else if actual, expected := encodeJSON(result), encodeJSON(first); actual != expected {
			f.Fatalf("%s with cursor %x gives\n%s\nunder %s, and\n%s\nunder %s", r.template, r.cursor, actual, f.schema.JSON, expected, firstSchema)
		}
	}
	return first, answerCount
}

func TestIndexesDoNotChangeAnAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	coverage := map[string]int{}
	for seed := range uint64(*schemaCount / 2) {
		g := newVariantGenerator(seed)
		var variants []*fixture
		for range 6 {
			variants = append(variants, newFixture(t, g.generateSchema(), g.records))
		}
		for range 100 {
			page := g.generateNode(false)
			r := request{template: encodeJSON(query.Template{Node: page})}
			result, answerCount := checkSameAnswer(variants, r)
			if answerCount < 2 {
				continue
			}
			if cursor := result.NextCursor(); cursor != nil {
				_, nextCount := checkSameAnswer(variants, r.withCursor(cursor))
				coverage["next page"] += nextCount - 1
			}
			for _, step := range result.Explain() {
				coverage[step.Operator] += step.RowCount
			}
			for name, isUsed := range map[string]bool{"one": page.One != nil && *page.One, "join": page.Join != nil, "exclusion": page.Exclude != nil, "offset": page.Offset > 0} {
				if isUsed {
					coverage[name] += result.Page().Len()
				}
			}
		}
	}
	t.Log(coverage)
	for _, name := range []string{"lookup", "scan", "merge", "aggregate", "next page", "one", "join", "exclusion", "offset"} {
		if coverage[name] == 0 {
			t.Errorf("no two schemas returned a row through %q", name)
		}
	}
}
