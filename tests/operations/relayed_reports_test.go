package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The leader and the five voters of its row and column are one short of a quorum. Only a relay can tell it of the others.
func TestReportsReachTheLeaderThroughRelays(t *testing.T) {
	const voterCount, columnCount, writeCount = 12, 4, 1
	// A block of one write counts about 400 units, so a slow voter reports less than maxCapacity units a second.
	const writeCost, maxCapacity = 3 * time.Second, 300
	f := startFixture(t, cluster.InitOptions{Replicas: voterCount, NonVoting: 1})
	keys := f.createAccounts(writeCount)
	clustertest.WaitUntil(t, "the leader has the cost of the voters behind its relays", func() error {
		leader := f.findLeader()
		for index := range voterCount {
			var faults config.Faults
			if index/columnCount != leader/columnCount && index%columnCount != leader%columnCount {
				faults.WriteCost = writeCost
			}
			requireNoError(t, f.Replicas[index].SetFaults(faults))
		}
		f.offerWrites(f.client, keys, writeCount, 1000, "")
		if capacity := f.fetchCounter(leader, "write_capacity_units_per_second"); capacity > maxCapacity {
			return fmt.Errorf("replica %d has a capacity of %d units a second, expected at most %d", leader, capacity, maxCapacity)
		}
		return nil
	})
}
