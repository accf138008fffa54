package bench

import (
	"io"
	"strings"
	"text/tabwriter"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// maxListedReplicas keeps the text of a large cluster short. The JSON form lists every replica.
const maxListedReplicas = 8

// WriteText writes the summary, without its timeline, for a terminal.
func (s *Summary) WriteText(output io.Writer) error {
	table, printer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), message.NewPrinter(language.English)
	writeRow := func(label, format string, arguments ...any) {
		_, _ = printer.Fprintf(table, "%s\t%s\n", label, printer.Sprintf(format, arguments...)) // Flush reports the error.
	}
	writeRow("workload", "%q at scale %v for %v s, %d replicas (%d serve reads), %d generators",
		s.Name, s.Scale, s.DurationSeconds, s.ReplicaCount, s.ReadReplicaCount, s.GeneratorCount)
	writeRow("documents", "%d before, %d after", s.DocumentsBefore, s.DocumentsAfter)
	writeRow("feeds/s", "%.0f of %.0f offered, %.0f per server CPU second", s.FeedsPerSecond, s.OfferedReadRate, s.FeedsPerServerCPUSecond)
	writeRow("writes/s", "%.0f of %.0f offered, of which %.0f are viral likes", s.WritesPerSecond, s.OfferedWriteRate, s.ViralLikeRate)
	writeRow("read latency", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms",
		s.ReadP50Milliseconds, s.ReadP99Milliseconds, s.ReadP999Milliseconds, s.ReadMaxMilliseconds)
	writeRow("write latency", "p50 %.0f ms, p99 %.0f ms, max %.0f ms", s.WriteP50Milliseconds, s.WriteP99Milliseconds, s.WriteMaxMilliseconds)
	writeRow("root age", "p50 %.0f ms, p99 %.0f ms, max %.0f ms", s.RootAgeP50Milliseconds, s.RootAgeP99Milliseconds, s.RootAgeMaxMilliseconds)
	writeRow("response", "mean %.0f bytes, %.1f posts", s.ResponseBytesMean, s.PostsPerPage)
	writeRow("refresh", "mean %.0f bytes, for a request of %.0f bytes", s.RefreshResponseBytesMean, s.RefreshRequestBytesMean)
	if s.TimelineFirstCount+s.TimelineRefreshCount > 0 {
		writeRow("following timeline", "median %.0f bytes for %d first reads and %.0f for %d refreshes, requests included",
			s.TimelineFirstBytesMedian, s.TimelineFirstCount, s.TimelineRefreshBytesMedian, s.TimelineRefreshCount)
	}
	writeRow("proof bytes", "median %.0f, mean %.0f, p99 %.0f", s.ProofBytesMedian, s.ProofBytesMean, s.ProofBytesP99)
	writeRow("verification", "median %.0f µs, p99 %.0f µs", s.VerifyMicrosecondsMedian, s.VerifyMicrosecondsP99)
	writeRow("failures", "%d refused and %d timed out of %d calls; %d invalid responses; %d failed attempts",
		s.Refused, s.TimedOut, s.ReadCount+s.WriteCount, s.VerificationFailures, s.FailedAttempts)
	for _, example := range s.FailureExamples {
		writeRow("", "%q", example)
	}
	if !s.MeetsTarget {
		writeRow("target", "MISSED: read p99 <= %v with at most %v%% failures", latencyTarget, 100*maxFailureShare)
	}
	if s.ComparisonSkipped != "" {
		writeRow("reference model", "NOT COMPARED: %s", s.ComparisonSkipped)
	} else {
		writeRow("reference model", "%d answers compared, %d wrong, %d inconclusive; %d writes read back, %d lost",
			s.AnswersCompared, s.WrongAnswers, s.AnswersInconclusive, s.WritesAudited, s.LostWrites)
	}
	writeRow("history", "%d heights, %d with two roots; %d session height decreases; %d writes of unknown outcome",
		s.HeightsObserved, s.ConflictingRoots, s.HeightDecreases, s.UnknownWrites)
	formatDelay := func(milliseconds *int64) string {
		if milliseconds == nil {
			return "not measured"
		}
		return printer.Sprintf("%d ms", *milliseconds)
	}
	writeRow("longest delays", "%s from a write to a read, %s without a new height",
		formatDelay(s.VisibilityMaxMilliseconds), formatDelay(s.CertificateGapMaxMilliseconds))
	for _, missed := range s.MissedLimits {
		writeRow("time limit", "MISSED: %s", missed)
	}
	writeRow("cores", "%.2f per replica that serves reads, %.2f for all generators", s.CoresPerReadReplica, s.GeneratorCores)
	for _, replica := range s.Replicas[:min(len(s.Replicas), maxListedReplicas)] {
		label := printer.Sprintf("replica %d", replica.Index)
		if replica.Error != "" {
			writeRow(label, "not measured: %q", replica.Error)
			continue
		}
		var roles []string
		if replica.IsLeader {
			roles = append(roles, ", leader")
		}
		if replica.ServesReads {
			roles = append(roles, ", serves reads")
		}
		writeRow(label, "%.2f cores, %d MiB resident%s", replica.Cores, replica.ResidentBytes>>20, strings.Join(roles, ""))
	}
	return table.Flush()
}
