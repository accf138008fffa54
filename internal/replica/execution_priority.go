package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

// priorityDuration covers a block of a moderate write rate, and is under half of the default block interval.
const priorityDuration = 40 * time.Millisecond

// executionPriority says when the work of clients has to leave execution the processors at once. See journal/admission.md.
//
// A short block is a chain of steps that each wait for a processor, and flow control takes those waits for the cost of the writes.
// Execution that does not pause has a write overload, which would use up any priority and leave the reads nothing. So only the
// first priorityDuration after a pause has priority. The zero value is ready for concurrent use.
type executionPriority struct {
	// mutex guards blockCount, the number of unfinished blocks, and the changes of end.
	mutex      sync.Mutex
	blockCount int
	// end is nil while blockCount is 0.
	end atomic.Pointer[time.Time]
}

func (p *executionPriority) startBlock(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blockCount++; p.blockCount == 1 {
		p.end.Store(new(now.Add(priorityDuration)))
	}
}

func (p *executionPriority) finishBlock() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blockCount--; p.blockCount == 0 {
		p.end.Store(nil)
	}
}

func (p *executionPriority) getPhase(now time.Time) ExecutionPhase {
	switch end := p.end.Load(); {
	case end == nil:
		return ExecutionIdle
	case now.Before(*end):
		return ExecutionPrioritized
	}
	return ExecutionContinuous
}

// ExecutionPhase says how the work of clients shares the processors with execution.
type ExecutionPhase int

const (
	// ExecutionIdle means that no block with writes executes.
	ExecutionIdle ExecutionPhase = iota
	// ExecutionPrioritized means that the work of clients should start only on idle processors.
	ExecutionPrioritized
	// ExecutionContinuous means that execution has not paused for priorityDuration, and takes all the time that it is left.
	ExecutionContinuous
)

// GetExecutionPhase takes no lock.
func (r *Replica) GetExecutionPhase(now time.Time) ExecutionPhase {
	if p := r.pipeline.Load(); p != nil {
		return p.priority.getPhase(now)
	}
	return ExecutionIdle
}
