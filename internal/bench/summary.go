package bench

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// summaryVersion is the version of the JSON form of a Summary. Adding a key does not change it.
const summaryVersion = 1

// Summary is the result of a run. docs/benchmarking.md defines each JSON key, and scripts rely on them.
type Summary struct {
	Version int `json:"version"`

	Name             string    `json:"name"`
	Scale            float64   `json:"scale"`
	Start            time.Time `json:"start"`
	DurationSeconds  float64   `json:"duration_seconds"`
	ReplicaCount     int       `json:"replica_count"`
	ReadReplicaCount int       `json:"read_replica_count"`
	GeneratorCount   int       `json:"generator_count"`
	BypassJoinIndex  bool      `json:"bypass_join_index"`
	TLS              bool      `json:"tls"`
	OfferedReadRate  float64   `json:"offered_read_rate"`
	OfferedWriteRate float64   `json:"offered_write_rate"`
	ViralLikeRate    float64   `json:"viral_like_rate"`

	FeedsPerSecond          float64 `json:"feeds_per_second"`
	FeedsPerServerCPUSecond float64 `json:"feeds_per_server_cpu_second"`
	WritesPerSecond         float64 `json:"writes_per_second"`
	MeetsTarget             bool    `json:"meets_target"`

	ReadP50Milliseconds    float64 `json:"read_p50_ms"`
	ReadP99Milliseconds    float64 `json:"read_p99_ms"`
	ReadP999Milliseconds   float64 `json:"read_p999_ms"`
	ReadMaxMilliseconds    float64 `json:"read_max_ms"`
	WriteP50Milliseconds   float64 `json:"write_p50_ms"`
	WriteP99Milliseconds   float64 `json:"write_p99_ms"`
	WriteMaxMilliseconds   float64 `json:"write_max_ms"`
	RootAgeP50Milliseconds float64 `json:"root_age_p50_ms"`
	RootAgeP99Milliseconds float64 `json:"root_age_p99_ms"`
	RootAgeMaxMilliseconds float64 `json:"root_age_max_ms"`
	// CheckedRootAgeMaxMilliseconds leaves out the time from the SDK's last check until the generator ran again.
	CheckedRootAgeMaxMilliseconds float64 `json:"checked_root_age_max_ms"`

	PostsPerPage               float64 `json:"posts_per_page"`
	ResponseBytesMean          float64 `json:"response_bytes_mean"`
	ProofBytesMedian           float64 `json:"proof_bytes_median"`
	ProofBytesMean             float64 `json:"proof_bytes_mean"`
	ProofBytesP99              float64 `json:"proof_bytes_p99"`
	FirstReadProofBytesMean    float64 `json:"first_read_proof_bytes_mean"`
	FirstReadProofBytesP99     float64 `json:"first_read_proof_bytes_p99"`
	RequestBytesMean           float64 `json:"request_bytes_mean"`
	RefreshCount               int64   `json:"refresh_count"`
	RefreshRequestBytesMean    float64 `json:"refresh_request_bytes_mean"`
	RefreshResponseBytesMean   float64 `json:"refresh_response_bytes_mean"`
	RefreshResponseBytesMedian float64 `json:"refresh_response_bytes_median"`
	RefreshProofBytesMean      float64 `json:"refresh_proof_bytes_mean"`
	TimelineFirstCount         int64   `json:"timeline_first_count"`
	TimelineFirstBytesMedian   float64 `json:"timeline_first_bytes_median"`
	TimelineRefreshCount       int64   `json:"timeline_refresh_count"`
	TimelineRefreshBytesMedian float64 `json:"timeline_refresh_bytes_median"`
	VerifyMicrosecondsMedian   float64 `json:"verify_us_median"`
	VerifyMicrosecondsP99      float64 `json:"verify_us_p99"`

	ReadCount            int64 `json:"read_count"`
	WriteCount           int64 `json:"write_count"`
	ReadFailures         int64 `json:"read_failures"`
	WriteFailures        int64 `json:"write_failures"`
	Refused              int64 `json:"refused"`
	TimedOut             int64 `json:"timed_out"`
	VerificationFailures int64 `json:"verification_failures"`
	FailedAttempts       int64 `json:"failed_attempts"`
	// FailureExamples holds the errors of a few failed calls.
	FailureExamples []string `json:"failure_examples,omitempty"`
	Checks
	TimeLimits

	DocumentsBefore int64 `json:"documents_before"`
	DocumentsAfter  int64 `json:"documents_after"`

	CoresPerReadReplica float64        `json:"cores_per_read_replica"`
	GeneratorCores      float64        `json:"generator_cores"`
	Replicas            []ReplicaUsage `json:"replicas"`
	Search              []SearchStep   `json:"search,omitempty"`
	Timeline            []Second       `json:"timeline"`
}

