package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A replica is unfit to lead once its execution has been more than
	// maxExecutionLag behind its log, in block time, for unfitTimeout.
	maxExecutionLag = 3 * time.Second
	unfitTimeout    = 200 * time.Millisecond
	// unfitCampaignDelay lets the other voters campaign first. An unfit voter
	// must still campaign, because it may have the only complete log.
	unfitCampaignDelay = time.Second
	// A replica that has not run for minPause campaigns pausedCampaignDelay later for the next
	// pauseMemory. One that keeps pausing would be a leader that is too slow to collect signatures,
	// but not slow enough to be replaced.
	minPause            = 250 * time.Millisecond
	pausedCampaignDelay = 500 * time.Millisecond
	pauseMemory         = time.Second
	// A replica that has run for less than minPause between two pauses of longPause is unfit for the
	// next pauseMemory. As a leader, it would be heard just in time, and need several turns for a certificate.
	longPause = electionTimeout / 2
	// transferInterval is how long an unfit leader proposes blocks between
	// two transfers, in case no voter is fit.
	transferInterval = 500 * time.Millisecond
)

// handover moves the leadership away from a replica that is about to stop or to
// lose its vote, or that does not execute its log. The leader collects the
// signatures, which it cannot do while it copies a state, and proposes deferred
// writes again.
// Times are monotonic.
type handover struct {
	isRetiring        bool
	awaitsCertificate bool
	executedTimestamp int64
	lastFit           time.Duration
	// lastUpdate is the time of the last updateFitness, and pausedUntil ends the last pauseMemory.
	lastUpdate, pausedUntil time.Duration
	// longPauseEnd is the end of the last longPause, and starvedUntil ends the unfitness after two.
	longPauseEnd, starvedUntil time.Duration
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
// the last block of an epoch. Such a replica is fit however far its log is
// ahead: a leader without a state could otherwise hand over to no voter, and
// nobody would collect that certificate.
func (c *Core) SetAwaitsCertificate(isWaiting bool) {
	c.handover.awaitsCertificate = isWaiting
}

func (c *Core) updateFitness() {
	h, now := &c.handover, c.now.Monotonic
	if h.lastUpdate != 0 && now-h.lastUpdate > minPause {
		h.pausedUntil = now + pauseMemory
	}
	if h.lastUpdate != 0 && now-h.lastUpdate > longPause {
		if h.longPauseEnd != 0 && h.lastUpdate-h.longPauseEnd < minPause {
			h.starvedUntil = now + pauseMemory
		}
		h.longPauseEnd = now
	}
	h.lastUpdate = now
	if now >= h.starvedUntil && (h.awaitsCertificate || c.position.Timestamp-h.executedTimestamp <= maxExecutionLag.Microseconds()) {
		h.lastFit = now
	}
}

func (c *Core) isFit() bool {
	return c.now.Monotonic < c.handover.lastFit+unfitTimeout
}

// isLosingVote reports whether the next change removes or demotes this replica.
// A leader that commits it steps down, which costs an election timeout.
func (c *Core) isLosingVote() bool {
	change := c.proposer.change
	return change.RemovesVote(c.config.Self) && change.Sequence == c.position.Membership.ChangeCount+1
}

// tickHandover starts or ends a transfer of the leadership to a random voter
// that is up to date. It reports whether one is running, which bars proposals.
func (c *Core) tickHandover() bool {
	h, now := &c.handover, c.now.Monotonic
	if c.raft.node.BasicStatus().LeadTransferee != raft.None {
		if now < h.transferEnd {
			return true
		}
		c.raft.node.TransferLeader(c.raft.id) // This cancels the transfer.
	}
	if !h.isRetiring && (c.isFit() && !c.isLosingVote() || now < h.nextTransfer) {
		return false
	}
	var candidates []uint64
	c.raft.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != c.raft.id && !progress.IsLearner && progress.Match >= c.position.Index {
			candidates = append(candidates, id)
		}
	})
	if len(candidates) == 0 {
		return false
	}
	h.transferEnd, h.nextTransfer = now+campaignWindow, now+campaignWindow+transferInterval
	c.raft.node.TransferLeader(candidates[c.config.Random.IntN(len(candidates))])
	return true
}
