package failover

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// maxPooledBytes limits both the buffers that are reused and what a Content-Length allocates.
const maxPooledBytes = 1 << 20

// ErrUnknownPath is the cause of a failure with status 404.
var ErrUnknownPath = errors.New("HTTP status 404")

var responsePool = sync.Pool{New: func() any { return new(Response) }}

// Response is the body of a response with status 200.
type Response struct {
	// Endpoint is the base URL that answered.
	Endpoint string
	body     bytes.Buffer
}

// Body returns the bytes of the response, which are valid until Release.
func (r *Response) Body() []byte { return r.body.Bytes() }

// Release lets a later attempt reuse the response's memory. Calling it is optional.
func (r *Response) Release() {
	if r.body.Cap() <= maxPooledBytes {
		r.body.Reset()
		responsePool.Put(r)
	}
}

// attempt is one HTTP request. Its goroutine sets response or failure, and latency, and then hands
// the attempt to the call. Only the call uses isPending.
type attempt struct {
	target     *endpoint
	route      *route
	verify     Verifier
	start      time.Time
	cancel     context.CancelFunc
	connection atomic.Pointer[net.Conn]
	response   *Response
	failure    *Failure
	latency    time.Duration
	isPending  bool
	// isLossProbe means that the attempt holds no slot of Config.MaxInFlight. See replaceSilentAttempt.
	isLossProbe bool
	// allowsRevisit means that the attempt failed only because its endpoint was down or its root was too old.
	allowsRevisit bool
	// hasEnded is set by the attempt's goroutine, also after the call has returned.
	hasEnded atomic.Bool
	// stallTime is the time after start until which a body counts as advancing, or 0. Until transferDeadline, that
	// postpones hedges, which sets hasPostponedHedge.
	stallTime         atomic.Int64
	transferDeadline  time.Time
	hasPostponedHedge bool
	transferredBytes  atomic.Int64
	// presumedUploadTime is the minimum of stallTime from the first read of the request until the response begins.
	presumedUploadTime time.Duration
	// isDeclinable allows the replica to refuse the request as api.Busy.
	isDeclinable     bool
	maxResponseBytes int64
}

func (a *attempt) run(ctx context.Context, transport http.RoundTripper, path string, body []byte) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { a.connection.Store(&info.Conn) },
	})
	address := *a.target.baseURL
	address.Path = strings.TrimSuffix(address.Path, "/") + path
	address.RawQuery = "route=" + strconv.FormatUint(uint64(a.route.id), 16)
	if a.isDeclinable {
		address.RawQuery += "&" + api.DeclinableParameter
	}
	openBody := func() io.ReadCloser {
		if len(body) < minTrackedUploadBytes {
			return io.NopCloser(bytes.NewReader(body))
		}
		return io.NopCloser(progressReader{bytes.NewReader(body), a, uploadStallTimeout, a.presumedUploadTime})
	}
	request := http.Request{
		Method: http.MethodPost, URL: &address, ContentLength: int64(len(body)), Body: openBody(),
		GetBody: func() (io.ReadCloser, error) { return openBody(), nil },
		// Empty values send neither header. The key lets net/http resend on a stale idle connection.
		Header: http.Header{"User-Agent": nil, "Idempotency-Key": nil},
	}
	a.response, a.failure = a.exchange(transport, request.WithContext(ctx))
	a.latency = time.Since(a.start)
}

func (a *attempt) exchange(transport http.RoundTripper, request *http.Request) (*Response, *Failure) {
	reply, err := transport.RoundTrip(request)
	if err != nil {
		return nil, &Failure{Kind: Unreachable, Err: err}
	}
	defer reply.Body.Close()
	response := responsePool.Get().(*Response)
	response.body.Grow(int(min(max(reply.ContentLength, 0), maxPooledBytes)) + bytes.MinRead)
	length, err := response.body.ReadFrom(io.LimitReader(progressReader{reply.Body, a, stallTimeout, 0}, a.maxResponseBytes+1))
	if err == nil && length > api.MaxResponseBytes {
		err = fmt.Errorf("response exceeds %d bytes", api.MaxResponseBytes)
	} else if err == nil && length > a.maxResponseBytes {
		err = ErrResponseLimit
	}
	if err == nil && reply.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Release()
	var refusal api.Refusal
	switch {
	case err != nil:
		return nil, &Failure{Kind: Unreachable, Err: err}
	case refusal.Decode(response.Body()) == nil:
		return nil, &Failure{Kind: classifyRefusal(refusal.Code), Err: &refusal}
	case reply.StatusCode == http.StatusNotFound:
		return nil, &Failure{Kind: Unreachable, Err: ErrUnknownPath}
	case reply.StatusCode == http.StatusRequestEntityTooLarge:
		return nil, &Failure{Kind: Refused, Err: api.Refusef(api.TooLarge,
			"HTTP status 413: the request has %d bytes, which exceeds the body limit of a proxy, such as nginx's client_max_body_size", request.ContentLength)}
	case reply.StatusCode == http.StatusTooManyRequests:
		return nil, &Failure{Kind: Overloaded, Err: fmt.Errorf("HTTP status %d", reply.StatusCode)}
	default:
		return nil, &Failure{Kind: Unreachable, Err: fmt.Errorf("HTTP status %d", reply.StatusCode)}
	}
}

// isDeclined reports whether the replica has used its permission to refuse the request.
func (a *attempt) isDeclined() bool {
	if !a.isDeclinable || a.failure == nil {
		return false
	}
	refusal, isRefusal := errors.AsType[*api.Refusal](a.failure.Err)
	return isRefusal && refusal.Code == api.Busy
}

// abort cancels the request, and discards the rest of it in the socket's buffer. After an orderly close, the kernel
// would still send that, and so take the uplink from the next attempt.
func (a *attempt) abort() {
	if stored := a.connection.Load(); stored != nil && !a.hasEnded.Load() {
		connection := *stored
		if encrypted, isTLS := connection.(*tls.Conn); isTLS {
			connection = encrypted.NetConn()
		}
		if socket, isTCP := connection.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // An error means that it is closed already.
		}
	}
	a.cancel()
}

// closeConnection makes a load balancer that assigns connections choose a replica anew.
func (a *attempt) closeConnection() {
	if connection := a.connection.Load(); connection != nil {
		_ = (*connection).Close() // An error means that it is closed already.
	}
}
