package replica

import (
	"sync"
	"time"
)

const (
	// targetStepTime is the time that a step should add to the latency of its block. Steps shrink above twice that,
	// and one can have twice the work of the last, which still leaves a read within 3 s.
	targetStepTime = 500 * time.Millisecond
	// maxStepDivisor bounds how much a delay that does not depend on the size of a step slows a job.
	maxStepDivisor = 64
	// maxStepPause keeps an outage during a step from stopping the jobs for as long again.
	maxStepPause = 10 * time.Second
	// wholeStepMemoryBytes is the memory setting that a whole step needs. The pages that it replaces take up to 40 MiB.
	wholeStepMemoryBytes = 512 << 20
)

// jobPacer decides which of a leader's blocks run a step of the state's jobs. A step is not in the payload, so the
// window cannot limit it. Instead, one block with a step is uncertified at a time, and a pause as long as its latency
// follows. So steps take at most half of a quorum's time, however slow they are, and less while writes queue.
// It also divides the steps that take too long. It is safe for concurrent use.
type jobPacer struct {
	mutex sync.Mutex
	// hasJobs is that of the last executed block.
	hasJobs bool
	// proposalTime is that of the uncertified step, or zero. stepTimestamp is its block's, or 0 until that has executed.
	proposalTime                   time.Time
	stepTimestamp, quorumTimestamp int64
	nextStepTime                   time.Time
	// quorumLatency is that of the last block that was certified between two steps.
	quorumLatency time.Duration
	// divisor is that of the last executed step, whichever leader proposed it, until its latency has adjusted it.
	divisor int
}

// startStep returns the divisor of the step that the block proposed at now runs, or 0 if it runs none.
func (p *jobPacer) startStep(now time.Time, memoryBytes int64) uint8 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasJobs || !p.proposalTime.IsZero() || now.Before(p.nextStepTime) {
		return 0
	}
	p.proposalTime, p.stepTimestamp = now, 0
	return uint8(min(max(p.divisor, int((wholeStepMemoryBytes+memoryBytes-1)/memoryBytes)), maxStepDivisor))
}

// addBlock takes a block that this replica has executed. divisor is 0 if it has no step.
func (p *jobPacer) addBlock(now time.Time, timestamp int64, divisor uint8, hasJobs bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasJobs = hasJobs
	if divisor == 0 {
		return
	}
	p.stepTimestamp, p.divisor = timestamp, int(divisor)
	p.finishStepLocked(now)
}

// addCertificate takes the timestamp of a certified block, which this replica may not have executed.
func (p *jobPacer) addCertificate(now time.Time, timestamp int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.quorumTimestamp = timestamp
	if p.proposalTime.IsZero() {
		p.quorumLatency = max(now.Sub(time.UnixMicro(timestamp)), 0)
	}
	p.finishStepLocked(now)
}

func (p *jobPacer) finishStepLocked(now time.Time) {
	if p.proposalTime.IsZero() || p.stepTimestamp == 0 || p.stepTimestamp > p.quorumTimestamp {
		return
	}
	latency := now.Sub(p.proposalTime)
	p.nextStepTime, p.proposalTime = now.Add(min(latency, maxStepPause)), time.Time{}
	// Links and queued writes delay every block, and a smaller step would not shorten that part.
	// In between, the divisor stays, so that a fixed cost near the target does not keep shrinking the steps.
	if stepTime := latency - p.quorumLatency; stepTime < targetStepTime || stepTime >= 2*targetStepTime {
		p.divisor = max(int(time.Duration(p.divisor)*stepTime/targetStepTime), p.divisor/2)
	}
}

// cancelStep forgets the uncertified step, whose block a later term or a state sync may keep from executing here.
func (p *jobPacer) cancelStep() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.proposalTime = time.Time{}
}
