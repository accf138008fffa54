package nodestore

// throttle is the back pressure of one pass of the cleaner: commits wait while they have made more garbage than the pass has earned.
// It earns with each record that it copies and each stub that it passes, so a commit waits in proportion to the garbage of the previous
// one, and not for the end of a pass or of a step. The writes of a checkpoint do not count, because no wait of a commit slows those.
//
// Invariant: the garbage of commits in a pass is at most slackBytes plus half of what the pass frees, plus that of one commit.
// A throttle is immutable. See journal/cleaner-back-pressure.md.
type throttle struct {
	// startGarbageBytes and startWork are segmentTable.garbageBytes and cleaner.countWork at the start of the pass.
	startGarbageBytes, startWork int64
	// slackBytes is the garbage that commits may make before the pass has earned any.
	slackBytes int64
	// bytesPerWork is the garbage that each unit of countWork earns.
	bytesPerWork float64
}

// stubWork is the number of bytes that a fast disk copies while a sweep passes one stub.
const stubWork = 128

// countWork returns the progress of all passes, in bytes.
func (c *cleaner) countWork() int64 {
	return c.store.coldStream.GetAppendedBytes() + stubWork*c.sweptCount.Load()
}

// newThrottle returns the throttle of a pass over segments that starts now.
func (c *cleaner) newThrottle(segments []segmentState, slackBytes int64) *throttle {
	work, deadBytes := stubWork*c.store.cache.stubCount.Load()+1, int64(0)
	for _, state := range segments {
		work += state.getLiveBytes()
		deadBytes += state.getDeadBytes()
	}
	return &throttle{
		startGarbageBytes: c.store.space.garbageBytes.Load(), startWork: c.countWork(),
		slackBytes: slackBytes, bytesPerWork: float64(deadBytes) / 2 / float64(work),
	}
}

// isBehind reports whether commits have made more garbage than the current pass allows so far.
func (c *cleaner) isBehind() bool {
	t := c.throttle.Load()
	return t != nil && c.store.space.garbageBytes.Load()-t.startGarbageBytes > t.slackBytes+int64(t.bytesPerWork*float64(c.countWork()-t.startWork))
}
