package failover

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"
)

// The methods of this file steer the connections of an http.RoundTripper through what net/http offers. A transport
// that ignores it loses only time.

// maxFrameBytes limits the HTTP/2 frames of a request. No other request can write its headers during one, and net/http would put 512 KiB into it.
const maxFrameBytes = 16 << 10

// frameReader returns at most maxFrameBytes at a time.
type frameReader struct{ io.Reader }

func (r frameReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), maxFrameBytes)])
}

// openBody leaves a small body a bytes.Reader, which HTTP/1.1 sends in one write with the headers.
func openBody(body []byte) io.ReadCloser {
	if len(body) > maxFrameBytes {
		return io.NopCloser(frameReader{bytes.NewReader(body)})
	}
	return io.NopCloser(bytes.NewReader(body))
}

// abortAfter implements attempt.cancelAfter.
func (e *exchange) abortAfter(delay time.Duration) {
	time.AfterFunc(delay, func() {
		if e.hasEnded.Load() {
			return
		}
		e.pool.mutex.Lock()
		now := e.pool.readClock()
		if e.replaceIfSilent(now); e.hasTimedOut {
			e.pool.table.penalize(e.attempt, Unreachable, now)
		}
		e.pool.mutex.Unlock()
		e.discardUnsentBytes()
		e.cancel()
	})
}

// discardUnreceivedBytes closes the connection of a canceled request if the pool has ended, or if it was a download and its host's
// only request. The reset of an HTTP/2 stream does not recall what the replica has written, which would take the downlink from others.
func (e *exchange) discardUnreceivedBytes() {
	isUnused := e.pool.ctx.Err() != nil || e.isMultiplexed && e.target.openCount.Load() == 1
	if socket := e.getSocket(); socket != nil && isUnused && e.pool.config.OwnsTransport {
		_ = socket.Close() // An error means that it is closed already.
	}
}

// discardUnsentBytes makes the close of the socket a reset. After an orderly close, the kernel would still send the rest
// of the request, and so take the uplink from the next attempt.
func (e *exchange) discardUnsentBytes() {
	if socket, isTCP := e.getSocket().(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0) // An error means that it is closed already.
	}
}

// getSocket returns the connection below TLS, or nil if the request has none.
func (e *exchange) getSocket() net.Conn {
	stored := e.connection.Load()
	if stored == nil {
		return nil
	} else if encrypted, isTLS := (*stored).(*tls.Conn); isTLS {
		return encrypted.NetConn()
	}
	return *stored
}

func (e *exchange) recordWrittenHeaders() {
	e.hasWrittenHeaders.Store(true)
	e.target.unblockTime.Store(int64(e.pool.readClock()))
}

// closeIfBlocked ends an HTTP/2 connection whose send buffer stays full. net/http gives it to every new request, even to one
// that would be its last. A slow upload lets headers pass between its frames.
func (e *exchange) closeIfBlocked(now instant) {
	socket, target := e.getSocket(), e.target
	if socket == nil || e.hasWrittenHeaders.Load() || e.hasEnded.Load() {
		return
	}
	// The request may have waited since before unblockTime: net/http moves those of a closed connection to the next one.
	if unblockTime := instant(target.unblockTime.Load()); target.blockTime <= unblockTime {
		target.blockTime = max(e.start, unblockTime+1)
		target.blockedDeadline = target.blockTime + max(minBlockedTimeout, e.transferDeadline-e.start)
	}
	if now >= target.blockedDeadline {
		target.unblockTime.Store(int64(now))
		go func() { _ = socket.Close() }() // Close waits for the blocked write, and the caller holds Pool.mutex.
	}
}

// replaceIfSilent gives later requests new connections. A NAT or a firewall may have dropped all idle ones, and each
// attempt would discover only one. Slow responses still arrive. It requires Pool.mutex.
func (e *exchange) replaceIfSilent(now instant) {
	if now < max(e.start, instant(e.progressTime.Load()))+silenceTimeout || e.isLongPoll {
		return
	}
	e.closeIfBlocked(now)
	if e.start > e.target.retireTime {
		e.target.retireTime = now
		e.target.isRetiring.Store(true)
	}
	if p := e.pool; e.start > p.idleCloseTime {
		p.idleCloseTime = now
		p.hasSuspectIdleConnections.Store(true)
	}
}

// closeSuspectConnections runs before each request. It reports whether that must be the last on its connection.
func (e *exchange) closeSuspectConnections() (isLast bool) {
	if isSuspect := &e.pool.hasSuspectIdleConnections; isSuspect.Load() && isSuspect.Swap(false) {
		(&http.Client{Transport: e.pool.config.Transport}).CloseIdleConnections()
	}
	return e.target.isRetiring.Load() && e.target.isRetiring.Swap(false)
}

// leaveReplica makes a load balancer that assigns connections choose a replica anew.
func (e *exchange) leaveReplica() {
	if e.isMultiplexed {
		e.target.isRetiring.Store(true)
	} else if connection := e.connection.Load(); connection != nil && e.receivedBytes.Load() > 0 {
		_ = (*connection).Close() // An error means that it is closed already.
	}
}
