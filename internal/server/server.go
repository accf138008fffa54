// Package server is the process of one replica: its client API, its admin endpoints, and their
// start and shutdown. docs/spec/http.md specifies the client API.
package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

const (
	// readTimeout limits the time from the first to the last byte of a request, and writeTimeout the
	// time to send a response. idleTimeout is above the 60 s of common load balancers, so that they
	// close an idle connection first.
	readTimeout  = 10 * time.Second
	writeTimeout = 20 * time.Second
	idleTimeout  = 90 * time.Second
)

var (
	errBusy = &api.Refusal{Code: api.Busy, Message: "execution is behind the log"}
	// errQueued means that the registry of waiters has taken over the request.
	errQueued = errors.New("the request is queued")
)

// server answers the client API.
type server struct {
	replica        *replica.Replica
	settings       config.Settings
	logger         *slog.Logger
	metrics        *metrics
	routes         map[string]*route
	connections    *connectionSet
	limit          *connectionLimit
	loop           *eventLoop
	plans          query.Cache
	sharedProofs   sharedProofCache
	credentials    signedrequest.Verifier
	trustedProxies clientaddress.TrustedProxies
	// Each route has its own classes. otherClass is for the requests that have no route and are not for the status.
	handshakeClass, largeReadClass, statusClass, otherClass *taskClass
	buildSteps                                              []buildStep
	// transfers covers large request bodies and large responses, and unsentResponses the part of each
	// small response that the kernel has not taken.
	transfers, unsentResponses *budget
	startTime                  time.Time
	isDraining                 atomic.Bool
	// submissionCount requests to api.SubmitPath have writes without a result. They need no connection, so
	// this has the limit that the connections set for api.WritePath.
	submissionCount atomic.Int64
}

// route is one path of the binary API. Its handler sets the response, or returns the cause of a refusal.
type route struct {
	handle func(*request) error
	// isRead means that handle may run on the event loop.
	isRead bool
	// uploadClass has the requests with a body above smallBodyBytes, so a flood of those leaves the others half of the route's time.
	class, uploadClass *taskClass
	metrics            *routeMetrics
}

func newServer(served *replica.Replica, settings config.Settings, logger *slog.Logger, metrics *metrics, polled *poller) *server {
	s := &server{
		replica: served, settings: settings, logger: logger, metrics: metrics, routes: map[string]*route{}, startTime: time.Now().UTC(),
		connections: newConnectionSet(), trustedProxies: settings.GetTrustedProxies(),
		transfers: newBudget(settings.GetTransferBytes()), unsentResponses: newBudget(settings.GetSmallReadBytes()),
	}
	s.loop = newEventLoop(polled, s, int(settings.GetSmallReadBytes()/smallResponseBytes))
	queue := &s.loop.queue
	s.handshakeClass, s.statusClass, s.otherClass = queue.addClass(), queue.addClass(), queue.addClass()
	s.addLargeReadClasses()
	signatureClass := queue.addClass()
	served.SetSignatureAdmission(func() replica.Admission { return &task{loop: s.loop, class: signatureClass, isContinuation: true} })
	for path, handle := range map[string]func(*request) error{
		api.QueryPath: s.handleQuery, api.WritePath: s.handleWrite, api.SubmitPath: s.handleSubmit, api.ResultsPath: s.handleResults, api.NoncePath: s.handleNonce, api.EpochsPath: s.handleEpochs,
		api.EndpointsPath: s.handleEndpoints, api.ChangesPath: s.handleChanges, api.WaitPath: s.handleWait, api.PositionsPath: s.handlePositions, api.HeadersPath: s.handleHeaders,
	} {
		s.routes[path] = &route{handle, slices.Contains([]string{api.QueryPath, api.ResultsPath, api.ChangesPath, api.WaitPath, api.PositionsPath, api.HeadersPath}, path), queue.addClass(), queue.addClass(), metrics.newRouteMetrics(path)}
	}
	s.routes[api.QueryPath].class = s.loop.queryClass
	// The writes of an outage all arrive again within a second, and their calls have little time left for a retry.
	for _, path := range []string{api.WritePath, api.SubmitPath, api.ResultsPath} {
		s.routes[path].class.minTimeout = api.WriteWaitSeconds * time.Second
		s.routes[path].uploadClass.minTimeout = api.WriteWaitSeconds * time.Second
	}
	s.limit = newConnectionLimit(s.connections, settings.MaxConnections, s.loop.getQueueLength)
	s.sharedProofs = newSharedProofCache(settings.GetSharedProofBytes(), metrics.sharedProofs)
	metrics.registerGauge("queued_reads", "Requests that wait because the replica is overloaded.", func() int64 { return int64(s.loop.getQueueLength()) })
	metrics.registerGauge("connections", "The used part of max_connections.", func() int64 { return int64(s.connections.getCount()) })
	metrics.registerGauge("waiting_requests", "Requests that wait for a change.", func() int64 { return int64(served.GetWaiters().GetWaiterCount()) })
	metrics.registerGauge("open_submissions", "Acknowledged uploads whose writes have no result yet.", s.submissionCount.Load)
	metrics.registerGauge("transfer_bytes", "Memory of large requests, and of responses that wait for their clients.", func() int64 {
		return s.transfers.getUsedBytes() + s.unsentResponses.getUsedBytes()
	})
	return s
}

