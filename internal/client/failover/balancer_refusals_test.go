package failover_test

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// The one endpoint is a load balancer. A client cannot tell its replicas apart, so eight requests can all miss the one that would answer.
func TestKnownIssueRefusalsBehindALoadBalancerHideAnAnsweringReplica(t *testing.T) {
	t.Parallel()
	for refusalCount, expected := range map[int]string{7: "success", 8: "refused"} {
		v := &vector{Calls: []*scriptedCall{{}}, Rules: []*scriptRule{{Count: refusalCount, Reply: "bad_request", DelayMS: 11}, {Reply: "valid", DelayMS: 11}}}
		v.Options.EndpointCount = 1
		if synctest.Test(t, v.run); v.Outcomes[0].Result != expected {
			t.Errorf("after %d refusals, the result is %q, expected %q", refusalCount, v.Outcomes[0].Result, expected)
		}
	}
}

// The balancer sends a quarter of the requests to the replica that refuses, whatever their routes. That looks like a lasting overload.
func TestKnownIssueOneRefusingReplicaBehindALoadBalancerFailsWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callCount = 2000
		replicas, pool := newWriteFleet(t, 1)
		var requestCount, failureCount atomic.Int64
		replicas.setFault(1, func(request *http.Request) (string, error) {
			if rand.New(rand.NewPCG(uint64(requestCount.Add(1)), 0)).IntN(4) == 0 {
				return refuse(api.Overloaded)(request)
			}
			return answerAfter(100*time.Millisecond, "valid", nil)(request)
		})
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				if call(t.Context(), pool, "") != nil {
					failureCount.Add(1)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		calls.Wait()
		t.Logf("%d of %d calls failed, after %d requests", failureCount.Load(), callCount, requestCount.Load())
		if failureCount.Load() == 0 {
			t.Error("no call failed; if the known issue is fixed, remove it and this test")
		}
	})
}
