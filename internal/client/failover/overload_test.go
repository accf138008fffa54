package failover_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// limitedFleet has replicas that each serve one request at a time, in order of arrival. As on a
// real server, a canceled request still takes its turn, and costs the client its connection.
type limitedFleet struct {
	serviceTime time.Duration
	// maxDelay is the queueing delay above which a replica sheds a request.
	maxDelay time.Duration
	mutex    sync.Mutex
	freeAt   map[string]time.Time
	// inFlight is the number of connections in use, and peakInFlight the number ever opened at once.
	inFlight, peakInFlight, canceledCount int
}

const (
	serviceTime = 4 * time.Millisecond
	// capacity is the requests per second of four replicas with serviceTime.
	capacity = int(4 * time.Second / serviceTime)
)

func (f *limitedFleet) answer(request *http.Request) (string, error) {
	f.mutex.Lock()
	delay := max(time.Until(f.freeAt[request.URL.Host]), 0) + f.serviceTime
	answer := refuse(api.Overloaded)
	if delay <= f.maxDelay {
		answer, f.freeAt[request.URL.Host] = answerAfter(delay, "valid", nil), time.Now().Add(delay)
	}
	f.inFlight++
	f.peakInFlight = max(f.peakInFlight, f.inFlight)
	f.mutex.Unlock()
	body, err := answer(request)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.inFlight--; errors.Is(err, context.Canceled) {
		f.canceledCount++
	}
	return body, err
}

func TestGoodputHoldsAtThreeTimesCapacityAndLatencyRecovers(t *testing.T) {
	if testing.Short() {
		t.Skip("thousands of queued calls take too long for short mode")
	}
	t.Parallel()
	for name, maxDelay := range map[string]time.Duration{"replicas queue": time.Hour, "replicas shed": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newFleet(t, 4, 4)
				limited := &limitedFleet{serviceTime: serviceTime, maxDelay: maxDelay, freeAt: map[string]time.Time{}}
				replicas.setFault(4, limited.answer)
				var calls sync.WaitGroup
				// offer returns, while its calls continue, their running counts of successes and of those within 400 ms.
				offer := func(rate, seconds int) (*atomic.Int64, *atomic.Int64) {
					successCount, promptCount := new(atomic.Int64), new(atomic.Int64)
					for range rate * seconds {
						calls.Go(func() {
							if start := time.Now(); call(t.Context(), pool, "") == nil {
								if successCount.Add(1); time.Since(start) <= 400*time.Millisecond {
									promptCount.Add(1)
								}
							}
						})
						time.Sleep(time.Second / time.Duration(rate))
					}
					return successCount, promptCount
				}
				offer(capacity/2, 1)
				successCount, _ := offer(3*capacity, 15)
				goodput := int(successCount.Load()) / 15
				offer(capacity/2, 2)
				_, promptCount := offer(capacity/2, 10)
				calls.Wait()
				limited.mutex.Lock()
				defer limited.mutex.Unlock()
				t.Logf("goodput %d/s of %d/s; from 2 s after the overload, %d of %d calls within 400 ms; %d connections, %d canceled",
					goodput, capacity, promptCount.Load(), 5*capacity, limited.peakInFlight, limited.canceledCount)
				if goodput < capacity*8/10 || int(promptCount.Load()) < 5*capacity*999/1000 || limited.peakInFlight > 4*maxInFlight || limited.canceledCount > 0 {
					t.Error("expected 80% of the capacity, 99.9% of the later calls in time, bounded connections and no canceled request")
				}
			})
		})
	}
}

func TestFullQueueFailsItsOldestCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const queueLength = 16_384
		replicas, pool := newFleet(t, 1, 1)
		replicas.setFault(1, answerAfter(100*time.Millisecond, "valid", nil))
		errs := make([]error, maxInFlight+queueLength+1)
		var calls sync.WaitGroup
		for index := range errs {
			calls.Go(func() { errs[index] = call(t.Context(), pool, "") })
			time.Sleep(time.Microsecond)
		}
		synctest.Wait()
		if failure, ok := errors.AsType[*failover.Failure](errs[maxInFlight]); !ok || failure.Kind != failover.Overloaded {
			t.Errorf("the oldest queued call has error %v, expected an overload at once", errs[maxInFlight])
		}
		calls.Wait()
		if errs[len(errs)-1] != nil {
			t.Errorf("the newest call failed: %v", errs[len(errs)-1])
		}
		// The calls that timed out in the queue have left all capacity behind.
		time.Sleep(time.Minute)
		start := time.Now()
		for range maxInFlight {
			calls.Go(func() { _ = call(t.Context(), pool, "") })
		}
		if calls.Wait(); time.Since(start) != 100*time.Millisecond {
			t.Errorf("%d concurrent calls took %v, expected one round trip", maxInFlight, time.Since(start))
		}
	})
}

func TestSaturatedClientLeavesActiveEndpointsThatAllHang(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 60, 4)
		offerLoad(t.Context(), pool, 100)
		for host := range replicas.requestCounts {
			replicas.faults[host] = answerAfter(time.Hour, "", nil)
		}
		if failureCount, maxLatency := offerLoad(t.Context(), pool, 3000); failureCount > 0 || maxLatency > 2*time.Second {
			t.Errorf("%d calls failed and the longest took %v, expected none and at most 2 s", failureCount, maxLatency)
		}
	})
}

// Either overload refuses far more writes than the budget holds.
func TestWritesOutlastABriefOverloadAndDoNotAmplifyALongOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newWriteFleet(t, 2)
		for range 2 {
			replicas.setFault(2, refuse(api.Overloaded))
			time.AfterFunc(2*time.Second, func() { replicas.setFault(0, nil) })
			if failureCount, _ := offerLoad(t.Context(), pool, 10_000); failureCount > 0 {
				t.Errorf("%d calls failed in an overload of 2s, expected none", failureCount)
			}
		}
		replicas.setFault(2, refuse(api.Overloaded))
		if offerLoad(t.Context(), pool, 60_000); replicas.total > 72_000 {
			t.Errorf("60,000 calls took %d requests, expected at most 20%% more", replicas.total)
		}
	})
}

// A caller that learns of an overload only at its timeout cannot shed its own load.
func TestWriteFailsAtOnceInALastingOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newWriteFleet(t, 2)
		replicas.setFault(2, refuse(api.Overloaded))
		var calls sync.WaitGroup
		var promptCount atomic.Int64
		const warmUpCount, callCount = 1500, 1000
		for number := range warmUpCount + callCount {
			calls.Go(func() {
				start := time.Now()
				failure, ok := errors.AsType[*failover.Failure](call(t.Context(), pool, ""))
				if number >= warmUpCount && ok && failure.Kind == failover.Overloaded && time.Since(start) <= 1500*time.Millisecond {
					promptCount.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if calls.Wait(); promptCount.Load() < callCount*95/100 {
			t.Errorf("%d of %d calls failed as overloaded within 1.5s, expected 95%%", promptCount.Load(), callCount)
		}
	})
}

// The budget of a client with few calls would pay for retries until their timeouts.
func TestNoSmallWriteWaitsInALastingOverload(t *testing.T) {
	t.Parallel()
	for _, endpointCount := range []int{1, 4, 24} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newWriteFleet(t, endpointCount)
			replicas.setFault(endpointCount, refuse(api.Overloaded))
			var calls sync.WaitGroup
			for overloadStart := time.Now(); time.Since(overloadStart) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
				calls.Go(func() {
					limit := max(time.Until(overloadStart.Add(3*time.Second)), 0) + 1500*time.Millisecond
					start := time.Now()
					failure, ok := errors.AsType[*failover.Failure](call(t.Context(), pool, ""))
					if !ok || failure.Kind != failover.Overloaded || time.Since(start) > limit {
						t.Errorf("%d endpoints: a call ended with %v after %v, expected an overload within %v", endpointCount, failure, time.Since(start), limit)
					}
				})
			}
			calls.Wait()
		})
	}
}

