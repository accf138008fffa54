package failover_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
)

// partlyDroppedTransport sends every other request on a connection that a NAT has dropped.
type partlyDroppedTransport struct{ requestCount, closeCount atomic.Int32 }

func (p *partlyDroppedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if p.requestCount.Add(1)%2 == 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{Body: http.NoBody}, nil
}

func (p *partlyDroppedTransport) CloseIdleConnections() { p.closeCount.Add(1) }

func TestKnownIssueLiveConnectionHidesDroppedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &partlyDroppedTransport{}
		monitor := failover.MonitorSilence(transport)
		for range 20 {
			go func() {
				if response, err := monitor.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)); err == nil {
					response.Body.Close()
				}
			}()
			time.Sleep(500 * time.Millisecond)
		}
		if count := transport.closeCount.Load(); count > 0 {
			t.Errorf("the idle connections were closed %d times, expected the known issue", count)
		}
	})
}
