package failover_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// newRandomFault returns a replica that answers each request in one of the ways that a vector can script.
func newRandomFault(seed uint64) behavior {
	random := rand.New(rand.NewPCG(seed, 1))
	var mutex sync.Mutex
	return func(request *http.Request) (string, error) {
		mutex.Lock()
		delay := []time.Duration{honestLatency, 100 * time.Millisecond, 3 * time.Second, time.Hour}[random.IntN(4)]
		body := []string{"valid", "outdated", "pending", "behind"}[random.IntN(4)]
		errs := []error{nil, nil, nil, nil, errors.New("connection reset"), &api.Refusal{Code: api.Overloaded}, &api.Refusal{Code: api.Busy}, &api.Refusal{Code: api.BadRequest}}
		err := errs[random.IntN(len(errs))]
		mutex.Unlock()
		return answerAfter(delay, body, err)(request)
	}
}

// Each call ends within its timeout, and afterwards the endpoint has exactly its slots again.
func TestRandomFaultsDelayNoCallAndLeakNoSlot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			replicas, pool := newWriteFleet(t, 1)
			replicas.setFault(1, newRandomFault(seed))
			var calls sync.WaitGroup
			for range 300 {
				// A timeout that is a multiple of the latencies can expire together with a response.
				timeout := time.Duration(1+random.IntN(100)) * 100 * time.Millisecond
				request := (&scriptedCall{UploadBytes: 20_000 * random.IntN(2)}).newRequest(0)
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					start := time.Now()
					if _, _ = pool.Call(ctx, request); time.Since(start) > timeout {
						t.Errorf("seed %d: a call took %v, expected at most %v", seed, time.Since(start), timeout)
					}
				})
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			calls.Wait()
			time.Sleep(time.Minute)
			limited := &limitedFleet{serviceTime: time.Millisecond, maxDelay: time.Hour, freeAt: map[string]time.Time{}}
			replicas.setFault(1, limited.answer)
			if failureCount := offerBurst(t.Context(), pool, 2*maxInFlight, 100); failureCount > 0 || limited.peakInFlight != maxInFlight {
				t.Errorf("seed %d: %d calls of a later burst failed with %d requests in flight, expected none with %d", seed, failureCount, limited.peakInFlight, maxInFlight)
			}
		})
	}
}

// The verifier of a probe, which has no slot, cancels the call and asks for a retry.
func TestCanceledRetryOfAProbeFreesNoSlot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newConfiguredFleet(t, 1, failover.Config{})
		replicas.setFault(1, answerAfter(time.Hour, "", nil))
		time.AfterFunc(time.Second, func() { replicas.setFault(0, nil) })
		var calls sync.WaitGroup
		for range maxInFlight {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				verify := func(*failover.Response) error {
					cancel()
					return failover.Fail(failover.Outdated, errors.New("overtaken"))
				}
				_, _ = pool.Call(ctx, failover.Request{Prepare: func() ([]byte, failover.Verifier) { return nil, verify }})
			})
		}
		calls.Wait()
		time.Sleep(time.Minute)
		limited := &limitedFleet{serviceTime: time.Microsecond, maxDelay: time.Hour, freeAt: map[string]time.Time{}}
		replicas.setFault(1, limited.answer)
		if offerBurst(t.Context(), pool, 2*maxInFlight, 100); limited.peakInFlight != maxInFlight {
			t.Errorf("a later burst had %d requests in flight, expected %d", limited.peakInFlight, maxInFlight)
		}
	})
}
