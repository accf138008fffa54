package freshness_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/freshness"
)

const (
	second = int64(time.Second / time.Microsecond)
	origin = 1_800_000_000 * second
)

func TestEstimateAfterAnExchangeIsNeverEarly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		skew := (random.Int64N(2*second) - second) << random.IntN(13)
		read := func(now int64) freshness.Reading { return freshness.Reading{Wall: now + skew, Monotonic: now - origin} }
		blockTime := origin + random.Int64N(3*second)
		received := blockTime + random.Int64N(3*second)
		var estimator freshness.Estimator
		estimator.Synchronize(blockTime, read(origin), read(received))
		now := received + random.Int64N(100*second)
		if lead := estimator.Estimate(read(now)) - now; lead < -freshness.Tolerance.Microseconds() || lead > received-origin {
			t.Fatalf("with skew %d, the estimate leads by %d µs, expected from minus the tolerance to the round trip of %d", skew, lead, received-origin)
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
