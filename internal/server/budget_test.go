package server

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// budgetScenario records what happens to the named requests of one budget of 100 bytes.
type budgetScenario struct {
	t            *testing.T
	budget       *budget
	reservations map[string]*reservation
	events       chan string
}

func runBudgetScenario(t *testing.T, script func(*budgetScenario)) {
	synctest.Test(t, func(t *testing.T) {
		script(&budgetScenario{t, newBudget(100), map[string]*reservation{}, make(chan string, 100)})
	})
}

// reserve starts a request that waits for at most 5 s.
func (s *budgetScenario) reserve(name string, byteCount int, purpose usage) {
	go func() {
		granted, err := s.budget.reserve(s.t.Context(), time.Now().Add(5*time.Second), byteCount, purpose, func() { s.events <- "evict " + name })
		if err != nil {
			s.events <- "refuse " + name
			return
		}
		s.budget.mutex.Lock()
		defer s.budget.mutex.Unlock()
		s.reservations[name] = granted
		s.events <- "grant " + name
	}()
	synctest.Wait()
}

// requireEvents checks the events since its last call, in any order.
func (s *budgetScenario) requireEvents(expected ...string) {
	s.t.Helper()
	synctest.Wait()
	var actual []string
	for range len(s.events) {
		actual = append(actual, <-s.events)
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		s.t.Fatalf("the events are %q, expected %q", actual, expected)
	}
}

func TestBudgetServesTheSmallestWaiterFirst(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		s.reserve("write", 100, writeUsage)
		s.reserve("large", 70, writeUsage)
		s.reserve("first", 60, writeUsage)
		s.reserve("second", 60, writeUsage)
		s.requireEvents("grant write")
		s.reservations["write"].release()
		s.requireEvents("grant first")
		s.reservations["first"].release()
		s.requireEvents("grant second")
		time.Sleep(5 * time.Second)
		s.requireEvents("refuse large")
	})
}

func TestBudgetEvictsOnlyForAWaiterOfHalfTheSize(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		s.reserve("largest", 60, transferUsage)
		s.reserve("large", 40, transferUsage)
		s.reserve("similar", 31, transferUsage)
		s.requireEvents("grant largest", "grant large")
		s.reserve("small", 10, transferUsage)
		s.requireEvents("evict largest", "grant small", "grant similar")
		if s.reservations["largest"].shrink(1, writeUsage) {
			t.Error("an evicted reservation became a holder again")
		}
		s.reservations["largest"].release()
		if usedBytes := s.budget.getUsedBytes(); usedBytes != 81 {
			t.Errorf("the budget has %d used bytes, expected 81", usedBytes)
		}
	})
}

func TestBudgetEvictsAStalledTransferAndKeepsOneThatProgresses(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		s.reserve("progressing", 55, transferUsage)
		s.reserve("stalled", 45, transferUsage)
		s.reserve("oversized", 50, transferUsage)
		s.requireEvents("grant progressing", "grant stalled")
		for range 7 {
			time.Sleep(stallTimeout * 3 / 4)
			s.reservations["progressing"].recordProgress()
		}
		s.requireEvents("refuse oversized") // The eviction would not free enough.
		s.reserve("similar", 45, transferUsage)
		s.requireEvents("evict stalled", "grant similar")
	})
}

func TestBudgetEvictsNoResponseBeforeItsFirstWrite(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		s.reserve("response", 100, buildUsage)
		s.reserve("upload", 30, transferUsage)
		s.reservations["response"].shrink(80, transferUsage)
		s.requireEvents("grant response")
		time.Sleep(2 * responseGracePeriod)
		s.reserve("later upload", 30, transferUsage)
		s.requireEvents("evict response", "grant upload", "grant later upload")
	})
}

func TestBudgetWaitsForABuildInsteadOfEvicting(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		s.reserve("download", 40, transferUsage)
		s.reserve("build", 50, buildUsage)
		s.reserve("upload", 10, transferUsage)
		s.reserve("second upload", 10, transferUsage)
		s.requireEvents("grant download", "grant build", "grant upload")
		s.reservations["build"].shrink(20, transferUsage)
		s.requireEvents("grant second upload")
	})
}

func TestFloodOfSmallerRequestsDoesNotStarveALargerOne(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		for index := range 20 {
			if s.reserve(fmt.Sprint(index), 10, writeUsage); index < 10 {
				s.requireEvents(fmt.Sprint("grant ", index))
			}
		}
		s.reserve("build", 20, buildUsage)
		s.reservations["0"].release()
		s.reservations["1"].release()
		s.requireEvents("grant build")
	})
}

func TestPartialUploadsThatProgressAreNotEvictedFromAFullBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, evictedCount := newBudget(100), 0
		body := &upload{maxBytes: 50, isLengthKnown: true, evict: func() { evictedCount++ }}
		var holders []*reservation
		for _, expectedBytes := range []int64{25, 25, 50} {
			granted, err := b.reserveUpload(t.Context(), time.Time{}, 25, body)
			if err != nil || granted.byteCount != expectedBytes {
				t.Fatalf("the reservation is %+v with error %v, expected %d bytes", granted, err, expectedBytes)
			}
			holders = append(holders, granted)
		}
		time.Sleep(2 * stallTimeout)
		for _, holder := range holders {
			holder.recordProgress()
		}
		if _, err := b.reserveUpload(t.Context(), time.Time{}, 25, body); err == nil || evictedCount != 0 {
			t.Errorf("error is %v after %d evictions, expected a refusal and no eviction", err, evictedCount)
		}
	})
}

func TestPartialUploadsTakeAtMostHalfOfTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, evictedCount := newBudget(100), 0
		body := &upload{maxBytes: 40, isLengthKnown: true, evict: func() { evictedCount++ }}
		reserveUpload := func(expectedBytes int64) *reservation {
			t.Helper()
			granted, err := b.reserveUpload(t.Context(), time.Time{}, 25, body)
			if err != nil || granted.byteCount != expectedBytes {
				t.Fatalf("the reservation is %+v with error %v, expected %d bytes", granted, err, expectedBytes)
			}
			return granted
		}
		paused := reserveUpload(25)
		paused.pauseUpload()
		stalled := reserveUpload(25)
		reserveUpload(40).release()
		time.Sleep(2 * stallTimeout)
		whole := reserveUpload(40)
		if evictedCount != 0 {
			t.Fatalf("%d uploads were evicted although the whole body fits, expected none", evictedCount)
		}
		for _, granted := range []*reservation{reserveUpload(25), whole, stalled, paused} {
			granted.release()
		}
		if evictedCount != 1 || b.partialBytes != 0 || b.usedBytes != 0 {
			t.Errorf("%d uploads were evicted, and %d partial of %d bytes remain, expected 1 and none", evictedCount, b.partialBytes, b.usedBytes)
		}
	})
}
