package flow

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// modelWriteAllowance is that of a write of the social workload.
	modelWriteAllowance = 150
	// These are the values of package consensus. largeClusterInterval is the block interval of 150 voters.
	largeClusterInterval        = 160 * time.Millisecond
	maxCertificateWaitIntervals = 3
	tickInterval                = 20 * time.Millisecond
	idleInterval                = 250 * time.Millisecond
	// modelMaxWait is the wait after which the model's queue refuses a write, apart from the time of one interruption.
	modelMaxWait = 1500 * time.Millisecond
)

// clusterModel is a leader with a queue, and a quorum that checks the signatures of one block while it
// executes another. Its functions receive the simulated time.
type clusterModel struct {
	interval time.Duration
	// The result covers the blocks from start to end.
	start, end time.Duration
	// getLoad returns the writes per second that arrive, and getCapacity those that execute.
	getLoad, getCapacity func(time.Duration) float64
	// getPause, unless nil, returns how long execution pauses before a block.
	getPause func(time.Duration) time.Duration
	// getDelay, unless nil, returns the time that links and disks add to a block's certificate.
	getDelay func(time.Duration) time.Duration
	// blockCost is the execution time that each block with writes takes, whatever its size.
	blockCost time.Duration
	// emptyBlockCost is that of each block without writes.
	emptyBlockCost time.Duration
	// cleanupShare is the greatest time for which execution pauses after it has finished a block, relative to the block's.
	cleanupShare float64
	// extraStageCount stages precede execution. Each takes 15 ms and half to one and a half times as long as execution.
	extraStageCount int
	// hasExpensiveWrites means that the capacity changes with the work of the writes, which their allowances show.
	// Otherwise it changes with the speed of the voters, also for the blocks that have been proposed.
	hasExpensiveWrites bool
	// isLoadSmooth means that each tick has the same number of arrivals.
	isLoadSmooth  bool
	interruptions interruptions
}

type modelResult struct {
	// rate is in writes per second.
	rate float64
	// maxLatency is from a proposal to its certificate, maxWait from a write's arrival to its proposal,
	// and p99 from its arrival to its certificate.
	maxLatency, maxWait, p99 time.Duration
	refusedCount             int
}

// modelBatch counts writes that arrived together. A Queue would take too long for so many.
type modelBatch struct {
	arrival    time.Duration
	writeCount int
}

// modelVoter feeds an ExecutionTimer with the blocks of the model, and carries its reports to the leader.
type modelVoter struct {
	timer           ExecutionTimer
	starts, ends    []modelEvent
	reports         []modelReport
	nextReport      time.Duration
	lastReportDelay time.Duration
}

// modelEvent happens to the block that was proposed at proposed.
type modelEvent struct {
	proposed, time time.Duration
	allowance      work.Units
}

type modelReport struct {
	arrival time.Duration
	report  Report
}

func toTime(elapsed time.Duration) time.Time { return time.Unix(0, 0).Add(elapsed) }

// execute passes the events up to now to the timer, and the started blocks to window.
func (v *modelVoter) execute(now time.Duration, window *Window) {
	for {
		switch {
		case len(v.ends) > 0 && v.ends[0].time <= now && (len(v.starts) == 0 || v.ends[0].time < v.starts[0].time):
			v.timer.FinishBlock(toTime(v.ends[0].time), v.ends[0].allowance)
			v.ends = v.ends[1:]
		case len(v.starts) > 0 && v.starts[0].time <= now:
			if v.starts[0].allowance > 0 {
				v.timer.StartBlock(toTime(v.starts[0].time), v.starts[0].allowance)
			}
			window.AddCommitted(v.starts[0].proposed.Microseconds(), v.starts[0].allowance)
			v.starts = v.starts[1:]
		default:
			return
		}
	}
}

