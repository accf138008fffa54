package flow

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

func TestPaceFollowsTheQuorumAndLaggingVoters(t *testing.T) {
	const lag, outage = time.Second, time.Minute
	normal, slower, stuck := newReport(testCost, 0), newReport(1.2*testCost, lag), newReport(1000*testCost, lag)
	farBehind := newReport(1.2*testCost, 2*lag)
	for name, test := range map[string]struct {
		histogram Histogram
		quorum    int
		expected  Pace
	}{
		"no report":                  {Histogram{}, 3, Pace{QuorumCost: initialCost}},
		"a dead voter":               {Histogram{normal: 3}, 3, Pace{QuorumCost: testCost}},
		"a slower one that keeps up": {Histogram{normal: 3, newReport(1.5*testCost, 0): 1}, 3, Pace{QuorumCost: testCost}},
		"a slower one that lags":     {Histogram{normal: 3, slower: 1}, 3, Pace{QuorumCost: testCost, MinCost: 1.6 * testCost}},
		"one at the bound":           {Histogram{normal: 3, newReport(1.9*testCost, lag): 1}, 3, Pace{QuorumCost: testCost, MinCost: 2 * testCost}},
		"a cold one that recovers":   {Histogram{normal: 3, newReport(1.9*testCost, outage): 1}, 3, Pace{QuorumCost: testCost, MinCost: testCost / 0.75}},
		"a stuck one":                {Histogram{normal: 3, stuck: 1}, 3, Pace{QuorumCost: testCost}},
		"a slow one that is needed":  {Histogram{normal: 2, newReport(9*testCost, 0): 1}, 3, Pace{QuorumCost: 9 * testCost}},
		"a quarter of 1,000 lag":     {Histogram{normal: 752, farBehind: 248}, 501, Pace{QuorumCost: testCost}},
		"half of 1,000 shed reads":   {Histogram{normal: 501, slower: 499}, 501, Pace{QuorumCost: testCost}},
		"unused allowances":          {Histogram{normal.withCostFloor(8 * testCost): 3, slower.withCostFloor(8 * testCost): 1}, 3, Pace{QuorumCost: 8 * testCost, MinCost: 1.6 * testCost}},
		"more of 1,000 lag":          {Histogram{normal: 751, farBehind: 249}, 501, Pace{QuorumCost: testCost, MinCost: 1.6 * testCost}},
	} {
		t.Run(name, func(t *testing.T) {
			pace := test.histogram.GetPace(test.quorum)
			requireCost(t, pace.QuorumCost, test.expected.QuorumCost)
			requireCost(t, pace.MinCost+1, test.expected.MinCost+1)
		})
	}
}

func TestNoReportOfAMinorityThrottlesWithoutBound(t *testing.T) {
	random, honest := rand.New(rand.NewPCG(1, 1)), newReport(testCost, 0)
	for range 10_000 {
		quorum := 3 + random.IntN(30)
		histogram := Histogram{honest: quorum}
		for range random.IntN(quorum) {
			histogram[Report{random.IntN(levelCount), progress(random.IntN(progressCount)), random.IntN(marginCount), random.IntN(spikeCount)}]++
		}
		if pace := histogram.GetPace(quorum); pace.QuorumCost != honest.getCost() || pace.MinCost > maxSlowdown*honest.getCost() {
			t.Fatalf("the pace of %v is %+v, expected the honest cost, and at most %d times that", histogram, pace, maxSlowdown)
		}
	}
}

func TestHistogramOfAThousandVotersIsSmall(t *testing.T) {
	random, histogram := rand.New(rand.NewPCG(1, 1)), Histogram{}
	for range 1000 {
		histogram[newReport(testCost*Cost(math.Exp2(2*random.Float64())), drawDuration(random, 0, time.Second))]++
	}
	encoded := histogram.Append(nil)
	reader := codec.NewReader(encoded)
	if decoded := ReadHistogram(&reader, 1000); reader.Finish() != nil || !maps.Equal(decoded, histogram) || len(encoded) > 256 {
		t.Errorf("%d bytes decode to %v with the error %v, expected at most 256 and %v", len(encoded), decoded, reader.Err(), histogram)
	}
}

