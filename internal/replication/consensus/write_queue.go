package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

// maxPendingBytes bounds the entries that wait for a slow disk. Beyond it, a
// follower drops appends.
const maxPendingBytes = 64 << 20

// pendingWrite is a batch and the messages that depend on it.
type pendingWrite struct {
	batch raftlog.Batch
	// required is false if nothing needs to be stored. A commit index alone is
	// stored with the next required write.
	required bool
	// commitsConfiguration means that the batch stores the commit index of a configuration change.
	commitsConfiguration bool
	responses            []*raftpb.Message
}

// writeQueue merges everything that arrives during one write into the next.
type writeQueue struct {
	// state and last describe the log after all queued writes.
	state raftlog.State
	last  entryID
	// durableCommit and durableTerm are those of the last finished write.
	durableCommit, durableTerm uint64
	// active is being written if its required field is set.
	active, next pendingWrite
	// pendingBytes is the size of the entries in next.
	pendingBytes int
}

func (q *writeQueue) isIdle() bool {
	return !q.active.required && !q.next.required
}

// setState queues a write of state.
func (q *writeQueue) setState(state raftlog.State) {
	if state.Term != q.state.Term || state.Vote != q.state.Vote || state.Incarnation != q.state.Incarnation {
		q.next.required = true
	}
	q.state = state
}

// storeCommit queues a write whose commit index is at least index, which is that of a configuration change.
func (q *writeQueue) storeCommit(index uint64) {
	q.state.Commit, q.next.required, q.next.commitsConfiguration = max(q.state.Commit, index), true, true
}

// isConfigurationDurable reports whether a restart would begin with the configuration that is applied now.
func (q *writeQueue) isConfigurationDurable() bool {
	return !q.active.commitsConfiguration && !q.next.commitsConfiguration
}

// addEntries queues entries, which replace the queued ones from their index on.
func (q *writeQueue) addEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	isReplaced := func(queued *raftpb.Entry) bool { return queued.GetIndex() >= entries[0].GetIndex() }
	q.next.batch.Entries = append(slices.DeleteFunc(q.next.batch.Entries, isReplaced), entries...)
	q.next.required = true
	q.last = getEntryID(entries[len(entries)-1])
	for _, entry := range entries {
		q.pendingBytes += len(entry.GetData())
	}
}

func (q *writeQueue) dropResponses() {
	q.active.responses, q.next.responses = nil, nil
}

// takeBatch starts the next write, or returns nil.
func (q *writeQueue) takeBatch() *raftlog.Batch {
	if q.active.required || !q.next.required {
		return nil
	}
	q.active, q.next, q.pendingBytes = q.next, pendingWrite{}, 0
	q.active.batch.State = q.state
	return new(q.active.batch)
}

// queueWrite handles the library's MsgStorageAppend. Its responses are delivered when all queued writes are durable.
func (c *Core) queueWrite(m *raftpb.Message) {
	if m.GetTerm() != 0 {
		state := c.disk.state
		if m.GetTerm() != state.Term {
			c.election.StartTerm(c.now.Monotonic, m.GetTerm())
			c.blockTime.futureTimestamp = 0
		}
		state.Term, state.Vote, state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
		c.disk.setState(state)
	}
	c.recordArrival(m.GetEntries())
	c.disk.addEntries(m.GetEntries())
	responses := m.GetResponses()
	for _, response := range responses {
		c.observeResponse(response)
	}
	switch {
	case c.disk.next.required:
		c.disk.next.responses = append(c.disk.next.responses, responses...)
	case c.disk.active.required:
		c.disk.active.responses = append(c.disk.active.responses, responses...)
	default:
		for _, response := range responses {
			c.deliver(response)
		}
	}
}

// FinishWrite reports that the last Output.Write is durable.
func (c *Core) FinishWrite(now Time) {
	c.setTime(now)
	finished := c.disk.active
	c.disk.active, c.disk.durableCommit, c.disk.durableTerm = pendingWrite{}, finished.batch.State.Commit, finished.batch.State.Term
	if finished.batch.Reset != nil {
		c.position = c.restore.installing
		c.resetStorage(nil)
	}
	c.fail(c.raft.storage.Append(finished.batch.Entries))
	for _, response := range finished.responses {
		c.deliver(response)
	}
	c.releaseEarlyVotes()
}