// exchangeReports sends a report if one is due, and delivers those that have arrived. A report takes half the delay of
// a certificate, and one more interval for each relay of a large cluster.
func (m clusterModel) exchangeReports(now, interval time.Duration, voter *modelVoter, window *Window) {
	if reportInterval := GetReportInterval(interval); now >= voter.nextReport {
		relayCount := min(int((interval-80*ms)/(40*ms)), 3)
		arrival := m.interruptions.getResumeTime(now + voter.lastReportDelay + time.Duration(relayCount)*reportInterval)
		voter.reports = append(voter.reports, modelReport{arrival, voter.timer.GetReport(toTime(now), 0)})
		voter.nextReport = now + reportInterval
	}
	for ; len(voter.reports) > 0 && voter.reports[0].arrival <= now; voter.reports = voter.reports[1:] {
		window.SetPace(Pace{QuorumCost: voter.reports[0].report.getWindowCost()}, interval)
	}
}

// getWriteAllowance returns the allowance of a write that is proposed at now.
func (m clusterModel) getWriteAllowance(now time.Duration) work.Units {
	if m.hasExpensiveWrites {
		return work.Units(modelWriteAllowance * modelCapacity / m.getCapacity(now))
	}
	return modelWriteAllowance
}

// run calls a Window as the leader does.
func (m clusterModel) run(random *rand.Rand) (result modelResult) {
	var certificates []modelEvent
	var queue, taken []modelBatch
	stageEnds := make([]time.Duration, m.extraStageCount)
	var latencyCounts [500]int // by tick
	var nextBlock, lastBlock, checked, executed, certified time.Duration
	interval, isBacklogged, totalCount := cmp.Or(m.interval, 100*time.Millisecond), false, 0
	window, voter := &Window{}, &modelVoter{}
	if m.getLoad(0) > 0 {
		// The load has begun before the model, so the voters have measured a block.
		allowance := m.getWriteAllowance(0) * work.Units(m.getLoad(0)*interval.Seconds())
		voter.timer.StartBlock(toTime(-time.Duration(m.getLoad(0)/m.getCapacity(0)*float64(interval))), allowance)
		voter.timer.FinishBlock(toTime(0), allowance)
		window.SetPace(Pace{QuorumCost: voter.timer.getCost(toTime(0))}, interval)
	}
	for now := tickInterval; now < m.end; now += tickInterval {
		isInterrupted := m.interruptions.getResumeTime(now) > now
		if m.interruptions.kind == election && !isInterrupted && m.interruptions.getResumeTime(now-tickInterval) > now-tickInterval {
			window.EndTerm()
			nextBlock, lastBlock = now, now-idleInterval
		}
		voter.execute(now, window)
		m.exchangeReports(now, interval, voter, window)
		for ; len(certificates) > 0 && certificates[0].time <= now; certificates = certificates[1:] {
			window.AddCertificate(toTime(certificates[0].time), certificates[0].proposed.Microseconds())
		}
		variation := 2 * random.Float64()
		if m.isLoadSmooth {
			variation = 1
		}
		if count := int(variation*m.getLoad(now)*tickInterval.Seconds() + random.Float64()); count > 0 {
			queue = append(queue, modelBatch{now, count})
		}
		limit, writeAllowance := window.GetBlockLimit(toTime(now)), m.getWriteAllowance(now)
		if interval >= largeClusterInterval && window.GetCertificateWait(toTime(now)) > maxCertificateWaitIntervals*interval {
			limit = 0
		}
		if isInterrupted && m.interruptions.kind == election || now < nextBlock && (!isBacklogged || limit == 0) {
			continue
		}
		maxCount := int((limit + writeAllowance - 1) / writeAllowance)
		writeCount, refusedCount := 0, 0
		// Forwarded writes do not reach the leader while its links stall.
		lastArrival := now
		if isInterrupted && m.interruptions.kind == linkStall {
			lastArrival = m.interruptions.getResumeTime(now) - m.interruptions.duration
		}
		for taken = taken[:0]; len(queue) > 0 && queue[0].arrival <= lastArrival && writeCount < maxCount; {
			oldest := &queue[0]
			count := oldest.writeCount
			if now-oldest.arrival > modelMaxWait+m.interruptions.duration {
				refusedCount += count
			} else {
				count = min(count, maxCount-writeCount)
				writeCount, taken = writeCount+count, append(taken, modelBatch{oldest.arrival, count})
			}
			if oldest.writeCount -= count; oldest.writeCount == 0 {
				queue = queue[1:]
			}
		}
		nextBlock, isBacklogged = now+interval, writeCount == maxCount
		if writeCount == 0 && now+interval/2 < lastBlock+idleInterval {
			continue
		}
		lastBlock = now
		allowance := work.Units(writeCount) * writeAllowance
		window.AddProposal(toTime(now), now.Microseconds(), allowance, false)

		delay := 4 * time.Millisecond
		if m.getDelay != nil {
			delay = m.getDelay(now)
		}
		committed := m.interruptions.getRoundTripEnd(now + 3*time.Millisecond)
		voter.starts, voter.lastReportDelay = append(voter.starts, modelEvent{now, committed, allowance}), delay/2
		checked = max(checked, committed) + time.Duration(writeCount)*12*time.Microsecond
		prepared := checked
		for stage := range stageEnds {
			duration := time.Duration((0.5 + random.Float64()) * float64(writeCount) / m.getCapacity(now) * float64(time.Second))
			prepared = max(prepared, stageEnds[stage]) + duration + 15*ms*time.Duration(min(writeCount, 1))
			stageEnds[stage] = prepared
		}
		if executed = max(executed, prepared); m.getPause != nil {
			executed += m.getPause(executed)
		}
		capacityTime := executed
		if m.hasExpensiveWrites {
			capacityTime = now
		}
		executionTime := time.Duration(float64(writeCount)/m.getCapacity(capacityTime)*float64(time.Second)) + m.blockCost*time.Duration(min(writeCount, 1))
		if writeCount == 0 {
			executionTime = m.emptyBlockCost
		}
		executed = m.interruptions.getExecutionEnd(executed, executionTime)
		if allowance > 0 {
			voter.ends = append(voter.ends, modelEvent{now, executed, allowance})
		}
		signed := m.interruptions.getRoundTripEnd(executed + delay)
		if signed > executed+delay {
			signed += drawDuration(random, 0, 60*ms)
		}
		certified = max(certified, m.interruptions.getResumeTime(signed))
		if m.cleanupShare > 0 {
			executed += time.Duration(random.Float64() * m.cleanupShare * float64(executionTime))
		}
		certificates = append(certificates, modelEvent{now, certified, allowance})
		if now < m.start {
			continue
		}
		totalCount, result.refusedCount = totalCount+writeCount, result.refusedCount+refusedCount
		result.maxLatency = max(result.maxLatency, certified-now-m.interruptions.getPausedTime(now, certified))
		for _, batch := range taken {
			result.maxWait = max(result.maxWait, now-batch.arrival)
			latencyCounts[min(int((certified-batch.arrival)/tickInterval), len(latencyCounts)-1)] += batch.writeCount
		}
	}
	result.rate = float64(totalCount) / (m.end - m.start).Seconds()
	for tick, count := 0, 0; count < totalCount*99/100; tick++ {
		count, result.p99 = count+latencyCounts[tick], time.Duration(tick+1)*tickInterval
	}
	return result
}

