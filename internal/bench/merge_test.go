package bench

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

const (
	testScale         = 0.01
	testBlockInterval = time.Second
	testRootAge       = 300 * time.Millisecond
)

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func newTestReport(processIndex, processCount int, duration time.Duration) *Report {
	return &Report{
		Run: Run{
			Workload: *workload.Default(), Scale: testScale, StartMicroseconds: testStart.UnixMicro(), Duration: duration,
			ProcessCount: processCount, SamplesAnswers: true,
		},
		ProcessIndex: processIndex,
		Measurement:  newMeasurement(duration),
		History:      newRecorder(0).history,
	}
}

func mergeReports(t *testing.T, reports []*Report, options MergeOptions) *Summary {
	t.Helper()
	summary, err := Merge(reports, options)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func encodeReport(t testing.TB, report *Report) []byte {
	t.Helper()
	var encoded bytes.Buffer
	if err := report.encode(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func drawCall(random *rand.Rand, duration time.Duration) readCall {
	scheduled := testStart.Add(time.Duration(random.Int64N(int64(duration))))
	call := readCall{
		timedCall: timedCall{scheduled: scheduled, finished: scheduled.Add(time.Duration(random.ExpFloat64() * 8e6))},
		postCount: random.IntN(101), responseBytes: random.IntN(150_000), proofBytes: int(random.ExpFloat64() * 20_000),
		rootAge: time.Duration(random.Int64N(2e9)), verifyTime: time.Duration(random.ExpFloat64() * 3e5),
	}
	if random.IntN(500) == 0 {
		call.outcome = outcome(random.IntN(int(outcomeCount)))
	}
	return call
}

func TestMergeOfSavedReportsEqualsOneProcess(t *testing.T) {
	const processCount, duration = 5, 3500 * time.Millisecond
	random, whole := rand.New(rand.NewPCG(1, 2)), newWindow(testStart, duration)
	var paths []string
	for index := range processCount {
		part := newWindow(testStart, duration)
		for range 1000 << index {
			read, write := drawCall(random, duration), drawCall(random, duration).timedCall
			for _, window := range []*window{whole, part} {
				window.recordRead(read)
				window.recordWrite(write)
			}
		}
		report := newTestReport(index, processCount, duration)
		report.Measurement = part.measurement
		paths = append(paths, filepath.Join(t.TempDir(), "report"))
		if err := report.Save(paths[index]); err != nil {
			t.Fatal(err)
		}
	}
	reports, err := LoadReports(paths)
	if err != nil {
		t.Fatal(err)
	}
	single := newTestReport(0, 1, duration)
	single.Measurement = whole.measurement
	actual, expected := mergeReports(t, reports, MergeOptions{}), mergeReports(t, []*Report{single}, MergeOptions{})
	expected.GeneratorCount = processCount
	if !reflect.DeepEqual(actual, expected) || actual.ReadCount != 31_000 {
		t.Errorf("merged summary is\n%+v, expected 31000 reads and\n%+v", actual, expected)
	}
}

func TestWindowCountsLateCallInLatencyButNotInThroughput(t *testing.T) {
	window := newWindow(testStart, time.Second)
	window.recordRead(readCall{timedCall: timedCall{scheduled: testStart.Add(-time.Second), finished: testStart}})
	window.recordRead(readCall{timedCall: timedCall{scheduled: testStart, finished: testStart.Add(1200 * time.Millisecond)}})
	window.recordRead(readCall{timedCall: timedCall{scheduled: testStart, finished: testStart.Add(10 * time.Second), outcome: timedOut}})
	report := newTestReport(0, 1, time.Second)
	report.Measurement = window.measurement
	s := summarize([]*Report{report})
	if s.FeedsPerSecond != 1 || s.ReadP50Milliseconds != 1200 || s.TimedOut != 1 || s.ReadCount != 2 || s.MeetsTarget {
		t.Errorf("summary is %+v, expected 1 feed/s, p50 1200 ms, 1 of 2 reads timed out and a missed target", s)
	}
}

func TestServerFiguresNeedEveryReadReplica(t *testing.T) {
	s := &Summary{FeedsPerSecond: 6000, ReadReplicaCount: 2, Replicas: []ReplicaUsage{
		{Index: 0, ServesReads: true, Cores: 1}, {Index: 1, ServesReads: true, Error: "restarted"}, {Index: 2, Cores: 7},
	}}
	if s.setServerFigures(); s.FeedsPerServerCPUSecond != 0 {
		t.Errorf("feeds per CPU second are %v with an unmeasured replica, expected 0", s.FeedsPerServerCPUSecond)
	}
	s.Replicas[1] = ReplicaUsage{Index: 1, ServesReads: true, Cores: 2}
	if s.setServerFigures(); s.FeedsPerServerCPUSecond != 2000 || s.CoresPerReadReplica != 1.5 {
		t.Errorf("figures are %v and %v, expected 2000 and 1.5", s.FeedsPerServerCPUSecond, s.CoresPerReadReplica)
	}
}

// simulateRun returns the reports of three processes that used a correct cluster. Every block holds writes of all of
// them, and several writes to one profile.
func simulateRun(t *testing.T) []*Report {
	t.Helper()
	dataset, err := workload.NewDataset(workload.Default(), testScale)
	if err != nil {
		t.Fatal(err)
	}
	const processCount = 3
	cluster, random := reference.NewModel(dataset.NewIndex()), rand.New(rand.NewPCG(3, 4))
	reads, writes := dataset.NewReads(workload.Process{Count: 1}), dataset.NewWrites(workload.Process{Count: 1}, 2000)
	recorders := []*recorder{newRecorder(20), newRecorder(20), newRecorder(20)}
	for height := uint64(1); height <= 30; height++ {
		blockTime := testStart.Add(time.Duration(height) * testBlockInterval).UnixMicro()
		for position := range uint32(200) {
			write := writes.DrawWrite(testStart, time.Duration(height)*100*time.Millisecond)
			if position%20 == 0 {
				write = workload.Write{Kind: workload.UpdateProfile, User: dataset.UserAtRank(0), ProfileSeed: random.Uint32()}
			}
			dataset.ApplyWrite(cluster, height, blockTime, write)
			writes.RecordAcknowledgement(write)
			recorders[random.IntN(processCount)].recordWrite(writeRecord{Write: write, Height: height, Position: position}, blockTime)
		}
		for _, recorder := range recorders {
			request := reads.DrawSession(0)
			info := &proofjoin.Info{Height: height, RootTime: time.UnixMicro(blockTime), StateRoot: [32]byte{byte(height)}}
			recorder.recordAnswer(request, info, testRootAge, height-1, func() reference.Digest {
				return reference.ComputeDigest(cluster.ReadFeed(height, request.Query()).Entries)
			})
		}
	}
	var reports []*Report
	for index, recorder := range recorders {
		reports = append(reports, newTestReport(index, processCount, 31*testBlockInterval))
		recorder.collectWrites()
		reports[index].History, reports[index].Run.ReadRate = recorder.history, 6
		for position := range recorder.history.Writes {
			record := &recorder.history.Writes[position]
			record.AuditHeight = 30
			record.AuditDigest, _ = cluster.ReadDocument(30, record.Write.GetDocumentKey())
		}
		slices.Reverse(reports[index].History.Writes)
	}
	return reports
}

func TestMergeAcceptsCorrectRun(t *testing.T) {
	actual := mergeReports(t, simulateRun(t), MergeOptions{}).Checks
	if expected := (Checks{AnswersCompared: 60, WritesAudited: 6000, HeightsObserved: 30, SessionSteps: 87}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("checks are %+v, expected %+v", actual, expected)
	}
}

func TestMergeDetectsEachViolation(t *testing.T) {
	for expected, corrupt := range map[string]func(*history){
		"differs in: moderation": func(h *history) { h.Samples[0].Digest[5]++ },
		"like counts":            func(h *history) { h.Writes = nil },
		"has digest 00000000 at height 30": func(h *history) {
			h.Writes[slices.IndexFunc(h.Writes, func(record writeRecord) bool { return record.AuditDigest != 0 })].AuditDigest = 0
		},
		"read back":                         func(h *history) { h.AuditError = "read back a like: unavailable" },
		"two writes have position":          func(h *history) { h.Writes = append(h.Writes, h.Writes[0]) },
		"height 7 has the timestamps":       func(h *history) { h.BlockTimes[7]++ },
		"height 31 has timestamp":           func(h *history) { h.BlockTimes[31] = h.BlockTimes[30] },
		"height 7 has the roots":            func(h *history) { h.Roots[6].RootPrefix++ },
		"a session's height decreased by 2": func(h *history) { h.HeightSteps[-2] = 1 },
		"differs in: profiles": func(h *history) {
			for index := range h.Writes {
				if h.Writes[index].Write.Kind == workload.UpdateProfile {
					h.Writes[index].Position += 1000
				}
			}
		},
	} {
		reports := simulateRun(t)
		corrupt(&reports[1].History)
		if err := mergeReports(t, reports, MergeOptions{}).Err(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestMergeReportsEachMissedTimeLimit(t *testing.T) {
	actual := mergeReports(t, simulateRun(t), MergeOptions{}).TimeLimits
	if expected := (TimeLimits{VisibilityMaxMilliseconds: new(int64(300)), CertificateGapMaxMilliseconds: new(int64(1300))}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("time limits are %+v, expected %+v", actual, expected)
	}
	for expected, corrupt := range map[string]func(*Report){
		"from a write to a read is 3300 ms": func(report *Report) {
			for index := range report.History.FirstSeenDelays {
				report.History.FirstSeenDelays[index] += min(int64(index)*500, 3000)
			}
		},
		"without a new height is 3700 ms": func(report *Report) { report.History.Roots = report.History.Roots[:27] },
		"oldest root is 5100 ms":          func(report *Report) { report.Measurement.Scheduled.RootAge.record(5_100_000) },
		"the SDK's check is 5001 ms":      func(report *Report) { report.Measurement.MaxCheckedRootAge = 5001 * time.Millisecond },
		"6 of 3006 calls failed":          func(report *Report) { report.Measurement.Scheduled.Reads = outcomeCounts{succeeded: 1000, refused: 2} },
	} {
		reports := simulateRun(t)
		for _, report := range reports {
			corrupt(report)
		}
		if s := mergeReports(t, reports, MergeOptions{}); s.Err() != nil || len(s.MissedLimits) != 1 || !strings.Contains(s.MissedLimits[0], expected) {
			t.Errorf("error is %v and missed limits are %q, expected no error and only %q", s.Err(), s.MissedLimits, expected)
		}
	}
}

func TestIsolatedGeneratorMayFailButGetsNoReceipt(t *testing.T) {
	reports := simulateRun(t)
	options := MergeOptions{Isolation: Isolation{FirstGenerator: 1, EndGenerator: 2, StartSecond: 5, EndSecond: 10, MarginSeconds: 1}}
	addWrite := func(generator, second int, result outcome) {
		reports[generator].Measurement.Scheduled.Writes[result]++
		reports[generator].Measurement.Seconds[second].Writes[result]++
	}
	addWrite(1, 5, succeeded)
	addWrite(1, 7, timedOut)
	addWrite(1, 20, timedOut)
	addWrite(2, 7, succeeded)
	if s := mergeReports(t, reports, options); s.Err() != nil || s.MissedLimits != nil || s.MinorityWrites != 1 || s.CoveredCalls != 1 {
		t.Errorf("summary has %+v and %+v, expected no violation, 1 minority write and 1 covered call", s.Checks, s.TimeLimits)
	}
	addWrite(1, 8, succeeded)
	addWrite(1, 21, timedOut)
	if s := mergeReports(t, reports, options); s.Err() == nil || !strings.Contains(s.Err().Error(), "without a quorum") || s.CoveredFailures != 1 {
		t.Errorf("summary has %+v and %+v, expected a receipt without a quorum and 1 covered failure", s.Checks, s.TimeLimits)
	}
	options.Isolation.EndSecond = 32
	if _, err := Merge(reports, options); err == nil || !strings.Contains(err.Error(), "to 32") {
		t.Errorf("error is %v, expected it to name second 32", err)
	}
}

func TestIsolatedGeneratorMayGetReceiptFromEarlierBlock(t *testing.T) {
	isolation := Isolation{EndGenerator: 1, StartSecond: 5, EndSecond: 20, MarginSeconds: 1}
	for _, test := range []struct {
		blockOffset                 time.Duration
		samplesAnswers, isViolation bool
	}{
		{5999 * time.Millisecond, true, false},
		{5999 * time.Millisecond, false, true},
		{6 * time.Second, true, true},
		{8999 * time.Millisecond, true, true},
		{20 * time.Second, true, false},
	} {
		report := newTestReport(0, 1, 30*time.Second)
		report.Run.SamplesAnswers = test.samplesAnswers
		report.History.BlockTimes = map[uint64]int64{1: report.Run.StartMicroseconds + test.blockOffset.Microseconds()}
		report.Measurement.Seconds[8].Writes[succeeded]++
		var checks Checks
		if checks.checkIsolation([]*Report{report}, isolation); (checks.Err() != nil) != test.isViolation {
			t.Errorf("a receipt in second 8 with %+v gives the error %v", test, checks.Err())
		}
	}
}

func TestUnknownWritesMakeAnswersInconclusive(t *testing.T) {
	reports := simulateRun(t)
	for index := 0; index < len(reports[0].History.Writes); index += 50 {
		reports[0].History.Writes[index].Unknown = true
	}
	checks := mergeReports(t, reports, MergeOptions{}).Checks
	if checks.Err() != nil || checks.AnswersInconclusive == 0 || checks.AnswersCompared+checks.AnswersInconclusive != 60 {
		t.Errorf("checks are %+v, expected no violation and some of 60 answers inconclusive", checks)
	}
}

func TestMergeUsesWritesOfEarlierRun(t *testing.T) {
	earlier, later := simulateRun(t), simulateRun(t)
	for _, report := range later {
		report.Run.StartMicroseconds++
		report.History.Writes = nil
		report.DocumentsBefore = map[string]int64{"posts": 10_900}
	}
	if s := mergeReports(t, later, MergeOptions{}); !strings.Contains(s.ComparisonSkipped, "10900 posts, expected 10000") || s.AnswersCompared != 0 {
		t.Errorf("checks without the earlier run are %+v, expected a skipped comparison", s.Checks)
	}
	if s := mergeReports(t, later, MergeOptions{Earlier: earlier}); s.Err() != nil || s.AnswersCompared != 60 {
		t.Errorf("checks with the earlier run are %+v, expected 60 correct answers", s.Checks)
	}
}

func TestMergeRejectsInconsistentReports(t *testing.T) {
	first, second, other := newTestReport(0, 2, time.Second), newTestReport(1, 2, time.Second), newTestReport(1, 2, time.Second)
	other.Run.WriteRate = 5
	for expected, reports := range map[string][]*Report{
		"no report":                     nil,
		"missing one is of generator 0": {second},
		"generator 0 has two reports":   {first, first},
		"they differ in WriteRate":      {first, other},
	} {
		if _, err := Merge(reports, MergeOptions{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if s := mergeReports(t, []*Report{second}, MergeOptions{AllowMissing: true}); s.ComparisonSkipped == "" {
		t.Error("answers were compared although a process's writes are missing")
	}
}

// One of 1,000 processes that send 150,000 feeds/s and 2,000 writes/s for two minutes.
func TestReportOfLargeRunIsCompact(t *testing.T) {
	const duration = 2 * time.Minute
	dataset, err := workload.NewDataset(workload.Default(), 1)
	if err != nil {
		t.Fatal(err)
	}
	process, random := workload.Process{Index: 5, Count: 1000}, rand.New(rand.NewPCG(5, 6))
	reads, writes := dataset.NewReads(process), dataset.NewWrites(process, 2000)
	window, recorder := newWindow(testStart, duration), newRecorder(minSamplesPerProcess)
	for index := range 150 * 120 {
		elapsed := time.Duration(index) * time.Second / 150
		height := uint64(1 + elapsed/(250*time.Millisecond))
		window.recordRead(drawCall(random, duration))
		info := &proofjoin.Info{Height: height, RootTime: testStart.Add(time.Duration(height) * 250_013 * time.Microsecond), StateRoot: sha256.Sum256(fmt.Append(nil, height))}
		recorder.recordAnswer(reads.DrawSession(elapsed), info, time.Duration(random.Int64N(2e9)), height-1, func() (digest reference.Digest) {
			for part := range digest {
				digest[part] = random.Uint64()
			}
			return digest
		})
		if index%75 == 0 {
			window.recordWrite(drawCall(random, duration).timedCall)
			record := writeRecord{Write: writes.DrawWrite(testStart, elapsed), Height: height, Position: random.Uint32N(500), AuditHeight: 481, AuditDigest: reference.DocumentDigest(random.Uint32())}
			recorder.recordWrite(record, testStart.Add(elapsed).UnixMicro())
		}
	}
	report := newTestReport(process.Index, process.Count, duration)
	recorder.collectWrites()
	report.Measurement, report.History = window.measurement, recorder.history
	size := len(encodeReport(t, report))
	t.Logf("the report has %d bytes", size)
	if size > 64_000 {
		t.Errorf("the report has %d bytes, expected at most 64000", size)
	}
}

func TestDecodeReportRejectsDamage(t *testing.T) {
	encoded := encodeReport(t, newTestReport(0, 1, time.Second))
	for length := range encoded {
		if _, err := decodeReport(bytes.NewReader(encoded[:length])); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
	encoded[len(reportHeader)-2]++
	if _, err := decodeReport(bytes.NewReader(encoded)); err == nil || !strings.Contains(err.Error(), "report 3") {
		t.Errorf("error is %v, expected it to name version 3", err)
	}
}

func FuzzHistogram(f *testing.F) {
	seed := newHistogram(coarseFigures)
	seed.record(12_345)
	data, _ := seed.MarshalBinary()
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) {
		var decoded histogram
		if decoded.UnmarshalBinary(data) == nil {
			total := newHistogram(fineFigures)
			total.merge(decoded)
			total.percentile(99)
		}
	})
}

func TestSampleOfPlannedAnswersIsCompleteEvenAndCheap(t *testing.T) {
	const sampleLimit, answerCount = 1000, 50_000
	recorder, digestCount := newRecorder(sampleLimit), 0
	for index := range answerCount {
		if index%100 == 0 {
			recorder.planAnswers(int(plannedAnswerRatio * float64(answerCount-index-100)))
		}
		recorder.recordAnswer(workload.Request{}, &proofjoin.Info{Height: uint64(index)}, 0, 0, func() reference.Digest {
			digestCount++
			return reference.Digest{}
		})
	}
	var quarterCounts [4]int
	for _, sample := range recorder.history.Samples {
		quarterCounts[sample.Height*4/answerCount]++
	}
	if len(recorder.history.Samples) != sampleLimit || digestCount > 1.2*sampleLimit || slices.Min(quarterCounts[:]) < sampleLimit/10 {
		t.Errorf("%d digests gave %v samples in the quarters of the run, expected %d in all and some in each", digestCount, quarterCounts, sampleLimit)
	}
}

func TestUnmeasuredDelayHasNoFigure(t *testing.T) {
	for expected, removeInput := range map[string]func(*Report){
		`"visibility_max_ms":null,"certificate_gap_max_ms":1300`: func(report *Report) {
			report.Run.SamplesAnswers, report.History.Writes, report.History.BlockTimes = false, nil, nil
		},
		`"visibility_max_ms":null,"certificate_gap_max_ms":null`: func(report *Report) { report.Run.ReadRate = 0 },
	} {
		reports := simulateRun(t)
		for _, report := range reports {
			removeInput(report)
		}
		summary := mergeReports(t, reports, MergeOptions{})
		if actual, err := json.Marshal(summary.TimeLimits); err != nil || !strings.Contains(string(actual), expected) {
			t.Errorf("time limits are %s with error %v, expected %s", actual, err, expected)
		}
		var text strings.Builder
		if err := summary.WriteText(&text); err != nil || !strings.Contains(text.String(), "not measured from a write to a read") {
			t.Errorf("text is %q with error %v, expected no figure from a write to a read", text.String(), err)
		}
	}
}
