package operations

// These tests show what happens beyond the assumptions of docs/promises.md. journal/unfixable-limits.md says why each stays.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestKnownIssueSoleVoterOnAnOldCopyLosesWritesUndetected(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	rollBack := f.copyReplicaDirectory(f.Replicas[0].DataDirectory())
	f.mustWriteProfiles(1)
	f.Kill()
	rollBack()
	f.startReplicas(0)
	f.waitForStatus(0, "has passed the session", func(status api.Status) bool { return status.CertifiedHeight > f.session.Height()+10 })
	saved, err := f.session.Save()
	requireNoError(t, err)
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	session, err := client.RestoreSession(saved)
	requireNoError(t, err)
	if owners, err := listOwners(t.Context(), session); err != nil || len(owners) != 0 {
		t.Fatalf("the answer is %v with error %v, expected a verified answer without the session's own profile", owners, err)
	}
}

func TestKnownIssueCopiesOfRemovedVotersAnswerAClientOfTheirEpoch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	oldClient, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	requireNoError(t, f.Stop())
	copies := []string{filepath.Join(t.TempDir(), "0"), filepath.Join(t.TempDir(), "1")}
	for index, path := range copies {
		requireNoError(t, os.CopyFS(path, os.DirFS(f.Replicas[index].Directory)))
	}
	f.startReplicas(0, 1)
	for replaced := range copies {
		added := f.addMember()
		requireNoError(t, f.Replicas[added].Start())
		f.waitForStatus(added, "serves", func(status api.Status) bool { return status.State == api.Serving })
		f.mustWriteProfiles(1)
		mustRunCommand(t, f.getMemberArguments("replace", fmt.Sprint(replaced), fmt.Sprint(added))...)
	}
	f.waitUntilKeyIsErased(0)
	f.waitUntilKeyIsErased(1)
	f.Kill()
	for index, path := range copies {
		requireNoError(t, errors.Join(os.RemoveAll(f.Replicas[index].Directory), os.Rename(path, f.Replicas[index].Directory)))
	}
	f.startReplicas(0, 1)
	if owners, err := listOwners(t.Context(), oldClient.NewSession()); err != nil || len(owners) != 0 {
		t.Fatalf("the answer is %v with error %v, expected a verified answer without the acknowledged profiles", owners, err)
	}
}

// The leader sends two followers other blocks than the third, so neither state has a quorum. The fault affects only the replica that leads.
func TestKnownIssueOneMaliciousLeaderHaltsTheCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, cluster.InitOptions{}), proofjoin.Options{Timeout: 2 * time.Second})
	for index, process := range f.Replicas {
		requireNoError(t, process.SetFaults(config.Faults{DeceivedPeers: []uint32{uint32(index+1) % 4, uint32(index+2) % 4}}))
	}
	clustertest.WaitUntil(t, "blocks are committed without certificates", func() error {
		writeErr := f.writeProfiles(f.session, 1)
		status, err := f.Replicas[0].FetchStatus(t.Context())
		if err == nil && (writeErr == nil || status.CommittedHeight < status.CertifiedHeight+20) {
			err = fmt.Errorf("the write ended with %v, and the status is %+v", writeErr, status) //nolint:errorlint // writeErr can be nil.
		}
		return err
	})
}

func TestKnownIssueTwoVotersNeedARestoreAfterACorruptLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	f.mustWriteProfiles(10)
	f.waitForStatus(0, "has the write's certificate", func(status api.Status) bool { return status.CertifiedHeight >= f.session.Height() })
	f.Replicas[1].Kill()
	corruptFiles(t, checkpoint.GetPaths(f.Replicas[1].Directory).Log+"/*", 100)
	requireNoError(t, f.Replicas[1].Start())
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: 8 * time.Second})
	if owners, err := listOwners(t.Context(), client.NewSession()); err == nil {
		t.Fatalf("a new client has read %v, expected a halt", owners)
	}
	path := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--allow-loss", "--dir", f.Replicas[0].Directory, path)
	f.Kill()
	f.removeData(0, 1)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	f.startReplicas(0, 1)
	f.requireAcknowledged(0, 1)
}

// The proxy passes on each credential of an export, and asks for another, so that the replica cannot tell it from a load balancer.
// Requests with the same bounds share a lease once there are 8, so the admins keep most of theirs.
func TestKnownIssueProxyTakesLeasesWithTheCredentialsOfAnExport(t *testing.T) {
	t.Parallel()
	const adminLeaseCount = 24
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{BlockInterval: config.Duration(20 * time.Millisecond)}})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		forwarded, _ := http.NewRequest(request.Method, f.getEndpoint(0)+request.URL.RequestURI(), bytes.NewReader(body))
		forwarded.Header = request.Header
		// The repeat of a credential gets a challenge, and any other request the same answer.
		for attempt := range 2 {
			forwarded.Body = io.NopCloser(bytes.NewReader(body))
			response, err := http.DefaultClient.Do(forwarded)
			if err != nil {
				return
			}
			if attempt == 1 {
				writer.Header().Set("Content-Type", response.Header.Get("Content-Type"))
				writer.Header().Set(signedrequest.ChallengeHeader, response.Header.Get(signedrequest.ChallengeHeader))
				writer.WriteHeader(response.StatusCode)
				_, _ = io.Copy(writer, response.Body)
			}
			response.Body.Close()
		}
		time.Sleep(100 * time.Millisecond)
	}))
	defer proxy.Close()
	if output, err := runCommand(t, "export", "--cluster", f.ManifestPath(), "--endpoints", proxy.URL, "--key", f.AdminKeyPath()); err == nil {
		t.Fatalf("the export printed %q, expected a timeout", output)
	}
	admin := &http.Client{Transport: &signedrequest.Transport{Account: f.key.Account, Key: f.key.PrivateKey, Base: http.DefaultTransport}}
	freeCount, _ := f.takeLeases(admin, f.getEndpoint(0), func(int) http.Header { return http.Header{} })
	if takenCount := adminLeaseCount - freeCount; takenCount < 2 || takenCount > adminLeaseCount/2 {
		t.Errorf("the proxy has taken %d leases, expected 2 to %d", takenCount, adminLeaseCount/2)
	} else {
		t.Logf("the proxy has taken %d leases", takenCount)
	}
}
