package prover_test

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/prover"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var (
	workloadPath       = flag.String("workload", "../../../workloads/large-app.json", "workload file")
	workloadScale      = flag.Float64("scale", 0.0002, "scale of the workload")
	storeDirectory     = flag.String("store", "", "directory that keeps the store of the workload between runs")
	allowsSparse       = flag.Bool("sparse", false, "make the fragments of short entries sparse")
	fragmentEntryCount = flag.Int("fragment-entries", node.GetDefaultLimits().Fragment.EntryCount, "limit of a fragment")
	fragmentBytes      = flag.Int("fragment-bytes", node.GetDefaultLimits().Fragment.ByteCount, "limit of a fragment")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// nodeSnapshot is a cached copy of a snapshot of a store, with the fragments that the flags select.
type nodeSnapshot struct {
	roots     map[string]node.Root
	directory *trie.Directory
}

func (s *nodeSnapshot) GetQueryTree(name string) prover.Tree { return prover.Tree{Root: s.roots[name]} }

func (s *nodeSnapshot) GetDirectory() *trie.Directory { return s.directory }

func copySnapshot(b *testing.B, stored *store.Snapshot) *nodeSnapshot {
	options := nodetrie.Options{Limits: node.GetDefaultLimits(), AllowsSparse: *allowsSparse}
	options.Limits.Fragment = node.SizeLimit{EntryCount: *fragmentEntryCount, ByteCount: *fragmentBytes}
	memory := nodetrie.NewMemory(32 << 30)
	b.Cleanup(memory.Discard)
	writer, copied := nodetrie.NewWriter(memory, options), &nodeSnapshot{roots: map[string]node.Root{}}
	var roots []trie.TreeRoot
	for _, size := range stored.ListTrees() {
		root := node.Root{Kind: size.Kind}
		var changes []nodetrie.Change
		remainingCount := size.EntryCount
		must(0, stored.Tree(size.Name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
			changes = append(changes, nodetrie.Change{Key: key, Value: value})
			if remainingCount--; len(changes) == 10_000 || remainingCount == 0 {
				result := must(writer.Commit(root, changes, 0, nil))
				memory.Free(result.Retired.Blocks)
				root, changes = result.Root, changes[:0]
			}
			return true
		}))
		copied.roots[size.Name] = root
		roots = append(roots, trie.TreeRoot{Name: size.Name, Kind: size.Kind, Digest: root.GetHeader().GetDigest()})
	}
	copied.directory = trie.NewDirectory(roots)
	b.Logf("the nodes take %d MB", memory.GetUsedBytes()>>20)
	return copied
}

// request is a query, with what its client holds if it is a refresh.
type request struct {
	plan              *query.Plan
	arguments, cursor []byte
	base              *delta.Base
}

// fixture holds the state of a workload.
type fixture struct {
	schema  *schema.Schema
	dataset *workload.Dataset
	stored  *store.Snapshot
	nodes   *nodeSnapshot

	executor                   query.Executor
	nodeProver, nodeTierReader prover.Prover
	encoder                    delta.Encoder
	response                   []byte
}

func newFixture(b *testing.B) *fixture {
	f := &fixture{schema: must(catalog.ParsePublic([]byte(socialschema.JSON))), dataset: must(workload.NewDataset(must(workload.Load(*workloadPath)), *workloadScale))}
	directory := *storeDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	if files, _ := os.ReadDir(directory); len(files) == 0 {
		shards := must(f.dataset.Genesis(f.schema, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
		must(bulkload.Load(b.Context(), directory, f.schema, shards, bulkload.Options{}))
	}
	opened := must(store.Open(directory, store.Options{CacheBytes: 32 << 30}))
	b.Cleanup(func() { opened.Close() })
	f.stored = must(opened.Latest(), opened.Preload(b.Context()))
	f.nodes = copySnapshot(b, f.stored)
	f.nodeTierReader.OmitsLookups = true
	return f
}

func (f *fixture) getHeldParts(r *request) trie.HeldParts {
	if r.base == nil {
		return nil
	}
	return f.encoder.Reset(&r.base.Fingerprints)
}

func (f *fixture) prove(r *request) []byte {
	f.nodeProver.Reset(f.nodes)
	f.nodeTierReader.Reset(f.nodes)
	f.executor.TierReader, f.nodeProver.PacksBodies, f.nodeProver.HeldParts = &f.nodeTierReader, true, f.getHeldParts(r)
	f.response = must(f.nodeProver.AppendProof(must(f.response[:0], f.executor.Prove(r.plan, r.arguments, r.cursor, &f.nodeProver))))
	return f.response
}

func encodeArguments(parameters ...query.Parameter) []byte {
	arguments := query.Arguments{Parameters: parameters}
	return must(arguments.Append(nil))
}

// drawFeeds returns the requests of the workload's sessions.
func (f *fixture) drawFeeds(feedCount int) (feeds []request) {
	var cache query.Cache
	var proof trie.Proof
	for reads := f.dataset.NewReads(workload.Process{Count: 1}); len(feeds) < feedCount; {
		for next, continues := reads.DrawSession(0), true; continues; {
			drawn := next.Query()
			r := request{plan: must(cache.GetPlan(f.schema, socialschema.GetFeedTemplate(socialschema.Timeline(drawn.Kind), false)))}
			r.arguments = encodeArguments(query.Parameter{Name: "subject", Value: drawn.Subject}, query.Parameter{Name: "viewer", Value: drawn.Viewer})
			if before := drawn.Before; before != nil {
				r.cursor = query.NewCursor(schema.String.AppendComponent(schema.AppendInt(nil, before.Time), schema.NewString(before.PostID)))
			}
			must(0, proof.Verify(f.prove(&r), f.stored.Root()))
			page, idField := must(f.executor.Execute(r.plan, r.arguments, r.cursor, &proof)).Page(), "id"
			if drawn.Kind == reference.LikedPosts {
				idField = "post"
			}
			var position workload.Position
			if last := page.At(page.Len() - 1); last.Exists() {
				position = workload.Position{Time: last.GetTime("created_at").UnixMicro(), Post: workload.ParsePostID(last.GetString(idField))}
			}
			feeds = append(feeds, r)
			next, continues = reads.DrawNextRequest(next, page.Len(), position)
		}
	}
	return feeds
}

// sampleKeys returns about count keys of a tree, in random order.
func (f *fixture) sampleKeys(name string, count int) (keys [][]byte) {
	random, entryCount := rand.New(rand.NewPCG(1, 0)), int(f.nodes.roots[name].GetHeader().GetCount())
	must(0, f.stored.Tree(name).Scan(trie.Range{}, false, func(key []byte, _ trie.Value) bool {
		if random.IntN(entryCount) < count {
			keys = append(keys, key)
		}
		return true
	}))
	random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	for index := range keys { // The keys themselves should not miss the cache.
		keys[index] = bytes.Clone(keys[index])
	}
	return keys
}

// timeOperation calls operation with increasing indexes.
func timeOperation(b *testing.B, name string, operation func(index int)) {
	b.Run(name, func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			operation(index)
		}
	})
}

