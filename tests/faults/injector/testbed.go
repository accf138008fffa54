// Package injector runs a local cluster of replica processes, and injects seeded faults into it while
// package traffic records its clients.
package injector

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

const (
	// recoveryTimeout limits the time from a fault's end until every replica votes and serves again.
	recoveryTimeout    = 60 * time.Second
	statusPollInterval = 50 * time.Millisecond
	statusTimeout      = 2 * time.Second
)

// testbed is a running cluster with a proxy on every link between replicas, and one in front of
// each replica's client address.
type testbed struct {
	Options
	cluster  *cluster.Cluster
	manifest *manifest.Manifest
	adminKey *proofjoin.Key
	schema   *schema.Schema
	network  *network
	liars    []*liar
	recorder *history.Recorder
	traffic  *traffic.Traffic
	// checkedLogBytes is the length of each replica's log at the last call of checkLogs.
	checkedLogBytes []int
}

// start creates and starts the cluster. The caller calls close, also after an error.
func (b *testbed) start(ctx context.Context) (err error) {
	directory := filepath.Join(b.Directory, "cluster")
	err = cluster.Init(ctx, cluster.InitOptions{Directory: directory, Replicas: b.ReplicaCount, Settings: b.Settings, Genesis: b.Dataset.Genesis})
	if err != nil {
		return err
	}
	if b.cluster, err = cluster.Open(directory, b.Start); err != nil {
		return err
	}
	if b.manifest, err = manifest.Load(b.cluster.ManifestPath()); err != nil {
		return err
	}
	if b.adminKey, err = proofjoin.LoadKey(b.cluster.AdminKeyPath()); err != nil {
		return err
	}
	if b.schema, err = schema.Parse([]byte(socialschema.JSON)); err != nil {
		return err
	}
	for index, process := range b.cluster.Replicas {
		replicaConfig, err := config.Load(process.Directory)
		if err != nil {
			return err
		}
		if replicaConfig.Peers, err = b.network.addLinks(index, replicaConfig.Peers); err != nil {
			return err
		}
		proxy, err := newLiar(b.manifest.Endpoints[index])
		if err != nil {
			return err
		}
		b.liars = append(b.liars, proxy)
		if err := errors.Join(replicaConfig.Save(process.Directory), process.Start()); err != nil {
			return err
		}
	}
	_, err = b.waitUntilRecovered(ctx)
	return err
}

func (b *testbed) close() {
	if b.cluster != nil {
		b.cluster.Kill()
	}
	b.network.close()
	for _, proxy := range b.liars {
		proxy.server.Close()
	}
}

func (b *testbed) fetchStatus(ctx context.Context, replica int) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return b.cluster.Replicas[replica].FetchStatus(ctx)
}

// waitUntil calls check until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !traffic.Sleep(ctx, statusPollInterval) {
			return fmt.Errorf("waited for up to %v: %w", recoveryTimeout, err)
		}
	}
}

// waitUntilRecovered returns the leader once every replica votes, follows that leader, and serves a
// root that was created after the call. So a later fault of a minority leaves a quorum.
func (b *testbed) waitUntilRecovered(ctx context.Context) (leader int, err error) {
	start := time.Now()
	err = waitUntil(ctx, func() error {
		var leaders []uint32
		for replica, process := range b.cluster.Replicas {
			if !process.IsRunning() {
				b.recorder.RecordFailure(fmt.Errorf("replica %d exited by itself; its log ends with:\n%s", replica, process.ReadLogTail()))
				return errors.Join(fmt.Errorf("replica %d keeps exiting", replica), process.Start())
			}
			status, err := b.fetchStatus(ctx, replica)
			if err != nil {
				return fmt.Errorf("replica %d has no status: %w", replica, err)
			}
			rootTime := status.Time.Add(-time.Duration(status.RootAgeSeconds * float64(time.Second)))
			if status.State != api.Serving || status.Role != "leader" && status.Role != "follower" || status.Leader == nil || rootTime.Before(start) {
				return fmt.Errorf("replica %d has not recovered: %+v", replica, status)
			}
			leaders = append(leaders, *status.Leader)
		}
		if leader = int(leaders[0]); slices.Max(leaders) != slices.Min(leaders) {
			return fmt.Errorf("the replicas follow the leaders %v, expected one", leaders)
		}
		return nil
	})
	return leader, err
}
