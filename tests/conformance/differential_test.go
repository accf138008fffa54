package conformance_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	runnerPath          = "../../sdk/typescript/build/test/differential_runner.js"
	queriesPerSchema    = 150
	timelinesPerSchema  = 30
	attacksPerQuery     = 3
	mutationsPerQuery   = 3
	maxReportedFailures = 5
)

var firstSeed = flag.Uint64("typescript-seed", 0, "seed of the first schema of -typescript-schemas")
var schemaCount = flag.Int("typescript-schemas", 0, "number of clusters, each with a random schema, on which to compare the SDKs")

// comparison sends each call through one proxy, first with the Go SDK and then with the TypeScript SDK.
type comparison struct {
	t        *testing.T
	proxy    *tamper.Proxy
	client   *proofjoin.Client
	calls    *json.Encoder
	outcomes *json.Decoder
	// counts holds the number of calls by kind and error class.
	counts       map[string]int
	failureCount int
}

func skipWithoutNode(t *testing.T) {
	if *schemaCount == 0 {
		t.Skip("needs Node.js: run `npm run compile` in sdk/typescript, and pass -typescript-schemas")
	}
}

func TestSDKsAgreeOnLiveCluster(t *testing.T) {
	skipWithoutNode(t)
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+uint64(*schemaCount); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			compareQueries(t, querytest.NewGenerator(seed), queriesPerSchema, counts)
		})
		t.Run(fmt.Sprint("timeline seed ", seed), func(t *testing.T) {
			compareQueries(t, querytest.NewTimelineGenerator(seed), timelinesPerSchema, counts)
		})
	}
	t.Log(counts)
	for _, kind := range []string{"honest:", "cursor:", "tampered:", "tampered:invalid_proof", "mutated:", "mutated:invalid_request", "mutated cursor:", "mutated cursor:invalid_request"} {
		if counts[kind] == 0 {
			t.Errorf("no call had the kind and error class %q", kind)
		}
	}
}

func compareQueries(t *testing.T, g *querytest.Generator, queryCount int, counts map[string]int) {
	c := startComparison(t, g, counts)
	for range queryCount {
		c.compareVariants(newCall(g.GenerateQuery()), g.Rand)
	}
}

func startComparison(t *testing.T, g *querytest.Generator, counts map[string]int) *comparison {
	records := g.GenerateRecords()
	running := clustertest.Start(t, cluster.InitOptions{
		Replicas: 1, SchemaJSON: g.Schema.JSON,
		Genesis: func(target *schema.Schema, _ ed25519.PrivateKey) ([]bulkload.Shard, error) {
			return encodeRecords(target, records), nil
		},
	})
	c := &comparison{t: t, proxy: must(tamper.NewProxy(must(manifest.Load(running.ManifestPath())).Endpoints[0])), counts: counts}
	server := httptest.NewServer(c.proxy)
	t.Cleanup(server.Close)
	c.client, _ = clustertest.OpenClient(t, running, proofjoin.Options{Endpoints: []string{server.URL}, MaxAttempts: 1})
	must(c.client.NewSession().FetchSchema(t.Context()))
	runner := exec.CommandContext(t.Context(), "node", runnerPath, running.ManifestPath(), server.URL)
	runner.Stderr = os.Stderr
	c.calls, c.outcomes = json.NewEncoder(must(runner.StdinPipe())), json.NewDecoder(must(runner.StdoutPipe()))
	if err := runner.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = runner.Wait() }) // The end of the test's context kills it.
	return c
}

func (c *comparison) compareVariants(input call, random *rand.Rand) {
	honest := c.compare("honest", input, nil)
	if honest.NextCursor != "" {
		next := c.compare("cursor", input.withCursor(honest.NextCursor), nil)
		c.compare("cursor", input.withCursor(next.PreviousCursor), nil)
	}
	c.compare("cursor", input.withCursor(honest.PreviousCursor), nil)
	c.compare("mutated cursor", input.withCursor(mutateCursor(honest.PreviousCursor, random)), nil)
	for range attacksPerQuery {
		tampered := c.compare("tampered", input, newRandomAttack(random.Uint64()))
		if diff := diffOutcomes(c.t, honest, tampered); tampered.Error == "" && diff != "" {
			c.t.Errorf("both SDKs accept a wrong answer to %+v:\n%s", input, diff)
		}
	}
	for range mutationsPerQuery {
		c.compare("mutated", mutateCall(input, random), nil)
	}
}

func (c *comparison) compare(kind string, input call, attack tamper.Attack) outcome {
	c.proxy.SetAttack(attack)
	expected := runWithGo(c.t.Context(), c.client, input)
	var actual outcome
	if err := c.calls.Encode(input); err != nil {
		c.t.Fatal(err)
	}
	if err := c.outcomes.Decode(&actual); err != nil {
		c.t.Fatalf("read the outcome of %+v from %s: %v", input, runnerPath, err)
	}
	c.counts[kind+":"+expected.Error]++
	if diff := diffOutcomes(c.t, expected, actual); diff != "" {
		c.t.Errorf("%s call %+v differs (-Go +TypeScript):\n%s", kind, input, diff)
		if c.failureCount++; c.failureCount == maxReportedFailures {
			c.t.FailNow()
		}
	}
	return expected
}

