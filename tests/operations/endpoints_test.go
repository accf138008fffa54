package operations

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// advancingClock is the system's wall clock with a monotonic clock that a test can advance.
type advancingClock struct {
	origin time.Time
	offset atomic.Int64
}

func (c *advancingClock) Now() time.Time { return time.Now() }

func (c *advancingClock) Elapsed() time.Duration {
	return time.Since(c.origin) + time.Duration(c.offset.Load())
}

func (f *fixture) waitForAnswerFrom(client *proofjoin.Client, endpoint string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the client reads from "+endpoint, func() error {
		result, err := client.NewSession().Query(f.t.Context(), proofjoin.From("profiles").Limit(1).Build())
		if err == nil && result.Endpoint != endpoint {
			err = fmt.Errorf("the answer came from %s", result.Endpoint)
		}
		return err
	})
}

func TestClientLearnsOfNewReplicas(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	original := f.loadManifest().Endpoints
	clock := &advancingClock{origin: time.Now()}
	idle, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Clock: clock})
	fixed, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: original, Timeout: time.Second})
	added := f.addMember()
	requireNoError(t, f.Replicas[added].Start())
	endpoint := "http://" + loadConfig(t, f.Replicas[added]).ClientListen

	// A non-voter ends no epoch, so a client learns of it after the refresh interval.
	clock.offset.Add(int64(5 * time.Minute))
	f.waitForAnswerFrom(idle, endpoint)

	// A new epoch starts a refresh at once, and the client then outlives every replica of its file.
	mustRunCommand(t, f.getMemberArguments("replace", "1", "2")...)
	f.Replicas[1].Kill()
	f.waitForAnswerFrom(f.client, endpoint)
	f.waitForAnswerFrom(fixed, original[0])
	mustRunCommand(t, f.getMemberArguments("remove", "0", "--quorum", "1")...)
	f.Replicas[0].Kill()
	f.mustWriteProfiles(1)
	if _, err := fixed.NewSession().FetchSchema(t.Context()); err == nil {
		t.Error("a client with its own endpoints got an answer, expected it to use no other endpoint")
	}
}
