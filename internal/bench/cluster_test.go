package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// runCommand runs the proofjoin binary and returns its standard output.
func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%v: %w\n%s%s", arguments, err, output, &stderr)
	}
	return output, nil
}

func parseSummary(t *testing.T, output []byte, err error) *Summary {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	var summary Summary
	if err := json.Unmarshal(output, &summary); err != nil || bytes.Count(output, []byte("\n")) != 1 {
		t.Fatalf("output is %q, expected one line of JSON: %v", output, err)
	}
	return &summary
}

func requireCorrectRun(t *testing.T, s *Summary) {
	t.Helper()
	if s.AnswersCompared < 100 || s.WritesAudited < 500 || s.WrongAnswers != 0 || s.VerificationFailures != 0 || s.ReadFailures != 0 || s.WriteFailures != 0 ||
		s.DocumentsAfter <= s.DocumentsBefore || s.FeedsPerServerCPUSecond <= 0 || s.GeneratorCores <= 0 || s.SessionSteps == 0 {
		t.Errorf("summary is %+v, expected at least 100 correct answers and 500 audited writes, no failure, new documents and CPU figures", s)
	}
}

func TestOwnClusterWithTLSPrintsEveryRequiredKey(t *testing.T) {
	t.Parallel()
	output, err := runCommand(t, "bench", "--replicas", "4", "--tls", "--memory", "512MiB", "--read-replicas", "1", "--scale", "0.01",
		"--read-rate", "100", "--write-rate", "300", "--warm-up", "1s", "--duration", "3s", "--json")
	summary := parseSummary(t, output, err)
	requireCorrectRun(t, summary)
	for _, key := range strings.Fields(`feeds_per_second feeds_per_server_cpu_second writes_per_second read_p50_ms read_p99_ms
		write_p99_ms write_max_ms posts_per_page response_bytes_mean proof_bytes_median proof_bytes_mean proof_bytes_p99
		verify_us_median refused timed_out verification_failures answers_compared wrong_answers`) {
		if !bytes.Contains(output, []byte(`"`+key+`":`)) {
			t.Errorf("the output has no key %q", key)
		}
	}
	if !summary.TLS || len(summary.Timeline) != 3 {
		t.Errorf("tls is %v and the timeline has %d seconds, expected true and 3", summary.TLS, len(summary.Timeline))
	}
	for _, replica := range summary.Replicas {
		if isFirst := replica.Index == 0; replica.ServesReads != isFirst || (replica.QueriesPerSecond > 10) != isFirst {
			t.Errorf("usage is %+v, expected reads at replica 0 only", replica)
		}
	}
}

func TestDeletionsAcrossTheHistoryAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	output, err := runCommand(t, "bench", "--replicas", "1", "--memory", "512MiB", "--workload", "../../workloads/old-deletions.json", "--scale", "0.01",
		"--read-rate", "100", "--write-rate", "1000", "--warm-up", "0s", "--duration", "2s", "--json")
	s := parseSummary(t, output, err)
	if s.AnswersCompared < 100 || s.WritesAudited < 500 || s.WrongAnswers != 0 || s.LostWrites != 0 || s.ReadFailures != 0 || s.WriteFailures != 0 {
		t.Errorf("summary is %+v, expected at least 100 correct answers and 500 audited writes, and no failure", s)
	}
}

func startTestCluster(t *testing.T) (*cluster.Cluster, *workload.Dataset) {
	t.Helper()
	dataset, err := workload.NewDataset(workload.Default(), testScale)
	if err != nil {
		t.Fatal(err)
	}
	return clustertest.Start(t, cluster.InitOptions{SchemaJSON: dataset.GetSchemaJSON(), Genesis: dataset.Genesis}), dataset
}

