package flow

import (
	"cmp"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// blockWork is the fixed cost of a block with writes or a step, in addition to their allowances.
	blockWork work.Units = 256
	// maxAllowanceFactor bounds the allowance that the cost floor counts for the work that a block really had.
	maxAllowanceFactor = 2
	// floorDoublingTime is the shortest time in which the cost floor doubles.
	floorDoublingTime = 10 * time.Second
	// historyWeight is the weight of a block in the average, relative to that of the next one.
	historyWeight = 0.75
	// initialCost holds until a block has been measured. It is that of a cold cache, 10 times the calibration of work.Units.
	initialCost Cost = 10_000
)

// Cost is the execution time of a unit of allowance, in nanoseconds.
type Cost float64

// GetRate returns the units per second, or 0 if c is 0.
func (c Cost) GetRate() float64 {
	if c == 0 {
		return 0
	}
	return float64(time.Second) / float64(c)
}

func (c Cost) getTime(amount work.Units) time.Duration {
	return time.Duration(float64(c) * float64(amount))
}

func (c Cost) getWork(duration time.Duration) work.Units {
	return work.Units(float64(duration) / float64(c))
}

// ExecutionTimer measures the Cost of one replica.
//
// A block's time runs from its start, or from the end of the previous block if that is later, until its own end. So
// it needs no knowledge of the stages. While blocks queue, it is the time of whatever limits the replica: the slowest
// stage, shared cores, the disk or a wait for memory. While they do not, it is the sum of the stages, which errs on the safe side.
//
// Writes that leave their allowances unused have a low Cost, and the next ones could use theirs in full. So the timer also
// has a cost floor: the time for the work that the blocks really had. That is the lowest recent average, because a small block
// mostly waits for a core or the disk. Counting that wait for each unused unit would shrink the blocks, which raises it further.
//
// Invariant: the Cost is at least that of the running block so far, so a slow block is reported before it ends.
//
// The zero ExecutionTimer is ready for concurrent use.
type ExecutionTimer struct {
	mutex sync.Mutex
	// allowances has an element for each unfinished block, oldest first. start is when the time of the oldest began.
	allowances []work.Units
	start      time.Time
	// totalTime, totalAllowance and totalWork are sums over the finished blocks, weighted by historyWeight.
	totalTime, totalAllowance, totalWork float64
	// lastCost and costFloor are those at lastEnd, the end of the last block.
	lastCost, costFloor Cost
	lastEnd             time.Time
}

// StartBlock records that the replica has taken a block with a positive allowance from its log. Other blocks are not timed.
func (t *ExecutionTimer) StartBlock(now time.Time, allowance work.Units) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.allowances) == 0 {
		t.start = now
	}
	t.allowances = append(t.allowances, allowance)
}

// FinishBlock records that the oldest unfinished block has been executed, with usedWork of its allowance.
func (t *ExecutionTimer) FinishBlock(now time.Time, usedWork work.Units) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	blockTime := float64(now.Sub(t.start))
	allowance := float64(blockWork + t.allowances[0])
	countedWork := min(allowance, float64(blockWork+maxAllowanceFactor*usedWork))
	t.totalTime = t.totalTime*historyWeight + blockTime
	t.totalAllowance = t.totalAllowance*historyWeight + allowance
	t.totalWork = t.totalWork*historyWeight + countedWork
	maxFloor := cmp.Or(t.costFloor, initialCost) * Cost(getGrowthFactor(now.Sub(t.lastEnd), floorDoublingTime))
	// No wait for a core explains the time above windowTime.
	maxFloor = max(maxFloor, Cost((blockTime-float64(windowTime))/countedWork))
	t.lastCost, t.costFloor, t.lastEnd = Cost(blockTime/allowance), min(Cost(t.totalTime/t.totalWork), maxFloor), now
	t.allowances = t.allowances[1:]
	t.start = now
}

// getCost returns the higher of the recent average and the cost of the newest block, so it rises at once and falls gradually.
func (t *ExecutionTimer) getCost(now time.Time) Cost {
	cost := max(t.lastCost, t.getAverageCost())
	if len(t.allowances) > 0 {
		cost = max(cost, Cost(now.Sub(t.start))/Cost(blockWork+t.allowances[0]))
	}
	return cost
}

func (t *ExecutionTimer) getAverageCost() Cost {
	if t.totalAllowance == 0 {
		return initialCost
	}
	return Cost(t.totalTime / t.totalAllowance)
}

// GetReport returns the report of a voter whose newest executed block is lag older than the newest certified one.
// A voter without a block to execute reports no lag: it waits for something that fewer writes would not speed up.
func (t *ExecutionTimer) GetReport(now time.Time, lag time.Duration) Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.allowances) == 0 {
		lag = 0
	}
	return newReport(t.getCost(now), lag).withCostFloor(t.costFloor).withAverageCost(max(t.getAverageCost(), t.costFloor))
}
