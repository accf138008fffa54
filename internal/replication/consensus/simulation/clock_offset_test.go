package simulation

import (
	"fmt"
	"testing"
	"time"
)

// With 16 voters, most heartbeats cross two links.
func TestClockOffsetExcludesTheNetworkDelay(t *testing.T) {
	for _, voterCount := range []int{4, 16} {
		for _, latency := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			t.Run(fmt.Sprint(voterCount, " voters/", latency), func(t *testing.T) {
				c := startSteadyCluster(t, options{seed: *firstSeed, voterCount: voterCount, latency: latency, keys: newKeyring(t, voterCount)})
				leader := c.findLeader()
				c.machines[(int(leader.index)+1)%voterCount].clockOffset = 300 * time.Millisecond
				c.runFor(3 * time.Second)
				for _, m := range c.machines {
					offset, expected := m.process.core.GetStatus().LeaderClockOffset, leader.clockOffset-m.clockOffset
					if deviation := (offset.Estimate - expected).Abs(); deviation > offset.Uncertainty || deviation > latency/2+2*time.Millisecond {
						t.Errorf("replica %d reports %+v, expected %v", m.index, offset, expected)
					}
					if maxUncertainty := 4*latency + 5*time.Millisecond; offset.Uncertainty > maxUncertainty {
						t.Errorf("replica %d reports %+v, expected an uncertainty of at most %v", m.index, offset, maxUncertainty)
					}
				}
			})
		}
	}
}
