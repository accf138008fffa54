package consensus

import (
	"cmp"
	"time"
)

// Time is a reading of a replica's two clocks.
type Time struct {
	// Monotonic has an arbitrary origin and drives every timeout.
	Monotonic time.Duration
	// Wall is in microseconds since the Unix epoch. It may be wrong and may step.
	Wall int64
}

const (
	// TickInterval is how often the driver calls Core.Tick.
	TickInterval = 20 * time.Millisecond
	// ClockTolerance is how far a leader's clock may be ahead of a follower's.
	ClockTolerance = 500 * time.Millisecond
	// MaxClockLag is how far a leader's clock may be behind a follower's,
	// including the delay of the message that carries the reading. It is also the
	// greatest age at which a block with nonces may reach a voter that signs it.
	MaxClockLag          = 2 * time.Second
	clockWarningInterval = 10 * time.Second

	// electionTimeout is the silence of the leader after which the first
	// voter campaigns.
	electionTimeout = time.Second
	// stallTimeout plus the time between blocks is the same limit for a leader
	// that is heard but commits nothing.
	stallTimeout = 1150 * time.Millisecond
	// leaseMargin is how long before those timeouts a voter starts to grant
	// pre-votes, since voters hear the leader's last message at different times.
	leaseMargin = 350 * time.Millisecond
	// staggerStep is the delay in which the number of campaigning voters doubles.
	staggerStep = 200 * time.Millisecond
	// campaignWindow is how long a pre-vote postpones other campaigns.
	campaignWindow = 500 * time.Millisecond
	// quorumTimeout is the period of the leader's CheckQuorum. It exceeds the
	// time that the relay tree needs to bypass a failed relay.
	quorumTimeout = 1500 * time.Millisecond

	// MaxBlockInterval is the longest block interval with which a stalled leader
	// is still replaced within 3 seconds.
	MaxBlockInterval = 500 * time.Millisecond
	// idleInterval is the least time between empty blocks.
	idleInterval = 250 * time.Millisecond
)

// getBlockInterval grows with the cluster because each block costs the leader
// work for every replica, voting or not: 100 ms at 4 replicas, 500 ms at 1,000.
func (c *Core) getBlockInterval() time.Duration {
	return cmp.Or(c.config.BlockInterval, c.getDefaultBlockInterval())
}

func (c *Core) getDefaultBlockInterval() time.Duration {
	return min(100*time.Millisecond+time.Duration(c.replicaCount/50)*TickInterval, MaxBlockInterval)
}

func (c *Core) getHeartbeatInterval() time.Duration {
	return min(c.getDefaultBlockInterval(), 250*time.Millisecond)
}

// getMaxMessageDelay is how much longer than usual a message of the leader may take and still count as
// a contact. It grows with the cluster, whose relay tree is deeper and busier. A block crosses the
// leader's links five times on its way to a read, so the limit keeps that within 2.5 seconds.
func (c *Core) getMaxMessageDelay() time.Duration {
	return min(250*time.Millisecond+time.Duration(c.replicaCount)*time.Millisecond/4, 500*time.Millisecond)
}

// getAcknowledgementLifetime outlasts the time to the next block, and is well
// below quorumTimeout.
func (c *Core) getAcknowledgementLifetime() time.Duration {
	return c.getBlockInterval() * 5 / 4
}

// getClockOffset returns how far the wall clock reading is ahead of t.
func (t Time) getClockOffset(reading int64) time.Duration {
	const limit = 1 << 52 // Saturates instead of overflowing a Duration.
	return time.Duration(min(max(float64(reading)-float64(t.Wall), -limit), limit)) * time.Microsecond
}
