package operations

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"sync"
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

// sendNonces makes each of the replicas forward a nonce root for every block, until the test ends.
func (f *fixture) sendNonces(indexes ...int) {
	var senders sync.WaitGroup
	f.t.Cleanup(senders.Wait)
	sendNonce := func(ctx context.Context, url string) {
		var body api.NonceRequest
		_, _ = rand.Read(body.Nonce[:])                                                                        // It never fails.
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body.Append(nil))) // The URL is valid.
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
	}
	for _, index := range indexes {
		ctx, url := f.t.Context(), f.getEndpoint(index)+api.NoncePath
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
				senders.Go(func() { sendNonce(ctx, url) })
			}
		})
	}
}

// The voter with the fast clock signs no block with nonces, so no exchange finishes and the clients keep asking.
func TestNoncesStopNoWriteOfAQuorumWithAFastClock(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(1)
	leader := f.findLeader()
	fast, stopped, other := (leader+1)%4, (leader+2)%4, (leader+3)%4
	requireNoError(t, f.Replicas[fast].SetFaults(config.Faults{ClockOffset: 10 * time.Second}))
	f.sendNonces(leader, other)
	f.requireClockFault(fast, "ahead of the leader's")
	f.Replicas[stopped].Kill()
	for range 3 {
		f.mustWriteProfiles(1)
	}
}
