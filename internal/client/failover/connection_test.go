package failover_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// partlyDroppedTransport has one live connection and droppedCount idle ones that a NAT has dropped. It sends every other
// request on the live one.
type partlyDroppedTransport struct{ requestCount, droppedCount atomic.Int32 }

func (p *partlyDroppedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if p.requestCount.Add(1)%2 == 0 && p.droppedCount.Add(-1) >= 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("valid"))}, nil
}

func (p *partlyDroppedTransport) CloseIdleConnections() { p.droppedCount.Store(0) }

func TestDroppedConnectionsAreClosedBesideALiveOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		transport := &partlyDroppedTransport{}
		transport.droppedCount.Store(300)
		pool, err := newPool(t.Context(), failover.Config{Endpoints: []string{"http://r0"}, MaxInFlight: maxInFlight, Transport: transport})
		for index := 0; index < 20 && err == nil; index++ {
			err = call(t.Context(), pool, "")
			time.Sleep(500 * time.Millisecond)
		}
		if count := transport.droppedCount.Load(); err != nil || count > 0 {
			t.Errorf("error is %v and %d dropped connections remain, expected none", err, count)
		}
	})
}

// pipeListener accepts in-memory connections until ctx ends.
type pipeListener struct {
	ctx         context.Context
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error { return nil }

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dialConnection(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	context.AfterFunc(l.ctx, func() { _ = server.Close() })
	l.connections <- server
	return client, nil
}

// newHTTP2Pool returns a pool whose endpoints answer after firstLatency on the first connection of each, and after
// laterLatency on the others.
func newHTTP2Pool(t *testing.T, endpointCount int, firstLatency, laterLatency time.Duration) *classPool {
	type latencyKey struct{}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	listener, connectionCount := pipeListener{t.Context(), make(chan net.Conn)}, 0
	server := &http.Server{
		Protocols: &protocols,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			if connectionCount++; connectionCount <= endpointCount {
				return context.WithValue(ctx, latencyKey{}, firstLatency)
			}
			return context.WithValue(ctx, latencyKey{}, laterLatency)
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := answerAfter(request.Context().Value(latencyKey{}).(time.Duration), "valid", nil)(request)
			_, _ = io.WriteString(writer, body)
		}),
	}
	go func() { _ = server.Serve(listener) }()
	transport := &http.Transport{Protocols: &protocols, DialContext: listener.dialConnection}
	config := failover.Config{Transport: transport, MaxInFlight: maxInFlight, ActiveCount: endpointCount}
	for index := range endpointCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprint("http://r", index))
	}
	pool, err := newPool(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return pool
}

// The first connection of each endpoint is silent, as if a NAT had dropped it.
func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct{ endpointCount, callCount int }{{1, 1}, {1, 100}, {4, 300}} {
		synctest.Test(t, func(t *testing.T) {
			pool := newHTTP2Pool(t, scenario.endpointCount, time.Hour, honestLatency)
			if failureCount, _ := offerLoad(t.Context(), pool, scenario.callCount); failureCount > 0 {
				t.Errorf("%+v: %d calls failed, expected none", scenario, failureCount)
			}
		})
	}
}

func TestSlowResponseArrivesOnAReplacedHTTP2Connection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if err := call(t.Context(), newHTTP2Pool(t, 1, 9*time.Second, time.Hour), ""); err != nil {
			t.Errorf("error is %v, expected the response to the first attempt", err)
		}
	})
}

// droppableConnection gets no ACK once isDropped is set. A write that then exceeds freeBufferBytes calls onBlock,
// and lasts until Close.
type droppableConnection struct {
	net.Conn
	isDropped       atomic.Bool
	freeBufferBytes int
	onBlock         func()
	closed          context.Context
	onClose         func()
}

func (c *droppableConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func (c *droppableConnection) Write(data []byte) (int, error) {
	if !c.isDropped.Load() {
		return c.Conn.Write(data)
	}
	if c.freeBufferBytes -= len(data); c.freeBufferBytes >= 0 {
		return len(data), nil
	}
	c.onBlock()
	<-c.closed.Done()
	return 0, net.ErrClosed
}

// reconnectingTransport moves the requests to second once first is closed, as net/http does. There they take turns to write their headers.
type reconnectingTransport struct {
	first, second net.Conn
	writeSlot     chan struct{}
}

func (r *reconnectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := httptrace.ContextClientTrace(request.Context())
	trace.GotConn(httptrace.GotConnInfo{Conn: r.first})
	_, _ = r.first.Read(make([]byte, 1))
	trace.GotConn(httptrace.GotConnInfo{Conn: r.second})
	r.writeSlot <- struct{}{}
	defer func() { <-r.writeSlot }()
	select {
	case <-time.After(1200 * time.Millisecond):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	trace.WroteHeaders()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("valid"))}, nil
}

