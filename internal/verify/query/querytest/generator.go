// Package querytest generates random schemas, records and queries for tests.
package querytest

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Node is a generated node with what the specification says about the shape of its result.
type Node struct {
	query.Node
	// Order lists every field that orders the rows, tie breakers included.
	Order               []string
	IsSingle, IsKeyList bool
	Joins, Excludes     []*Node
}

// Query is a generated template with the values of its parameters, and its nodes.
type Query struct {
	Template   string
	Parameters map[string]any
	Siblings   []*Node
	Page       *Node
}

// Generator makes random schemas, records and queries over small domains, so that values collide.
type Generator struct {
	*rand.Rand
	Schema     *schema.Schema
	parameters map[string]any
	// listSource, if not nil, is a sibling whose rows a condition may use.
	listSource *Node
	// hasActivitySets is set by NewTimelineGenerator.
	hasActivitySets bool
	// pageIndex, if not nil, is the index of the next node without a parent.
	pageIndex *schema.Index
}

// NewGenerator returns a generator with a random schema. Its output depends only on seed.
func NewGenerator(seed uint64) *Generator {
	g := &Generator{Rand: rand.New(rand.NewPCG(seed, 1))}
	g.generateSchema()
	return g
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pick[T any](g *Generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *Generator) draw(probability float64) bool { return g.Float64() < probability }

// generateSchema declares a and b with string ids, the pairs c, and the notes d about a.
func (g *Generator) generateSchema() {
	definition := schema.Definition{Version: schema.Version}
	for _, name := range []string{"a", "b", "c", "d"} {
		collection := schema.CollectionDefinition{Name: name, PrimaryKey: []string{"id"}, Countable: g.draw(0.5), Fields: []schema.FieldDefinition{
			{Name: "id", Type: "string", MaxBytes: 8}, {Name: "word", Type: "string", MaxBytes: 8, Optional: g.draw(0.5)},
			{Name: "to_a", Type: "string", MaxBytes: 8, References: "a", Optional: name < "c" && g.draw(0.5)},
			{Name: "to_b", Type: "string", MaxBytes: 8, References: "b", Optional: g.draw(0.5)},
			{Name: "amount", Type: "int", Min: new(int64(-9)), Max: new(int64(9))}, {Name: "number", Type: "int", Optional: name != "c"},
			{Name: "time", Type: "timestamp"}, {Name: "flag", Type: "bool", Optional: g.draw(0.5)},
			{Name: "tags", Type: "string_array", MaxBytes: 8, MaxItems: 3, Optional: true}, {Name: "extra", Type: "json", MaxBytes: 64, Optional: true},
		}}
		g.Shuffle(len(collection.Fields), func(i, j int) {
			collection.Fields[i], collection.Fields[j] = collection.Fields[j], collection.Fields[i]
		})
		columns := []string{"id", "word", "to_a", "to_b", "amount", "number", "time", "flag", "tags"}
		switch name {
		case "a", "b":
			columns = append(columns, "total")
			collection.Embedded = []schema.EmbeddedDefinition{{Name: "total", Count: pick(g, "a", "b", "c"), By: "to_" + name}}
			if name == "a" && g.draw(0.8) {
				collection.Embedded = append(collection.Embedded, schema.EmbeddedDefinition{Name: "note", Record: "d"})
			}
		case "c":
			collection.PrimaryKey = pick(g, []string{"to_a", "id"}, []string{"number", "to_a"})
		case "d":
			collection.PrimaryKey = []string{"to_a"}
		}
		if g.generateIndexes(&collection, columns); g.hasActivitySets {
			g.addActivityIndexes(&collection)
		}
		definition.Collections = append(definition.Collections, collection)
	}
	g.Schema = must(schema.Compile(definition))
}

func (g *Generator) generateIndexes(collection *schema.CollectionDefinition, columns []string) {
	pins := &schema.PinsDefinition{OrderBy: pick(g, "time", "id"), Indexes: []string{pick(g, "primary", "by_time")}}
	collection.Indexes = []schema.IndexDefinition{
		{Name: "by_a", Fields: []string{"to_a"}, Countable: true, Sparse: g.draw(0.5)},
		{Name: "by_b", Fields: []string{"to_b"}, Countable: true}, {Name: "by_time", Fields: []string{"time"}},
	}
	for number := range 5 {
		g.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		collection.Indexes = append(collection.Indexes, schema.IndexDefinition{
			Name: fmt.Sprint("index", number), Fields: slices.Clone(columns[:1+g.IntN(3)]),
			Sparse: g.draw(0.3), Countable: g.draw(0.5), Sum: pick(g, "", "", "amount"),
		})
	}
	for _, index := range collection.Indexes {
		if g.draw(0.6) {
			pins.Indexes = append(pins.Indexes, index.Name)
		}
	}
	for _, path := range []string{"to_a", "to_b", "to_a.to_a", "to_a.to_b", "to_a.to_a.to_b"}[:g.IntN(6)] {
		pins.Paths, collection.Pins = append(pins.Paths, schema.PinDefinition{Path: path, PinLimit: 1 + g.IntN(3)}), pins
	}
}

func (g *Generator) generateValue(field *schema.Field) any {
	switch field.Type {
	case schema.Int:
		if field.Min == math.MinInt64 {
			return pick[int64](g, math.MinInt64, -1, 0, 255, math.MaxInt64)
		}
		return max(field.Min, g.Int64N(6)-2)
	case schema.Timestamp:
		if g.hasActivitySets {
			return g.generateBucketedTime()
		}
		return time.UnixMicro(pick[int64](g, -1, 0, 255, 256, 1<<50)).UTC()
	case schema.Bool:
		return g.draw(0.5)
	case schema.JSON:
		return json.RawMessage(`{"k":"` + strings.Repeat("x", g.IntN(40)) + `"}`)
	default:
		if g.hasActivitySets && g.draw(0.3) {
			return pick(g, CollidingStrings[:]...)
		}
		return pick(g, "", "\x00", "\x01", "a", "a\x00", "a\x01", "a\x02", "aa", "ab", "b", "é")
	}
}

// GenerateRecords returns documents of each collection. A later one may replace an earlier one.
func (g *Generator) GenerateRecords() (records []schema.Record) {
	for _, collection := range g.Schema.Collections[2:] {
		for range pick(g, 0, 3, 12, 25, 25, 25) {
			record := schema.Record{Collection: collection.Name, Fields: map[string]any{}}
			for _, field := range collection.Fields {
				if field.Optional && g.draw(0.25) {
					continue
				}
				if record.Fields[field.Name] = g.generateValue(field); field.Type == schema.StringArray {
					record.Fields[field.Name] = g.generateList(field, 3)
				}
			}
			records = append(records, record)
		}
	}
	return records
}

func (g *Generator) generateList(field *schema.Field, maxLength int) []any {
	list := []any{}
	for range g.IntN(maxLength + 1) {
		list = append(list, g.generateValue(field))
	}
	return list
}

func (g *Generator) generateCondition(field *schema.Field, op query.Op, parent *schema.Collection) query.Condition {
	condition, value := query.Condition{Field: field.Name, Op: op}, g.generateValue(field)
	_, isString := value.(string)
	if op == query.In {
		value = g.generateList(field, 7)
	}
	switch {
	case op == query.Absent || op == query.Present:
	case op == query.In && isString && g.listSource != nil && g.draw(0.5):
		condition.Sibling, condition.Select = g.listSource.Name, pick(g, "id", "word", "to_b")
	case parent != nil && isString && g.draw(0.7):
		if condition.Parent = pick(g, "id", "word", "to_a", "to_b"); op == query.In {
			condition.Parent = "tags"
		}
	case parent != nil && op != query.In && !isString && field.Number >= 0 && g.draw(0.5):
		condition.Parent = field.Name
	case g.draw(0.5):
		condition.Parameter = fmt.Sprint("p", len(g.parameters))
		if g.parameters[condition.Parameter] = value; g.draw(0.05) {
			g.parameters[condition.Parameter] = nil
		}
	default:
		condition.Value = value
	}
	return condition
}

// generateFilter returns a node that index serves, without limits or children, and the field of its list.
func (g *Generator) generateFilter(index *schema.Index, parent *schema.Collection) (n *Node, list *schema.Field) {
	n = &Node{Node: query.Node{Collection: index.Collection.Name}}
	columns := index.Columns
	if index.Sum != nil {
		columns = columns[:len(columns)-1]
	}
	equalityCount := min(pick(g, 0, 1, 1, 1, 2, 3), len(columns))
	for position, column := range columns {
		if column.OmitsDocuments() {
			equalityCount = max(equalityCount, position+map[bool]int{true: 1}[column.Field.Type == schema.StringArray])
		}
	}
	boundKeyCount := 0
	for position, column := range columns {
		isKey, ops := slices.Contains(index.Collection.PrimaryKey, column.Field), []query.Op{}
		switch {
		case position < equalityCount && list == nil && g.draw(0.4):
			ops, list = append(ops, query.In), column.Field
		case position < equalityCount && column.Nullable && g.draw(0.3):
			ops = append(ops, query.Absent)
		case position < equalityCount:
			ops = append(ops, query.Equal)
		case position == equalityCount && (column.OmitsDocuments() || g.draw(0.4)):
			choices := []query.Op{query.Greater, query.GreaterOrEqual, query.Less, query.LessOrEqual}
			if column.Field.Type == schema.String {
				choices = append(choices, query.Prefix, query.Prefix)
			}
			if column.Field.Optional {
				choices = append(choices, query.Present)
			}
			ops = []query.Op{pick(g, choices...), pick(g, choices...)}[:pick(g, 1, 1, 2)]
		}
		for _, op := range ops {
			n.Where = append(n.Where, g.generateCondition(column.Field, op, parent))
		}
		if position >= equalityCount {
			n.Order = append(n.Order, column.Field.Name)
		} else if isKey {
			boundKeyCount++
		}
	}
	g.Shuffle(len(n.Where), func(i, j int) { n.Where[i], n.Where[j] = n.Where[j], n.Where[i] })
	isKeyBound := boundKeyCount == len(index.Collection.PrimaryKey)
	n.IsSingle, n.IsKeyList = isKeyBound && list == nil, isKeyBound && list != nil && index.Number == 0
	return n, list
}

// generateShortcut returns a join of the kind that a pin or an embedded value can answer.
func (g *Generator) generateShortcut(parent *schema.Collection) *Node {
	target := pick(g, "a", "b")
	n := &Node{IsSingle: true, Node: query.Node{Collection: target, Where: []query.Condition{{Field: "id", Op: query.Equal, Parent: "to_" + target}}}}
	if len(parent.Embedded) > 0 && g.draw(0.4) {
		embedded := pick(g, parent.Embedded...)
		n.Node = query.Node{Collection: embedded.Source.Name, Count: embedded.IsCount, Where: []query.Condition{{Field: embedded.By.Name, Op: query.Equal, Parent: "id"}}}
	}
	return n
}

func (g *Generator) pickIndex() *schema.Index {
	return pick(g, pick(g, g.Schema.Collections[2:]...).Indexes...)
}

func (g *Generator) generateNode(parent *schema.Collection, depth int) (n *Node) {
	if parent != nil && g.draw(0.6) {
		n = g.generateShortcut(parent)
	} else {
		n = g.generateAccess(parent)
	}
	for number := 0; depth > 0 && !n.Count && n.Sum == "" && number < 3 && g.draw(0.7); number++ {
		join := g.generateNode(must(g.Schema.FindCollection(n.Collection)), depth-1)
		join.Name = fmt.Sprint("join", number)
		n.Joins, n.Join = append(n.Joins, join), append(n.Join, join.Node)
		if join.Count && join.IsSingle && len(join.Where) == 1 && join.Where[0].Parent == "id" && g.draw(0.7) {
			// An embedded count of 0 spares the read of the documents that it counts.
			counted := &Node{Node: query.Node{Name: fmt.Sprint("counted", number), Collection: join.Collection, Where: join.Where, Limit: 2}}
			if index := "by_" + strings.TrimPrefix(join.Where[0].Field, "to_"); join.Collection < "c" && (index == "by_a" || index == "by_b") {
				counted.Index, counted.Order = index, []string{"id"}
				n.Joins, n.Join = append(n.Joins, counted), append(n.Join, counted.Node)
			}
		}
	}
	return n
}

func (g *Generator) generateAccess(parent *schema.Collection) *Node {
	index := g.pickIndex()
	if parent == nil && g.pageIndex != nil {
		index = g.pageIndex
	}
	n, list := g.generateFilter(index, parent)
	if index.Kind != trie.Plain && (list == nil || list.Type != schema.StringArray) && g.draw(0.25) {
		if n.Count, n.IsKeyList = true, false; index.Sum != nil && g.draw(0.7) {
			n.Count, n.Sum = false, index.Sum.Name
		}
		return n
	}
	// Without a named index, the order is defined only if order_by lists every column.
	if n.OrderBy = n.Order; list != nil || g.draw(0.5) {
		n.Index, n.OrderBy = index.Name, n.Order[:g.IntN(len(n.Order)+1)]
	}
	for n.IsKeyList && g.draw(0.5) {
		exclusion := g.generateExclusion(index.Collection, 2)
		n.Excludes, n.Exclude = append(n.Excludes, exclusion), append(n.Exclude, exclusion.Node)
	}
	if n.IsKeyList || n.IsSingle && g.draw(0.7) {
		return n
	}
	if list != nil && list.Type != schema.StringArray {
		n.Order = append(slices.Clone(n.Order), list.Name)
	}
	n.Limit, n.Descending = 1+g.IntN(5), g.draw(0.5)
	for g.draw(0.25) {
		exclusion := g.generateExclusion(index.Collection, 2)
		n.Excludes, n.Exclude, n.ScanLimit = append(n.Excludes, exclusion), append(n.Exclude, exclusion.Node), pick(g, 0, 0, 1, 4, 7)
	}
	if index.Kind != trie.Plain && list == nil && n.Excludes == nil && !n.IsSingle && g.draw(0.4) {
		n.Offset = g.Uint64N(8)
	}
	return n
}

func (g *Generator) generateExclusion(parent *schema.Collection, depth int) *Node {
	n := g.generateShortcut(parent)
	if n.Count || g.draw(0.5) {
		index := g.pickIndex()
		if n, _ = g.generateFilter(index, parent); n.IsKeyList {
			n.Index = index.Name
		}
	}
	for number := 0; depth > 0 && (n.IsSingle || n.IsKeyList) && number < 2 && g.draw(0.5); number++ {
		join := g.generateExclusion(must(g.Schema.FindCollection(n.Collection)), depth-1)
		join.Name = fmt.Sprint("join", number)
		n.Joins, n.Join = append(n.Joins, join), append(n.Join, join.Node)
	}
	return n
}

// GenerateQuery returns a query that is valid unless it exceeds the cost limit.
func (g *Generator) GenerateQuery() Query {
	var siblings []*Node
	g.parameters, g.listSource = map[string]any{}, nil
	if g.draw(0.3) {
		siblings = append(siblings, g.generateNode(nil, 1))
		siblings[0].Name = "other"
	}
	if g.draw(0.3) {
		source, list := g.generateFilter(must(g.Schema.FindCollection("c")).Indexes[1], nil)
		if source.Name, source.Index, source.Limit = "source", "by_a", 30; list != nil {
			source.Order = append(source.Order, list.Name)
		}
		siblings, g.listSource = append(siblings, source), source
	}
	page := g.generatePage()
	template := query.Template{Node: page.Node}
	for _, sibling := range siblings {
		template.Siblings = append(template.Siblings, sibling.Node)
	}
	return Query{string(must(json.Marshal(template))), g.parameters, siblings, page}
}