// Second describes the calls that finished in one second of the measurement.
type Second struct {
	Second                 int     `json:"second"`
	Feeds                  int64   `json:"feeds"`
	Writes                 int64   `json:"writes"`
	ReadFailures           int64   `json:"read_failures"`
	WriteFailures          int64   `json:"write_failures"`
	ReadP50Milliseconds    float64 `json:"read_p50_ms"`
	ReadP99Milliseconds    float64 `json:"read_p99_ms"`
	WriteP99Milliseconds   float64 `json:"write_p99_ms"`
	RootAgeP99Milliseconds float64 `json:"root_age_p99_ms"`
}

// summarize computes every field except the checks. reports are of one run and sorted by process index.
func summarize(reports []*Report) *Summary {
	run := reports[0].Run
	s := &Summary{
		Version: summaryVersion, Name: run.Workload.Name, Scale: run.Scale,
		Start: time.UnixMicro(run.StartMicroseconds).UTC(), DurationSeconds: run.Duration.Seconds(),
		ReplicaCount: run.ReplicaCount, ReadReplicaCount: run.ReadReplicaCount, GeneratorCount: len(reports),
		BypassJoinIndex: run.BypassJoinIndex, TLS: run.UsesTLS,
		OfferedReadRate: run.ReadRate, OfferedWriteRate: run.WriteRate, ViralLikeRate: round(run.Workload.ViralLikeRate(run.WriteRate)),
		DocumentsBefore: sumValues(reports[0].DocumentsBefore), DocumentsAfter: sumValues(reports[0].DocumentsAfter),
		Search: reports[0].Search,
	}
	total := newMeasurement(run.Duration)
	for _, report := range reports {
		total.merge(report.Measurement)
		s.Replicas = append(s.Replicas, report.Replicas...)
		s.GeneratorCores += report.Cores
		s.VerificationFailures += report.History.InvalidResponseCount
		s.FailedAttempts += report.History.FailedAttemptCount
		for _, record := range report.History.Writes {
			if record.Unknown {
				s.UnknownWrites++
			}
		}
	}
	s.GeneratorCores = round(s.GeneratorCores)
	s.setCallFigures(total)
	s.setTimeline(total)
	s.setServerFigures()
	return s
}

