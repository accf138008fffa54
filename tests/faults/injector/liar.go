package injector

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
)

// minAlteredCount is the number of responses that each lie must alter.
const minAlteredCount = 8

// forwardFunc returns the replica's honest response to a request body. A refusal is an error.
type forwardFunc func(path string, body []byte) ([]byte, error)

// lie answers the requests for one path.
type lie struct {
	path string
	// respond returns nil if the lie does not apply to this request.
	respond func(body []byte, forward forwardFunc) ([]byte, error)
	// status is that of the responses, or 0 for 200.
	status int
	// withholdsTime refuses the other requests from which a client could learn the cluster's time.
	withholdsTime bool
}

// liar is a proxy in front of one replica. It is honest while current is nil.
type liar struct {
	server       *httptest.Server
	honest       http.Handler
	current      atomic.Pointer[lie]
	alteredCount atomic.Int64
}

func newLiar(endpoint string) (*liar, error) {
	honest, err := tamper.NewProxy(endpoint)
	if err != nil {
		return nil, err
	}
	created := &liar{honest: honest}
	created.server = httptest.NewServer(created)
	return created, nil
}

func (l *liar) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	current := l.current.Load()
	if current != nil && current.withholdsTime && request.URL.Path != current.path && request.URL.Path != api.EpochsPath {
		writer.Header().Set("Content-Type", api.ContentType)
		writer.WriteHeader(api.Unavailable.HTTPStatus())
		_, _ = writer.Write(api.Refusef(api.Unavailable, "false refusal").Append(nil)) // An error means that the client has gone.
		return
	}
	if current == nil || request.URL.Path != current.path {
		l.honest.ServeHTTP(writer, request)
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	response, err := current.respond(body, func(path string, body []byte) ([]byte, error) {
		recorder := httptest.NewRecorder()
		l.honest.ServeHTTP(recorder, httptest.NewRequestWithContext(request.Context(), http.MethodPost, path, bytes.NewReader(body)))
		if recorder.Code != http.StatusOK {
			return nil, fmt.Errorf("HTTP status is %d, expected 200", recorder.Code)
		}
		return recorder.Body.Bytes(), nil
	})
	if err != nil || response == nil {
		request.Body = io.NopCloser(bytes.NewReader(body))
		l.honest.ServeHTTP(writer, request)
		return
	}
	l.alteredCount.Add(1)
	writer.Header().Set("Content-Type", api.ContentType)
	writer.WriteHeader(max(current.status, http.StatusOK))
	_, _ = writer.Write(response) // An error means that the client has gone.
}

// tellLie has the first replica of the round lie for at least minDuration, until it has altered
// minAlteredCount responses. New clients keep calling it, because the others soon avoid it.
func tellLie(minDuration time.Duration, newLie func(*round) (lie, error)) injectFunc {
	return func(r *round) (func() error, error) {
		replica, start := r.order[0], time.Now()
		told, err := newLie(r)
		if err != nil {
			return nil, err
		}
		proxy := r.liars[replica]
		proxy.alteredCount.Store(0)
		proxy.current.Store(&told)
		r.duration, r.fault.Detail, r.fault.LyingEndpoint = 0, fmt.Sprintf("replica %d", replica), proxy.server.URL
		heal := func() error {
			proxy.current.Store(nil)
			r.fault.AlteredCount = int(proxy.alteredCount.Load())
			return nil
		}
		return heal, waitUntil(r.ctx, func() error {
			var clockOffset time.Duration
			if told.path == api.NoncePath {
				clockOffset = -time.Hour
			}
			if err := r.traffic.CallFromNewClient(replica, clockOffset); err != nil {
				return err
			}
			if count := proxy.alteredCount.Load(); count < minAlteredCount || time.Since(start) < minDuration {
				return fmt.Errorf("the lie altered %d responses, expected %d", count, minAlteredCount)
			}
			return nil
		})
	}
}
