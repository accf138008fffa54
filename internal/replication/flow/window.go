// Package flow decides which writes an overloaded cluster executes, and when. It does no I/O and reads
// no clock. It has one of each part:
//
//   - The leader's Queue is the only place where a write waits for capacity.
//   - The leader's Window limits the writes that are proposed and not yet certified.
//   - A Refusal, which only the Queue issues, ends the wait of a write. Each replica's Gate repeats the
//     recent refusals to new requests, before their signatures cost any CPU time.
//
// journal/write-backpressure.md names the scenario that fails without each rule.
package flow

import (
	"math"
	"slices"
	"time"
)

const (
	// The horizon has room for queueIntervals block intervals of execution, of at least minInterval each.
	queueIntervals = 3.5
	minInterval    = 100 * time.Millisecond
	// maxHorizon leaves time for a read within the promised 3 seconds.
	maxHorizon = 2500 * time.Millisecond
	// maxPipelineDelay is the most delay that is assumed without a measurement. The stages of a loaded block,
	// from the log's sync to the commit of the state, overlap only within the horizon that results, 750 ms.
	maxPipelineDelay = 250 * time.Millisecond
	// minProbeDistance is how long after a payload an empty block must be proposed to measure the delay. It
	// exceeds the interval of the heartbeats with which a follower may learn of a commit.
	minProbeDistance = 150 * time.Millisecond
	// The bounds of the rate, in bytes per second.
	minRate, maxRate = 40 << 10, 64 << 20
	// doublingTime is the shortest time in which the rate doubles.
	doublingTime = 100 * time.Millisecond
	// saturationPeriod is how long the quorum counts as saturated after a payload has waited for execution. It
	// outlasts the longest stalls that count as recurring, and the time between them.
	saturationPeriod = 2 * maxHorizon
	// maxTrackedBlocks bounds the memory of a leader whose blocks get no certificate.
	maxTrackedBlocks = 1024
)

// Window limits the payload bytes that are proposed and not certified to rate × horizon.
//
// The rate is what a quorum has recently certified, so it is the lower of the load and the capacity,
// whether execution, the disks or the links limit that. It never anticipates spare capacity: a committed
// block cannot be withdrawn, so if execution becomes k times slower than the load, the last block in the
// window takes k horizons.
//
// The horizon is the delay of links and disks and their recurring stalls, which no smaller window would shorten, plus room for a queue.
// Stalls get no room while the quorum is saturated, because the queue would take it.
//
// Invariants:
//   - A block limit fits the window, and is 0 while a payload is older than 1.25 horizons.
//   - After two overdue payloads that show a lower capacity, the rate is that capacity, however high it was.
//   - With no uncertified payload, also of the previous term, the block limit is positive.
//   - Only an empty block that waited for no payload raises the delay above maxPipelineDelay, so a queue
//     cannot enlarge the window that admitted it beyond that.
//   - While the quorum is saturated, a stall counts neither as a delay nor as a higher rate.
//
// Times are monotonic. A Window belongs to one term, and is not safe for concurrent use.
type Window struct {
	// rate is in bytes per second.
	rate  float64
	delay time.Duration
	// overdueRate is the bytes per second at which the quorum executed the last certified payloads, or 0 unless they were overdue.
	overdueRate float64
	// blocks are uncertified, oldest first, and byteCount is the sum of their payloads.
	blocks    []proposedBlock
	byteCount int
	// inheritedBytes were uncertified at the end of the previous term. They occupy the window until a block of this term is certified.
	inheritedBytes int
	// queueStart is when the oldest uncertified payload became the oldest.
	queueStart time.Duration
	// last is the newest certified block, and lastPayload the newest of those with a payload.
	last, lastPayload certifiedBlock
	stalls            commitStalls
	hasCertificate    bool
	// saturationEnd is the end of the last saturationPeriod.
	saturationEnd time.Duration
}

type proposedBlock struct {
	timestamp    int64
	proposalTime time.Duration
	// queuedBytes is byteCount plus that of the blocks that were uncertified at its proposal, on which the
	// quorum could work from queueStart on.
	byteCount, queuedBytes int
	queueStart             time.Duration
	// commitTime is getUnstalledTime at its commit.
	commitTime time.Duration
	// firstProposal is the proposalTime of the oldest payload in queuedBytes.
	firstProposal time.Duration
}

type certifiedBlock struct{ proposalTime, certificateTime time.Duration }

// Estimate is the state of a Window that outlasts its term. A leader sends it to the followers, so an election
// neither enlarges nor shrinks the window.
type Estimate struct {
	BytesPerSecond, UncertifiedBytes uint64
	Delay                            time.Duration
	// SaturationTime is what remains of the saturationPeriod.
	SaturationTime time.Duration
	// Time is when this replica took or received the estimate.
	Time time.Duration
}

