package failover

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// silenceTimer measures for how long requests have had no response.
type silenceTimer struct {
	// start is the time of the first request since the last response, or nil.
	start atomic.Pointer[time.Time]
}

// recordRequest reports whether the silence has lasted for maxHedgeDelay, and then restarts the timer.
func (s *silenceTimer) recordRequest() (hasExpired bool) {
	start := s.start.Load()
	if start == nil {
		s.start.CompareAndSwap(nil, new(time.Now()))
		return false
	}
	return time.Since(*start) >= maxHedgeDelay && s.start.CompareAndSwap(start, new(time.Now()))
}

// silenceMonitor is the transport of MonitorSilence.
type silenceMonitor struct {
	transport http.RoundTripper
	timer     silenceTimer
	// hostTimers maps each URL host to its *silenceTimer.
	hostTimers sync.Map
}

// MonitorSilence returns a transport that closes the idle connections of transport once no request has had a response for
// maxHedgeDelay. A NAT or a firewall may have dropped them all, and each attempt would discard only one.
//
// A busy client's HTTP/2 connection is never idle. So after that silence of one host, a request has http.Request.Close set.
// net/http then sends no later request on its connection, and lets the pending ones finish, which may only be slow.
func MonitorSilence(transport http.RoundTripper) http.RoundTripper {
	return &silenceMonitor{transport: transport}
}

// RoundTrip implements http.RoundTripper.
func (m *silenceMonitor) RoundTrip(request *http.Request) (*http.Response, error) {
	if m.timer.recordRequest() {
		(&http.Client{Transport: m.transport}).CloseIdleConnections()
	}
	hostTimer := m.getHostTimer(request.URL.Host)
	if hostTimer.recordRequest() {
		request = request.Clone(request.Context())
		request.Close = true
	}
	response, err := m.transport.RoundTrip(request)
	if err == nil {
		m.timer.start.Store(nil)
		hostTimer.start.Store(nil)
	}
	return response, err
}

func (m *silenceMonitor) getHostTimer(host string) *silenceTimer {
	timer, exists := m.hostTimers.Load(host)
	if !exists {
		timer, _ = m.hostTimers.LoadOrStore(host, new(silenceTimer))
	}
	return timer.(*silenceTimer)
}
