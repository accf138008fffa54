package failover_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// declineIfAllowed is a replica whose execution lags. It counts its answers in answerCount.
func declineIfAllowed(replicas *fleet, answerCount *int) behavior {
	return func(request *http.Request) (string, error) {
		if request.URL.Query().Has(api.DeclinableParameter) {
			return refuse(api.Busy)(request)
		}
		replicas.mutex.Lock()
		*answerCount++
		replicas.mutex.Unlock()
		return answerHonestly()(request)
	}
}

func TestBusyReplicaLosesItsCallsAndIsUsedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const replicaCount, callCount = 8, 8000
		replicas, pool := newFleet(t, replicaCount, replicaCount)
		answerCount := 0
		replicas.setFault(1, declineIfAllowed(replicas, &answerCount))
		failureCount, maxLatency := offerLoad(t.Context(), pool, callCount)
		if failureCount > 0 || maxLatency > 2*honestLatency || answerCount > 0 {
			t.Errorf("%d calls failed, the longest took %v and the busy replica answered %d, expected 0, two round trips and 0", failureCount, maxLatency, answerCount)
		}
		replicas.setFault(0, nil)
		time.Sleep(time.Second)
		offerLoad(t.Context(), pool, callCount)
		if count := replicas.requestCounts["r0"]; count < callCount/replicaCount*3/4 {
			t.Errorf("the recovered replica got %d of %d requests, expected about its share", count, callCount)
		}
	})
}

func TestBusyReplicaAnswersNoCallOfAnInfrequentClient(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 4, 4)
		answerCount := 0
		replicas.setFault(1, declineIfAllowed(replicas, &answerCount))
		for range 100 {
			if err := call(t.Context(), pool, ""); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Second)
		}
		if answerCount > 0 || replicas.requestCounts["r0"] == 0 {
			t.Errorf("the busy replica answered %d of %d requests, expected none of several", answerCount, replicas.requestCounts["r0"])
		}
	})
}

func TestClusterOfBusyReplicasAnswersEveryCall(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 4, 60} {
		synctest.Test(t, func(t *testing.T) {
			const callCount = 20_000
			replicas, pool := newFleet(t, replicaCount, 4)
			replicas.setFault(replicaCount, declineIfAllowed(replicas, new(int)))
			failureCount, maxLatency := offerLoad(t.Context(), pool, callCount)
			if maxCount := callCount * 102 / 100; failureCount > 0 || maxLatency > 2*honestLatency || replicas.total > maxCount {
				t.Errorf("%d replicas: %d calls failed, the longest took %v and %d requests were sent, expected 0, two round trips and at most %d",
					replicaCount, failureCount, maxLatency, replicas.total, maxCount)
			}
		})
	}
}
