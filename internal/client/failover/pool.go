// Package failover sends a request to the replicas of a cluster until one response is accepted.
//
// It spreads requests over a few endpoints, avoids those that failed recently, hedges a slow
// attempt, and bounds what an overload can cost: attempts in flight by a limit and a queue, and
// hedges and retries by a budget. It knows nothing about proofs.
package failover

import (
	"container/list"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The budget counts tenths of an attempt. Each call earns one, so extra attempts add at most 10% to
// the load after an initial burst.
const (
	attemptCost = 10
	maxBudget   = 200 * attemptCost
)

// The backlog of an outage is refused as overloaded for a moment, when the outage has emptied the budget.
// So with Config.OverloadBackoff, retries are free for overloadGrace after the first refusal of an
// overload, which ends after overloadTimeout without one. See journal/fault-check.md.
const (
	overloadGrace   = 3 * time.Second
	overloadTimeout = 5 * time.Second
)

// busyPeriod is how long other endpoints are preferred to one that has declined a request.
const busyPeriod = time.Second

// Config configures a Pool.
type Config struct {
	// Endpoints holds the base URLs of replicas or load balancers.
	Endpoints []string
	// ActiveCount is the number of endpoints, chosen at random, that share the requests while they
	// work. The others are standbys.
	ActiveCount int
	// MaxInFlight limits the attempts at one endpoint, and so its connections. An attempt counts
	// until its response is verified, so the limit also holds if the client is the bottleneck.
	// Loss probes do not count; see replaceSilentAttempt.
	MaxInFlight int
	Transport   http.RoundTripper
	// MinHedgeDelay is the shortest time for which an attempt runs alone.
	MinHedgeDelay time.Duration
	// OverloadBackoff, unless 0, is the least delay after a call's first refusal as overloaded, and half
	// of the greatest. It doubles with further ones. It suits requests that load the whole cluster,
	// whichever endpoint takes them.
	OverloadBackoff time.Duration
	// MaxAttempts limits the attempts of one call, unless it is 0.
	MaxAttempts int
	// OnFailure, unless nil, is called for each failed attempt.
	OnFailure func(*Failure)
}

// Pool tracks the health of a set of endpoints. It is safe for concurrent use.
type Pool struct {
	config Config
	// ctx ends all attempts. They do not end with their call; see lingerTimeout.
	ctx context.Context
	// endpoints is in random order, and is replaced whole. Its changes hold mutex.
	endpoints atomic.Pointer[[]*endpoint]
	// memberCount is the number of endpoints that have not left the cluster.
	memberCount atomic.Int64
	origin      time.Time
	// latency is the moving average of accepted attempts, in nanoseconds, or 0.
	latency atomic.Int64
	budget  atomic.Int64
	// successCount counts accepted attempts.
	successCount atomic.Uint64
	// lastResponder sent the last response with status 200, whether or not that was accepted.
	lastResponder atomic.Pointer[endpoint]
	// mutex guards queue, which holds each *waiter, oldest first, and the changes of endpoint.inFlight.
	mutex      sync.Mutex
	queue      list.List
	lastQueued time.Time
	// mutex also guards the times of the first and the last refusal of the current overload.
	overloadStart, lastOverload time.Time
}

type endpoint struct {
	name     string
	baseURL  *url.URL
	inFlight atomic.Int32
	// route is shared by all attempts but hedges, until a failure replaces it.
	route atomic.Pointer[route]
	// mutex serializes penalties. avoidUntil is relative to Pool.origin.
	mutex        sync.Mutex
	failureCount atomic.Int32
	avoidUntil   atomic.Int64
	// probeTime replaces avoidUntil while no endpoint is healthy and the budget is empty.
	probeTime atomic.Int64
	// busyUntil is relative to Pool.origin. A busy endpoint is still healthy, because all may be busy.
	busyUntil atomic.Int64
	// responseTime is that of the last response with status 200, relative to Pool.origin.
	responseTime atomic.Int64
	// overloadedUntil is overloadTimeout after the last refusal as overloaded, relative to Pool.origin.
	overloadedUntil atomic.Int64
	// nextLossProbeTime is relative to Pool.origin. probedRoute is the route of the last accepted loss probe, or nil.
	nextLossProbeTime atomic.Int64
	probedRoute       atomic.Pointer[route]
}

// NewPool returns a pool that works until ctx ends, or an error that names an invalid endpoint.
func NewPool(ctx context.Context, config Config) (*Pool, error) {
	pool := &Pool{config: config, ctx: ctx, origin: time.Now()}
	pool.budget.Store(maxBudget)
	pool.endpoints.Store(new([]*endpoint))
	if err := pool.SetEndpoints(config.Endpoints, len(config.Endpoints)); err != nil {
		return nil, err
	}
	return pool, nil
}

// SetEndpoints replaces Config.Endpoints, and keeps what the pool knows of those that stay. If the set
// changes, the active endpoints are chosen anew. A refusal is final if it comes from a majority of memberCount.
func (p *Pool) SetEndpoints(names []string, memberCount int) error {
	if len(names) == 0 {
		return fmt.Errorf("the list of endpoints is empty")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	endpoints, isChanged := make([]*endpoint, 0, len(names)), len(names) != len(p.listEndpoints())
	for _, index := range rand.Perm(len(names)) {
		target := p.findByName(names[index])
		if target == nil {
			baseURL, err := url.Parse(names[index])
			if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
				return fmt.Errorf("endpoint is %q, expected a URL such as http://host:port", names[index])
			}
			target, isChanged = &endpoint{name: names[index], baseURL: baseURL}, true
			target.route.Store(newRoute())
		}
		endpoints = append(endpoints, target)
	}
	p.memberCount.Store(int64(memberCount))
	if isChanged {
		p.endpoints.Store(&endpoints)
	}
	return nil
}

func (p *Pool) listEndpoints() []*endpoint { return *p.endpoints.Load() }

func (p *Pool) countActive() int { return min(max(p.config.ActiveCount, 1), len(p.listEndpoints())) }

// choose returns an endpoint for the next attempt of a call that has used tried. It prefers the
// less loaded of two healthy, untried endpoints. It returns nil if all those are at their limit.
func (p *Pool) choose(tried []*endpoint) *endpoint {
	now, activeCount := int64(time.Since(p.origin)), p.countActive()
	firstIndex := rand.IntN(activeCount)
	secondIndex := (firstIndex + 1 + rand.IntN(max(activeCount-1, 1))) % activeCount
	target := p.findHealthy(firstIndex, tried, now)
	if target == nil {
		return p.findFallback(tried, now)
	}
	if second := p.findHealthy(secondIndex, tried, now); second != nil && second.isLessLoaded(target, now) {
		target = second
	}
	for index := 0; target == nil || !p.hasCapacity(target); index++ {
		if index == activeCount {
			return nil
		}
		target = p.findHealthy(index, tried, now)
	}
	return target
}

// hasAlternative reports whether a call loses little if target declines its first attempt. A single
// endpoint may be a load balancer.
func (p *Pool) hasAlternative(target *endpoint) bool {
	return p.config.MaxAttempts == 0 && !target.isBusy(int64(time.Since(p.origin))) && (len(p.listEndpoints()) == 1 || p.hasHealthy([]*endpoint{target}))
}

// hasHealthy reports whether a healthy endpoint exists outside tried.
func (p *Pool) hasHealthy(tried []*endpoint) bool {
	return p.findHealthy(0, tried, int64(time.Since(p.origin))) != nil
}

// findHealthy tries the active endpoint at index, then its standbys, then all endpoints.
func (p *Pool) findHealthy(index int, tried []*endpoint, now int64) *endpoint {
	endpoints, activeCount := p.listEndpoints(), p.countActive()
	for ; index < len(endpoints); index += activeCount {
		if target := endpoints[index]; target.isHealthy(now) && !slices.Contains(tried, target) {
			return target
		}
	}
	start := rand.IntN(len(endpoints))
	for offset := range endpoints {
		if target := endpoints[(start+offset)%len(endpoints)]; target.isHealthy(now) && !slices.Contains(tried, target) {
			return target
		}
	}
	return nil
}

// findFallback returns the endpoint that the call has tried least and whose penalty ends first, among
// those with capacity.
func (p *Pool) findFallback(tried []*endpoint, now int64) *endpoint {
	var best *endpoint
	var bestUses int
	var bestTime int64
	endpoints := p.listEndpoints()
	start := rand.IntN(len(endpoints))
	for offset := range endpoints {
		target, uses := endpoints[(start+offset)%len(endpoints)], 0
		if !p.hasCapacity(target) {
			continue
		}
		for _, other := range tried {
			if other == target {
				uses++
			}
		}
		if until := max(target.avoidUntil.Load(), now); best == nil || uses < bestUses || uses == bestUses && until < bestTime {
			best, bestUses, bestTime = target, uses, until
		}
	}
	return best
}

func (p *Pool) findByName(name string) *endpoint {
	for _, target := range p.listEndpoints() {
		if target.name == name {
			return target
		}
	}
	return nil
}

// findSuggested returns the first of responders that is healthy and not in tried, or nil.
func (p *Pool) findSuggested(responders []Responder, tried []*endpoint) *endpoint {
	for _, responder := range responders {
		if target := p.findByName(responder.Endpoint); target != nil && target.isHealthy(int64(time.Since(p.origin))) && !slices.Contains(tried, target) {
			return target
		}
	}
	return nil
}

// isHealthy lets one request at a time probe an endpoint whose penalty has ended.
func (e *endpoint) isHealthy(now int64) bool {
	return e.failureCount.Load() == 0 || e.avoidUntil.Load() <= now && e.inFlight.Load() == 0
}

func (e *endpoint) isBusy(now int64) bool { return e.busyUntil.Load() > now }

func (e *endpoint) isLessLoaded(other *endpoint, now int64) bool {
	if isBusy := e.isBusy(now); isBusy != other.isBusy(now) {
		return !isBusy
	}
	return e.inFlight.Load() < other.inFlight.Load()
}

func (p *Pool) markBusy(target *endpoint) {
	target.route.Store(newRoute())
	target.busyUntil.Store(int64(time.Since(p.origin) + busyPeriod))
}

// penalize counts concurrent failures as one, so that a burst does not escalate the penalty.
func (p *Pool) penalize(target *endpoint, kind Kind) {
	now := int64(time.Since(p.origin))
	target.route.Store(newRoute())
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if kind == Overloaded {
		target.overloadedUntil.Store(now + int64(overloadTimeout))
	}
	if target.avoidUntil.Load() <= now {
		target.failureCount.Add(1)
	}
	earlierCount := max(int(target.failureCount.Load())-1, 0)
	target.avoidUntil.Store(max(target.avoidUntil.Load(), now+int64(kind.getPenalty(earlierCount))))
	target.probeTime.Store(now + int64(max(Unreachable.getPenalty(earlierCount), maxBackoff)))
}

// recordSuccess does not shorten a penalty, so a replica that lies now and then stays avoided.
func (p *Pool) recordSuccess(target *endpoint, latency time.Duration) {
	p.successCount.Add(1)
	if target.failureCount.Load() != 0 {
		target.mutex.Lock()
		if target.avoidUntil.Load() <= int64(time.Since(p.origin)) {
			target.failureCount.Store(0)
		}
		target.mutex.Unlock()
	}
	// Concurrent updates may lose a sample, which an average tolerates.
	if average := p.latency.Load(); average == 0 {
		p.latency.Store(int64(latency))
	} else {
		p.latency.Store(average + (int64(latency)-average)/16)
	}
}

func (p *Pool) getHedgeDelay() time.Duration {
	average := time.Duration(p.latency.Load())
	if average == 0 {
		return max(p.config.MinHedgeDelay, initialHedgeDelay)
	}
	return max(p.config.MinHedgeDelay, min(3*average, maxHedgeDelay))
}

func (p *Pool) earnBudget() {
	if p.budget.Load() < maxBudget {
		p.budget.Add(1)
	}
}

// approveOverloadRetry records a refusal as overloaded, and reports whether the call may retry.
func (p *Pool) approveOverloadRetry() bool {
	if p.config.OverloadBackoff == 0 {
		return p.spendBudget()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.lastOverload) > overloadTimeout {
		p.overloadStart = now
	}
	p.lastOverload = now
	return now.Sub(p.overloadStart) < overloadGrace || p.spendBudget()
}

func (p *Pool) spendBudget() bool {
	if p.budget.Add(-attemptCost) < 0 {
		p.budget.Add(attemptCost)
		return false
	}
	return true
}
