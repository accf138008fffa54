// Package injector runs a local cluster of replica processes, and injects seeded faults into it while
// package traffic records its clients.
package injector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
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
	// memberIndexes has the index in the roster of each replica. A replica is an endpoint of the manifest,
	// which a new member takes over when it replaces a voter.
	memberIndexes []uint32
	forwarders    []*http.Server
	// heavyClient is nil until a fault needs it.
	heavyClient *heavyClient
	// checkedLogBytes is the length of each replica's log at the last call of checkLogs.
	checkedLogBytes []int
}

// start creates and starts the cluster. The caller calls close, also after an error.
func (b *testbed) start(ctx context.Context) (err error) {
	directory := filepath.Join(b.Directory, "cluster")
	// The public schema has no quotas, which would refuse a part of an overload.
	if b.schema, err = catalog.ParsePublic([]byte(getSchemaJSON(b.Seed))); err != nil {
		return err
	}
	err = cluster.Init(ctx, cluster.InitOptions{Directory: directory, SchemaJSON: b.schema.JSON, Replicas: b.ReplicaCount, Settings: b.Settings, Genesis: b.Dataset.Genesis})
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
	for index, process := range b.cluster.Replicas {
		b.memberIndexes = append(b.memberIndexes, uint32(index))
		proxy, err := newLiar(b.manifest.Endpoints[index])
		if err != nil {
			return err
		}
		b.liars = append(b.liars, proxy)
		if err := errors.Join(b.connectMember(process, index), process.Start()); err != nil {
			return err
		}
	}
	_, err = b.waitUntilRecovered(ctx)
	return err
}

// connectMember routes the connections that process dials through the network, and sets its WriteCost.
func (b *testbed) connectMember(process *cluster.Process, replica int) error {
	loaded, err := config.Load(process.Directory)
	if err != nil {
		return err
	}
	loaded.Peers, err = b.network.addMember(loaded.Index, member{replica: replica, address: loaded.PeerListen}, b.ReplicaCount+b.countReplacements())
	return errors.Join(err, loaded.Save(process.Directory), process.SetFaults(config.Faults{WriteCost: b.WriteCost}))
}

func (b *testbed) close() {
	if b.cluster != nil {
		b.cluster.Kill()
	}
	b.network.close()
	for _, proxy := range b.liars {
		proxy.server.Close()
	}
	for _, forwarder := range b.forwarders {
		forwarder.Close()
	}
	if b.heavyClient != nil {
		b.heavyClient.Close()
	}
}

func (b *testbed) fetchStatus(ctx context.Context, replica int) (api.Status, error) {
	return fetchProcessStatus(ctx, b.cluster.Replicas[replica])
}

func fetchProcessStatus(ctx context.Context, process *cluster.Process) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return process.FetchStatus(ctx)
}

// waitUntil calls check until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func() error) error {
	return pollUntil(ctx, statusPollInterval, check)
}

func pollUntil(ctx context.Context, interval time.Duration, check func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !traffic.Sleep(ctx, interval) {
			return fmt.Errorf("waited for up to %v: %w", recoveryTimeout, err)
		}
	}
}

// waitUntilRecovered returns the leader once every replica votes, follows that leader, and serves a
// root that was created after the call. So a later fault of a minority leaves a quorum.
func (b *testbed) waitUntilRecovered(ctx context.Context) (leader int, err error) {
	return b.waitUntilServing(ctx, b.cluster.Replicas, b.ReplicaCount)
}

// waitUntilServing is waitUntilRecovered for processes in an epoch of voterCount voters. leader is
// an index of processes, or -1 if another voter leads.
func (b *testbed) waitUntilServing(ctx context.Context, processes []*cluster.Process, voterCount int) (leader int, err error) {
	start := time.Now()
	err = waitUntil(ctx, func() error {
		var members, leaders []uint32
		for _, process := range processes {
			name := filepath.Base(process.Directory)
			if !process.IsRunning() {
				b.recorder.RecordFailure(fmt.Errorf("%s exited by itself; its log ends with:\n%s", name, process.ReadLogTail()))
				return errors.Join(fmt.Errorf("%s keeps exiting", name), process.Start())
			}
			status, err := fetchProcessStatus(ctx, process)
			if err != nil {
				return fmt.Errorf("%s has no status: %w", name, err)
			}
			rootTime := status.Time.Add(-time.Duration(status.RootAgeSeconds * float64(time.Second)))
			isVoting := (status.Role == "leader" || status.Role == "follower") && status.Leader != nil && status.VoterCount == voterCount
			if status.State != api.Serving || !isVoting || rootTime.Before(start) {
				return fmt.Errorf("%s has not recovered: %+v", name, status)
			}
			members, leaders = append(members, status.Replica), append(leaders, *status.Leader)
		}
		leader = slices.Index(members, leaders[0])
		if slices.Max(leaders) != slices.Min(leaders) || leader < 0 && len(processes) == voterCount {
			return fmt.Errorf("the members %v follow the leaders %v, expected one of them", members, leaders)
		}
		return nil
	})
	return leader, err
}
