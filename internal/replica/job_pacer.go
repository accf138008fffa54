package replica

import (
	"sync"
	"time"
)

// jobPacer decides which of a leader's blocks run a step of the state's jobs. A step is not in the payload, so the
// window cannot limit it. Instead, one block with a step is uncertified at a time, and a pause as long as its latency
// follows. So steps take at most half of a quorum's time, however slow they are, and less while writes queue.
// It is safe for concurrent use.
type jobPacer struct {
	mutex sync.Mutex
	// hasJobs is that of the last executed block.
	hasJobs bool
	// proposalTime is that of the uncertified step, or zero. stepTimestamp is its block's, or 0 until that has executed.
	proposalTime                   time.Time
	stepTimestamp, quorumTimestamp int64
	nextStepTime                   time.Time
}

// startStep reports whether the block that is proposed at now runs a step.
func (p *jobPacer) startStep(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasJobs || !p.proposalTime.IsZero() || now.Before(p.nextStepTime) {
		return false
	}
	p.proposalTime, p.stepTimestamp = now, 0
	return true
}

// addBlock takes a block that this replica has executed.
func (p *jobPacer) addBlock(now time.Time, timestamp int64, hasStep, hasJobs bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasJobs = hasJobs; hasStep {
		p.stepTimestamp = timestamp
		p.finishStepLocked(now)
	}
}

// addCertificate takes the timestamp of a certified block, which this replica may not have executed.
func (p *jobPacer) addCertificate(now time.Time, timestamp int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.quorumTimestamp = timestamp
	p.finishStepLocked(now)
}

func (p *jobPacer) finishStepLocked(now time.Time) {
	if !p.proposalTime.IsZero() && p.stepTimestamp != 0 && p.stepTimestamp <= p.quorumTimestamp {
		p.nextStepTime, p.proposalTime = now.Add(now.Sub(p.proposalTime)), time.Time{}
	}
}

// cancelStep forgets the uncertified step, whose block a later term or a state sync may keep from executing here.
func (p *jobPacer) cancelStep() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.proposalTime = time.Time{}
}
