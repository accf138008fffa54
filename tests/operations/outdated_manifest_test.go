package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The replaced member's endpoint stays in the client's list, and a final refusal needs both endpoints.
func TestKnownIssueRefusalIsNeverFinalAfterASoleMemberIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	mustRunCommand(t, f.getMemberArguments("replace", "0", "1")...)
	f.waitUntilKeyIsErased(0)
	f.Replicas[0].Kill()
	readRetiredHeight := func(options proofjoin.Options) error {
		client, _ := clustertest.OpenClient(t, f.Cluster, options)
		_, err := client.NewSession().FetchSchema(t.Context())
		requireNoError(t, err)
		_, err = listOwners(t.Context(), client.AtHeight(1))
		return err
	}
	if err := readRetiredHeight(proofjoin.Options{Endpoints: []string{f.getEndpoint(1)}}); !errors.Is(err, proofjoin.ErrNotRetained) || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with only the new member's endpoint, error is %v, expected ErrNotRetained before the timeout", err)
	}
	if err := readRetiredHeight(proofjoin.Options{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with the outdated manifest, error is %v; if the known issue is fixed, remove it and this test", err)
	}
}

// genesisListTransport signals each endpoints response on responses, and empties its unproven list if removesList is set.
type genesisListTransport struct {
	removesList bool
	responses   chan struct{}
}

func (g genesisListTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || request.URL.Path != api.EndpointsPath || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	var message api.EndpointsResponse
	if err := errors.Join(err, response.Body.Close(), message.Decode(body)); err != nil {
		return nil, err
	}
	if g.removesList {
		message.GenesisEndpoints = nil
	}
	body = message.Append(nil)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	select {
	case g.responses <- struct{}{}:
	default:
	}
	return response, nil
}

// Without the list of the first members, the client treats its endpoint as a load balancer.
func TestKnownIssueFalseGenesisListHidesNewEndpoints(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 2})
	text, err := os.ReadFile(f.ManifestPath())
	requireNoError(t, err)
	var manifest map[string]any
	requireNoError(t, json.Unmarshal(text, &manifest))
	manifest["endpoints"] = []string{f.getEndpoint(2)}
	text, err = json.Marshal(manifest)
	requireNoError(t, err)
	manifestPath := filepath.Join(t.TempDir(), "cluster.json")
	requireNoError(t, os.WriteFile(manifestPath, text, 0o600))
	mustRunCommand(t, f.getMemberArguments("replace", "0", "1")...)
	f.waitUntilKeyIsErased(0)
	openRefreshedClient := func(removesList bool) *proofjoin.Client {
		transport := genesisListTransport{removesList, make(chan struct{}, 1)}
		client, err := proofjoin.Open(manifestPath, proofjoin.Options{Transport: transport})
		requireNoError(t, err)
		t.Cleanup(func() { client.Close() })
		for deadline := time.Now().Add(time.Minute); len(transport.responses) == 0; time.Sleep(100 * time.Millisecond) {
			if _, err := client.NewSession().FetchSchema(t.Context()); time.Now().After(deadline) {
				t.Fatalf("the client has not refreshed its endpoints within a minute; the last read returned %v", err)
			}
		}
		return client
	}
	informed, misled := openRefreshedClient(false), openRefreshedClient(true)
	f.Replicas[2].Kill()
	_, err = informed.NewSession().FetchSchema(t.Context())
	requireNoError(t, err)
	if _, err := misled.NewSession().FetchSchema(t.Context()); !errors.Is(err, proofjoin.ErrUnavailable) {
		t.Errorf("after a false list, error is %v; if the known issue is fixed, remove it and this test", err)
	}
}