// NewWindow continues from the estimate of the previous leader, which may be zero or out of range.
func NewWindow(now, interval time.Duration, previous Estimate) Window {
	w := Window{delay: min(max(previous.Delay, 0), maxHorizon), last: certifiedBlock{now, now}, lastPayload: certifiedBlock{now, now}}
	w.rate = min(max(float64(previous.BytesPerSecond), w.getMinRate(interval)), maxRate)
	// The quorum executes during the election, although nobody collects its signatures.
	remainingBytes := float64(previous.UncertifiedBytes) - float64(previous.BytesPerSecond)*(now-previous.Time).Seconds()
	w.inheritedBytes = int(min(max(remainingBytes, 0), w.rate*maxHorizon.Seconds()))
	w.saturationEnd = now + min(max(previous.SaturationTime, 0), saturationPeriod)
	return w
}

// GetEstimate returns the input of the next leader's NewWindow.
func (w *Window) GetEstimate(now time.Duration) Estimate {
	estimate := Estimate{uint64(w.rate), uint64(w.byteCount + w.inheritedBytes), w.delay, max(w.saturationEnd-now, 0), now}
	if w.rate <= minRate && !w.hasCertificate {
		// Nothing shows that the quorum executes at this rate, so each election could add a window to its backlog.
		estimate.BytesPerSecond = 0
	}
	return estimate
}

func getQueueTime(interval time.Duration) time.Duration {
	return time.Duration(queueIntervals * float64(max(interval, minInterval)))
}

func (w *Window) getHorizon(interval time.Duration) time.Duration {
	return w.getHorizonForStall(interval, w.stalls.recurring)
}

// getHorizonForStall triples a long delay, because it varies and because the rate grows only by the surplus in each round trip.
func (w *Window) getHorizonForStall(interval, stall time.Duration) time.Duration {
	return min(max(max(w.delay, stall)+getQueueTime(interval), 3*w.delay), maxHorizon)
}

func (w *Window) isOverdue(latency, interval time.Duration) bool {
	return latency > w.getHorizon(interval)*5/4
}

// getOldestPayloadAge returns 0 if every payload of this term is certified.
func (w *Window) getOldestPayloadAge(now time.Duration) time.Duration {
	if oldest := slices.IndexFunc(w.blocks, func(block proposedBlock) bool { return block.byteCount > 0 }); oldest >= 0 {
		return now - w.blocks[oldest].proposalTime
	}
	return 0
}

// GetBlockLimit returns the payload bytes of the next block, which may exceed them by one write. Behind other
// payloads it is 0 or a fifth to a quarter of the window: smaller blocks would spend the capacity on their fixed
// costs, and larger ones would not overlap their stages. While it is 0, the leader must propose an empty block
// in each interval.
func (w *Window) GetBlockLimit(now, interval time.Duration) int {
	stall := w.stalls.recurring
	if now < w.saturationEnd {
		stall = 0
	}
	windowBytes := int(w.rate * w.getHorizonForStall(interval, stall).Seconds())
	switch freeBytes := windowBytes - w.byteCount - w.inheritedBytes; {
	case freeBytes == windowBytes:
		// This lets the rate double. A block of most of a long horizon would pass through the stages alone.
		return max(int(w.rate*getQueueTime(interval).Seconds())*2/3, windowBytes/4)
	case freeBytes < windowBytes/5 || w.isOverdue(w.getOldestPayloadAge(now), interval):
		return 0
	default:
		return min(freeBytes, windowBytes/4)
	}
}

// AddProposal records a block with byteCount bytes of writes. Timestamps must increase.
func (w *Window) AddProposal(now time.Duration, timestamp int64, byteCount int) {
	w.stalls.addProposal(now, timestamp)
	if w.byteCount == 0 {
		w.queueStart = now
	}
	if byteCount > 0 || len(w.blocks) < maxTrackedBlocks {
		firstProposal := now - w.getOldestPayloadAge(now)
		w.byteCount += byteCount
		w.blocks = append(w.blocks, proposedBlock{timestamp, now, byteCount, w.byteCount, w.queueStart, 0, firstProposal})
	}
}

// AddCommit reports that the blocks up to timestamp are committed.
func (w *Window) AddCommit(now, interval time.Duration, timestamp int64) {
	previous := w.stalls.committedTimestamp
	w.stalls.addCommit(now, getQueueTime(interval), timestamp)
	for index, block := range w.blocks {
		if previous < block.timestamp && block.timestamp <= timestamp {
			w.blocks[index].commitTime = w.getUnstalledTime(now, interval)
		}
	}
}

// getUnstalledTime reads a clock that stops during each stall.
func (w *Window) getUnstalledTime(now, interval time.Duration) time.Duration {
	return now - w.stalls.getStalledTime(now, getQueueTime(interval))
}

