// Package server is the process of one replica: its client API, its admin endpoints, and their
// start and shutdown. docs/spec/http.md specifies the client API.
package server

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// readTimeout limits the time from the first to the last byte of a request, and writeTimeout the
	// time to send a response. idleTimeout is above the 60 s of common load balancers, so that they
	// close an idle connection first.
	readTimeout  = 10 * time.Second
	writeTimeout = 20 * time.Second
	idleTimeout  = 90 * time.Second
	// smallBodyBytes is the size up to which a request body needs no share of the request budget.
	// It is also the limit of the headers.
	smallBodyBytes = 8 << 10
	// Larger bodies, and the responses that are being sent, each get this share of the memory setting.
	budgetMemoryDivisor = 16
)

var errBusy = &api.Refusal{Code: api.Busy, Message: "execution is behind the log"}

// server answers the client API.
type server struct {
	replica   *replica.Replica
	settings  config.Settings
	logger    *slog.Logger
	metrics   *metrics
	routes    map[string]*route
	admission *admission
	plans     query.Cache
	exchanges exchangePool
	// schemaKeys holds the one key of the schema's tree.
	schemaKeys [][]byte
	// smallBodies holds buffers of type *[]byte.
	smallBodies sync.Pool
	// requestBudget counts the bytes of the large request bodies in memory.
	requestBudget *semaphore.Weighted
	startTime     time.Time
	isDraining    atomic.Bool
}

// route is one path of the binary API. Its handler sets the response, or returns the cause of a refusal.
type route struct {
	handle  func(request *fasthttp.RequestCtx, body []byte) error
	metrics *routeMetrics
}

func newServer(served *replica.Replica, settings config.Settings, logger *slog.Logger, metrics *metrics) *server {
	budgetBytes := int64(settings.Memory) / budgetMemoryDivisor
	s := &server{
		replica: served, settings: settings, logger: logger, metrics: metrics, routes: map[string]*route{}, admission: newAdmission(served.GetExecutionLag),
		exchanges: exchangePool{maxSendingBytes: budgetBytes}, requestBudget: semaphore.NewWeighted(max(budgetBytes, 2*api.MaxRequestBytes)),
		schemaKeys: [][]byte{[]byte(schema.TreeKey)}, startTime: time.Now().UTC(),
	}
	s.smallBodies.New = func() any { return new([]byte) }
	for path, handle := range map[string]func(*fasthttp.RequestCtx, []byte) error{
		api.QueryPath: refusePanics(logger, s.handleQuery), api.WritePath: s.handleWrite, api.ResultsPath: s.handleResults,
		api.NoncePath: s.handleNonce, api.EpochsPath: s.handleEpochs,
	} {
		s.routes[path] = &route{handle, metrics.newRouteMetrics(path)}
	}
	metrics.registerQueueLength(s.admission.getQueueLength)
	return s
}

func (s *server) newHTTPServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler: s.handleRequest, Logger: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		// The listener limits the connections.
		Concurrency: math.MaxInt32, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		// Without streaming, fasthttp allocates the declared length of a body before readBody can refuse it.
		StreamRequestBody: true, MaxRequestBodySize: smallBodyBytes, ReadBufferSize: smallBodyBytes, DisablePreParseMultipartForm: true,
		NoDefaultServerHeader: true, NoDefaultDate: true, CloseOnShutdown: true,
	}
}

func (s *server) handleRequest(request *fasthttp.RequestCtx) {
	if origin := request.Request.Header.Peek(fasthttp.HeaderOrigin); len(origin) > 0 {
		s.allowOrigin(request, origin)
	}
	if s.isDraining.Load() {
		request.SetConnectionClose()
	}
	path := request.Path()
	switch target := s.routes[string(path)]; {
	case target != nil && request.IsPost():
		target.metrics.record(request, s.handleRoute(request, target))
	case request.IsOptions():
		request.SetStatusCode(fasthttp.StatusNoContent)
	case target != nil:
		request.Response.Header.Set(fasthttp.HeaderAllow, "POST, OPTIONS")
		writeText(request, fasthttp.StatusMethodNotAllowed, "this path accepts only POST")
	case string(path) == api.StatusPath:
		request.SetContentType("application/json")
		_ = s.writeStatus(request) // Writing to a response in memory cannot fail.
	case string(path) == api.MembersPath:
		request.SetContentType("application/json")
		_ = json.NewEncoder(request).Encode(s.replica.GetRoster())
	case string(path) == api.ReadyPath:
		statusCode, text := s.getReadiness()
		writeText(request, statusCode, text)
	default:
		writeText(request, fasthttp.StatusNotFound, "unknown path; this is a proofjoin replica, see "+api.StatusPath)
	}
}

func writeText(request *fasthttp.RequestCtx, statusCode int, text string) {
	request.SetStatusCode(statusCode)
	request.SetBodyString(text + "\n")
}

// allowOrigin sets the CORS headers of a request from a web page.
func (s *server) allowOrigin(request *fasthttp.RequestCtx, origin []byte) {
	header := &request.Response.Header
	if len(s.settings.AllowedOrigins) == 0 {
		header.Set(fasthttp.HeaderAccessControlAllowOrigin, "*")
	} else {
		header.Set(fasthttp.HeaderVary, fasthttp.HeaderOrigin)
		if !slices.Contains(s.settings.AllowedOrigins, string(origin)) {
			return
		}
		header.SetBytesV(fasthttp.HeaderAccessControlAllowOrigin, origin)
	}
	if request.IsOptions() {
		header.Set(fasthttp.HeaderAccessControlAllowMethods, "GET, POST")
		header.Set(fasthttp.HeaderAccessControlAllowHeaders, fasthttp.HeaderContentType)
		header.Set(fasthttp.HeaderAccessControlMaxAge, "86400")
	}
}

