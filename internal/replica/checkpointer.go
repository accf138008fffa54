package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// checkpointPollInterval is how often a paused execution checks whether the store has freed memory.
const checkpointPollInterval = 10 * time.Millisecond

// Blocks are checkpointed after replayTimeFactor times the duration of the last checkpoint has been spent on them, within
// minReplayTime and maxReplayTime. That is about how long a restart replays them. Frequent checkpoints repeat the upper
// pages, so light traffic and a large state get few. See journal/checkpoint-schedule.md.
const (
	minReplayTime, maxReplayTime = time.Second, 8 * time.Second
	replayTimeFactor             = 6
)

// checkpointer writes the state to disk beside execution, and lets consensus truncate the log.
type checkpointer struct {
	pipeline *pipeline
	requests chan struct{}
	// height is that of the last checkpoint.
	height atomic.Uint64
	// replayTime is the time.Duration spent on blocks since the last checkpoint started.
	replayTime atomic.Int64
	// lastDuration is the time.Duration that the last checkpoint took.
	lastDuration atomic.Int64
	// stored describes the last checkpoint, without a snapshot or a schema. It is nil if that has no certificate.
	stored atomic.Pointer[Root]
	leases leaseTable
	// requiresAllChecks is set by checkSkippedSignatures, until the next certified checkpoint.
	requiresAllChecks atomic.Bool
	// attemptCount counts the iterations of run. diskFault is the error of the last checkpoint if a full disk has failed that.
	attemptCount atomic.Int64
	diskFault    atomic.Pointer[error]

	// mutex serializes checkpoints, whose heights must ascend, and guards the fields below.
	mutex    sync.Mutex
	isClosed bool
	// checkedPosition is that of the last checkpoint, or of a later block up to which checkSkippedSignatures has found no invalid one.
	checkedPosition consensus.Position
}

func newCheckpointer(p *pipeline) *checkpointer {
	c := &checkpointer{pipeline: p, requests: make(chan struct{}, 1), checkedPosition: p.position}
	c.height.Store(p.position.Height)
	return c
}

func (c *checkpointer) requestCheckpoint() {
	select {
	case c.requests <- struct{}{}:
	default:
	}
}

// addReplayTime records the time that a block took.
func (c *checkpointer) addReplayTime(duration time.Duration) {
	limit := min(max(replayTimeFactor*time.Duration(c.lastDuration.Load()), minReplayTime), maxReplayTime)
	if time.Duration(c.replayTime.Add(int64(duration))) > limit {
		c.replayTime.Store(0)
		c.requestCheckpoint()
	}
}

// requestIfNeeded requests the checkpoint that the store needs, if any.
func (c *checkpointer) requestIfNeeded() {
	if c.pipeline.store.NeedsCheckpoint() {
		c.requestCheckpoint()
	}
}

// requestIfLastCertified requests a checkpoint, and returns true, if certified is above the last checkpoint and no later
// certificate is known. Without a quorum, only that root can give a backup all acknowledged writes.
func (c *checkpointer) requestIfLastCertified(certified *Root) bool {
	isLast := certified.Header.Height > c.height.Load() && certified.Header.Height >= c.pipeline.certificates.getHighestHeader().Height
	if isLast {
		c.requestCheckpoint()
	}
	return isLast
}

// waitForSpace delays a commit, which has pinned base, while the store has no room for it. That happens if
// the disk is full or slower than the writes, or if certificates are late.
func (c *checkpointer) waitForSpace(ctx context.Context, base *store.Snapshot) {
	p := c.pipeline
	// One attempt is enough, because a checkpoint may need the certificate of a later block.
	if count := c.attemptCount.Load(); p.store.IsShortOfSpace() {
		c.requestCheckpoint()
		for c.attemptCount.Load() == count && c.diskFault.Load() == nil && sleep(ctx, checkpointPollInterval) { //nolint:revive // The condition waits.
		}
	}
	for (p.store.IsFull(base) || !p.store.CanFitCommit() && (p.publisher.expectsCertificates() || p.publisher.awaitsCheckpoint())) && sleep(ctx, checkpointPollInterval) {
		c.requestIfNeeded()
	}
}

