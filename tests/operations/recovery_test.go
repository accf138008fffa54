package operations

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

func withFrequentCheckpoints() cluster.InitOptions {
	return cluster.InitOptions{Settings: config.Settings{CheckpointInterval: config.Duration(500 * time.Millisecond)}}
}

func TestKillingAllReplicasLosesNoAcknowledgedWrite(t *testing.T) {
	clustertest.IncludeInShortMode(t)
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	for range 2 {
		f.mustWriteProfiles(500)
		f.Kill()
		clustertest.StartAll(t, f.Cluster)
	}
	f.requireAcknowledged(0, 1, 2, 3)
}

func TestReplicaRecoversFromDiskFaultUnderLoad(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, paths checkpoint.Paths, oldCopy string){
		"empty disk": func(t *testing.T, paths checkpoint.Paths, _ string) { requireNoError(t, os.RemoveAll(paths.Data)) },
		"old disk": func(t *testing.T, paths checkpoint.Paths, oldCopy string) {
			requireNoError(t, errors.Join(os.RemoveAll(paths.Data), os.Rename(oldCopy, paths.Data)))
		},
		"lost state":       func(t *testing.T, paths checkpoint.Paths, _ string) { requireNoError(t, os.RemoveAll(paths.State)) },
		"corrupt segments": func(t *testing.T, paths checkpoint.Paths, _ string) { corruptFiles(t, paths.State+"/*.segment", 10) },
		"corrupt store manifest": func(t *testing.T, paths checkpoint.Paths, _ string) {
			corruptFiles(t, paths.State+"/checkpoint", 10)
		},
		"corrupt log": func(t *testing.T, paths checkpoint.Paths, _ string) { corruptFiles(t, paths.Log+"/*", 100) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, withFrequentCheckpoints())
			damaged, paths := f.Replicas[1], checkpoint.GetPaths(f.Replicas[1].Directory)
			f.mustWriteProfiles(1000)
			requireNoError(t, damaged.Stop())
			oldCopy := filepath.Join(damaged.Directory, "old")
			requireNoError(t, os.CopyFS(oldCopy, os.DirFS(paths.Data)))
			clustertest.StartAll(t, f.Cluster)
			stopLoad := f.startLoad()
			f.mustWriteProfiles(1000)
			f.waitForStatus(1, "has a checkpoint of the write", func(status api.Status) bool { return status.CheckpointHeight >= f.session.Height() })

			damaged.Kill()
			damage(t, paths, oldCopy)
			clustertest.StartAll(t, f.Cluster)
			f.waitUntilVoting(1)
			// With another voter gone, each write needs the recovered one's vote and signature.
			requireNoError(t, f.Replicas[2].Stop())
			f.mustWriteProfiles(10)
			stopLoad()
			f.requireAcknowledged(1)
			requireNoError(t, damaged.Stop())
			mustRunCommand(t, "check", "--dir", damaged.Directory)
		})
	}
}

func TestLaggingReplicaSyncsOnceTheLogIsTruncated(t *testing.T) {
	t.Parallel()
	options := withFrequentCheckpoints()
	options.Settings.LogRetention = config.Duration(time.Second)
	f := startFixture(t, options)
	stopLoad := f.startLoad()
	f.mustWriteProfiles(1000)
	f.Replicas[1].Kill()
	// The killed replica lacks this write, which must leave the peers' logs and the leader's memory.
	f.mustWriteProfiles(1000)
	oldSegments, err := filepath.Glob(filepath.Join(f.Directory, "replica-[023]", "data", "log", "*.raft"))
	requireNoError(t, err)
	const blocksInMemory = 16
	f.waitForStatus(0, "is beyond the leader's window", func(status api.Status) bool { return status.CertifiedHeight > f.session.Height()+blocksInMemory })
	clustertest.WaitUntil(t, "the peers have truncated their logs", func() error {
		for _, path := range oldSegments {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s exists", path)
			}
		}
		return nil
	})
	clustertest.StartAll(t, f.Cluster)
	stopLoad()
	f.requireAcknowledged(1)
	requireContains(t, f.Replicas[1].ReadLogTail(), "state sync finished")
}

// startWithLongBacklog restarts replica 1 with 50 writes to replay, each of which takes writeCost. The peers
// keep their logs. It returns a certified height that is 5 s after those writes.
func startWithLongBacklog(t *testing.T, writeCost time.Duration) (*fixture, uint64) {
	f := startFixture(t, cluster.InitOptions{})
	f.Replicas[1].Kill()
	for range 50 {
		f.mustWriteProfiles(1)
	}
	requireNoError(t, f.Replicas[1].SetFaults(config.Faults{WriteCost: writeCost}))
	height := f.waitForStatus(0, "is 5 s ahead", func(status api.Status) bool { return status.CertifiedHeight > f.session.Height()+20 }).CertifiedHeight
	requireNoError(t, f.Replicas[1].Start())
	return f, height
}

