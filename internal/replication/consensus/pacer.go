package consensus

import "time"

const (
	// Payloads may add minQueueDelay and pipelineDepth block intervals to the time
	// from a proposal to its certificate. Without any queue, a full block spends up
	// to one interval in each of transfer, signature checks and execution.
	minQueueDelay = 200 * time.Millisecond
	pipelineDepth = 3
	// maxTargetLatency keeps roots fresh even if a pause has spoiled the base latency.
	maxTargetLatency = 2500 * time.Millisecond
	// The window of each leader starts at initialWindowBytes.
	initialWindowBytes = 512 << 10
	minWindowBytes     = 16 << 10
	maxWindowBytes     = 4 * MaxPayloadBytes
	// A block behind at most lightBytes measures the base latency. More could be a
	// queue of expensive writes.
	lightBytes = 2 << 10
	// ratePeriod outlasts the pauses of a checkpoint or a garbage collection. A
	// smaller window does not shorten those, and would leave the replicas idle
	// between them. A period also lasts at least two target latencies.
	ratePeriod = 1500 * time.Millisecond
	// A probe follows 1/probeDivisor of the bytes that a late block followed.
	probeDivisor = 3
	// probePeriod is the usual least time between probes.
	probePeriod = 8 * time.Second
)

// pacer limits the payload bytes that are proposed but not certified to a window:
// the measured rate of certification times the target latency. That rate is the
// slowest of the network, the disks and a quorum's execution, whatever the
// offered load. The window follows a slowdown only after a late certificate, so
// limiter bounds what is proposed until then.
//
// A late certificate does not prove a queue: many voters, slow hops or busy cores
// delay small blocks too. So the pacer then proposes a probe, a small block behind
// fewer bytes, which shows how much of the latency a smaller window would remove.
// Times are monotonic. See journal/write-backpressure.md.
type pacer struct {
	limiter                       loadLimiter
	windowBytes, uncertifiedBytes int
	// baseLatency is the time to certify a block when almost nothing is queued.
	baseLatency time.Duration
	// rate and previousRate are the highest rates, in bytes per second, of the
	// current and the previous ratePeriod.
	rate, previousRate float64
	periodEnd          time.Duration
	// proposals are uncertified, oldest first.
	proposals []proposal
	// queueStart is when proposals[0] became the oldest.
	queueStart time.Duration
	// lateLatency and lateBytes are the latency and the queuedBytes of the block
	// that caused the running probe. lateLatency is 0 if there is none.
	lateLatency time.Duration
	lateBytes   int
	// backlogBytes were uncertified at lateTime, when that block was certified.
	lateTime     time.Duration
	backlogBytes int
	// isDraining means that the probe has not been proposed yet.
	isDraining bool
	lastProbe  time.Duration
	// previous is the newest certified proposal, and previousLatency its latency.
	previous        proposal
	previousLatency time.Duration
}

type proposal struct {
	timestamp int64
	time      time.Duration
	// queueStart is when the oldest of its queuedBytes reached the head of the queue.
	queueStart time.Duration
	// queuedBytes is the payload's size plus that of the uncertified ones before it.
	payloadBytes, queuedBytes int
	isProbe, isCommitted      bool
}

// newPacer receives the size of the largest recent block.
func newPacer(now time.Duration, blockBytes int) pacer {
	return pacer{limiter: newLoadLimiter(now, blockBytes), windowBytes: initialWindowBytes, lastProbe: now - probePeriod}
}

func (p *pacer) isIdle() bool { return len(p.proposals) == 0 }

// getTargetLatency allows for the variation of a long base latency.
func (p *pacer) getTargetLatency(interval time.Duration) time.Duration {
	return min(p.baseLatency+minQueueDelay+max(pipelineDepth*interval, p.baseLatency/2), maxTargetLatency)
}

// getTargetBytes returns the size of the next payload, which is not positive if
// there must be none. It spreads the window over several blocks, so that their
// transfer, signature checks and execution overlap.
func (p *pacer) getTargetBytes(now, interval time.Duration) int {
	target := p.getTargetLatency(interval)
	switch {
	case len(p.proposals) > 0 && now-p.proposals[0].time > target*3/2:
		// The window is too large if execution has just become slower.
		return 0
	case p.isDraining && p.uncertifiedBytes > p.lateBytes/probeDivisor:
		return 0
	case p.isDraining:
		return lightBytes
	}
	windowBytes, share := p.windowBytes, 1.5*float64(interval)/float64(target)
	if p.lateLatency != 0 {
		// The pool has filled during the drain, and the window may be from before a slowdown.
		windowBytes = min(windowBytes, max(int(p.getMaxRate(now)*target.Seconds()), minWindowBytes))
	}
	limitBytes := p.limiter.getLimitBytes(now, interval, p.baseLatency, p.proposals)
	// Two blocks in flight let detectConstantDelay compare their latencies.
	maxBytes := min(limitBytes*2/3, MaxPayloadBytes)
	return min(int(share*float64(p.windowBytes)), min(windowBytes, limitBytes)-p.uncertifiedBytes, maxBytes)
}

