package replica

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

const (
	leaseTimeout = api.LeaseSeconds * time.Second
	// maxLeaseAge ends a lease however often it is used, because it keeps deleted data on disk.
	maxLeaseAge = 12 * time.Hour
	// Clients may hold fewer leases than peers and backups, so they cannot prevent a state sync.
	maxClientLeaseCount = 8
	maxLeaseCount       = 32
)

// lease keeps one certified root readable from disk, at no cost in memory however long it is held.
type lease struct {
	// root has the snapshot of view.
	root *Root
	view *store.View

	// The leaseTable's mutex guards these. releaseLog is nil unless a state sync holds the log.
	creation, lastUse time.Time
	releaseLog        func()
}

type leaseTable struct {
	mutex  sync.Mutex
	leases []*lease // in ascending order of height
}

// find renews and returns the newest lease whose root matches, or nil.
func (t *leaseTable) find(matches func(*Root) bool) *lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range slices.Backward(t.leases) {
		if matches(held.root) && time.Since(held.creation) < maxLeaseAge {
			held.lastUse = time.Now()
			return held
		}
	}
	return nil
}

func (t *leaseTable) findAtHeight(height uint64) *lease {
	return t.find(func(root *Root) bool { return root.Header.Height == height })
}

func (t *leaseTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.leases)
}

func (t *leaseTable) add(root *Root, view *store.View) *lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &lease{root: root, view: view, creation: time.Now(), lastUse: time.Now()}
	t.leases = append(t.leases, added)
	return added
}

// holdLog calls hold unless held already holds the log.
func (t *leaseTable) holdLog(held *lease, hold func() (release func())) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held.releaseLog == nil {
		held.releaseLog = hold()
	}
}

func (t *leaseTable) removeExpired(now time.Time) {
	t.remove(func(held *lease) bool { return now.Sub(held.lastUse) > leaseTimeout })
}

func (t *leaseTable) removeAll() { t.remove(func(*lease) bool { return true }) }

func (t *leaseTable) remove(matches func(*lease) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leases = slices.DeleteFunc(t.leases, func(held *lease) bool {
		if !matches(held) {
			return false
		}
		if held.releaseLog != nil {
			held.releaseLog()
		}
		held.view.Close()
		return true
	})
}

// acquireLease checkpoints the root that selector selects, and leases that checkpoint.
func (c *checkpointer) acquireLease(selector *api.RootSelector, maxCount int) (*lease, error) {
	r := c.pipeline.replica
	if held := c.leases.findAtHeight(selector.Height); held != nil {
		return held, nil
	}
	if c.leases.getCount() >= maxCount && selector.Height == 0 {
		if held := c.leases.find(func(root *Root) bool { return root.isWithinBounds(selector) }); held != nil {
			return held, nil
		}
	}
	if _, err := r.waitForRoot(selector); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A checkpoint may have run meanwhile, so the newest root is selected again.
	root, err := r.waitForRoot(selector)
	if err != nil {
		return nil, err
	}
	if held := c.leases.findAtHeight(root.Header.Height); held != nil {
		return held, nil
	}
	switch {
	case c.isClosed:
		return nil, r.refuseAsUnavailable()
	case c.leases.getCount() >= maxCount:
		return nil, api.Refusef(api.Overloaded, "the replica holds %d leases, which is its limit", maxCount)
	case root.Header.Height < c.height.Load() && selector.Height != 0:
		return nil, api.Refusef(api.NotRetained, "height %d is below the last checkpoint, at height %d", root.Header.Height, c.height.Load())
	case root.Header.Height < c.height.Load():
		return nil, api.Refusef(api.Lagging, "no root from height %d on is certified yet", c.height.Load())
	}
	if err := c.saveLocked(root); err != nil {
		return nil, err
	}
	return c.leaseLocked(*root)
}

// acquireCopyLease leases the root at height, or the newest if height is 0, for a state sync or a
// backup. A replica that does not serve offers its last checkpoint: after a restart it serves only
// once a quorum is back, and that may take this copy.
func (c *checkpointer) acquireCopyLease(height uint64) (*lease, error) {
	r := c.pipeline.replica
	if r.GetNewestRoot() != nil {
		return c.acquireLease(&api.RootSelector{Height: height}, maxLeaseCount)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored := c.stored.Load()
	if stored != nil && height == 0 {
		height = stored.Header.Height
	}
	if held := c.leases.findAtHeight(height); held != nil {
		return held, nil
	}
	if c.isClosed || stored == nil || stored.Header.Height != height || c.leases.getCount() >= maxLeaseCount {
		return nil, r.refuseAsUnavailable()
	}
	return c.leaseLocked(*stored)
}

// leaseLocked leases the last checkpoint, which is that of leased.
func (c *checkpointer) leaseLocked(leased Root) (*lease, error) {
	view, err := c.pipeline.store.OpenView()
	if err != nil {
		return nil, err
	}
	if leased.Schema == nil {
		if leased.Schema, err = state.LoadSchema(view.Snapshot()); err != nil {
			view.Close()
			return nil, err
		}
	}
	leased.Snapshot = view.Snapshot()
	return c.leases.add(&leased, view), nil
}

// GetCertifiedHeight implements statesync.Source.
func (r *Replica) GetCertifiedHeight() (uint64, error) {
	root := r.GetNewestRoot()
	if p := r.pipeline.Load(); root == nil && p != nil {
		root = p.checkpointer.stored.Load()
	}
	if root == nil {
		return 0, r.refuseAsUnavailable()
	}
	return root.Header.Height, nil
}

// RetainCheckpoint implements statesync.Source.
func (r *Replica) RetainCheckpoint(_ context.Context, height uint64) (statesync.Checkpoint, error) {
	p := r.pipeline.Load()
	if p == nil {
		return statesync.Checkpoint{}, r.refuseAsUnavailable()
	}
	held, err := p.checkpointer.acquireCopyLease(height)
	if err != nil {
		return statesync.Checkpoint{}, err
	}
	p.checkpointer.leases.holdLog(held, func() func() { return p.node.HoldLog(held.root.position) })
	return statesync.Checkpoint{View: held.view, Metadata: held.root.getMetadata()}, nil
}

// PrepareBackup leases the newest certified root, and returns the function that writes its backup.
func (r *Replica) PrepareBackup() (func(io.Writer) error, error) {
	p := r.pipeline.Load()
	if p == nil {
		return nil, r.refuseAsUnavailable()
	}
	held, err := p.checkpointer.acquireCopyLease(0)
	if err != nil {
		return nil, err
	}
	renew := func() error {
		if p.checkpointer.leases.findAtHeight(held.root.Header.Height) == nil {
			return fmt.Errorf("the lease of height %d has ended", held.root.Header.Height)
		}
		return nil
	}
	return func(output io.Writer) error {
		return statesync.WriteBackup(output, statesync.Checkpoint{View: held.view, Metadata: held.root.getMetadata()}, renew)
	}, nil
}