func TestReplicaFarBehindSyncsInPlaceOfTheReplay(t *testing.T) {
	t.Parallel()
	f, height := startWithLongBacklog(t, 2*time.Second)
	f.waitForStatus(1, "has caught up", func(status api.Status) bool { return status.CertifiedHeight >= height })
	requireContains(t, f.Replicas[1].ReadLogTail(), "in place of the replay", "state sync finished")
	requireNoError(t, f.Replicas[1].SetFaults(config.Faults{}))
	f.requireAcknowledged(1)
}

// On a slow machine, a state sync leaves a backlog of its own. The execution delay stands for that, and the write cost
// for a cold cache. Another sync would leave the same again.
func TestReplicaSyncsOnceForOneBacklog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	slow := (f.findLeader() + 1) % len(f.Replicas)
	requireNoError(t, f.Replicas[slow].SetFaults(config.Faults{ExecutionDelay: api.MaxReadyRootAge + time.Second, WriteCost: time.Second}))
	keys, stop := f.createAccounts(1), make(chan struct{})
	var load sync.WaitGroup
	defer load.Wait()
	defer close(stop)
	load.Go(func() {
		for ticks := time.Tick(100 * time.Millisecond); ; {
			select {
			case <-ticks:
				_, _ = f.client.NewSession().Submit(t.Context(), keys[0], social.PutProfile(keys[0].Account, "", "")) // Only the blocks matter.
			case <-stop:
				return
			}
		}
	})
	synced := f.waitForStatus(slow, "has synced", func(status api.Status) bool {
		return status.CheckpointHeight > 0 && f.fetchCounter(slow, "state_syncs_total") > 0
	})
	f.waitForStatus(slow, "has executed three more blocks", func(status api.Status) bool { return status.ExecutedHeight >= synced.CheckpointHeight+3 })
	if count := strings.Count(f.Replicas[slow].ReadLogTail(), "in place of the replay"); count != 1 {
		t.Errorf("the replica has tried %d state syncs, expected 1", count)
	}
}

// killPeersDuringReplay kills peers while replica 1 executes the first write of its backlog. Only that write is slow.
func killPeersDuringReplay(t *testing.T, peers ...int) (*fixture, uint64) {
	f, height := startWithLongBacklog(t, 6*time.Second)
	fetched := f.waitForStatus(1, "has the log", func(status api.Status) bool { return status.CommittedHeight > height }).CommittedHeight
	f.waitForStatus(1, "has heard a certificate", func(status api.Status) bool { return status.CommittedHeight > fetched+2 })
	for _, index := range peers {
		f.Replicas[index].Kill()
	}
	requireNoError(t, f.Replicas[1].SetFaults(config.Faults{}))
	return f, height
}

// The peers stop while the replica executes its first write, so its sync finds no source.
func TestReplayContinuesAfterAFailedSync(t *testing.T) {
	t.Parallel()
	f, height := killPeersDuringReplay(t, 0, 2, 3)
	f.waitForStatus(1, "has replayed its log", func(status api.Status) bool { return status.ExecutedHeight >= height })
	requireContains(t, f.Replicas[1].ReadLogTail(), "the replay continues")
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(1)
}

// Without replica 0, the quorum needs replica 1. It copies the whole state before it signs, although the rest of its replay is cheap.
func TestKnownIssueQuorumWaitsForAnOptionalSync(t *testing.T) {
	t.Parallel()
	f, _ := killPeersDuringReplay(t, 0)
	height := f.waitForStatus(2, "has a log", func(status api.Status) bool { return status.CommittedHeight > 0 }).CommittedHeight
	f.waitForStatus(2, "has a root that replica 1 signed", func(status api.Status) bool { return status.CertifiedHeight > height })
	requireContains(t, f.Replicas[1].ReadLogTail(), "in place of the replay", "state sync finished")
}

func TestReplicaDoesNotAnswerBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	f := startFixture(t, withFrequentCheckpoints())
	f.mustWriteProfiles(10)
	requireNoError(t, f.Stop())
	requireNoError(t, f.Replicas[0].Start())
	f.waitForStatus(0, "has opened its checkpoint", func(status api.Status) bool { return status.CheckpointHeight > 0 })
	for range 10 {
		requireRefusal(t, f.getEndpoint(0)+api.QueryPath, new(api.QueryRequest).Append(nil), api.Unavailable)
		if ready := sendRequest(t, http.MethodGet, f.getEndpoint(0)+api.ReadyPath, nil); ready.statusCode != http.StatusServiceUnavailable {
			t.Fatalf("readiness has status %d, expected 503", ready.statusCode)
		}
		time.Sleep(100 * time.Millisecond)
	}
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}

