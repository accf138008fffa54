package replica

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/watch"
)

const (
	// maxRootWait is how long a request waits for a root within its bounds.
	maxRootWait = 500 * time.Millisecond
	// A request that is further ahead than this is refused without a wait.
	maxAwaitedHeights = 32
	maxAwaitedTime    = time.Second
)

// GetNewestRoot returns the newest certified root, or nil while the replica does not serve.
func (r *Replica) GetNewestRoot() *Root { return r.window.current.Load().getNewest() }

// WatchNewestRoot returns GetNewestRoot, and a channel that is closed when that changes.
func (r *Replica) WatchNewestRoot() (*Root, <-chan struct{}) {
	current := r.window.current.Load()
	return current.getNewest(), current.replaced
}

// GetWaiters returns the registry that receives the keys of each executed block.
func (r *Replica) GetWaiters() *watch.Registry { return r.waiters }

// SelectRoot returns the certified root that selector selects. If the replica is slightly behind,
// it waits briefly. An error is an *api.Refusal, or a storage error. A lease counts against the limit of client.
//
// A request that the window can answer takes no lock and allocates nothing.
func (r *Replica) SelectRoot(selector *api.RootSelector, client Client) (*Root, error) {
	if !selector.Lease && selector.Height == 0 {
		return r.waitForRoot(selector)
	}
	p := r.pipeline.Load()
	if p == nil {
		return nil, r.refuseAsUnavailable()
	}
	if selector.Lease {
		held, err := p.checkpointer.acquireLease(client.getHolder(), selector)
		if err != nil {
			return nil, err
		}
		return held.root, nil
	}
	root, err := r.waitForRoot(selector)
	if err != nil {
		if held := p.checkpointer.leases.renewAtHeight(client.getHolder(), selector.Height); held != nil {
			return held.root, nil
		}
	}
	return root, err
}

// FindRoot returns the root of SelectRoot if the window has it now, and otherwise nil. It never blocks.
func (r *Replica) FindRoot(selector *api.RootSelector) *Root {
	current := r.window.current.Load()
	if selector.Lease || !current.hasReached(selector) {
		return nil
	}
	root, _ := current.selectRetained(selector) // SelectRoot reports the error.
	return root
}

// hasReached reports whether the newest root is within the bounds of selector and not below its Height.
func (s *windowState) hasReached(selector *api.RootSelector) bool {
	newest := s.getNewest()
	return newest != nil && newest.isWithinBounds(selector) && newest.Header.Height >= selector.Height
}

// waitForRoot is SelectRoot without leases.
func (r *Replica) waitForRoot(selector *api.RootSelector) (*Root, error) {
	var timeout <-chan time.Time
	for {
		current := r.window.current.Load()
		newest := current.getNewest()
		if newest == nil {
			return nil, r.refuseAsUnavailable()
		}
		if current.hasReached(selector) {
			return current.selectRetained(selector)
		}
		if max(selector.MinHeight, selector.Height) > newest.Header.Height+maxAwaitedHeights || selector.MinTimestamp > newest.Header.Timestamp+maxAwaitedTime.Microseconds() {
			return nil, refuseAsLagging(newest, selector)
		}
		if timeout == nil {
			timeout = time.After(maxRootWait)
		}
		select {
		case <-current.replaced:
		case <-timeout:
			return nil, refuseAsLagging(newest, selector)
		}
	}
}

// selectRetained requires hasReached.
func (s *windowState) selectRetained(selector *api.RootSelector) (*Root, error) {
	if selector.Height != 0 {
		root := s.findRoot(selector.Height)
		if root == nil {
			return nil, api.Refusef(api.NotRetained, "height %d is not retained; the oldest is %d", selector.Height, s.roots[0].Header.Height)
		}
		if !root.isWithinBounds(selector) {
			return nil, api.Refusef(api.BadRequest, "the root at height %d is outside the request's own bounds", selector.Height)
		}
		return root, nil
	}
	if selector.PreferKnown {
		if root := s.findRoot(selector.KnownHeight); root != nil && root.isWithinBounds(selector) {
			return root, nil
		}
	}
	return s.getNewest(), nil
}

func refuseAsLagging(newest *Root, selector *api.RootSelector) error {
	return api.Refusef(api.Lagging, "the newest root has height %d and time %s, expected at least height %d and time %s",
		newest.Header.Height, newest.Header.Time().UTC().Format(time.RFC3339Nano),
		max(selector.MinHeight, selector.Height), time.UnixMicro(selector.MinTimestamp).UTC().Format(time.RFC3339Nano))
}

func (r *Replica) refuseAsUnavailable() error {
	return api.Refusef(api.Unavailable, "replica %d does not answer in state %s", r.config.Index, r.condition.Load().state)
}
