package proofjoin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/client/proofcache"
	"github.com/proofjoin/proofjoin/internal/client/suspend"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// Defaults of Options.
const (
	DefaultMaxAge          = 5 * time.Second
	DefaultTimeout         = 10 * time.Second
	DefaultWriteLifetime   = 30 * time.Second
	DefaultMaxWait         = 10 * time.Second
	DefaultActiveEndpoints = 4
	DefaultMaxInFlight     = 64
	DefaultProofCacheBytes = 8 << 20
)

const (
	dialTimeout = 5 * time.Second
	// maxWriteLifetime leaves room for the error of the client's estimate of cluster time.
	maxWriteLifetime = write.MaxLifetime - 2*confirmationAge
)

// Options configures a Client. The zero value is ready to use.
type Options struct {
	// Endpoints replaces the base URLs of cluster.json, with those of load balancers, for example.
	// Without it, the client also learns the URLs of replicas that join.
	Endpoints []string
	// ActiveEndpoints is the number of endpoints, chosen at random, that share the requests while
	// they work. A server-side client with much traffic sets it to the number of endpoints.
	ActiveEndpoints int
	// MaxInFlight limits the concurrent read requests, and so the connections, to one endpoint.
	// Further calls wait in a queue. Raise it if rate times round trip comes near it.
	// A request that replaces a lost one may exceed it.
	MaxInFlight int
	// MaxAge is the freshness bound of new sessions.
	MaxAge time.Duration
	// Timeout limits each call, retries included. A context can only shorten it.
	Timeout time.Duration
	// MaxAttempts limits the HTTP requests of one call, unless it is 0. 1 disables retries and hedges.
	MaxAttempts int
	// WriteLifetime is how long after its signing a write can execute, and so how long its outcome
	// can stay unknown. It is at most 40 seconds.
	WriteLifetime time.Duration
	// MaxWait is how long Watch and FollowChanges rely on one replica's word that nothing has changed,
	// before they read again. It is at most 30 seconds.
	MaxWait time.Duration
	// DistrustWallClock has no effect. Every freshness bound requires the nonce exchange unless TrustWallClock is set.
	DistrustWallClock bool
	// TrustWallClock skips the nonce exchange, which saves the first read about one block. It is off
	// because a single server can then pass off roots that are as much too old as the clock is slow.
	// Turn it on for a host with a synchronized clock, if a new client must read while there is no quorum or
	// the process is short-lived. See journal/client-clock.md.
	TrustWallClock bool
	// NoncePerRead makes each read of a session wait for a nonce exchange of its own, and accept no root before that
	// nonce's block. The answer is then newer than the call, even if both of the client's clocks have stopped meanwhile. It is
	// off because each read takes one to two blocks longer, and needs a quorum. Turn it on in a virtual machine that is
	// paused or restored from a snapshot, if an old answer would do harm. See journal/suspended-time.md.
	NoncePerRead bool
	// PreferVerifiedRoot asks for the newest root that the client has verified for as long as it
	// is within the freshness bound, which saves the pairing of each new block, about 1 ms. It is off
	// because answers get seconds older. Turn it on for a slow device. See journal/client-clock.md.
	PreferVerifiedRoot bool
	// ProofCacheBytes limits the memory of recent proofs. A request for a cached page, or for another page
	// of its query, names what the client holds, and the response leaves that out. A negative value
	// turns this off.
	ProofCacheBytes int
	// CompressResponses asks the replicas to compress their answers, which makes a feed of English text a third smaller. It is
	// off because that takes a replica about four times the CPU of the feed, and the client twice. Turn it on for a slow or
	// metered link, such as a phone's. See journal/response-compression.md.
	CompressResponses bool
	// ExpectedSchema is the schema that the app was built for, as JSON. If it is the cluster's, the
	// first response proves its hash instead of carrying it. It is never used unproven.
	ExpectedSchema []byte
	// Clock replaces the system's clocks in decisions about freshness and expiry, but not in timeouts.
	Clock Clock
	// Transport replaces the client's own HTTP transport. TLSConfig configures the latter.
	Transport http.RoundTripper
	TLSConfig *tls.Config
	// OnFailure, unless nil, is called for each failed attempt, also if a retry hides it. err has
	// one of this package's classes. It may be called concurrently and must not block.
	OnFailure func(endpoint string, err error)
}