func (s *Summary) setCallFigures(m *measurement) {
	calls := &m.Scheduled
	s.MeetsTarget = calls.meetsTarget()
	s.ReadP50Milliseconds = calls.ReadLatency.percentile(50) / 1000
	s.ReadP99Milliseconds = calls.ReadLatency.percentile(99) / 1000
	s.ReadP999Milliseconds = calls.ReadLatency.percentile(99.9) / 1000
	s.ReadMaxMilliseconds = float64(calls.ReadLatency.max) / 1000
	s.WriteP50Milliseconds = calls.WriteLatency.percentile(50) / 1000
	s.WriteP99Milliseconds = calls.WriteLatency.percentile(99) / 1000
	s.WriteMaxMilliseconds = float64(calls.WriteLatency.max) / 1000
	s.RootAgeP50Milliseconds = calls.RootAge.percentile(50) / 1000
	s.RootAgeP99Milliseconds = calls.RootAge.percentile(99) / 1000
	s.RootAgeMaxMilliseconds = float64(calls.RootAge.max) / 1000
	s.CheckedRootAgeMaxMilliseconds = float64(m.MaxCheckedRootAge.Microseconds()) / 1000

	s.PostsPerPage = round(divide(float64(m.PostCount), float64(calls.Reads[succeeded])))
	s.ResponseBytesMean = round(m.ResponseBytes.mean())
	s.ProofBytesMedian = m.ProofBytes.percentile(50)
	s.ProofBytesMean = round(m.ProofBytes.mean())
	s.ProofBytesP99 = m.ProofBytes.percentile(99)
	s.FirstReadProofBytesMean, s.FirstReadProofBytesP99 = round(m.FirstReadProofBytes.mean()), m.FirstReadProofBytes.percentile(99)
	s.RequestBytesMean, s.RefreshCount = round(m.RequestBytes.mean()), m.RefreshResponseBytes.count()
	s.RefreshRequestBytesMean, s.RefreshResponseBytesMean = round(m.RefreshRequestBytes.mean()), round(m.RefreshResponseBytes.mean())
	s.RefreshResponseBytesMedian, s.RefreshProofBytesMean = m.RefreshResponseBytes.percentile(50), round(m.RefreshProofBytes.mean())
	s.TimelineFirstCount = m.TimelineFirstBytes.count()
	s.TimelineFirstBytesMedian = m.TimelineFirstBytes.percentile(50)
	s.TimelineRefreshCount = m.TimelineRefreshBytes.count()
	s.TimelineRefreshBytesMedian = m.TimelineRefreshBytes.percentile(50)
	s.VerifyMicrosecondsMedian = m.VerifyNanoseconds.percentile(50) / 1000
	s.VerifyMicrosecondsP99 = m.VerifyNanoseconds.percentile(99) / 1000

	s.ReadFailures, s.WriteFailures = calls.Reads.countFailures(), calls.Writes.countFailures()
	s.ReadCount, s.WriteCount = calls.Reads.countAll(), calls.Writes.countAll()
	s.Refused = calls.Reads[refused] + calls.Writes[refused]
	s.TimedOut = calls.Reads[timedOut] + calls.Writes[timedOut]
	s.FailureExamples = m.FailureExamples
}

func (s *Summary) setTimeline(m *measurement) {
	var feedCount, writeCount int64
	for index := range m.Seconds {
		calls := &m.Seconds[index]
		feedCount += calls.Reads[succeeded]
		writeCount += calls.Writes[succeeded]
		s.Timeline = append(s.Timeline, Second{
			Second: index, Feeds: calls.Reads[succeeded], Writes: calls.Writes[succeeded],
			ReadFailures: calls.Reads.countFailures(), WriteFailures: calls.Writes.countFailures(),
			ReadP50Milliseconds:    calls.ReadLatency.percentile(50) / 1000,
			ReadP99Milliseconds:    calls.ReadLatency.percentile(99) / 1000,
			WriteP99Milliseconds:   calls.WriteLatency.percentile(99) / 1000,
			RootAgeP99Milliseconds: calls.RootAge.percentile(99) / 1000,
		})
	}
	s.FeedsPerSecond = round(divide(float64(feedCount), s.DurationSeconds))
	s.WritesPerSecond = round(divide(float64(writeCount), s.DurationSeconds))
}

// setServerFigures leaves the CPU figures 0 unless the usage of every replica that served reads is known.
func (s *Summary) setServerFigures() {
	slices.SortFunc(s.Replicas, func(a, b ReplicaUsage) int { return cmp.Compare(a.Index, b.Index) })
	cores, measuredCount := 0.0, 0
	for _, replica := range s.Replicas {
		if replica.ServesReads && replica.Error == "" {
			cores += replica.Cores
			measuredCount++
		}
	}
	if measuredCount == s.ReadReplicaCount {
		s.FeedsPerServerCPUSecond = round(divide(s.FeedsPerSecond, cores))
		s.CoresPerReadReplica = round(divide(cores, float64(measuredCount)))
	}
}

// round keeps three decimal places.
func round(value float64) float64 { return math.Round(value*1000) / 1000 }

func sumValues(counts map[string]int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
