package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/proofjoin/proofjoin/internal/replication/election"
)

const (
	// A replica lags once its execution has been more than maxExecutionLag behind
	// its log, in block time, for lagGracePeriod.
	maxExecutionLag = 3 * time.Second
	lagGracePeriod  = 200 * time.Millisecond
	// transferInterval is how long a lagging leader proposes blocks between
	// two transfers, in case all voters lag.
	transferInterval = 500 * time.Millisecond
)

// handover moves the leadership away from a replica that is about to stop or to
// lose its vote, that has a wrong clock, or that does not execute its log. The leader collects the
// signatures, which it cannot do while it copies a state, and proposes deferred
// writes again.
// Times are monotonic.
type handover struct {
	isRetiring        bool
	awaitsCertificate bool
	executedTimestamp int64
	// lastCurrent is when the execution was last within maxExecutionLag.
	lastCurrent time.Duration
	// transferEnd is when the running transfer is given up, and nextTransfer
	// the earliest time of the next one.
	transferEnd, nextTransfer time.Duration
}

// Retire makes this replica hand over any leadership and never campaign again,
// so that stopping it costs no election timeout.
func (c *Core) Retire() {
	c.handover.isRetiring = true
}

// ReportExecuted gives the timestamp of the application's last block, or 0 if
// it has no state.
func (c *Core) ReportExecuted(timestamp int64) {
	c.handover.executedTimestamp = timestamp
}

// SetAwaitsCertificate tells whether execution waits for the certificate of
// the last block of an epoch. Such a replica does not lag, however far its log is
// ahead: a leader without a state could otherwise hand over to no voter, and
// nobody would collect that certificate.
func (c *Core) SetAwaitsCertificate(isWaiting bool) {
	c.handover.awaitsCertificate = isWaiting
}

func (c *Core) updateLag() {
	if h := &c.handover; h.awaitsCertificate || c.position.Timestamp-h.executedTimestamp <= maxExecutionLag.Microseconds() {
		h.lastCurrent = c.now.Monotonic
	}
}

func (c *Core) isLagging() bool {
	return c.now.Monotonic >= c.handover.lastCurrent+lagGracePeriod
}

// isLosingVote reports whether the next change removes or demotes this replica.
// A leader that commits it steps down, which costs an election timeout.
func (c *Core) isLosingVote() bool {
	change := c.proposer.change
	return change.RemovesVote(c.config.Self) && change.Sequence == c.position.Membership.ChangeCount+1
}

// tickHandover starts or ends a transfer of the leadership to a random voter
// that is up to date. It reports whether proposals must wait for one.
func (c *Core) tickHandover() bool {
	h, now := &c.handover, c.now.Monotonic
	if transferee := c.raft.node.BasicStatus().LeadTransferee; transferee != raft.None {
		if now < h.transferEnd {
			return true
		}
		c.proposer.failedTransferee = transferee
		c.raft.node.TransferLeader(c.raft.id) // This cancels the transfer.
	}
	if !h.isRetiring && !c.election.MustHandOver() && (!c.isLagging() && !c.isLosingVote() || now < h.nextTransfer) {
		return false
	}
	// A leader that is losing its vote has one attempt before it proposes that change. On slow disks, the
	// timeout has no room for the candidate to store any entries before its new term.
	minIndex := c.position.Index
	if c.isLosingVote() {
		minIndex = c.disk.last.Index
	}
	var candidates []uint64
	c.raft.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != c.raft.id && !progress.IsLearner && progress.Match >= minIndex {
			candidates = append(candidates, id)
		}
	})
	if len(candidates) == 0 {
		return c.election.MustHandOver() || c.position.Index < minIndex
	}
	if len(candidates) > 1 {
		candidates = slices.DeleteFunc(candidates, func(id uint64) bool { return id == c.proposer.failedTransferee })
	}
	if h.transferEnd = now + election.CampaignWindow; c.isLosingVote() {
		// The candidate first stores its term, which takes about as long as a commit. A block meanwhile would make it lose.
		commitAge := time.Duration(c.now.Wall-c.position.Timestamp) * time.Microsecond
		h.transferEnd += min(max(commitAge, 0), 2*election.CampaignWindow)
	}
	h.nextTransfer = h.transferEnd + transferInterval
	c.raft.node.TransferLeader(candidates[c.config.Random.IntN(len(candidates))])
	return true
}