// Client holds what all sessions of a process share: connections, verified certificates, the
// schema, query plans and the estimate of cluster time. It is safe for concurrent use.
type Client struct {
	options        Options
	pool           *failover.Pool
	trust          *trust.Store
	time           freshness.Estimator
	schema         atomic.Pointer[schemaCache]
	expectedSchema *schema.Schema
	plans          query.Cache
	proofs         *proofcache.Cache
	// isUplinkProven means that a large request with fingerprints has been answered since the last hedge of a large read.
	isUplinkProven atomic.Bool
	batcher        writeBatcher
	batchLimit     batchLimit
	sharedSessions sharedSessionSet
	// readTransit is the time.Duration of the last response that only a nonce exchange could prove fresh, or 0.
	readTransit     atomic.Int64
	clockTask       backgroundTask
	epochTask       backgroundTask
	certificateTask backgroundTask
	// nonceHeight is that of the highest block that held a nonce of the client.
	nonceHeight trust.SessionHeight
	// suspension is nil unless the clock is a meteredClock.
	suspension *suspend.Meter
	// follower is nil if the app has chosen the endpoints.
	follower *endpointFollower
	// refreshLock is a mutex of capacity 1 whose wait can time out; see refreshIf.
	refreshLock chan struct{}
	// background is the context of all HTTP requests. Close cancels it.
	background       context.Context
	cancelBackground context.CancelFunc
	ownTransport     *http.Transport
}

// Open returns a client for the cluster.json at path. It sends no request.
func Open(path string, options Options) (*Client, error) {
	cluster, err := manifest.Load(path)
	if err != nil {
		return nil, classifyLocalError(err)
	}
	return newClient(cluster, options)
}

// NewClient is Open for the content of a cluster.json, which an app usually embeds.
func NewClient(clusterJSON []byte, options Options) (*Client, error) {
	cluster, err := manifest.Parse(clusterJSON)
	if err != nil {
		return nil, classifyLocalError(fmt.Errorf("cluster.json: %w", err))
	}
	return newClient(cluster, options)
}

func newClient(cluster *manifest.Manifest, options Options) (*Client, error) {
	followsMembers := len(options.Endpoints) == 0
	if err := options.applyDefaults(cluster); err != nil {
		return nil, err
	}
	signers, err := cluster.NewSignerSet()
	if err != nil {
		return nil, fmt.Errorf("cluster.json: %w", err)
	}
	client := &Client{options: options, trust: trust.NewStore(cluster.ClusterID, signers)}
	if clock, isMetered := options.Clock.(meteredClock); isMetered {
		client.suspension = clock.NewSuspensionMeter()
	}
	client.batcher.client, client.refreshLock = client, make(chan struct{}, 1)
	client.time.TrustsWallClock, client.clockTask.skipsIntervalAfterSuccess = options.TrustWallClock, true
	client.proofs = proofcache.New(options.ProofCacheBytes)
	if followsMembers {
		client.follower = &endpointFollower{knownGenesis: map[string]bool{}}
		client.postponeEndpointRefresh(signers.Epoch())
	}
	if options.ExpectedSchema != nil {
		if client.expectedSchema, err = catalog.ParsePublic(bytes.Clone(options.ExpectedSchema)); err != nil {
			return nil, fmt.Errorf("ExpectedSchema: %w", err)
		}
	}
	config := failover.Config{
		Endpoints: options.Endpoints, ActiveCount: options.ActiveEndpoints, Transport: options.Transport,
		MaxInFlight: options.MaxInFlight, MaxAttempts: options.MaxAttempts, AcceptsCompression: options.CompressResponses,
	}
	if config.Transport == nil {
		client.ownTransport = newTransport(&options)
		config.Transport, config.OwnsTransport = client.ownTransport, true
	}
	if options.OnFailure != nil {
		config.OnFailure = func(failure *failover.Failure) { options.OnFailure(failure.Endpoint, classifyFailure(failure)) }
	}
	client.background, client.cancelBackground = context.WithCancel(context.Background())
	if client.pool, err = failover.NewPool(client.background, config); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

func (o *Options) applyDefaults(cluster *manifest.Manifest) error {
	if o.MaxAge < 0 || o.Timeout < 0 || o.MaxAttempts < 0 || o.ActiveEndpoints < 0 || o.MaxInFlight < 0 {
		return fmt.Errorf("MaxAge is %v, Timeout %v, MaxAttempts %d, ActiveEndpoints %d and MaxInFlight %d, expected no negative value",
			o.MaxAge, o.Timeout, o.MaxAttempts, o.ActiveEndpoints, o.MaxInFlight)
	}
	if o.WriteLifetime < 0 || o.WriteLifetime > maxWriteLifetime {
		return fmt.Errorf("WriteLifetime is %v, expected 0 to %v", o.WriteLifetime, maxWriteLifetime)
	}
	if o.MaxWait < 0 || o.MaxWait > api.MaxWaitTimeout {
		return fmt.Errorf("MaxWait is %v, expected 0 to %v", o.MaxWait, api.MaxWaitTimeout)
	}
	if o.TrustWallClock && o.DistrustWallClock {
		return errors.New("TrustWallClock and DistrustWallClock are both set, expected at most one")
	}
	if o.TrustWallClock && o.NoncePerRead {
		return errors.New("TrustWallClock and NoncePerRead are both set, expected at most one")
	}
	if len(o.Endpoints) == 0 {
		o.Endpoints = cluster.Endpoints
	}
	if o.Clock == nil {
		o.Clock = systemClock{time.Now()}
	}
	o.ActiveEndpoints = cmp.Or(o.ActiveEndpoints, DefaultActiveEndpoints)
	o.MaxInFlight = cmp.Or(o.MaxInFlight, DefaultMaxInFlight)
	o.ProofCacheBytes = cmp.Or(o.ProofCacheBytes, DefaultProofCacheBytes)
	o.MaxAge = cmp.Or(o.MaxAge, DefaultMaxAge)
	o.MaxWait = cmp.Or(o.MaxWait, DefaultMaxWait)
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	o.WriteLifetime = cmp.Or(o.WriteLifetime, DefaultWriteLifetime)
	return nil
}

// newTransport speaks HTTP/2 where an endpoint's TLS offers it. An upload on a slow link delays the answer to a ping, so
// a connection counts as dead only once no call could use it.
func newTransport(options *Options) *http.Transport {
	timeout := max(options.Timeout, DefaultTimeout)
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		TLSClientConfig:     options.TLSConfig.Clone(),
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout, WriteByteTimeout: timeout / 2},
		TLSHandshakeTimeout: DefaultTimeout,
		// Concurrent calls each need a connection; keeping them all avoids reconnecting under load.
		MaxIdleConnsPerHost:    (1 + failover.WriteSlotFactor) * options.MaxInFlight,
		IdleConnTimeout:        50 * time.Second,
		MaxResponseHeaderBytes: 64 << 10,
	}
	// A dial outlives its request, so it needs its own timeout. In a browser, a dialer would disable fetch.
	if runtime.GOOS != "js" {
		transport.DialContext = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	return transport
}

