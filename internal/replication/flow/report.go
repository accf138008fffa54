package flow

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	// A report rounds its cost up to one of levelsPerDoubling levels for each power of 2, from minCost to about 17 s.
	levelsPerDoubling, levelCount = 16, 40 * 16
	minCost                       = 1.0 / 64
	// A cost floor above that level is rounded to one of marginCount steps of levelsPerMargin levels.
	levelsPerMargin, marginCount = levelsPerDoubling / 2, 40
	// An average cost below that level is rounded up to one of spikeCount steps of levelsPerSpike levels. So it is at least 71% of
	// the level. With more steps, the sudden slowdown of one needed voter can delay a certificate by over 3 s.
	levelsPerSpike, spikeCount = levelsPerDoubling / 4, 3
	// lifetimeIntervals is the number of report intervals after which a silent voter no longer counts as live.
	lifetimeIntervals = 10

	// laggingTime is how far a voter of a small cluster may be behind the newest certificate before the leader slows down for it. With the
	// window, that keeps its root well within a client's freshness bound, and lets it answer nonces.
	laggingTime = 500 * time.Millisecond
	// severeLagTime is that limit in a large cluster. A voter hands its reads to the others before it, which refuses no write and
	// is enough for most. The leader slows down only to keep the spare voters that a failure needs. See journal/pace.md.
	severeLagTime = 1500 * time.Millisecond
	// recoveringTime is the lag from which it serves no reads anyway: api.MaxReadyRootAge.
	recoveringTime = 4 * time.Second
	// The leader does not slow down for the slowest 1/ignoredVoterDivisor of the live voters beyond the first minVoterCount. A small cluster needs
	// each voter for its reads. In a large one, the speeds have a long tail, and the others take those reads.
	ignoredVoterDivisor, minVoterCount = 4, 8
	// pacedShare is the part of a lagging voter's time that new blocks may take. It catches up in the rest.
	pacedShare = 0.75
	// maxSlowdown bounds what a minority can cost the cluster, as a factor of the quorum's cost.
	maxSlowdown = 2
)

// progress is a voter's position relative to the newest certificate.
type progress uint8

const (
	current progress = iota
	lagging
	severelyLagging
	recovering
)

// Report is what a voter says about its execution. Voters with equal reports are counted together.
type Report struct {
	level    int
	progress progress
	// margin is the distance from level up to the cost floor, or 0.
	margin int
	// spike is the distance from level down to the average cost.
	spike int
}

func newReport(cost Cost, lag time.Duration) Report {
	report := Report{level: int(min(math.Ceil(levelsPerDoubling*math.Log2(max(float64(cost)/minCost, 1))), levelCount-1))}
	switch {
	case lag > recoveringTime:
		report.progress = recovering
	case lag > severeLagTime:
		report.progress = severelyLagging
	case lag > laggingTime:
		report.progress = lagging
	}
	return report
}

func (r Report) withCostFloor(floor Cost) Report {
	levelDistance := levelsPerDoubling * math.Log2(float64(max(floor/r.getCost(), 1)))
	r.margin = int(min(math.Round(levelDistance/levelsPerMargin), marginCount-1))
	return r
}

func (r Report) withAverageCost(average Cost) Report {
	levelDistance := levelsPerDoubling * math.Log2(float64(max(r.getCost()/average, 1)))
	r.spike = int(min(levelDistance/levelsPerSpike, spikeCount-1))
	return r
}

func getLevelCost(level int) Cost { return Cost(minCost * math.Exp2(float64(level)/levelsPerDoubling)) }

func (r Report) getCost() Cost { return getLevelCost(r.level) }

// getWindowCost returns the higher of the cost and the cost floor.
func (r Report) getWindowCost() Cost { return getLevelCost(r.level + r.margin*levelsPerMargin) }

// getSustainedCost returns the higher of the average cost and the cost floor.
func (r Report) getSustainedCost() Cost {
	if r.margin > 0 {
		return r.getWindowCost()
	}
	return getLevelCost(r.level - r.spike*levelsPerSpike)
}

// Histogram counts the voters that have sent each Report. Its size depends on how much they differ, not on their number.
type Histogram map[Report]int

// listReports returns the keys, in ascending order of getCost.
func (h Histogram) listReports(getCost func(Report) Cost) []Report {
	return slices.SortedFunc(maps.Keys(h), func(a, b Report) int { return cmp.Or(cmp.Compare(getCost(a), getCost(b)), a.getCode()-b.getCode()) })
}

// getQuorumCost returns getCost of the slowest voter in the fastest quorum, or of the slowest voter if h has no quorum.
func (h Histogram) getQuorumCost(quorum int, getCost func(Report) Cost) Cost {
	cost := initialCost
	for _, report := range h.listReports(getCost) {
		if quorum > 0 {
			cost, quorum = getCost(report), quorum-h[report]
		}
	}
	return cost
}

