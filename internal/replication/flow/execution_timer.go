package flow

import (
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// blockWork is the fixed cost of a block with writes or a step, in addition to their allowances.
	blockWork work.Units = 256
	// maxAllowanceFactor bounds the allowance that counts for the work that a block really had. Otherwise writes that
	// leave their allowances unused would make a voter seem fast, and the next ones could use theirs in full.
	maxAllowanceFactor = 3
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
// Invariant: the Cost is at least that of the running block so far, so a slow block is reported before it ends.
//
// The zero ExecutionTimer is ready for concurrent use.
type ExecutionTimer struct {
	mutex sync.Mutex
	// allowances has an element for each unfinished block, oldest first. start is when the time of the oldest began.
	allowances []work.Units
	start      time.Time
	// totalTime and totalWork are sums over the finished blocks, weighted by historyWeight.
	totalTime, totalWork float64
	lastCost             Cost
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
	countedWork := float64(blockWork + min(t.allowances[0], maxAllowanceFactor*usedWork))
	t.totalTime = t.totalTime*historyWeight + blockTime
	t.totalWork = t.totalWork*historyWeight + countedWork
	t.lastCost = Cost(blockTime / countedWork)
	t.allowances = t.allowances[1:]
	t.start = now
}

// GetCost returns the higher of the recent average and the cost of the newest block, so it rises at once and falls gradually.
func (t *ExecutionTimer) GetCost(now time.Time) Cost {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cost := initialCost
	if t.totalWork > 0 {
		cost = max(t.lastCost, Cost(t.totalTime/t.totalWork))
	}
	if len(t.allowances) > 0 {
		cost = max(cost, Cost(now.Sub(t.start))/Cost(blockWork+t.allowances[0]))
	}
	return cost
}
