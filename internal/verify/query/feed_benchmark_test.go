package query_test

import (
	"crypto/ed25519"
	"flag"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var (
	workloadPath  = flag.String("workload", "../../../workloads/social.json", "workload file of BenchmarkFeed")
	workloadScale = flag.Float64("scale", 0.1, "scale of the workload")
	isCompact     = flag.Bool("compact", true, "select a compact proof, with copies and without the reads that a count of 0 answers")
	packsBodies   = flag.Bool("pack", true, "omit the fields of a body that its key has")
)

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

// joinIndexOption changes the bundled schema's collections of posts and likes.
type joinIndexOption struct {
	name string
	edit func(posts, likes *schema.CollectionDefinition)
}

func listJoinIndexOptions() []joinIndexOption {
	type collection = schema.CollectionDefinition
	setPins := func(ownerLimit, quoteLimit int, indexes ...string) func(posts, likes *collection) {
		return func(posts, _ *collection) {
			posts.Pins.Indexes = indexes
			posts.Pins.Paths = []schema.PinDefinition{{Path: "owner", PinLimit: ownerLimit}, {Path: "quote", PinLimit: quoteLimit}, {Path: "quote.owner", PinLimit: quoteLimit}}
		}
	}
	return []joinIndexOption{
		{"bundled", func(_, _ *collection) {}},
		{"none", func(posts, _ *collection) { posts.Embedded, posts.Pins = nil, nil }},
		{"embedded", func(posts, _ *collection) { posts.Pins = nil }},
		{"pins_4", setPins(4, 4, "by_topic", "by_owner")},
		{"pins_4_with_primary", setPins(4, 4, "primary", "by_topic", "by_owner")},
		{"pins_16", setPins(16, 16, "by_topic", "by_owner")},
		{"pins_64", setPins(64, 64, "by_topic", "by_owner")},
		{"owner_64_quote_4", setPins(64, 4, "by_topic", "by_owner")},
		{"topic_only", setPins(16, 16, "by_topic")},
		{"with_primary", setPins(16, 16, "primary", "by_topic", "by_owner")},
		{"owner_64", setPins(64, 16, "primary", "by_topic", "by_owner")},
		{"owner_256", setPins(256, 16, "primary", "by_topic", "by_owner")},
		{"all_64", setPins(64, 64, "primary", "by_topic", "by_owner")},
		{"all_256", setPins(256, 256, "primary", "by_topic", "by_owner")},
		{"likes_pin_posts", func(posts, likes *collection) {
			setPins(16, 16, "by_topic", "by_owner")(posts, likes)
			likes.Pins = &schema.PinsDefinition{OrderBy: "created_at", Indexes: []string{"by_owner"}, Paths: []schema.PinDefinition{
				{Path: "post", PinLimit: 16}, {Path: "post.owner", PinLimit: 16},
			}}
		}},
	}
}

// BenchmarkFeed measures the sessions of a workload, without live writes, for each option.
func BenchmarkFeed(b *testing.B) {
	dataset := must(workload.NewDataset(must(workload.Load(*workloadPath)), *workloadScale))
	for _, option := range listJoinIndexOptions() {
		b.Run(option.name, func(b *testing.B) {
			definition := must(schema.Parse([]byte(socialschema.JSON))).CopyDefinition()
			option.edit(&definition.Collections[1], &definition.Collections[2])
			s := must(schema.Compile(definition))
			bench := &feedBenchmark{snapshot: loadSnapshot(b, s, must(dataset.Genesis(s, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))}
			bench.drawFeeds(s, dataset.NewReads(workload.Process{Count: 1}), 4000)
			b.Run("prove", bench.measureProver)
			b.Run("prove_refresh", func(b *testing.B) {
				bench.measureDelta(b, func(index int) *delta.Base {
					return delta.NewHeldProof(bench.feeds[index].response, nil).NewRefreshBase()
				})
			})
			b.Run("prove_after_other_page", func(b *testing.B) {
				bench.measureDelta(b, func(index int) *delta.Base {
					return delta.NewHeldProof(bench.feeds[max(index-1, 0)].response, nil).NewOtherPageBase()
				})
			})
			b.Run("name_refresh", func(b *testing.B) {
				for iteration := 0; b.Loop(); iteration++ {
					held := delta.NewHeldProof(bench.feeds[iteration%len(bench.feeds)].response, nil)
					held.NewRefreshBase()
					held.Release()
				}
			})
			b.Run("verify", bench.measureVerifier)
			b.Run("executor", bench.measureExecutor)
		})
	}
}

type feedBenchmark struct {
	snapshot           *store.Snapshot
	feeds              []drawnFeed
	executor           query.Executor
	prover, tierReader store.Prover
	proof              trie.Proof
}

type drawnFeed struct {
	kind                        reference.PageKind
	plan                        *query.Plan
	arguments, cursor, response []byte
	proofBytes                  int
}

func (m *feedBenchmark) prove(destination []byte, f *drawnFeed) []byte {
	m.prover.Reset(m.snapshot)
	if m.tierReader.Reset(m.snapshot); *isCompact {
		m.executor.TierReader = &m.tierReader
	}
	m.prover.PacksBodies = *packsBodies
	err := m.executor.Prove(f.plan, f.arguments, f.cursor, &m.prover)
	return must(m.prover.AppendProof(must(destination, err)))
}

func (m *feedBenchmark) verify(f *drawnFeed) query.Result {
	proof := must(&m.proof, m.proof.Verify(f.response, m.snapshot.Root()))
	result := must(m.executor.Execute(f.plan, f.arguments, f.cursor, proof))
	f.proofBytes = len(f.response) - result.CountDocumentBytes()
	return result
}

func (m *feedBenchmark) drawFeeds(s *schema.Schema, reads *workload.Reads, feedCount int) {
	var cache query.Cache
	for len(m.feeds) < feedCount {
		for next, continues := reads.DrawSession(0), true; continues; {
			drawn := next.Query()
			f := drawnFeed{kind: drawn.Kind, plan: must(cache.GetPlan(s, socialschema.GetFeedTemplate(socialschema.Timeline(drawn.Kind), false)))}
			f.arguments = must(request{parameters: fields{"subject": drawn.Subject, "viewer": drawn.Viewer}}.encodeArguments())
			if before := drawn.Before; before != nil {
				f.cursor = query.NewCursor(schema.String.AppendComponent(schema.AppendInt(nil, before.Time), schema.NewString(before.PostID)))
			}
			f.response = m.prove(nil, &f)
			page, idField := m.verify(&f).Page(), "id"
			if drawn.Kind == reference.LikedPosts {
				idField = "post"
			}
			var position workload.Position
			if last := page.At(page.Len() - 1); last.Exists() {
				position = workload.Position{Time: last.GetTime("created_at").UnixMicro(), Post: workload.ParsePostID(last.GetString(idField))}
			}
			m.feeds = append(m.feeds, f)
			next, continues = reads.DrawNextRequest(next, page.Len(), position)
		}
	}
}

func (m *feedBenchmark) measureProver(b *testing.B) {
	var response []byte
	for iteration := 0; b.Loop(); iteration++ {
		response = m.prove(response[:0], &m.feeds[iteration%len(m.feeds)])
	}
}

// measureDelta is measureProver for requests that name the base of each feed.
func (m *feedBenchmark) measureDelta(b *testing.B, newBase func(feedIndex int) *delta.Base) {
	held := make([]api.Fingerprints, len(m.feeds))
	for index := range held {
		held[index] = newBase(index).Fingerprints
	}
	var response []byte
	var encoder delta.Encoder
	for iteration := 0; b.Loop(); iteration++ {
		index := iteration % len(m.feeds)
		m.prover.HeldParts = encoder.Reset(&held[index])
		response = encoder.Encode(m.prove(response[:0], &m.feeds[index]), 0)
	}
	m.prover.HeldParts = nil
}

func (m *feedBenchmark) measureVerifier(b *testing.B) {
	for iteration := 0; b.Loop(); iteration++ {
		m.verify(&m.feeds[iteration%len(m.feeds)])
	}
	var proofSizes []int
	samples := map[string][]int{}
	for _, f := range m.feeds {
		proofSizes = append(proofSizes, f.proofBytes)
		for name, size := range map[string]int{"response": len(f.response), "proof": f.proofBytes, f.kind.String(): f.proofBytes} {
			samples[name] = append(samples[name], size)
		}
	}
	for name, sizes := range samples {
		total := 0
		for _, size := range sizes {
			total += size
		}
		b.ReportMetric(float64(total/len(sizes)), name+"-mean-B")
	}
	slices.Sort(proofSizes)
	b.ReportMetric(float64(proofSizes[len(proofSizes)/2]), "proof-median-B")
	b.ReportMetric(float64(proofSizes[len(proofSizes)*99/100]), "proof-p99-B")
}

// measureExecutor times the executor without its scans and lookups. It repeats each feed 8 times,
// because a feed's entries are in the CPU cache once they have been read.
func (m *feedBenchmark) measureExecutor(b *testing.B) {
	readers := make([]recordedReader, 128)
	run := func(index int) {
		f, reader := &m.feeds[index], &readers[index]
		reader.next = 0
		must(f, m.executor.Prove(f.plan, f.arguments, f.cursor, reader))
	}
	m.prover.Reset(m.snapshot)
	m.executor.TierReader = nil
	for index := range readers {
		readers[index].Reader = &m.prover
		run(index)
	}
	for iteration := 0; b.Loop(); iteration++ {
		run(iteration / 8 % len(readers))
	}
}