func TestSeveralGeneratorsAndLaterRunMerge(t *testing.T) {
	t.Parallel()
	running, _ := startTestCluster(t)
	directory := t.TempDir()
	common := []string{"bench", "--cluster", running.ManifestPath(), "--key", running.AdminKeyPath(), "--scale", "0.01",
		"--read-rate", "100", "--write-rate", "300", "--warm-up", "2s", "--duration", "2s", "--json"}
	start := time.Now().Add(2 * time.Second).Format(time.RFC3339Nano)
	var group errgroup.Group
	mergeArguments := []string{"bench", "merge", "--json"}
	for index := range 3 {
		path := filepath.Join(directory, fmt.Sprint("first-", index))
		mergeArguments = append(mergeArguments, path)
		group.Go(func() error {
			_, err := runCommand(t, slices.Concat(common, []string{"--generators", "3", "--generator-index", fmt.Sprint(index), "--start", start, "--report", path})...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	output, err := runCommand(t, mergeArguments...)
	requireCorrectRun(t, parseSummary(t, output, err))

	laterPath := filepath.Join(directory, "later")
	output, err = runCommand(t, slices.Concat(common, []string{"--run", "1", "--bypass-join-index", "--report", laterPath})...)
	if summary := parseSummary(t, output, err); summary.AnswersCompared != 0 || summary.ComparisonSkipped == "" {
		t.Errorf("checks on a used cluster are %+v, expected a skipped comparison", summary.Checks)
	}
	output, err = runCommand(t, "bench", "merge", "--json", "--earlier", filepath.Join(directory, "first-*"), laterPath)
	requireCorrectRun(t, parseSummary(t, output, err))

	if _, err := runCommand(t, slices.Concat(common, []string{"--scale", "0.02"})...); err == nil || !strings.Contains(err.Error(), "does not hold the dataset") {
		t.Errorf("error at another scale is %v, expected it to say that the cluster does not hold the dataset", err)
	}
}

// A write that no generator made stands for a cluster that serves a wrong document with a valid proof.
func TestUnrecordedWriteIsReportedAsWrongAnswer(t *testing.T) {
	t.Parallel()
	running, dataset := startTestCluster(t)
	client, adminKey := clustertest.OpenClient(t, running, proofjoin.Options{})
	if _, err := client.NewSession().Write(t.Context(), adminKey, social.PutProfile(workload.UserID(dataset.UserAtRank(0)), "changed", "")); err != nil {
		t.Fatal(err)
	}
	report, err := Generate(t.Context(), Options{
		Dataset: dataset, Process: workload.Process{Count: 1}, ReadRate: 100, Duration: time.Second, Timeout: 10 * time.Second,
		SampleCount: 100, ClusterFile: running.ManifestPath(), AdminKeyFile: running.AdminKeyPath(), Progress: io.Discard,
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := mergeReports(t, []*Report{report}, MergeOptions{}).Err(); err == nil || !strings.Contains(err.Error(), "differs in: profiles") {
		t.Errorf("error is %v, expected a difference in profiles", err)
	}
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	for arguments, expected := range map[string]string{
		"":                                              "[cluster replicas] is required",
		"--cluster c.json":                              "missing [key]",
		"--replicas 4 --read-rate fast":                 `--read-rate is "fast"`,
		"--replicas 4 --write-rate NaN":                 "write rate is NaN",
		"--replicas 4 --scale 0":                        "scale is 0",
		"--replicas 4 --duration 0s":                    "duration is 0s",
		"--replicas 4 --read-replicas 5":                "read replica count is 5",
		"--replicas 0":                                  "replicas is 0",
		"--cluster c --key k --generators 2":            "needs --report",
		"--cluster c --key k --start soon":              `--start is "soon"`,
		"--cluster c --key k --generator-index 1":       "generator index is 1",
		"--cluster c --key k --generators 2 --report r": "common start time",
	} {
		if _, err := runCommand(t, strings.Fields("bench "+arguments)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("bench %s: error is %v, expected it to contain %q", arguments, err, expected)
		}
	}
}
