package replica

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

func TestBacklogEndsOnceTheReplicaServes(t *testing.T) {
	for name, test := range map[string]struct {
		isServing bool
		lag       time.Duration
		hasEnded  bool
	}{
		"ahead of the certificates":              {true, -time.Second, true},
		"just behind the certificates":           {true, time.Second, true},
		"far behind the certificates":            {true, 5 * time.Second, false},
		"ahead of a certificate before the sync": {false, -time.Second, false},
	} {
		r := newServingReplica()
		if r.hasTriedSync = true; test.isServing {
			r.window.publish(newTestRoot(1, nil))
		}
		var block consensus.Block
		block.Timestamp = time.Hour.Microseconds()
		r.quorumTimestamp.Store(block.Timestamp + test.lag.Microseconds())
		err := (&pipeline{replica: r}).checkReplaySpeed(&checkedBlock{Block: block}, time.Millisecond)
		if err != nil || r.hasTriedSync == test.hasEnded {
			t.Errorf("%s: hasTriedSync is %t with error %v, expected %t", name, r.hasTriedSync, err, !test.hasEnded)
		}
	}
}