// The first receipt after the outage takes 1.5 s, and the calls have emptied the budget.
func TestOldestWritesOutlastAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const outage, receiptTime = 6 * time.Second, 1500 * time.Millisecond
		replicas, pool := newWriteFleet(t, 4)
		replicas.setFault(4, refuse(api.Unavailable))
		time.AfterFunc(outage, func() { replicas.setFault(4, answerAfter(receiptTime, "valid", nil)) })
		if failureCount, maxLatency := offerLoad(t.Context(), pool, 2*maxInFlight); failureCount > 0 {
			t.Errorf("%d calls failed and the longest took %v, expected none to fail", failureCount, maxLatency)
		}
	})
}

// The backlog of an outage is six times the limit of attempts, and new calls take 70% of the capacity.
func TestBriefStallDelaysNoReadByMuchMoreThanItsLength(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, stall = 4 * time.Millisecond, 40 * time.Millisecond
		replicas, pool := newFleet(t, 1, 1)
		resumeTime := time.Now().Add(stall)
		replicas.setFault(1, func(request *http.Request) (string, error) {
			return answerAfter(max(time.Until(resumeTime), 0)+roundTrip, "valid", nil)(request)
		})
		var calls sync.WaitGroup
		for number := range 100 * maxInFlight {
			calls.Go(func() {
				if start := time.Now(); call(t.Context(), pool, "") != nil || time.Since(start) > stall+2*roundTrip {
					t.Errorf("call %d failed or took %v, expected a result within %v", number, time.Since(start), stall+2*roundTrip)
				}
			})
			time.Sleep(roundTrip * 10 / 8 / maxInFlight)
		}
		calls.Wait()
	})
}

func TestQueuedWritesAreSentOldestFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 500 * time.Millisecond
		replicas, pool := newWriteFleet(t, 1)
		replicas.setFault(1, answerAfter(roundTrip, "valid", nil))
		var calls sync.WaitGroup
		for number := range 30 * maxInFlight {
			calls.Go(func() {
				if start := time.Now(); call(t.Context(), pool, "") != nil || time.Since(start) > 7*roundTrip {
					t.Errorf("call %d failed or took %v, expected a result within %v", number, time.Since(start), 7*roundTrip)
				}
			})
			if number >= 6*maxInFlight {
				time.Sleep(roundTrip * 10 / 7 / maxInFlight)
			}
		}
		calls.Wait()
	})
}

// Each hedge costs a replica the signature checks of its writes, which takes capacity from the backlog.
func TestWritesAreNotHedgedWhileOthersQueueAndAReplicaMayHoldThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newWriteFleet(t, 1)
		// This latency sets the hedge delay to 1 s.
		replicas.setFault(1, answerAfter(time.Second/3+1, "valid", nil))
		if err := call(t.Context(), pool, ""); err != nil {
			t.Fatal(err)
		}
		var requestCount, finishedCount atomic.Int64
		replicas.setFault(1, func(request *http.Request) (string, error) {
			requestCount.Add(1)
			return answerAfter(2*time.Second, "valid", nil)(request)
		})
		var calls sync.WaitGroup
		// The calls arrive at twice the rate at which attempts end, so all but the last have a queue behind them.
		const callCount = 4 * maxInFlight
		for range callCount {
			calls.Go(func() {
				if call(t.Context(), pool, "") == nil {
					finishedCount.Add(1)
				}
			})
			time.Sleep(time.Second / maxInFlight)
		}
		time.Sleep(2 * time.Second)
		if count := requestCount.Load(); count > 4*maxInFlight || finishedCount.Load() < 2*maxInFlight {
			t.Errorf("after 6s, %d requests have finished %d calls, expected no hedge and %d calls", count, finishedCount.Load(), 2*maxInFlight)
		}
		calls.Wait()
	})
}