func (f *fixture) timeProofs(b *testing.B, name string, requests []request) {
	timeOperation(b, name, func(index int) { f.prove(&requests[index%len(requests)]) })
}

// drawListQueries returns queries of template, each with listLength values of the first key component of keys.
func (f *fixture) drawListQueries(template string, keys [][]byte, listLength int) (requests []request) {
	plan := must(query.NewPlan(f.schema, []byte(template)))
	for chunk := range slices.Chunk(keys, listLength) {
		var values []string
		for _, key := range chunk {
			values = append(values, string(key[:bytes.IndexByte(key, 0)]))
		}
		requests = append(requests, request{plan: plan, arguments: encodeArguments(query.Parameter{Name: "list", Value: values})})
	}
	return requests
}

// BenchmarkReads times the reads of this package, on a state in memory.
func BenchmarkReads(b *testing.B) {
	f := newFixture(b)
	feeds := f.drawFeeds(8000)
	f.timeProofs(b, "feed", feeds)
	for index := range feeds[:2000] {
		feeds[index].base = delta.NewHeldProof(bytes.Clone(f.prove(&feeds[index])), nil).NewRefreshBase()
	}
	f.timeProofs(b, "refresh", feeds[:2000])

	getTreeName := func(collection string) string { return must(f.schema.FindCollection(collection)).Primary().Tree }
	postsTree, likesTree := getTreeName("posts"), getTreeName("likes")
	const merge = `{"collection":"posts","where":[{"field":"owner","op":"in","parameter":"list"}],"order_by":["created_at"],"descending":true,"limit":30}`
	for _, authorCount := range []int{50, 500} {
		f.timeProofs(b, fmt.Sprint("merge_", authorCount), f.drawListQueries(merge, f.sampleKeys(getTreeName("profiles"), 100_000), authorCount))
	}
	const count = `{"bypass_join_index":true,"collection":"posts","where":[{"field":"id","op":"in","parameter":"list"}],
		"join":[{"name":"likes","collection":"likes","where":[{"field":"post","parent":"id"}],"count":true}]}`
	f.timeProofs(b, "counts_100", f.drawListQueries(count, f.sampleKeys(postsTree, 200_000), 100))

	for name, treeName := range map[string]string{"posts": postsTree, "likes": likesTree} {
		keys, nodes := f.sampleKeys(treeName, 400_000), f.nodes.GetQueryTree(treeName)
		getKey := func(index int) []byte { return keys[index%len(keys)] }
		getKeys := func(index int) [][]byte { return keys[index*1000%(len(keys)-1000):][:1000] }
		timeOperation(b, name+"/Get", func(index int) { _, _, _ = nodes.Get(getKey(index)) })
		var values []trie.Value
		timeOperation(b, name+"/GetAll_1000", func(index int) { values = must(nodes.GetAll(values[:0], getKeys(index))) })
		for _, limit := range []int{1, 1000} {
			remainingCount := 0
			visit := func([]byte) bool { remainingCount--; return remainingCount > 0 }
			timeOperation(b, fmt.Sprint(name, "/ScanKeys_", limit), func(index int) {
				remainingCount = limit
				must(0, nodes.ScanKeys(trie.Range{Start: getKey(index)}, false, 0, visit))
			})
		}
	}
}
