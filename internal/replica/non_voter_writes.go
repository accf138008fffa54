package replica

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
)

// nonVoterQueue checks the signatures of the writes that non-voters forward to the leader. Only voters are assumed honest, and
// an invalid signature in the log makes each replica that skips checks replay it; see signatures.go.
//
// Invariants, by which one non-voter cannot keep the writes of the others from the log:
//   - Non-voters get equal shares of a round, and the messages of each are finished in order of arrival.
//   - At maxBytes, the largest backlog loses its newest message, like a lost one.
type nonVoterQueue struct {
	verifier        *write.Verifier
	maxBytes        int64
	roundWriteCount int
	arrived         chan struct{}

	// mutex guards the fields below.
	mutex sync.Mutex
	// backlogs has the non-voters with a message, by replica index. queuedBytes is the sum of their sizes.
	backlogs    map[uint32]*nonVoterBacklog
	queuedBytes int64
	// verified has the digests of the latest valid writes in two generations, so that neither a hedge nor a block repeats their checks.
	verified [2]map[[sha256.Size]byte]struct{}
}

type nonVoterBacklog struct {
	messages  []*nonVoterMessage
	byteCount int64
}

type nonVoterMessage struct {
	// writes are those that no round has taken yet. After add, this field and isInvalid belong to run.
	writes    [][]byte
	isInvalid bool
	byteCount int64
	// finish receives whether all writes are valid.
	finish func(isValid bool)
}

// nonVoterCheck is the part of a message that one round checks.
type nonVoterCheck struct {
	message *nonVoterMessage
	writes  [][]byte
	isLast  bool
}

func newNonVoterQueue(verifier *write.Verifier, maxBytes, roundWriteCount int) *nonVoterQueue {
	return &nonVoterQueue{
		verifier: verifier, maxBytes: int64(maxBytes), roundWriteCount: roundWriteCount,
		arrived: make(chan struct{}, 1), backlogs: map[uint32]*nonVoterBacklog{},
	}
}

// add does not block.
func (q *nonVoterQueue) add(sender uint32, message *nonVoterMessage) {
	message.byteCount = max(message.byteCount, q.maxBytes/flow.MaxBlockWriteCount) // It bounds the number of messages.
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.queuedBytes >= q.maxBytes {
		largest := q.findLargestBacklog()
		if largest == sender {
			return
		}
		backlog := q.backlogs[largest]
		lastIndex := len(backlog.messages) - 1
		dropped := backlog.messages[lastIndex]
		backlog.messages = slices.Delete(backlog.messages, lastIndex, lastIndex+1)
		q.release(largest, dropped)
	}
	if q.backlogs[sender] == nil {
		q.backlogs[sender] = &nonVoterBacklog{}
	}
	backlog := q.backlogs[sender]
	backlog.messages = append(backlog.messages, message)
	backlog.byteCount += message.byteCount
	q.queuedBytes += message.byteCount
	select {
	case q.arrived <- struct{}{}:
	default:
	}
}

func (q *nonVoterQueue) findLargestBacklog() (largest uint32) {
	var maxByteCount int64
	for sender, backlog := range q.backlogs {
		if backlog.byteCount > maxByteCount {
			largest, maxByteCount = sender, backlog.byteCount
		}
	}
	return largest
}

// release accounts for a message that has left the backlog of sender.
func (q *nonVoterQueue) release(sender uint32, message *nonVoterMessage) {
	backlog := q.backlogs[sender]
	backlog.byteCount -= message.byteCount
	q.queuedBytes -= message.byteCount
	if len(backlog.messages) == 0 {
		delete(q.backlogs, sender)
	}
}

func (q *nonVoterQueue) run(ctx context.Context) {
	for {
		select {
		case <-q.arrived:
		case <-ctx.Done():
			return
		}
		nextRound := time.Now().Add(intakeInterval)
		for hasBacklog := true; hasBacklog && ctx.Err() == nil; {
			hasBacklog = q.runRound()
		}
		sleep(ctx, time.Until(nextRound))
	}
}

// takeRound returns the share of each non-voter, and whether any had more.
func (q *nonVoterQueue) takeRound() (checks []nonVoterCheck, hasBacklog bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	shareCount := max(1, q.roundWriteCount/max(1, len(q.backlogs)))
	for sender, backlog := range q.backlogs {
		for remainingCount := shareCount; remainingCount > 0 && len(backlog.messages) > 0; {
			message := backlog.messages[0]
			count := min(remainingCount, len(message.writes))
			check := nonVoterCheck{message: message, writes: message.writes[:count], isLast: count == len(message.writes)}
			checks = append(checks, check)
			message.writes = message.writes[count:]
			remainingCount -= count
			if check.isLast {
				backlog.messages[0] = nil
				backlog.messages = backlog.messages[1:]
				q.release(sender, message)
			}
		}
	}
	return checks, len(q.backlogs) > 0
}

func (q *nonVoterQueue) runRound() (hasBacklog bool) {
	checks, hasBacklog := q.takeRound()
	var unknown [][]byte
	unknownCounts := make([]int, len(checks))
	for index, check := range checks {
		for _, data := range check.writes {
			if !q.isVerified(data) {
				unknown = append(unknown, data)
				unknownCounts[index]++
			}
		}
	}
	results := state.VerifyWrites(unknown, q.verifier)
	for _, signed := range results {
		if signed != nil {
			q.addVerified(signed.Bytes)
		}
	}
	for index, check := range checks {
		message := check.message
		if slices.Contains(results[:unknownCounts[index]], nil) {
			message.isInvalid, message.writes = true, nil
		}
		results = results[unknownCounts[index]:]
		if check.isLast {
			message.finish(!message.isInvalid)
		}
	}
	return hasBacklog
}

func (q *nonVoterQueue) addVerified(data []byte) {
	digest := sha256.Sum256(data)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.verified[0] == nil || len(q.verified[0]) == flow.MaxBlockWriteCount {
		q.verified[0], q.verified[1] = map[[sha256.Size]byte]struct{}{}, q.verified[0]
	}
	q.verified[0][digest] = struct{}{}
}

// isVerified hashes nothing on a replica that has never received a write from a non-voter.
func (q *nonVoterQueue) isVerified(data []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.verified[0] == nil {
		return false
	}
	digest := sha256.Sum256(data)
	_, isRecent := q.verified[0][digest]
	_, isOlder := q.verified[1][digest]
	return isRecent || isOlder
}