func newConstant[T any](value T) func(time.Duration) T {
	return func(time.Duration) T { return value }
}

// newPulse returns a function that is inside from start until end, and otherwise outside.
func newPulse[T any](start, end time.Duration, inside, outside T) func(time.Duration) T {
	return func(now time.Duration) T {
		if start <= now && now < end {
			return inside
		}
		return outside
	}
}

// newPauses returns pauses of minPause to maxPause, which start every 3 to 5 seconds.
func newPauses(random *rand.Rand, minPause, maxPause time.Duration) func(time.Duration) time.Duration {
	nextPause := changeTime
	return func(now time.Duration) time.Duration {
		if now < nextPause {
			return 0
		}
		nextPause = now + drawDuration(random, 3*time.Second, 5*time.Second)
		return drawDuration(random, minPause, maxPause)
	}
}

// newVaryingCapacity returns a capacity that is drawn from low to high every 100 to 700 ms.
func newVaryingCapacity(random *rand.Rand, low, high float64) func(time.Duration) float64 {
	var capacity float64
	var nextChange time.Duration
	return func(now time.Duration) float64 {
		if now >= nextChange {
			capacity, nextChange = low+random.Float64()*(high-low), now+drawDuration(random, 100*ms, 700*ms)
		}
		return capacity
	}
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
