package proofjoin_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

// The steady reads use half of the slots. The burst needs the other half.
func TestQueuedReadsUseTheFreeSlots(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{Endpoints: []string{"http://r0"}, MaxInFlight: 8})
		cluster.delayQueries(func() time.Duration { return 400 * time.Millisecond })
		requireName(t, session, "")
		var readers sync.WaitGroup
		var failedCount atomic.Int32
		readProfile := func() {
			if _, _, err := readName(t.Context(), session); err != nil {
				failedCount.Add(1)
			}
		}
		for range 40 {
			readers.Go(readProfile)
		}
		for range 110 {
			readers.Go(readProfile)
			time.Sleep(100 * time.Millisecond)
		}
		if readers.Wait(); failedCount.Load() > 0 {
			t.Errorf("%d reads failed, expected none", failedCount.Load())
		}
	})
}
