// Package transport is the load generator's HTTP/1.1 client. It does each exchange on the caller's
// goroutine, where http.Transport hands it to two more goroutines and so wakes further threads. It has
// no proxy support and no HTTP/2. journal/load-generator.md has the measurements.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// readBufferBytes holds the headers. Most of a body goes straight into the caller's buffer, which is in the CPU cache.
	readBufferBytes = 4 << 10
	// writeBufferBytes lets one system call send a typical batch of writes.
	writeBufferBytes = 32 << 10
)

// Transport implements http.RoundTripper for idempotent requests that have GetBody. The zero value is
// ready to use. It keeps every idle connection, so the caller limits the concurrent requests.
type Transport struct {
	TLSConfig *tls.Config

	mutex sync.Mutex
	// idle holds a stack of connections for each origin.
	idle map[origin][]*connection
}

type origin struct{ scheme, host string }

type connection struct {
	transport *Transport
	origin    origin
	socket    net.Conn
	reader    *bufio.Reader
	writer    *bufio.Writer
}

// RoundTrip repeats the request if a reused connection ends before the first byte of the response,
// since the server may have closed it while it was idle.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	for {
		c := t.takeIdle(origin{request.URL.Scheme, request.URL.Host})
		isReused := c != nil
		if !isReused {
			var err error
			if c, err = t.dial(request.Context(), request.URL); err != nil {
				return nil, err
			}
		}
		response, hasStarted, err := c.exchange(request)
		if err == nil || hasStarted || !isReused || request.Context().Err() != nil {
			return response, err
		}
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

// CloseIdleConnections closes the connections that have no request.
func (t *Transport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connections := range t.idle {
		for _, c := range connections {
			c.close()
		}
	}
	clear(t.idle)
}

func (t *Transport) takeIdle(key origin) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := t.idle[key]
	if len(connections) == 0 {
		return nil
	}
	t.idle[key] = connections[:len(connections)-1]
	return connections[len(connections)-1]
}

func (t *Transport) addIdle(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.idle == nil {
		t.idle = map[origin][]*connection{}
	}
	t.idle[c.origin] = append(t.idle[c.origin], c)
}

func (t *Transport) dial(ctx context.Context, address *url.URL) (*connection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	dialContext := dialer.DialContext
	if address.Scheme == "https" {
		dialContext = (&tls.Dialer{NetDialer: dialer, Config: t.TLSConfig}).DialContext
	}
	socket, err := dialContext(ctx, "tcp", net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), address.Scheme)))
	if err != nil {
		return nil, err
	}
	return &connection{t, origin{address.Scheme, address.Host}, socket, bufio.NewReaderSize(socket, readBufferBytes), bufio.NewWriterSize(socket, writeBufferBytes)}, nil
}

func (c *connection) close() { _ = c.socket.Close() } // An error means that it is closed already.

// exchange closes c after an error. hasStarted reports whether any of the response has arrived.
func (c *connection) exchange(request *http.Request) (response *http.Response, hasStarted bool, err error) {
	ctx := request.Context()
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: c.socket})
	}
	stopWatching := context.AfterFunc(ctx, c.close)
	// A server that refuses a request may stop reading it, so a response counts after a write error too.
	writeErr := errors.Join(request.Write(c.writer), c.writer.Flush())
	if _, err = c.reader.Peek(1); err == nil {
		hasStarted = true
		response, err = http.ReadResponse(c.reader, request)
	}
	if err != nil {
		stopWatching()
		c.close()
		return nil, hasStarted, cmp.Or(ctx.Err(), writeErr, err)
	}
	response.Body = &responseBody{body: response.Body, connection: c, stopWatching: stopWatching, isReusable: writeErr == nil && !response.Close}
	return response, true, nil
}

// responseBody returns its connection to the pool if it is closed after its last byte.
type responseBody struct {
	body                   io.Reader
	connection             *connection
	stopWatching           func() bool
	isReusable, isComplete bool
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	b.isComplete = errors.Is(err, io.EOF)
	return count, err
}

func (b *responseBody) Close() error {
	c := b.connection
	switch b.connection = nil; {
	case c == nil:
	case b.stopWatching() && b.isReusable && b.isComplete:
		c.transport.addIdle(c)
	default:
		c.close()
	}
	return nil
}
