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
	// A block spends one in each of transfer, signature checks, execution and hashing.
	queueIntervals = 4
	minInterval    = 100 * time.Millisecond
	// maxHorizon leaves time for a read within the promised 3 seconds.
	maxHorizon = 2500 * time.Millisecond
	// The bounds of the rate, in bytes per second.
	minRate, maxRate = 32 << 10, 64 << 20
	// doublingTime is the shortest time in which the rate doubles.
	doublingTime = 100 * time.Millisecond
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
// The horizon is the delay of links and disks, which no smaller window would shorten, plus room for a
// queue. Only an empty block that waited for no other can raise that delay.
//
// Invariants:
//   - A block limit is 0 or fits the window, and is 0 while a payload is older than the horizon.
//   - With no uncertified payload, the block limit is positive.
//
// Times are monotonic. A Window belongs to one term, and is not safe for concurrent use.
type Window struct {
	// rate is in bytes per second.
	rate  float64
	delay time.Duration
	// blocks are uncertified, oldest first, and byteCount is the sum of their payloads.
	blocks    []proposedBlock
	byteCount int
	// proposalTime and certificateTime are those of the newest certified block.
	proposalTime, certificateTime time.Duration
}

type proposedBlock struct {
	timestamp    int64
	proposalTime time.Duration
	// queuedBytes is byteCount plus that of the blocks that were uncertified at its proposal.
	byteCount, queuedBytes int
}

// NewWindow starts from blockBytes, the size of the largest recent block of the previous leader.
func NewWindow(now, interval time.Duration, blockBytes int) Window {
	rate := float64(blockBytes) / max(interval, minInterval).Seconds()
	return Window{rate: min(max(rate, minRate), maxRate), proposalTime: now, certificateTime: now}
}

// getHorizon triples a long delay, because it varies and because the rate grows only by the surplus in each round trip.
func (w *Window) getHorizon(interval time.Duration) time.Duration {
	return min(max(w.delay+queueIntervals*max(interval, minInterval), 3*w.delay), maxHorizon)
}

// GetBlockLimit returns the payload bytes of the next block, which may exceed them by one write. It is 0
// or a third to a half of the window: smaller blocks would spend the capacity on their fixed costs, and
// larger ones would not overlap their stages. While it is 0, the leader must propose an empty block in
// each interval.
func (w *Window) GetBlockLimit(now, interval time.Duration) int {
	horizon := w.getHorizon(interval)
	oldest := slices.IndexFunc(w.blocks, func(block proposedBlock) bool { return block.byteCount > 0 })
	if oldest >= 0 && now-w.blocks[oldest].proposalTime > horizon {
		return 0
	}
	windowBytes := int(w.rate * horizon.Seconds())
	if freeBytes := windowBytes - w.byteCount; freeBytes >= windowBytes/3 {
		return min(freeBytes, windowBytes/2)
	}
	return 0
}

// AddProposal records a block with byteCount bytes of writes. Timestamps must increase.
func (w *Window) AddProposal(now time.Duration, timestamp int64, byteCount int) {
	if byteCount > 0 || len(w.blocks) < maxTrackedBlocks {
		w.byteCount += byteCount
		w.blocks = append(w.blocks, proposedBlock{timestamp, now, byteCount, w.byteCount})
	}
}

// AddCertificate releases the blocks up to timestamp, and takes a sample of the delay and of the rate.
func (w *Window) AddCertificate(now, interval time.Duration, timestamp int64) {
	if len(w.blocks) == 0 || w.blocks[0].timestamp > timestamp {
		return
	}
	var newest proposedBlock
	certifiedBytes := 0
	for ; len(w.blocks) > 0 && w.blocks[0].timestamp <= timestamp; w.blocks = w.blocks[1:] {
		newest, certifiedBytes = w.blocks[0], certifiedBytes+w.blocks[0].byteCount
	}
	latency, certificateGap, proposalGap := now-newest.proposalTime, now-w.certificateTime, newest.proposalTime-w.proposalTime
	w.byteCount, w.proposalTime, w.certificateTime = w.byteCount-certifiedBytes, newest.proposalTime, now

	// An empty block that waited behind another is certified together with it, or just after it.
	switch hasWaited := certifiedBytes > 0 || certificateGap <= proposalGap*3/4; {
	case latency < w.delay || !hasWaited:
		// Equal gaps also occur by chance, so a block adds no more than the time for which the quorum seemed idle.
		w.delay += min((min(latency, maxHorizon)-w.delay)/2, certificateGap)
	case newest.byteCount == 0:
		w.delay -= w.delay / 8
	}

	// Certificates that arrive together count as one round trip, and a pause of the replicas is no fall of the load.
	grown := w.rate * math.Exp2(float64(min(latency, certificateGap))/float64(doublingTime))
	decayed := w.rate * math.Exp(-float64(proposalGap)/float64(2*w.getHorizon(interval)))
	sample := float64(newest.queuedBytes) / max(latency, interval, minInterval).Seconds()
	w.rate = max(min(sample, grown, maxRate), decayed, minRate)
}
