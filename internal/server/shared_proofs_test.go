package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The trees sort as items, notes, owners, so the personal tree lies between two that have long parts.
const sharedSchemaJSON = `{"version":1,"collections":[
	{"name":"items","primary_key":["group","id"],"fields":[{"name":"group","type":"string","max_bytes":9},{"name":"id","type":"string","max_bytes":9},{"name":"text","type":"string","max_bytes":9000}]},
	{"name":"notes","primary_key":["owner","id"],"fields":[{"name":"owner","type":"string","max_bytes":9},{"name":"id","type":"string","max_bytes":9},{"name":"text","type":"string","max_bytes":9000}]},
	{"name":"owners","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":9},{"name":"text","type":"string","max_bytes":9000}]}]}`

func listSharedTemplates() (templates []string) {
	const owner = `{"name":"owner","collection":"owners","where":[{"field":"id","parent":"id"}]}`
	const ownerKey = `"where":[{"field":"owner","parameter":"viewer"},{"field":"id","parent":"id"}]`
	for _, joins := range []string{
		`{"name":"note","collection":"notes",` + ownerKey + `},` + owner,
		// In the others, the viewer decides more than one tree of its own.
		`{"name":"note","collection":"notes",` + ownerKey + `,"join":[` + owner + `]}`,
		`{"name":"item","collection":"items","where":[{"field":"group","parameter":"viewer"},{"field":"id","parent":"id"}]}`,
		`{"name":"note","collection":"notes",` + ownerKey + `},{"name":"other","collection":"notes","where":[{"field":"owner","value":"3"},{"field":"id","parent":"id"}]}`,
	} {
		templates = append(templates, `{"collection":"items","where":[{"field":"group","parameter":"group"},{"field":"id","op":"ge","parameter":"from"}],"join":[`+joins+`]}`)
	}
	return templates
}

// commitSharedData writes new texts. The notes of the owner "2" are long parts, and the items of the group "2" exceed a slot.
func commitSharedData(t *testing.T, opened *store.Store, s *schema.Schema, height uint64) *replica.Root {
	random, batch := rand.New(rand.NewPCG(height, 0)), opened.NewBatch()
	batch.Tree(schema.Tree, trie.Plain).Put(schemaKeys[0], trie.NewValue(s.JSON))
	put := func(name string, textBytes int, key ...int) {
		collection, err := s.FindCollection(name)
		requireNoError(t, err)
		var values []schema.Value
		for _, component := range key {
			values = append(values, schema.NewString(fmt.Sprint(component)))
		}
		values = append(values, schema.NewString(strings.Repeat(fmt.Sprint(random.IntN(10)), textBytes)+strings.Repeat(fmt.Sprint(key), textBytes/1000)))
		batch.Tree(collection.Indexes[0].Tree, trie.Plain).Put(collection.AppendKey(nil, values), trie.NewValue(collection.AppendBody(nil, values)))
	}
	for id := range 30 {
		for owner := range 4 {
			if put("items", []int{50, 60, 4600, 50}[owner], owner, id); height > 1 && random.IntN(3) == 0 {
				put("notes", []int{1, 2, 50, 1}[owner], owner, id)
			}
		}
		put("owners", 50+id%2*20, id)
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	root := &replica.Root{Snapshot: snapshot, Schema: s}
	root.Header.Height = height
	return root
}

type testCounter struct {
	prometheus.Counter
	count atomic.Int64
}

func (c *testCounter) Inc() { c.count.Add(1) }

func TestSharedProofsEqualUnsharedOnes(t *testing.T) {
	s, err := schema.Parse([]byte(sharedSchemaJSON))
	requireNoError(t, err)
	opened, err := store.Open(t.TempDir(), store.Options{})
	requireNoError(t, err)
	defer opened.Close()
	roots := []*replica.Root{commitSharedData(t, opened, s, 1), commitSharedData(t, opened, s, 2), commitSharedData(t, opened, s, 3)}
	for _, template := range listSharedTemplates() {
		var hits testCounter
		sharing := &server{sharedProofs: newSharedProofCache(4*maxSharedProofBytes, &hits)}
		plan, err := query.NewPlan(s, []byte(template))
		requireNoError(t, err)
		compareProofs := func(seed uint64, stepCount int) {
			random, e := rand.New(rand.NewPCG(seed, 1)), &exchange{}
			// Each step changes one choice, so that consecutive requests are nearly equal.
			var choices [7]int
			for step := range stepCount {
				choices[max(0, random.IntN(3*len(choices))-2*len(choices))] = random.IntN(6)
				root := roots[max(0, step*len(roots)/stepCount-choices[1]/5)]
				r := &request{connection: &connection{}, read: read{QueryRequest: api.QueryRequest{Template: []byte(template)}}}
				r.read.Arguments, _ = query.Arguments{Limit: 29 + choices[2]%2, Parameters: []query.Parameter{
					{Name: "viewer", Value: []any{"0", "1", "2", "3", "absent", nil}[choices[0]]},
					{Name: "group", Value: []any{"0", "0", "1", "2", "absent", nil}[choices[3]]}, {Name: "from", Value: fmt.Sprint(choices[4] % 2)},
				}}.Append(nil)
				if choices[5] == 1 {
					r.read.Cursor = query.NewCursor(schema.String.AppendComponent(nil, schema.NewString("2")))
				}
				if choices[6] > 0 {
					r.read.SchemaHash = s.Hash
				}
				e.prover.Reset(root.Snapshot)
				expected, err := e.proveQuery((&api.ProofResponse{}).Append(nil), &r.read, root, plan)
				if shareErr := sharing.proveSmall(r, root); err != nil || shareErr != nil || !bytes.Equal(r.response.body, expected) {
					t.Errorf("template %s, choices %v: the proof has %d bytes and error %v, expected the same as that of %d bytes and error %v",
						template, choices, len(r.response.body), shareErr, len(expected), err)
					return
				}
				r.response.releaseBody()
			}
		}
		compareProofs(0, 600)
		if count := hits.count.Load(); count < 50 {
			t.Errorf("template %s has %d hits, expected at least 50", template, count)
		}
		var readers sync.WaitGroup
		for seed := range uint64(3) {
			readers.Go(func() { compareProofs(1+seed, 90) })
		}
		readers.Wait()
	}
}