// isDistorted reports whether a stall has affected a sample from start until now, and a larger window would only lengthen the queue.
func (w *Window) isDistorted(start, now, interval time.Duration) bool {
	return now < w.saturationEnd && w.stalls.hasStalledSince(start, now, getQueueTime(interval))
}

// AddCertificate releases the blocks up to timestamp, and takes a sample of the delay and of the rate.
func (w *Window) AddCertificate(now, interval time.Duration, timestamp int64) {
	if len(w.blocks) == 0 || w.blocks[0].timestamp > timestamp {
		return
	}
	w.AddCommit(now, interval, timestamp)
	w.inheritedBytes, w.hasCertificate = 0, true
	var newest proposedBlock
	var commitTime time.Duration
	queuedBytes, queueStart, previous := w.byteCount, w.queueStart, w.lastPayload
	for ; len(w.blocks) > 0 && w.blocks[0].timestamp <= timestamp; w.blocks = w.blocks[1:] {
		if newest = w.blocks[0]; newest.byteCount > 0 {
			commitTime = newest.commitTime
			w.byteCount, w.queueStart, w.lastPayload = w.byteCount-newest.byteCount, now, certifiedBlock{newest.proposalTime, now}
		}
	}
	w.updateDelay(now, interval, newest)
	if certifiedBytes := queuedBytes - w.byteCount; certifiedBytes > 0 {
		// Slow links and disks take less than half of the horizon from a commit to its certificate.
		if w.getUnstalledTime(now, interval)-commitTime > max(getQueueTime(interval), w.getHorizonForStall(interval, 0)/2) {
			w.saturationEnd = now + saturationPeriod
		}
		w.limitRate(now, interval, previous, float64(certifiedBytes)/(now-queueStart).Seconds())
	}
	w.updateRate(now, interval, newest)
	w.last = certifiedBlock{newest.proposalTime, now}
}

func (w *Window) updateDelay(now, interval time.Duration, newest proposedBlock) {
	latency, distance := now-newest.proposalTime, newest.proposalTime-w.lastPayload.proposalTime
	// An empty block that waited behind a payload is certified soon after it, however much later it was proposed.
	// Work that a payload leaves behind also separates the two, but not the empty blocks that follow it.
	hasKeptDistance := func(earlier certifiedBlock) bool {
		return now-earlier.certificateTime > (newest.proposalTime-earlier.proposalTime)/2
	}
	isMeasurement := distance >= minProbeDistance && hasKeptDistance(w.lastPayload) && w.last != w.lastPayload && hasKeptDistance(w.last)
	switch {
	case latency < w.delay:
		w.delay = (w.delay + latency) / 2
	case isMeasurement && !w.isDistorted(newest.proposalTime, now, interval):
		w.delay = min(latency, maxHorizon)
	case newest.byteCount == 0 || (w.delay < maxPipelineDelay && latency > w.getHorizon(interval)*3/4):
		w.delay += (min(latency, maxPipelineDelay) - w.delay) / 8
	}
}

// limitRate takes the bytes per second of the payloads that have been certified since previous. After a pause or a
// longer delay, a second overdue payload falls no further behind than the first. If it does, the two measure the capacity.
func (w *Window) limitRate(now, interval time.Duration, previous certifiedBlock, certifiedRate float64) {
	if !w.isOverdue(now-w.lastPayload.proposalTime, interval) {
		w.overdueRate = 0
		return
	}
	if w.overdueRate > 0 && now-previous.certificateTime > 2*(w.lastPayload.proposalTime-previous.proposalTime) {
		w.rate = min(w.rate, max(w.overdueRate, certifiedRate))
	}
	w.overdueRate = certifiedRate
}

func (w *Window) updateRate(now, interval time.Duration, newest proposedBlock) {
	sampleTime := max(now-newest.queueStart, interval, minInterval)
	if w.isDistorted(newest.firstProposal, now, interval) {
		// A stall also delays certificates, so the quorum may have executed some of these bytes before queueStart.
		sampleTime = max(sampleTime, newest.proposalTime-newest.firstProposal)
	}
	sample := float64(newest.queuedBytes) / sampleTime.Seconds()
	// Certificates that arrive together count as one round trip.
	grown := w.rate * math.Exp2(float64(now-max(newest.proposalTime, w.last.certificateTime))/float64(doublingTime))
	// The time between proposals excludes a pause of the replicas, which is no fall of the load.
	decayed := w.rate * math.Exp(-float64(newest.proposalTime-w.last.proposalTime)/float64(3*w.getHorizon(interval)))
	w.rate = max(min(sample, grown, maxRate), decayed, w.getMinRate(interval))
}

func (w *Window) getMinRate(interval time.Duration) float64 {
	if w.delay > maxPipelineDelay {
		return minRate
	}
	// An assumed delay does not enlarge the smallest window, whose writes may be expensive.
	return minRate * (float64(getQueueTime(interval)) / float64(w.getHorizon(interval)))
}