// getMaxRate returns twice the rate that the late block and the backlog behind it have shown, while a probe runs.
func (p *pacer) getMaxRate(now time.Duration) float64 {
	return 2 * max(float64(p.lateBytes)/p.lateLatency.Seconds(), float64(p.backlogBytes)/max(now-p.lateTime, TickInterval).Seconds())
}

func (p *pacer) addProposal(now Time, payloadBytes int) {
	isProbe := p.isDraining && p.uncertifiedBytes <= p.lateBytes/probeDivisor
	if len(p.proposals) == 0 {
		p.queueStart = now.Monotonic
	}
	if payloadBytes > 0 || len(p.proposals) == 0 || isProbe {
		p.uncertifiedBytes, p.isDraining = p.uncertifiedBytes+payloadBytes, p.isDraining && !isProbe
		p.proposals = append(p.proposals, proposal{now.Wall, now.Monotonic, p.queueStart, payloadBytes, p.uncertifiedBytes, isProbe, false})
	}
}

// addCommit marks the proposals up to timestamp as committed.
func (p *pacer) addCommit(now time.Duration, timestamp int64) {
	for index := range p.proposals {
		if pending := &p.proposals[index]; !pending.isCommitted && pending.timestamp <= timestamp {
			pending.isCommitted, p.limiter.commitLatency = true, now-pending.time
		}
	}
}

// addCertificate releases the proposals up to timestamp and adapts the window.
func (p *pacer) addCertificate(now, interval time.Duration, timestamp int64) {
	if len(p.proposals) == 0 || p.proposals[0].timestamp > timestamp {
		return
	}
	var newest proposal
	previousBytes := p.uncertifiedBytes
	for len(p.proposals) > 0 && p.proposals[0].timestamp <= timestamp {
		newest, p.proposals = p.proposals[0], p.proposals[1:]
		p.uncertifiedBytes -= newest.payloadBytes
		if newest.isProbe {
			p.finishProbe(now, interval, newest)
		}
	}
	p.limiter.addCertificate(now, interval, newest, previousBytes-p.uncertifiedBytes)
	latency := max(now-newest.time, TickInterval)
	isLight := newest.queuedBytes <= lightBytes
	// The base is an average, because one fast certificate would make all others look late.
	if isLight {
		p.baseLatency += (latency - p.baseLatency) / 4
	} else if latency < p.baseLatency {
		p.baseLatency += (latency - p.baseLatency) / 16
	}
	p.detectConstantDelay(interval, newest, latency)
	target := p.getTargetLatency(interval)
	if now >= p.periodEnd {
		p.periodEnd, p.previousRate, p.rate = now+max(ratePeriod, 2*target), p.rate, 0
	}
	p.rate = max(p.rate, float64(newest.queuedBytes)/max(now-newest.queueStart, TickInterval).Seconds())
	p.queueStart = now
	isLate := latency > target && !isLight
	// A probe can leave the replicas idle, so a steady overload, which is always a little late, gets few.
	sinceProbe := now - p.lastProbe
	if isLate && p.lateLatency == 0 && (sinceProbe > probePeriod || latency > 2*target && sinceProbe > latency) {
		p.lateLatency, p.isDraining, p.lateBytes = latency, true, newest.queuedBytes
		p.lateTime, p.backlogBytes = now, p.uncertifiedBytes
	}
	// A prompt certificate gives only a lower bound of the rate.
	if estimate := int(max(p.rate, p.previousRate) * target.Seconds()); estimate > p.windowBytes || isLate && p.lateLatency == 0 {
		p.windowBytes = min(max(estimate, minWindowBytes), maxWindowBytes)
	}
}

// detectConstantDelay replaces a probe if a slow block without a queue and the block behind it had the same
// latency. Slow execution would have made the second later, and a pause earlier. Within a longer queue,
// execution that varies often gives equal latencies by chance.
func (p *pacer) detectConstantDelay(interval time.Duration, newest proposal, latency time.Duration) {
	first := p.previous
	isPair := first.queuedBytes-first.payloadBytes <= lightBytes && newest.queueStart == first.queueStart && newest.queuedBytes > first.queuedBytes*4/3
	if isPair && latency > p.getTargetLatency(interval)*3/4 && (latency-p.previousLatency).Abs() < (newest.time-first.time)/8 {
		p.baseLatency, p.lateLatency, p.isDraining = latency, 0, false
	}
	p.previous, p.previousLatency = newest, latency
}

// finishProbe extrapolates the latencies of the late block and of probe to an empty queue.
// It also discards rates from before a slowdown, which the backlog would have reached
// after a mere pause.
func (p *pacer) finishProbe(now, interval time.Duration, probe proposal) {
	share, latency := min(float64(probe.queuedBytes)/float64(p.lateBytes), 0.5), min(now-probe.time, p.lateLatency)
	base := max(time.Duration((float64(latency)-share*float64(p.lateLatency))/(1-share)), 0)
	maxRate := p.getMaxRate(now)
	p.rate, p.previousRate = min(p.rate, maxRate), min(p.previousRate, maxRate)
	p.baseLatency, p.lastProbe, p.lateLatency = max(base, (base+3*p.baseLatency)/4), now, 0
	p.windowBytes = min(p.windowBytes, max(int(maxRate*p.getTargetLatency(interval).Seconds()), minWindowBytes))
}
