package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// ErrUnknownPath is the cause of a failure with status 404.
var ErrUnknownPath = errors.New("HTTP status 404")

// address is the driver's part of an endpoint.
type address struct {
	name    string
	baseURL *url.URL
	// openCount is the number of requests to the endpoint's host and port that have not ended. Endpoints that differ only in
	// their paths share it, as they share connections.
	openCount *atomic.Int32
	// retireTime is when an attempt last found the endpoint's connection silent. Pool.mutex guards it.
	retireTime instant
	// isRetiring makes the next request the last on its connection. That replaces an HTTP/2 connection, which a busy
	// client never leaves idle, without ending its other streams.
	isRetiring atomic.Bool
	// unblockTime is the instant at which a request last wrote its headers, or closeIfBlocked closed a connection.
	unblockTime atomic.Int64
	// If blockTime is after unblockTime, headers have waited since then, and closeIfBlocked acts at blockedDeadline. Pool.mutex guards both.
	blockTime, blockedDeadline instant
}

// exchange is the HTTP request of an attempt. Its goroutine sets the last four fields, and then hands it to the call.
type exchange struct {
	*attempt
	pool             *Pool
	verify           Verifier
	maxResponseBytes int64
	// isLongPoll means that the replica holds the request, so its silence says nothing about the connection.
	isLongPoll bool
	// callDeadline is zero unless the request carries writes.
	callDeadline      time.Time
	cancel            context.CancelFunc
	connection        atomic.Pointer[net.Conn]
	hasEnded          atomic.Bool
	hasWrittenHeaders atomic.Bool
	// isMultiplexed means that a response has begun, over HTTP/2.
	isMultiplexed bool
	response      *Response
	err           *Failure
}

func (e *exchange) run(ctx context.Context, path string, body []byte) {
	defer e.hasEnded.Store(true)
	e.target.openCount.Add(1)
	defer e.target.openCount.Add(-1)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { e.connection.Store(&info.Conn) },
		WroteHeaders: e.recordWrittenHeaders,
	})
	requestURL := *e.target.baseURL
	requestURL.Path = strings.TrimSuffix(requestURL.Path, "/") + path
	requestURL.RawQuery = "route=" + strconv.FormatUint(uint64(e.route), 16)
	if e.isDeclinable {
		requestURL.RawQuery += "&" + api.DeclinableParameter
	}
	if !e.callDeadline.IsZero() {
		requestURL.RawQuery += "&" + api.TimeoutParameter + "=" + strconv.FormatInt(max(time.Until(e.callDeadline).Milliseconds(), 0), 10)
	}
	request := http.Request{
		Method: http.MethodPost, URL: &requestURL, ContentLength: int64(len(body)), Body: openBody(body),
		GetBody: func() (io.ReadCloser, error) { return openBody(body), nil },
		// Empty values send neither header. The key lets net/http resend on a stale idle connection.
		Header: http.Header{"User-Agent": nil, "Idempotency-Key": nil},
		Close:  e.closeSuspectConnections(),
	}
	if e.pool.config.AcceptsCompression {
		requestURL.RawQuery += "&" + api.CompressParameter
		request.Header["Accept-Encoding"] = []string{"gzip"}
	}
	if e.response, e.err = e.roundTrip(request.WithContext(ctx)); e.err != nil && ctx.Err() != nil {
		e.discardUnreceivedBytes()
	}
}

func (e *exchange) roundTrip(request *http.Request) (*Response, *Failure) {
	reply, err := e.pool.config.Transport.RoundTrip(request)
	if err != nil {
		return nil, &Failure{Kind: Unreachable, Err: err}
	}
	defer reply.Body.Close()
	e.progressTime.Store(int64(e.pool.readClock()))
	defer e.progressTime.Store(0)
	e.isMultiplexed = reply.ProtoMajor > 1
	response := responsePool.Get().(*Response)
	err = response.readBody(reply, progressReader{reply.Body, e}, e.maxResponseBytes)
	if err == nil && reply.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Release()
	var refusal api.Refusal
	switch {
	case err != nil:
		return nil, &Failure{Kind: Unreachable, Err: err}
	case refusal.Decode(response.Body()) == nil:
		if refusal.Code == api.Busy && e.isDeclinable {
			return nil, &Failure{Kind: declined, Err: &refusal}
		}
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

// progressReader records in an attempt when its response advances.
type progressReader struct {
	io.Reader
	exchange *exchange
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if count > 0 {
		r.exchange.receivedBytes.Add(int64(count))
		r.exchange.progressTime.Store(int64(r.exchange.pool.readClock()))
	}
	return count, err
}
