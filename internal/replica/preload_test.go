package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// The clock is simulated, and the preload outlasts the test. journal/bugs/slow-restarts.md has the runs of real processes.
func TestKnownIssueReplayWaitsForTheCacheToLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage, maxDelay = 5 * time.Second, 3 * time.Second
		p, start := &pipeline{replica: &Replica{faults: newFaultInjector(t.TempDir())}}, time.Now()
		block := &checkedBlock{writes: make([]*write.Signed, 8000)}
		block.Timestamp = start.Add(-outage).UnixMicro()
		gate := preloadGate{deadline: start.Add(maxReplayTime)}
		if gate.waitForPreload(t.Context(), p, block); time.Since(start) <= maxDelay {
			t.Errorf("the replay waited only %s, so the known issue may be fixed; measure a restart, and update docs/known-issues.md", time.Since(start))
		}
	})
}