func TestRequestsOfABlockedConnectionSpareItsReplacement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		transport := &reconnectingTransport{writeSlot: make(chan struct{}, 1)}
		transport.first, _ = net.Pipe()
		transport.second, _ = net.Pipe()
		defer transport.first.Close()
		pool, err := newPool(t.Context(), failover.Config{Endpoints: []string{"http://r0"}, MaxInFlight: maxInFlight, Transport: transport})
		if err != nil {
			t.Fatal(err)
		}
		failureCount := offerBurst(t.Context(), pool, 3, 100)
		if err := transport.second.SetDeadline(time.Time{}); failureCount > 0 || err != nil {
			t.Errorf("%d calls failed, and the second connection has the error %v, expected neither", failureCount, err)
		}
	})
}

// slowConnection sends about 60 KB a second, and calls onWrite before each large write.
type slowConnection struct {
	net.Conn
	onWrite func()
}

func (c slowConnection) Write(data []byte) (int, error) {
	if len(data) > 4000 {
		c.onWrite()
	}
	time.Sleep(time.Duration(len(data)) * time.Second / 60_000)
	return c.Conn.Write(data)
}

// The upload takes longer than a connection may refuse headers, and fits into one frame of the size that a Go server allows.
func TestSlowUploadKeepsItsHTTP2Connection(t *testing.T) {
	t.Parallel()
	var uploadCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == api.WritePath {
			uploadCount.Add(1)
		}
		if _, err := io.Copy(io.Discard, request.Body); err != nil && request.URL.Path == api.WritePath {
			t.Errorf("the upload failed with %v, expected all of it", err)
		}
		_, _ = io.WriteString(writer, "valid")
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	uploading, onWrite := context.WithCancel(t.Context())
	defer onWrite()
	base := server.Client().Transport.(*http.Transport)
	base.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConnection{socket, onWrite}, err
	}
	pool, err := newPool(t.Context(), failover.Config{Endpoints: []string{server.URL}, MaxInFlight: maxInFlight, Transport: base})
	if err == nil {
		err = call(t.Context(), pool, "")
	}
	if err != nil {
		t.Fatal(err)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for index := range 4 {
		calls.Go(func() {
			<-uploading.Done()
			time.Sleep(time.Duration(index) * 500 * time.Millisecond)
			if err := call(t.Context(), pool, ""); err != nil {
				t.Errorf("the read failed with %v, expected a response", err)
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = pool.Pool.Call(ctx, failover.Request{Class: failover.Write, MaxAttempts: 1, Path: api.WritePath, Prepare: func() ([]byte, failover.Verifier) {
		return make([]byte, 420_000), func(*failover.Response) error { return nil }
	}})
	if onWrite(); err != nil || uploadCount.Load() != 1 {
		t.Errorf("the error is %v after %d uploads, expected one that succeeds", err, uploadCount.Load())
	}
}

// This test uses real time, because a wait for net/http's write mutex stops the clock of synctest.
func TestHTTP2ConnectionWithAFullSendBufferIsReplaced(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "valid") }))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	blocked, onBlock := context.WithCancel(t.Context())
	defer onBlock()
	connections, base := make(chan *droppableConnection, 1), server.Client().Transport.(*http.Transport)
	base.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		connection := &droppableConnection{Conn: socket, freeBufferBytes: 30_000, onBlock: onBlock}
		connection.closed, connection.onClose = context.WithCancel(t.Context())
		select {
		case connections <- connection:
		default: // Each waiting request dials, and the test needs only the first connection.
		}
		return connection, err
	}
	pool, err := newPool(t.Context(), failover.Config{Endpoints: []string{server.URL}, MaxInFlight: maxInFlight, Transport: base})
	if err == nil {
		err = call(t.Context(), pool, "")
	}
	if err != nil {
		t.Fatal(err)
	}
	(<-connections).isDropped.Store(true)
	go offerBurst(t.Context(), pool, 1, 60_000)
	<-blocked.Done()
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			if err := call(t.Context(), pool, ""); err != nil {
				t.Errorf("error is %v, expected a response on a new connection", err)
			}
		})
		time.Sleep(500 * time.Millisecond)
	}
	calls.Wait()
}
