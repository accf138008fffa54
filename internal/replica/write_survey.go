package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	// surveyInterval separates the requests to a voter that has not answered.
	surveyInterval = 250 * time.Millisecond
	// maxDescribedVoterCount bounds the voters that an error describes.
	maxDescribedVoterCount = 4
)

var errNoAnswer = errors.New("it has not answered")

// writeSurvey establishes that a certified state has every write that was acknowledged before the survey began. It needs no
// quorum, leader or clock. Each voter reports the last height at which its log has a write or a change of the voters.
//
// A majority of the voters that sign the blocks after the state has stored the first later write, or the change that ends
// their epoch. So if half of them report nothing above the state, no later write was acknowledged. That half may share only one voter
// with the majority. So if it includes a restarted voter, whose disk may be an old copy, it needs one more, as a commit does.
type writeSurvey struct {
	// ask returns the report of one voter.
	ask      func(ctx context.Context, voter uint32) writeReport
	requests sync.WaitGroup
	mutex    sync.Mutex
	// reports has each voter that has been asked. A height is final.
	reports map[uint32]writeReport
	// establishedHeight, unless nil, is that of a state for which the survey has ended successfully.
	establishedHeight *uint64
}

// writeReport has a height unless it has an error.
type writeReport struct {
	height uint64
	// isUnconfirmed means that the voter has stored no commit since its start.
	isUnconfirmed bool
	err           error
}

// surveyResult compares the reports with one state.
type surveyResult struct {
	// requiredHeight is the lowest that half of the voters confirm, or 0 if too few have answered.
	requiredHeight uint64
	// isFinal means that each voter has confirmed the state, or has failed to answer.
	isFinal bool
	// err is nil if the state is established.
	err error
}

// check asks each of signers that has not been asked, until ctx ends, and returns the result so far for a state at height.
// One voter with a later write does not prevent it if half of the voters confirm the state and have not restarted: that write was then
// never acknowledged, or the report is false. Otherwise it does, because several disks may be old.
func (s *writeSurvey) check(ctx context.Context, signers *certificate.SignerSet, height uint64) surveyResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.establishedHeight != nil && height >= *s.establishedHeight {
		return surveyResult{requiredHeight: *s.establishedHeight, isFinal: true}
	}
	var heights []uint64
	var unconfirmedCount int
	laterVoters, silentVoters, isFinal := map[uint32]string{}, map[uint32]string{}, true
	for _, signer := range signers.Signers() {
		report, isAsked := s.reports[signer.Replica]
		if !isAsked {
			report = writeReport{err: errNoAnswer}
			s.reports[signer.Replica] = report
			s.requests.Go(func() { s.askUntilAnswered(ctx, signer.Replica) })
		}
		if report.err != nil {
			silentVoters[signer.Replica], isFinal = fmt.Sprint("cannot tell: ", report.err), isFinal && !errors.Is(report.err, errNoAnswer)
		} else if heights = append(heights, report.height); report.height > height {
			laterVoters[signer.Replica], isFinal = fmt.Sprint("may have a write at height ", report.height), false
		} else if report.isUnconfirmed {
			unconfirmedCount++
		}
	}
	result, requiredCount := surveyResult{isFinal: isFinal}, (signers.Len()+1)/2
	if slices.Sort(heights); len(heights) >= requiredCount {
		result.requiredHeight = heights[requiredCount-1]
	}
	confirmedCount, maxLaterCount := len(heights)-len(laterVoters), 1
	if confirmedCount-unconfirmedCount < requiredCount && unconfirmedCount > 0 {
		requiredCount, maxLaterCount = min(requiredCount+1, signers.Len()), 0
	}
	if confirmedCount < requiredCount || len(laterVoters) > maxLaterCount {
		result.err = fmt.Errorf("%w: the replica can supply height %d, and %d of the %d voters confirm that they have no later write, expected at least %d, and at most %d that have; %s",
			ErrIncompleteBackup, height, confirmedCount, signers.Len(), requiredCount, maxLaterCount, describeVoters(laterVoters, silentVoters))
	}
	return result
}

// finish ends the survey for the states from height on, which check has established. A voter that answers later
// would report writes that began after the survey.
func (s *writeSurvey) finish(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.establishedHeight = &height
}

func describeVoters(groups ...map[uint32]string) string {
	var descriptions []string
	for _, group := range groups {
		for _, voter := range slices.Sorted(maps.Keys(group)) {
			descriptions = append(descriptions, fmt.Sprintf("replica %d %s", voter, group[voter]))
		}
	}
	return strings.Join(descriptions[:min(len(descriptions), maxDescribedVoterCount)], "; ")
}

func (s *writeSurvey) askUntilAnswered(ctx context.Context, voter uint32) {
	for {
		report := s.ask(ctx, voter)
		s.mutex.Lock()
		s.reports[voter] = report
		s.mutex.Unlock()
		if report.err == nil || !sleep(ctx, surveyInterval) {
			return
		}
	}
}

// fetchWriteReport is writeSurvey.ask.
func (r *Replica) fetchWriteReport(ctx context.Context, voter uint32) writeReport {
	if voter == r.config.Index {
		return r.buildWriteReport()
	}
	response, err := r.network.Call(ctx, voter, relay.ChannelSurvey, nil)
	reader := codec.NewReader(response)
	return writeReport{reader.ReadUvarint(), reader.ReadCount("unconfirmed flag", 1) == 1, cmp.Or(err, reader.Finish())}
}

func (r *Replica) serveWriteReport(context.Context, uint32, []byte) ([]byte, error) {
	report, unconfirmedFlag := r.buildWriteReport(), byte(0)
	if report.isUnconfirmed {
		unconfirmedFlag = 1
	}
	return append(binary.AppendUvarint(nil, report.height), unconfirmedFlag), report.err
}

// buildWriteReport returns at least the height of the last block, committed or not, with a write or a change of the members.
func (r *Replica) buildWriteReport() writeReport {
	p := r.pipeline.Load()
	if p == nil {
		return writeReport{err: fmt.Errorf("its state is %s", r.condition.Load().state)}
	}
	root, committed := cmp.Or(p.latest.Load(), p.checkpointer.getNewestCertified()), p.node.GetStatus()
	if committed.Phase == consensus.PhaseJoining {
		return writeReport{err: errors.New("it has lost its log")}
	}
	// The log after root is read whole.
	if root == nil || time.UnixMicro(committed.Timestamp).Sub(root.Header.Time()) > api.MaxReadyRootAge {
		return writeReport{err: fmt.Errorf("it has executed height %d of %d", p.getExecutedHeight(), committed.Height)}
	}
	report := writeReport{height: p.lastWriteHeight.Load(), isUnconfirmed: !committed.IsConfirmed}
	report.err = p.node.VisitLogTail(root.position, func(height uint64, payload []byte, hasChange bool) {
		if hasChange || countWrites(payload) > 0 {
			report.height = max(report.height, height)
		}
	})
	return report
}
