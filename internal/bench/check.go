package bench

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

const maxViolationDescriptions = 10

// Checks is the result of checking the histories of all processes of a run.
type Checks struct {
	AnswersCompared int `json:"answers_compared"`
	WrongAnswers    int `json:"wrong_answers"`
	// AnswersInconclusive counts sampled answers that differ from the model where a write with an unknown outcome may
	// be the cause. They are not part of AnswersCompared.
	AnswersInconclusive int `json:"answers_inconclusive"`
	UnknownWrites       int `json:"unknown_writes"`
	// WritesAudited counts the applied writes whose documents were read back at the end, and LostWrites those of them
	// that differed from the model.
	WritesAudited int `json:"writes_audited"`
	LostWrites    int `json:"lost_writes"`
	// ComparisonSkipped says why no answer was compared with the model.
	ComparisonSkipped string `json:"comparison_skipped,omitempty"`
	HeightsObserved   int    `json:"heights_observed"`
	ConflictingRoots  int    `json:"conflicting_roots"`
	SessionSteps      int64  `json:"session_steps"`
	HeightDecreases   int64  `json:"height_decreases"`
	// MinorityWrites counts the write calls that ended while their generators were isolated.
	MinorityWrites int64 `json:"minority_writes"`
	// Violations describes the first few violations.
	Violations []string `json:"violations,omitempty"`
}

// Err returns an error if the cluster broke a promise other than a time limit.
func (c *Checks) Err() error {
	if len(c.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("%d wrong answers, %d lost writes, %d conflicting roots and %d session height decreases:\n  %s",
		c.WrongAnswers, c.LostWrites, c.ConflictingRoots, c.HeightDecreases, strings.Join(c.Violations, "\n  "))
}

func (c *Checks) describeViolation(format string, arguments ...any) {
	if len(c.Violations) < maxViolationDescriptions {
		c.Violations = append(c.Violations, fmt.Sprintf(format, arguments...))
	}
}

// checkRoots checks that all reports saw one root at each height.
func (c *Checks) checkRoots(reports []*Report) {
	firstPrefixes, conflicts := map[uint64]uint64{}, map[uint64]bool{}
	for _, report := range reports {
		for _, root := range report.History.Roots {
			first, found := firstPrefixes[root.Height]
			if !found {
				firstPrefixes[root.Height] = root.RootPrefix
			} else if first != root.RootPrefix && !conflicts[root.Height] {
				conflicts[root.Height] = true
				c.describeViolation("height %d has the roots %016x and %016x", root.Height, first, root.RootPrefix)
			}
		}
	}
	c.HeightsObserved, c.ConflictingRoots = len(firstPrefixes), len(conflicts)
}

// checkTimestamps checks that answers and receipts agree on one timestamp at each height, and that timestamps
// increase with the height.
func (c *Checks) checkTimestamps(reports []*Report) {
	timestamps := map[uint64]int64{}
	addTimestamp := func(height uint64, timestamp int64) {
		if other, found := timestamps[height]; found && other != timestamp {
			c.describeViolation("height %d has the timestamps %d and %d", height, other, timestamp)
		}
		timestamps[height] = timestamp
	}
	for _, report := range reports {
		for _, root := range report.History.Roots {
			addTimestamp(root.Height, root.Timestamp)
		}
		for height, timestamp := range report.History.BlockTimes {
			addTimestamp(height, timestamp)
		}
	}
	heights := slices.Sorted(maps.Keys(timestamps))
	for index := 1; index < len(heights); index++ {
		if previous, next := heights[index-1], heights[index]; timestamps[next] <= timestamps[previous] {
			c.describeViolation("height %d has timestamp %d, expected more than %d of height %d", next, timestamps[next], timestamps[previous], previous)
		}
	}
}

// checkSessions checks that no session's height decreased.
func (c *Checks) checkSessions(reports []*Report) {
	for _, report := range reports {
		for step, count := range report.History.HeightSteps {
			c.SessionSteps += count
			if step < 0 {
				c.HeightDecreases += count
				c.describeViolation("generator %d: a session's height decreased by %d, %d times", report.ProcessIndex, -step, count)
			}
		}
	}
}

// compareAnswers compares the sampled answers of reports with the model at their heights.
func (c *Checks) compareAnswers(model *reference.Model, reports []*Report) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, report := range reports {
		for _, sample := range report.History.Samples {
			group.Go(func() error {
				query := sample.Request.Query()
				expected := model.ReadFeed(sample.Height, query)
				differences := sample.Digest.ListDifferences(reference.ComputeDigest(expected.Entries))
				mutex.Lock()
				defer mutex.Unlock()
				if len(differences) > 0 && expected.Uncertain {
					c.AnswersInconclusive++
					return nil
				}
				c.AnswersCompared++
				if len(differences) > 0 {
					c.WrongAnswers++
					c.describeViolation("generator %d: %s of %s for viewer %s (limit %d, before %v) at height %d differs in: %s",
						report.ProcessIndex, query.Kind, query.Subject, query.Viewer, query.Limit, query.Before, sample.Height,
						strings.Join(differences, ", "))
				}
				return nil
			})
		}
	}
	_ = group.Wait() // no function returns an error
}

// buildModel applies the writes of all reports to the dataset, in the order in which the cluster executed them.
// Every receipt proves its write's height and position, so the order is exact even within a block.
func (c *Checks) buildModel(dataset *workload.Dataset, index *workload.Index, reports []*Report) *reference.Model {
	model := reference.NewModel(index)
	var applied []*writeRecord
	blockTimes := map[uint64]int64{}
	for _, report := range reports {
		for position := range report.History.Writes {
			record := &report.History.Writes[position]
			if record.Unknown {
				record.Write.MarkUncertain(model, record.Height)
				continue
			}
			applied = append(applied, record)
			blockTimes[record.Height] = report.History.BlockTimes[record.Height]
		}
	}
	slices.SortFunc(applied, func(a, b *writeRecord) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Position, b.Position))
	})
	for index, record := range applied {
		if index > 0 && record.Height == applied[index-1].Height && record.Position == applied[index-1].Position {
			c.describeViolation("two writes have position %d at height %d", record.Position, record.Height)
		}
		dataset.ApplyWrite(model, record.Height, blockTimes[record.Height], record.Write)
	}
	return model
}