// ClusterID returns the id of the client's cluster, in hexadecimal.
func (c *Client) ClusterID() string { return c.trust.ClusterID.String() }

// Close ends the client's requests and closes its connections. Later calls fail, and writes that
// are in flight end with an unknown outcome.
func (c *Client) Close() {
	c.cancelBackground()
	if c.ownTransport != nil {
		c.ownTransport.CloseIdleConnections()
	}
}

// call runs request, and gives its error a class.
func (c *Client) call(ctx context.Context, request failover.Request) (*failover.Response, error) {
	response, err := c.pool.Call(ctx, request)
	if err == nil {
		c.refreshEndpointsIfDue()
	} else {
		c.sharedSessions.saveConflict(c.trust.CheckConflict())
	}
	var failure *failover.Failure
	if !errors.As(err, &failure) {
		return response, err
	}
	err = classifyFailure(failure)
	if ctx.Err() != nil && !errors.Is(err, ctx.Err()) {
		err = fmt.Errorf("%w (%w)", err, ctx.Err())
	}
	return nil, err
}

// classifyFailure returns failure wrapped with its class of error, unless it has one already.
func classifyFailure(failure *failover.Failure) error {
	var refusal *api.Refusal
	isRefusal := errors.As(failure, &refusal)
	class := ErrUnavailable
	switch {
	case failure.Kind == failover.Overloaded:
		return fmt.Errorf("%w: %w: %w", ErrUnavailable, ErrOverloaded, failure)
	case failure.Kind == failover.Unreachable || failure.Kind == failover.Pending:
	case failure.Kind == failover.Invalid || failure.Kind == failover.Unmatched:
		class = ErrInvalidProof
	case failure.Kind == failover.Incompatible || isRefusal && refusal.Code == api.UpgradeRequired:
		class = ErrUpgradeRequired
	case isRefusal && refusal.Code == api.NotRetained:
		class = ErrNotRetained
	case failure.Kind == failover.Refused:
		class = ErrInvalidRequest
	default:
		class = ErrStaleRoot
	}
	if errors.Is(failure, class) {
		return failure
	}
	return fmt.Errorf("%w: %w", class, failure)
}

func classifyLocalError(err error) error {
	if errors.Is(err, configfile.ErrUnknownVersion) {
		return fmt.Errorf("%w: %w", ErrUpgradeRequired, err)
	}
	return err
}
