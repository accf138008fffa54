package sdk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/social"
)

// limitUplink makes the write requests share bytesPerSecond. Like a socket's buffer, it takes each body at once.
func (c *fakeCluster) limitUplink(bytesPerSecond int) {
	const stepsPerSecond = 100
	var uploadCount atomic.Int32
	upload := func(request exchange) (err error) {
		uploadCount.Add(1)
		defer uploadCount.Add(-1)
		for sentBytes := 0; sentBytes < len(request.body) && err == nil; sentBytes += bytesPerSecond / stepsPerSecond / int(uploadCount.Load()) {
			err = sleep(request.ctx, time.Second/stepsPerSecond)
		}
		return err
	}
	c.interceptWrites(func(request exchange) ([]byte, error) {
		if err := upload(request); err != nil {
			return nil, err
		}
		return c.serve(request)
	})
}

// createPostsOfSize returns operations that take about totalBytes in a write.
func createPostsOfSize(totalBytes int) (operations []proofjoin.Operation) {
	for index := range totalBytes / 250 {
		operations = append(operations, social.PutPost(social.Draft{ID: fmt.Sprint(index), Owner: "ada", Topic: "go", Text: strings.Repeat("x", 220)}))
	}
	return operations
}

func TestLargeWriteAppliesAlthoughASocketBufferHidesItsUpload(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.limitUplink(32_000)
		_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, createPostsOfSize(140_000)...)
		requireSuccess(t, err)
	})
}

func TestLargeBatchOfSmallWritesLeavesASilentReplicaWithinThreeSeconds(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var hasIgnoredBatch atomic.Bool
		cluster.interceptWrites(func(request exchange) ([]byte, error) {
			if len(request.body) >= 64<<10 && !hasIgnoredBatch.Swap(true) {
				return nil, sleep(request.ctx, time.Hour)
			}
			return cluster.serve(request)
		})
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		start := time.Now()
		var writers sync.WaitGroup
		for range 10 {
			writers.Go(func() {
				if _, err := session.Write(t.Context(), cluster.admin, createPostsOfSize(10_000)...); err != nil {
					t.Error(err)
				}
			})
		}
		if writers.Wait(); !hasIgnoredBatch.Load() || time.Since(start) > 3*time.Second {
			t.Errorf("hasIgnoredBatch is %t after %v of simulated time, expected true within 3s", hasIgnoredBatch.Load(), time.Since(start))
		}
	})
}

// Copies of the write would share the uplink, and none would arrive in time.
func TestWriteIsUploadedOnceOnASlowUplink(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.limitUplink(12_500)
		_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, createPostsOfSize(60_000)...)
		requireSuccess(t, err)
		cluster.requireUploadCount(1)
	})
}

func (c *fakeCluster) requireUploadCount(expected int) {
	c.t.Helper()
	if count := c.countRequests(api.SubmitPath) + c.countRequests(api.WritePath); count != expected {
		c.t.Errorf("the write was uploaded %d times, expected %d", count, expected)
	}
}

func TestLargeWriteOutlastsFourSilentAttempts(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for _, totalBytes := range []int{50_000, 90_000, 200_000} {
			var requestCount atomic.Int32
			cluster.interceptWrites(func(request exchange) ([]byte, error) {
				if requestCount.Add(1) <= 4 {
					return nil, sleep(request.ctx, time.Hour)
				}
				return cluster.serve(request)
			})
			_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, createPostsOfSize(totalBytes)...)
			requireSuccess(t, err)
		}
	})
}

// The first upload is acknowledged. The first wait for its receipt goes to the same replica.
func TestAcknowledgedUploadIsRepeatedOnlyIfItIsLost(t *testing.T) {
	refuseAsOverloaded := func(exchange) ([]byte, error) { return nil, api.Refusef(api.Overloaded, "shed") }
	for name, test := range map[string]struct {
		isForwarded bool
		// serveFirstWait is nil for an honest answer.
		serveFirstWait interceptor
		uploadCount    int
		maxLatency     time.Duration
	}{
		"the replica dies after forwarding":       {true, refuseConnection, 1, time.Second},
		"the replica is silent after forwarding":  {true, hang, 1, time.Second},
		"the replica dies before forwarding":      {false, refuseConnection, 2, 4 * time.Second},
		"the replica is silent before forwarding": {false, hang, 2, 5 * time.Second},
		"the leader loses the write":              {false, nil, 2, 4 * time.Second},
		"the leader sheds the write":              {false, refuseAsOverloaded, 2, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				var uploadCount, waitCount atomic.Int32
				cluster.intercept(func(request exchange) ([]byte, error) {
					if request.path == api.SubmitPath && uploadCount.Add(1) == 1 && !test.isForwarded {
						return []byte{api.Version}, nil
					}
					if request.path == api.ResultsPath && waitCount.Add(1) == 1 && test.serveFirstWait != nil {
						return test.serveFirstWait(request)
					}
					return cluster.serve(request)
				})
				start := time.Now()
				_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, createPostsOfSize(60_000)...)
				requireSuccess(t, err)
				if cluster.requireUploadCount(test.uploadCount); time.Since(start) > test.maxLatency {
					t.Errorf("the write took %v of simulated time, expected at most %v", time.Since(start), test.maxLatency)
				}
			})
		})
	}
}

func TestLargeWriteNeedsOneAttempt(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.openSession(singleAttempt()).Write(t.Context(), cluster.admin, createPostsOfSize(60_000)...)
		requireSuccess(t, err)
	})
}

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
