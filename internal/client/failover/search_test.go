package failover_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// If almost half of many endpoints are silent, over 0.1% of the calls begin with nine of those.
func TestCallOutlastsElevenSilentEndpoints(t *testing.T) {
	t.Parallel()
	// Three times the latency is the first hedge delay, from its minimum of 30 ms to its maximum of 2 s.
	for _, latency := range []time.Duration{honestLatency, 100 * time.Millisecond, 200 * time.Millisecond, 250 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newConfiguredFleet(t, 60, failover.Config{ActiveCount: 4})
			replicas.setFault(60, answerAfter(latency, "valid", nil))
			if err := call(t.Context(), pool, ""); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			var requestCount atomic.Int64
			replicas.setFault(60, func(request *http.Request) (string, error) {
				if requestCount.Add(1) <= 11 {
					return answerAfter(time.Hour, "", nil)(request)
				}
				return answerAfter(time.Second, "valid", nil)(request)
			})
			if err := call(t.Context(), pool, ""); err != nil {
				t.Errorf("latency %v: error is %v after %d requests, expected none", latency, err, requestCount.Load())
			}
		})
	}
}

func TestHedgesToSilentEndpointsAreBounded(t *testing.T) {
	t.Parallel()
	silent := answerAfter(time.Hour, "", nil)
	for name, scenario := range map[string]struct {
		replicaCount, bodyBytes, maxAttempts int
		preferred                            string
		fault                                behavior
		maxRequestCount                      int
	}{
		"many endpoints":     {replicaCount: 60, fault: silent, maxRequestCount: 13},
		"few endpoints":      {replicaCount: 4, fault: silent, maxRequestCount: 7},
		"large request":      {replicaCount: 60, bodyBytes: 20_000, fault: silent, maxRequestCount: 8},
		"large, majority 7":  {replicaCount: 13, bodyBytes: 20_000, fault: silent, maxRequestCount: 7},
		"MaxAttempts":        {replicaCount: 60, maxAttempts: 6, fault: silent, maxRequestCount: 6},
		"preferred endpoint": {replicaCount: 60, preferred: "http://r0", fault: silent, maxRequestCount: 6},
		"slow answers":       {replicaCount: 60, fault: answerAfter(4*time.Second, "valid", nil), maxRequestCount: 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newConfiguredFleet(t, scenario.replicaCount, failover.Config{ActiveCount: 4, MaxAttempts: scenario.maxAttempts})
			replicas.setFault(scenario.replicaCount, scenario.fault)
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			_, err := pool.Call(ctx, failover.Request{Path: api.QueryPath, Preferred: scenario.preferred, Prepare: func() ([]byte, failover.Verifier) {
				return make([]byte, scenario.bodyBytes), func(*failover.Response) error { return nil }
			}})
			if synctest.Wait(); replicas.total > scenario.maxRequestCount {
				t.Errorf("%s: error is %v after %d requests, expected at most %d", name, err, replicas.total, scenario.maxRequestCount)
			}
		})
	}
}
