package consensus

import (
	"cmp"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/election"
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
	ClockTolerance = election.ClockTolerance
	// MaxClockLag is how far it may be behind. It is also the greatest age at which
	// a block with nonces may reach a voter that signs it.
	MaxClockLag = election.MaxClockLag
	// quorumTimeout is the period of the leader's quorumCheck. It exceeds the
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
