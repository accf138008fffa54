package failover_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// silenceFirstRoute is a load balancer that hashes the first route that it sees to a silent replica.
func silenceFirstRoute(latency time.Duration) behavior {
	var silentRoute atomic.Pointer[string]
	return func(request *http.Request) (string, error) {
		route := request.URL.Query().Get("route")
		if silentRoute.CompareAndSwap(nil, &route); route == *silentRoute.Load() {
			return answerAfter(time.Hour, "", nil)(request)
		}
		return answerAfter(latency, "valid", nil)(request)
	}
}

// offerBurst starts callCount calls at once, and returns the number that failed.
func offerBurst(ctx context.Context, pool *failover.Pool, callCount, requestBytes int) int64 {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := failover.Request{Path: api.QueryPath, Prepare: func() ([]byte, failover.Verifier) {
		return make([]byte, requestBytes), func(*failover.Response) error { return nil }
	}}
	var failureCount atomic.Int64
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if _, err := pool.Call(ctx, request); err != nil {
				failureCount.Add(1)
			}
		})
	}
	calls.Wait()
	return failureCount.Load()
}

func TestCallsLeaveASilentRouteThatHoldsEverySlot(t *testing.T) {
	for name, config := range map[string]failover.Config{
		"reads":       {},
		"MaxAttempts": {MaxAttempts: 2},
		"writes":      {MinHedgeDelay: time.Second, OverloadBackoff: 500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			const callCount = 100
			replicas, pool := newConfiguredFleet(t, 1, config)
			replicas.setFault(1, silenceFirstRoute(honestLatency))
			start := time.Now()
			if failureCount := offerBurst(t.Context(), pool, callCount, 100); failureCount > 0 || time.Since(start) > 5*time.Second {
				t.Errorf("%s: %d calls failed in %v, expected none in at most 5s", name, failureCount, time.Since(start))
			}
			if synctest.Wait(); config.MaxAttempts != 0 && replicas.total != callCount+maxInFlight {
				t.Errorf("%s: the calls took %d requests, expected %d", name, replicas.total, callCount+maxInFlight)
			}
			time.Sleep(time.Minute)
			limited := &limitedFleet{serviceTime: serviceTime, maxDelay: time.Hour, freeAt: map[string]time.Time{}}
			replicas.setFault(1, limited.answer)
			offerBurst(t.Context(), pool, callCount, 100)
			if synctest.Wait(); limited.peakInFlight != maxInFlight {
				t.Errorf("%s: a later burst had %d requests in flight, expected %d", name, limited.peakInFlight, maxInFlight)
			}
		})
	}
}

// The first hedges take the last free slots, which are too few for the load, so the other hedges stay queued.
func TestCallsLeaveASilentRouteThatHoldsMostSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 18 * time.Millisecond
		replicas, pool := newFleet(t, 1, 1)
		replicas.setFault(1, answerAfter(latency, "valid", nil))
		offerLoad(t.Context(), pool, 100)
		replicas.setFault(1, silenceFirstRoute(latency))
		if failureCount, maxLatency := offerLoad(t.Context(), pool, 12_000); failureCount > 0 || maxLatency > 4*time.Second {
			t.Errorf("%d calls failed and the longest took %v, expected none and at most 4s", failureCount, maxLatency)
		}
	})
}

func TestSlowAttemptsThatHoldEverySlotSucceed(t *testing.T) {
	for name, scenario := range map[string]struct {
		latency, expectedTime time.Duration
		requestBytes          int
		isOverloaded          bool
	}{
		"slow answer":        {latency: 7 * time.Second, expectedTime: 7 * time.Second},
		"slow upload":        {latency: 9 * time.Second, expectedTime: 9 * time.Second, requestBytes: 120_000},
		"overloaded replica": {latency: 4 * time.Second, expectedTime: 4 * time.Second, isOverloaded: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newConfiguredFleet(t, 1, failover.Config{MaxAttempts: 5})
			if scenario.isOverloaded {
				replicas.setFault(1, refuse(api.Overloaded))
				offerBurst(t.Context(), pool, 1, 0)
			}
			replicas.setFault(1, answerAfter(scenario.latency, "valid", nil))
			start := time.Now()
			failureCount := offerBurst(t.Context(), pool, maxInFlight, scenario.requestBytes)
			if failureCount > 0 || time.Since(start) != scenario.expectedTime {
				t.Errorf("%s: %d calls failed in %v, expected none in %v", name, failureCount, time.Since(start), scenario.expectedTime)
			}
		})
	}
}

