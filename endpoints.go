package proofjoin

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// endpointRefreshInterval bounds how long an active client misses a change that ends no epoch.
	endpointRefreshInterval = 5 * time.Minute
	// endpointRetryInterval is the least time between two refreshes.
	endpointRetryInterval = time.Second
	// maxGenesisSourceCount endpoints confirm that cluster.json names no first member, as that many make a refusal final.
	maxGenesisSourceCount = 8
)

// endpointFollower keeps the endpoints of cluster.json up to date with the cluster's members.
type endpointFollower struct {
	task backgroundTask
	// epoch and due, which is a reading of Clock.Elapsed, say when the next refresh starts.
	epoch atomic.Uint64
	due   atomic.Int64
	// height is that of the last refresh. Only task uses it and the fields below.
	height       uint64
	knownGenesis map[string]bool
	// genesisSources holds the endpoints that have sent a list of the first members while knownGenesis was empty.
	genesisSources []string
}

// refreshEndpointsIfDue starts a refresh in the background.
func (c *Client) refreshEndpointsIfDue() {
	if f := c.follower; f != nil && (c.trust.GetSigners().Epoch() != f.epoch.Load() || int64(c.options.Clock.Elapsed()) >= f.due.Load()) {
		f.task.start(c.background, endpointRetryInterval, epochTaskTimeout, c.refreshEndpoints)
	}
}

// postponeEndpointRefresh records that the endpoints are those of epoch.
func (c *Client) postponeEndpointRefresh(epoch uint64) {
	c.follower.epoch.Store(epoch)
	c.follower.due.Store(int64(c.options.Clock.Elapsed() + endpointRefreshInterval))
}

// refreshEndpoints stays due after a failure, unless the replicas refuse the request, as those that lack the path do.
func (c *Client) refreshEndpoints(ctx context.Context) error {
	f, epoch := c.follower, c.trust.GetSigners().Epoch()
	accepted, err := c.call(ctx, failover.Request{Class: failover.Background, Path: api.EndpointsPath, Prepare: func() ([]byte, failover.Verifier) {
		known := c.trust.GetNewest()
		request := api.EndpointsRequest{Root: api.RootSelector{MinHeight: max(getHeight(known), f.height), KnownHeight: getHeight(known)}}
		return request.Append(nil), func(reply *failover.Response) error {
			var response api.EndpointsResponse
			if err := response.Decode(reply.Body()); err != nil {
				return rejectResponse(err)
			}
			var proof trie.Proof
			header, err := c.verifyResponse(response.ProofResponse, known, &proof)
			if err != nil {
				return err
			}
			if header.Height < request.Root.MinHeight {
				return rejectResponse(ErrStaleRoot)
			}
			list, err := response.ListEndpoints(&proof, c.options.Endpoints, f.knownGenesis, c.trust.GetSigners().Len())
			if err != nil {
				return rejectResponse(err)
			}
			f.height = header.Height
			return c.pool.SetEndpoints(list)
		}
	}})
	if err == nil && len(f.knownGenesis) == 0 {
		if c.fetchGenesisLists(ctx, accepted.Endpoint); len(f.knownGenesis) > 0 {
			return nil // The first list was false, so the refresh stays due.
		}
	}
	if err == nil || errors.Is(err, ErrInvalidRequest) {
		c.postponeEndpointRefresh(epoch)
	}
	return err
}

// fetchGenesisLists asks the endpoints other than firstSource for the list of the first members. It is unproven, and a replica
// that omits the client's endpoints from it would otherwise pass them off as load balancers.
func (c *Client) fetchGenesisLists(ctx context.Context, firstSource string) {
	f := c.follower
	if !slices.Contains(f.genesisSources, firstSource) {
		f.genesisSources = append(f.genesisSources, firstSource)
	}
	targets := slices.DeleteFunc(slices.Clone(c.options.Endpoints), func(endpoint string) bool { return slices.Contains(f.genesisSources, endpoint) })
	targetCount := min(len(targets), max(maxGenesisSourceCount-len(f.genesisSources), 0))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, index := range rand.Perm(len(targets))[:targetCount] {
		calls.Go(func() {
			// With one attempt, no other endpoint can answer. The next refresh repeats a failed call.
			reply, err := c.pool.Call(ctx, failover.Request{Class: failover.Background, MaxAttempts: 1, Path: api.EndpointsPath, Preferred: targets[index], Prepare: func() ([]byte, failover.Verifier) {
				return new(api.EndpointsRequest).Append(nil), func(*failover.Response) error { return nil }
			}})
			var response api.EndpointsResponse
			if err == nil && response.Decode(reply.Body()) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				response.RecordGenesis(c.options.Endpoints, f.knownGenesis)
				f.genesisSources = append(f.genesisSources, targets[index])
			}
		})
	}
	calls.Wait()
}
