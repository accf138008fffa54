// Package bench drives a cluster with the traffic of a workload file, through the SDK, and checks the answers.
//
// Arrivals are open-loop, and latency counts from the scheduled arrival. A run has one or more generator processes.
// Each calls [Generate], which returns a [Report]; [Merge] adds the reports and checks their histories.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/transport"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
)

// ballastBytes is the size of an unused allocation that raises the garbage collector's goal. A generator
// has only tens of MB of live data, and would collect several times a second.
const ballastBytes = 256 << 20

// generator is one process of a run.
type generator struct {
	*Options
	recorder  *recorder
	reader    *reader
	writer    *writer
	monitor   *monitor
	transport transport.Transport
	// start is the time 0 of the workload.
	start time.Time
	// window receives the calls that finish.
	window atomic.Pointer[window]
	// newestHeight is a height that the cluster has reached.
	newestHeight atomic.Uint64
	report       Report
}

// Generate runs one generator process against a cluster that holds options.Dataset.
func Generate(ctx context.Context, options Options) (*Report, error) {
	g, err := newGenerator(&options)
	if err != nil {
		return nil, err
	}
	defer g.transport.CloseIdleConnections()
	defer g.reader.client.Close()
	defer g.writer.client.Close()
	if err := g.prepare(ctx); err != nil {
		return nil, err
	}
	if g.OnStart != nil {
		if err := g.OnStart(); err != nil {
			return nil, err
		}
	}
	ballast := make([]byte, ballastBytes)
	g.sendTraffic(ctx)
	g.recorder.collectWrites()
	g.auditWrites(ctx)
	runtime.KeepAlive(ballast)
	if g.Process.Index == 0 {
		g.report.DocumentsAfter = g.monitor.countDocuments(ctx)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	g.report.History = g.recorder.history
	return &g.report, nil
}

func newGenerator(options *Options) (*generator, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	cluster, err := manifest.Load(options.ClusterFile)
	if err != nil {
		return nil, err
	}
	adminKey, err := proofjoin.LoadKey(options.AdminKeyFile)
	if err != nil {
		return nil, err
	}
	if options.ReadReplicaCount > len(cluster.Endpoints) {
		return nil, fmt.Errorf("read replica count is %d, expected at most the cluster's %d", options.ReadReplicaCount, len(cluster.Endpoints))
	}
	g := &generator{Options: options, recorder: newRecorder(options.countOwnSamples()), transport: transport.Transport{TLSConfig: options.TLSConfig}}
	writeClient, err := g.openClient(options.Endpoints, proofjoin.DefaultMaxInFlight)
	if err != nil {
		return nil, err
	}
	readClient := writeClient
	if options.ReadReplicaCount > 0 {
		// The reading replicas share the connections of all, or the SDK's limit would bound the rate before they do.
		maxInFlight := proofjoin.DefaultMaxInFlight * len(cluster.Endpoints) / options.ReadReplicaCount
		if readClient, err = g.openClient(cluster.Endpoints[:options.ReadReplicaCount], maxInFlight); err != nil {
			writeClient.Close()
			return nil, err
		}
	}
	g.report = Report{ProcessIndex: options.Process.Index, Run: Run{
		Workload: *options.Dataset.Spec, Scale: options.Dataset.Scale, WriteRate: options.WriteRate,
		ProcessCount: options.Process.Count, Number: options.Process.Run, ClusterID: cluster.ClusterID.String(),
		ReplicaCount: len(cluster.Endpoints), ReadReplicaCount: cmp.Or(options.ReadReplicaCount, len(cluster.Endpoints)),
		BypassJoinIndex: options.BypassJoinIndex, SamplesAnswers: options.SampleCount > 0,
		UsesTLS: len(cluster.Endpoints) > 0 && strings.HasPrefix(cluster.Endpoints[0], "https:"),
	}}
	readArrivals, writeArrivals := options.Dataset.NewArrivals(options.Process)
	g.reader, g.writer = newReader(g, readClient, readArrivals), newWriter(g, writeClient, writeArrivals, adminKey)
	g.monitor = newMonitor(cluster.Endpoints, g.report.Run.ReadReplicaCount, options)
	return g, nil
}

func (g *generator) openClient(endpoints []string, maxInFlight int) (*proofjoin.Client, error) {
	return proofjoin.Open(g.ClusterFile, proofjoin.Options{
		Endpoints: endpoints, ActiveEndpoints: g.ActiveEndpoints, MaxAttempts: g.MaxAttempts, Transport: &g.transport,
		MaxAge: time.Duration(g.Dataset.Spec.Reads.MaxRootAgeMilliseconds) * time.Millisecond, Timeout: g.Timeout,
		ProofCacheBytes: g.ProofCacheBytes, CompressResponses: g.CompressResponses, MaxInFlight: maxInFlight,
		OnFailure: func(_ string, err error) { g.recorder.recordFailedAttempt(errors.Is(err, proofjoin.ErrInvalidProof)) },
	})
}

// prepare connects, checks that the cluster holds the dataset, and fixes the start time.
func (g *generator) prepare(ctx context.Context) error {
	for {
		err := g.reader.checkDataset(ctx)
		if err == nil {
			break
		}
		// The processes of a large run may be launched before their replicas are ready.
		isTransient := errors.Is(err, proofjoin.ErrUnavailable) || errors.Is(err, proofjoin.ErrStaleRoot)
		if !isTransient || time.Now().After(g.Start) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			return err
		}
	}
	if err := g.writer.prepare(ctx); err != nil {
		return err
	}
	if g.Start.IsZero() {
		g.logProgress("waiting until the replicas have preloaded their caches")
		g.monitor.waitForPreload(ctx)
	}
	if g.Process.Index == 0 {
		g.report.DocumentsBefore = g.monitor.countDocuments(ctx)
	}
	g.start = time.Now()
	if !g.Start.IsZero() {
		// Adding to time.Now keeps its monotonic reading.
		lateness := g.start.Sub(g.Start)
		if lateness > g.WarmUp {
			return fmt.Errorf("start time %s was %v ago, expected at most the warm-up of %v", g.Start.Format(time.RFC3339), lateness, g.WarmUp)
		}
		g.start = g.start.Add(-lateness)
	}
	return nil
}

