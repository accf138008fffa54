// Package faults holds the short form of the fault run. docs/faultcheck.md describes the full one.
package faults

import (
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/injector"
)

// coresPerRun leaves a run spare capacity, which its deadlines of 3 s assume. With fewer cores, the runs take turns.
const coresPerRun = 5

// Each run has one pass, so its faults are aimed at the leader.
func TestPromisesHoldUnderFaults(t *testing.T) {
	executable := clustertest.GetExecutableExclusively(t)
	slots := make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerRun, 1))
	proxyLies := slices.DeleteFunc(injector.ListKinds(), func(kind string) bool {
		return !strings.HasPrefix(kind, "lie-") || strings.HasPrefix(kind, "lie-time-")
	})
	newOptions := func(kinds ...string) injector.Options {
		return injector.Options{ReplicaCount: 4, Settings: config.Settings{Memory: 256 << 20}, ReadRate: 20, WriteRate: 100, Kinds: kinds}
	}
	heavyClients := newOptions("heavy-array-write", "heavy-slow-downloads", "heavy-stalled-uploads")
	heavyClients.Settings.Memory = 512 << 20 // A smaller replica refuses a response of 33 MB.
	maintenance := newOptions("schema-change/account-deletion/kill-all", "schema-change/kill-all", "slow-steps/account-deletion")
	maintenance.SchemaChangeTimeout = 2 * time.Minute
	// 12 replicas use the relay tree.
	slowLinks := newOptions("slow-links", "slow-links-inbound", "slow-links-outbound")
	slowLinks.ReplicaCount = 12
	if runtime.GOMAXPROCS(0) < coresPerRun { // Fewer cores carry them only with fewer blocks and calls.
		slowLinks.Settings.BlockInterval, slowLinks.WriteRate, slowLinks.SingleReplicaRate = config.Duration(200*time.Millisecond), 20, 1
	}
	for _, run := range []struct {
		name    string
		options injector.Options
		// hasMinorityWrites means that some fault lets clients write to replicas without a quorum.
		hasMinorityWrites bool
	}{
		{"lies", newOptions(append(proxyLies, "lie-time-frozen", "lie-time-future-committed")...), false},
		{"crashes", newOptions(
			"kill", "pause", "lag", "partition-even", "partition-outbound", "replica-clock+1h", "replica-clock-10s", "client-clock-1h",
			"old-disk", "corrupt-log", "kill-all-empty-disk",
		), true},
		{"membership", newOptions("member-replace-kill-leader", "member-replace-kill-all", "member-remove-kill-after-erasure", "member-replace-isolated"), true},
		{"maintenance", maintenance, true},
		{"heavy clients", heavyClients, false},
		{"write overload", newOptions("write-overload"), false},
		{"slow links", slowLinks, false},
	} {
		t.Run(run.name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			report := runFaults(t, executable, run.options)
			t.Log(report)
			missing := slices.DeleteFunc(slices.Clone(run.options.Kinds), func(kind string) bool { return report.Faults[kind] != nil })
			if !report.IsPassed() || len(missing) > 0 || run.hasMinorityWrites && report.MinorityWriteCount == 0 {
				t.Errorf("the run has the violations %v, lacks the faults %q and has %d writes to a minority (expected: %t)",
					report.ViolationCounts, missing, report.MinorityWriteCount, run.hasMinorityWrites)
			}
		})
	}
}

// runFaults injects each of options.Kinds once, and checks the history.
func runFaults(t *testing.T, executable string, options injector.Options) *history.Report {
	t.Helper()
	dataset, err := workload.NewDataset(workload.Default(), 0.005)
	if err != nil {
		t.Fatal(err)
	}
	options.Directory, options.Dataset, options.Progress = t.TempDir(), dataset, t.Output()
	options.Seed, options.FaultCount = 1, len(options.Kinds)
	options.Start = cluster.StartOptions{Executable: executable, Environment: []string{"GOMAXPROCS=2"}}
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
	return report
}
