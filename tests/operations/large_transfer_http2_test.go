package operations

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The stalled streams ask for several times the replica's memory.
func TestStalledHTTP2StreamsDoNotFailOtherCalls(t *testing.T) {
	tlsPath, tlsConfig := clustertest.CreateTLSFile(t)
	f := startLargeTransferFixtureWithTLS(t, largeRowCount, tlsPath, tlsConfig)
	requireNoError(t, f.readBlobs(largeRowCount))
	requireNoError(t, f.writeBlobs(9, blobBytes))

	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}
	transport.Protocols.SetHTTP2(true)
	var streams sync.WaitGroup
	t.Cleanup(streams.Wait)
	var endedCount atomic.Int64
	// startStream leaves the response unread. The replica may refuse or reset the stream.
	startStream := func(path string, body io.Reader, contentLength int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+f.address+path, body)
		requireNoError(t, err)
		request.ContentLength = int64(contentLength)
		streams.Go(func() {
			response, err := transport.RoundTrip(request)
			if endedCount.Add(1); err == nil {
				<-t.Context().Done()
				response.Body.Close()
			}
		})
	}
	const downloadCount = 420
	for index := range downloadCount {
		body := f.encodeQueryBody(0, 4)
		if index%21 == 0 {
			body = f.encodeQueryBody(0, largeRowCount)
		}
		startStream(api.QueryPath, bytes.NewReader(body), len(body))
	}
	f.waitForCount("the small downloads have started", &endedCount, downloadCount*20/21)
	incomplete := make([]byte, api.MaxRequestBytes-1)
	for range 24 {
		end, writer := io.Pipe()
		t.Cleanup(func() { writer.Close() })
		startStream(api.WritePath, io.MultiReader(bytes.NewReader(incomplete), end), api.MaxRequestBytes)
	}
	f.requireSmallerCalls()
}
