package bench

import (
	"fmt"
	"time"
)

// Isolation describes a partition that cut some generators, with all the replicas that they call, off from the
// quorum. Seconds count from the start of the measurement.
type Isolation struct {
	// The generators with indexes from FirstGenerator up to but excluding EndGenerator were isolated.
	FirstGenerator, EndGenerator int
	StartSecond, EndSecond       int
	// MarginSeconds is how wrong those times may be.
	MarginSeconds int
}

func (i Isolation) validate(run Run) error {
	if i.FirstGenerator < 0 || i.FirstGenerator > i.EndGenerator || i.EndGenerator > run.ProcessCount {
		return fmt.Errorf("isolated generators are %d up to %d, expected a range within 0 up to %d", i.FirstGenerator, i.EndGenerator, run.ProcessCount)
	}
	if i != (Isolation{}) && (i.FirstGenerator == i.EndGenerator || i.MarginSeconds < 0 || i.StartSecond < 0 || i.StartSecond >= i.EndSecond || i.EndSecond > countSeconds(run.Duration)) {
		return fmt.Errorf("the isolation has %d generators and lasts from second %d to %d with a margin of %d, expected at least 1 generator, a range within %v and a margin of 0 or more",
			i.EndGenerator-i.FirstGenerator, i.StartSecond, i.EndSecond, i.MarginSeconds, run.Duration)
	}
	return nil
}

func (i Isolation) includes(report *Report) bool {
	return report.ProcessIndex >= i.FirstGenerator && report.ProcessIndex < i.EndGenerator
}

// mayAffect reports whether a call that finished in second may have overlapped the isolation.
func (i Isolation) mayAffect(report *Report, second int) bool {
	return i.includes(report) && second >= i.StartSecond-i.MarginSeconds && second < i.EndSecond+i.MarginSeconds+int(maxCallDuration/time.Second)
}

// checkIsolation checks that no isolated generator got a receipt while it was certainly isolated. A receipt from a
// block that was proposed before then is valid: a replica that lags executes certified blocks without a quorum.
func (c *Checks) checkIsolation(reports []*Report, isolation Isolation) {
	start, end := isolation.StartSecond+isolation.MarginSeconds, isolation.EndSecond-isolation.MarginSeconds
	for _, report := range reports {
		for second := start; second < end && isolation.includes(report); second++ {
			writes := &report.Measurement.Seconds[second].Writes
			c.MinorityWrites += writes.countAll()
			if writes[succeeded] > 0 && report.mayHaveWriteProposedIn(start, second+1) {
				c.describeViolation("generator %d got %d receipts in second %d from replicas without a quorum", report.ProcessIndex, writes[succeeded], second)
			}
		}
	}
}

// mayHaveWriteProposedIn reports whether a block with a timestamp from startSecond up to endSecond holds one of the
// generator's writes. It is true for a report without a write history.
func (r *Report) mayHaveWriteProposedIn(startSecond, endSecond int) bool {
	for _, timestamp := range r.History.BlockTimes {
		offset := time.Duration(timestamp-r.Run.StartMicroseconds) * time.Microsecond
		if offset >= time.Duration(startSecond)*time.Second && offset < time.Duration(endSecond)*time.Second {
			return true
		}
	}
	return !r.Run.SamplesAnswers
}
