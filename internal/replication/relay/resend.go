package relay

import (
	"slices"
	"time"
)

const (
	// resendInterval is the period at which an unconfirmed message of a slow link looks for a fast route.
	resendInterval = 2 * statusChangeDelay
	// resendLifetime is the age from which a message is left to its sender's own retries.
	resendLifetime = 1500 * time.Millisecond
)

// sentGroup is an envelope that is kept until an echo shows that its link still worked afterward.
type sentGroup struct {
	group
	sentAt time.Time
}

// forgetSent drops the unconfirmed messages that l carried before limit.
func (l *link) forgetSent(limit time.Time) {
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, func(sent sentGroup) bool { return sent.sentAt.Before(limit) })
}

// recordSent keeps the messages of an outbox that has been sent, unless its link has been slow for so long
// that routes have settled. The status that confirms them does not follow bulk packets, but a link's
// connections usually fail together.
func (t *topology) recordSent(now time.Time, box *outbox) {
	l := box.link
	if !l.isFast && now.Sub(l.slowedAt) > suspicionTimeout {
		return
	}
	l.forgetSent(now.Add(-resendLifetime))
	for _, g := range box.groups {
		// A routing loop may have used up the hops.
		g.hopCount = min(g.hopCount, 1)
		l.unconfirmed = append(l.unconfirmed, sentGroup{g, now})
	}
	if !l.isFast && t.resendAt.IsZero() {
		t.resendAt = now.Add(resendInterval)
	}
}

// resendUnconfirmed gives a fast route to the messages that may be lost or delayed on links that have
// become slow. Their senders would otherwise repair each loss with their own, longer timeouts.
func (r *Router) resendUnconfirmed(now time.Time) {
	t := &r.topology
	if t.resendAt.IsZero() || now.Before(t.resendAt) {
		return
	}
	t.resendAt = time.Time{}
	// A search for a route may add links.
	for _, l := range slices.Clone(t.links) {
		if l.isFast {
			continue
		}
		l.forgetSent(now.Add(-resendLifetime))
		var remaining []sentGroup
		for _, sent := range l.unconfirmed {
			sent.to = slices.DeleteFunc(sent.to, func(to uint32) bool {
				route := r.selectRoute(now, to, &sent.content)
				if route == nil || !route.isFast {
					return false
				}
				for _, from := range sent.from {
					r.queueMessage(now, route, from, to, &sent.content, now)
				}
				return true
			})
			if len(sent.to) > 0 {
				remaining, t.resendAt = append(remaining, sent), now.Add(resendInterval)
			}
		}
		l.unconfirmed = remaining
	}
}
