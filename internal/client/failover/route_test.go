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
func offerBurst(ctx context.Context, pool *classPool, callCount, requestBytes int) int64 {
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
	t.Parallel()
	for name, config := range map[string]struct {
		failover.Config
		class failover.Class
	}{
		"reads":       {},
		"MaxAttempts": {Config: failover.Config{MaxAttempts: 2}},
		"writes":      {class: failover.Write},
	} {
		synctest.Test(t, func(t *testing.T) {
			const callCount = 100
			replicas, pool := newClassFleet(t, 1, config.class, config.Config)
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
	t.Parallel()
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
	t.Parallel()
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

func TestLargeRequestsLeaveASilentRouteThatHoldsEverySlot(t *testing.T) {
	t.Parallel()
	for _, class := range []failover.Class{failover.Read, failover.Write} {
		for _, requestBytes := range []int{90_000, 110_000, 1 << 20} {
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newClassFleet(t, 1, class, failover.Config{})
				replicas.setFault(1, silenceFirstRoute(honestLatency))
				if failureCount := offerBurst(t.Context(), pool, maxInFlight, requestBytes); failureCount > 0 {
					t.Errorf("%d calls of class %d and %d bytes failed, expected none", failureCount, class, requestBytes)
				}
			})
		}
	}
}

func TestSlowAttemptsAreNotReplaced(t *testing.T) {
	t.Parallel()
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
func TestHedgesOfSlowAttemptsDelayNoQueuedCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 1, 1)
		replicas.setFault(1, answerAfter(3*time.Second, "valid", nil))
		if failureCount := offerBurst(t.Context(), pool, 3*maxInFlight, 100); failureCount > 0 {
			t.Errorf("%d calls of a burst failed, expected none", failureCount)
		}
		// These calls need 70% of the slots.
		var failureCount atomic.Int64
		var calls sync.WaitGroup
		for range 450 {
			calls.Go(func() { failureCount.Add(offerBurst(t.Context(), pool, 1, 100)) })
			time.Sleep(time.Second / 15)
		}
		if calls.Wait(); failureCount.Load() > 0 {
			t.Errorf("%d of the steady calls failed, expected none", failureCount.Load())
		}
	})
}

// Both faults failed calls when hedges merely queued behind first attempts. See journal/bugs/go-hedges-delay-queued-calls.md.
func TestSaturatedWorkersLeaveASilentEndpoint(t *testing.T) {
	t.Parallel()
	for class, latency := range map[failover.Class]time.Duration{failover.Read: 50 * time.Millisecond, failover.Write: 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newClassFleet(t, 4, class, failover.Config{ActiveCount: 4})
			silenceStart, end := time.Now().Add(4*time.Second), time.Now().Add(16*time.Second)
			replicas.setFault(4, func(request *http.Request) (string, error) {
				if request.URL.Host == "r0" && time.Now().After(silenceStart) {
					return answerAfter(time.Hour, "", nil)(request)
				}
				return answerAfter(latency, "valid", nil)(request)
			})
			var failureCount atomic.Int64
			var workers sync.WaitGroup
			for range 300 {
				workers.Go(func() {
					for time.Now().Before(end) {
						failureCount.Add(offerBurst(t.Context(), pool, 1, 100))
					}
				})
				time.Sleep(time.Millisecond)
			}
			if workers.Wait(); failureCount.Load() > 0 {
				t.Errorf("%d calls of class %d failed, expected none", failureCount.Load(), class)
			}
		})
	}
}

// Requests that start during the outage are never answered.
func TestCallsSucceedAfterAnOutageThatLosesEveryAttempt(t *testing.T) {
	t.Parallel()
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

func TestProbesAreLimited(t *testing.T) {
	t.Parallel()
	// Probes start after 2 s of the calls' 10, at four a second.
	const maxProbeCount = 32
	for _, callCount := range []int{1000, 22} {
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

// The 22 calls hold every slot with their hedges.
func TestCallsSucceedAfterAnOutageThatLosesManyProbes(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{4 * time.Second, 8500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 1, 1)
			replicas.setFault(1, answerAfter(time.Hour, "", nil))
			time.AfterFunc(outage, func() { replicas.setFault(1, answerHonestly()) })
			if failureCount := offerBurst(t.Context(), pool, 22, 100); failureCount > 0 {
				t.Errorf("after an outage of %v, %d calls failed, expected none", outage, failureCount)
			}
		})
	}
}
