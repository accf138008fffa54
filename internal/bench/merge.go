package bench

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// MergeOptions configures [Merge].
type MergeOptions struct {
	// Earlier holds the reports of every earlier run on the same cluster. The model needs their writes.
	Earlier []*Report
	// AllowMissing merges a run of which some reports are lost. Its answers are then not compared with the model.
	AllowMissing bool
	// Isolation describes a partition during the run. Its zero value isolates no generator.
	Isolation Isolation
}

// Merge combines the reports of all processes of one run, and checks their histories. Counts and histograms are
// added, so the figures equal those of one process that had made every call. A broken promise is not an error of
// Merge; see [Checks.Err].
func Merge(reports []*Report, options MergeOptions) (*Summary, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	reports = slices.SortedFunc(slices.Values(reports), func(a, b *Report) int { return cmp.Compare(a.ProcessIndex, b.ProcessIndex) })
	if err := checkSameRun(reports); err != nil {
		return nil, err
	}
	run := reports[0].Run
	if err := options.Isolation.validate(run); err != nil {
		return nil, err
	}
	missingErr := checkComplete(reports)
	if missingErr != nil && !options.AllowMissing {
		return nil, missingErr
	}
	if err := checkEarlierRuns(run, options.Earlier); err != nil {
		return nil, err
	}
	dataset, err := workload.NewDataset(&run.Workload, run.Scale)
	if err != nil {
		return nil, err
	}

	summary := summarize(reports)
	allReports := slices.Concat(options.Earlier, reports)
	summary.checkRoots(allReports)
	summary.checkTimestamps(allReports)
	summary.checkSessions(reports)
	summary.checkIsolation(reports, options.Isolation)
	summary.checkTimeLimits(reports, options.Isolation)
	switch {
	case !run.SamplesAnswers:
		summary.ComparisonSkipped = "no answers were sampled"
	case missingErr != nil:
		summary.ComparisonSkipped = missingErr.Error()
	default:
		summary.compareWithModel(dataset, reports, allReports)
	}
	return summary, nil
}

// compareWithModel compares the samples of reports, unless the cluster had received writes that no report holds.
func (s *Summary) compareWithModel(dataset *workload.Dataset, reports, allReports []*Report) {
	index := dataset.NewIndex()
	first := slices.MinFunc(allReports, func(a, b *Report) int {
		return cmp.Or(cmp.Compare(a.Run.StartMicroseconds, b.Run.StartMicroseconds), cmp.Compare(a.ProcessIndex, b.ProcessIndex))
	})
	for collection, expected := range map[string]int{"posts": dataset.PostCount, "likes": index.CountAllLikes()} {
		if actual, found := first.DocumentsBefore[collection]; found && actual != int64(expected) && !first.Run.IsOwnCluster {
			s.ComparisonSkipped = fmt.Sprintf("the cluster was not freshly loaded: it had %d %s, expected %d", actual, collection, expected)
			return
		}
	}
	model := s.buildModel(dataset, index, allReports)
	s.compareAnswers(model, reports)
	s.compareAudits(model, reports)
}

// checkSameRun requires reports to be sorted by process index.
func checkSameRun(reports []*Report) error {
	first := reports[0]
	for index, report := range reports {
		if differences := listDifferentFields(first.Run, report.Run); differences != nil {
			return fmt.Errorf("generators %d and %d are of different runs: they differ in %s",
				first.ProcessIndex, report.ProcessIndex, strings.Join(differences, ", "))
		}
		if index > 0 && reports[index-1].ProcessIndex == report.ProcessIndex {
			return fmt.Errorf("generator %d has two reports", report.ProcessIndex)
		}
	}
	return nil
}

func listDifferentFields(a, b Run) (names []string) {
	for field, value := range reflect.ValueOf(a).Fields() {
		if !reflect.DeepEqual(value.Interface(), reflect.ValueOf(b).FieldByIndex(field.Index).Interface()) {
			names = append(names, field.Name)
		}
	}
	return names
}

// checkComplete requires reports to be of one run, sorted by process index and distinct.
func checkComplete(reports []*Report) error {
	expected := reports[0].Run.ProcessCount
	if len(reports) == expected {
		return nil
	}
	missing := 0
	for missing < len(reports) && reports[missing].ProcessIndex == missing {
		missing++
	}
	return fmt.Errorf("found %d reports, expected %d: the first missing one is of generator %d", len(reports), expected, missing)
}

func checkEarlierRuns(run Run, earlier []*Report) error {
	reportsByStart := map[int64][]*Report{}
	for _, report := range earlier {
		other := report.Run
		if other.ClusterID != run.ClusterID || other.StartMicroseconds == run.StartMicroseconds || !other.SamplesAnswers ||
			other.Scale != run.Scale || other.Workload.Seed != run.Workload.Seed || other.Workload.Dataset != run.Workload.Dataset {
			return fmt.Errorf("run %d is not another run with a write history on the same cluster and dataset", other.Number)
		}
		reportsByStart[other.StartMicroseconds] = append(reportsByStart[other.StartMicroseconds], report)
	}
	for _, reports := range reportsByStart {
		slices.SortFunc(reports, func(a, b *Report) int { return cmp.Compare(a.ProcessIndex, b.ProcessIndex) })
		if err := cmp.Or(checkSameRun(reports), checkComplete(reports)); err != nil {
			return fmt.Errorf("earlier run %d: %w", reports[0].Run.Number, err)
		}
	}
	return nil
}
