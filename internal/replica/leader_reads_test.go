package replica

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

func TestOnlyTheLeaderOfManyReplicasLimitsReads(t *testing.T) {
	const offeredCount = 100
	now, maxReplicaCount := time.Now(), newLeaderReadLimit().maxReplicaCount
	for status, expected := range map[consensus.Status]int{
		{HasLeader: true, Leader: 1, ReplicaCount: maxReplicaCount + 1}: busyLeaderReadRate,
		{HasLeader: true, Leader: 1, ReplicaCount: maxReplicaCount}:     offeredCount,
		{HasLeader: true, Leader: 2, ReplicaCount: maxReplicaCount + 1}: offeredCount,
	} {
		limit, admittedCount := newLeaderReadLimit(), 0
		for range offeredCount {
			if limit.check(func() time.Time { return now }, 1, &status) == nil {
				admittedCount++
			}
		}
		if admittedCount != expected {
			t.Errorf("replica 1 with status %+v admitted %d reads, expected %d", status, admittedCount, expected)
		}
	}
}
