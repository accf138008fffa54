// Package faults holds the short form of the fault run. docs/promises.md describes the full one.
package faults

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/injector"
)

// The run has every lie, and one fault of each other family, aimed at the leader.
func TestPromisesHoldUnderFaults(t *testing.T) {
	dataset, err := workload.NewDataset(workload.Default(), 0.005)
	if err != nil {
		t.Fatal(err)
	}
	kinds := append(
		slices.DeleteFunc(injector.ListDefaultKinds(), func(kind string) bool {
			return !strings.HasPrefix(kind, "lie-") || strings.HasPrefix(kind, "lie-time-")
		}),
		"kill", "pause", "lag", "partition-even", "partition-outbound", "replica-clock+1h", "replica-clock-10s", "client-clock-1h",
		"old-disk", "corrupt-log", "kill-all-empty-disk",
	)
	options := injector.Options{
		Directory: t.TempDir(), ReplicaCount: 4, Settings: config.Settings{Memory: 256 << 20},
		Start:   cluster.StartOptions{Executable: clustertest.GetExecutableExclusively(t), Environment: []string{"GOMAXPROCS=2"}},
		Dataset: dataset, ReadRate: 20, WriteRate: 100, Seed: 1, Kinds: kinds, FaultCount: len(kinds), Progress: t.Output(),
	}
	if err := injector.Run(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	recorded, err := history.Load(filepath.Join(options.Directory, injector.HistoryFileName))
	if err != nil {
		t.Fatal(err)
	}
	report, err := history.Check(recorded)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	if !report.IsPassed() || len(recorded.Faults) < len(kinds) || report.MinorityWriteCount == 0 {
		t.Errorf("the run has violations %v, %d faults and %d writes to a minority, expected none, %d and some",
			report.ViolationCounts, len(recorded.Faults), report.MinorityWriteCount, len(kinds))
	}
}
