package failover_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func TestBusyClientFailsNoCallWhileTheMinorityCatchesUp(t *testing.T) {
	t.Parallel()
	for name, catchUp := range map[string]behavior{
		"lagging":          refuse(api.Lagging),
		"slightly lagging": refuseAsLaggingAfter(500 * time.Millisecond),
		"syncing":          refuse(api.Unavailable),
	} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 60, 4)
			offerLoad(t.Context(), pool, 100)
			replicas.setFault(29, answerAfter(time.Hour, "", nil))
			time.AfterFunc(3*time.Second, func() { replicas.setFault(29, catchUp) })
			if failureCount, _ := offerLoad(t.Context(), pool, 10_000); failureCount > 0 || replicas.total > 7700 {
				t.Errorf("%s: %d calls failed, and the last 7,000 took %d requests, expected no failure and at most 7,700", name, failureCount, replicas.total)
			}
		})
	}
}

// Each replica has capacity for 25 of the 1,000 reads a second.
func TestKnownIssueBareQuorumWithoutTheCapacityFailsReads(t *testing.T) {
	t.Parallel()
	checkReadsFailWithSilentEndpoints(t, 29, 40*time.Millisecond)
}

// The reads take 90% of the capacity of all 60 replicas. See journal/bugs/power-loss-of-ten-voters.md.
func TestKnownIssuePowerLossNearTheCapacityFailsReads(t *testing.T) {
	t.Parallel()
	checkReadsFailWithSilentEndpoints(t, 10, 54*time.Millisecond)
}

// checkReadsFailWithSilentEndpoints requires that 60 endpoints serve 1,000 reads a second, unless lostCount are silent.
func checkReadsFailWithSilentEndpoints(t *testing.T, lostCount int, serviceTime time.Duration) {
	const callCount = 10_000
	for silentCount, isFailureExpected := range map[int]bool{0: false, lostCount: true} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 60, 60)
			limited := &limitedFleet{serviceTime: serviceTime, maxDelay: 500 * time.Millisecond, freeAt: map[string]time.Time{}}
			replicas.setFault(60, limited.answer)
			for index := range silentCount {
				replicas.faults[fmt.Sprint("r", index)] = answerAfter(time.Hour, "", nil)
			}
			if failureCount, _ := offerLoad(t.Context(), pool, callCount); (failureCount > callCount/1000) != isFailureExpected {
				t.Errorf("with %d silent endpoints, %d of %d calls failed, expected over 0.1%%: %v", silentCount, failureCount, callCount, isFailureExpected)
			}
		})
	}
}

// A backoff after each slow refusal would leave time for about 8 of the 60 endpoints, and fail one call in 300.
func TestFirstCallOutlastsSlowLaggingEndpoints(t *testing.T) {
	t.Parallel()
	const clientCount = 10_000
	for _, refusalLatency := range []time.Duration{time.Second, 3 * time.Second} {
		failureCount := 0
		for range clientCount {
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newClassFleet(t, 60, failover.Background, failover.Config{ActiveCount: 4})
				replicas.setFault(60, answerAfter(time.Second, "valid", nil))
				for index := range 29 {
					replicas.faults[fmt.Sprint("r", index)] = refuseAsLaggingAfter(refusalLatency)
				}
				if call(t.Context(), pool, "") != nil {
					failureCount++
				}
			})
		}
		if t.Logf("refusals after %v: %d of %d first calls failed", refusalLatency, failureCount, clientCount); failureCount > clientCount/1000 {
			t.Error("expected at most 0.1%")
		}
	}
}

func refuseAsLaggingAfter(latency time.Duration) behavior {
	return answerAfter(latency, "", api.Refusef(api.Lagging, "no"))
}
