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

func TestSlowExchangeDoesNotReplaceATighterOne(t *testing.T) {
	var estimator freshness.Estimator
	estimator.Synchronize(newHeader(origin+second/10), readTrueClock(0), readTrueClock(second/5))
	estimator.Synchronize(newHeader(origin+13*second), readTrueClock(10*second), readTrueClock(14*second))
	if now := readTrueClock(20 * second); estimator.Estimate(now)-now.Wall != second/10+10*second/1000 {
		t.Errorf("the estimate leads by %d µs, expected the first delay of 100 ms and 10 ms for drift", estimator.Estimate(now)-now.Wall)
	}
}

// Each trial has wrong client clocks, leaders that date blocks as wrongly as the signers allow, and delayed exchanges.
func TestNoRootIsProvenFreshBeyondItsBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	acceptedCount := 0
	for range 50_000 {
		skew, slowness := (random.Int64N(2*second)-second)<<random.IntN(13), random.Int64N(2)
		read := func(now int64) freshness.Reading {
			elapsed := now - origin - slowness*(now-origin)/2000
			return freshness.Reading{Wall: origin + elapsed + skew, Monotonic: elapsed}
		}
		var estimator freshness.Estimator
		var now, nonceTimestamp int64 = origin, 0
		nonceTimestamps := map[int64]int64{}
		for range 1 + random.IntN(3) {
			sent := now
			blockTime := sent + random.Int64N(3*second)>>random.IntN(12)
			nonceTimestamp = max(nonceTimestamp+1, blockTime-random.Int64N(2)*2*second)
			nonceTimestamps[sent] = nonceTimestamp
			now = 1 + blockTime + random.Int64N(3*second)>>random.IntN(12)
			estimator.Synchronize(newHeader(nonceTimestamp), read(sent), read(now))
			now += random.Int64N(1000*second) >> random.IntN(12)
		}
		maxAge, age := random.Int64N(8*second), random.Int64N(8*second)
		timestamp := now - age + second/2
		// Timestamps increase, so a root from before a nonce has a lower one than the nonce's block.
		for sent, nonceTimestamp := range nonceTimestamps {
			if now-age < sent {
				timestamp = min(timestamp, nonceTimestamp-1)
			}
		}
		if timestamp >= estimator.GetEvidence(read(now)).GetMinTimestamp(time.Duration(maxAge)*time.Microsecond) {
			if acceptedCount++; age > maxAge {
				t.Fatalf("with skew %d, a root of age %d µs is proven to be at most %d µs old", skew, age, maxAge)
			}
		}
	}
	if acceptedCount < 10_000 {
		t.Errorf("%d roots were proven fresh, expected at least 10,000", acceptedCount)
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

func TestExchangeRefutesTheTimestampsOfBlocksThatARestoreDiscarded(t *testing.T) {
	var estimator freshness.Estimator
	estimator.Synchronize(newHeader(origin+3600*second), readTrueClock(0), readTrueClock(second/10))
	estimator.Synchronize(newHeader(origin+60*second), readTrueClock(60*second), readTrueClock(61*second))
	if actual := estimator.GetNewestTimestamp(); actual != origin+60*second {
		t.Errorf("the newest timestamp is %d µs ahead, so each new write would count as expired", actual-origin-60*second)
	}
}
