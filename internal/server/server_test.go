//go:build !race

package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPanicOfAQueryIsLoggedAndRefused(t *testing.T) {
	var log strings.Builder
	handle := refusePanics(slog.New(slog.NewTextHandler(&log, nil)), func(_ *fasthttp.RequestCtx, body []byte) error { return fmt.Errorf("byte %d", body[0]) })
	if refusal, isRefusal := errors.AsType[*api.Refusal](handle(nil, nil)); !isRefusal || refusal.Code != api.Unavailable || !strings.Contains(log.String(), "out of range") {
		t.Errorf("the refusal is %v and the log %q, expected unavailable and the cause", refusal, log.String())
	}
}

// startReplica runs a one-replica cluster with generated data in this process.
func startReplica(t testing.TB) (address string, dataSchema *schema.Schema) {
	dataset, err := workload.NewDataset(workload.Default(), 0.01)
	requireNoError(t, err)
	directory := t.TempDir()
	requireNoError(t, cluster.Init(t.Context(), cluster.InitOptions{
		Directory: directory, Replicas: 1, Settings: config.Settings{Memory: 1 << 30},
		Genesis: func(s *schema.Schema, key ed25519.PrivateKey) ([]bulkload.Shard, error) {
			dataSchema = s
			return dataset.Genesis(s, key)
		},
	}))
	directory = cluster.ReplicaDirectory(directory, 0)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := Run(t.Context(), directory, slog.New(slog.DiscardHandler)); err != nil {
			t.Error(err)
		}
	})
	replicaConfig, err := config.Load(directory)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		if status, _ := cluster.FetchStatus(ctx, http.DefaultClient, "http://"+replicaConfig.ClientListen); status.State == api.Serving {
			return replicaConfig.ClientListen, dataSchema
		}
		requireNoError(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

// newSender returns a function that sends request over TCP and reads the response without
// allocating. The state does not change, so every response has the same length.
func newSender(t testing.TB, address string, request *api.QueryRequest) (send func(), responseBytes int) {
	body := request.Append(nil)
	encoded := fmt.Appendf(nil, "POST %s?r=1 HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", api.QueryPath, len(body), body)
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.Write(encoded)
	requireNoError(t, err)
	var first bytes.Buffer
	response, err := http.ReadResponse(bufio.NewReader(io.TeeReader(connection, &first)), nil)
	requireNoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	buffer := first.Bytes()
	return func() {
		_, writeErr := connection.Write(encoded)
		_, readErr := io.ReadFull(connection, buffer)
		if writeErr != nil || readErr != nil || !bytes.HasPrefix(buffer, []byte("HTTP/1.1 200")) {
			t.Fatalf("request failed: %v, %v, %.200q", writeErr, readErr, buffer)
		}
	}, len(buffer)
}

func newFeedRequest(t testing.TB, dataSchema *schema.Schema) *api.QueryRequest {
	request := &api.QueryRequest{SchemaHash: dataSchema.Hash, Template: socialschema.GetFeedTemplate(socialschema.TopicTimeline, false)}
	var err error
	request.Arguments, err = query.Arguments{Parameters: []query.Parameter{{Name: "subject", Value: workload.TopicID(0)}, {Name: "viewer", Value: workload.UserID(0)}}}.Append(nil)
	requireNoError(t, err)
	return request
}

// The race detector makes sync.Pool drop values, so this file is not built with it.
func TestServingAFeedAllocatesOnlyInTheHTTPLibrary(t *testing.T) {
	address, dataSchema := startReplica(t)
	send, responseBytes := newSender(t, address, newFeedRequest(t, dataSchema))
	if responseBytes < 10_000 {
		t.Fatalf("the response has %d bytes, expected a page of posts", responseBytes)
	}
	const expectedCount = 1 // fasthttp allocates 24 bytes to drain a streamed body.
	// The average is rounded down, which hides the allocations of the blocks in the background.
	// Those do not depend on the number of requests, so the smallest of several averages counts.
	smallest := math.Inf(1)
	for attempt := 0; attempt < 20 && smallest > expectedCount; attempt++ {
		smallest = min(smallest, testing.AllocsPerRun(500, send))
	}
	if smallest > expectedCount {
		t.Errorf("a request makes %v allocations, expected at most %d", smallest, expectedCount)
	}
}

// BenchmarkRequest measures round trips over loopback, the client's system calls included. The
// empty query shows the cost of everything but the executor and the prover.
func BenchmarkRequest(b *testing.B) {
	address, dataSchema := startReplica(b)
	for name, request := range map[string]*api.QueryRequest{"empty": {SchemaHash: dataSchema.Hash}, "feed": newFeedRequest(b, dataSchema)} {
		b.Run(name, func(b *testing.B) {
			send, responseBytes := newSender(b, address, request)
			b.ReportAllocs()
			for b.Loop() {
				send()
			}
			b.ReportMetric(float64(responseBytes), "response-bytes")
		})
	}
}
