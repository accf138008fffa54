package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	modelWriteBytes = 180
	// modelMaxWait is the wait after which the leader's pool refuses a write.
	modelMaxWait = 1500 * time.Millisecond
)

// pacerModel is a leader with a pool, and a quorum that checks the signatures of one block while it
// executes another. Its functions receive the simulated time.
type pacerModel struct {
	interval time.Duration
	// The result covers the blocks from start to end.
	start, end time.Duration
	// getLoad returns the writes per second that arrive, and getCapacity those that execute.
	getLoad, getCapacity func(time.Duration) float64
	// getPause, unless nil, returns how long execution pauses before a block.
	getPause func(time.Duration) time.Duration
	// getDelay, unless nil, returns the time that links and disks add to a block's certificate.
	// Its commit takes commitShare of that.
	getDelay    func(time.Duration) time.Duration
	commitShare float64
}

type pacerResult struct {
	// rate is in writes per second.
	rate float64
	// maxLatency is from a proposal to its certificate, and maxWait from a write's arrival to its proposal.
	maxLatency, maxWait time.Duration
	refusedCount        int
}

// modelPool is first in, first out. Like the real pool, it counts a stall as at most MaxBlockInterval.
type modelPool struct {
	batches             []modelBatch
	clock, lastProgress time.Duration
}

type modelBatch struct {
	arrival, arrivalClock time.Duration
	writeCount            int
}

func (p *modelPool) readClock(now time.Duration) time.Duration {
	return p.clock + min(now-p.lastProgress, MaxBlockInterval)
}

func (p *modelPool) advanceClock(now time.Duration) { p.clock, p.lastProgress = p.readClock(now), now }

func (p *modelPool) takeWrites(now time.Duration, maxCount int) (takenCount, refusedCount int, maxWait time.Duration) {
	for len(p.batches) > 0 && takenCount < maxCount {
		oldest := &p.batches[0]
		count := oldest.writeCount
		if p.readClock(now)-oldest.arrivalClock > modelMaxWait || now-oldest.arrival > 2*modelMaxWait {
			refusedCount += count
		} else {
			count = min(count, maxCount-takenCount)
			takenCount, maxWait = takenCount+count, max(maxWait, now-oldest.arrival)
		}
		if oldest.writeCount -= count; oldest.writeCount == 0 {
			p.batches = p.batches[1:]
		}
	}
	if takenCount > 0 {
		p.advanceClock(now)
	}
	return takenCount, refusedCount, maxWait
}

// run calls a pacer as Core.tickLeader does.
func (m pacerModel) run(random *rand.Rand) (result pacerResult) {
	type event struct{ proposed, time time.Duration }
	var commits, certificates []event
	var pool modelPool
	var nextBlock, lastBlock, committed, checked, executed, certified time.Duration
	interval, isBacklogged := cmp.Or(m.interval, 100*time.Millisecond), false
	p := newPacer(0, int(m.getLoad(0)*interval.Seconds())*modelWriteBytes)
	for now := TickInterval; now < m.end; now += TickInterval {
		for ; len(commits) > 0 && commits[0].time <= now; commits = commits[1:] {
			p.addCommit(commits[0].time, commits[0].proposed.Microseconds())
		}
		for ; len(certificates) > 0 && certificates[0].time <= now; certificates = certificates[1:] {
			pool.advanceClock(certificates[0].time)
			p.addCertificate(certificates[0].time, interval, certificates[0].proposed.Microseconds())
		}
		if count := int(2*random.Float64()*m.getLoad(now)*TickInterval.Seconds() + random.Float64()); count > 0 {
			pool.batches = append(pool.batches, modelBatch{now, pool.readClock(now), count})
		}
		if now < nextBlock && (!isBacklogged || !p.isIdle()) {
			continue
		}
		maxCount := (max(p.getTargetBytes(now, interval), 0) + modelWriteBytes - 1) / modelWriteBytes
		writeCount, refusedCount, wait := pool.takeWrites(now, maxCount)
		nextBlock, isBacklogged = now+interval, writeCount == maxCount
		if writeCount == 0 && now+interval/2 < lastBlock+idleInterval {
			continue
		}
		lastBlock = now
		p.addProposal(Time{Monotonic: now, Wall: now.Microseconds()}, writeCount*modelWriteBytes)

		delay := 4 * time.Millisecond
		if m.getDelay != nil {
			delay = m.getDelay(now)
		}
		checked = max(checked, now+3*time.Millisecond) + time.Duration(writeCount)*12*time.Microsecond
		if executed = max(executed, checked); m.getPause != nil {
			executed += m.getPause(executed)
		}
		executed += time.Duration(float64(writeCount) / m.getCapacity(executed) * float64(time.Second))
		committed, certified = max(committed, now+2*time.Millisecond+time.Duration(m.commitShare*float64(delay))), max(certified, executed+delay)
		commits, certificates = append(commits, event{now, committed}), append(certificates, event{now, certified})
		if now >= m.start {
			result.rate, result.refusedCount = result.rate+float64(writeCount)/(m.end-m.start).Seconds(), result.refusedCount+refusedCount
			result.maxLatency, result.maxWait = max(result.maxLatency, certified-now), max(result.maxWait, wait)
		}
	}
	return result
}

// runSeeds returns the worst value of each field over seedCount runs.
func runSeeds(seedCount uint64, newModel func(*rand.Rand) pacerModel) (worst pacerResult) {
	var rates []float64
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(seed, 1))
		result := newModel(random).run(random)
		rates = append(rates, result.rate)
		worst = pacerResult{slices.Min(rates), max(worst.maxLatency, result.maxLatency), max(worst.maxWait, result.maxWait), max(worst.refusedCount, result.refusedCount)}
	}
	return worst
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

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
