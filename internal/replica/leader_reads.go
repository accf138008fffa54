package replica

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

const (
	// A leader of more than maxReplicasPerProcessor replicas for each of its processors needs them for
	// consensus, and is a negligible share of the cluster's read capacity.
	maxReplicasPerProcessor = 200
	// Such a leader answers busyLeaderReadRate reads a second, for clients that know no other replica.
	busyLeaderReadRate = 10
)

// leaderReadLimit keeps reads from delaying the blocks of a large cluster. Admission control does not
// suffice: it reacts to delays, and any delay on the leader is added to every root's age.
type leaderReadLimit struct {
	maxReplicaCount int
	limiter         *rate.Limiter
}

// countProcessors returns the number of threads that can run at once.
func countProcessors() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

func newLeaderReadLimit() leaderReadLimit {
	return leaderReadLimit{maxReplicasPerProcessor * countProcessors(), rate.NewLimiter(busyLeaderReadRate, busyLeaderReadRate)}
}

func (l leaderReadLimit) check(readClock func() time.Time, self uint32, status *consensus.Status) error {
	if status.HasLeader && status.Leader == self && status.ReplicaCount > l.maxReplicaCount && !l.limiter.AllowN(readClock(), 1) {
		return api.Refusef(api.Overloaded, "replica %d leads %d replicas, and answers at most %d reads a second", self, status.ReplicaCount, busyLeaderReadRate)
	}
	return nil
}

// CheckReadLimit counts a read, and returns an *api.Refusal if another replica should answer it.
func (r *Replica) CheckReadLimit() error {
	return r.leaderReads.check(time.Now, r.config.Index, &r.leadership.Load().Status)
}
