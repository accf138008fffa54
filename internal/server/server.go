// Package server is the process of one replica: its client API, its admin endpoints, and their
// start and shutdown. docs/spec/http.md specifies the client API.
package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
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

var errBusy = &api.Refusal{Code: api.Busy, Message: "execution is behind the log"}

// server answers the client API.
type server struct {
	replica     *replica.Replica
	settings    config.Settings
	logger      *slog.Logger
	metrics     *metrics
	routes      map[string]*route
	connections connectionSet
	admission   *admission
	plans       query.Cache
	// transfers covers large request bodies and large responses, and unsentResponses the part of each
	// small response that the kernel has not taken.
	transfers, unsentResponses *budget
	startTime                  time.Time
	isDraining                 atomic.Bool
}

// route is one path of the binary API. Its handler sets the response, or returns the cause of a refusal.
type route struct {
	handle  func(*request) error
	metrics *routeMetrics
}

func newServer(served *replica.Replica, settings config.Settings, logger *slog.Logger, metrics *metrics) *server {
	s := &server{
		replica: served, settings: settings, logger: logger, metrics: metrics, routes: map[string]*route{}, startTime: time.Now().UTC(),
		connections: connectionSet{connections: map[*connection]struct{}{}},
		admission:   newAdmission(int(settings.GetSmallReadBytes()/smallResponseBytes), served.GetExecutionLag),
		// Large reads get at most half of the processors.
		transfers: newBudget(settings.GetTransferBytes(), max(1, runtime.GOMAXPROCS(0)/2)), unsentResponses: newBudget(settings.GetSmallReadBytes(), 0),
	}
	for path, handle := range map[string]func(*request) error{
		api.QueryPath: s.handleQuery, api.WritePath: s.handleWrite, api.ResultsPath: s.handleResults, api.NoncePath: s.handleNonce, api.EpochsPath: s.handleEpochs,
	} {
		s.routes[path] = &route{handle, metrics.newRouteMetrics(path)}
	}
	metrics.registerGauge("queued_reads", "Reads that wait because the replica is overloaded.", func() int64 { return int64(s.admission.getQueueLength()) })
	metrics.registerGauge("transfer_bytes", "Memory of large requests, and of responses that wait for their clients.", func() int64 {
		return s.transfers.getUsedBytes() + s.unsentResponses.getUsedBytes()
	})
	return s
}

// serveConnection answers the requests of c until it ends.
func (s *server) serveConnection(c *connection) {
	defer s.connections.remove(c)
	defer c.close()
	r := acquireRequest(c)
	defer r.release()
	for {
		if c.socket.SetDeadline(time.Time{}) != nil {
			return
		}
		if _, err := r.reader.Peek(1); err != nil {
			return
		}
		c.idleDeadline.Store(0)
		r.arrival = time.Now()
		if c.socket.SetDeadline(r.arrival.Add(readTimeout)) != nil {
			return
		}
		s.handleRequest(r)
		isLast := r.hasUnreadInput || r.header.ConnectionClose() || s.isDraining.Load()
		if isLast {
			r.response.addHeader("Connection", "close")
		} else if !r.header.IsHTTP11() {
			r.response.addHeader("Connection", "keep-alive")
		}
		r.releaseBody()
		if s.sendResponse(r) != nil {
			return
		}
		if r.hasUnreadInput {
			r.discardInput()
		}
		if isLast {
			return
		}
		r.reset()
		c.idleDeadline.Store(time.Now().Add(idleTimeout).UnixNano())
	}
}

// handleRequest reads a request and sets its response.
func (s *server) handleRequest(r *request) {
	r.response.statusCode, r.response.contentType = http.StatusOK, api.ContentType
	if err := r.readHeader(); err != nil {
		s.refuse(r, err)
		return
	}
	if origin := r.header.Peek("Origin"); len(origin) > 0 {
		s.allowOrigin(r, string(origin))
	}
	err := r.readBody(s.transfers)
	target := s.routes[string(r.uri.Path())]
	switch {
	case target != nil && r.header.IsPost():
		if err == nil {
			err = s.checkDeclinable(r)
		}
		if err == nil {
			err = target.handle(r)
		}
		if err != nil {
			target.metrics.recordRefusal(s.refuse(r, err))
		} else {
			target.metrics.recordAnswer(len(r.response.body), time.Since(r.arrival))
		}
	case err != nil:
		s.refuse(r, err)
	case r.header.IsOptions():
		r.response.statusCode = http.StatusNoContent
	case target != nil:
		r.response.addHeader("Allow", "POST, OPTIONS")
		r.response.setText(http.StatusMethodNotAllowed, "this path accepts only POST")
	default:
		s.handleOperatorRequest(r)
	}
}

func (s *server) handleOperatorRequest(r *request) {
	var body bytes.Buffer
	switch string(r.uri.Path()) {
	case api.StatusPath:
		_ = s.writeStatus(&body) // Writing to memory cannot fail.
		r.response.contentType, r.response.body = "application/json", body.Bytes()
	case api.MembersPath:
		_ = json.NewEncoder(&body).Encode(s.replica.GetRoster())
		r.response.contentType, r.response.body = "application/json", body.Bytes()
	case api.ReadyPath:
		r.response.setText(s.getReadiness())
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
	if r.header.IsOptions() {
		r.response.addHeader("Access-Control-Allow-Methods", "GET, POST")
		r.response.addHeader("Access-Control-Allow-Headers", "Content-Type")
		r.response.addHeader("Access-Control-Max-Age", "86400")
	}
}

// refuse replaces the response with the refusal for err, and returns its code.
func (s *server) refuse(r *request, err error) api.Code {
	refusal := s.toRefusal(err)
	r.response.releaseBody()
	r.response.statusCode, r.response.body = refusal.Code.HTTPStatus(), refusal.Append(nil)
	return refusal.Code
}

// checkDeclinable sends the clients that have a choice to other replicas while execution lags.
func (s *server) checkDeclinable(r *request) error {
	if s.admission.isBusy.Load() && r.uri.QueryArgs().Has(api.DeclinableParameter) {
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
		return http.StatusServiceUnavailable, string(api.Draining)
	}
	if err := s.replica.CheckReady(); err != nil {
		return http.StatusServiceUnavailable, err.Error()
	}
	return http.StatusOK, "ready"
}
