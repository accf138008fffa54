package flow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// fleetCost is that of the commit stage of a voter with a slowdown of 1 and an even share of the reads.
	fleetCost Cost = 1000
	// fleetReadShare is the part of a voter's time that an even share of the reads takes.
	fleetReadShare = 0.25
	fleetTick      = 5 * ms
	// fleetDelay is the time from a proposal to its commit, and from the quorum's signatures to the certificate.
	fleetDelay = 60 * ms
	// fleetWarmUp is not measured.
	fleetWarmUp, fleetEnd = 20 * time.Second, 2 * time.Minute
)

// fleetModel is a model of a write overload of unequal voters that also serve reads. It has the real Window, ExecutionTimer and reports. A voter's
// speed drifts by about a fifth within seconds. One that lags hands its reads to the others, which makes it faster and them slower.
type fleetModel struct {
	// slowdowns has a factor on the times of each voter.
	slowdowns []float64
	// A voter's reads halve for each 100 ms of lag above sheddingLag.
	sheddingLag time.Duration
	// hidesLag makes every voter report none, so that only the window limits the rate.
	hidesLag bool
}

type fleetResult struct {
	// share is the certified work relative to the rate of fleetCost. pacedShare is the part of the time with a MinCost.
	share, pacedShare float64
	// minFreshCount is the lowest number of voters whose root was at most 3 s old.
	minFreshCount int
	maxRootAge    time.Duration
}

type fleetBlock struct {
	proposal  time.Duration
	allowance work.Units
}

// fleetVoter executes one block while it commits the one before.
type fleetVoter struct {
	timer ExecutionTimer
	// startedCount, executedCount and committedCount count blocks. The times are those spent on the block in each stage.
	startedCount, executedCount, committedCount int
	executionTime, commitTime                   float64
	drift, readWeight                           float64
}

// advance runs the stages for elapsed nanoseconds of a voter with fleetCost.
func (v *fleetVoter) advance(now time.Duration, blocks []fleetBlock, elapsed float64) {
	const executionShare = 0.8
	for ; v.startedCount < len(blocks) && blocks[v.startedCount].proposal+fleetDelay <= now; v.startedCount++ {
		v.timer.StartBlock(toTime(now), blocks[v.startedCount].allowance)
	}
	if v.committedCount < v.executedCount {
		allowance := blocks[v.committedCount].allowance
		if v.commitTime += elapsed; v.commitTime >= float64(fleetCost.getTime(allowance)) {
			v.timer.FinishBlock(toTime(now), allowance)
			v.committedCount, v.commitTime = v.committedCount+1, 0
		}
	}
	if v.executedCount < v.startedCount {
		v.executionTime += elapsed
		if v.committedCount == v.executedCount && v.executionTime >= executionShare*float64(fleetCost.getTime(blocks[v.executedCount].allowance)) {
			v.executedCount, v.executionTime = v.executedCount+1, 0
		}
	}
}