// sendTraffic returns once every call has finished. Writes flow without a pause from the start until the end of the
// last trial, so that no measurement starts with an idle cluster.
func (g *generator) sendTraffic(ctx context.Context) {
	stopWrites, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if g.SearchesReadRate {
		g.window.Store(newWindow(g.start, 0))
		group.Go(func() { g.writer.send(ctx, stopWrites) })
		g.logProgress("warming up for %v, then searching for the highest read rate", g.WarmUp)
		g.reader.send(ctx, ctx, initialReadRate, g.start, g.start.Add(g.WarmUp))
		searchReadRate(ctx, g.Duration, func(readRate float64, duration time.Duration, mayStopEarly bool) bool {
			return g.runSearchTrial(ctx, readRate, duration, mayStopEarly)
		})
	} else {
		window := newWindow(g.start.Add(g.WarmUp), g.Duration)
		g.window.Store(window)
		group.Go(func() { g.writer.send(ctx, stopWrites) })
		g.logProgress("sending %.0f feeds/s and %.0f writes/s: %v of warm-up, then %v", g.ReadRate, g.WriteRate, g.WarmUp, g.Duration)
		g.measure(ctx, ctx, window, g.ReadRate, g.start)
	}
	cancel()
	group.Wait()
}

func (g *generator) runSearchTrial(ctx context.Context, readRate float64, duration time.Duration, mayStopEarly bool) bool {
	stop, cancel := context.WithCancel(ctx)
	defer cancel()
	window := newWindow(time.Now(), duration)
	if mayStopEarly {
		// With 1.5% of the expected reads slow or failed, p99 cannot meet the target.
		window.slowReadLimit, window.onSlowReadLimit = int64(0.015*readRate*duration.Seconds())+10, cancel
	}
	g.window.Store(window)
	g.measure(ctx, stop, window, readRate, window.start)

	window.mutex.Lock()
	calls := &window.measurement.Scheduled
	step := SearchStep{
		ReadRate: readRate, DurationSeconds: duration.Seconds(), ReadP99Milliseconds: calls.ReadLatency.percentile(99) / 1000,
		Failures: calls.Reads.countFailures() + calls.Writes.countFailures(), MeetsTarget: stop.Err() == nil && calls.meetsTarget(),
	}
	window.mutex.Unlock()
	g.report.Search = append(g.report.Search, step)
	g.logProgress("%.0f feeds/s for %v: p99 %.1f ms, %d failures, meets the target: %v",
		readRate, duration, step.ReadP99Milliseconds, step.Failures, step.MeetsTarget)
	return step.MeetsTarget
}

// measure sends reads from the time from until the window ends or stop is done, and makes the window the result.
func (g *generator) measure(ctx, stop context.Context, window *window, readRate float64, from time.Time) {
	var group sync.WaitGroup
	group.Go(func() { g.report.Replicas, g.report.Cores = g.monitor.measureUsage(stop, window.start, window.end) })
	g.reader.send(ctx, stop, readRate, from, window.end)
	group.Wait()
	g.report.Measurement = window.measurement
	g.report.Run.ReadRate, g.report.Run.Duration = readRate, window.end.Sub(window.start)
	g.report.Run.StartMicroseconds = window.start.UnixMicro()
}

// finishCall classifies the result of an SDK call that ends now.
func (g *generator) finishCall(scheduled time.Time, err error) timedCall {
	call := timedCall{scheduled: scheduled, finished: time.Now(), err: err}
	isRefusal := func() bool { return errors.Is(err, proofjoin.ErrOverloaded) || errors.Is(err, proofjoin.ErrStaleRoot) }
	switch isLate := call.finished.Sub(scheduled) >= g.Timeout; {
	case err == nil && !isLate:
		call.outcome = succeeded
	case errors.Is(err, proofjoin.ErrInvalidProof):
		call.outcome = unverified
	case isLate && !isRefusal():
		call.outcome = timedOut
	default:
		call.outcome = refused
	}
	return call
}

// errNotSent is the result of a call that waited for its whole timeout behind the limit on calls in flight.
var errNotSent = errors.New("not sent: the generator is more than the timeout behind its schedule")

// sleepUntil reports false if ctx is done first.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	if wait := time.Until(instant); wait > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return ctx.Err() == nil
}
