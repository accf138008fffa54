package bench

import (
	"sync"
	"time"
)

const maxFailureExamples = 3

// outcome is the result of one SDK call, retries included.
type outcome uint8

const (
	succeeded outcome = iota
	// refused: no replica gave an acceptable answer, or the cluster rejected the write.
	refused
	timedOut
	// unverified: the call ended with an invalid proof.
	unverified
	outcomeCount
)

// outcomeCounts counts calls by outcome.
type outcomeCounts [outcomeCount]int64

func (c *outcomeCounts) merge(other outcomeCounts) {
	for index, count := range other {
		c[index] += count
	}
}

func (c *outcomeCounts) countFailures() int64 { return c[refused] + c[timedOut] + c[unverified] }

func (c *outcomeCounts) countAll() int64 { return c[succeeded] + c.countFailures() }

// callStatistics describes a set of calls. Times are in microseconds.
type callStatistics struct {
	Reads, Writes outcomeCounts
	// The histograms cover the calls that succeeded.
	ReadLatency, WriteLatency, RootAge histogram
}

func newCallStatistics(significantFigures int) callStatistics {
	return callStatistics{
		ReadLatency:  newHistogram(significantFigures),
		WriteLatency: newHistogram(significantFigures),
		RootAge:      newHistogram(significantFigures),
	}
}

func (s *callStatistics) recordRead(call readCall) {
	s.Reads[call.outcome]++
	if call.outcome == succeeded {
		s.ReadLatency.record(call.finished.Sub(call.scheduled).Microseconds())
		s.RootAge.record(call.rootAge.Microseconds())
	}
}

func (s *callStatistics) recordWrite(call timedCall) {
	s.Writes[call.outcome]++
	if call.outcome == succeeded {
		s.WriteLatency.record(call.finished.Sub(call.scheduled).Microseconds())
	}
}

func (s *callStatistics) merge(other *callStatistics) {
	s.Reads.merge(other.Reads)
	s.Writes.merge(other.Writes)
	s.ReadLatency.merge(other.ReadLatency)
	s.WriteLatency.merge(other.WriteLatency)
	s.RootAge.merge(other.RootAge)
}

// measurement describes one time window.
//
// Latencies and failures belong to the window in which the call was scheduled, so that the slowest calls are not lost
// at its end. Throughput belongs to the second in which the call finished, so that a backlog does not count as served.
type measurement struct {
	// Scheduled covers the calls that were scheduled in the window.
	Scheduled callStatistics
	// Seconds covers the calls that finished in each second of the window.
	Seconds []callStatistics
	// FailureExamples holds the errors of the first scheduled calls that failed.
	FailureExamples []string
	// These cover the verified feeds that were scheduled in the window.
	PostCount int64
	// MaxCheckedRootAge is the greatest age of a root at the SDK's last check, by the generator's clock.
	MaxCheckedRootAge                            time.Duration
	ResponseBytes, ProofBytes, VerifyNanoseconds histogram
	// FirstReadProofBytes covers the first read of each session, and the Refresh fields a page that a session reads again.
	RequestBytes, FirstReadProofBytes, RefreshRequestBytes, RefreshResponseBytes, RefreshProofBytes histogram
	// These add the request and the response, for the first reads and the refreshes of unshared following timelines.
	TimelineFirstBytes, TimelineRefreshBytes histogram
}

func newMeasurement(duration time.Duration) *measurement {
	m := &measurement{
		Scheduled:            newCallStatistics(fineFigures),
		Seconds:              make([]callStatistics, countSeconds(duration)),
		ResponseBytes:        newHistogram(fineFigures),
		ProofBytes:           newHistogram(fineFigures),
		VerifyNanoseconds:    newHistogram(fineFigures),
		RequestBytes:         newHistogram(fineFigures),
		FirstReadProofBytes:  newHistogram(fineFigures),
		RefreshProofBytes:    newHistogram(fineFigures),
		RefreshRequestBytes:  newHistogram(fineFigures),
		RefreshResponseBytes: newHistogram(fineFigures),
		TimelineFirstBytes:   newHistogram(fineFigures),
		TimelineRefreshBytes: newHistogram(fineFigures),
	}
	for index := range m.Seconds {
		m.Seconds[index] = newCallStatistics(coarseFigures)
	}
	return m
}

