// Package flow decides which writes an overloaded cluster executes, and when. It does no I/O and reads
// no clock. It has one of each part:
//
//   - The leader's Queue is the only place where a write waits for execution. A backlog waits for the link to the leader in a Forwarder.
//   - Each voter's ExecutionTimer measures its Cost, and Collectors carry the Reports to the leader.
//   - The leader's Window limits the estimated execution time of the blocks that are not yet certified.
//   - A refusal by either ends the wait of a write. Each replica's Gate repeats the
//     recent refusals to new requests, before their signatures cost any CPU time.
//
// journal/execution-credit.md has the alternatives and their results.
package flow

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

const (
	// windowTime plus one block interval is the estimated execution time that may be uncertified. The quorum stays busy
	// while links and disks add up to about 500 ms, and can become 3 times slower within the promised 3 s.
	windowTime = 700 * time.Millisecond
	// windowBlockCount blocks fill the window: one in each stage of execution, and one on its way. Larger blocks are cheaper for each write.
	windowBlockCount = 4
	// In a bare quorum, as few as minWindowBlockCount do. Its Cost is the highest of many samples, which is mostly one voter's wait for a core. Blocks
	// that shrank with it would raise the Cost of the next such wait, so they follow Pace.MedianCost, and the window only holds fewer.
	minWindowBlockCount = 2
	// minBlockWork is the least limit of a block. A fixed cost looks like a high Cost, and smaller blocks would only raise that further.
	minBlockWork work.Units = 1 << 12
	// maxStepPause keeps an outage during a step from stopping the jobs for as long again.
	maxStepPause = 10 * time.Second
)

// Window is the rule by which a leader proposes work: the allowances of the uncertified blocks, at the Cost that the
// quorum reports, take at most windowTime and one block interval.
//
// A committed block cannot be withdrawn, so the leader must know its time beforehand. The allowances bound the work, and
// the reports give the speed. Neither depends on how long a certificate takes, so slow links, stalls and elections need no rule.
// The newest Cost applies to all uncertified blocks, so a quorum that slows down closes the window with its next report.
// A slowStart bounds what the quorum takes before that report.
//
// A step of jobs is work like any other. It follows the certificate of the last step after a pause as long as that took, so
// jobs leave half of the time to writes and reads. Steps do not overlap, so one may take the room of several blocks.
//
// Invariants:
//   - A new leader proposes no work until it knows the uncertified blocks of earlier terms, from its execution or from a certificate.
//   - With no uncertified work and no lagging voter, the limit of a block is positive.
//
// Every replica keeps one, since any may lead next. The zero Window is ready for concurrent use.
type Window struct {
	mutex sync.Mutex
	pace  Pace
	// interval is the block interval.
	interval time.Duration
	// blocks have work and no certificate.
	blocks []uncertifiedBlock
	// lastRead is the timestamp of the newest block that execution has taken from the log, and lastCertified that of the newest certificate.
	lastRead, lastCertified int64
	// termStart is the timestamp of the first block that this replica has proposed in its term, or 0.
	termStart int64
	slowStart slowStart
	// lastLatency is the time from a proposal with work to the last certificate that has covered one.
	lastLatency time.Duration
	// pacedUntil is when a voter at Pace.MinCost would finish the proposed blocks.
	pacedUntil time.Time
	// stepTimestamp identifies the uncertified block with a step, or is 0. stepProposal is when that was proposed.
	stepTimestamp          int64
	stepProposal, nextStep time.Time
}

type uncertifiedBlock struct {
	timestamp int64
	work      work.Units
	// proposal is zero for a block of an earlier term.
	proposal time.Time
}

// SetPace replaces the result of the reports.
func (w *Window) SetPace(pace Pace, blockInterval time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pace, w.interval = pace, blockInterval
}

// GetPace returns the pace of the last call of SetPace.
func (w *Window) GetPace() Pace {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pace
}

// GetBlockInterval returns the blockInterval of the last call of SetPace.
func (w *Window) GetBlockInterval() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.interval
}

// EndTerm forgets this replica's proposals that its execution has not reached, because they may never commit.
func (w *Window) EndTerm() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.blocks = slices.DeleteFunc(w.blocks, func(block uncertifiedBlock) bool { return block.timestamp > w.lastRead })
	w.termStart, w.stepTimestamp = 0, 0
}

// GetBlockLimit returns the allowance of the next block, which may exceed it by one write, or 0 while no block has room.
func (w *Window) GetBlockLimit(now time.Time) work.Units {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	blockLimit, _ := w.getRoomLocked(now)
	return blockLimit
}

// GetSpareWork returns the room that remains after a block of GetBlockLimit, which a step in that block may take. It can be negative.
//
// A step is sized by the Cost of the last, so steps keep shrinking if the part of their time that does not depend on their size
// exceeds their share of the window. The share of one block is only 200 ms, which a few serial reads from a slow disk can take.
func (w *Window) GetSpareWork(now time.Time) work.Units {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, spareWork := w.getRoomLocked(now)
	return spareWork
}

// GetForecast returns the Forecast for the next block. That is zero without uncertified work, so a stale latency cannot stop the writes.
func (w *Window) GetForecast() Forecast {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.blocks) == 0 {
		return Forecast{}
	}
	return Forecast{w.pace.QuorumCost, w.getUncertifiedWork(), min(w.lastLatency, windowTime+w.interval)}
}

// getRoomLocked returns the results of GetBlockLimit and GetSpareWork. Both are 0 while no block has room.
func (w *Window) getRoomLocked(now time.Time) (blockLimit, spareWork work.Units) {
	knowsEarlierTerms := w.termStart != 0 && max(w.lastRead, w.lastCertified) >= w.termStart
	if !knowsEarlierTerms || now.Before(w.pacedUntil.Add(-w.interval)) {
		return 0, 0
	}
	cost := cmp.Or(w.pace.QuorumCost, initialCost)
	windowWork, uncertifiedWork := cost.getWork(windowTime+w.interval), w.getUncertifiedWork()
	freeWork := windowWork - uncertifiedWork
	medianWork := cmp.Or(w.pace.MedianCost, cost).getWork(windowTime + w.interval)
	blockLimit = max(min(medianWork/windowBlockCount, windowWork/minWindowBlockCount), minBlockWork)
	minRoom := blockLimit * 5 / 8 // Waiting for this much room keeps the blocks large.
	if len(w.blocks) > 0 {
		if freeWork < minRoom {
			return 0, 0
		}
		blockLimit = min(blockLimit, freeWork)
	}
	// Once a block has waited for windowTime, the reports have closed the window if execution is the cause.
	if len(w.blocks) == 0 || now.Sub(w.blocks[0].proposal) < windowTime {
		limit := w.slowStart.getLimit(now, w.interval)
		if limit-uncertifiedWork < min(minRoom, limit/windowBlockCount) {
			return 0, 0
		}
		blockLimit = min(blockLimit, limit-uncertifiedWork)
	}
	return blockLimit, freeWork - blockLimit
}

func (w *Window) getUncertifiedWork() (total work.Units) {
	for _, block := range w.blocks {
		total += block.work
	}
	return total
}

// GetCertificateWait returns how long the oldest uncertified work has waited, or 0. That of an earlier term has waited longest.
func (w *Window) GetCertificateWait(now time.Time) (wait time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, block := range w.blocks {
		wait = max(wait, now.Sub(block.proposal))
	}
	return wait
}

// IsStepDue reports whether the next block that has room may run a step of jobs.
func (w *Window) IsStepDue(now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stepTimestamp == 0 && !now.Before(w.nextStep)
}

// AddProposal records each block that this replica proposes. allowance is that of its writes and its step.
func (w *Window) AddProposal(now time.Time, timestamp int64, allowance work.Units, hasStep bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.termStart == 0 {
		w.termStart = timestamp
	}
	if allowance == 0 {
		return
	}
	w.blocks = append(w.blocks, uncertifiedBlock{timestamp, blockWork + allowance, now})
	// The cap keeps one write with a huge allowance from stopping the cluster for a minority.
	pacedTime := min(w.pace.MinCost.getTime(blockWork+allowance), windowTime)
	w.pacedUntil = slices.MaxFunc([]time.Time{w.pacedUntil, now}, time.Time.Compare).Add(pacedTime)
	if hasStep {
		w.stepTimestamp, w.stepProposal = timestamp, now
	}
}

// AddCommitted records each block that this replica's execution takes from the log.
func (w *Window) AddCommitted(timestamp int64, allowance work.Units) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isOwnProposal := w.termStart != 0 && timestamp >= w.termStart
	if allowance > 0 && timestamp > max(w.lastRead, w.lastCertified) && !isOwnProposal {
		w.blocks = append(w.blocks, uncertifiedBlock{timestamp: timestamp, work: blockWork + allowance})
	}
	w.lastRead = max(w.lastRead, timestamp)
}

// AddCertificate releases the blocks up to timestamp, whether or not this replica has executed them.
func (w *Window) AddCertificate(now time.Time, timestamp int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastCertified = max(w.lastCertified, timestamp)
	if len(w.blocks) > 0 && w.blocks[0].timestamp <= timestamp {
		w.lastLatency = now.Sub(w.blocks[0].proposal)
		w.slowStart.addCertificate(now, w.interval, w.lastLatency, w.getUncertifiedWork())
	}
	w.blocks = slices.DeleteFunc(w.blocks, func(block uncertifiedBlock) bool { return block.timestamp <= timestamp })
	if w.stepTimestamp != 0 && w.stepTimestamp <= timestamp {
		w.stepTimestamp, w.nextStep = 0, now.Add(min(now.Sub(w.stepProposal), maxStepPause))
	}
}
