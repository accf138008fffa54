package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// runSurvey returns the result for a state at height 10. A voter without an element in heights does not answer.
func runSurvey(t *testing.T, signers *certificate.SignerSet, heights map[uint32]uint64, restartedVoters ...uint32) (result surveyResult) {
	synctest.Test(t, func(t *testing.T) {
		survey := &writeSurvey{reports: map[uint32]writeReport{}, ask: func(_ context.Context, voter uint32) writeReport {
			if height, isReachable := heights[voter]; isReachable {
				return writeReport{height: height, isUnconfirmed: slices.Contains(restartedVoters, voter)}
			}
			return writeReport{err: errors.New("connection refused")}
		}}
		defer survey.requests.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if first := survey.check(ctx, signers, 10); first.err == nil || first.isFinal {
			t.Errorf("before any answer, the result is %+v, expected an error", first)
		}
		synctest.Wait()
		result = survey.check(ctx, signers, 10)
	})
	return result
}

func TestSurveyEstablishesOnlyAStateWithEveryAcknowledgedWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for voterCount := 1; voterCount <= 9; voterCount++ {
		signers := certificatetest.NewVoters(t, 0, voterCount).Set
		for range 50 {
			// A bare majority has a write at height 11, and any voters are unreachable.
			heights := map[uint32]uint64{}
			for rank, position := range random.Perm(voterCount) {
				if voter := signers.Signers()[position].Replica; random.IntN(3) > 0 {
					if heights[voter] = uint64(random.IntN(11)); rank <= voterCount/2 {
						heights[voter] = 11
					}
				}
			}
			// One voter may restart from an old disk, unless it is the only one.
			var restartedVoters []uint32
			if voter := uint32(random.IntN(2 * voterCount)); heights[voter] > 0 && voterCount > 1 {
				heights[voter], restartedVoters = 5, []uint32{voter}
			}
			if result := runSurvey(t, signers, heights, restartedVoters...); !errors.Is(result.err, ErrIncompleteBackup) {
				t.Fatalf("of %d voters, the reports %v give the error %v, expected ErrIncompleteBackup", voterCount, heights, result.err)
			}
		}
	}
}

func TestSurveyToleratesOneFalseReportAndHalfOfTheVotersDown(t *testing.T) {
	signers := certificatetest.NewVoters(t, 0, 4).Set
	for name, test := range map[string]struct {
		heights                []uint64
		isEstablished, isFinal bool
		requiredHeight         uint64
	}{
		"one survivor":         {[]uint64{10}, false, true, 0},
		"two survivors":        {[]uint64{10, 7}, true, true, 10},
		"a later survivor":     {[]uint64{10, 11}, false, false, 11},
		"a false report":       {[]uint64{10, 1 << 60, 9}, true, false, 10},
		"beside two old disks": {[]uint64{10, 10, 11, 11}, false, false, 10},
	} {
		heights := map[uint32]uint64{}
		for position, height := range test.heights {
			heights[signers.Signers()[position].Replica] = height
		}
		if result := runSurvey(t, signers, heights); (result.err == nil) != test.isEstablished || result.isFinal != test.isFinal || result.requiredHeight != test.requiredHeight {
			t.Errorf("%s: the result is %+v, expected %+v", name, result, test)
		}
	}
}

func TestSurveyHeedsOneLaterReportBesideRestartedVoters(t *testing.T) {
	heights := map[uint32]uint64{0: 5, 1: 5, 2: 11, 4: 10, 5: 10}
	if result := runSurvey(t, certificatetest.NewVoters(t, 0, 6).Set, heights, 0, 1); !errors.Is(result.err, ErrIncompleteBackup) {
		t.Errorf("with two old disks of six, the error is %v, expected ErrIncompleteBackup", result.err)
	}
}

// Two voters return while the backup's checkpoint is written, and report the writes of that time.
func TestFinishedSurveyIgnoresLaterAnswers(t *testing.T) {
	signers := certificatetest.NewVoters(t, 0, 6).Set
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		survey := &writeSurvey{reports: map[uint32]writeReport{}, ask: func(_ context.Context, voter uint32) writeReport {
			if position, _ := signers.FindPosition(voter); position >= 2 {
				return writeReport{height: 10}
			} else if time.Since(start) < time.Second {
				return writeReport{err: errors.New("connection refused")}
			}
			return writeReport{height: 20}
		}}
		survey.check(t.Context(), signers, 10)
		synctest.Wait()
		if result := survey.check(t.Context(), signers, 10); result.err != nil || !result.isFinal {
			t.Fatalf("the result is %+v, expected a final one without an error", result)
		}
		survey.finish(10)
		survey.requests.Wait()
		for height, expected := range map[uint64]error{9: ErrIncompleteBackup, 10: nil, 11: nil} {
			if err := survey.check(t.Context(), signers, height).err; !errors.Is(err, expected) {
				t.Errorf("height %d has the error %v, expected %v", height, err, expected)
			}
		}
	})
}