// countFailuresOfWorkers runs workerCount loops of reads that take 50 ms, after a first stall of the only endpoint.
func countFailuresOfWorkers(t *testing.T, workerCount int, stall time.Duration) int64 {
	var failureCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 1, 1)
		resumeTime, end := time.Now().Add(stall), time.Now().Add(callTimeout+2*time.Second)
		replicas.setFault(1, func(request *http.Request) (string, error) {
			return answerAfter(max(time.Until(resumeTime), 0)+50*time.Millisecond, "valid", nil)(request)
		})
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for time.Now().Before(end) {
					if call(t.Context(), pool, "") != nil {
						failureCount.Add(1)
					}
				}
			})
			time.Sleep(time.Microsecond)
		}
		workers.Wait()
	})
	return failureCount.Load()
}

// In order of arrival, each call takes 250 or 500 ms. The stall makes the queue as old as that of an overload.
func TestQueueStarvesNoWorker(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{5 * maxInFlight, 10 * maxInFlight} {
		for _, stall := range []time.Duration{0, time.Second} {
			if failureCount := countFailuresOfWorkers(t, workerCount, stall); failureCount > 0 {
				t.Errorf("%d calls of %d workers failed after a stall of %v, expected none", failureCount, workerCount, stall)
			}
		}
	}
}

// In order of arrival, each call would take 1 s.
func TestKnownIssueLongQueueStarvesReads(t *testing.T) {
	t.Parallel()
	if countFailuresOfWorkers(t, 20*maxInFlight, 0) == 0 {
		t.Error("no call failed, expected the known issue")
	}
}

// In order of arrival, each call would wait 1.8 s for its slot, which exceeds the deadline of 1 s.
func TestReadsWithAShortDeadlinePassALongQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shortCallCount = 20
		replicas, pool := newFleet(t, 1, 1)
		replicas.setFault(1, answerAfter(200*time.Millisecond, "valid", nil))
		workerContext, stopWorkers := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range 10 * maxInFlight {
			workers.Go(func() {
				for workerContext.Err() == nil {
					_ = call(workerContext, pool, "") // TestKnownIssueLongQueueStarvesReads covers these errors.
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		failureCount := 0
		for range shortCallCount {
			time.Sleep(499 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if call(ctx, pool, "") != nil {
				failureCount++
			}
			cancel()
		}
		stopWorkers()
		workers.Wait()
		t.Logf("%d of %d calls with a deadline of 1s failed", failureCount, shortCallCount)
		if failureCount > shortCallCount/2 {
			t.Error("over half of the calls failed, expected at most half")
		}
	})
}

// An overload is lasting only if its refusals continue for 3 s. Each phase lasts until its end, and then the replicas are healthy.
func TestBriefOverloadsFailNoWrite(t *testing.T) {
	t.Parallel()
	type phase struct {
		endMS int
		fault behavior
	}
	overloaded := refuse(api.Overloaded)
	for name, phases := range map[string][]phase{
		"2.9 s":                       {{2900, overloaded}},
		"three of 1 s, in each 2.5 s": {{1000, overloaded}, {2500, nil}, {3500, overloaded}, {5000, nil}, {6000, overloaded}},
	} {
		for _, endpointCount := range []int{1, 4} {
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newWriteFleet(t, endpointCount)
				var calls sync.WaitGroup
				var failureCount atomic.Int64
				start := time.Now()
				for _, current := range append(phases, phase{endMS: 7000}) {
					replicas.setFault(endpointCount, current.fault)
					for ; time.Since(start) < toDuration(current.endMS); time.Sleep(20 * time.Millisecond) {
						calls.Go(func() {
							if call(t.Context(), pool, "") != nil {
								failureCount.Add(1)
							}
						})
					}
				}
				if calls.Wait(); failureCount.Load() > 0 {
					t.Errorf("%s, %d endpoints: %d calls failed, expected none", name, endpointCount, failureCount.Load())
				}
			})
		}
	}
}
