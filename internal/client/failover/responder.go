package failover

import (
	"slices"
	"time"
)

// Responder is an endpoint that sent a response with status 200 at Time. The zero value is none.
type Responder struct {
	Endpoint string
	Time     time.Time
}

// GetLastResponder returns the endpoint that last sent a response other than a refusal.
func (p *Pool) GetLastResponder() Responder {
	if target := p.lastResponder.Load(); target != nil {
		return Responder{target.name, p.origin.Add(time.Duration(target.responseTime.Load()))}
	}
	return Responder{}
}

func (p *Pool) recordResponse(target *endpoint) {
	target.responseTime.Store(int64(time.Since(p.origin)))
	p.lastResponder.Store(target)
}

// scheduleRevisit directs the next attempt to an endpoint that has responded since the call last tried it, and reports
// whether there is one. The call would otherwise try every other endpoint first, and each dead one costs a backoff or a
// hedge delay. No two consecutive attempts are revisits, so an endpoint that serves only other calls cannot end the search.
func (c *call) scheduleRevisit() bool {
	lastIndex := len(c.attempts) - 1
	if c.preferred != nil || c.revisitIndex == lastIndex {
		return false
	}
	responders := []Responder{c.pool.GetLastResponder()}
	if c.request.Suggest != nil {
		responders = append(responders, c.request.Suggest()...)
	}
	for index, earlier := range c.attempts[:lastIndex] {
		hasResponded := func(r Responder) bool { return r.Endpoint == earlier.target.name && !r.Time.Before(earlier.start) }
		if earlier.allowsRevisit && slices.ContainsFunc(responders, hasResponded) && !slices.Contains(c.tried[index+1:], earlier.target) {
			c.revisitTarget, c.revisitIndex = earlier.target, len(c.attempts)
			return true
		}
	}
	return false
}