func (c *checkpointer) run(ctx context.Context) error {
	r := c.pipeline.replica
	for failureCount := 0; ; {
		select {
		case <-time.After(time.Duration(r.settings.CheckpointInterval)):
		case <-c.requests:
		case <-ctx.Done():
			return nil
		}
		r.faults.delayCheckpoint(ctx)
		c.leases.removeExpired(time.Now())
		if err := c.checkSkippedSignatures(ctx); err != nil {
			return err
		}
		err := c.saveNewest()
		c.attemptCount.Add(1)
		if errors.Is(err, store.ErrExpired) {
			c.requestCheckpoint() // A newer root has replaced it.
			continue
		}
		if errors.Is(err, store.ErrDiskFull) {
			// The previous checkpoint and the log are intact, so the replica goes on from memory.
			r.logger.Error("checkpoint failed", "error", err)
			c.diskFault.Store(&err)
			failureCount++
			// A replay that continued from memory would take new writes, and each restart would find its checkpoint further behind.
			isReplaying := r.reclaimer.isRecovering && r.GetNewestRoot() == nil
			if c.pipeline.shouldRestartForSpace(0) && (failureCount >= maxFullDiskAttemptCount || isReplaying) {
				return fmt.Errorf("%w; %w", err, errHasRoom)
			}
			sleep(ctx, recoveryDelay)
			c.requestCheckpoint()
			continue
		}
		if err != nil {
			return fmt.Errorf("checkpoint: %w", err)
		}
		failureCount = 0
	}
}

// getNewestCertified returns the newest certified root that the last checkpoint has or the next one can have, or nil.
func (c *checkpointer) getNewestCertified() *Root {
	if root := c.pipeline.publisher.getCertified(); root != nil && root.Header.Height > c.height.Load() {
		return root
	}
	return c.stored.Load()
}

// selectRoot returns the root for the next checkpoint, or nil. That is the newest certified one. An uncertified one cannot be the source of a state sync or a backup,
// which may be what restores the quorum. So it is saved only to free disk space in a replay, and only if the disk
// also has a later block with its certificate. Without a quorum, a purge and the cleaner wait.
func (c *checkpointer) selectRoot() (root *Root, isCertified bool) {
	p := c.pipeline
	if root := p.publisher.getCertified(); root != nil && root.Header.Height > c.height.Load() {
		return root, true
	}
	latest, durableHeight := p.latest.Load(), p.certificates.durableHeight.Load()
	if latest != nil && p.store.NeedsCheckpoint() && latest.Header.Height < durableHeight && durableHeight <= p.node.GetStatus().Height {
		return latest, false
	}
	return nil, false
}

// saveNewest saves the result of selectRoot, unless that has neither a certificate nor all of a voter's signature checks.
func (c *checkpointer) saveNewest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	root, isCertified := c.selectRoot()
	if root == nil || !isCertified && c.hasUncheckedBlocksLocked() {
		return nil
	}
	return c.saveLocked(root)
}

func (c *checkpointer) saveLocked(root *Root) error {
	if root.Header.Height <= c.height.Load() {
		return nil
	}
	start := time.Now()
	c.replayTime.Store(0)
	if err := c.pipeline.store.Checkpoint(root.Snapshot, root.getMetadata().Encode()); err != nil {
		return err
	}
	c.diskFault.Store(nil)
	c.height.Store(root.Header.Height)
	if root.position.Height > c.checkedPosition.Height {
		c.checkedPosition = root.position
	}
	if root.certificate != nil {
		c.requiresAllChecks.Store(false)
	}
	c.lastDuration.Store(int64(time.Since(start)))
	c.setStored(root.certificate, root.position, root.chain)
	c.leases.removeExpired(time.Now())
	c.pipeline.node.ReportCheckpoint(root.position)
	c.pipeline.replica.reclaimer.recordCheckpoint(c.pipeline.store, root.position)
	c.pipeline.replica.metrics.checkpointSeconds.Observe(time.Since(start).Seconds())
	return nil
}

func (c *checkpointer) setStored(proof *certificate.Certificate, position consensus.Position, chain *checkpoint.Chain) {
	if proof == nil {
		c.stored.Store(nil)
		return
	}
	c.stored.Store((&Root{Header: proof.Header, position: position, chain: chain}).withCertificate(proof))
}

// close ends the leases, after an optional last checkpoint.
func (c *checkpointer) close(shouldSave bool) {
	if shouldSave {
		if err := c.saveNewest(); err != nil {
			c.pipeline.replica.logger.Warn("the last checkpoint failed; the next start replays the log", "error", err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.leases.removeAll()
}
