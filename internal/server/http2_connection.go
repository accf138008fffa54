package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// This file hands the connections that have negotiated HTTP/2 to net/http. See journal/http2-server.md.

const (
	http2Protocol = "h2"
	// http2ConnectionWeight is the memory of an idle connection, in HTTP/1.1 connections.
	http2ConnectionWeight = 4
	// maxStreamCount is for each connection, and above what browsers use. A client with more calls opens another.
	maxStreamCount = 256
	// streamWindowBytes lets the largest body arrive in 16 round trips. The connection's window is larger, so that
	// the uploads that wait for memory do not block the bodies of other streams.
	streamWindowBytes     = 256 << 10
	connectionWindowBytes = 4 * streamWindowBytes
	// maxReadFrameBytes is the least that the protocol allows. Each connection keeps a buffer of that size.
	maxReadFrameBytes = 16 << 10
	// maxCorkDelay bounds the time for which records wait for the end of their response, as under flow control.
	maxCorkDelay = time.Millisecond
)

// http2Server is an http.Server, and the net.Listener from which it accepts connections after their handshakes.
type http2Server struct {
	server   http.Server
	accepted chan net.Conn
	stopped  context.Context
	cancel   context.CancelFunc
}

// http2ConnectionKey is the context key of a request's *http2Connection.
type http2ConnectionKey struct{}

func newHTTP2Server(handler http.HandlerFunc, logger *slog.Logger) *http2Server {
	h := &http2Server{accepted: make(chan net.Conn), server: http.Server{
		Handler: handler, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: smallBodyBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: maxReadFrameBytes, WriteByteTimeout: writeTimeout,
			MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: connectionWindowBytes,
		},
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, http2ConnectionKey{}, accepted.(*tls.Conn).NetConn().(*recordBuffer).Conn)
		},
	}}
	h.stopped, h.cancel = context.WithCancel(context.Background())
	return h
}

func (h *http2Server) serve() error {
	if err := h.server.Serve(h); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// stop sends GOAWAY on every connection, which closes after its open streams. It does not wait for that.
func (h *http2Server) stop() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = h.server.Shutdown(ended) // The error only says that connections are still open.
}

// Accept implements net.Listener.
func (h *http2Server) Accept() (net.Conn, error) {
	select {
	case accepted := <-h.accepted:
		return accepted, nil
	case <-h.stopped.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (h *http2Server) Close() error {
	h.cancel()
	return nil
}

// Addr implements net.Listener.
func (h *http2Server) Addr() net.Addr { return &net.TCPAddr{} }

// openHTTP2Connection takes over c after its handshake. c stays in the set of connections until its context ends.
func (s *server) openHTTP2Connection(c *connection) {
	s.connections.remove(c)
	socket, err := c.socket.moveToRuntime()
	if err != nil {
		s.logger.Debug("a client connection was dropped", "error", err)
		c.cancel()
		return
	}
	if c.ctx.Err() != nil || !s.limit.admit(time.Now(), c.client) {
		c.cancel()
		socket.Close()
		return
	}
	c.records.Conn = newHTTP2Connection(socket, c)
	c.extraWeight = http2ConnectionWeight - 1
	c.idleDeadline.Store(0) // net/http has the timeout.
	s.connections.add(c)
	context.AfterFunc(c.ctx, func() {
		socket.Close()
		s.connections.remove(c)
	})
	select {
	case s.http2.accepted <- c.tlsConnection:
	case <-s.http2.stopped.Done():
		c.cancel()
	}
}

// http2Connection is the TCP connection below the TLS of an HTTP/2 client.
//
// net/http makes a system call for the headers of a response, for each 16 KiB of its body, and for its end. So a stream
// corks the connection while it writes, and the end of the response sends all records with one call.
type http2Connection struct {
	net.Conn
	owner    *connection
	isCorked atomic.Bool

	// writeMutex guards pending, which is nil or from recordBuffers, and is held during a write.
	writeMutex sync.Mutex
	pending    *[]byte
	flushTimer *time.Timer

	// busyMutex guards the number of streams that are open and do not wait for the client.
	busyMutex       sync.Mutex
	busyStreamCount int
}

func newHTTP2Connection(socket net.Conn, owner *connection) *http2Connection {
	c := &http2Connection{Conn: socket, owner: owner}
	c.flushTimer = time.AfterFunc(maxCorkDelay, func() {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		if c.pending != nil && c.flush() != nil {
			owner.abort()
		}
	})
	return c
}

// Write implements net.Conn.
func (c *http2Connection) Write(record []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	isCorked := c.isCorked.Load()
	if c.pending == nil {
		if !isCorked {
			return c.Conn.Write(record)
		}
		c.pending = recordBuffers.Get().(*[]byte)
		*c.pending = (*c.pending)[:0]
		c.flushTimer.Reset(maxCorkDelay)
	}
	*c.pending = append(*c.pending, record...)
	if isCorked && len(*c.pending) < transferChunkBytes {
		return len(record), nil
	}
	c.flushTimer.Stop()
	if err := c.flush(); err != nil {
		return 0, err
	}
	return len(record), nil
}

// flush needs writeMutex.
func (c *http2Connection) flush() error {
	_, err := c.Conn.Write(*c.pending)
	recordBuffers.Put(c.pending)
	c.pending = nil
	return err
}

// Close implements net.Conn.
func (c *http2Connection) Close() error {
	c.owner.cancel()
	return nil
}

// addBusyStreams makes the connection count as waiting for its client while no stream is busy, so that it can be replaced.
func (c *http2Connection) addBusyStreams(count int) {
	c.busyMutex.Lock()
	defer c.busyMutex.Unlock()
	if c.busyStreamCount += count; c.busyStreamCount == 0 {
		c.owner.waitStart.Store(time.Now().UnixNano())
	} else {
		c.owner.waitStart.Store(0)
	}
}
