package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// ReplicaUsage is what one replica's status says about the time of a measurement.
type ReplicaUsage struct {
	Index int `json:"index"`
	// ServesReads means that the generators sent it reads.
	ServesReads bool `json:"serves_reads"`
	// IsLeader and ResidentBytes are the values at the end.
	IsLeader      bool   `json:"leader"`
	ResidentBytes uint64 `json:"resident_bytes"`
	// Cores is the process's CPU time per second.
	Cores            float64 `json:"cores"`
	QueriesPerSecond float64 `json:"queries_per_second"`
	// Error says why the other values are unknown.
	Error string `json:"error,omitempty"`
}

// monitor reads the status of replicas. Each generator process measures its own share of them.
type monitor struct {
	endpoints        []string
	readReplicaCount int
	process          workload.Process
	client           *http.Client
}

func newMonitor(endpoints []string, readReplicaCount int, options *Options) *monitor {
	transport := &http.Transport{TLSClientConfig: options.TLSConfig, DisableKeepAlives: true}
	return &monitor{endpoints, readReplicaCount, options.Process, &http.Client{Transport: transport}}
}

// measureUsage returns the usage of the process's replicas and its own cores from start until end, or until ctx is done.
func (m *monitor) measureUsage(ctx context.Context, start, end time.Time) (replicas []ReplicaUsage, ownCores float64) {
	for index := m.process.Index; index < len(m.endpoints); index += m.process.Count {
		replicas = append(replicas, ReplicaUsage{Index: index, ServesReads: index < m.readReplicaCount})
	}
	sleepUntil(ctx, start)
	var group sync.WaitGroup
	for index := range replicas {
		group.Go(func() {
			if err := m.measureReplica(ctx, &replicas[index], end); err != nil {
				replicas[index].Error = err.Error()
			}
		})
	}
	startTime, startCPU := time.Now(), readOwnCPUTime()
	sleepUntil(ctx, end)
	ownCores = divide((readOwnCPUTime() - startCPU).Seconds(), time.Since(startTime).Seconds())
	group.Wait()
	return replicas, ownCores
}

func (m *monitor) measureReplica(ctx context.Context, usage *ReplicaUsage, end time.Time) error {
	before, err := cluster.FetchStatus(ctx, m.client, m.endpoints[usage.Index])
	if err != nil {
		return err
	}
	sleepUntil(ctx, end)
	after, err := cluster.FetchStatus(ctx, m.client, m.endpoints[usage.Index])
	if err != nil {
		return err
	}
	if !after.StartTime.Equal(before.StartTime) {
		return fmt.Errorf("the replica restarted at %s", after.StartTime.Format(time.RFC3339))
	}
	// The replica's own clock dates its counters, so the delay of a status request does not distort the rates.
	seconds := after.Time.Sub(before.Time).Seconds()
	usage.Cores = round(divide(after.CPUSeconds-before.CPUSeconds, seconds))
	usage.QueriesPerSecond = round(divide(float64(after.QueriesServed-before.QueriesServed), seconds))
	usage.IsLeader, usage.ResidentBytes = after.Role == "leader", after.ResidentBytes
	return nil
}

// waitForPreload returns once no replica that answers reports that it preloads its cache, or ctx is done.
func (m *monitor) waitForPreload(ctx context.Context) {
	const pollInterval = 250 * time.Millisecond
	for _, endpoint := range m.endpoints {
		for {
			status, err := cluster.FetchStatus(ctx, m.client, endpoint)
			if err != nil || !status.IsPreloading || !sleepUntil(ctx, time.Now().Add(pollInterval)) {
				break
			}
		}
	}
}

// countDocuments returns the size of each generated collection, from the most advanced of the first few replicas.
// It returns nil if none of them serves.
func (m *monitor) countDocuments(ctx context.Context) map[string]int64 {
	const maxAsked = 4
	var counts map[string]int64
	var height uint64
	for _, endpoint := range m.endpoints[:min(len(m.endpoints), maxAsked)] {
		if status, err := cluster.FetchStatus(ctx, m.client, endpoint); err == nil && status.CertifiedHeight > height {
			counts, height = map[string]int64{}, status.CertifiedHeight
			for _, collection := range []string{"profiles", "posts", "likes", "moderation", "follows"} {
				counts[collection] = int64(status.Documents[collection])
			}
		}
	}
	return counts
}

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
