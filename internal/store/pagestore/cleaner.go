package pagestore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// cleaner frees the space of dead records. It keeps no count of them: a sweep of the inner pages, which
// are usually in memory, measures how much of each segment is live. That only selects the segments, because
// cleanSegment checks every record itself.
//
// A cleaned segment passes through three stages. Once no later snapshot refers to it, it waits for a
// checkpoint of one of them. That unlinks it, and it is closed when the older snapshots have expired.
type cleaner struct {
	store *Store
	wake  engine.Signal
	// runLock, of weight 1, is held while segments are cleaned, and guards the next two fields. Its holder may
	// wait for a commit until the store closes, so a wait for it must end with its context.
	runLock *semaphore.Weighted
	// purged is true for the segments that a purge still has to clean.
	purged map[uint32]bool
	// bytesPerStateByte is the size of the live records over that of the keys and values, when last measured.
	bytesPerStateByte float64
	// waitingBytes is the size of the segments that wait for a checkpoint, and isUrgent asks for one.
	waitingBytes atomic.Int64
	isUrgent     atomic.Bool
	// cleanedBytes counts the copied bytes, and checkpointedBytes all that were written up to the last checkpoint.
	cleanedBytes, checkpointedBytes atomic.Int64

	// writeLimit is 0 between the passes of removeGarbage. In a pass, it is the count of written bytes above which
	// commits wait. Each cleaned segment raises it by a little less than it frees, so the garbage cannot keep growing.
	writeLimit atomic.Int64
	// loadedBytes is the growth of the cache during the cleaner's loads since the last commit.
	loadedBytes atomic.Int64
	// expectsCommits is set by Store.ExpectCommits.
	expectsCommits atomic.Bool

	// mutex guards cleaned.
	mutex   sync.Mutex
	cleaned map[uint32]cleanedSegment
}

type cleanedSegment struct {
	// version is the last snapshot whose readers may hold a link into the segment.
	version   uint32
	byteCount int64
	isRemoved bool
}

// garbageRatio is the size of the dead records over that of the live ones, above which segments are
// cleaned. A lower ratio saves disk space and costs writes; see journal/state-store.md.
const garbageRatio = 0.35

// getMinGarbageBytes returns the dead bytes that a small store keeps, because its segments mostly die by themselves.
func (c *cleaner) getMinGarbageBytes() int64 { return min(c.store.cache.limitBytes/2, 1<<30) }

// needsCheckpoint reports whether much space waits for one: in cleaned segments, or in those written since
// the last, whose predecessors cannot be cleaned before the next.
func (c *cleaner) needsCheckpoint() bool {
	waitingBytes, disk := c.waitingBytes.Load(), c.store.segments.GetStatistics()
	return waitingBytes > 0 && c.isUrgent.Load() ||
		max(waitingBytes, disk.WrittenBytes-c.checkpointedBytes.Load()) > max(2*c.getMinGarbageBytes(), disk.DiskBytes/8)
}

// isBehind reports whether records are written faster than the current pass frees their space.
func (c *cleaner) isBehind() bool {
	limit := c.writeLimit.Load()
	return limit != 0 && c.store.segments.GetStatistics().WrittenBytes > limit
}

// ExpectCommits declares that the caller keeps committing and expiring snapshots, and that it waits while IsFull.
// Cleaning and purges then wait for commits instead of exceeding Options.CacheBytes.
func (s *Store) ExpectCommits() { s.cleaner.expectsCommits.Store(true) }

// needsCommit reports whether the cleaner must wait for memory. The pages that its loads evict are freed only after
// later commits, so above the limit it may load a share of the cache for each.
func (c *cleaner) needsCommit() bool {
	const loadDivisor = 16
	s := c.store
	return c.loadedBytes.Load() > s.cache.limitBytes/loadDivisor && s.exceedsLimit(0) && c.expectsCommits.Load()
}

// addCleaned records that the snapshots from version on do not refer to a segment.
func (c *cleaner) addCleaned(info segment.Info, version uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cleaned[info.Number] = cleanedSegment{version: version, byteCount: info.ByteCount}
	c.waitingBytes.Add(info.ByteCount)
	delete(c.purged, info.Number)
}