// merge adds a measurement of the same duration.
func (m *measurement) merge(other *measurement) {
	m.Scheduled.merge(&other.Scheduled)
	for index := range other.Seconds {
		m.Seconds[index].merge(&other.Seconds[index])
	}
	m.FailureExamples = append(m.FailureExamples, other.FailureExamples...)
	m.FailureExamples = m.FailureExamples[:min(len(m.FailureExamples), maxFailureExamples)]
	m.PostCount += other.PostCount
	m.MaxCheckedRootAge = max(m.MaxCheckedRootAge, other.MaxCheckedRootAge)
	m.ResponseBytes.merge(other.ResponseBytes)
	m.ProofBytes.merge(other.ProofBytes)
	m.VerifyNanoseconds.merge(other.VerifyNanoseconds)
	m.RequestBytes.merge(other.RequestBytes)
	m.FirstReadProofBytes.merge(other.FirstReadProofBytes)
	m.RefreshProofBytes.merge(other.RefreshProofBytes)
	m.RefreshRequestBytes.merge(other.RefreshRequestBytes)
	m.RefreshResponseBytes.merge(other.RefreshResponseBytes)
	m.TimelineFirstBytes.merge(other.TimelineFirstBytes)
	m.TimelineRefreshBytes.merge(other.TimelineRefreshBytes)
}

func (m *measurement) recordError(err error) {
	if err != nil && len(m.FailureExamples) < maxFailureExamples {
		m.FailureExamples = append(m.FailureExamples, err.Error())
	}
}

// timedCall is one finished SDK call.
type timedCall struct {
	scheduled, finished time.Time
	outcome             outcome
	err                 error
}

// readCall is one finished feed request. Its own fields are set only if it succeeded.
type readCall struct {
	timedCall
	postCount, requestBytes, responseBytes, proofBytes  int
	isFirstRead, isRefresh, isUnsharedFollowingTimeline bool
	rootAge, checkedRootAge, verifyTime                 time.Duration
}

// window collects the measurement of the time from start until end. It is safe for concurrent use.
type window struct {
	start, end time.Time

	mutex       sync.Mutex
	measurement *measurement
	// slowReadCount counts the scheduled reads that failed or exceeded latencyTarget. When it reaches slowReadLimit,
	// unless that is 0, onSlowReadLimit is called.
	slowReadCount, slowReadLimit int64
	onSlowReadLimit              func()
}

func newWindow(start time.Time, duration time.Duration) *window {
	return &window{start: start, end: start.Add(duration), measurement: newMeasurement(duration)}
}

func (w *window) contains(instant time.Time) bool {
	return !instant.Before(w.start) && instant.Before(w.end)
}

func (w *window) getSecond(instant time.Time) *callStatistics {
	return &w.measurement.Seconds[instant.Sub(w.start)/time.Second]
}

func (w *window) recordRead(call readCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.contains(call.finished) {
		w.getSecond(call.finished).recordRead(call)
	}
	if !w.contains(call.scheduled) {
		return
	}
	m := w.measurement
	m.Scheduled.recordRead(call)
	m.recordError(call.err)
	if call.outcome == succeeded {
		m.PostCount += int64(call.postCount)
		m.MaxCheckedRootAge = max(m.MaxCheckedRootAge, call.checkedRootAge)
		m.ResponseBytes.record(int64(call.responseBytes))
		m.ProofBytes.record(int64(call.proofBytes))
		m.VerifyNanoseconds.record(call.verifyTime.Nanoseconds())
		m.RequestBytes.record(int64(call.requestBytes))
		if call.isFirstRead {
			m.FirstReadProofBytes.record(int64(call.proofBytes))
		} else if call.isRefresh {
			m.RefreshProofBytes.record(int64(call.proofBytes))
			m.RefreshRequestBytes.record(int64(call.requestBytes))
			m.RefreshResponseBytes.record(int64(call.responseBytes))
		}
		if call.isUnsharedFollowingTimeline && call.isFirstRead {
			m.TimelineFirstBytes.record(int64(call.requestBytes + call.responseBytes))
		} else if call.isUnsharedFollowingTimeline && call.isRefresh {
			m.TimelineRefreshBytes.record(int64(call.requestBytes + call.responseBytes))
		}
	}
	if call.outcome != succeeded || call.finished.Sub(call.scheduled) > latencyTarget {
		if w.slowReadCount++; w.slowReadCount == w.slowReadLimit {
			w.onSlowReadLimit()
		}
	}
}

func (w *window) recordWrite(call timedCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.contains(call.finished) {
		w.getSecond(call.finished).recordWrite(call)
	}
	if w.contains(call.scheduled) {
		w.measurement.Scheduled.recordWrite(call)
		w.measurement.recordError(call.err)
	}
}

// countSeconds rounds duration up to whole seconds.
func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }
