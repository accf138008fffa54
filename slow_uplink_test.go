package proofjoin_test

import (
	"fmt"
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
