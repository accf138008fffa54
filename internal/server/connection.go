package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/replica"
)

// errIdle means that no request has started. It is a temporary net.Error, after which crypto/tls can read on.
var errIdle = os.ErrDeadlineExceeded

// connection is a client's TCP connection, or an HTTP/2 stream, which is served and limited as a connection that has
// one request. One goroutine at a time owns it; others may only call abort.
type connection struct {
	// http2Stream is set in place of socket, stream and tlsConnection.
	http2Stream *http2Stream
	// http2 is set once the handshake has chosen that protocol.
	http2  atomic.Pointer[http2Connection]
	socket *socket
	// stream is socket, or tlsConnection above records above socket.
	stream        net.Conn
	tlsConnection *tls.Conn
	records       recordBuffer
	// worker is nil unless the owner runs the event loop. beforeWait is leaveLoop, allocated once.
	worker     *worker
	beforeWait func()
	// ctx ends when the connection is aborted or closed.
	ctx    context.Context
	cancel context.CancelFunc
	// idleDeadline is the time, in Unix nanoseconds, by which the next request must start. It is 0 during a request.
	idleDeadline atomic.Int64
	// waitStart is the time, in Unix nanoseconds, since which the connection has waited for its client, or 0.
	waitStart atomic.Int64
	// queueStart is the time, in Unix nanoseconds, since which a new request or handshake has waited for its admission, or 0.
	queueStart atomic.Int64
	// uploadTask is set while the owner receives a body. A wait for the client releases it.
	uploadTask replica.Admission
	// hasResponded means that a response has been sent.
	hasResponded atomic.Bool
	// peer is the address of the other end, which may be a proxy, and client its prefix.
	peer   netip.Addr
	client netip.Prefix
	// extraWeight is the memory that it takes beyond that of an HTTP/1.1 connection, in such connections. It is -1
	// for a stream that takes no share, and does not change while the connection is in a connectionSet.
	extraWeight int
	// isEvicted belongs to the connectionSet.
	isEvicted bool
}

// recordBuffer collects the records that crypto/tls writes one by one, so that one system call sends them.
type recordBuffer struct {
	net.Conn
	// output is nil while writes pass through.
	output *[]byte
}

func (b *recordBuffer) Write(record []byte) (int, error) {
	if b.output == nil {
		return b.Conn.Write(record)
	}
	*b.output = append(*b.output, record...)
	return len(record), nil
}

// newConnection takes over accepted. It returns a plain connection if tlsConfig is nil.
func newConnection(accepted *net.TCPConn, polled *poller, tlsConfig *tls.Config) (c *connection, err error) {
	peer := clientaddress.GetRemoteAddress(accepted)
	c = &connection{peer: peer, client: clientaddress.GetPrefix(peer)}
	c.beforeWait = c.leaveLoop
	if c.socket, err = polled.newSocket(accepted, c); err != nil {
		return nil, err
	}
	if c.stream, c.records.Conn = c.socket, c.socket; tlsConfig != nil {
		c.tlsConnection = tls.Server(&c.records, tlsConfig)
		c.stream = c.tlsConnection
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.markIdle(readTimeout)
	return c, nil
}

// markIdle starts the wait for the next request.
func (c *connection) markIdle(timeout time.Duration) {
	now := time.Now()
	c.waitStart.Store(now.UnixNano())
	c.idleDeadline.Store(now.Add(timeout).UnixNano())
}

func (c *connection) hasIdleTimedOut(now time.Time) bool {
	deadline := c.idleDeadline.Load()
	return deadline != 0 && deadline <= now.UnixNano()
}

// isBetweenRequests reports whether closing the connection would discard no handshake or request.
func (c *connection) isBetweenRequests() bool {
	return c.hasResponded.Load() && c.idleDeadline.Load() != 0
}

// beginClientWait must precede a read or write that blocks. The caller ends it with endClientWait.
func (c *connection) beginClientWait() {
	if c.leaveLoop(); c.uploadTask != nil {
		c.uploadTask.Release()
	}
	c.waitStart.Store(time.Now().UnixNano())
	if c.http2Stream != nil {
		c.http2Stream.setBusy(false)
	}
}

func (c *connection) endClientWait() {
	c.waitStart.Store(0)
	if c.http2Stream != nil {
		c.http2Stream.setBusy(true)
	}
}

// waitForSignal returns nil once it has received from signals.
func waitForSignal(ctx context.Context, signals <-chan struct{}, deadline time.Time) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-signals:
		return nil
	case <-ctx.Done():
		return net.ErrClosed
	case <-timer.C:
		return os.ErrDeadlineExceeded
	}
}

