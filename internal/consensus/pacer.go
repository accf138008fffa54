package consensus

import "time"

const (
	// Payloads may add minQueueDelay and pipelineDepth block intervals to the time
	// from a proposal to its certificate. Without any queue, a full block spends up
	// to one interval in each of transfer, signature checks and execution.
	minQueueDelay = 200 * time.Millisecond
	pipelineDepth = 2
	// The window of each leader starts at initialWindowBytes.
	initialWindowBytes = 512 << 10
	minWindowBytes     = 32 << 10
	maxWindowBytes     = 4 * MaxPayloadBytes
	// ratePeriod outlasts the pauses of a checkpoint or a garbage collection. A
	// smaller window does not shorten those, and would leave the replicas idle
	// between them.
	ratePeriod = 1500 * time.Millisecond
)

// pacer limits the payload bytes that are proposed but not certified to a window:
// the measured rate of certification times the target latency. That rate is the
// slowest of the network, the disks and a quorum's execution, whatever the
// offered load. Times are monotonic.
type pacer struct {
	windowBytes, uncertifiedBytes int
	// baseLatency is the time to certify a block when almost nothing is queued.
	// Without it, slow disks would shrink the window to its minimum for good.
	baseLatency time.Duration
	// rate and previousRate are the highest rates, in bytes per second, of the
	// current and the previous ratePeriod.
	rate, previousRate float64
	periodEnd          time.Duration
	// proposals are uncertified, oldest first.
	proposals []proposal
}

type proposal struct {
	timestamp int64
	time      time.Duration
	// queuedBytes is the payload's size plus that of the uncertified ones before it.
	payloadBytes, queuedBytes int
}

// getTargetLatency allows for the variation of a long base latency.
func (p *pacer) getTargetLatency(interval time.Duration) time.Duration {
	return p.baseLatency + minQueueDelay + max(pipelineDepth*interval, p.baseLatency*3/4)
}

// getTargetBytes returns the size of the next payload, which is not positive if
// there must be none. It spreads the window over several blocks, so that their
// transfer, signature checks and execution overlap.
func (p *pacer) getTargetBytes(interval time.Duration) int {
	share := 1.5 * float64(interval) / float64(p.getTargetLatency(interval))
	return min(int(share*float64(p.windowBytes)), p.windowBytes-p.uncertifiedBytes, MaxPayloadBytes)
}

func (p *pacer) addProposal(now Time, payloadBytes int) {
	if payloadBytes > 0 || len(p.proposals) == 0 {
		p.uncertifiedBytes += payloadBytes
		p.proposals = append(p.proposals, proposal{now.Wall, now.Monotonic, payloadBytes, p.uncertifiedBytes})
	}
}

// addCertificate releases the proposals up to timestamp and adapts the window.
func (p *pacer) addCertificate(now, interval time.Duration, timestamp int64) {
	if len(p.proposals) == 0 || p.proposals[0].timestamp > timestamp {
		return
	}
	var newest proposal
	for len(p.proposals) > 0 && p.proposals[0].timestamp <= timestamp {
		newest, p.proposals = p.proposals[0], p.proposals[1:]
		p.uncertifiedBytes -= newest.payloadBytes
	}
	latency := max(now-newest.time, TickInterval)
	isLight := newest.queuedBytes <= 2*minWindowBytes
	// The base is an average, because one fast certificate would make all others look like a queue.
	if isLight || latency < p.baseLatency {
		p.baseLatency += (latency - p.baseLatency) / 4
	}
	if now >= p.periodEnd {
		p.periodEnd, p.previousRate, p.rate = now+ratePeriod, p.rate, 0
	}
	p.rate = max(p.rate, float64(newest.queuedBytes)/latency.Seconds())
	// A prompt certificate gives only a lower bound of the rate.
	target := p.getTargetLatency(interval)
	if estimate := int(max(p.rate, p.previousRate) * target.Seconds()); estimate > p.windowBytes || (latency > target && !isLight) {
		p.windowBytes = min(max((p.windowBytes+estimate)/2, minWindowBytes), maxWindowBytes)
	}
}
