package operations

import (
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A backlog drains only at the spare write capacity. WriteCost stands for a slow core, and ExecutionDelay for the time
// that such a core takes to sync a state and load its cache. A slower machine only lengthens the recovery.
// journal/bugs/restart-on-a-slow-core.md has the runs without injected delays.
func TestKnownIssueRestartOnASlowCoreExceedsTheRecoveryTime(t *testing.T) {
	t.Parallel()
	const outage, maxRecoveryTime, writeRate, writeCost = 12 * time.Second, time.Minute, 10, 95 * time.Millisecond
	f := startFixture(t, cluster.InitOptions{})
	keys, slowIndex := f.createAccounts(100), (f.findLeader()+1)%len(f.Replicas)
	slow := f.Replicas[slowIndex]
	slow.Kill()
	var load sync.WaitGroup
	defer load.Wait()
	load.Go(func() {
		f.offerWrites(f.client, keys, writeRate*int((outage+maxRecoveryTime)/time.Second), writeRate, "")
	})
	time.Sleep(outage)

	requireNoError(t, slow.SetFaults(config.Faults{WriteCost: writeCost, ExecutionDelay: outage}))
	requireNoError(t, slow.Start())
	deadline := time.Now().Add(maxRecoveryTime)
	f.waitForStatus(slowIndex, "has synced", func(api.Status) bool { return f.fetchCounter(slowIndex, "state_syncs_total") > 0 })
	f.waitForStatus(slowIndex, "executes blocks", func(status api.Status) bool { return status.ExecutedHeight > status.CheckpointHeight })
	requireNoError(t, slow.SetFaults(config.Faults{WriteCost: writeCost}))
	time.Sleep(time.Until(deadline))
	if status := f.waitForStatus(slowIndex, "reports", func(api.Status) bool { return true }); status.State == api.Serving {
		t.Errorf("the replica serves %s after its start, so the known issue may be fixed; measure a restart, and update docs/known-issues.md", maxRecoveryTime)
	}
	f.waitUntilVoting(slowIndex) // The load has ended.
}
