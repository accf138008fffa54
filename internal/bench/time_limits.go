package bench

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// The limits that docs/promises.md states.
const (
	maxVisibilityDelay = 3 * time.Second
	maxCertificateGap  = 3 * time.Second
	maxCallDuration    = 10 * time.Second
	// deliveryAllowance covers the time from the SDK's freshness check until the call's end is recorded.
	deliveryAllowance = 50 * time.Millisecond
)

// TimeLimits compares the measurement with the time limits of the promises. These assume that a quorum was
// connected throughout and had the capacity for the load, so missing one is not an error of the run.
type TimeLimits struct {
	// VisibilityMaxMilliseconds is the longest time from the proposal of a block with a write until any
	// generator had read that height. It is nil without reads, or without a recorded write.
	VisibilityMaxMilliseconds *int64 `json:"visibility_max_ms"`
	// CertificateGapMaxMilliseconds is the longest time in which no generator read a new height. It is nil without reads.
	CertificateGapMaxMilliseconds *int64 `json:"certificate_gap_max_ms"`
	// CoveredCalls and CoveredFailures leave out the calls that an isolation may have affected.
	CoveredCalls    int64    `json:"covered_calls"`
	CoveredFailures int64    `json:"covered_failures"`
	MissedLimits    []string `json:"missed_limits,omitempty"`
}

// sighting is the delivery of an answer at a height.
type sighting struct {
	time   time.Time
	height uint64
}

// listNewHeights returns the sightings whose height exceeds that of all earlier ones, in order.
func listNewHeights(reports []*Report) []sighting {
	var all, newHeights []sighting
	for _, report := range reports {
		for index, root := range report.History.Roots {
			delay := time.Duration(report.History.FirstSeenDelays[index]) * time.Millisecond
			all = append(all, sighting{time.UnixMicro(root.Timestamp).Add(delay), root.Height})
		}
	}
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.height, b.height)) })
	for _, next := range all {
		if len(newHeights) == 0 || next.height > newHeights[len(newHeights)-1].height {
			newHeights = append(newHeights, next)
		}
	}
	return newHeights
}

func (s *Summary) checkTimeLimits(reports []*Report, isolation Isolation) {
	run := reports[0].Run
	checkLimit := func(name string, milliseconds *int64, limit time.Duration) {
		if milliseconds != nil && *milliseconds > limit.Milliseconds() {
			s.MissedLimits = append(s.MissedLimits, fmt.Sprintf("%s is %d ms, expected at most %v", name, *milliseconds, limit))
		}
	}
	// Only reads show the heights.
	if run.ReadRate > 0 {
		s.measureDelays(reports)
	}
	checkLimit("the longest time from a write to a read", s.VisibilityMaxMilliseconds, maxVisibilityDelay)
	checkLimit("the longest time without a new height", s.CertificateGapMaxMilliseconds, maxCertificateGap)
	maxAge := time.Duration(run.Workload.Reads.MaxRootAgeMilliseconds) * time.Millisecond
	checkLimit("the age of the oldest root", new(int64(s.RootAgeMaxMilliseconds)), maxAge+deliveryAllowance)
	checkLimit("the age of the oldest root at the SDK's check", new(int64(s.CheckedRootAgeMaxMilliseconds)), maxAge)

	s.CoveredCalls, s.CoveredFailures = s.ReadCount+s.WriteCount, s.ReadFailures+s.WriteFailures
	for _, report := range reports {
		for second, calls := range report.Measurement.Seconds {
			if isolation.mayAffect(report, second) {
				s.CoveredCalls -= calls.Reads.countAll() + calls.Writes.countAll()
				s.CoveredFailures -= calls.Reads.countFailures() + calls.Writes.countFailures()
			}
		}
	}
	if float64(s.CoveredFailures) > maxFailureShare*float64(s.CoveredCalls) {
		s.MissedLimits = append(s.MissedLimits, fmt.Sprintf("%d of %d calls failed, expected at most %v%%", s.CoveredFailures, s.CoveredCalls, 100*maxFailureShare))
	}
}

// measureDelays covers the time of the measurement. A delay that outlasts it ends with it.
func (s *Summary) measureDelays(reports []*Report) {
	start, end := s.Start, s.Start.Add(reports[0].Run.Duration)
	newHeights, previous := listNewHeights(reports), start
	for _, next := range append(slices.Clone(newHeights), sighting{time: end}) {
		if next.time.After(previous) && !next.time.After(end) {
			s.CertificateGapMaxMilliseconds = getLongerDelay(s.CertificateGapMaxMilliseconds, next.time.Sub(previous))
			previous = next.time
		}
	}
	for _, report := range reports {
		for height, timestamp := range report.History.BlockTimes {
			proposed, read := time.UnixMicro(timestamp), end
			index := sort.Search(len(newHeights), func(index int) bool { return newHeights[index].height >= height })
			if index < len(newHeights) && newHeights[index].time.Before(end) {
				read = newHeights[index].time
			}
			if !proposed.Before(start) {
				s.VisibilityMaxMilliseconds = getLongerDelay(s.VisibilityMaxMilliseconds, read.Sub(proposed))
			}
		}
	}
}

// getLongerDelay returns the larger of milliseconds, which is 0 if nil, and delay in milliseconds.
func getLongerDelay(milliseconds *int64, delay time.Duration) *int64 {
	return new(max(*cmp.Or(milliseconds, new(int64)), delay.Milliseconds()))
}