func TestMinorityRefusesWritesAndStaleReads(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(1)
	// The first read checks the client's clock, which needs a quorum.
	if _, err := listOwners(t.Context(), f.session); err != nil {
		t.Fatal(err)
	}
	// A client's first write reads the schema, which needs a fresh root.
	client, key := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: 2 * time.Second, MaxAge: time.Second})
	clustertest.WaitUntil(t, "the client has the schema", func() error {
		_, err := client.NewSession().FetchSchema(t.Context())
		return err
	})
	f.Replicas[2].Kill()
	f.Replicas[3].Kill()
	if _, err := client.NewSession().Write(t.Context(), key, social.PutProfile("minority", "", "")); !errors.Is(err, proofjoin.ErrUnknownOutcome) {
		t.Fatalf("write in a minority returned %v, expected an unknown outcome", err)
	}
	if _, err := listOwners(t.Context(), client.NewSession()); !errors.Is(err, proofjoin.ErrStaleRoot) {
		t.Fatalf("read with a bound of 1 s returned %v, expected a stale root", err)
	}
	f.session.SetMaxAge(time.Hour)
	if owners, err := listOwners(t.Context(), f.session); err != nil || len(owners) != 1 {
		t.Fatalf("read with a bound of 1 h returned %v and %v, expected the one profile", owners, err)
	}
}

func TestRollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	stopLoad := f.startLoad()
	for _, process := range f.Replicas {
		f.mustWriteProfiles(10)
		requireNoError(t, process.Stop())
		clustertest.StartAll(t, f.Cluster)
	}
	stopLoad()
	f.requireAcknowledged(0, 1, 2, 3)
}

func TestLaggingReplicaFailsNoCall(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	leader := f.waitForStatus(0, "knows the leader", func(status api.Status) bool { return status.Leader != nil }).Leader
	lagging := int(*leader+1) % len(f.Replicas)
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{ExecutionDelay: 3 * time.Second}))
	stopLoad := f.startLoad()
	f.mustWriteProfiles(1)
	f.waitForStatus(lagging, "advances 3 s behind", func(status api.Status) bool {
		return status.CertifiedHeight > f.session.Height() && status.RootAgeSeconds >= 3
	})
	stopLoad()
}

func TestLaggingReplicaDeclinesOnlyRequestsThatAllowIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	leader := f.waitForStatus(0, "knows the leader", func(status api.Status) bool { return status.Leader != nil }).Leader
	lagging := int(*leader+1) % len(f.Replicas)
	sendQuery := func(queryString string) httpResult {
		return sendRequest(t, http.MethodPost, f.getEndpoint(lagging)+api.QueryPath+queryString, bytes.NewReader(new(api.QueryRequest).Append(nil)))
	}
	waitForStatusCode := func(expected int) {
		f.waitForStatus(lagging, fmt.Sprint("answers a declinable request with status ", expected), func(api.Status) bool {
			return sendQuery("?route=1&declinable").statusCode == expected
		})
	}
	waitForStatusCode(http.StatusOK)
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{ExecutionDelay: 2 * time.Second}))
	waitForStatusCode(api.Busy.HTTPStatus())
	requireRefusalIn(t, sendQuery("?declinable"), api.Busy)
	if response := sendQuery("?route=1"); response.statusCode != http.StatusOK {
		t.Errorf("a request that is not declinable has status %d, expected 200", response.statusCode)
	}
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{}))
	waitForStatusCode(http.StatusOK)
}

func TestReplicaThatIsFarBehindReportsCatchingUp(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	leader := f.waitForStatus(0, "knows the leader", func(status api.Status) bool { return status.Leader != nil }).Leader
	lagging := int(*leader+1) % len(f.Replicas)
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{ExecutionDelay: 6 * time.Second}))
	status := f.waitForStatus(lagging, "is catching up", func(status api.Status) bool { return status.State == api.CatchingUp })
	requireContains(t, status.Reason, "behind the log")
	requireNoError(t, f.Replicas[lagging].SetFaults(config.Faults{}))
	f.waitForStatus(lagging, "serves", func(status api.Status) bool { return status.State == api.Serving })
}

func TestDivergedReplicaStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	created, other := clustertest.Init(t, cluster.InitOptions{}), clustertest.Init(t, cluster.InitOptions{})
	// The other cluster has another admin key, and so another genesis state.
	state := checkpoint.GetPaths(created.Replicas[3].Directory).State
	requireNoError(t, errors.Join(os.RemoveAll(state), os.Rename(checkpoint.GetPaths(other.Replicas[3].Directory).State, state)))
	for _, process := range created.Replicas {
		requireNoError(t, process.Start())
	}
	f := newFixture(t, created, proofjoin.Options{})
	f.waitForStatus(3, "has stopped", func(status api.Status) bool { return status.State == api.Stopped })
	requireContains(t, mustRunCommand(t, "status", "--cluster", f.ManifestPath()), "stopped", "replica 3: ", "diverged")
	requireRefusal(t, f.getEndpoint(3)+api.QueryPath, new(api.QueryRequest).Append(nil), api.Unavailable)
	f.requireAcknowledged(0, 1, 2)
}
