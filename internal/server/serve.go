package server

import (
	"errors"
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// This file holds the stages of a connection. Each function takes over its argument, and passes it on to the
// next stage, to the admission queue or to a new goroutine, parks the connection, or closes it.

// openConnection runs on its own goroutine, because a TLS handshake is too slow for the event loop.
func (s *server) openConnection(c *connection) {
	if c.tlsConnection != nil && s.runHandshake(c) != nil {
		s.closeConnection(c)
		return
	}
	c.waitStart.CompareAndSwap(0, time.Now().UnixNano()) // A handshake has ended the wait.
	if c.tlsConnection != nil && c.tlsConnection.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
		s.openHTTP2Connection(c)
		return
	}
	s.serveConnection(c)
}

func (s *server) closeConnection(c *connection) {
	c.close()
	s.connections.remove(c)
}

// serveConnection implements loopHandler.
func (s *server) serveConnection(c *connection) {
	if stream := c.http2Stream; stream != nil {
		s.dispatchRequest(stream.request, stream.headerErr)
	} else if h := c.http2.Load(); h != nil {
		h.readFrames()
	} else if r := acquireRequest(c); s.checkInput(r) {
		s.startRequest(r)
	}
}

// checkInput reports whether a request has started. Otherwise it releases r, and parks or closes the connection.
func (s *server) checkInput(r *request) bool {
	for c := r.connection; ; {
		c.socket.isIdle = true
		err := r.awaitStart()
		if c.socket.isIdle = false; err == nil {
			return true
		}
		// The next owner may run as soon as the socket is parked.
		current := c.worker
		if c.worker = nil; !errors.Is(err, errIdle) {
			s.closeConnection(c)
		} else if !c.socket.park() {
			c.worker = current
			continue
		}
		r.release()
		return false
	}
}

func (s *server) startRequest(r *request) {
	c := r.connection
	c.idleDeadline.Store(0)
	c.endClientWait()
	r.arrival = time.Now()
	s.dispatchRequest(r, errors.Join(c.socket.SetDeadline(r.arrival.Add(readTimeout)), r.readHeader()))
}

// dispatchRequest is the first stage that both protocols share. err is that of the header.
func (s *server) dispatchRequest(r *request, err error) {
	c := r.connection
	r.response.statusCode, r.response.contentType = http.StatusOK, api.ContentType
	if err == nil {
		r.identifyClient(s.trustedProxies)
		if origin := r.header.Peek("Origin"); len(origin) > 0 {
			s.allowOrigin(r, string(origin))
		}
		if r.header.IsPost() {
			r.route = s.routes[string(r.uri.Path())]
		}
		r.task = task{loop: s.loop, connection: c, outcome: r.task.outcome}
		s.classifyTask(r, r.getMaxBodyBytes())
		if !r.declaresUpload() {
			err = s.receiveBody(r)
		}
	}
	if err != nil {
		s.finishRequest(r, err)
		return
	}
	if r.header.ContentLength() == unknownLength {
		s.classifyTask(r, len(r.body))
	}
	r.task.request, r.task.enqueueTime, c.worker = r, time.Now(), nil
	s.loop.enqueue(&r.task)
}

// receiveBody returns an *api.Refusal.
func (s *server) receiveBody(r *request) error {
	if err := r.readBody(s.transfers, &r.task); err != nil || r.route == nil {
		return err
	}
	return s.checkDeclinable(r)
}

// answerRequest implements loopHandler.
func (s *server) answerRequest(r *request, hasTimedOut bool) {
	switch {
	case r.declaresUpload():
		r.connection.worker = nil
		go s.answerUpload(r, hasTimedOut)
	case hasTimedOut:
		s.finishRequest(r, errQueueTimeout)
	case r.route != nil && r.route.isRead:
		s.handleRequest(r)
	default:
		// Unlike leaveLoop, this keeps the worker on its thread and its stack.
		r.connection.worker = nil
		go s.handleRequest(r)
	}
}

// answerUpload is answerRequest for a request that was queued before its body, so that it had no goroutine and no memory for that.
func (s *server) answerUpload(r *request, hasTimedOut bool) {
	if hasTimedOut {
		r.discardBody()
		s.finishRequest(r, errQueueTimeout)
		return
	}
	r.task.start()
	r.addQueueTime(time.Since(r.task.enqueueTime))
	err := s.receiveBody(r)
	if err == nil {
		err = r.task.Acquire()
	}
	if err != nil {
		s.finishRequest(r, err)
	} else {
		s.runHandler(r)
	}
}

func (s *server) handleRequest(r *request) {
	r.task.start()
	s.runHandler(r)
}

// runHandler requires that the task of r is active.
func (s *server) runHandler(r *request) {
	if r.route == nil {
		s.handleOther(r)
		s.finishRequest(r, nil)
	} else if err := r.route.handle(r); !errors.Is(err, errQueued) {
		s.finishRequest(r, err)
	}
}

// finishRequest sends the response, or the refusal for cause unless that is nil.
func (s *server) finishRequest(r *request, cause error) {
	c := r.connection
	r.task.Release()
	if cause != nil {
		s.refuse(r, cause)
	} else if r.route != nil {
		r.route.metrics.recordAnswer(len(r.response.body), time.Since(r.arrival))
	}
	if c.http2Stream != nil {
		s.finishHTTP2Request(r)
	} else {
		s.finishHTTP1Request(r)
	}
}

// endsConnection reports whether the client should reconnect after the response to r. A load balancer that assigns
// connections leaves them at a replica that is not ready, and a browser cannot close its own.
func (s *server) endsConnection(r *request) bool {
	return s.isDraining.Load() || r.response.statusCode == http.StatusServiceUnavailable && s.replica.CheckReady() != nil
}

func (s *server) finishHTTP1Request(r *request) {
	c := r.connection
	isLast := r.hasUnreadInput || r.header.ConnectionClose() || s.endsConnection(r)
	if isLast {
		r.response.addHeader("Connection", "close")
	} else if !r.header.IsHTTP11() {
		r.response.addHeader("Connection", "keep-alive")
	}
	r.releaseBody()
	err := s.sendResponse(r)
	if err == nil && r.hasUnreadInput {
		r.discardInput()
	}
	if r.reset(); err != nil || isLast {
		r.release()
		s.closeConnection(c)
		return
	}
	c.markIdle(idleTimeout)
	c.hasResponded.Store(true)
	if s.checkInput(r) {
		// A client that pipelines its requests must not keep the worker.
		c.worker = nil
		go s.startRequest(r)
	}
}
