package operations

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/social"
)

// The slowest voter of a bare quorum sets the write rate. Replica 3 needs 20 s for writes whose timeouts end after 14 s.
func TestKnownIssueBareQuorumWithoutTheCapacityFailsWrites(t *testing.T) {
	const writeCount, writeInterval, writeCost = 400, 10 * time.Millisecond, 50 * time.Millisecond
	f := startFixture(t, cluster.InitOptions{})
	requireNoError(t, f.Replicas[0].Stop())
	f.mustWriteProfiles(1)
	countFailedWrites := func() int64 {
		var writers sync.WaitGroup
		var failureCount atomic.Int64
		for number := range writeCount {
			writers.Go(func() {
				_, err := f.client.NewSession().Write(t.Context(), f.key, social.PutProfile(fmt.Sprint("user", number), "name", ""))
				if errors.Is(err, proofjoin.ErrUnavailable) || errors.Is(err, proofjoin.ErrStaleRoot) {
					failureCount.Add(1)
				} else if err != nil {
					t.Errorf("write %d has error %v, expected none, ErrUnavailable or ErrStaleRoot", number, err)
				}
			})
			time.Sleep(writeInterval)
		}
		writers.Wait()
		return failureCount.Load()
	}
	if count := countFailedWrites(); count > 0 {
		t.Fatalf("without a WriteCost, %d of %d writes failed, expected none", count, writeCount)
	}
	requireNoError(t, f.Replicas[3].SetFaults(config.Faults{WriteCost: writeCost}))
	count := countFailedWrites()
	if t.Logf("with a WriteCost of %v, %d of %d writes failed", writeCost, count, writeCount); count == 0 {
		t.Error("no write failed, expected at least one while the known issue exists")
	}
}