// newRandomAttack makes the same edit each time that it gets the same proof.
func newRandomAttack(seed uint64) tamper.Attack {
	return func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		random := rand.New(rand.NewPCG(seed, 0))
		collection := string(rune('a' + random.IntN(4)))
		attacks := []tamper.Attack{tamper.Omit(collection), tamper.Inject(collection), tamper.Swap(collection)}
		switch choice := random.IntN(12); {
		case choice < len(attacks):
			return attacks[choice](request, upstream)
		case choice < 9:
			return tamper.EditProof(func(proof *tamper.Proof) { weakenProof(proof, random) })(request, upstream)
		}
		request.Held = api.Fingerprints{} // The two clients' caches may have evicted different pages.
		response, err := upstream(request)
		if err != nil {
			return response, err
		}
		if index := random.IntN(len(response.Proof)); random.IntN(4) == 0 {
			response.Proof = response.Proof[:index]
		} else {
			response.Proof = flipBits(response.Proof, index, 1<<random.IntN(8))
		}
		return response, nil
	}
}

// weakenProof prunes one leaf or withholds one part. The proof keeps its root, and may still suffice.
func weakenProof(proof *tamper.Proof, random *rand.Rand) {
	tree := proof.Trees[len(proof.Trees)-1-random.IntN(max(len(proof.Trees)-1, 1))]
	leaves := slices.DeleteFunc(tree.Root.ListTerminals(), func(node *tamper.Node) bool { return node.Type != trie.LeafNode })
	if len(leaves) == 0 {
		return
	}
	if leaf := leaves[random.IntN(len(leaves))]; random.IntN(2) == 0 {
		leaf.PruneLeaf(tree.Kind)
	} else {
		withholdPart(&leaf.Parts[random.IntN(len(leaf.Parts))])
	}
}

// mutateCursor replaces, inserts or removes one byte.
func mutateCursor(cursor string, random *rand.Rand) string {
	data := must(base64.RawURLEncoding.DecodeString(cursor))
	start := random.IntN(len(data) + 1)
	end := min(start+random.IntN(2), len(data))
	replacement := [][]byte{nil, {0}, {1}, {2}, {3}, {0x61}, {0xff}}[random.IntN(7)]
	return base64.RawURLEncoding.EncodeToString(slices.Replace(data, start, end, replacement...))
}

// mutateCall sets or removes one key of one object of the template, or changes an argument. The
// result is often invalid, which compares the rules of the two planners.
func mutateCall(input call, random *rand.Rand) call {
	switch random.IntN(12) {
	case 0:
		input.Limit = []int{1, 7, 1000}[random.IntN(3)]
		return input
	case 1:
		input.Offset = 1 + random.Uint64N(4)
		return input
	case 2:
		return input.withCursor([]string{"AQA", "AQI", "AQE", "AQFhAA", "AQMA", "AQQ", "AgA"}[random.IntN(7)])
	}
	var template any
	decoder := json.NewDecoder(strings.NewReader(input.Template))
	decoder.UseNumber()
	must(0, decoder.Decode(&template))
	objects := listObjects(template)
	object := objects[random.IntN(len(objects))]
	replacements := []string{
		`"limit":2`, `"limit":900`, `"offset":1`, `"descending":true`, `"count":true`, `"sum":"amount"`, `"scan_limit":3`, `"index":"by_a"`,
		`"index":"primary"`, `"order_by":["time"]`, `"order_by":["id"]`, `"order_by":["total"]`, `"bypass_join_index":true`, `"collection":"d"`,
		`"name":"join0"`, `"exclude":[{"collection":"a","where":[{"field":"id","parent":"to_a"}]}]`,
	}
	if _, isCondition := object["field"]; isCondition {
		replacements = []string{
			`"op":"eq"`, `"op":"in"`, `"op":"absent"`, `"op":"present"`, `"op":"prefix"`, `"op":"le"`, `"field":"tags"`, `"field":"extra"`, `"field":"id"`,
			`"field":"to_b"`, `"field":"number"`, `"parent":"id"`, `"parent":"total"`, `"parent":"tags"`, `"value":"1"`, `"value":1`, `"value":[]`, `"select":"tags"`,
		}
	}
	if keys := slices.Sorted(maps.Keys(object)); random.IntN(4) == 0 {
		delete(object, keys[random.IntN(len(keys))])
	} else {
		must(0, json.Unmarshal([]byte("{"+replacements[random.IntN(len(replacements))]+"}"), &object))
	}
	input.Template = string(must(json.Marshal(template)))
	return input
}

func listObjects(value any) (objects []map[string]any) {
	children, _ := value.([]any)
	if object, isObject := value.(map[string]any); isObject {
		objects = append(objects, object)
		for _, key := range slices.Sorted(maps.Keys(object)) {
			children = append(children, object[key])
		}
	}
	for _, child := range children {
		objects = append(objects, listObjects(child)...)
	}
	return objects
}
