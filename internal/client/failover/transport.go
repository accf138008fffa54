package failover

import (
	"net/http"
	"sync/atomic"
	"time"
)

// silenceMonitor is the transport of MonitorSilence.
type silenceMonitor struct {
	transport http.RoundTripper
	// silenceStart is the time of the first request since the last response, or nil.
	silenceStart atomic.Pointer[time.Time]
}

// MonitorSilence returns a transport that closes the idle connections of transport once no request has had a response for
// maxHedgeDelay. A NAT or a firewall may have dropped them all, and each attempt would discard only one.
func MonitorSilence(transport http.RoundTripper) http.RoundTripper {
	return &silenceMonitor{transport: transport}
}

// RoundTrip implements http.RoundTripper.
func (m *silenceMonitor) RoundTrip(request *http.Request) (*http.Response, error) {
	if start := m.silenceStart.Load(); start == nil {
		m.silenceStart.CompareAndSwap(nil, new(time.Now()))
	} else if time.Since(*start) >= maxHedgeDelay && m.silenceStart.CompareAndSwap(start, new(time.Now())) {
		(&http.Client{Transport: m.transport}).CloseIdleConnections()
	}
	response, err := m.transport.RoundTrip(request)
	if err == nil {
		m.silenceStart.Store(nil)
	}
	return response, err
}
