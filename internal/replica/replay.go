package replica

import (
	"errors"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	// A state sync is expected to take syncSetupTime plus the time to copy the store at syncBytesPerSecond for
	// each of up to maxSyncProcessorCount processors. Both include a margin of 2, because a replay costs the
	// peers less. See journal/recovery.md.
	syncSetupTime         = 4 * time.Second
	syncBytesPerSecond    = 10 << 20
	maxSyncProcessorCount = 5
	// replaySampleTime is the execution time over which the cost of a block is averaged.
	replaySampleTime = time.Second
)

// errReplayIsSlower ends a pipeline whose store is intact, so that the replica can try a state sync.
var errReplayIsSlower = errors.New("a state sync is faster than the replay of the log")

// replayMeter averages the execution time of recent blocks.
type replayMeter struct {
	busyTime   time.Duration
	blockCount int
}

// addBlock returns the mean time of a block after each replaySampleTime, and otherwise 0.
func (m *replayMeter) addBlock(busyTime time.Duration) (meanTime time.Duration) {
	m.busyTime, m.blockCount = m.busyTime+busyTime, m.blockCount+1
	if m.busyTime >= replaySampleTime {
		meanTime, *m = m.busyTime/time.Duration(m.blockCount), replayMeter{}
	}
	return meanTime
}

func (p *pipeline) estimateSyncTime() time.Duration {
	bytesPerSecond := int64(min(countProcessors(), maxSyncProcessorCount)) * syncBytesPerSecond
	return syncSetupTime + time.Duration(p.store.GetStatistics().DiskBytes/bytesPerSecond)*time.Second
}

// checkReplaySpeed takes a block that has just been executed in busyTime. It returns errReplayIsSlower if
// a state sync would end before the replay of the committed blocks. Either leaves the same new blocks.
func (p *pipeline) checkReplaySpeed(block *checkedBlock, busyTime time.Duration) error {
	r := p.replica
	// Only a certificate shows that a peer has a newer state. The log may be ahead of all replicas.
	if lag := time.UnixMicro(r.quorumTimestamp.Load()).Sub(time.UnixMicro(block.Timestamp)); lag <= api.MaxReadyRootAge {
		// Until the replica serves, the certificate may be from before the sync.
		r.hasTriedSync = r.hasTriedSync && r.GetNewestRoot() == nil
		return nil
	}
	// Blocks on a cold cache overstate the cost of the rest, and each sync leaves another cold cache.
	if r.hasTriedSync || !p.isPreloaded.Load() {
		return nil
	}
	meanTime := p.replay.addBlock(busyTime)
	// A sync spares no block after the newest certificate.
	targetHeight := min(p.node.GetStatus().Height, p.certificates.getHighestHeader().Height)
	replayTime, syncTime := meanTime*time.Duration(max(targetHeight, block.Height)-block.Height), p.estimateSyncTime()
	if replayTime <= syncTime {
		return nil
	}
	r.logger.Info("trying a state sync in place of the replay", "replay_time", replayTime, "sync_time", syncTime)
	return errReplayIsSlower
}
