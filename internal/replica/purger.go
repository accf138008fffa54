package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
)

const (
	purgeRecordVersion = 1
	// purgeRetryDelay is the pause after a failed purge, such as on a full disk.
	purgeRetryDelay = time.Minute
)

// purgeRecord is the content of checkpoint.Paths.Purged. Losing it only repeats a purge.
type purgeRecord struct {
	Version int `json:"version"`
	// The store's files hold no byte of a document that was taken down up to Height.
	Height uint64 `json:"height"`
	// Time is when that purge started.
	Time time.Time `json:"time"`
}

// purgeTakedowns erases taken-down documents from the store's files until ctx ends. A purge rewrites
// whole trees, so it starts at most once in each config.Settings.PurgeInterval.
func (p *pipeline) purgeTakedowns(ctx context.Context) error {
	r := p.replica
	last, err := loadPurgeRecord(r.paths.Purged)
	if err != nil {
		r.logger.Warn("ignored the record of the last purge", "error", err)
	}
	for sleep(ctx, time.Duration(r.settings.CheckpointInterval)) {
		// A record from the future means that the clock was wrong.
		if age := time.Since(last.Time); age >= 0 && age < time.Duration(r.settings.PurgeInterval) {
			continue
		}
		if last, err = p.purgeTrees(ctx, last); err != nil && ctx.Err() == nil {
			r.logger.Error("purge failed", "error", err)
			sleep(ctx, purgeRetryDelay)
		}
	}
	return nil
}

// purgeTrees erases the documents that were taken down since last, and returns the current record.
func (p *pipeline) purgeTrees(ctx context.Context, last purgeRecord) (purgeRecord, error) {
	root := p.latest.Load()
	if root == nil {
		return last, nil
	}
	next := purgeRecord{purgeRecordVersion, root.Header.Height, time.Now()}
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return last, err
	}
	trees, err := state.ListTreesToPurge(root.Snapshot, last.Height)
	pin.Release()
	if err != nil || len(trees) == 0 {
		return last, err
	}
	for p.checkpointer.height.Load() < next.Height {
		if !sleep(ctx, checkpointPollInterval) {
			return last, ctx.Err()
		}
	}
	if err := p.store.Purge(ctx, trees...); err != nil {
		return last, err
	}
	p.replica.logger.Info("purged taken-down documents", "height", next.Height, "trees", trees, "duration", time.Since(next.Time))
	data, err := json.Marshal(next)
	if err != nil {
		return next, err
	}
	return next, atomicfile.Write(p.replica.paths.Purged, data, 0o600)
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
