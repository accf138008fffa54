package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	leaseTimeout = api.LeaseSeconds * time.Second
	// maxLeaseAge ends a lease however often it is used, because it keeps deleted data on disk.
	maxLeaseAge = 12 * time.Hour
	// From sharedLeaseCount leases on, a client gets an existing one if that is within its bounds.
	sharedLeaseCount = 8
	// A finished export keeps its lease for leaseTimeout. At the default bound of 5 s, any number of them
	// therefore hold at most 12 more than sharedLeaseCount, and maxLeasesPerClient leaves 4 for long ones.
	maxLeasesPerClient = 24
	// One client cannot take all of the clients' leases. Clients cannot prevent an admin's export, and neither can
	// prevent a state sync or a backup.
	maxClientLeaseCount = 32
	maxAdminLeaseCount  = maxLeasesPerClient
	maxCopyLeaseCount   = 24
	maxLeaseCount       = maxClientLeaseCount + maxAdminLeaseCount + maxCopyLeaseCount
)

// Client is the origin of a request.
type Client struct {
	Address netip.Addr
	// IsAdmin means that an admin has signed the request.
	IsAdmin bool
}

// The holder of a lease is a clientHolder, the adminHolder, a peerHolder or a *backupHolder.
type (
	clientHolder netip.Prefix
	adminHolder  struct{}
	peerHolder   uint32
	// A backupHolder has a size, so that each one has its own address.
	backupHolder struct{ _ byte }
)

func (c Client) getHolder() any {
	if c.IsAdmin {
		return adminHolder{}
	}
	return clientHolder(clientaddress.GetPrefix(c.Address))
}

// lease keeps one certified root readable from disk, at no cost in memory however long it is held.
type lease struct {
	// root has the snapshot of view.
	root     *Root
	view     *store.View
	creation time.Time

	// The leaseTable's mutex guards these. releaseLog is nil unless a state sync holds the log.
	releaseLog      func()
	lastUseByHolder map[any]time.Time
}

type leaseTable struct {
	mutex  sync.Mutex
	leases []*lease // in ascending order of height
}

// find renews for holder, and returns, the newest lease whose root matches. It returns nil if there is none,
// or if holder may not hold another.
func (t *leaseTable) find(holder any, matches func(*Root) bool) *lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isPeer := holder.(peerHolder)
	for _, held := range slices.Backward(t.leases) {
		if !matches(held.root) || held.root.certificate == nil && !isPeer || time.Since(held.creation) >= maxLeaseAge {
			continue
		}
		if _, isHeld := held.lastUseByHolder[holder]; isHeld || t.checkClientLimitsLocked(holder, held) == nil {
			held.lastUseByHolder[holder] = time.Now()
			return held
		}
	}
	return nil
}

func (t *leaseTable) renewAtHeight(holder any, height uint64) *lease {
	return t.find(holder, func(root *Root) bool { return root.Header.Height == height })
}

// checkClientLimitsLocked returns a refusal if holder is a client or the admins, and may not also hold added, which is nil for
// a new lease. A lease that they share counts for both, so a client cannot prolong an admin's beyond the clients' limits.
func (t *leaseTable) checkClientLimitsLocked(holder any, added *lease) error {
	_, isClient := holder.(clientHolder)
	_, isAdmin := holder.(adminHolder)
	if !isClient && !isAdmin {
		return nil
	}
	var ownCount, clientCount int
	for _, held := range t.leases {
		if _, isHeld := held.lastUseByHolder[holder]; isHeld {
			ownCount++
		}
		if held != added && held.hasClient() {
			clientCount++
		}
	}
	switch {
	case isAdmin && ownCount >= maxAdminLeaseCount:
		return api.Refusef(api.Overloaded, "admins hold %d leases, which is their limit", maxAdminLeaseCount)
	case isAdmin:
		return nil
	case ownCount >= maxLeasesPerClient:
		return api.Refusef(api.Overloaded, "the client's address holds %d leases, which is its limit; an admin has others, with export --key", maxLeasesPerClient)
	case clientCount >= maxClientLeaseCount:
		return api.Refusef(api.Overloaded, "clients hold %d leases, which is their limit; an admin has others, with export --key", maxClientLeaseCount)
	}
	return nil
}

func (l *lease) hasClient() bool {
	for holder := range l.lastUseByHolder {
		if _, isClient := holder.(clientHolder); isClient {
			return true
		}
	}
	return false
}

