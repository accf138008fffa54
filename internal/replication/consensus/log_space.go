package consensus

import "math"

// The entries before the last checkpoint only spare lagging peers a state sync. So a log that is larger than the free space of
// its disk gives them up, whatever its retention and its holds, before that disk stops the replica.

// findSpaceIndex returns 0 unless the log is larger than the free space. It then returns the entry after which the log takes half of that.
func (n *Node) findSpaceIndex() uint64 {
	usage, err := n.config.FileSystem.GetDiskUsage(n.config.Directory)
	freeBytes := int64(min(usage.AvailBytes, math.MaxInt64))
	if err != nil || usage.TotalBytes == 0 || n.log.FindTail(max(freeBytes, minSpaceBytes)) == n.log.GetBase().Index {
		return 0
	}
	return n.log.FindTail(freeBytes / 2)
}

// minSpaceBytes is the size up to which a log is not worth a checkpoint and a compaction.
const minSpaceBytes = 1 << 20

// NeedsCheckpoint reports whether the log is larger than the free space of its disk, which ReportCheckpoint then corrects.
func (n *Node) NeedsCheckpoint() bool {
	select {
	case <-n.stopped:
		return false
	default:
		return n.findSpaceIndex() != 0
	}
}

// MeasureLogBefore returns the space that Open frees on a full disk, for a checkpoint at index. It may be called after Run has returned.
func (n *Node) MeasureLogBefore(index uint64) int64 {
	if n.findSpaceIndex() == 0 {
		return 0
	}
	return n.log.MeasureSegmentsBefore(index)
}

// compactForSpace removes the entries up to Config.Checkpoint from a log that is larger than the free space. It precedes all writes,
// which would take the space that a compaction needs.
func (n *Node) compactForSpace() error {
	if n.findSpaceIndex() == 0 || n.config.Checkpoint.Index <= n.log.GetBase().Index {
		return nil
	}
	return n.log.Compact(n.config.Checkpoint.toBase(), n.config.Checkpoint.toBase())
}
