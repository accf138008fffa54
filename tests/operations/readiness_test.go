package operations

import (
	"net/http"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestReplicaWithASlowClockIsNotReady(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.requireAcknowledged(3)
	requireNoError(t, f.Replicas[3].SetFaults(config.Faults{ClockOffset: -time.Hour}))
	f.waitForStatus(3, "reports an old root", func(status api.Status) bool {
		return status.State == api.CatchingUp && status.RootAgeSeconds > api.MaxReadyRootAge.Seconds()
	})
	if result := sendRequest(t, http.MethodGet, f.getEndpoint(3)+api.ReadyPath, nil); result.statusCode != http.StatusServiceUnavailable {
		t.Errorf("%s has status %d, expected %d", api.ReadyPath, result.statusCode, http.StatusServiceUnavailable)
	}
	requireCommandError(t, "would stop the cluster", f.getMemberArguments("remove", "2", "--quorum", "3")...)
	requireNoError(t, f.Replicas[3].SetFaults(config.Faults{}))
	f.waitUntilVoting(3)
}
