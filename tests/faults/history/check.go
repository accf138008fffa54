package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// Rule names one condition that every history must meet. The number is that of its promise.
type Rule string

// The rules.
const (
	RuleDurability      Rule = "1 durability"
	RuleVisibility      Rule = "1 visibility"
	RuleAnswer          Rule = "2 answer"
	RuleOneHistory      Rule = "2 one history"
	RuleHonestProof     Rule = "2 honest proof"
	RuleReceipt         Rule = "2 receipt"
	RuleFreshness       Rule = "3 freshness"
	RuleSessionRead     Rule = "4 session height"
	RuleSessionWrite    Rule = "4 session write order"
	RuleMinority        Rule = "5 minority"
	RuleAvailability    Rule = "6 availability"
	RuleFailover        Rule = "6 failover"
	RuleChangeStream    Rule = "change stream"
	RuleChangeDelay     Rule = "change delay"
	RuleWatch           Rule = "watch"
	RuleAccountDeletion Rule = "account deletion"
	RuleSchemaChange    Rule = "schema change"
	RuleOverload        Rule = "overload"
	RuleMemory          Rule = "memory"
	// RuleRun covers each Failure, and a history that lacks something that the other rules need.
	RuleRun Rule = "run"
)

// The limits that the promises state.
const (
	maxVisibilityDelay = 3 * time.Second
	maxCertificateGap  = 3 * time.Second
	maxCallDuration    = 10 * time.Second
	minSuccessRatio    = 0.999
	minGoodputRatio    = 0.8
	// maxTimestampLead is how far a voter lets a block's timestamp be ahead of its clock.
	maxTimestampLead = 500 * time.Millisecond
	// maxTimestampLag is how late a leader can date a block that holds nonces.
	maxTimestampLag = 2 * time.Second
	// maxMemoryRatio limits a replica's resident memory, relative to its setting.
	maxMemoryRatio = 2
	// deliveryAllowance covers the time from the SDK's freshness check until the call's end is recorded.
	deliveryAllowance = 50 * time.Millisecond
)

// checker holds a history and the indexes that several rules use.
type checker struct {
	*History
	dataset *workload.Dataset
	base    *workload.Index
	report  *Report
	// answers holds the successful reads by end time, and applied the applied writes in execution order.
	answers []*Read
	applied []*Write
	// seen has the heights of all answers and acknowledgements.
	seen heightLog
}

// Check applies every rule to recorded. The error is for a history without a valid workload.
func Check(recorded *History) (*Report, error) {
	dataset, err := workload.NewDataset(recorded.Header.Workload, recorded.Header.Scale)
	if err != nil {
		return nil, fmt.Errorf("workload of the history: %w", err)
	}
	c := &checker{History: recorded, dataset: dataset, base: dataset.NewIndex(), report: newReport(recorded)}
	c.buildIndexes()
	c.checkCompleteness()
	c.checkOneHistory()
	c.checkReceipts()
	model := c.buildModel()
	c.checkAnswers(model)
	c.checkWatches(model)
	c.checkChangeStream()
	c.checkAccountDeletions()
	c.checkIndexReads()
	c.checkHonestProofs()
	c.checkDurability()
	c.checkFreshness()
	c.checkSessionHeights()
	c.checkSessionWriteOrder()
	c.checkMinority()
	c.checkVisibility()
	c.checkAvailability()
	c.checkFailover()
	c.checkOverload()
	c.checkMemory()
	return c.report, nil
}

func (c *checker) buildIndexes() {
	for index := range c.Reads {
		if read := &c.Reads[index]; read.Error == "" {
			c.answers = append(c.answers, read)
		}
	}
	slices.SortFunc(c.answers, func(a, b *Read) int { return cmp.Compare(a.End, b.End) })
	for index := range c.Writes {
		if write := &c.Writes[index]; write.Outcome == Applied {
			c.applied = append(c.applied, write)
		}
	}
	slices.SortFunc(c.applied, compareExecutionOrder)
	c.seen = newHeightLog(c.listSuccessfulCalls())
	c.report.AnswerCount, c.report.AppliedCount = len(c.answers), len(c.applied)
}

func compareExecutionOrder(a, b *Write) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Position, b.Position))
}

// listSuccessfulCalls returns the answers and the acknowledged writes.
func (c *checker) listSuccessfulCalls() []*Call {
	var calls []*Call
	for _, read := range c.answers {
		calls = append(calls, &read.Call)
	}
	for _, write := range c.applied {
		if write.isAcknowledged() {
			calls = append(calls, &write.Call)
		}
	}
	return calls
}

// checkCompleteness keeps a history from passing because it holds too little.
func (c *checker) checkCompleteness() {
	for _, failure := range c.Failures {
		c.addViolation(RuleRun, failure.Time, failure.Time, "%s", failure.Message)
	}
	if len(c.answers) == 0 || len(c.applied) == 0 || c.Audit == nil {
		c.addViolation(RuleRun, 0, 0, "the history has %d answers, %d applied writes and audit=%t, expected all three", len(c.answers), len(c.applied), c.Audit != nil)
	}
}

// checkMemory requires that no fault takes a replica far beyond its memory setting.
func (c *checker) checkMemory() {
	for _, fault := range c.Faults {
		if fault.PeakMemory > maxMemoryRatio*fault.MemorySetting {
			c.addViolation(RuleMemory, fault.Injected, fault.Healing, "a replica had %d MiB resident, expected at most %d times its setting of %d MiB",
				fault.PeakMemory>>20, maxMemoryRatio, fault.MemorySetting>>20)
		}
	}
}

// isQuorumLost reports whether a quorum may have been lost at any time from start to end.
func (c *checker) isQuorumLost(start, end Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault Fault) bool { return fault.IsQuorumLost && fault.Start <= end && start <= fault.End })
}

// isOverCapacity reports whether the writes may have exceeded the capacity at any time from start to end.
// Blocks that began to execute during the fault keep the capacity low until the recovery.
func (c *checker) isOverCapacity(start, end Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault Fault) bool {
		return fault.IsOverCapacity && fault.Start <= end && start <= max(fault.End, fault.Recovered)
	})
}

// heightLog holds the calls that returned a greater height than every call that ended before them.
// It is sorted by end time, and so by height.
type heightLog []*Call

func newHeightLog(calls []*Call) heightLog {
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	var log heightLog
	for _, call := range calls {
		if len(log) == 0 || call.Height > log[len(log)-1].Height {
			log = append(log, call)
		}
	}
	return log
}

// getHeightBefore returns the greatest height of the calls that ended before limit, or 0.
func (l heightLog) getHeightBefore(limit Time) uint64 {
	count := sort.Search(len(l), func(index int) bool { return l[index].End >= limit })
	if count == 0 {
		return 0
	}
	return l[count-1].Height
}

// findFirstAtHeight returns the first call to end at or above height, or nil.
func (l heightLog) findFirstAtHeight(height uint64) *Call {
	index := sort.Search(len(l), func(index int) bool { return l[index].Height >= height })
	if index == len(l) {
		return nil
	}
	return l[index]
}
