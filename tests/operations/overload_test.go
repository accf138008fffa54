package operations

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// flood sends feed requests from many connections, as independent clients do. The SDK is not used,
// because one client limits its own requests in flight.
type flood struct {
	answeredCount, refusedCount, answerNanoseconds atomic.Int64
}

// startOneCoreFixture returns a cluster with generated data in which replica 0 has one processor.
func startOneCoreFixture(t testing.TB, scale float64, used protocol) *oneCoreFixture {
	dataset, err := workload.NewDataset(workload.Default(), scale)
	requireNoError(t, err)
	settings, scheme := config.Settings{Memory: 1 << 30}, "http://"
	var tlsConfig *tls.Config
	if used != plainHTTP1 {
		settings.TLSCertificateFile, tlsConfig = clustertest.CreateTLSFile(t)
		settings.TLSKeyFile, scheme = settings.TLSCertificateFile, "https://"
	}
	created := clustertest.Init(t, cluster.InitOptions{SchemaJSON: dataset.GetSchemaJSON(), Genesis: dataset.Genesis, Settings: settings})
	created.Replicas[0] = cluster.NewProcess(created.Replicas[0].Directory, cluster.StartOptions{Executable: clustertest.GetExecutable(t), Environment: []string{"GOMAXPROCS=1"}})
	clustertest.StartAll(t, created)
	address := loadConfig(t, created.Replicas[0]).ClientListen
	return &oneCoreFixture{newFixture(t, created, proofjoin.Options{Endpoints: []string{scheme + address}, TLSConfig: tlsConfig}), used, address, tlsConfig}
}

// startFlood opens the connections to replica 0. Each sends a request every interval, or as soon
// after that as its last one has been answered. Any outcome but an answer or Overloaded fails the test.
func (f *oneCoreFixture) startFlood(connectionCount int, interval time.Duration) (_ *flood, stop func()) {
	dataSchema, err := catalog.ParsePublic([]byte(socialschema.JSON))
	requireNoError(f.t, err)
	started := &flood{}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	for number := range connectionCount {
		request := api.QueryRequest{SchemaHash: dataSchema.Hash, Template: socialschema.GetFeedTemplate(socialschema.TopicTimeline, false)}
		request.Arguments, err = query.Arguments{Parameters: []query.Parameter{
			{Name: "subject", Value: workload.TopicID(number % 8)}, {Name: "viewer", Value: workload.UserID(number % 32)},
		}}.Append(nil)
		requireNoError(f.t, err)
		body := request.Append(nil)
		send := f.openConnection(ctx)
		group.Go(func() {
			if err := started.sendRequests(send, body, interval); ctx.Err() == nil {
				f.t.Errorf("connection %d: %v", number, err)
			}
		})
	}
	return started, stop
}

func (f *flood) sendRequests(send sendFunc, body []byte, interval time.Duration) error {
	for time.Sleep(rand.N(interval + 1)); ; {
		start := time.Now()
		statusCode, err := send(api.QueryPath, body)
		if err != nil {
			return err
		}
		switch statusCode {
		case http.StatusOK:
			f.answeredCount.Add(1)
			f.answerNanoseconds.Add(int64(time.Since(start)))
		case api.Overloaded.HTTPStatus():
			f.refusedCount.Add(1)
		default:
			return fmt.Errorf("status is %d, expected an answer or Overloaded", statusCode)
		}
		time.Sleep(interval - time.Since(start))
	}
}

func TestFloodedReplicaKeepsCertifying(t *testing.T) {
	t.Run(string(plainHTTP1), func(t *testing.T) { testFloodedReplicaKeepsCertifying(t, plainHTTP1) })
	t.Run(string(http2), func(t *testing.T) { testFloodedReplicaKeepsCertifying(t, http2) })
}

func testFloodedReplicaKeepsCertifying(t *testing.T, used protocol) {
	f := startOneCoreFixture(t, 0.005, used)
	// With replica 1 gone, every block needs the flooded replica's vote and signature.
	requireNoError(t, f.Replicas[1].Stop())
	flooded, _ := f.startFlood(1000, 0)
	for range 5 {
		_, err := f.session.Write(t.Context(), f.key, social.PutProfile("flood", "", ""))
		requireNoError(t, err)
	}
	if flooded.answeredCount.Load() == 0 {
		t.Error("the replica answered no read")
	}
}

// floodMeasurement describes one period of a flood.
type floodMeasurement struct {
	answersPerSecond, refusalsPerSecond, answersPerCPUSecond, maxRootAgeSeconds float64
	meanLatency                                                                 time.Duration
}

func (f *oneCoreFixture) measureFlood(connectionCount int, interval time.Duration) (measured floodMeasurement) {
	const warmUp, duration = 2 * time.Second, 4 * time.Second
	flooded, stop := f.startFlood(connectionCount, interval)
	defer stop()
	time.Sleep(warmUp)
	first, err := f.Replicas[0].FetchStatus(f.t.Context())
	requireNoError(f.t, err)
	flooded.answeredCount.Store(0)
	flooded.refusedCount.Store(0)
	flooded.answerNanoseconds.Store(0)
	last, start := first, time.Now()
	for time.Since(start) < duration {
		time.Sleep(50 * time.Millisecond)
		last, err = f.Replicas[0].FetchStatus(f.t.Context())
		requireNoError(f.t, err)
		measured.maxRootAgeSeconds = max(measured.maxRootAgeSeconds, last.RootAgeSeconds)
	}
	seconds, answeredCount := time.Since(start).Seconds(), flooded.answeredCount.Load()
	measured.answersPerSecond, measured.refusalsPerSecond = float64(answeredCount)/seconds, float64(flooded.refusedCount.Load())/seconds
	measured.answersPerCPUSecond = float64(last.QueriesServed-first.QueriesServed) / (last.CPUSeconds - first.CPUSeconds)
	measured.meanLatency = time.Duration(flooded.answerNanoseconds.Load() / max(answeredCount, 1))
	return measured
}

// BenchmarkOverload measures a one-core replica's capacity with 16 connections, and then its goodput
// while many connections together try to send three times that.
func BenchmarkOverload(b *testing.B) {
	b.Run(string(plainHTTP1), func(b *testing.B) { benchmarkOverload(b, plainHTTP1, 1000, 4000) })
	// 2,000 connections with a stream each take three quarters of the limit.
	b.Run(string(http2), func(b *testing.B) { benchmarkOverload(b, http2, 1000, 4000) })
}

func benchmarkOverload(b *testing.B, used protocol, connectionCounts ...int) {
	f := startOneCoreFixture(b, 0.05, used)
	for _, connectionCount := range connectionCounts {
		b.Run(fmt.Sprint("connections=", connectionCount), func(b *testing.B) {
			for b.Loop() {
				capacity := f.measureFlood(16, 0)
				overload := f.measureFlood(connectionCount, time.Duration(float64(connectionCount)/(3*capacity.answersPerSecond)*float64(time.Second)))
				b.ReportMetric(capacity.answersPerSecond, "capacity/s")
				b.ReportMetric(100*overload.answersPerSecond/capacity.answersPerSecond, "%goodput")
				b.ReportMetric(100*overload.answersPerCPUSecond/capacity.answersPerCPUSecond, "%goodput-by-cpu")
				b.ReportMetric(overload.refusalsPerSecond, "refusals/s")
				b.ReportMetric(float64(overload.meanLatency.Milliseconds()), "mean-ms")
				b.ReportMetric(overload.maxRootAgeSeconds, "max-root-age-s")
			}
		})
	}
}
