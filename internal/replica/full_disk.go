package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/store"
)

const (
	// A replica with a full disk restarts once the largest block fits, or once the restart itself frees minGainBytes.
	minRoomBytes, minGainBytes = consensus.MaxPayloadBytes, 1 << 20
	// logReserveBytes lets a replica open and compact its log, and join consensus.
	logReserveBytes = 1 << 20
	// spacePollInterval separates the readings of the free space, which other files change too.
	spacePollInterval = 250 * time.Millisecond
	// maxFullDiskAttemptCount gives old heights the time to release their segments, before failed checkpoints restart the replica.
	maxFullDiskAttemptCount = 4
)

// errHasRoom makes Run restart at once, because no root is served meanwhile.
var errHasRoom = errors.New("a restart finds or frees space")

// spaceReclaimer gets a replica out of a full disk. Freeing space takes some: the cleaner copies before it removes, and the log starts a
// segment before it deletes others. So the replica keeps a reserve beside the state and one beside the log, which only a start
// uses. A restart also drops all that no checkpoint has, and ends all readers. See journal/disk-space.md.
//
// Invariant: a replica with a state restarts for a full disk only if minRoomBytes are free, or to free minGainBytes.
type spaceReclaimer struct {
	stateReserve, logReserve reserveFile
	// isRecovering means that a full disk has ended the previous node. It changes only between two.
	isRecovering bool
	// garbageBytes is store.Store.EstimateReclaim for the last checkpoint, and stuckBytes the part that a restart has failed to free.
	garbageBytes, stuckBytes atomic.Int64
	// workingBytes is the free space that cleaning the last checkpoint needs.
	workingBytes atomic.Int64
	// failedRoomBytes is the free space with which a restart has replayed from the last checkpoint and has made no later one, or 0.
	failedRoomBytes atomic.Int64
	// checkpointIndex is the log's index of the last checkpoint.
	checkpointIndex atomic.Uint64
	// logFault is the error that has stopped consensus, while the replica waits for space.
	logFault atomic.Pointer[error]
}

// recordCheckpoint resizes the state's reserve for the last checkpoint of opened, which is at position. A store without garbage needs none.
func (s *spaceReclaimer) recordCheckpoint(opened *store.Store, position consensus.Position) {
	garbageBytes, workingBytes := opened.EstimateReclaim()
	s.garbageBytes.Store(garbageBytes)
	s.stuckBytes.Store(min(s.stuckBytes.Load(), garbageBytes))
	s.workingBytes.Store(workingBytes)
	s.failedRoomBytes.Store(0)
	s.checkpointIndex.Store(position.Index)
	reservedBytes := s.stateReserve.getBytes()
	s.stateReserve.resize(min(garbageBytes, workingBytes, max(reservedBytes, reservedBytes/2+opened.MeasureFreeSpace()/2)))
}

// openStoreWithRoom is openStoreOfLastRestore that frees the state's garbage after a full disk.
func (r *Replica) openStoreWithRoom(ctx context.Context) (*openedStore, error) {
	s := &r.reclaimer
	if s.isRecovering {
		s.stateReserve.resize(0)
	}
	opened, err := r.openStoreOfLastRestore(ctx)
	if opened == nil {
		s.stateReserve.resize(0) // A state sync may need that space.
		return nil, err
	}
	if s.isRecovering {
		startBytes := opened.GetStatistics().DiskBytes
		if err = opened.ReclaimSpace(ctx); err != nil {
			r.logger.Error("freeing the state's garbage failed", "error", err)
		} else if err = r.purgeBeforeReplay(ctx, opened); errors.Is(err, errHasRoom) {
			r.logger.Info("postponed the purge, because the disk has room again")
		} else if err != nil {
			r.logger.Error("purge failed", "error", err)
		}
		if err != nil {
			// The next Open removes the copies that no checkpoint has.
			if err := opened.Close(); err != nil {
				return nil, err
			}
			if opened, err = r.openStoreOfLastRestore(ctx); opened == nil {
				return nil, err
			}
		}
		freedBytes := startBytes - opened.GetStatistics().DiskBytes
		r.logger.Info("cleaned the state after a full disk", "freed_bytes", freedBytes)
		if s.stuckBytes.Store(0); freedBytes < minGainBytes {
			garbageBytes, _ := opened.EstimateReclaim()
			s.stuckBytes.Store(garbageBytes)
		}
	}
	s.recordCheckpoint(opened.Store, opened.metadata.Position)
	if s.isRecovering {
		s.failedRoomBytes.Store(opened.MeasureFreeSpace())
	}
	return opened, nil
}

// hasRoomForWrites reports whether the disks of opened and of the log can take writes without further restarts for space.
func (r *Replica) hasRoomForWrites(opened *store.Store) bool {
	return !opened.IsNearlyFull() && !isDiskFull(probeSpace(r.paths.Log, minRoomBytes))
}

