package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// budgetScenario records what happens to the named requests of one budget of 100 bytes and one build.
type budgetScenario struct {
	t            *testing.T
	budget       *budget
	reservations map[string]*reservation
	events       chan string
}

func runBudgetScenario(t *testing.T, script func(*budgetScenario)) {
	synctest.Test(t, func(t *testing.T) {
		script(&budgetScenario{t, newBudget(100, 1), map[string]*reservation{}, make(chan string, 100)})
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
		for range 4 {
			time.Sleep(stallTimeout * 3 / 4)
			s.reservations["progressing"].recordProgress()
		}
		s.requireEvents() // The eviction would not free enough.
		s.reserve("similar", 45, transferUsage)
		s.requireEvents("evict stalled", "grant similar")
	})
}

func TestBudgetLimitsBuildsAndWaitsForThemInsteadOfEvicting(t *testing.T) {
	runBudgetScenario(t, func(s *budgetScenario) {
		s.reserve("download", 40, transferUsage)
		s.reserve("first build", 50, buildUsage)
		s.reserve("second build", 5, buildUsage)
		s.reserve("upload", 10, transferUsage)
		s.reserve("second upload", 10, transferUsage)
		s.requireEvents("grant download", "grant first build", "grant upload")
		s.reservations["first build"].shrink(20, transferUsage)
		s.requireEvents("grant second build", "grant second upload")
	})
}
