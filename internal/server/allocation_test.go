//go:build linux && !race

package server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
)

var proxiedSettings = config.Settings{TrustedProxies: []string{"127.0.0.1"}}

const forwardedHeader = "X-Forwarded-For: 192.0.2.9, 2001:db8::1\r\n"

// newSender returns a function that sends request over TCP and reads the response without
// allocating. The state does not change, so every response has the same length.
func newSender(t testing.TB, address string, request *api.QueryRequest, headers string) (send func(), responseBytes int) {
	encoded := []byte(encodeQuery(request, headers))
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

// The race detector makes sync.Pool drop values, so this file is not built with it.
func TestServingAFeedAllocatesNothing(t *testing.T) {
	t.Run("direct", func(t *testing.T) { requireNoAllocations(t, config.Settings{}, "") })
	t.Run("proxied", func(t *testing.T) { requireNoAllocations(t, proxiedSettings, forwardedHeader) })
}

func requireNoAllocations(t *testing.T, settings config.Settings, headers string) {
	address, dataSchema := startReplica(t, settings)
	send, responseBytes := newSender(t, address, newFeedRequest(t, dataSchema), headers)
	if responseBytes < 10_000 {
		t.Fatalf("the response has %d bytes, expected a page of posts", responseBytes)
	}
	const expectedCount = 0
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
	address, dataSchema := startReplica(b, config.Settings{})
	for name, request := range map[string]*api.QueryRequest{"empty": {SchemaHash: dataSchema.Hash}, "feed": newFeedRequest(b, dataSchema)} {
		b.Run(name, func(b *testing.B) {
			send, responseBytes := newSender(b, address, request, "")
			b.ReportAllocs()
			for b.Loop() {
				send()
			}
			b.ReportMetric(float64(responseBytes), "response-bytes")
		})
	}
}