// openNode is consensus.Open that lends the log its reserve. It takes back at most half of the free space at once, so that a
// replica that catches up cannot use all that its next restart needs. watchSpace takes the rest.
func (r *Replica) openNode(config consensus.Config) (*consensus.Node, error) {
	reserve := r.reclaimer.logReserve
	lentBytes := reserve.getBytes()
	reserve.resize(0)
	node, err := consensus.Open(config)
	// A replica without a state would spend the loan on a state sync.
	if hasState := config.Checkpoint.Index != 0; hasState || reserve.allocate(lentBytes) != nil {
		reserve.resize(logReserveBytes)
	}
	return node, err
}

// watchSpace requests a checkpoint when the disk of the log needs one, and keeps the store's reading of the free space current.
func (p *pipeline) watchSpace(ctx context.Context) error {
	for sleep(ctx, spacePollInterval) {
		if p.store.MeasureFreeSpace(); p.node.NeedsCheckpoint() {
			p.checkpointer.requestCheckpoint()
		}
		if p.replica.GetNewestRoot() != nil {
			p.replica.reclaimer.logReserve.resize(logReserveBytes)
		}
	}
	return nil
}

// runConsensus is node.Run, except that it returns the error of a full disk only once a restart can help. That error closes the
// store, and no root is served again until the log has taken a write. Until then the replica answers as one without a quorum does.
func (r *Replica) runConsensus(ctx context.Context, node *consensus.Node) error {
	err := node.Run(ctx)
	if !isDiskFull(err) {
		return err
	}
	r.node.Store(nil)
	r.setLeadership(consensus.Status{})
	r.logger.Error("the log cannot grow, so the replica stops voting until there is room", "error", err)
	r.reclaimer.logFault.Store(&err)
	defer r.reclaimer.logFault.Store(nil)
	for {
		// A restart deletes a redundant original.
		p := r.pipeline.Load()
		if p == nil || r.paths.IsOriginalRedundant() {
			return err
		}
		if p.shouldRestartForSpace(node.MeasureLogBefore(r.reclaimer.checkpointIndex.Load())) || !isDiskFull(probeSpace(r.paths.Log, minRoomBytes)) {
			return fmt.Errorf("%w; %w", err, errHasRoom)
		}
		if !sleep(ctx, recoveryDelay) {
			return err
		}
	}
}

// shouldRestartForSpace reports whether a restart frees minGainBytes, including logGainBytes of the log, and ends no backup. A backup keeps
// all that writes replace, so on a nearly full disk every one would otherwise be ended.
func (p *pipeline) shouldRestartForSpace(logGainBytes int64) bool {
	return logGainBytes+p.estimateRestartGain() >= minGainBytes && !p.checkpointer.leases.hasBackup()
}

// estimateRestartGain returns the space that a restart frees on the state's disk, or 0 unless that is the full one.
func (p *pipeline) estimateRestartGain() int64 {
	freeBytes := p.store.MeasureFreeSpace()
	if freeBytes >= minRoomBytes {
		return 0
	}
	s := &p.replica.reclaimer
	gainBytes := p.store.MeasureRemovedBytes() + s.garbageBytes.Load() - s.stuckBytes.Load()
	if unlistedBytes, replayGainBytes := p.store.EstimateReplay(); s.updateReplayRoom(freeBytes + unlistedBytes) {
		gainBytes = max(gainBytes, replayGainBytes)
	}
	return gainBytes
}

// updateReplayRoom reports whether a replay that starts with roomBytes of free space can checkpoint and clean. After one that could
// not, only space that has been freed since counts.
func (s *spaceReclaimer) updateReplayRoom(roomBytes int64) (isEnough bool) {
	failedBytes := s.failedRoomBytes.Load()
	s.failedRoomBytes.CompareAndSwap(failedBytes, min(failedBytes, roomBytes))
	return roomBytes-failedBytes >= s.workingBytes.Load()
}

// listDiskFaults returns the errors of a full disk that impair the replica.
func (r *Replica) listDiskFaults() (faults []string) {
	if err := r.reclaimer.logFault.Load(); err != nil {
		faults = append(faults, (*err).Error())
	}
	if p := r.pipeline.Load(); p != nil {
		if err := p.checkpointer.diskFault.Load(); err != nil {
			faults = append(faults, (*err).Error())
		}
	}
	return faults
}

// probeSpace writes byteCount bytes to a file in directory that has no name. The free space that a file system reports omits
// its reserve for privileged users, and its limit of files.
func probeSpace(directory string, byteCount int64) error {
	file, err := os.CreateTemp(directory, "probe")
	if err != nil {
		return err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.Write(make([]byte, byteCount))
	}
	return errors.Join(err, file.Close())
}
