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
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The replaced member's endpoint stays in the client's list.
func TestRefusalIsFinalAfterASoleMemberIsReplaced(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 1)
	f.replaceSoleVoter()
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
	if err := readRetiredHeight(proofjoin.Options{}); !errors.Is(err, proofjoin.ErrNotRetained) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with the outdated manifest, error is %v, expected ErrNotRetained before the timeout", err)
	}
}

// genesisListTransport signals each endpoints response on responses, and empties the unproven list in those of lyingEndpoint.
type genesisListTransport struct {
	lyingEndpoint string
	responses     chan struct{}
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
	if "http://"+request.URL.Host == g.lyingEndpoint {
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

// copyManifest returns the path of a copy of the current cluster.json that lists only endpoints.
func (f *fixture) copyManifest(t *testing.T, endpoints ...string) string {
	text, err := os.ReadFile(f.ManifestPath())
	requireNoError(t, err)
	var manifest map[string]any
	requireNoError(t, json.Unmarshal(text, &manifest))
	manifest["endpoints"] = endpoints
	text, err = json.Marshal(manifest)
	requireNoError(t, err)
	manifestPath := filepath.Join(t.TempDir(), "cluster.json")
	requireNoError(t, os.WriteFile(manifestPath, text, 0o600))
	return manifestPath
}

// A client's only endpoint can claim to be a load balancer, and no other endpoint can refute that.
func TestKnownIssueFalseGenesisListHidesNewEndpoints(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 2)
	manifestPath := f.copyManifest(t, f.getEndpoint(2))
	f.replaceSoleVoter()
	f.waitUntilKeyIsErased(0)
	openRefreshedClient := func(lyingEndpoint string) *proofjoin.Client {
		transport := genesisListTransport{lyingEndpoint, make(chan struct{}, 1)}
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
	informed, misled := openRefreshedClient(""), openRefreshedClient(f.getEndpoint(2))
	f.Replicas[2].Kill()
	_, err := informed.NewSession().FetchSchema(t.Context())
	requireNoError(t, err)
	if _, err := misled.NewSession().FetchSchema(t.Context()); !errors.Is(err, proofjoin.ErrUnavailable) {
		t.Errorf("after a false list, error is %v; if the known issue is fixed, remove it and this test", err)
	}
}

// liarFirstTransport fails the endpoints requests to other replicas until lyingEndpoint has answered one.
type liarFirstTransport struct{ genesisListTransport }

func (l liarFirstTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.EndpointsPath && len(l.responses) == 0 && "http://"+request.URL.Host != l.lyingEndpoint {
		return nil, errors.New("connection reset")
	}
	return l.genesisListTransport.RoundTrip(request)
}

func TestClientLearnsNewEndpointsAfterAFalseGenesisList(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 3)
	manifestPath := f.copyManifest(t, f.getEndpoint(0), f.getEndpoint(2), f.getEndpoint(3))
	f.replaceSoleVoter()
	f.waitUntilKeyIsErased(0)
	f.Replicas[0].Kill()
	transport := liarFirstTransport{genesisListTransport{f.getEndpoint(2), make(chan struct{}, 1)}}
	client, err := proofjoin.Open(manifestPath, proofjoin.Options{Transport: transport})
	requireNoError(t, err)
	defer client.Close()
	clustertest.WaitUntil(t, "the client reads from the new voter", func() error {
		result, err := client.NewSession().Query(t.Context(), proofjoin.From("profiles").Where("owner", proofjoin.Equal, "ada").Build())
		if err == nil && result.Endpoint != f.getEndpoint(1) {
			return errors.New("it read from " + result.Endpoint)
		}
		return err
	})
}
