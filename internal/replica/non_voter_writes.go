package replica

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
)

// nonVoterQueue checks the signatures of the writes that non-voters forward to the leader. Only voters are assumed honest, and
// an invalid signature in the log makes each replica that skips checks replay it; see signatures.go.
//
// Invariant: messages are finished in order of arrival. One beyond the limits is dropped like a lost one.
type nonVoterQueue struct {
	verifier    *write.Verifier
	messages    chan nonVoterMessage
	maxBytes    int64
	queuedBytes atomic.Int64

	mutex sync.Mutex
	// verified has the digests of the latest valid writes in two generations, so that neither a hedge nor a block repeats their checks.
	verified [2]map[[sha256.Size]byte]struct{}
}

type nonVoterMessage struct {
	writes    [][]byte
	byteCount int64
	// finish receives whether all writes are valid.
	finish func(isValid bool)
}

func newNonVoterQueue(verifier *write.Verifier, maxBytes int) *nonVoterQueue {
	return &nonVoterQueue{verifier: verifier, maxBytes: int64(maxBytes), messages: make(chan nonVoterMessage, flow.MaxBlockWriteCount)}
}

// add does not block.
func (q *nonVoterQueue) add(message nonVoterMessage) {
	if q.queuedBytes.Add(message.byteCount)-message.byteCount < q.maxBytes {
		select {
		case q.messages <- message:
			return
		default:
		}
	}
	q.queuedBytes.Add(-message.byteCount)
}

func (q *nonVoterQueue) run(ctx context.Context) {
	for {
		select {
		case first := <-q.messages:
			nextRound, messages := time.Now().Add(intakeInterval), []nonVoterMessage{first}
			for range len(q.messages) {
				messages = append(messages, <-q.messages)
			}
			q.runRound(messages)
			sleep(ctx, time.Until(nextRound))
		case <-ctx.Done():
			return
		}
	}
}

func (q *nonVoterQueue) runRound(messages []nonVoterMessage) {
	var unknown [][]byte
	unknownCounts := make([]int, len(messages))
	for index, message := range messages {
		for _, data := range message.writes {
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
	for index, message := range messages {
		message.finish(!slices.Contains(results[:unknownCounts[index]], nil))
		results = results[unknownCounts[index]:]
		q.queuedBytes.Add(-message.byteCount)
	}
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
