// Package failover sends a request to the replicas of a cluster until one response is accepted.
//
// It implements docs/spec/transport.md. The types table, call and attempt are the state machine of that policy, which the
// TypeScript SDK mirrors. Pool and exchange drive it over any http.RoundTripper. It knows nothing about proofs.
package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// localEndpoint stands for the endpoint in the failure of a call that sent nothing.
const localEndpoint = "client"

// Config configures a Pool.
type Config struct {
	// Endpoints holds the base URLs of replicas or load balancers.
	Endpoints []string
	// ActiveCount is the number of endpoints, chosen at random, that share the requests while they work.
	ActiveCount int
	// MaxInFlight is the number of slots for reads at one endpoint. An attempt holds its slot until its response is
	// verified, so the limit also holds if the client is the bottleneck.
	MaxInFlight int
	// MaxAttempts is the default of Request.MaxAttempts.
	MaxAttempts int
	Transport   http.RoundTripper
	// OwnsTransport means that no other user of Transport has requests on its connections.
	OwnsTransport bool
	// AcceptsCompression asks the replicas to compress their responses.
	AcceptsCompression bool
	// OnFailure, unless nil, is called for each failed attempt.
	OnFailure func(*Failure)
	// Random, unless nil, replaces rand.Float64.
	Random func() float64
}

// Verifier accepts a response by returning nil. An error from Fail causes another attempt, and any
// other error ends the call. It runs on the caller's goroutine, and keeps no part of a response
// that it does not accept.
type Verifier func(*Response) error

// Request describes an idempotent call. Its functions run on the caller's goroutine.
type Request struct {
	Class Class
	Path  string
	// Prepare returns the body of one attempt and the verifier of its response.
	Prepare func() ([]byte, Verifier)
	// Upload, unless nil, returns a body for api.SubmitPath. The attempts of Prepare then only wait for its results.
	Upload func() []byte
	// MaxAttempts limits the attempts, unless it is 0. An acknowledged upload does not count.
	MaxAttempts int
	// MeasuresTime marks a nonce exchange. Its response is small, and the later it is, the older all roots look.
	MeasuresTime bool
	// Preferred, unless empty, is the only endpoint that is likely to have the answer. Every other
	// attempt goes there, hedges start late, and no refusal is final until it has refused.
	Preferred string
	// OnFailure, unless nil, is called after each attempt that an endpoint failed, with the error that the call would
	// return if it ended now.
	OnFailure func(failure, worst *Failure)
	// HasFallback, unless nil, reports whether the caller answers a refusal with a smaller request. Such a refusal is
	// final unless it is the call's first, whichever endpoints have refused.
	HasFallback func(refusal error) bool
}

// Pool runs the calls of one client. It is safe for concurrent use.
type Pool struct {
	config Config
	// ctx ends all attempts. They do not end with their call; see call.detachPending.
	ctx                       context.Context
	origin                    time.Time
	hasSuspectIdleConnections atomic.Bool
	// mutex guards the remaining fields, and every call and attempt.
	mutex         sync.Mutex
	table         table
	idleCloseTime instant
	// openCounts holds each address.openCount by host and port.
	openCounts map[string]*atomic.Int32
}

// NewPool returns a pool that works until ctx ends, or an error that names an invalid endpoint.
func NewPool(ctx context.Context, config Config) (*Pool, error) {
	if config.Random == nil {
		config.Random = rand.Float64
	}
	pool := &Pool{config: config, ctx: ctx, origin: time.Now().Add(-time.Hour), openCounts: map[string]*atomic.Int32{}}
	pool.table = table{config: &pool.config, budget: maxBudget, lastRoute: uint32(config.Random() * math.MaxUint32)}
	return pool, pool.SetEndpoints(api.EndpointList{Endpoints: config.Endpoints, MemberCount: len(config.Endpoints)})
}

func (p *Pool) readClock() instant { return time.Since(p.origin) }

// SetEndpoints replaces Config.Endpoints, and keeps what the pool knows of those that stay. If the set
// changes, the active endpoints are chosen anew.
func (p *Pool) SetEndpoints(list api.EndpointList) error {
	names := list.Endpoints
	if len(names) == 0 {
		return errors.New("the list of endpoints is empty")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := &p.table
	var endpoints []*endpoint
	isChanged := len(names) != len(t.endpoints)
	for _, name := range names {
		target := t.findByName(name)
		if target == nil {
			baseURL, err := url.Parse(name)
			if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
				return fmt.Errorf("endpoint is %q, expected a URL such as http://host:port", name)
			}
			host := strings.TrimSuffix(baseURL.Host, ":443")
			p.openCounts[host] = cmp.Or(p.openCounts[host], new(atomic.Int32))
			target, isChanged = &endpoint{address: &address{name: name, baseURL: baseURL, openCount: p.openCounts[host]}, route: t.newRoute()}, true
		}
		endpoints = slices.Insert(endpoints, len(endpoints)-int(p.config.Random()*float64(len(endpoints)+1)), target)
	}
	t.memberCount, t.soleMember = list.MemberCount, list.SoleMember
	if isChanged {
		t.endpoints = endpoints
	}
	return nil
}

// IsSaturated reports whether a call of class waits for a slot.
func (p *Pool) IsSaturated(class Class) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.table.lanes[class].queue.Len() > 0
}

// Call returns the first response that a verifier accepts. ctx has a deadline. If ctx ends first, or no retry is
// allowed, it returns the most informative *Failure; for a call without one, that wraps ctx.Err().
func (p *Pool) Call(ctx context.Context, request Request) (*Response, error) {
	if err := cmp.Or(ctx.Err(), p.ctx.Err()); err != nil {
		return nil, &Failure{Kind: Unreachable, Endpoint: localEndpoint, Err: err}
	}
	request.MaxAttempts = cmp.Or(request.MaxAttempts, p.config.MaxAttempts)
	d := &driver{ctx: ctx, pool: p, finished: make(chan *exchange), done: make(chan struct{}), timer: time.NewTimer(never)}
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(time.Hour)
	}
	p.mutex.Lock()
	d.call = p.table.newCall(&request, p.readClock(), deadline.Sub(p.origin))
	d.call.wake = func() { d.timer.Reset(0) }
	defer func() {
		d.call.close(ctx.Err(), p.readClock())
		p.mutex.Unlock()
		d.timer.Stop()
		close(d.done)
	}()
	return d.run()
}
