// Package traffic runs SDK clients against a cluster and records every call in a history.
package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	// defaultSingleReplicaRate is the default of Options.SingleReplicaRate.
	defaultSingleReplicaRate = 8
	// roamingInterval separates the calls of the session that moves between those clients.
	roamingInterval = 50 * time.Millisecond
	// finalReadTime is how long reads continue after the last write has its outcome.
	finalReadTime = 500 * time.Millisecond
)

// Options describes the clients of a run.
type Options struct {
	Manifest *manifest.Manifest
	AdminKey *proofjoin.Key
	// Dataset is what the cluster was created with. Nothing else may write to the cluster.
	Dataset *workload.Dataset
	Seed    uint32
	// ReadRate and WriteRate are the arrivals per second of the clients that know every replica.
	// They do not depend on how long calls take. A read arrival may request several pages.
	ReadRate, WriteRate float64
	// SingleReplicaRate, unless 0, is the reads per second, and the writes, of each client that knows one replica.
	SingleReplicaRate float64
	// ProxyEndpoints, unless nil, replaces the manifest's endpoints for some of the clients.
	ProxyEndpoints []string
	Recorder       *history.Recorder
	// StallDirectory is where the time of an fsync is measured.
	StallDirectory string
}

// Traffic is a running set of clients.
type Traffic struct {
	Options
	start         time.Time
	reads         *workload.Reads
	writes        *workload.Writes
	initial       history.Documents
	lastSessionID atomic.Int64
	resolveSlots  chan struct{}
	follower      follower

	// general holds the clients that know every replica, and singleReplica one client for each replica.
	general, singleReplica []*client
	// steppedClock is the clock of some of those clients.
	steppedClock *clock

	stopReads, stopWrites context.CancelFunc
	readers, writers      sync.WaitGroup
}

// Start scans the cluster's initial documents and starts the clients.
func Start(ctx context.Context, options Options) (*Traffic, error) {
	process := workload.Process{Count: 1, Run: options.Seed}
	t := &Traffic{Options: options, reads: options.Dataset.NewReads(process), writes: options.Dataset.NewWrites(process, options.WriteRate)}
	t.resolveSlots = make(chan struct{}, maxResolveCount)
	err := t.createClients()
	if err == nil {
		t.initial, err = scanDocuments(ctx, t.general[0].NewSession())
	}
	if err != nil {
		t.closeClients()
		return nil, fmt.Errorf("start the clients: %w", err)
	}
	t.start = time.Now()
	var readContext, writeContext context.Context
	readContext, t.stopReads = context.WithCancel(ctx)
	writeContext, t.stopWrites = context.WithCancel(ctx)
	t.startArrivals(readContext, &t.readers, t.ReadRate, t.general, t.readFeedSession)
	t.startArrivals(writeContext, &t.writers, t.WriteRate, t.general, t.sendWrites)
	totalRate := cmp.Or(t.SingleReplicaRate, defaultSingleReplicaRate) * float64(len(t.singleReplica))
	t.startArrivals(readContext, &t.readers, totalRate, t.singleReplica, t.readFeedSession)
	t.startArrivals(writeContext, &t.writers, totalRate, t.singleReplica, t.sendWrites)
	t.readers.Go(func() { t.roamBetweenReplicas(readContext) })
	t.follower.Traffic = t
	t.readers.Go(func() { t.follower.followChanges(readContext) })
	for index := range watchCount {
		t.readers.Go(func() { t.watchFeed(readContext, t.general[index%len(t.general)]) })
	}
	t.readers.Go(func() {
		if err := recordStalls(readContext, t.Recorder, t.StallDirectory); err != nil {
			t.Recorder.RecordFailure(fmt.Errorf("measure stalls: %w", err))
		}
	})
	return t, nil
}

// startArrivals calls handle with a random client at Poisson arrivals, until ctx ends.
func (t *Traffic) startArrivals(ctx context.Context, group *sync.WaitGroup, rate float64, clients []*client, handle func(*client)) {
	random := rand.New(rand.NewPCG(uint64(t.Seed), uint64(t.lastSessionID.Add(1))))
	group.Go(func() {
		for next := time.Now(); Sleep(ctx, time.Until(next)); next = next.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
			chosen := clients[random.IntN(len(clients))]
			group.Go(func() { handle(chosen) })
		}
	})
}

// roamBetweenReplicas saves one session after each read and restores it in the client of the next
// replica, so that it meets every replica that lags.
func (t *Traffic) roamBetweenReplicas(ctx context.Context) {
	roaming := t.singleReplica[0].addSession(t, proofjoin.DefaultMaxAge)
	for index := 1; Sleep(ctx, roamingInterval); index++ {
		t.readFeed(roaming, t.drawRequest())
		roaming.client = t.singleReplica[index%len(t.singleReplica)]
		saved, err := roaming.Save()
		if err == nil {
			roaming.Session, err = roaming.client.RestoreSession(saved)
		}
		if err != nil {
			t.Recorder.RecordFailure(fmt.Errorf("move a session to another client: %w", err))
			return
		}
	}
}

// Finish waits for the outcome of every write, stops the clients and records the audit. Every fault
// must have ended, because each replica has to answer at the final height.
func (t *Traffic) Finish(ctx context.Context) {
	defer t.closeClients()
	t.stopWrites()
	t.writers.Wait()
	Sleep(ctx, finalReadTime)
	t.stopReads()
	t.readers.Wait()
	auditor := t.general[0].NewSession()
	if err := errors.Join(t.recordAudit(ctx, auditor), t.follower.readToEnd(ctx, auditor), t.checkEveryReplica(ctx, auditor)); err != nil {
		t.Recorder.RecordFailure(err)
	}
}

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