func (l *lease) hasOnlyClients() bool {
	for holder := range l.lastUseByHolder {
		if _, isClient := holder.(clientHolder); !isClient {
			return false
		}
	}
	return true
}

// checkLimits returns a refusal if holder may not add a lease.
func (t *leaseTable) checkLimits(holder any) error {
	t.removeExpired(time.Now())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.leases) >= maxLeaseCount {
		return api.Refusef(api.Overloaded, "the replica holds %d leases, which is its limit", maxLeaseCount)
	}
	return t.checkClientLimitsLocked(holder, nil)
}

// hasBackup reports whether a backup holds a lease.
func (t *leaseTable) hasBackup() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range t.leases {
		for holder := range held.lastUseByHolder {
			if _, isBackup := holder.(*backupHolder); isBackup {
				return true
			}
		}
	}
	return false
}

func (t *leaseTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.leases)
}

func (t *leaseTable) add(holder any, root *Root, view *store.View) *lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &lease{root: root, view: view, creation: time.Now(), lastUseByHolder: map[any]time.Time{holder: time.Now()}}
	t.leases = append(t.leases, added)
	return added
}

// releaseBelow takes holder from the leases below height, and ends those that have no other.
func (t *leaseTable) releaseBelow(holder any, height uint64) {
	t.remove(func(held *lease) bool {
		if held.root.Header.Height < height {
			delete(held.lastUseByHolder, holder)
		}
		return len(held.lastUseByHolder) == 0
	})
}

// holdLog calls hold unless held already holds the log or has ended.
func (t *leaseTable) holdLog(held *lease, hold func() (release func())) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held.releaseLog == nil && slices.Contains(t.leases, held) {
		held.releaseLog = hold()
	}
}

// removeExpired ends the unused leases, and those that clients hold beyond their disk space. It runs after each checkpoint,
// because only checkpoints remove segments.
func (t *leaseTable) removeExpired(now time.Time) {
	t.remove(func(held *lease) bool {
		maps.DeleteFunc(held.lastUseByHolder, func(_ any, lastUse time.Time) bool { return now.Sub(lastUse) > leaseTimeout })
		return len(held.lastUseByHolder) == 0
	})
	for t.dropExcessClient() {
		t.remove(func(held *lease) bool { return len(held.lastUseByHolder) == 0 })
	}
}