func (c *connection) getWeight() int { return 1 + c.extraWeight }

// extendReadDeadline ignores an error, which fails the next read too.
func (c *connection) extendReadDeadline(deadline time.Time) {
	if c.http2Stream != nil {
		c.http2Stream.readDeadline = deadline
	} else {
		_ = c.socket.SetDeadline(deadline)
	}
}

// leaveLoop must precede any wait or long computation for the connection.
func (c *connection) leaveLoop() {
	if c.worker != nil {
		c.worker.detach()
		c.worker = nil
	}
}

// appendRecords appends the TLS records of parts to output, without a system call.
func (c *connection) appendRecords(output *[]byte, parts ...[]byte) (err error) {
	c.records.output = output
	for index := 0; index < len(parts) && err == nil; index++ {
		_, err = c.tlsConnection.Write(parts[index])
	}
	c.records.output = nil
	return err
}

// abort makes the owner's reads, writes and waits fail. It does not block.
func (c *connection) abort() {
	if c.http2Stream != nil {
		c.cancel()
		go c.http2Stream.reset()
		return
	}
	// The socket is first, so that the owner cannot send the client a refusal that blames the request.
	c.socket.shutDown()
	c.cancel()
}

// close does not block.
func (c *connection) close() {
	c.cancel()
	if c.tlsConnection != nil {
		var alert []byte
		c.records.output = &alert
		if c.tlsConnection.CloseWrite() == nil {
			_, _ = c.socket.trySend(alert, nil) // The client may have gone.
		}
	}
	c.socket.Close()
}

// connectionUsage is what some connections take of a connectionLimit.
type connectionUsage struct{ weight, socketCount int }

// add counts c with sign, which is 1 or -1.
func (u *connectionUsage) add(c *connection, sign int) {
	u.weight += sign * c.getWeight()
	if c.http2Stream == nil {
		u.socketCount += sign
	}
}

// connectionSet holds the open connections.
type connectionSet struct {
	mutex       sync.Mutex
	connections map[*connection]struct{}
	// The evicted part of the open connections is about to close. clientCounts has the weights of the others.
	open, evicted connectionUsage
	clientCounts  map[netip.Prefix]int
}

func newConnectionSet() *connectionSet {
	return &connectionSet{connections: map[*connection]struct{}{}, clientCounts: map[netip.Prefix]int{}}
}

func (s *connectionSet) add(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[c] = struct{}{}
	s.open.add(c, 1)
	s.clientCounts[c.client] += c.getWeight()
}

func (s *connectionSet) remove(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open.add(c, -1)
	if delete(s.connections, c); c.isEvicted {
		s.evicted.add(c, -1)
	} else {
		s.decrementClientCount(c)
	}
}

func (s *connectionSet) decrementClientCount(c *connection) {
	if s.clientCounts[c.client] -= c.getWeight(); s.clientCounts[c.client] == 0 {
		delete(s.clientCounts, c.client)
	}
}

func (s *connectionSet) getCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open.weight
}

func (s *connectionSet) abortAll(matches func(*connection) bool) {
	var matching []*connection
	s.mutex.Lock()
	for c := range s.connections {
		if matches(c) {
			matching = append(matching, c)
		}
	}
	s.mutex.Unlock()
	for _, c := range matching {
		c.abort()
	}
}

// abortIdle aborts the connections that have no request and whose idleDeadline is not after now.
func (s *connectionSet) abortIdle(now time.Time) {
	s.abortAll(func(c *connection) bool { return c.hasIdleTimedOut(now) })
}
