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

// startWriteOverload keeps more writes in flight than the replicas execute in a second, until the test ends.
// Replica 3 has a quarter of the capacity of the others.
func startWriteOverload(t *testing.T) *fixture {
	const writeCost, writerCount = 2 * time.Millisecond, 600
	f := startFixture(t, cluster.InitOptions{})
	for index, cost := range []time.Duration{writeCost, writeCost, writeCost, 4 * writeCost} {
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

// The fastest quorum sets the write rate, so a slower voter keeps falling behind, and fails reads until each state sync.
func TestKnownIssueWriteOverloadStopsTheReadsOfASlowerVoter(t *testing.T) {
	f := startWriteOverload(t)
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