// getExecutionPhase implements loopHandler.
func (s *server) getExecutionPhase(now time.Time) replica.ExecutionPhase {
	return s.replica.GetExecutionPhase(now)
}

// getExcessLag implements loopHandler.
func (s *server) getExcessLag() time.Duration { return s.replica.GetExcessLag() }

// classifyTask requires that the task of r is neither queued nor active.
func (s *server) classifyTask(r *request, bodyBytes int) {
	r.task.class, r.task.flowKey = s.getTaskClass(r, bodyBytes), getFlowKey(r.client.Address, bodyBytes)
}

func (s *server) getTaskClass(r *request, bodyBytes int) *taskClass {
	if r.route != nil && bodyBytes > smallBodyBytes {
		return r.route.uploadClass
	}
	if r.route != nil {
		return r.route.class
	}
	if path := string(r.uri.Path()); path == api.StatusPath || path == api.MembersPath {
		return s.statusClass
	}
	return s.otherClass
}

// handleOther answers what is not a POST to the binary API.
func (s *server) handleOther(r *request) {
	var body bytes.Buffer
	switch path := string(r.uri.Path()); {
	case r.header.IsOptions():
		r.response.statusCode = http.StatusNoContent
	case s.routes[path] != nil:
		r.response.addHeader("Allow", "POST, OPTIONS")
		r.response.setText(http.StatusMethodNotAllowed, "this path accepts only POST")
	case path == api.StatusPath:
		_ = s.writeStatus(&body) // Writing to memory cannot fail.
		r.response.contentType, r.response.body = "application/json", body.Bytes()
	case path == api.MembersPath:
		_ = json.NewEncoder(&body).Encode(s.replica.GetRoster())
		r.response.contentType, r.response.body = "application/json", body.Bytes()
	case path == api.ReadyPath:
		r.response.setText(s.getReadiness(r.uri.QueryArgs().Has(api.AllowStaleParameter)))
	default:
		r.response.setText(http.StatusNotFound, "unknown path; this is a proofjoin replica, see "+api.StatusPath)
	}
}

// allowOrigin sets the CORS headers of a request from a web page.
func (s *server) allowOrigin(r *request, origin string) {
	if len(s.settings.AllowedOrigins) == 0 {
		r.response.addHeader("Access-Control-Allow-Origin", "*")
	} else {
		r.response.addHeader("Vary", "Origin")
		if !slices.Contains(s.settings.AllowedOrigins, origin) {
			return
		}
		r.response.addHeader("Access-Control-Allow-Origin", origin)
	}
	// The SDK opens more than four waits only if the browser reports HTTP/2.
	r.response.addHeader("Timing-Allow-Origin", "*")
	if r.header.IsOptions() {
		r.response.addHeader("Access-Control-Allow-Methods", "GET, POST")
		// A page may add headers for tracing or for a gateway. The wildcard covers all but Authorization.
		r.response.addHeader("Access-Control-Allow-Headers", "*, Authorization")
		r.response.addHeader("Access-Control-Max-Age", "86400")
	}
}

// refuse replaces the response with the refusal for err.
func (s *server) refuse(r *request, err error) {
	refusal := s.toRefusal(err)
	r.response.releaseBody()
	r.response.statusCode, r.response.body = refusal.Code.HTTPStatus(), refusal.Append(nil)
	if r.route != nil {
		r.route.metrics.recordRefusal(refusal.Code)
	}
}

// checkDeclinable sends the clients that have a choice to other replicas while execution lags.
func (s *server) checkDeclinable(r *request) error {
	if s.replica.GetExecutionLag() > busyLag && r.uri.QueryArgs().Has(api.DeclinableParameter) {
		return errBusy
	}
	return nil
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
		return api.Refusef(api.Overloaded, "the selected root left the window before the request had read it")
	case errors.Is(err, store.ErrUncached):
		return api.Refusef(api.Overloaded, "%v; a retry finds more of them cached", err)
	case !errors.Is(err, store.ErrClosed):
		s.logger.Error("request failed", "error", err)
	}
	return api.Refusef(api.Unavailable, "the replica cannot read its state")
}

// getReadiness returns the status code and the text at api.ReadyPath.
func (s *server) getReadiness(allowsStale bool) (int, string) {
	if s.isDraining.Load() {
		return http.StatusServiceUnavailable, string(api.Draining)
	}
	if allowsStale && s.replica.GetNewestRoot() != nil {
		return http.StatusOK, "serving"
	}
	if err := s.replica.CheckReady(); err != nil {
		return http.StatusServiceUnavailable, err.Error()
	}
	return http.StatusOK, "ready"
}
