package query_test

import (
	"crypto/ed25519"
	"flag"
	"testing"

	"github.com/proofjoin/proofjoin/internal/query"
	"github.com/proofjoin/proofjoin/internal/storage"
	"github.com/proofjoin/proofjoin/internal/trie"
	"github.com/proofjoin/proofjoin/internal/workload"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var workloadScale = flag.Float64("scale", 0.001, "scale of the bundled workload in BenchmarkFeed")

// recordedReader repeats the answers of an earlier run, so that only the executor is timed.
type recordedReader struct {
	trie.Reader
	answers [][]trie.Entry
	next    int
}

func (r *recordedReader) replay(destination []trie.Entry, read func() ([]trie.Entry, error)) ([]trie.Entry, error) {
	if r.next++; r.next > len(r.answers) {
		r.answers = append(r.answers, must(read()))
	}
	return append(destination, r.answers[r.next-1]...), nil
}

func (r *recordedReader) Scan(destination []trie.Entry, tree string, keys trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	return r.replay(destination, func() ([]trie.Entry, error) { return r.Reader.Scan(nil, tree, keys, descending, limit, parts) })
}

func (r *recordedReader) Lookup(destination []trie.Entry, tree string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	return r.replay(destination, func() ([]trie.Entry, error) { return r.Reader.Lookup(nil, tree, keys, parts) })
}

func (r *recordedReader) Include(string, [][]byte, trie.PartMask) error { return nil }

// BenchmarkFeed measures first pages of the bundled workload, with the join index. "executor" is the
// server's executor alone, "server" adds the reads and the proof, and "client" is the executor on a
// verified proof. All but "server" repeat each feed 8 times, as a feed's bytes are in the CPU cache then.
func BenchmarkFeed(b *testing.B) {
	const feedCount = 512
	s, dataset := loadSocialSchema(16, "by_topic", "by_owner"), must(workload.NewDataset(workload.Default(), *workloadScale))
	snapshot := loadSnapshot(b, s, must(dataset.Genesis(s, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))
	type feed struct {
		plan      *query.Plan
		arguments []byte
		proof     trie.Proof
		recorded  recordedReader
	}
	var (
		executor   query.Executor
		prover     storage.Prover
		cache      query.Cache
		response   []byte
		proofBytes int
	)
	prove := func(f *feed, reader trie.Reader) {
		if err := executor.Prove(f.plan, f.arguments, nil, reader); err != nil {
			b.Fatal(err)
		}
	}
	feeds, reads := make([]feed, feedCount), dataset.NewReads(workload.Process{Count: 1})
	for index := range feeds {
		drawn, f := reads.DrawSession(0).Query(), &feeds[index]
		f.plan = must(cache.GetPlan(s, socialschema.GetFeedTemplate(socialschema.Timeline(drawn.Kind), false)))
		f.arguments = must(request{parameters: fields{"subject": drawn.Subject, "viewer": drawn.Viewer}}.encodeArguments())
		prover.Reset(snapshot)
		prove(f, &prover)
		data := must(prover.AppendProof(nil))
		if err := f.proof.Verify(data, snapshot.Root()); err != nil {
			b.Fatal(err)
		}
		f.recorded.Reader = &f.proof
		proofBytes += len(data) - must(executor.Execute(f.plan, f.arguments, nil, &f.proof)).CountDocumentBytes()
	}
	measure := func(name string, repeatCount int, run func(f *feed)) {
		b.Run(name, func(b *testing.B) {
			for iteration := 0; b.Loop(); iteration++ {
				run(&feeds[iteration/repeatCount%feedCount])
			}
			b.ReportMetric(float64(proofBytes)/feedCount, "proof-bytes")
		})
	}
	measure("executor", 8, func(f *feed) {
		f.recorded.next = 0
		prove(f, &f.recorded)
	})
	measure("server", 1, func(f *feed) {
		prover.Reset(snapshot)
		prove(f, &prover)
		response = must(prover.AppendProof(response[:0]))
	})
	measure("client", 8, func(f *feed) { must(executor.Execute(f.plan, f.arguments, nil, &f.proof)) })
	measure("client_with_document_bytes", 8, func(f *feed) { must(executor.Execute(f.plan, f.arguments, nil, &f.proof)).CountDocumentBytes() })
}
