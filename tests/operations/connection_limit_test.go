package operations

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// A replica cannot tell apart the clients of one address, such as those behind a load balancer.
func TestKnownIssueBusyConnectionsKeepOutOtherClientsOfTheirAddress(t *testing.T) {
	t.Parallel()
	const maxConnections = 8
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{MaxConnections: maxConnections}})
	sendNonce := func(transport *http.Transport) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.getEndpoint(0)+api.NoncePath, bytes.NewReader(new(api.NonceRequest).Append(nil)))
		if err != nil {
			return err
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, response.Body)
		return errors.Join(err, response.Body.Close())
	}
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for range 2 * maxConnections {
		senders.Go(func() {
			transport := &http.Transport{}
			defer transport.CloseIdleConnections()
			for t.Context().Err() == nil {
				if sendNonce(transport) != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	clustertest.WaitUntil(t, "another client's connection is refused", func() error {
		if sendNonce(&http.Transport{DisableKeepAlives: true}) == nil {
			return errors.New("it was answered")
		}
		return nil
	})
}
