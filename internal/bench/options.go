package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

const (
	// minSamplesPerProcess keeps the sample of a run with many processes from being a few answers of each.
	minSamplesPerProcess = 20
	maxRate              = 1e8
	maxDuration          = 24 * time.Hour
)

// Options configures one generator process.
type Options struct {
	Dataset *workload.Dataset
	Process workload.Process
	// ReadRate and WriteRate are the requests per second of all processes together.
	ReadRate, WriteRate float64
	// SearchesReadRate replaces ReadRate with the highest rate that meets the latency target.
	SearchesReadRate bool
	// Start is when the traffic starts. If it is zero, the traffic starts once the process is connected.
	Start time.Time
	// The measurement starts WarmUp after Start and lasts Duration.
	WarmUp, Duration time.Duration
	// Timeout is the time from a call's scheduled arrival after which it counts as timed out.
	Timeout time.Duration
	// SampleCount is the number of answers of all processes that are compared with the model.
	// With 0, the process also keeps no write history.
	SampleCount int
	// AuditsAllWrites reads back the document of every applied write at the end, and not only SampleCount of them.
	AuditsAllWrites bool
	BypassJoinIndex bool

	// ClusterFile and AdminKeyFile are the paths of cluster.json and admin.key.
	ClusterFile, AdminKeyFile string
	// ReadReplicaCount, unless 0, sends the reads to that many replicas, the first ones of the cluster file.
	ReadReplicaCount int
	// Endpoints, unless empty, replaces the cluster file's endpoints for reads and writes.
	Endpoints []string
	// ActiveEndpoints, MaxAttempts and ProofCacheBytes are the SDK's options of the same names.
	ActiveEndpoints, MaxAttempts, ProofCacheBytes int
	// CompressResponses is the SDK's option too.
	CompressResponses bool
	TLSConfig         *tls.Config

	// OnStart, unless nil, is called once the process is connected, before it sends traffic.
	OnStart func() error
	// Progress receives one line for each stage.
	Progress io.Writer
}

// Validate checks the options that do not depend on the cluster.
func (o *Options) Validate() error {
	if err := o.Process.Validate(); err != nil {
		return err
	}
	isValidRate := func(rate float64) bool { return rate >= 0 && rate <= maxRate }
	switch {
	case !isValidRate(o.ReadRate):
		return fmt.Errorf("read rate is %v, expected 0 to %v", o.ReadRate, maxRate)
	case !isValidRate(o.WriteRate):
		return fmt.Errorf("write rate is %v, expected 0 to %v", o.WriteRate, maxRate)
	case o.Duration <= 0 || o.Duration > maxDuration:
		return fmt.Errorf("duration is %v, expected more than 0 and at most %v", o.Duration, maxDuration)
	case o.WarmUp < 0 || o.WarmUp > maxDuration:
		return fmt.Errorf("warm-up is %v, expected 0 to %v", o.WarmUp, maxDuration)
	case o.Timeout <= 0:
		return fmt.Errorf("timeout is %v, expected more than 0", o.Timeout)
	case o.SampleCount < 0:
		return fmt.Errorf("sample count is %d, expected 0 or more", o.SampleCount)
	case o.ReadReplicaCount < 0:
		return fmt.Errorf("read replica count is %d, expected 0 (all) or more", o.ReadReplicaCount)
	case o.ReadReplicaCount > 0 && len(o.Endpoints) > 0:
		return errors.New("a read replica count cannot be combined with explicit endpoints")
	case o.Process.Count > 1 && o.SearchesReadRate:
		return fmt.Errorf("the search for the highest read rate needs 1 generator, not %d", o.Process.Count)
	case o.Process.Count > 1 && o.Start.IsZero():
		return fmt.Errorf("%d generators need a common start time", o.Process.Count)
	}
	return nil
}

func (o *Options) countOwnSamples() int {
	if o.SampleCount == 0 || o.Process.Count == 1 {
		return o.SampleCount
	}
	return max(minSamplesPerProcess, o.SampleCount/o.Process.Count)
}

func (o *Options) logProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(o.Progress, format+"\n", arguments...)
}
