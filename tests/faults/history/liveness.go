package history

import (
	"cmp"
	"slices"
)

// checkVisibility bounds the time from a write's durability to the end of the first read at or
// above its height. A client cannot see when a majority stored the write, so the measurement starts
// earlier, when the leader proposed its block.
func (c *checker) checkVisibility() {
	reads := make([]*Call, len(c.answers))
	for index, read := range c.answers {
		reads[index] = &read.Call
	}
	log := newHeightLog(reads)
	var reportedHeight uint64
	for _, write := range c.applied {
		proposed, read := max(write.BlockTime, write.Start), log.findFirstAtHeight(write.Height)
		if read == nil {
			c.addViolation(RuleVisibility, proposed, write.End, "no read reached height %d", write.Height)
			return
		}
		if c.isQuorumLost(proposed, read.End) {
			continue
		}
		delay := read.End.Sub(proposed)
		c.report.Visibility.add(delay)
		if delay > maxVisibilityDelay && write.Height != reportedHeight {
			reportedHeight = write.Height
			c.addViolation(RuleVisibility, proposed, read.End, "the first read of height %d ended %v after its proposal, expected at most %v", write.Height, delay, maxVisibilityDelay)
		}
	}
}

// checkAvailability counts the calls of clients that know every replica, made while a quorum was connected.
// It omits the writes beside which the capacity was exceeded, and none of the reads.
func (c *checker) checkAvailability() {
	var failed []*Call
	countCall := func(call *Call, isExpired bool, durations *Distribution) {
		if call.Replica != AnyReplica || c.isQuorumLost(call.Start, call.End) {
			return
		}
		c.report.CoveredCallCount++
		durations.add(call.End.Sub(call.Start))
		if call.Error != "" || isExpired || call.End.Sub(call.Start) > maxCallDuration {
			failed = append(failed, call)
		}
	}
	for index := range c.Reads {
		countCall(&c.Reads[index].Call, false, &c.report.ReadDuration)
	}
	for index := range c.Writes {
		if write := &c.Writes[index]; !c.isOverCapacity(write.Start, write.End) {
			countCall(&write.Call, write.Outcome == "expired", &c.report.WriteDuration)
		}
	}
	c.report.FailedCallCount = len(failed)
	if float64(c.report.CoveredCallCount-len(failed)) >= minSuccessRatio*float64(c.report.CoveredCallCount) {
		return
	}
	for _, call := range failed {
		c.addViolation(RuleAvailability, call.Start, call.End, "a call of client %s, one of %d failures in %d, ended after %v with error %q",
			call.Client, len(failed), c.report.CoveredCallCount, call.End.Sub(call.Start), call.Error)
	}
}

// checkFailover bounds the time in which clients see no new certificate, whatever its cause. That
// time includes the time from a leader's failure to the next certificate.
func (c *checker) checkFailover() {
	if len(c.seen) == 0 {
		return
	}
	var times []Time
	for _, call := range c.seen {
		times = append(times, call.End)
	}
	lastCallStart := times[len(times)-1]
	for index := range c.Reads {
		lastCallStart = max(lastCallStart, c.Reads[index].Start)
	}
	times = append(times, lastCallStart)
	for index := 1; index < len(times); index++ {
		start, end := times[index-1], times[index]
		if c.isQuorumLost(start, end) {
			c.measureQuorumReturn(start, end)
			continue
		}
		gap := end.Sub(start)
		c.report.CertificateGap.add(gap)
		// A gap begins up to a block before its fault, and so may overlap the recovery from the previous one.
		if faults := c.listFaults(start, end); len(faults) > 0 {
			summary := c.report.Faults[slices.MaxFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) }).Kind]
			summary.MaxCertificateGap = max(summary.MaxCertificateGap, gap)
		}
		if gap > maxCertificateGap {
			c.addViolation(RuleFailover, start, end, "no client saw a height above %d for %v, expected at most %v", c.seen[index-1].Height, gap, maxCertificateGap)
		}
	}
}

// measureQuorumReturn records how long after a quorum's return the certificate gap from start to end closed.
func (c *checker) measureQuorumReturn(start, end Time) {
	for _, fault := range c.Faults {
		if fault.IsQuorumLost && start <= fault.End && fault.End <= end {
			c.report.QuorumReturn.add(end.Sub(fault.End))
		}
	}
}
