package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// adminClient ignores the proxy of the environment. An admin address is one of this host, but http.ProxyFromEnvironment
// exempts only loopback addresses, and not one such as ":7402".
var adminClient = func() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Proxy = nil
	return &http.Client{Transport: transport}
}()

// OpenAdminPath returns the body of a GET of target, a path with its query, at the admin address of the replica in
// replicaDirectory. It signs the request with the key in that directory.
func OpenAdminPath(ctx context.Context, replicaDirectory, target string) (io.ReadCloser, error) {
	client, adminURL, err := newAdminClient(replicaDirectory)
	if err != nil {
		return nil, err
	}
	return openURL(ctx, client, adminURL+target)
}

// newAdminClient returns a client that signs with the key in replicaDirectory, and the URL of that replica's admin address.
func newAdminClient(replicaDirectory string) (*http.Client, string, error) {
	adminURL, err := getAdminURL(replicaDirectory)
	if err != nil {
		return nil, "", err
	}
	keys, err := membership.LoadKeys(replicaDirectory)
	if err != nil {
		return nil, "", fmt.Errorf("the request needs the replica's key, so run this as the replica's user: %w", err)
	}
	return &http.Client{Transport: &signedrequest.Transport{Key: keys.Peer, Base: adminClient.Transport}}, adminURL, nil
}
