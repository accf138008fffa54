package operations

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// credentialRecorder keeps the last credential that it has sent.
type credentialRecorder struct{ header string }

func (r *credentialRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.header = request.Header.Get(signedrequest.CredentialHeader)
	return http.DefaultTransport.RoundTrip(request)
}

func TestAdminAddressServesMetricsToAllAndTheRestToTheReplicasKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(1)
	directory := f.Replicas[0].Directory
	adminURL, err := f.Replicas[0].AdminURL()
	requireNoError(t, err)
	keys, err := membership.LoadKeys(directory)
	requireNoError(t, err)
	requireStatus := func(url string, transport http.RoundTripper, expected int) {
		t.Helper()
		response, err := (&http.Client{Transport: transport}).Get(url)
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("%s has status %d, expected %d", url, response.StatusCode, expected)
		}
	}
	recorder := &credentialRecorder{}
	own := &signedrequest.Transport{Key: keys.Peer, Base: recorder}
	other := &signedrequest.Transport{Key: proofjoin.GenerateKey("").PrivateKey, Base: http.DefaultTransport}
	for _, path := range []string{api.BackupPath, api.ProfilePath, api.ProfilePath + "heap", api.ProfilePath + "profile?seconds=1", api.ProfilePath + "trace?seconds=0.01"} {
		requireStatus(f.getEndpoint(0)+path, own, http.StatusNotFound)
		requireStatus(adminURL+path, nil, http.StatusForbidden)
		requireStatus(adminURL+path, other, http.StatusForbidden)
		requireStatus(adminURL+path, own, http.StatusOK)
		if replayed := sendRequest(t, http.MethodGet, adminURL+path, nil, signedrequest.CredentialHeader, recorder.header); replayed.statusCode != http.StatusForbidden {
			t.Errorf("the replay of %s has status %d, expected 403", path, replayed.statusCode)
		}
	}
	requireContains(t, mustRunCommand(t, "profile", "--dir", directory, "goroutine?debug=1"), "goroutine profile")
	requireCommandError(t, "Unknown profile", "profile", "--dir", directory, "absent")
	requireStatus(f.getEndpoint(0)+"/metrics", nil, http.StatusNotFound)
	requireContains(t, string(sendRequest(t, http.MethodGet, adminURL+"/metrics", nil).body),
		"\nproofjoin_ready 1\n", "\nproofjoin_leader 1\n", "\nproofjoin_writes_executed_total 1\n", `proofjoin_request_seconds_count{path="/v1/write"} 1`)
}

func TestBackupNeedsNoQuorumClockOrAdminKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	f.mustWriteProfiles(1)
	f.requireAcknowledged(0, 1)
	survivor := f.Replicas[0]
	requireNoError(t, errors.Join(f.Stop(), os.Remove(f.AdminKeyPath()), survivor.SetFaults(config.Faults{ClockOffset: -24 * time.Hour}), survivor.Start()))
	path := filepath.Join(t.TempDir(), "backup")
	clustertest.WaitUntil(t, "the backup succeeds", func() error {
		_, err := runCommand(t, "backup", "--allow-loss", "--dir", survivor.Directory, path)
		return err
	})
	requireCommandError(t, "1 of the 2 voters confirm", "backup", "--dir", survivor.Directory, path+"2")
	requireNoError(t, os.Remove(filepath.Join(survivor.Directory, membership.KeyFileName)))
	requireCommandError(t, "needs the replica's key", "backup", "--dir", survivor.Directory, path+"2")
}

func TestAdminExportsThroughARoundRobinBalancer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	var requestCount atomic.Int64
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		target, _ := url.Parse(f.getEndpoint(int(requestCount.Add(1)) % len(f.Replicas)))
		request.SetURL(target)
	}})
	defer balancer.Close()
	requireContains(t, mustRunCommand(t, "export", "--cluster", f.ManifestPath(), "--endpoints", balancer.URL, "--key", f.AdminKeyPath()), `"admin"`)
}

// relayingReplica passes each request on to the replica at host, and returns its challenges.
type relayingReplica struct{ host string }

