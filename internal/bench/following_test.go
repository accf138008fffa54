package bench

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// loadSmallHomeTimeline returns home-timeline.json with 1,000 users, who all have follows, and with a short pause.
func loadSmallHomeTimeline(t *testing.T) *workload.Spec {
	t.Helper()
	spec, err := workload.Load("../../workloads/home-timeline.json")
	if err != nil {
		t.Fatal(err)
	}
	dataset := &spec.Dataset
	dataset.UserCount = 1000
	dataset.PostCount = 10_000
	dataset.LikeCount = 10_000
	dataset.ModerationCount = 500
	dataset.Follows.FollowerCount = 1000
	dataset.Follows.FollowCount.Median = 40
	spec.Reads.NextPageProbability = 0.3
	spec.Reads.HistoryStartProbability = 0.1
	spec.Reads.SessionPauseSeconds = new(0.2)
	return spec
}

func TestFollowingTimelinesAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "workload.json")
	specJSON, err := json.Marshal(loadSmallHomeTimeline(t))
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, specJSON, 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := runCommand(t, "bench", "--replicas", "1", "--memory", "512MiB", "--workload", path,
		"--read-rate", "100", "--write-rate", "500", "--warm-up", "0s", "--duration", "5s", "--json")
	s := parseSummary(t, output, err)
	requireCorrectRun(t, s)
	if s.TimelineFirstCount == 0 || s.TimelineRefreshCount == 0 || s.TimelineRefreshBytesMedian <= 0 || s.TimelineRefreshBytesMedian >= s.TimelineFirstBytesMedian {
		t.Errorf("%d first reads have a median of %v bytes and %d refreshes of %v, expected some of each and smaller refreshes",
			s.TimelineFirstCount, s.TimelineFirstBytesMedian, s.TimelineRefreshCount, s.TimelineRefreshBytesMedian)
	}
}

func TestClusterInitAddsFollowsToTheDefaultSchema(t *testing.T) {
	t.Parallel()
	if _, err := runCommand(t, "cluster", "init", "--dir", filepath.Join(t.TempDir(), "cluster"), "--replicas", "1",
		"--workload", "../../workloads/home-timeline.json", "--scale", "0.001"); err != nil {
		t.Error(err)
	}
}

func TestTimelineBytesCoverRequestAndResponseOfUnsharedSessions(t *testing.T) {
	t.Parallel()
	spec := loadSmallHomeTimeline(t)
	spec.Dataset.Follows.FollowerCount = 1
	dataset, err := workload.NewDataset(spec, 1)
	if err != nil {
		t.Fatal(err)
	}
	running := clustertest.Start(t, cluster.InitOptions{Replicas: 1, SchemaJSON: dataset.GetSchemaJSON(), Genesis: dataset.Genesis})
	client, _ := clustertest.OpenClient(t, running, proofjoin.Options{})
	g := &generator{Options: &Options{Dataset: dataset, Timeout: time.Minute}, recorder: newRecorder(0), start: time.Now()}
	g.window.Store(newWindow(g.start, time.Minute))
	r := newReader(g, client, nil)
	r.sendRead(t.Context(), g.start, r.takeSession(g.start))
	m := g.window.Load().measurement
	expected := m.RequestBytes.sum + m.ResponseBytes.sum
	r.sendRead(t.Context(), g.start, r.takeSession(g.start)) // a second session of the only follower
	if m.ResponseBytes.count() != 2 || m.TimelineFirstBytes.count() != 1 || m.TimelineFirstBytes.sum != expected {
		t.Errorf("%d of %d reads were counted with %d bytes, expected the first of 2 with %d",
			m.TimelineFirstBytes.count(), m.ResponseBytes.count(), m.TimelineFirstBytes.sum, expected)
	}
}