// Each request counts as uploading for too long to be replaced.
func TestKnownIssueLargeRequestsAtASilentRouteHoldEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countFailures := func(requestBytes int) int64 {
			replicas, pool := newWriteFleet(t, 1)
			replicas.setFault(1, silenceFirstRoute(honestLatency))
			return offerBurst(t.Context(), pool, maxInFlight, requestBytes)
		}
		if smallCount, largeCount := countFailures(90_000), countFailures(110_000); smallCount != 0 || largeCount == 0 {
			t.Errorf("%d calls of 90 KB and %d of 110 KB failed, expected only the latter; if the known issue is fixed, remove it and this test", smallCount, largeCount)
		}
	})
}

func TestSlowAttemptsAreNotReplaced(t *testing.T) {
	for latency, callCount := range map[time.Duration]int{3 * time.Second: 100, 9 * time.Second: maxInFlight} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 1, 1)
			var requestCount, canceledCount atomic.Int64
			replicas.setFault(1, func(request *http.Request) (string, error) {
				// Distinct latencies fix the order in which slots are released.
				number := requestCount.Add(1)
				body, err := answerAfter(latency+time.Duration(number)*time.Microsecond, "valid", nil)(request)
				if err != nil && number <= maxInFlight {
					canceledCount.Add(1)
				}
				return body, err
			})
			if failureCount, _ := offerLoad(t.Context(), pool, callCount); failureCount > 0 || canceledCount.Load() > 0 {
				t.Errorf("latency %v: %d calls failed and %d of the first attempts were canceled, expected none", latency, failureCount, canceledCount.Load())
			}
		})
	}
}

// Without hedges, the three rounds take 9 s.
func TestKnownIssueHedgesOfSlowAttemptsDelayQueuedCalls(t *testing.T) {
	for maxAttempts, isFailureExpected := range map[int]bool{1: false, 0: true} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newConfiguredFleet(t, 1, failover.Config{MaxAttempts: maxAttempts})
			replicas.setFault(1, answerAfter(3*time.Second, "valid", nil))
			if failureCount := offerBurst(t.Context(), pool, 3*maxInFlight, 100); (failureCount > 0) != isFailureExpected {
				t.Errorf("with MaxAttempts %d, %d calls failed, expected a failure: %v", maxAttempts, failureCount, isFailureExpected)
			}
		})
	}
}

// Requests that start during the outage are never answered.
func TestCallsSucceedAfterAnOutageThatLosesEveryAttempt(t *testing.T) {
	// The hedges of the smaller burst hold half of the slots.
	for _, callCount := range []int{maxInFlight / 2, 100} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 1, 1)
			outageEnd := time.Now().Add(4 * time.Second)
			replicas.setFault(1, func(request *http.Request) (string, error) {
				if time.Now().After(outageEnd) {
					return answerHonestly()(request)
				}
				return answerAfter(time.Hour, "", nil)(request)
			})
			if failureCount := offerBurst(t.Context(), pool, callCount, 100); failureCount > 0 || time.Since(outageEnd) > 500*time.Millisecond {
				t.Errorf("%d of %d calls failed, and the last ended %v after the outage, expected none and at most 500ms", failureCount, callCount, time.Since(outageEnd))
			}
		})
	}
}

func TestLossProbesAreLimitedForEachEndpointAndCall(t *testing.T) {
	// Probes start after 2 s of the calls' 10, at four a second.
	for callCount, maxProbeCount := range map[int]int{1000: 32, 22: 22} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 1, 1)
			replicas.setFault(1, answerAfter(time.Hour, "", nil))
			offerBurst(t.Context(), pool, callCount, 100)
			if synctest.Wait(); replicas.total != maxInFlight+maxProbeCount {
				t.Errorf("%d calls took %d requests, expected %d", callCount, replicas.total, maxInFlight+maxProbeCount)
			}
		})
	}
}

// The 22 calls hold every slot, and have sent all of their loss probes after 7.5 s.
func TestKnownIssueLostLossProbesProlongAnOutage(t *testing.T) {
	for outage, isFailureExpected := range map[time.Duration]bool{4 * time.Second: false, 8500 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 1, 1)
			replicas.setFault(1, answerAfter(time.Hour, "", nil))
			time.AfterFunc(outage, func() { replicas.setFault(1, answerHonestly()) })
			if failureCount := offerBurst(t.Context(), pool, 22, 100); (failureCount > 0) != isFailureExpected {
				t.Errorf("after an outage of %v, %d calls failed, expected a failure: %v", outage, failureCount, isFailureExpected)
			}
		})
	}
}
