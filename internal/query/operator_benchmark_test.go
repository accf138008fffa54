package query_test

import (
	"flag"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bulkload"
	"github.com/proofjoin/proofjoin/internal/query"
	"github.com/proofjoin/proofjoin/internal/schema"
	"github.com/proofjoin/proofjoin/internal/storage"
	"github.com/proofjoin/proofjoin/internal/trie"
)

var documentCount = flag.Int("documents", 10_000, "approximate number of documents of BenchmarkOperators")

// loadSnapshot bulk loads shards into a real store.
func loadSnapshot(t testing.TB, s *schema.Schema, shards []bulkload.Shard) *storage.Snapshot {
	directory := t.TempDir()
	t.Logf("loaded %d documents", must(bulkload.Load(t.Context(), directory, s, shards, bulkload.Options{})).DocumentCount)
	store := must(storage.Open(directory, storage.Options{CacheBytes: 4 << 30}))
	t.Cleanup(func() { store.Close() })
	return store.Latest()
}

// BenchmarkOperators measures the server's and the client's work for each operator, with warm caches.
func BenchmarkOperators(b *testing.B) {
	const shardCount = 16
	data, s := community{*documentCount, query.MaxLimit}, loadCommunitySchema()
	shards := make([]bulkload.Shard, shardCount)
	for shard := range shards {
		shards[shard] = func(yield func(schema.Document, error) bool) {
			for record := range data.generateShard(shard, shardCount) {
				if !yield(s.Encode(record)) {
					return
				}
			}
		}
	}
	snapshot := loadSnapshot(b, s, shards)
	for _, operator := range data.listOperators() {
		plan, arguments := must(query.NewPlan(s, []byte(operator.template))), must(operator.encodeArguments())
		var (
			executor query.Executor
			prover   storage.Prover
			proof    trie.Proof
			response []byte
		)
		prove := func() {
			prover.Reset(snapshot)
			if err := executor.Prove(plan, arguments, nil, &prover); err != nil {
				b.Fatal(err)
			}
			response = must(prover.AppendProof(response[:0]))
		}
		prove()
		b.Run(operator.name+"/prove", func(b *testing.B) {
			for b.Loop() {
				prove()
			}
		})
		b.Run(operator.name+"/verify", func(b *testing.B) {
			var result query.Result
			for b.Loop() {
				if err := proof.Verify(response, snapshot.Root()); err != nil {
					b.Fatal(err)
				}
				result = must(executor.Execute(plan, arguments, nil, &proof))
			}
			b.ReportMetric(float64(len(response)-result.CountDocumentBytes()), "proof-bytes")
			b.ReportMetric(float64(result.Page().Len()), "rows")
		})
	}
}