func TestReadHistogramLimitsItsInput(t *testing.T) {
	fast := newReport(testCost, 0)
	reader := codec.NewReader(Histogram{fast: 60_000, newReport(math.MaxFloat32, time.Hour): 5}.Append(nil))
	if decoded := ReadHistogram(&reader, 2); reader.Finish() != nil || !maps.Equal(decoded, Histogram{fast: 2}) {
		t.Errorf("the histogram is %v with the error %v, expected 2 voters", decoded, reader.Err())
	}
	for _, malformed := range [][]byte{{1}, Histogram{{margin: marginCount}: 1}.Append(nil)} {
		reader = codec.NewReader(malformed)
		if ReadHistogram(&reader, 2); reader.Err() == nil {
			t.Errorf("%x has no error, expected one", malformed)
		}
	}
}

func TestCollectorSumsTheRecentHistogramsOfOneTree(t *testing.T) {
	var collector Collector
	report := newReport(testCost, 0)
	collector.Add(toTime(0), 1, 0, Histogram{report: 1})
	now := toTime((lifetimeIntervals + 1) * testInterval)
	collector.Add(now, 2, 0, Histogram{report: 2})
	collector.Add(now, 2, 0, Histogram{report: 4})
	collector.Add(now, 3, 0, Histogram{report: 8})
	collector.Add(now, 4, 9, Histogram{report: 16})
	if total := collector.Sum(now, 0, testInterval); total[report] != 12 {
		t.Errorf("the sum is %v, expected 12 voters", total)
	}
}

// runFleetOverload returns the rate of a minute of overload, as a share of the quorum's capacity, and the number of voters
// that can then serve reads. A voter's speed varies by a quarter. The cost of one that keeps up is overstated, since its stages do not overlap.
func runFleetOverload(slowdowns []float64) (share float64, servingCount int) {
	const stepCount, overstatement = 600, 1.5
	random, quorum := rand.New(rand.NewPCG(1, 1)), len(slowdowns)/2+1
	quorumSlowdown := slices.Sorted(slices.Values(slowdowns))[quorum-1]
	// A backlog is in seconds of the quorum's execution.
	backlogs, rate := make([]float64, len(slowdowns)), 1.0
	for range stepCount {
		histogram := Histogram{}
		for index, slowdown := range slowdowns {
			slowdown *= (0.75 + random.Float64()/2) / quorumSlowdown
			if backlogs[index] = max(backlogs[index]+(rate-1/slowdown)*testInterval.Seconds(), 0); backlogs[index] == 0 {
				slowdown *= overstatement
			}
			histogram[newReport(testCost*Cost(slowdown), time.Duration(backlogs[index]*float64(time.Second)))]++
		}
		rate = float64(testCost / max(histogram.GetPace(quorum).MinCost, testCost))
		share += rate / stepCount
	}
	return share, len(slices.DeleteFunc(backlogs, func(backlog float64) bool { return backlog > recoveringTime.Seconds() }))
}

func TestSlowSixthOfAFleetCostsLittleWriteCapacity(t *testing.T) {
	const voterCount, slowCount = 60, 10
	slowdowns := make([]float64, voterCount)
	for index := range slowdowns {
		if slowdowns[index] = 1 + 0.2*float64(index)/voterCount; index < slowCount {
			slowdowns[index] = 2 + float64(index)/slowCount
		}
	}
	share, servingCount := runFleetOverload(slowdowns)
	if t.Logf("the share is %.2f, and %d voters serve reads", share, servingCount); share < 0.9 || servingCount < voterCount*3/4 {
		t.Error("expected 90% of the quorum's capacity, and three quarters of the voters")
	}
}