func (m fleetModel) run() fleetResult {
	const driftTime, driftDeviation = 2 * time.Second, 0.2
	random, quorum := rand.New(rand.NewPCG(1, 1)), len(m.slowdowns)/2+1
	voters, counts := make([]fleetVoter, len(m.slowdowns)), make([]int, len(m.slowdowns))
	result := fleetResult{minFreshCount: len(voters)}
	var window Window
	window.AddProposal(toTime(0), 1, 0, false)
	window.AddCommitted(1, 0)
	// The first block stands for the state at the start. quorumCounts has the number of blocks that the quorum has signed, for each tick.
	blocks, certifiedCount, quorumCounts := []fleetBlock{{}}, 1, slices.Repeat([]int{1}, int(fleetDelay/fleetTick))
	for index := range voters {
		voters[index] = fleetVoter{startedCount: 1, executedCount: 1, committedCount: 1, readWeight: 1}
	}
	meanWeight := 1.0
	for now := fleetTick; now < fleetEnd; now += fleetTick {
		histogram, totalWeight, freshCount := Histogram{}, 0.0, 0
		for index := range voters {
			v, decay := &voters[index], float64(fleetTick)/float64(driftTime)
			v.drift += driftDeviation*math.Sqrt(2*decay)*random.NormFloat64() - decay*v.drift
			speed := max(1-fleetReadShare*v.readWeight/meanWeight, 0.3) / (1 - fleetReadShare) / m.slowdowns[index] / math.Exp(v.drift)
			v.advance(now, blocks, speed*float64(fleetTick))
			executed := blocks[v.committedCount-1].proposal
			lag := blocks[certifiedCount-1].proposal - executed
			v.readWeight = math.Exp2(-float64(max(lag-m.sheddingLag, 0)) / float64(100*ms))
			if counts[index], totalWeight = v.committedCount, totalWeight+v.readWeight; now-executed <= 3*time.Second {
				freshCount++
			}
			if now >= fleetWarmUp {
				result.maxRootAge = max(result.maxRootAge, now-executed)
			}
			if m.hidesLag {
				lag = 0
			}
			if now%testInterval == 0 {
				histogram[v.timer.GetReport(toTime(now), lag)]++
			}
		}
		if meanWeight = totalWeight / float64(len(voters)); len(histogram) > 0 {
			window.SetPace(histogram.GetPace(quorum), testInterval)
		}
		slices.Sort(counts)
		var certifiedWork work.Units
		for ; certifiedCount < quorumCounts[0]; certifiedCount++ {
			window.AddCertificate(toTime(now), blocks[certifiedCount].proposal.Microseconds())
			certifiedWork += blocks[certifiedCount].allowance
		}
		quorumCounts = append(quorumCounts[1:], counts[len(counts)-quorum])
		if allowance := window.GetBlockLimit(toTime(now)); allowance > 0 {
			window.AddProposal(toTime(now), now.Microseconds(), allowance, false)
			blocks = append(blocks, fleetBlock{now, allowance})
		}
		if now >= fleetWarmUp {
			result.share += float64(fleetCost.getTime(certifiedWork)) / float64(fleetEnd-fleetWarmUp)
			if result.minFreshCount = min(result.minFreshCount, freshCount); window.GetPace().MinCost > 0 {
				result.pacedShare += float64(fleetTick) / float64(fleetEnd-fleetWarmUp)
			}
		}
	}
	return result
}

// listFleetSlowdowns returns those of 60 voters within a fifth of each other, but for slowCount that take 1.3 to 3 times as long.
func listFleetSlowdowns(slowCount int) []float64 {
	slowdowns := make([]float64, 60)
	for index := range slowdowns {
		if slowdowns[index] = 0.9 + 0.2*float64(index)/float64(len(slowdowns)); index < slowCount {
			slowdowns[index] = 1.3 * math.Pow(3/1.3, float64(index*index)/float64(slowCount*slowCount))
		}
	}
	return slowdowns
}

func TestPaceCostsAFleetLittleWriteCapacity(t *testing.T) {
	for _, slowCount := range []int{0, 12, 25} {
		for _, sheddingLag := range []time.Duration{500 * ms, 900 * ms} {
			model := fleetModel{slowdowns: listFleetSlowdowns(slowCount), sheddingLag: sheddingLag}
			result := model.run()
			model.hidesLag = true
			unpaced := model.run()
			t.Logf("%d slow voters, shedding from %v: %+v; without the pace %+v", slowCount, sheddingLag, result, unpaced)
			if result.share < 0.97*unpaced.share || result.minFreshCount < 45 {
				t.Error("expected 97% of the share without the pace, and 45 fresh voters")
			}
		}
	}
}

// Without reads to shed, only the pace keeps a quorum that outlasts the failure of some voters.
func TestPaceKeepsSpareVotersFresh(t *testing.T) {
	model := fleetModel{slowdowns: listFleetSlowdowns(25), sheddingLag: time.Hour}
	result := model.run()
	model.hidesLag = true
	unpaced := model.run()
	if t.Logf("%+v; without the pace %+v", result, unpaced); result.minFreshCount < 38 || unpaced.minFreshCount >= 38 {
		t.Error("expected 38 fresh voters only with the pace")
	}
}