// handleRoute answers a request, and returns the code of its refusal or 0.
func (s *server) handleRoute(request *fasthttp.RequestCtx, target *route) api.Code {
	request.SetContentType(api.ContentType)
	buffer := s.smallBodies.Get().(*[]byte)
	defer s.smallBodies.Put(buffer)
	body, reservedBytes, err := s.readBody(request, buffer)
	if err == nil {
		err = s.checkDeclinable(request)
	}
	if err == nil {
		err = target.handle(request, body)
	}
	if reservedBytes > 0 {
		s.requestBudget.Release(reservedBytes)
	}
	if err == nil {
		return 0
	}
	refusal := s.toRefusal(err)
	request.SetStatusCode(refusal.Code.HTTPStatus())
	request.Response.SetBodyRaw(refusal.Append(nil))
	return refusal.Code
}

// checkDeclinable sends the clients that have a choice to other replicas while execution lags.
func (s *server) checkDeclinable(request *fasthttp.RequestCtx) error {
	if s.admission.isBusy.Load() && request.QueryArgs().Has(api.DeclinableParameter) {
		return errBusy
	}
	return nil
}

// refusePanics turns a panic of handle into a refusal. Unlike net/http, fasthttp lets it end the process,
// and a client's retries would carry the same request to every replica. handle must change no state.
func refusePanics(logger *slog.Logger, handle func(*fasthttp.RequestCtx, []byte) error) func(*fasthttp.RequestCtx, []byte) error {
	return func(request *fasthttp.RequestCtx, body []byte) (err error) {
		defer func() {
			if cause := recover(); cause != nil {
				logger.Error("request panicked", "cause", cause, "stack", string(debug.Stack()))
				err = api.Refusef(api.Unavailable, "the replica failed on this request")
			}
		}()
		return handle(request, body)
	}
}

// readBody returns the body, in buffer if it is small, and the bytes that it has reserved in the request
// budget, also after an error.
func (s *server) readBody(request *fasthttp.RequestCtx, buffer *[]byte) (body []byte, reservedBytes int64, err error) {
	length := request.Request.Header.ContentLength()
	const chunkedLength = -1
	switch {
	case length != chunkedLength && length <= 0:
		return nil, 0, nil
	case length != chunkedLength && length <= smallBodyBytes:
		// fasthttp has already received this much. Its Body method would allocate and log.
		*buffer = slices.Grow((*buffer)[:0], length)[:length]
		_, err = io.ReadFull(request.RequestBodyStream(), *buffer)
		return *buffer, 0, err
	case length > api.MaxRequestBytes:
		return nil, 0, api.Refusef(api.TooLarge, "the body has %d bytes, expected at most %d", length, api.MaxRequestBytes)
	case length == chunkedLength:
		reservedBytes = api.MaxRequestBytes
	default:
		reservedBytes = int64(length)
	}
	if !s.requestBudget.TryAcquire(reservedBytes) {
		return nil, 0, api.Refusef(api.Overloaded, "the replica has no memory for another body of %d bytes", reservedBytes)
	}
	if length == chunkedLength {
		body, err = io.ReadAll(io.LimitReader(request.RequestBodyStream(), api.MaxRequestBytes+1))
	} else {
		body = make([]byte, length)
		_, err = io.ReadFull(request.RequestBodyStream(), body)
	}
	switch {
	case err != nil:
		request.SetConnectionClose()
		return nil, reservedBytes, api.Refusef(api.Unavailable, "the body did not arrive: %v", err)
	case len(body) > api.MaxRequestBytes:
		return nil, reservedBytes, api.Refusef(api.TooLarge, "the body has more than %d bytes", api.MaxRequestBytes)
	}
	return body, reservedBytes, nil
}

// refuseMalformed returns the refusal of a body that failed to decode.
func refuseMalformed(err error) error {
	if errors.Is(err, api.ErrUnknownVersion) {
		return api.Refusef(api.UpgradeRequired, "%v", err)
	}
	return api.Refusef(api.BadRequest, "%v", err)
}

// toRefusal classifies err. What is not the request's fault is logged, and not shown to the client.
func (s *server) toRefusal(err error) *api.Refusal {
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		return refusal
	}
	switch {
	case errors.Is(err, query.ErrCostLimit):
		return api.Refusef(api.TooLarge, "%v", err)
	case errors.Is(err, query.ErrInvalidQuery):
		return api.Refusef(api.BadRequest, "%v", err)
	case errors.Is(err, store.ErrExpired):
		return api.Refusef(api.Overloaded, "the selected root left the window before the request read it")
	case !errors.Is(err, store.ErrClosed):
		s.logger.Error("request failed", "error", err)
		s.replica.ReportReadError(err)
	}
	return api.Refusef(api.Unavailable, "the replica cannot read its state")
}

// getReadiness returns the status code and the text at api.ReadyPath.
func (s *server) getReadiness() (int, string) {
	if s.isDraining.Load() {
		return fasthttp.StatusServiceUnavailable, string(api.Draining)
	}
	if err := s.replica.CheckReady(); err != nil {
		return fasthttp.StatusServiceUnavailable, err.Error()
	}
	return fasthttp.StatusOK, "ready"
}
