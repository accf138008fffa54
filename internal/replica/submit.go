package replica

import (
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
)

const (
	submitTimeout = api.WriteWaitSeconds * time.Second
	// leaderTimeout is how long a request waits for a leader, so that the client of a replica that is cut
	// off tries another.
	leaderTimeout = time.Second
	// maxSubmitLag is how far the newest root may be behind the quorum's while a request waits for a result.
	maxSubmitLag = 1500 * time.Millisecond
)

// submission is the content of a request on its way into a block.
type submission interface {
	// isFinished is called for each new window, which has a root.
	isFinished(*windowState) (bool, error)
	// getContent returns what still has to be put in a block, and the indexes of its unauthorized and recovery writes.
	// A submission that only waits returns nil.
	getContent() (*state.Block, flow.KeyIndexes)
	// markRefused receives indexes of the writes that getContent returned last.
	markRefused(indexes []int)
}

// forwardUntilFinished forwards submitted once to each leader, until it is finished or timeout has
// passed, and returns the newest root. A message that is lost without a leader change is left to the
// client's hedge: a resend here would add to the load exactly when the cluster is slow. It calls onForward after each forwarding.
// callDeadline, unless zero, is when the client stops waiting, after all its retries.
func (r *Replica) forwardUntilFinished(submitted submission, timeout time.Duration, callDeadline time.Time, onForward func()) (*Root, error) {
	start := time.Now()
	ticker := time.NewTicker(leaderTimeout)
	defer ticker.Stop()
	var forwardedUnder *leadership
	request := &forwardedRequest{}
	defer func() { r.forwarded.close(request) }()
	for {
		current, leader := r.window.current.Load(), r.leadership.Load()
		newest := current.getNewest()
		if newest == nil {
			return nil, r.refuseAsUnavailable()
		}
		if isFinished, err := submitted.isFinished(current); err != nil || isFinished || time.Since(start) >= timeout {
			return newest, err
		}
		if !leader.HasLeader && time.Since(start) >= leaderTimeout {
			return nil, api.Refusef(api.Unavailable, "replica %d knows no leader", r.config.Index)
		}
		if leader.HasLeader && leader != forwardedUnder {
			r.forwarded.close(request)
			forwardedUnder = leader
			if content, keyIndexes := submitted.getContent(); content != nil {
				request = r.forwarded.open(content.Writes, keyIndexes)
				request.deadline = callDeadline
				request.isLimited = r.gate.IsLimiting(time.Now())
				r.forwardRequest(leader, request, content)
				onForward()
			}
		}
		// The content has been forwarded, so a client that knows no other replica gets its result from a retry.
		if lag := time.UnixMicro(r.quorumTimestamp.Load()).Sub(newest.Header.Time()); lag > maxSubmitLag {
			return nil, api.Refusef(api.Lagging, "replica %d is %s behind the newest certificate, expected at most %s", r.config.Index, lag.Round(time.Millisecond), maxSubmitLag)
		}
		select {
		case <-current.replaced:
		case <-leader.replaced:
		case <-ticker.C:
			r.acknowledgeForwarded(0)
		case <-request.hasRefusals:
			submitted.markRefused(r.forwarded.takeRefusals(request))
		}
	}
}

// SubmitWrites has the encoded writes, which it retains, put in a block. It returns their result keys
// and the newest root, once that decides every write that is not refused or api.WriteWaitSeconds have passed.
// It calls onForward each time that it sends the writes to a leader, which is after all its own checks and its last use of admission.
// The leader proposes none after callDeadline, unless that is zero.
func (r *Replica) SubmitWrites(encoded [][]byte, callDeadline time.Time, admission Admission, onForward func()) ([]write.ResultKey, *Root, error) {
	if r.GetNewestRoot() == nil {
		return nil, nil, r.refuseAsUnavailable()
	}
	if !r.gate.MayAdmit(time.Now(), encoded) {
		return nil, nil, refuseAsOverloaded()
	}
	keys, admitted, err := r.intake.hold(r.GetNewestRoot, encoded, admission)
	if err != nil {
		return nil, nil, err
	}
	defer r.intake.release(admitted)
	authorized := make([][]byte, 0, len(admitted))
	for _, pending := range admitted {
		if pending.keyKind != unauthorizedKey {
			authorized = append(authorized, pending.data)
		}
	}
	if !r.gate.Admit(time.Now(), authorized) {
		return nil, nil, refuseAsOverloaded()
	}
	r.shed.remove(keys)
	hasSpentCredit := r.gate.IsLimiting(time.Now())
	submitted := &writeSubmission{pending: admitted, shed: &r.shed}
	root, err := r.forwardUntilFinished(submitted, submitTimeout, callDeadline, onForward)
	r.gate.AddResults(time.Now(), submitted.decided)
	if err == nil && hasSpentCredit && !callDeadline.IsZero() && time.Now().After(callDeadline) {
		// The leader has dropped the writes that are neither decided nor refused. Without their credit, calls with short timeouts would keep the gate closed.
		dropped, _ := submitted.getContent()
		r.gate.AddResults(time.Now(), dropped.Writes)
	}
	if err == nil && submitted.refusedCount > 0 && submitted.refusedCount == len(encoded) {
		err = refuseAsOverloaded()
	}
	return keys, root, err
}

func refuseAsOverloaded() error {
	return &api.Refusal{Code: api.Overloaded, Message: "the cluster receives more writes than it can execute"}
}

// writeSubmission is the submission of a request's writes.
type writeSubmission struct {
	// pending ends with every write that is neither decided nor refused.
	pending      []*pendingWrite
	forwarded    []*pendingWrite
	decided      [][]byte
	refusedCount int
	shed         *shedWrites
}

type pendingWrite struct {
	key  *write.ResultKey
	data []byte
	// index is the position in the client's request.
	index int
	// keyKind is that under the newest root when the request arrived.
	keyKind   keyKind
	isRefused bool
}

func (s *writeSubmission) isFinished(current *windowState) (bool, error) {
	// The writes usually execute in order, so most calls need one lookup.
	for ; len(s.pending) > 0; s.pending = s.pending[1:] {
		if s.pending[0].isRefused {
			continue
		}
		if isDecided, err := current.getNewest().isDecided(s.pending[0].key); !isDecided {
			return false, err
		}
		s.decided = append(s.decided, s.pending[0].data)
	}
	return true, nil
}

func (s *writeSubmission) getContent() (content *state.Block, keyIndexes flow.KeyIndexes) {
	s.forwarded = slices.DeleteFunc(slices.Clone(s.pending), func(pending *pendingWrite) bool { return pending.isRefused })
	content = &state.Block{Writes: make([][]byte, len(s.forwarded))}
	for index, pending := range s.forwarded {
		content.Writes[index] = pending.data
		switch pending.keyKind {
		case unauthorizedKey:
			keyIndexes.Unauthorized = append(keyIndexes.Unauthorized, index)
		case recoveryKey:
			keyIndexes.Recovery = append(keyIndexes.Recovery, index)
		}
	}
	return content, keyIndexes
}

func (s *writeSubmission) markRefused(indexes []int) {
	for _, index := range indexes {
		if !s.forwarded[index].isRefused {
			s.forwarded[index].isRefused = true
			s.refusedCount++
			s.shed.add(s.forwarded[index].key)
		}
	}
}

// isDecided reports whether the write with key has a result under r, or can no longer get one.
func (r *Root) isDecided(key *write.ResultKey) (bool, error) {
	if r.Header.Timestamp > key.GetExpiry() {
		return true, nil
	}
	_, isFound, err := r.Snapshot.CopyValue(write.ResultsTree, key[:])
	return isFound, err
}
