package query_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

type fields = map[string]any

// fixture is a state that is derived from its records by the definitions alone.
type fixture struct {
	testing.TB
	schema *schema.Schema
	// documents maps a collection's name and a primary key to the document.
	documents map[string]map[string]*document
	// tierReader reads the same state as prover.
	prover, tierReader *trietest.Prover
}

type document struct {
	schema.Document
	fields fields
	values []schema.Value
	// parts holds the body and the embedded values. pins holds the target of each pinned path, or
	// nil if that target is absent.
	parts [][]byte
	pins  map[*schema.Pin]*document
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newFixture builds the state of records, of which a later one replaces an earlier one.
func newFixture(t testing.TB, s *schema.Schema, records []schema.Record) *fixture {
	f := &fixture{TB: t, schema: s, documents: map[string]map[string]*document{}}
	for _, collection := range s.Collections {
		f.documents[collection.Name] = map[string]*document{}
	}
	for _, record := range records {
		collection, encoded := must(s.FindCollection(record.Collection)), must(s.Encode(record))
		f.documents[collection.Name][string(encoded.Key)] = &document{
			Document: encoded, fields: must(s.Decode(encoded)).Fields, values: must(collection.Split(nil, encoded.Key, encoded.Body)),
			parts: append([][]byte{encoded.Body}, make([][]byte, len(collection.Embedded))...), pins: map[*schema.Pin]*document{},
		}
	}
	for _, collection := range s.Collections {
		f.deriveEmbedded(collection)
		for _, pin := range collection.Pins {
			f.derivePin(pin)
		}
	}
	var trees []trie.TreeContent
	if len(s.ListActivityIndexes()) > 0 {
		trees = append(trees, trie.TreeContent{Name: schema.Tree, Leaves: []trie.Leaf{{Key: []byte(schema.TreeKey), Value: must(catalog.New(s)).Encode()}}})
	}
	for _, collection := range s.Collections {
		for _, index := range collection.Indexes {
			if trees = append(trees, f.buildTree(index)); index.HasActivitySets {
				trees = append(trees, trie.TreeContent{Name: index.GetActivityTree(), Leaves: statetest.BuildActivitySets(index, trees[len(trees)-1].Leaves)})
			}
		}
		trees = append(trees, buildCopies(collection, f.buildTree(collection.Primary()))...)
	}
	f.prover, f.tierReader = must(trietest.NewProver(trees...)), must(trietest.NewProver(trees...))
	return f
}

// buildCopies returns the frequent tree and the tiers of two thirds of the entries of primary. Any subset is valid.
func buildCopies(collection *schema.Collection, primary trie.TreeContent) []trie.TreeContent {
	copies, tiers := trie.TreeContent{Name: collection.GetFrequentTree()}, trie.TreeContent{Name: collection.GetTiersTree()}
	for _, leaf := range primary.Leaves {
		if tier := []byte{trie.HashPart(leaf.Key)[0] % 3}; tier[0] != 0 {
			copies.Leaves = append(copies.Leaves, trie.Leaf{Key: slices.Concat(tier, leaf.Key), Value: leaf.Value})
			tiers.Leaves = append(tiers.Leaves, trie.Leaf{Key: leaf.Key, Value: trie.NewValue(tier)})
		}
	}
	return []trie.TreeContent{copies, tiers}
}

// newExecutor returns the executor of a server, which selects a compact proof if r asks for one.
func (f *fixture) newExecutor(r request) *query.Executor {
	if f.tierReader.Reset(); r.isCompact {
		return &query.Executor{TierReader: f.tierReader}
	}
	return new(query.Executor)
}

func (d *document) getReference(field *schema.Field) (key string, isPresent bool) {
	value := d.values[field.Number]
	if value == nil {
		return "", false
	}
	return string(field.Type.AppendComponent(nil, value)), true
}

func (f *fixture) deriveEmbedded(collection *schema.Collection) {
	for _, embedded := range collection.Embedded {
		for _, source := range f.documents[embedded.Source.Name] {
			key, _ := source.getReference(embedded.By)
			if target := f.documents[collection.Name][key]; target != nil && embedded.IsCount {
				target.parts[embedded.Part] = schema.AppendCount(nil, schema.DecodeCount(target.parts[embedded.Part])+1)
			} else if target != nil {
				target.parts[embedded.Part] = source.Body
			}
		}
	}
}

func (f *fixture) derivePin(pin *schema.Pin) {
	referrers := map[string][]*document{}
	for _, referrer := range f.documents[pin.Collection.Name] {
		holder := referrer
		if pin.Parent != nil {
			holder = referrer.pins[pin.Parent]
		}
		if holder == nil {
			continue
		}
		if key, isPresent := holder.getReference(pin.Field); isPresent {
			referrers[key] = append(referrers[key], referrer)
		}
	}
	for key, list := range referrers {
		slices.SortFunc(list, func(a, b *document) int {
			return bytes.Compare(pin.AppendReverseKey(nil, nil, b.values), pin.AppendReverseKey(nil, nil, a.values))
		})
		for _, referrer := range list[:min(len(list), pin.Limit)] {
			referrer.pins[pin] = f.documents[pin.Target.Name][key]
		}
	}
}

func (f *fixture) buildTree(index *schema.Index) trie.TreeContent {
	tree := trie.TreeContent{Name: index.Tree, Kind: index.Kind}
	for _, d := range f.documents[index.Collection.Name] {
		parts := make([][]byte, trie.MaxPartCount)
		copy(parts, d.parts)
		for pin, target := range d.pins {
			if parts[pin.Part] = []byte(schema.AbsentPin); target != nil {
				copy(parts[pin.Part:], target.parts)
			}
		}
		keys, _ := index.AppendKeys(nil, nil, d.values, parts)
		for _, key := range keys {
			tree.Leaves = append(tree.Leaves, trie.Leaf{Key: key, Value: trie.NewValue(parts[:index.PartCount]...)})
		}
	}
	return tree
}

// request is a query with its inputs.
type request struct {
	template   string
	parameters fields
	limit      int
	offset     uint64
	cursor     []byte
	isCompact  bool
}

func (r request) withCursor(cursor []byte) request {
	r.cursor = cursor
	return r
}

func (r request) withBypass() request {
	r.template = `{"bypass_join_index":true,` + r.template[1:]
	return r
}

func (r request) encodeArguments() ([]byte, error) {
	arguments := query.Arguments{Limit: r.limit, Offset: r.offset}
	for _, name := range slices.Sorted(maps.Keys(r.parameters)) {
		arguments.Parameters = append(arguments.Parameters, query.Parameter{Name: name, Value: r.parameters[name]})
	}
	return arguments.Append(nil)
}

func (f *fixture) execute(r request, reader trie.Reader) (query.Result, error) {
	plan, err := query.NewPlan(f.schema, []byte(r.template))
	if err != nil {
		return query.Result{}, err
	}
	arguments, err := r.encodeArguments()
	if err != nil {
		return query.Result{}, err
	}
	return f.newExecutor(r).Execute(plan, arguments, r.cursor, reader)
}

// prove returns the server's proof, and leaves its selections in f.prover.
func (f *fixture) prove(r request) []byte {
	f.Helper()
	f.prover.Reset()
	plan, err := query.NewPlan(f.schema, []byte(r.template))
	if err == nil {
		err = f.newExecutor(r).Prove(plan, must(r.encodeArguments()), r.cursor, f.prover)
	}
	if err != nil {
		f.Fatalf("prove %s: %v", r.template, err)
	}
	return must(f.prover.AppendProof(nil))
}

func (f *fixture) verify(r request, data []byte) (query.Result, error) {
	proof := new(trie.Proof)
	if err := proof.Verify(data, f.prover.Root()); err != nil {
		return query.Result{}, err
	}
	return f.execute(r, proof)
}

// read proves and verifies r.
func (f *fixture) read(r request) query.Result {
	f.Helper()
	result, err := f.verify(r, f.prove(r))
	if err != nil {
		f.Fatalf("verify %s: %v", r.template, err)
	}
	return result
}

func encodeJSON(value any) string { return string(must(json.Marshal(value))) }

func checkEqual(t testing.TB, description string, actual, expected any) {
	t.Helper()
	if encodeJSON(actual) != encodeJSON(expected) {
		t.Fatalf("%s differs (-expected +actual):\n%s", description, cmp.Diff(expected, actual))
	}
}

// listIDs returns the id of each row.
func listIDs(rows query.Rows) []string {
	values := []string{}
	for row := range rows.All() {
		values = append(values, row.GetString("id"))
	}
	return values
}
