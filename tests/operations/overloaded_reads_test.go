package operations

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// overloadWriteCost is the time of a write on the fastest quorum.
const overloadWriteCost = 2 * time.Millisecond

// startWriteOverload keeps more writes in flight than the replicas execute in a second, until the test ends.
// A write takes slowWriteCost on replica 3.
func startWriteOverload(t *testing.T, slowWriteCost time.Duration) *fixture {
	const writerCount = 600
	f := startFixture(t, cluster.InitOptions{})
	for index, cost := range []time.Duration{overloadWriteCost, overloadWriteCost, overloadWriteCost, slowWriteCost} {
		requireNoError(t, f.Replicas[index].SetFaults(config.Faults{WriteCost: cost}))
	}
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for number := range writerCount {
		writers.Go(func() {
			for session := f.client.NewSession(); t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = session.Write(t.Context(), f.key, social.PutProfile(fmt.Sprint("user", number), "name", "")) // An overload refuses writes.
			}
		})
	}
	return f
}

// readWithNewClient makes a client's first read, which needs a nonce exchange.
func (f *fixture) readWithNewClient(ctx context.Context, options proofjoin.Options) error {
	client, err := proofjoin.Open(f.ManifestPath(), options)
	if err != nil {
		return err
	}
	defer client.Close()
	result, err := client.NewSession().Query(ctx, proofjoin.From("profiles").Where("owner", proofjoin.Equal, "user0").Build())
	if err == nil {
		result.Release()
	}
	return err
}

// Without pacing, replica 3 would fall behind by 0.4 s in each second.
func TestSlowerVoterKeepsServingReadsInAWriteOverload(t *testing.T) {
	const maxRootAge = 3 * time.Second
	f := startWriteOverload(t, overloadWriteCost*8/5)
	clustertest.WaitUntil(t, "the slower voter executes 15 s of writes", func() error {
		status := f.waitForStatus(3, "reports", func(api.Status) bool { return true })
		if status.RootAgeSeconds > maxRootAge.Seconds() {
			t.Fatalf("the slower voter's root is %.1f s old, expected at most %v", status.RootAgeSeconds, maxRootAge)
		}
		requireNoError(t, f.readWithNewClient(t.Context(), proofjoin.Options{Endpoints: []string{f.getEndpoint(3)}}))
		if count := f.fetchCounter(3, "writes_executed_total"); count < 4500 {
			return fmt.Errorf("it has executed %d", count)
		}
		return nil
	})
}

func TestStuckVoterDoesNotLimitTheWrites(t *testing.T) {
	f := startWriteOverload(t, time.Hour)
	clustertest.WaitUntil(t, "the quorum executes writes", func() error {
		if count := f.fetchCounter(0, "writes_executed_total"); count < 3000 {
			return fmt.Errorf("it has executed %d", count)
		}
		return nil
	})
	if pace := f.fetchCounter(f.findLeader(), "write_pace_units_per_second"); pace != 0 {
		t.Errorf("the leader limits its blocks to %d units a second, expected no limit", pace)
	}
}

// The leader gives up at most half of the quorum's capacity, so this voter keeps falling behind, and fails reads until each state sync.
func TestKnownIssueWriteOverloadStopsTheReadsOfASlowerVoter(t *testing.T) {
	f := startWriteOverload(t, 4*overloadWriteCost)
	clustertest.WaitUntil(t, "the slower voter fails a read", func() error {
		if status := f.waitForStatus(3, "reports", func(api.Status) bool { return true }); status.RootAgeSeconds < 2 {
			return fmt.Errorf("its root is only %.1f s old", status.RootAgeSeconds)
		}
		if f.readWithNewClient(t.Context(), proofjoin.Options{Endpoints: []string{f.getEndpoint(3)}, Timeout: 2 * time.Second}) == nil {
			return errors.New("it has answered")
		}
		return nil
	})
	// A new client that knows every replica is not affected.
	for range 3 {
		requireNoError(t, f.readWithNewClient(t.Context(), proofjoin.Options{}))
	}
}

// The leader has not waited for this voter, which must execute its whole backlog before it can sign.
func TestKnownIssueQuorumWaitsForTheBacklogOfASlowerVoter(t *testing.T) {
	const slower, maxGap = 3, 3 * time.Second
	f := startWriteOverload(t, 5*overloadWriteCost)
	f.waitForStatus(slower, "lags", func(status api.Status) bool { return status.RootAgeSeconds > 2.5 })
	f.Replicas[0].Kill()
	f.waitForStatus(1, "has had no certificate for over 3 s", func(status api.Status) bool {
		return status.RootAgeSeconds > (maxGap + time.Second).Seconds()
	})
}