// dropExcessClient takes one client from its oldest lease, and returns true, if the leases of its address keep more deleted data on disk
// than one state. So no client ends the lease of another, until all together also keep more than the disk has free. The address with
// the most leases then loses its oldest. Only the leases that clients alone hold count.
func (t *leaseTable) dropExcessClient() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	anonymous := slices.DeleteFunc(slices.Clone(t.leases), func(held *lease) bool { return !held.hasOnlyClients() })
	views, viewsByHolder, maxCount := make([]*store.View, len(anonymous)), map[any][]*store.View{}, 0
	for index, held := range anonymous {
		views[index] = held.view
		for holder := range held.lastUseByHolder {
			viewsByHolder[holder] = append(viewsByHolder[holder], held.view)
			maxCount = max(maxCount, len(viewsByHolder[holder]))
		}
	}
	isDiskShort := store.ExceedsRetentionLimit(views) && store.ExceedsFreeSpace(views)
	for _, held := range anonymous {
		for holder := range held.lastUseByHolder {
			own := viewsByHolder[holder]
			if own[0] == held.view && (isDiskShort && len(own) == maxCount || store.ExceedsRetentionLimit(own)) {
				delete(held.lastUseByHolder, holder)
				return true
			}
		}
	}
	return false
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
func (c *checkpointer) acquireLease(holder any, selector *api.RootSelector) (*lease, error) {
	r := c.pipeline.replica
	if held := c.leases.renewAtHeight(holder, selector.Height); held != nil {
		return held, nil
	}
	if c.leases.getCount() >= sharedLeaseCount && selector.Height == 0 {
		if held := c.leases.find(holder, func(root *Root) bool { return root.isWithinBounds(selector) }); held != nil {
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
	if held := c.leases.renewAtHeight(holder, root.Header.Height); held != nil {
		return held, nil
	}
	switch err := c.leases.checkLimits(holder); {
	case c.isClosed:
		return nil, r.refuseAsUnavailable()
	case err != nil:
		return nil, err
	case root.Header.Height < c.height.Load() && selector.Height != 0:
		return nil, api.Refusef(api.NotRetained, "height %d is below the last checkpoint, at height %d", root.Header.Height, c.height.Load())
	case root.Header.Height < c.height.Load():
		return nil, api.Refusef(api.Lagging, "no root from height %d on is certified yet", c.height.Load())
	}
	if err := c.saveLocked(root); err != nil {
		return nil, err
	}
	return c.leaseLocked(holder, *root)
}

// acquireCopyLease leases the root at height, or the newest if height is 0, for a state sync or a backup. The replica
// need not serve: after a restart it does so only once a quorum is back, and that may take this copy.
func (c *checkpointer) acquireCopyLease(holder any, height uint64) (*lease, error) {
	r := c.pipeline.replica
	if held := c.leases.renewAtHeight(holder, height); held != nil {
		return held, nil
	}
	if height > c.height.Load() && height != statesync.InitialHeight && r.GetNewestRoot() != nil {
		return c.acquireLease(holder, &api.RootSelector{Height: height})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	root := c.getNewestCertified()
	if height == statesync.InitialHeight && !c.isClosed && c.height.Load() == r.roster.Load().RestoreHeight {
		return c.leaseInitialLocked(holder)
	}
	if c.isClosed || root == nil {
		return nil, r.refuseAsUnavailable()
	}
	if height == 0 || height == root.Header.Height {
		// With a full disk, the newest root that the replica can supply is that of its last checkpoint.
		if err := c.saveLocked(root); errors.Is(err, store.ErrDiskFull) && height == 0 && c.stored.Load() != nil {
			c.diskFault.Store(&err)
		} else if errors.Is(err, store.ErrDiskFull) {
			return nil, fmt.Errorf("free space on the replica for a checkpoint of height %d: %w", root.Header.Height, err)
		} else if err != nil {
			return nil, err
		}
	}
	stored := c.stored.Load()
	if stored == nil || height != 0 && height != stored.Header.Height {
		return nil, api.Refusef(api.NotRetained, "the last checkpoint, at height %d, is no certified root of height %d", c.height.Load(), height)
	}
	if held := c.leases.renewAtHeight(holder, stored.Header.Height); held != nil {
		return held, nil
	}
	if err := c.leases.checkLimits(holder); err != nil {
		return nil, err
	}
	return c.leaseLocked(holder, *stored)
}

// leaseInitialLocked leases the last checkpoint, which is the initial state, under statesync.InitialHeight.
func (c *checkpointer) leaseInitialLocked(holder any) (*lease, error) {
	metadata, err := checkpoint.DecodeMetadata(c.pipeline.store.Metadata())
	if err := cmp.Or(err, c.leases.checkLimits(holder)); err != nil {
		return nil, err
	}
	return c.leaseLocked(holder, Root{Header: certificate.Header{Height: statesync.InitialHeight}, position: metadata.Position, chain: c.pipeline.initialChain})
}

// leaseLocked leases the last checkpoint, which is that of leased.
func (c *checkpointer) leaseLocked(holder any, leased Root) (*lease, error) {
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
	return c.leases.add(holder, &leased, view), nil
}

// syncSource is the statesync.Source for the requests of one peer.
type syncSource struct {
	*Replica
	peer uint32
}

// IsLeader implements statesync.Source.
func (s syncSource) IsLeader() bool { return s.isLeader(s.leadership.Load().Status) }

// GetCertifiedHeight implements statesync.Source.
func (s syncSource) GetCertifiedHeight() (uint64, error) {
	if p := s.pipeline.Load(); p != nil {
		if root := p.checkpointer.getNewestCertified(); root != nil {
			return root.Header.Height, nil
		}
	}
	return 0, s.refuseAsUnavailable()
}

// RetainCheckpoint implements statesync.Source. A peer runs one sync at a time, so the leases of its earlier attempts end.
func (s syncSource) RetainCheckpoint(_ context.Context, height uint64) (statesync.Checkpoint, error) {
	p := s.pipeline.Load()
	if p == nil {
		return statesync.Checkpoint{}, s.refuseAsUnavailable()
	}
	held, err := p.checkpointer.acquireCopyLease(peerHolder(s.peer), height)
	if err != nil {
		return statesync.Checkpoint{}, err
	}
	p.checkpointer.leases.releaseBelow(peerHolder(s.peer), held.root.Header.Height)
	p.checkpointer.leases.holdLog(held, func() func() { return p.node.HoldLog(held.root.position) })
	metadata := held.root.getMetadata()
	if height == statesync.InitialHeight {
		metadata.HeaderHash = certificate.Hash{}
	}
	return statesync.Checkpoint{View: held.view, Metadata: metadata}, nil
}
