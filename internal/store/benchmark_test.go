package store_test

import (
	"crypto/ed25519"
	"flag"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var (
	workloadFile   = flag.String("workload", "", "workload file; the default is the bundled one")
	benchmarkScale = flag.Float64("scale", 1, "scale of the workload")
	storeDirectory = flag.String("store", "", "store that holds the workload's dataset; the default is a temporary one")
	isWarm         = flag.Bool("warm", false, "run each feed once before it is measured, so that its pages are in the cache")
	cacheBytes     = flag.Int64("cache", 16<<30, "bytes of page cache; pages are preloaded until it is full")
)

func mustSucceed[T any](b *testing.B, operation func() (T, error)) T {
	b.Helper()
	result, err := operation()
	if err != nil {
		b.Fatal(err)
	}
	return result
}

func openDataset(b *testing.B) (*workload.Dataset, *store.Store) {
	spec, directory := workload.Default(), *storeDirectory
	if *workloadFile != "" {
		spec = mustSucceed(b, func() (*workload.Spec, error) { return workload.Load(*workloadFile) })
	}
	dataset := mustSucceed(b, func() (*workload.Dataset, error) { return workload.NewDataset(spec, *benchmarkScale) })
	if directory == "" {
		directory = b.TempDir()
		social := mustSucceed(b, func() (*schema.Schema, error) { return catalog.ParsePublic([]byte(socialschema.JSON)) })
		shards := mustSucceed(b, func() ([]bulkload.Shard, error) {
			return dataset.Genesis(social, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		})
		mustSucceed(b, func() (bulkload.Result, error) {
			return bulkload.Load(b.Context(), directory, social, shards, bulkload.Options{})
		})
	}
	store := mustSucceed(b, func() (*store.Store, error) {
		return store.Open(directory, store.Options{CacheBytes: *cacheBytes})
	})
	b.Cleanup(func() { store.Close() })
	return dataset, store
}

type feedRequest struct {
	plan              *query.Plan
	arguments, cursor []byte
}

func drawFeedRequests(b *testing.B, dataset *workload.Dataset, store *store.Store, count int, bypassJoinIndex bool) []feedRequest {
	social := mustSucceed(b, func() (*schema.Schema, error) { return state.LoadSchema(store.Latest()) })
	plans := map[reference.PageKind]*query.Plan{}
	for kind, timeline := range map[reference.PageKind]socialschema.Timeline{
		reference.TopicTimeline: socialschema.TopicTimeline, reference.AuthorTimeline: socialschema.AuthorTimeline, reference.LikedPosts: socialschema.LikedTimeline,
	} {
		plans[kind] = mustSucceed(b, func() (*query.Plan, error) {
			return query.NewPlan(social, socialschema.GetFeedTemplate(timeline, bypassJoinIndex))
		})
	}
	reads, requests := dataset.NewReads(workload.Process{Count: 1}), make([]feedRequest, count)
	for index := range requests {
		drawn := reads.DrawSession(0).Query()
		arguments := query.Arguments{Parameters: []query.Parameter{{Name: "subject", Value: drawn.Subject}, {Name: "viewer", Value: drawn.Viewer}}, Limit: drawn.Limit}
		requests[index] = feedRequest{plan: plans[drawn.Kind], arguments: mustSucceed(b, func() ([]byte, error) { return arguments.Append(nil) })}
		if before := drawn.Before; before != nil {
			requests[index].cursor = query.NewCursor(schema.String.AppendComponent(schema.AppendInt(nil, before.Time), schema.NewString(before.PostID)))
		}
	}
	return requests
}

// BenchmarkProveFeed executes and proves the first requests of a workload's sessions, none of them twice,
// and those of its variants.
func BenchmarkProveFeed(b *testing.B) {
	dataset, store := openDataset(b)
	if err := store.Preload(b.Context()); err != nil {
		b.Fatal(err)
	}
	sessions := dataset.Spec.Reads
	evenTopics, smallPages, likedPosts := sessions, sessions, sessions
	evenTopics.Mix, evenTopics.TopicSkew = workload.ReadMix{TopicTimeline: 1}, workload.Skew{}
	smallPages.PageSizes, likedPosts.Mix = []int{20}, workload.ReadMix{LikedPosts: 1}
	for _, variant := range []struct {
		name            string
		reads           workload.ReadSpec
		bypassJoinIndex bool
	}{
		{"sessions", sessions, false}, {"even_topics", evenTopics, false}, {"pages_of_20", smallPages, false},
		{"liked_posts", likedPosts, false}, {"bypassed", sessions, true},
	} {
		dataset.Spec.Reads = variant.reads
		b.Run(variant.name, func(b *testing.B) { measureFeeds(b, dataset, store, variant.bypassJoinIndex) })
	}
}

func measureFeeds(b *testing.B, dataset *workload.Dataset, s *store.Store, bypassJoinIndex bool) {
	requests := drawFeedRequests(b, dataset, s, b.N, bypassJoinIndex)
	var executor query.Executor
	var prover store.Prover
	var response []byte
	proveFeeds := func() (responseBytes int) {
		for _, request := range requests {
			prover.Reset(s.Latest())
			err := executor.Prove(request.plan, request.arguments, request.cursor, &prover)
			if err == nil {
				response, err = prover.AppendProof(response[:0])
			}
			if err != nil {
				b.Fatal(err)
			}
			responseBytes += len(response)
		}
		return responseBytes
	}
	if *isWarm {
		proveFeeds()
	}
	before := s.GetStatistics()
	b.ReportAllocs()
	b.ResetTimer()
	responseBytes := proveFeeds()
	b.ReportMetric(float64(responseBytes)/float64(b.N), "response-B/op")
	b.ReportMetric(float64(s.GetStatistics().PageLoadCount-before.PageLoadCount)/float64(b.N), "page-loads/op")
	b.ReportMetric(float64(s.GetStatistics().ReadCount-before.ReadCount)/float64(b.N), "reads/op")
	b.ReportMetric(float64(before.ResidentBytes)/1e6, "resident-MB")
}

// BenchmarkTransfer copies a store through chunks, eight at a time.
func BenchmarkTransfer(b *testing.B) {
	_, s := openDataset(b)
	view := mustSucceed(b, s.OpenView)
	var mutex sync.Mutex
	var chunkBytes int64
	var exportTime, importTime time.Duration
	for b.Loop() {
		manifest := mustSucceed(b, view.Manifest)
		requests := mustSucceed(b, func() ([][]byte, error) { return store.ListChunkRequests(view.Root(), manifest) })
		importer := mustSucceed(b, func() (*store.Importer, error) {
			return store.NewImporter(b.TempDir(), store.Options{}, view.Root(), manifest)
		})
		var group errgroup.Group
		group.SetLimit(8)
		for index, request := range requests {
			group.Go(func() error {
				start := time.Now()
				chunk, err := view.AppendChunk(nil, request)
				exported := time.Now()
				if err == nil {
					err = importer.AddChunk(index, chunk)
				}
				mutex.Lock()
				defer mutex.Unlock()
				chunkBytes, exportTime, importTime = chunkBytes+int64(len(chunk)), exportTime+exported.Sub(start), importTime+time.Since(exported)
				return err
			})
		}
		for _, err := range []error{group.Wait(), importer.Finish(nil), importer.Close()} {
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	b.SetBytes(chunkBytes / int64(b.N))
	b.ReportMetric(float64(chunkBytes)/1e6/exportTime.Seconds(), "export-MB/s/goroutine")
	b.ReportMetric(float64(chunkBytes)/1e6/importTime.Seconds(), "import-MB/s/goroutine")
}