const progressCount = int(recovering) + 1

func (r Report) getCode() int {
	return ((r.margin*spikeCount+r.spike)*levelCount+r.level)*progressCount + int(r.progress)
}

// Append appends two uvarints for each report: its margin, level and progress, and its count.
func (h Histogram) Append(destination []byte) []byte {
	for _, report := range h.listReports(Report.getCost) {
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, uint64(report.getCode())), uint64(h[report]))
	}
	return destination
}

// ReadHistogram reads the rest of reader. It ignores all but the first maxVoterCount voters.
func ReadHistogram(reader *codec.Reader, maxVoterCount int) Histogram {
	histogram := Histogram{}
	for reader.Remaining() > 0 && reader.Err() == nil {
		code := reader.ReadCount("report", marginCount*spikeCount*levelCount*progressCount-1)
		if count := min(reader.ReadCount("number of voters", math.MaxUint16), maxVoterCount); count > 0 {
			level, distances := code/progressCount%levelCount, code/progressCount/levelCount
			histogram[Report{level, progress(code % progressCount), distances / spikeCount, distances % spikeCount}] += count
			maxVoterCount -= count
		}
	}
	return histogram
}

// Pace is what the leader concludes from the reports.
type Pace struct {
	// QuorumCost is that of the slowest voter that a certificate needs, and at least its cost floor. It sizes the window.
	// Above MedianCost it follows that voter's average, because the highest of many voters' last blocks is mostly a wait for a core.
	QuorumCost Cost
	// MedianCost is that of the median live voter. It sizes the blocks, and is below QuorumCost only while voters are missing.
	MedianCost Cost
	// MinCost, unless 0, limits the rate: each unit that is proposed delays the next block by this time.
	MinCost Cost
}

// GetPace returns the Pace for the live voters in h, of which quorum must sign a block.
//
// While more of them lag than it ignores, the leader proposes pacedShare of what the slowest other one executes. One that recovers counts as no
// slower than the quorum, because a cold cache is no reason to refuse writes. One that is over maxSlowdown times slower,
// or stuck, would lag in any case and is ignored. So whatever a minority reports, MinCost is at most maxSlowdown times QuorumCost.
func (h Histogram) GetPace(quorum int) Pace {
	var pace Pace
	// A rate follows what the blocks really take, so it ignores the cost floors.
	quorumCost, liveCount := h.getQuorumCost(quorum, Report.getCost), 0
	for _, count := range h {
		liveCount += count
	}
	ignoredCount, minProgress := max(liveCount-minVoterCount, 0)/ignoredVoterDivisor, lagging
	if ignoredCount > 0 {
		minProgress = severelyLagging
	}
	var laggingCosts []Cost
	maxCost := maxSlowdown * quorumCost
	for report, count := range h {
		if cost := report.getCost(); report.progress >= minProgress && cost <= maxCost {
			if report.progress == recovering {
				cost = min(cost, quorumCost)
			}
			laggingCosts = append(laggingCosts, slices.Repeat([]Cost{cost}, count)...)
		}
	}
	pace.MedianCost = h.getQuorumCost(min(quorum, liveCount/2+1), Report.getWindowCost)
	pace.QuorumCost = max(pace.MedianCost, h.getQuorumCost(quorum, Report.getSustainedCost))
	if index := len(laggingCosts) - 1 - ignoredCount; index >= 0 {
		slices.Sort(laggingCosts)
		pace.MinCost = min(laggingCosts[index]/pacedShare, maxCost)
	}
	return pace
}

// GetReportInterval returns how often each voter reports. A large cluster has long block intervals because its packets are expensive.
func GetReportInterval(blockInterval time.Duration) time.Duration {
	return max(blockInterval/2, 100*time.Millisecond)
}

// Collector holds the histograms of a replica's children in the leader's relay tree. Each replica sends their sum with its
// own report to its parent, once in each interval. So the leader receives one message from each child, however many voters there are.
//
// The zero Collector is ready for concurrent use.
type Collector struct {
	mutex    sync.Mutex
	children map[uint32]subtree
}

type subtree struct {
	leader    uint32
	histogram Histogram
	arrival   time.Time
}

// Add replaces the histogram of child, which has sent it toward leader.
func (c *Collector) Add(now time.Time, child, leader uint32, histogram Histogram) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.children == nil {
		c.children = map[uint32]subtree{}
	}
	c.children[child] = subtree{leader, histogram, now}
}

// Sum returns the total of the recent histograms for leader. Those for another one belong to another tree, and could contain this replica.
func (c *Collector) Sum(now time.Time, leader uint32, interval time.Duration) Histogram {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.children, func(_ uint32, child subtree) bool { return now.Sub(child.arrival) > lifetimeIntervals*interval })
	total := Histogram{}
	for _, child := range c.children {
		if child.leader == leader {
			for report, count := range child.histogram {
				total[report] += count
			}
		}
	}
	return total
}
