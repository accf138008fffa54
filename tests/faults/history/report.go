package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxExampleCount limits the violations of one rule that a report describes. All are counted.
const maxExampleCount = 8

// Report is the result of Check.
type Report struct {
	// ViolationCounts has an entry for each rule that the history violates.
	ViolationCounts map[Rule]int
	Examples        []string

	Faults map[string]*FaultSummary
	// Outcomes counts the writes by Write.Outcome.
	Outcomes map[string]int
	// AuditedCount is the number of written documents, and MinorityWriteCount that of the writes
	// that were sent to replicas without a quorum.
	AnswerCount, AppliedCount, AuditedCount, MinorityWriteCount int
	// DeltaCount of the answers came as deltas, and WatchedCount from a watch.
	DeltaCount, WatchedCount            int
	DeletedAccountCount, IndexReadCount int
	// ChangeDelay is the time from the first call at a change's height until the stream's follower has that change.
	ChangeDelay Distribution
	// CoveredCallCount is the number of calls that promise 6 covers. The durations are theirs.
	CoveredCallCount, FailedCallCount int
	ReadDuration, WriteDuration       Distribution

	RootAge, Visibility, CertificateGap Distribution
	// QuorumReturn is the time from the end of a fault without a quorum to the next certificate.
	QuorumReturn Distribution
	Stalls       map[string]Distribution
	Overloads    []*Overload
}

// FaultSummary describes the faults of one kind.
type FaultSummary struct {
	Count, AlteredCount            int
	MaxCertificateGap, MaxRecovery time.Duration
	PeakMemory                     int64
}

// Distribution is a list of measurements.
type Distribution []time.Duration

func (d *Distribution) add(value time.Duration) { *d = append(*d, value) }

// String returns the count and three quantiles.
func (d Distribution) String() string {
	if len(d) == 0 {
		return "none"
	}
	sorted := slices.Sorted(slices.Values(d))
	getQuantile := func(percent int) time.Duration { return sorted[(len(d)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("median %v, p99 %v, max %v (%d values)", getQuantile(50), getQuantile(99), getQuantile(100), len(d))
}

func newReport(recorded *History) *Report {
	report := &Report{ViolationCounts: map[Rule]int{}, Faults: map[string]*FaultSummary{}, Outcomes: map[string]int{}, Stalls: map[string]Distribution{}}
	for _, fault := range recorded.Faults {
		if report.Faults[fault.Kind] == nil {
			report.Faults[fault.Kind] = &FaultSummary{}
		}
		summary := report.Faults[fault.Kind]
		summary.Count++
		summary.PeakMemory = max(summary.PeakMemory, fault.PeakMemory)
		summary.AlteredCount += fault.AlteredCount
		summary.MaxRecovery = max(summary.MaxRecovery, max(fault.Recovered, fault.End).Sub(fault.End))
	}
	for _, stall := range recorded.Stalls {
		report.Stalls[stall.Resource] = append(report.Stalls[stall.Resource], stall.End.Sub(stall.Start))
	}
	return report
}

// listFaults returns the faults that held, or from which replicas were recovering, between start and end.
func (c *checker) listFaults(start, end Time) []Fault {
	var faults []Fault
	for _, fault := range c.Faults {
		if fault.Start <= end && start <= max(fault.End, fault.Recovered) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// addViolation describes a violation with the faults and stalls between start and end.
func (c *checker) addViolation(rule Rule, start, end Time, format string, arguments ...any) {
	if c.report.ViolationCounts[rule]++; c.report.ViolationCounts[rule] > maxExampleCount {
		return
	}
	example := fmt.Sprintf("[%s] %v to %v: %s", rule, start, end, fmt.Sprintf(format, arguments...))
	for _, fault := range c.listFaults(start, end) {
		example += fmt.Sprintf("\n    fault %s (%s) from %v to %v", fault.Kind, fault.Detail, fault.Start, fault.End)
	}
	stalled := map[string]time.Duration{}
	for _, stall := range c.Stalls {
		if overlap := min(end, stall.End).Sub(max(start, stall.Start)); overlap > 0 {
			stalled[stall.Resource] += overlap
		}
	}
	if len(stalled) > 0 {
		example += fmt.Sprintf("\n    stalls of the recording machine in that time: %v", stalled)
	}
	c.report.Examples = append(c.report.Examples, example)
}

// IsPassed reports whether the history violates no rule.
func (r *Report) IsPassed() bool { return len(r.ViolationCounts) == 0 }

// String returns the measurements, the violations and the verdict.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Fault\tCount\tLongest certificate gap\tLongest recovery\tAltered responses\tPeak memory")
	faultCount := 0
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		summary := r.Faults[kind]
		faultCount += summary.Count
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%d\t%d MiB\n", kind, summary.Count,
			summary.MaxCertificateGap.Round(time.Millisecond), summary.MaxRecovery.Round(time.Millisecond), summary.AlteredCount, summary.PeakMemory>>20)
	}
	fmt.Fprintf(table, "\nFaults\t%d\n", faultCount)
	fmt.Fprintf(table, "Writes by outcome\t%v\n", r.Outcomes)
	fmt.Fprintf(table, "1: written documents audited\t%d\n", r.AuditedCount)
	fmt.Fprintf(table, "1: proposal to verified read\t%v\n", r.Visibility)
	fmt.Fprintf(table, "2, 4: answers checked\t%d, of which %d deltas and %d from watches\n", r.AnswerCount, r.DeltaCount, r.WatchedCount)
	fmt.Fprintf(table, "3: root age\t%v\n", r.RootAge)
	fmt.Fprintf(table, "5: writes sent to a minority\t%d\n", r.MinorityWriteCount)
	fmt.Fprintf(table, "6: failed calls with a quorum\t%d of %d\n", r.FailedCallCount, r.CoveredCallCount)
	fmt.Fprintf(table, "6: read duration\t%v\n6: write duration\t%v\n", r.ReadDuration, r.WriteDuration)
	fmt.Fprintf(table, "6: certificate gap\t%v\nQuorum's return to certificate\t%v\n", r.CertificateGap, r.QuorumReturn)
	fmt.Fprintf(table, "Delay of the change stream\t%v\n", r.ChangeDelay)
	fmt.Fprintf(table, "Deleted accounts\t%d\nAnswers from a new index\t%d\n", r.DeletedAccountCount, r.IndexReadCount)
	for _, overload := range r.Overloads {
		fmt.Fprintf(table, "Overload, feeds/s\t%v\n", overload)
	}
	for _, resource := range slices.Sorted(maps.Keys(r.Stalls)) {
		fmt.Fprintf(table, "Stalls of the machine's %s\t%v\n", resource, r.Stalls[resource])
	}
	_ = table.Flush() // A strings.Builder returns no error.
	if r.IsPassed() {
		return text.String() + "\nPASS\n"
	}
	return fmt.Sprintf("%s\n%s\n\nFAIL: violations by rule: %v\n", &text, strings.Join(r.Examples, "\n"), r.ViolationCounts)
}
