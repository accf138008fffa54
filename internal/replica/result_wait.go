package replica

import (
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
)

// shedGenerationLength keys take about 1.5 MB, and cover a round trip of a second at 16,000 refusals a second.
const shedGenerationLength = 16 << 10

// shedWrites has the keys of the writes that this replica forwarded and the leader refused. The refusal usually
// arrives between the acknowledgement of an upload and the client's request for the results, which would otherwise
// wait in vain for its whole timeout. A key is a hint for one such request: losing it costs only that wait.
// The zero value is empty.
type shedWrites struct {
	mutex sync.Mutex
	// Each generation has at most shedGenerationLength keys.
	current, previous map[write.ResultKey]struct{}
}

func (s *shedWrites) add(key *write.ResultKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) == shedGenerationLength {
		s.previous = s.current
		s.current = map[write.ResultKey]struct{}{}
	}
	s.current[*key] = struct{}{}
}

// remove reports whether any of keys was present.
func (s *shedWrites) remove(keys []write.ResultKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldLength := len(s.current) + len(s.previous)
	for _, key := range keys {
		delete(s.current, key)
		delete(s.previous, key)
	}
	return len(s.current)+len(s.previous) < oldLength
}

// WaitForResults is the wait of SubmitWrites, for writes that any replica has received or will receive.
func (r *Replica) WaitForResults(keys []write.ResultKey, admission Admission) (*Root, error) {
	wait := &resultWait{pending: keys, shed: &r.shed, admission: admission}
	root, err := r.forwardUntilFinished(wait, submitTimeout, time.Time{}, func() {})
	if err == nil && wait.shedCount > 0 && wait.shedCount == len(keys) {
		err = refuseAsOverloaded()
	}
	return root, err
}

// resultWait is a submission without content.
type resultWait struct {
	// pending ends with every key that is neither decided nor shed.
	pending   []write.ResultKey
	shed      *shedWrites
	shedCount int
	admission Admission
}

func (w *resultWait) isFinished(current *windowState) (bool, error) {
	if err := w.admission.Acquire(); err != nil {
		return false, err
	}
	for ; len(w.pending) > 0; w.pending = w.pending[1:] {
		isDecided, err := current.getNewest().isDecided(&w.pending[0])
		switch {
		case err != nil:
			return false, err
		case isDecided:
		case w.shed.remove(w.pending[:1]):
			w.shedCount++
		default:
			w.admission.Release()
			return false, nil
		}
	}
	return true, nil
}

func (*resultWait) getContent() (*state.Block, flow.KeyIndexes) { return nil, flow.KeyIndexes{} }

func (*resultWait) markRefused([]int) {}
