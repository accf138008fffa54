package injector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

// HistoryFileName names the history in Options.Directory.
const HistoryFileName = "history.jsonl"

// warmUpTime lets the clients with wrong clocks exchange their nonces before the first fault.
const warmUpTime = 2 * time.Second

// Options describes a run.
type Options struct {
	// Directory receives the cluster, with its logs, and the history.
	Directory    string
	ReplicaCount int
	Settings     config.Settings
	// Start must name a binary that was built with the tag "faultinjection".
	Start   cluster.StartOptions
	Dataset *workload.Dataset
	// The rates are those of traffic.Options.
	ReadRate, WriteRate, SingleReplicaRate float64
	// WriteCost is added to the execution of each write, so that the write capacity is known and does not depend on the machine.
	WriteCost time.Duration
	// Seed fixes the pin settings, the workload, and the order, duration and parameters of the faults.
	Seed uint32
	// Kinds names the faults; "a/b" is b during a. The run injects them in passes, each in a new order, up to FaultCount.
	Kinds      []string
	FaultCount int
	// Interval separates the recovery from the next fault. Near the capacity, the backlog of an outage needs it.
	Interval time.Duration
	// SchemaChangeTimeout, unless 0, replaces the 10 minutes in which each schema change must finish.
	SchemaChangeTimeout time.Duration
	// Progress receives a line for each fault.
	Progress io.Writer
}

// Run injects the faults and writes the history. An error means that the run could not start or be
// recorded; whatever goes wrong in the cluster is part of the history.
func Run(ctx context.Context, options Options) (err error) {
	if options.ReplicaCount < 4 || len(options.Kinds) == 0 {
		return fmt.Errorf("the run has %d replicas and %d kinds of fault, expected at least 4 and 1", options.ReplicaCount, len(options.Kinds))
	}
	for _, kind := range options.Kinds {
		if err := checkKind(kind); err != nil {
			return err
		}
	}
	b := &testbed{Options: options, network: newNetwork(), checkedLogBytes: make([]int, options.ReplicaCount)}
	defer b.close()
	b.recorder, err = history.Create(filepath.Join(b.Directory, HistoryFileName), history.Header{Workload: b.Dataset.Spec, Scale: b.Dataset.Scale})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.recorder.Close()) }()
	if err := b.start(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	trafficOptions := traffic.Options{
		Manifest: b.manifest, AdminKey: b.adminKey, Dataset: b.Dataset, Seed: b.Seed, ReadRate: b.ReadRate, WriteRate: b.WriteRate,
		SingleReplicaRate: b.SingleReplicaRate, Recorder: b.recorder, StallDirectory: b.Directory,
	}
	for _, proxy := range b.liars {
		trafficOptions.ProxyEndpoints = append(trafficOptions.ProxyEndpoints, proxy.server.URL)
	}
	if b.traffic, err = traffic.Start(ctx, trafficOptions); err != nil {
		return err
	}
	traffic.Sleep(ctx, warmUpTime)
	if err := b.injectFaults(ctx); err != nil {
		b.recorder.RecordFailure(err)
	}
	b.traffic.Finish(ctx)
	if err := b.checkStoredState(ctx); err != nil {
		b.recorder.RecordFailure(err)
	}
	b.checkLogs(false)
	return nil
}

