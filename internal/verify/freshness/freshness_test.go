package freshness_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
)

const (
	second = int64(time.Second / time.Microsecond)
	origin = 1_800_000_000 * second
)

func readTrueClock(elapsed int64) freshness.Reading {
	return freshness.Reading{Wall: origin + elapsed, Monotonic: elapsed}
}

func newHeader(timestamp int64) *certificate.Header { return &certificate.Header{Timestamp: timestamp} }

func TestSlowLeaderDoesNotSetARightClockBack(t *testing.T) {
	var estimator freshness.Estimator
	estimator.Synchronize(newHeader(origin-2*second), readTrueClock(0), readTrueClock(3*second))
	if now := readTrueClock(3 * second); estimator.Estimate(now) != now.Wall {
		t.Errorf("the estimate is %d, expected %d", estimator.Estimate(now), now.Wall)
	}
}

func TestSlowExchangeMovesARightClockOnlyBeyondTheTolerance(t *testing.T) {
	for delay, expectedLead := range map[int64]int64{second / 2: 0, second: 0, 3 * second: 2 * second} {
		var estimator freshness.Estimator
		estimator.Synchronize(newHeader(origin+delay), readTrueClock(0), readTrueClock(delay))
		if now := readTrueClock(9 * second); estimator.Estimate(now)-now.Wall != expectedLead {
			t.Errorf("after a delay of %d µs the estimate leads by %d µs, expected %d", delay, estimator.Estimate(now)-now.Wall, expectedLead)
		}
	}
}

func TestEstimateIsNeverEarlyAfterAnExchange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		skew := (random.Int64N(2*second) - second) << random.IntN(13)
		read := func(now int64) freshness.Reading { return freshness.Reading{Wall: now + skew, Monotonic: now - origin} }
		blockTime := origin + random.Int64N(3*second)
		received := blockTime + random.Int64N(3*second)
		var estimator freshness.Estimator
		estimator.Synchronize(newHeader(blockTime), read(origin), read(received))
		now := received + random.Int64N(100*second)
		if lead := estimator.Estimate(read(now)) - now; lead < -freshness.Tolerance.Microseconds() || lead > blockTime-origin+5*second/2 {
			t.Fatalf("with skew %d, the estimate leads by %d µs, expected from minus the tolerance to the delay of %d plus 2.5 s", skew, lead, blockTime-origin)
		}
	}
}

func TestSlowlyRevealedRootsDoNotHoldTheEstimateBack(t *testing.T) {
	var estimator freshness.Estimator
	// The wall clock stands still, and each second reveals a root that is one microsecond newer.
	for elapsed := range int64(11) {
		estimator.Observe(newHeader(origin+elapsed), freshness.Reading{Wall: origin, Monotonic: elapsed * second})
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
		estimator.Observe(newHeader(now.Wall), now)
	}
	if lead := estimator.Estimate(now) - now.Wall; lead != 0 {
		t.Errorf("the estimate leads by %d µs after a day at +500 ppm, expected 0", lead)
	}
}
