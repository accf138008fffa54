package freshness_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/freshness"
)

const (
	second = int64(time.Second / time.Microsecond)
	origin = 1_800_000_000 * second
	bound  = 5 * time.Second
)

func readTrueClock(elapsed int64) freshness.Reading {
	return freshness.Reading{Wall: origin + elapsed, Monotonic: elapsed}
}

func TestSlowLeaderDoesNotSetARightClockBack(t *testing.T) {
	for maxAge, expected := range map[time.Duration]int64{bound: origin + second/2, time.Second: origin - 3*second/2} {
		var estimator freshness.Estimator
		estimator.Synchronize(origin-2*second, readTrueClock(0), readTrueClock(second/2), maxAge)
		if actual := estimator.Estimate(readTrueClock(second / 2)); actual != expected {
			t.Errorf("with a bound of %v the estimate is %d, expected %d", maxAge, actual, expected)
		}
	}
}

func TestSlowExchangeReplacesOnlyAWallClockThatIsInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		prepare      func(*freshness.Estimator)
		expectedLead int64
	}{
		"plausible":  {func(*freshness.Estimator) {}, 0},
		"distrusted": {(*freshness.Estimator).DistrustWallClock, 3 * second},
		"refuted":    {func(e *freshness.Estimator) { e.Observe(origin+2*second, readTrueClock(0)) }, 3 * second},
	} {
		var estimator freshness.Estimator
		test.prepare(&estimator)
		estimator.Synchronize(origin+3*second, readTrueClock(0), readTrueClock(4*second), bound)
		if now := readTrueClock(9 * second); estimator.Estimate(now)-now.Wall != test.expectedLead {
			t.Errorf("%s: the estimate leads by %d µs, expected %d", name, estimator.Estimate(now)-now.Wall, test.expectedLead)
		}
	}
}

func TestEstimateOfADistrustedClockIsNeverEarlyAfterAnExchange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		skew := (random.Int64N(2*second) - second) << random.IntN(13)
		read := func(now int64) freshness.Reading { return freshness.Reading{Wall: now + skew, Monotonic: now - origin} }
		blockTime := origin + random.Int64N(3*second)
		received := blockTime + random.Int64N(3*second)
		var estimator freshness.Estimator
		estimator.DistrustWallClock()
		estimator.Synchronize(blockTime, read(origin), read(received), bound)
		now := received + random.Int64N(100*second)
		if lead := estimator.Estimate(read(now)) - now; lead < -freshness.Tolerance.Microseconds() || lead > max(received-origin, bound.Microseconds()/2) {
			t.Fatalf("with skew %d, the estimate leads by %d µs, expected from minus the tolerance to the round trip of %d or half the bound", skew, lead, received-origin)
		}
	}
}

func TestSlowlyRevealedRootsDoNotHoldTheEstimateBack(t *testing.T) {
	var estimator freshness.Estimator
	// The wall clock stands still, and each second reveals a root that is one microsecond newer.
	for elapsed := range int64(11) {
		estimator.Observe(origin+elapsed, freshness.Reading{Wall: origin, Monotonic: elapsed * second})
	}
	if age := estimator.Estimate(freshness.Reading{Wall: origin, Monotonic: 10 * second}) - origin; age < 9*second {
		t.Errorf("the age is %d µs after 10 seconds", age)
	}
}

func TestFastMonotonicClockDoesNotAccumulate(t *testing.T) {
	var estimator freshness.Estimator
	var now freshness.Reading
	for elapsed := int64(0); elapsed < 86_400*second; elapsed += second {
		now = freshness.Reading{Wall: origin + elapsed, Monotonic: elapsed + elapsed/2000}
		estimator.Observe(now.Wall, now)
	}
	if lead := estimator.Estimate(now) - now.Wall; lead != 0 {
		t.Errorf("the estimate leads by %d µs after a day at +500 ppm, expected 0", lead)
	}
}
