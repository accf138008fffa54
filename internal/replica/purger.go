package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

const (
	purgeRecordVersion = 1
	// purgeRetryDelay is the pause after a failed purge, such as on a full disk. It does not grow with further failures, because
	// it bounds how long a taken-down document stays after their cause has ended.
	purgeRetryDelay = time.Minute
)

// purgeRecord is the content of checkpoint.Paths.Purged. Losing it only repeats a purge.
type purgeRecord struct {
	Version int `json:"version"`
	// The store's files hold no byte of a document that was taken down up to Height.
	Height uint64 `json:"height"`
	// Time is that of the block at Height.
	Time time.Time `json:"time"`
}

// getPurgePeriod identifies the period of length interval that holds blockTime. The periods of the member with this rank
// start later than those of the previous one by an equal share of interval, so the members purge one after another.
func getPurgePeriod(blockTime time.Time, interval time.Duration, rank, memberCount int) time.Time {
	return blockTime.Add(-interval / time.Duration(memberCount) * time.Duration(rank)).Truncate(interval)
}

// isPurgeDue reports whether a period of the replica has started between the blocks with these times. A replica that was
// stopped or behind then is due as soon as it executes a later block.
func (r *Replica) isPurgeDue(lastTime, blockTime time.Time) bool {
	peers, interval := r.listPeerIndexes(), time.Duration(r.settings.PurgeInterval)
	memberCount := len(peers) + 1
	rank := len(slices.DeleteFunc(peers, func(peer uint32) bool { return peer > r.config.Index }))
	return !getPurgePeriod(lastTime, interval, rank, memberCount).Equal(getPurgePeriod(blockTime, interval, rank, memberCount))
}

// purgeTakedowns erases taken-down documents from the store's files until ctx ends. A purge rewrites the
// store's index, so it starts at most once in each config.Settings.PurgeInterval.
func (p *pipeline) purgeTakedowns(ctx context.Context) error {
	r := p.replica
	last, err := loadPurgeRecord(r.paths.Purged)
	if err != nil {
		r.logger.Warn("ignored the record of the last purge", "error", err)
	}
	for p.waitForPurgeCheck(ctx) {
		root := p.latest.Load()
		if !r.isPurgeDue(last.Time, root.Header.Time()) {
			continue
		}
		if last, err = p.purgeUpTo(ctx, root, last); err != nil && ctx.Err() == nil {
			r.logger.Error("purge failed", "error", err)
			sleep(ctx, purgeRetryDelay)
		}
	}
	return nil
}

// waitForPurgeCheck returns true once in each config.Settings.CheckpointInterval, when p has a root, or false if ctx ends. The
// interval spans pipelines, because a nearly full disk can restart those more often.
func (p *pipeline) waitForPurgeCheck(ctx context.Context) bool {
	r, interval := p.replica, time.Duration(p.replica.settings.CheckpointInterval)
	if r.nextPurgeCheck.IsZero() {
		r.nextPurgeCheck = time.Now().Add(interval)
	}
	for delay := time.Until(r.nextPurgeCheck); sleep(ctx, delay); delay = checkpointPollInterval {
		if p.latest.Load() != nil {
			r.nextPurgeCheck = time.Now().Add(interval)
			return true
		}
	}
	return false
}

// purgeUpTo erases the documents that were taken down after last and up to root, and returns the current record.
func (p *pipeline) purgeUpTo(ctx context.Context, root *Root, last purgeRecord) (purgeRecord, error) {
	next := purgeRecord{purgeRecordVersion, root.Header.Height, root.Header.Time()}
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return last, err
	}
	scope, err := state.GetPurgeScope(root.Snapshot, last.Height)
	pin.Release()
	if err != nil {
		return last, err
	}
	// removeLaterPurgeRecord would drop a record above the checkpoint.
	for p.checkpointer.height.Load() < next.Height {
		if len(scope.Trees) > 0 {
			p.checkpointer.requestCheckpoint() // The next regular one can take a whole CheckpointInterval.
		}
		if !sleep(ctx, checkpointPollInterval) {
			return last, ctx.Err()
		}
	}
	if err := p.replica.runPurge(ctx, p.store, p.store.Purge, scope, next.Height); err != nil {
		return last, err
	}
	return next, savePurgeRecord(p.replica.paths.Purged, next)
}

// purgeBeforeReplay runs the purge that is due at the checkpoint of opened, which nothing else uses yet. Beside writes that outrun the
// cleaner, a purge would find no space, or the next restart would end it. The replica is out of consensus meanwhile, so it leaves the
// purge to purgeTakedowns as soon as its disks have room. If that interrupts the purge, it returns errHasRoom.
func (r *Replica) purgeBeforeReplay(ctx context.Context, opened *openedStore) error {
	position := opened.metadata.Position
	next := purgeRecord{purgeRecordVersion, position.Height, time.UnixMicro(position.Timestamp)}
	last, _ := loadPurgeRecord(r.paths.Purged) // purgeTakedowns reports and ignores an unusable record.
	if last.Height >= next.Height || !r.isPurgeDue(last.Time, next.Time) || r.hasRoomForWrites(opened.Store) {
		return nil
	}
	scope, err := state.GetPurgeScope(opened.Latest(), last.Height)
	if err != nil {
		return err
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		for sleep(ctx, spacePollInterval) {
			if r.hasRoomForWrites(opened.Store) {
				cancel(errHasRoom)
			}
		}
	})
	if err := r.runPurge(ctx, opened.Store, opened.PurgeExclusively, scope, next.Height); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return savePurgeRecord(r.paths.Purged, next)
}

// runPurge calls purge, which is a method of target, and logs its cost. It does nothing for an empty scope.
func (r *Replica) runPurge(ctx context.Context, target *store.Store, purge func(context.Context, store.PurgeScope) error, scope store.PurgeScope, height uint64) error {
	if len(scope.Trees) == 0 {
		return nil
	}
	before, start := target.GetStatistics(), time.Now()
	if err := purge(ctx, scope); err != nil {
		return err
	}
	after := target.GetStatistics() // The written bytes include those of the concurrent blocks.
	r.logger.Info("purged taken-down documents", "height", height, "trees", scope.Trees, "whole_trees", scope.WholeTrees,
		"documents", len(scope.Fingerprints), "duration", time.Since(start), "disk_bytes", before.DiskBytes, "written_bytes", after.WrittenBytes-before.WrittenBytes,
		"cleaned_bytes", after.CleanedBytes-before.CleanedBytes, "zeroed_bytes", after.ZeroedBytes-before.ZeroedBytes)
	return nil
}

func savePurgeRecord(path string, record purgeRecord) error {
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data, 0o600)
}

// removeLaterPurgeRecord removes the record if it is above height, which is that of a store that has executed no
// block since it was opened. A state sync or a restore has then replaced the purged store with an older state,
// and the record would hide the takedowns that follow height.
func removeLaterPurgeRecord(paths checkpoint.Paths, height uint64) error {
	// purgeTakedowns reports and ignores an unusable record.
	if record, _ := loadPurgeRecord(paths.Purged); record.Height <= height {
		return nil
	}
	if err := os.Remove(paths.Purged); err != nil {
		return err
	}
	return checkpoint.SyncDirectory(paths.Data)
}

// loadPurgeRecord returns the zero record if the file is missing or unusable.
func loadPurgeRecord(path string) (purgeRecord, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return purgeRecord{}, nil
	}
	var record purgeRecord
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	if err == nil && record.Version != purgeRecordVersion {
		err = fmt.Errorf("version is %d, expected %d", record.Version, purgeRecordVersion)
	}
	if err != nil {
		return purgeRecord{}, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}
