package proofjoin_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

// mobileLink is a transport whose requests share an uplink and whose responses share a downlink.
type mobileLink struct {
	cluster        *fakeCluster
	bytesPerSecond int
	roundTrip      time.Duration
	// uplink and downlink have the capacity 1, and are full while they carry a packet.
	uplink, downlink chan struct{}
	byteCount        atomic.Int64
}

// linkReader passes a body over one direction of a link.
type linkReader struct {
	io.Reader
	ctx       context.Context
	link      *mobileLink
	direction chan struct{}
}

func (r linkReader) Read(buffer []byte) (int, error) {
	const packetBytes = 1400
	count, err := r.Reader.Read(buffer[:min(len(buffer), packetBytes)])
	r.direction <- struct{}{}
	defer func() { <-r.direction }()
	r.link.byteCount.Add(int64(count))
	return count, cmp.Or(sleep(r.ctx, time.Duration(count)*time.Second/time.Duration(r.link.bytesPerSecond)), err)
}

func (l *mobileLink) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	body, err := io.ReadAll(linkReader{request.Body, ctx, l, l.uplink})
	if err := cmp.Or(err, sleep(ctx, l.roundTrip/2)); err != nil {
		return nil, err
	}
	request = request.Clone(ctx)
	request.Body = io.NopCloser(bytes.NewReader(body))
	response, err := l.cluster.RoundTrip(request)
	if err := cmp.Or(err, sleep(ctx, l.roundTrip/2)); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(linkReader{response.Body, ctx, l, l.downlink})
	return response, nil
}

// The answer has 0.6 MB, and one of its documents changes in each block.
func TestAnswerThatIsStaleOnArrivalIsRefreshedByADelta(t *testing.T) {
	const noteCount, maxByteCount = 580, 650_000
	putNote := func(index int, text string) proofjoin.Operation {
		return proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint(index), "body": fmt.Sprint(index, text, strings.Repeat("x", 1015))})
	}
	for name, test := range map[string]struct {
		options       proofjoin.Options
		bitsPerSecond int
		maxLatency    time.Duration
	}{
		"older than a timestamp proves": {proofjoin.Options{}, 1_600_000, 4 * time.Second},
		"older than the bound":          {proofjoin.Options{Timeout: 20 * time.Second}, 800_000, 8 * time.Second},
		"with a trusted clock":          {proofjoin.Options{Timeout: 20 * time.Second, TrustWallClock: true}, 800_000, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.apply(cluster.declareNotes("", `,{"name":"body","type":"string","max_bytes":2048}`))
				var operations []proofjoin.Operation
				for index := range noteCount {
					operations = append(operations, putNote(index, ""))
				}
				cluster.apply(operations[:noteCount/2]...)
				cluster.apply(operations[noteCount/2:]...)
				link := &mobileLink{
					cluster: cluster, bytesPerSecond: test.bitsPerSecond / 8, roundTrip: 150 * time.Millisecond, uplink: make(chan struct{}, 1), downlink: make(chan struct{}, 1),
				}
				test.options.Transport = link
				client, err := proofjoin.NewClient(cluster.manifest.Marshal(), test.options)
				requireSuccess(t, err)
				defer client.Close()
				writer, editCount := cluster.openSession(proofjoin.Options{}), 0
				defer repeatCall(t, func() error {
					editCount++
					_, err := writer.Write(t.Context(), cluster.admin, putNote(editCount, "edited"))
					return err
				})()
				start := time.Now()
				result, err := client.NewSession().Query(t.Context(), proofjoin.From("notes").Limit(noteCount).Build())
				requireSuccess(t, err)
				latency, byteCount := time.Since(start), link.byteCount.Load()
				t.Logf("%d bytes of documents took %v of simulated time and %d bytes", result.DocumentBytes, latency, byteCount)
				if result.Page().Len() != noteCount || latency > test.maxLatency || byteCount > maxByteCount || time.Since(result.RootTime) > proofjoin.DefaultMaxAge {
					t.Errorf("the result is %+v, expected %d fresh rows within %v and %d bytes", result.Info, noteCount, test.maxLatency, maxByteCount)
				}
			})
		})
	}
}
