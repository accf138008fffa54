package proofjoin_test

import (
	"errors"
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
	c.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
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
		cluster.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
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

// A request below 64 KiB is hedged as if its replica were silent, and the copies share the uplink.
func TestKnownIssueHedgesTimeOutAWriteOnASlowUplink(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.limitUplink(12_500)
		operations := createPostsOfSize(60_000)
		_, err := cluster.openSession(singleAttempt()).Write(t.Context(), cluster.admin, operations...)
		requireSuccess(t, err)
		_, err = cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, operations...)
		if _, isUnknown := errors.AsType[*proofjoin.UnknownOutcomeError](err); !isUnknown {
			t.Errorf("the hedged write has error %v; if the known issue is fixed, remove it and this test", err)
		}
	})
}

// The first attempt counts as uploading for half of the timeout, which leaves time for three hedges.
func TestKnownIssueLargeWriteTimesOutAfterFourSilentAttempts(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		writeAfterSilence := func(totalBytes int) error {
			var requestCount atomic.Int32
			cluster.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
				if requestCount.Add(1) <= 4 {
					return nil, sleep(request.ctx, time.Hour)
				}
				return cluster.serve(request)
			})
			_, err := cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, createPostsOfSize(totalBytes)...)
			return err
		}
		requireSuccess(t, writeAfterSilence(50_000))
		if err := writeAfterSilence(90_000); !errors.Is(err, proofjoin.ErrUnknownOutcome) {
			t.Errorf("the large write has error %v; if the known issue is fixed, remove it and this test", err)
		}
	})
}
