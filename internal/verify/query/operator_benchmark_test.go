package query_test

import (
	"bytes"
	"flag"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var documentCount = flag.Int("documents", 10_000, "approximate number of documents of BenchmarkOperators")

// loadSnapshot bulk loads shards into a real store.
func loadSnapshot(t testing.TB, s *schema.Schema, shards []bulkload.Shard) *store.Snapshot {
	directory := t.TempDir()
	t.Logf("loaded %d documents", must(bulkload.Load(t.Context(), directory, s, shards, bulkload.Options{})).DocumentCount)
	store := must(store.Open(directory, store.Options{CacheBytes: 4 << 30}))
	t.Cleanup(func() { store.Close() })
	return store.Latest()
}

func (c community) listShards(s *schema.Schema) []bulkload.Shard {
	const shardCount = 16
	shards := make([]bulkload.Shard, shardCount)
	for shard := range shards {
		shards[shard] = func(yield func(schema.Document, error) bool) {
			for record := range c.generateShard(shard, shardCount) {
				if !yield(s.Encode(record)) {
					return
				}
			}
		}
	}
	return shards
}

// A merge prefetches its streams only while pages are on disk, which must not change its proof.
func TestMergeOnDiskHasTheSameProof(t *testing.T) {
	data, s := community{10_000, query.MaxLimit}, loadCommunitySchema()
	snapshot, operators := loadSnapshot(t, s, data.listShards(s)), data.listOperators()
	merge := operators[slices.IndexFunc(operators, func(operator namedRequest) bool { return operator.name == "following" })]
	plan, arguments := must(query.NewPlan(s, []byte(merge.template))), must(merge.encodeArguments())
	prove := func() (proof []byte, hasReadDisk bool) {
		var prover store.Prover
		prover.Reset(snapshot)
		err := new(query.Executor).Prove(plan, arguments, nil, &prover)
		return must(prover.AppendProof(must([]byte(nil), err))), prover.HasReadDisk()
	}
	first, isFirstOnDisk := prove()
	second, isSecondOnDisk := prove()
	if !isFirstOnDisk || isSecondOnDisk || !bytes.Equal(first, second) {
		t.Fatalf("the proofs have %d and %d bytes and HasReadDisk is %t and %t, expected equal proofs, true and false", len(first), len(second), isFirstOnDisk, isSecondOnDisk)
	}
}

// BenchmarkOperators measures the server's and the client's work for each operator, with warm caches.
func BenchmarkOperators(b *testing.B) {
	data, s := community{*documentCount, query.MaxLimit}, loadCommunitySchema()
	snapshot := loadSnapshot(b, s, data.listShards(s))
	for _, operator := range data.listOperators() {
		plan, arguments := must(query.NewPlan(s, []byte(operator.template))), must(operator.encodeArguments())
		var (
			executor query.Executor
			prover   store.Prover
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
