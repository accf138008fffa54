package failover

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// The methods of this file steer the connections of an http.RoundTripper through what net/http offers. A transport
// that ignores it loses only time.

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

// discardUnsentBytes makes the close of the socket a reset. After an orderly close, the kernel would still send the rest
// of the request, and so take the uplink from the next attempt.
func (e *exchange) discardUnsentBytes() {
	if stored := e.connection.Load(); stored != nil {
		connection := *stored
		if encrypted, isTLS := connection.(*tls.Conn); isTLS {
			connection = encrypted.NetConn()
		}
		if socket, isTCP := connection.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // An error means that it is closed already.
		}
	}
}

// replaceIfSilent gives later requests new connections. A NAT or a firewall may have dropped all idle ones, and each
// attempt would discover only one. Slow responses still arrive. It requires Pool.mutex.
func (e *exchange) replaceIfSilent(now instant) {
	if now < max(e.start, instant(e.progressTime.Load()))+silenceTimeout || e.isLongPoll {
		return
	}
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