// injectFaults stops at the first fault that cannot be injected, or from which a replica does not recover.
func (b *testbed) injectFaults(ctx context.Context) error {
	leader, err := b.waitUntilRecovered(ctx)
	kinds, activity := slices.Clone(b.Kinds), storeActivity{}
	for index := 0; index < b.FaultCount && err == nil; index++ {
		random := rand.New(rand.NewPCG(uint64(b.Seed), uint64(index)))
		if index%len(kinds) == 0 {
			random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		r := b.newRound(ctx, random, index/len(kinds), leader)
		r.fault.Kind = kinds[index%len(kinds)]
		if leader, err = r.run(); err != nil {
			err = fmt.Errorf("fault %s (%s): %w", r.fault.Kind, r.fault.Detail, err)
		}
		b.checkLogs(r.expectsErrors)
		activity.sample(ctx, b.cluster.Replicas)
		fmt.Fprintf(b.Progress, "%v %d/%d %s (%s): held %v, recovered in %v\n", r.fault.Start, index+1, b.FaultCount, r.fault.Kind, r.fault.Detail,
			r.fault.End.Sub(r.fault.Start).Round(time.Millisecond), r.fault.Recovered.Sub(r.fault.End).Round(time.Millisecond))
		if b.Interval > 0 && err == nil && traffic.Sleep(ctx, b.Interval) {
			leader, err = b.waitUntilRecovered(ctx)
		}
	}
	fmt.Fprintln(b.Progress, activity)
	return err
}

// checkStoredState stops the replicas and recomputes every hash and index of each from its disk.
func (b *testbed) checkStoredState(ctx context.Context) error {
	if err := b.cluster.Stop(); err != nil {
		return err
	}
	var group errgroup.Group
	for replica, process := range b.cluster.Replicas {
		group.Go(func() error {
			var output strings.Builder
			if err := cluster.Check(ctx, process.Directory, &output, io.Discard); err != nil {
				return fmt.Errorf("check the stored state of replica %d: %w", replica, err)
			}
			if cluster.HasWarnings(output.String()) {
				return fmt.Errorf("replica %d stores documents that the current rules exclude:\n%s", replica, &output)
			}
			return nil
		})
	}
	return group.Wait()
}

// round is the injection of one fault.
type round struct {
	*testbed
	ctx    context.Context
	random *rand.Rand
	fault  history.Fault
	leader int
	// order lists all replicas at random, except that the leader is first or last. minority is a prefix of it.
	order, minority []int
	// duration is how long the fault holds once it is injected.
	duration time.Duration
	// mayHaveUnreadDamage holds the replicas whose files the fault damaged.
	mayHaveUnreadDamage map[int]bool
	// expectsErrors means that the fault gives a replica a reason to log an error.
	expectsErrors bool
}

// newRound aims even passes at the leader. Every third pass has brief faults, which end during an
// election; the others outlast the limit of a failover, and often the default freshness bound.
func (b *testbed) newRound(ctx context.Context, random *rand.Rand, pass, leader int) *round {
	r := &round{testbed: b, ctx: ctx, random: random, leader: leader, mayHaveUnreadDamage: map[int]bool{}}
	followers := slices.DeleteFunc(random.Perm(b.ReplicaCount), func(replica int) bool { return replica == leader })
	if r.order = append([]int{leader}, followers...); pass%2 == 1 {
		slices.Reverse(r.order)
	}
	maxMinority := b.ReplicaCount - b.manifest.Quorum
	r.minority = r.order[:min(1+random.IntN(maxMinority+1), maxMinority)]
	if r.duration = r.drawDuration(3500*time.Millisecond, 6500*time.Millisecond); pass%3 == 2 {
		r.duration = r.drawDuration(100*time.Millisecond, 2*time.Second)
	}
	r.fault.Detail = fmt.Sprintf("leader %d, minority %v", leader, r.minority)
	return r
}

func (r *round) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(r.random.Int64N(int64(longest-shortest)))
}

func (r *round) addDetail(format string, arguments ...any) {
	r.fault.Detail += ", " + fmt.Sprintf(format, arguments...)
}

// run injects the fault, holds it, heals it, and returns the leader after the recovery.
func (r *round) run() (leader int, err error) {
	fault := &r.fault
	defer r.recorder.Record(history.Event{Fault: fault})
	fault.Start = r.recorder.Now()
	defer r.measurePeakMemory()()
	heal, err := r.injectKinds(strings.Split(fault.Kind, overlapSeparator))
	if fault.Injected = r.recorder.Now(); err == nil {
		traffic.Sleep(r.ctx, r.duration)
	}
	if fault.Healing = r.recorder.Now(); heal != nil {
		err = errors.Join(err, heal())
	}
	if fault.End = r.recorder.Now(); err == nil {
		leader, err = r.waitUntilRecovered(r.ctx)
	}
	if fault.Recovered = r.recorder.Now(); err != nil || len(r.mayHaveUnreadDamage) == 0 {
		return leader, err
	}
	if err := r.removeUnreadDamage(); err != nil {
		return 0, err
	}
	return r.waitUntilRecovered(r.ctx)
}

// injectKinds injects each of kinds during those before it. The result heals them in reverse order.
func (r *round) injectKinds(kinds []string) (heal func() error, err error) {
	healFirst, err := getInjectors()[kinds[0]](r)
	if err != nil || len(kinds) == 1 {
		return healFirst, err
	}
	healRest, err := r.injectKinds(kinds[1:])
	return func() (err error) {
		for _, heal := range []func() error{healRest, healFirst} {
			if heal != nil {
				err = errors.Join(err, heal())
			}
		}
		return err
	}, err
}

// replicaFault is an injectFunc for one replica.
type replicaFault func(r *round, replica int) (heal func() error, err error)

// applyToMinority returns the injectFunc that applies fault to each replica of the round's minority.
func applyToMinority(fault replicaFault) injectFunc {
	return func(r *round) (func() error, error) {
		var heals []func() error
		healAll := func() (err error) {
			for _, heal := range heals {
				err = errors.Join(err, heal())
			}
			return err
		}
		for _, replica := range r.minority {
			heal, err := fault(r, replica)
			if heal != nil {
				heals = append(heals, heal)
			}
			if err != nil {
				return healAll, err
			}
		}
		return healAll, nil
	}
}