// listRemovable returns the segments that a checkpoint of version, which starts after this call, does not need.
func (c *cleaner) listRemovable(version uint32) (numbers []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for number, cleaned := range c.cleaned {
		if !cleaned.isRemoved && cleaned.version <= version {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (c *cleaner) recordCheckpoint(removed []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, number := range removed {
		cleaned := c.cleaned[number]
		cleaned.isRemoved = true
		c.cleaned[number] = cleaned
		c.waitingBytes.Add(-cleaned.byteCount)
	}
	c.checkpointedBytes.Store(c.store.segments.GetStatistics().WrittenBytes)
	c.wake.Send()
}

// releaseExpired closes the removed segments that no snapshot can read, and reports whether others remain.
func (c *cleaner) releaseExpired() (hasRemaining bool) {
	var expired []uint32
	c.mutex.Lock()
	for number, cleaned := range c.cleaned {
		if cleaned.isRemoved && cleaned.version < c.store.recycler.firstVersion.Load() {
			expired = append(expired, number)
			delete(c.cleaned, number)
		} else if cleaned.isRemoved {
			hasRemaining = true
		}
	}
	c.mutex.Unlock()
	for _, number := range expired {
		c.store.segments.Release(number)
	}
	return hasRemaining
}

// listCandidates returns the sealed segments that are not cleaned yet.
func (c *cleaner) listCandidates() []segment.Info {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(c.store.segments.ListSealed(), func(info segment.Info) bool {
		_, isCleaned := c.cleaned[info.Number]
		return isCleaned
	})
}

// run cleans after each checkpoint, until ctx ends.
func (c *cleaner) run(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if c.releaseExpired() {
			retry = time.After(retryDelay)
		}
		select {
		case <-c.wake:
			if err := c.removeGarbage(ctx, garbageRatio, c.getMinGarbageBytes()); err != nil && ctx.Err() == nil {
				c.store.options.Logger.Error("cleaning failed", "error", err)
			}
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

// removeGarbage cleans segments until the dead bytes are at most ratio of the live ones, or minBytes.
func (c *cleaner) removeGarbage(ctx context.Context, ratio float64, minBytes int64) error {
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.runLock.Release(1)
	candidates, stateBytes := c.listCandidates(), float64(c.store.Latest().getTotalSummary().byteCount)
	var sealedBytes int64
	for _, info := range candidates {
		sealedBytes += info.ByteCount
	}
	getAllowance := func(liveBytes int64) int64 { return max(int64(ratio*float64(liveBytes)), minBytes) }
	if estimate := int64(c.bytesPerStateByte * stateBytes); sealedBytes-estimate <= getAllowance(estimate) {
		return nil
	}
	liveBytes, err := c.store.measureLiveBytes(ctx, sampledStateBytes)
	if err != nil {
		return err
	}
	var totalLiveBytes int64
	for _, info := range candidates {
		totalLiveBytes += liveBytes[info.Number]
	}
	c.bytesPerStateByte = float64(totalLiveBytes) / max(stateBytes, 1)
	// The bytes freed for each one copied count by their age, because a young segment still empties by itself.
	getBenefit := func(info segment.Info) float64 {
		return float64(info.AgeBytes+1) * float64(info.ByteCount-liveBytes[info.Number]) / float64(liveBytes[info.Number]+1)
	}
	slices.SortFunc(candidates, func(a, b segment.Info) int { return cmp.Compare(getBenefit(b), getBenefit(a)) })
	// Going a little further spreads the cost of the measurement.
	excessBytes := sealedBytes - totalLiveBytes - getAllowance(totalLiveBytes)*15/16
	waitForHolder(&c.store.checkpointMutex) // Commits must not wait for a cleaner that waits for a whole checkpoint.
	c.writeLimit.Store(c.store.segments.GetStatistics().WrittenBytes + max(getAllowance(totalLiveBytes)/2-excessBytes, getAllowance(totalLiveBytes)/16))
	defer c.writeLimit.Store(0)
	waitForHolder(&c.store.maintenanceMutex)
	waitForHolder(&c.store.commitMutex) // This completes waitForLinks.
	// One segment at a time would leave the cleaner waiting for a busy disk, and fall behind the writes.
	const maxConcurrentCount = 3
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCount)
	for _, info := range candidates {
		if excessBytes <= 0 || groupContext.Err() != nil {
			break
		}
		excessBytes -= info.ByteCount - liveBytes[info.Number]
		group.Go(func() error {
			defer c.releaseExpired()
			defer c.writeLimit.Add(info.ByteCount * 7 / 8)
			return c.store.cleanSegment(groupContext, info)
		})
	}
	return group.Wait()
}
