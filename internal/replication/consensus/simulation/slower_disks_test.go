package simulation

import (
	"testing"
	"time"
)

// A failover takes three writes in a row, each of 0.6 to 1.2 s here.
func TestKnownIssueFailoverOnSlowerDisksExceedsTheLimit(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t, options{seed: 1, voterCount: 4, latency: 40 * time.Millisecond, keys: newKeyring(t, 4)})
	for _, m := range c.machines {
		m.diskLatency = 1200 * time.Millisecond
	}
	c.runFor(5 * time.Second)
	duration := c.measureLeaderCrash()
	if requireNoViolation(t, c); duration <= failoverLimit {
		t.Errorf("the failover took %v, expected over %v while the known issue exists", duration, failoverLimit)
	}
}