func (r relayingReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	relayed := request.Clone(request.Context())
	relayed.URL.Host = r.host
	return http.DefaultTransport.RoundTrip(relayed)
}

func TestReplicaRefusesACredentialThatAnotherHasRelayed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	admin, err := proofjoin.LoadKey(f.AdminKeyPath())
	requireNoError(t, err)
	body := (&api.QueryRequest{Root: api.RootSelector{Lease: true}}).Append(nil)
	for index, expected := range []int{http.StatusOK, http.StatusBadRequest} {
		transport := &signedrequest.Transport{Account: admin.Account, Key: admin.PrivateKey, Base: relayingReplica{loadConfig(t, f.Replicas[0]).ClientListen}}
		response, err := (&http.Client{Transport: transport}).Post(f.getEndpoint(index)+api.QueryPath, api.ContentType, bytes.NewReader(body))
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("replica 0 answers a request for replica %d with status %d, expected %d", index, response.StatusCode, expected)
		}
	}
}

// takeLeases requests leases of new heights at endpoint until a refusal, which it returns with their number.
func (f *fixture) takeLeases(client *http.Client, endpoint string, getHeader func(index int) http.Header) (count int, refusal api.Refusal) {
	for ; ; count++ {
		status, err := f.Replicas[0].FetchStatus(f.t.Context())
		requireNoError(f.t, err)
		body := (&api.QueryRequest{Root: api.RootSelector{Lease: true, MinHeight: status.CertifiedHeight + 1}}).Append(nil)
		request, err := http.NewRequest(http.MethodPost, endpoint+api.QueryPath, bytes.NewReader(body))
		requireNoError(f.t, err)
		request.Header = getHeader(count)
		response, err := client.Do(request)
		requireNoError(f.t, err)
		var content bytes.Buffer
		_, err = content.ReadFrom(response.Body)
		requireNoError(f.t, errors.Join(err, response.Body.Close()))
		if response.StatusCode == http.StatusOK {
			continue
		}
		if requireNoError(f.t, refusal.Decode(content.Bytes())); refusal.Code != api.Lagging {
			return count, refusal
		}
		count--
	}
}

func forwardDistinctAddresses(index int) http.Header {
	return http.Header{"X-Forwarded-For": {fmt.Sprint("192.0.2.", index)}}
}

func TestAdminExportsWhileClientsHoldAllTheirLeases(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{TrustedProxies: []string{"127.0.0.1"}}})
	_, refusal := f.takeLeases(http.DefaultClient, f.getEndpoint(0), forwardDistinctAddresses)
	requireContains(t, refusal.Message, "clients hold 32 leases")
	// The session excludes the leased heights, as their age would.
	sessionPath := filepath.Join(t.TempDir(), "session")
	mustRunCommand(t, "schema", "show", "--cluster", f.ManifestPath(), "--session", sessionPath)
	export := []string{"export", "--cluster", f.ManifestPath(), "--session", sessionPath, "--timeout", "3s"}
	requireCommandError(t, "export --key", export...)
	requireContains(t, mustRunCommand(t, append(export, "--key", f.AdminKeyPath())...), `"admin"`)

	_, admin := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	user, suspended := proofjoin.GenerateKey("ann"), proofjoin.GenerateKey("bob")
	_, err := f.session.Write(t.Context(), admin,
		proofjoin.CreateAccount(proofjoin.Account{Owner: "ann", Keys: []proofjoin.PublicKey{user.PublicKey()}}),
		proofjoin.CreateAccount(proofjoin.Account{Owner: "bob", Keys: []proofjoin.PublicKey{suspended.PublicKey()}, Roles: []string{"admin"}, Suspended: true}))
	requireNoError(t, err)
	for _, key := range []*proofjoin.Key{user, suspended, proofjoin.GenerateKey("admin"), proofjoin.GenerateKey("absent")} {
		keyPath := filepath.Join(t.TempDir(), "key")
		requireNoError(t, key.Save(keyPath))
		requireCommandError(t, "is not an active admin", append(export, "--key", keyPath)...)
	}
}
