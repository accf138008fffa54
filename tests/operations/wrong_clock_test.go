package operations

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// requireClockFault waits until the replica reports reason, and requires that it is not ready.
func (f *fixture) requireClockFault(index int, reason string) {
	f.t.Helper()
	f.waitForStatus(index, "reports its clock", func(status api.Status) bool {
		return status.State == api.CatchingUp && strings.Contains(status.Reason, reason)
	})
	if result := sendRequest(f.t, http.MethodGet, f.getEndpoint(index)+api.ReadyPath, nil); result.statusCode != http.StatusServiceUnavailable {
		f.t.Errorf("%s has status %d, expected %d", api.ReadyPath, result.statusCode, http.StatusServiceUnavailable)
	}
}

func TestVoterWithAFastClockIsNotReady(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.requireAcknowledged(3)
	requireNoError(t, f.Replicas[3].SetFaults(config.Faults{ClockOffset: 3 * time.Second}))
	f.requireClockFault(3, "ahead of the leader's")
	requireNoError(t, f.Replicas[3].SetFaults(config.Faults{}))
	f.waitUntilVoting(3)
}

func TestSoleVoterResumesAfterAClockStepIsUndone(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.requireAcknowledged(0)
	requireNoError(t, f.Replicas[0].SetFaults(config.Faults{ClockOffset: 24 * time.Hour}))
	f.requireClockFault(0, "the clock has stepped")
	requireNoError(t, f.Replicas[0].SetFaults(config.Faults{}))
	f.waitUntilVoting(0)
	f.requireAcknowledged(0)
}
