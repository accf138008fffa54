package witness_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/tool/witness"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const restoreHeight = 1_800_000_000_000

// history is a chain of headers whose timestamp is their index, so that only hashes tell two histories apart.
type history struct {
	t *testing.T
	// voters is indexed by epoch.
	voters      []*certificatetest.Voters
	transitions [][]byte
	headers     []certificate.Header
	next        certificate.Header
}

func newHistory(t *testing.T, blockCount int) *history {
	voters := certificatetest.NewVoters(t, 0, 1)
	h := &history{t: t, voters: []*certificatetest.Voters{voters}, next: certificate.Header{Height: 1, NextSignerSetHash: voters.Set.Hash()}}
	return h.addBlocks(blockCount)
}

func (h *history) addBlocks(count int) *history {
	for range count {
		h.headers = append(h.headers, h.next)
		h.next.PreviousHash = h.next.Hash()
		h.next.Height++
		h.next.Timestamp++
	}
	return h
}

func (h *history) changeVoters(voterCount int) *history {
	voters := certificatetest.NewVoters(h.t, h.next.Epoch+1, voterCount)
	h.next.NextSignerSetHash = voters.Set.Hash()
	h.transitions = append(h.transitions, certificate.NewTransition(h.certify(h.next), voters.Set).Append(nil))
	h.addBlocks(1)
	h.voters = append(h.voters, voters)
	h.next.Epoch++
	return h
}

// restore resumes above height with the time set back.
func (h *history) restore(height uint64) *history {
	h.next.Height, h.next.PreviousHash, h.next.Timestamp = height+1, certificate.Hash{}, 0
	return h
}

func (h *history) fork() *history {
	other := &history{h.t, slices.Clone(h.voters), slices.Clone(h.transitions), slices.Clone(h.headers), h.next}
	other.next.StateRoot[0]++
	return other
}

func (h *history) certify(header certificate.Header) *certificate.Certificate {
	return h.voters[header.Epoch].Certify(header)
}

// mockReplica serves a history without its last lag headers and its first forgottenCount.
type mockReplica struct {
	*history
	lag, forgottenCount int
	// alter, unless nil, changes each response.
	alter func(path string, response []byte) []byte
}

func (r *mockReplica) serve(path string, body []byte) ([]byte, error) {
	headers := r.headers[:max(len(r.headers)-r.lag, 1)]
	switch path {
	case api.ResultsPath:
		return (&api.ProofResponse{Certificate: r.certify(headers[len(headers)-1]).Append(nil)}).Append(nil), nil
	case api.EpochsPath:
		var request api.EpochsRequest
		requireSuccess(r.t, request.Decode(body))
		return (&api.EpochsResponse{Transitions: r.transitions[min(int(request.Epoch), len(r.transitions)):]}).Append(nil), nil
	}
	var request api.HeadersRequest
	requireSuccess(r.t, request.Decode(body))
	end := 1 + slices.IndexFunc(headers, func(header certificate.Header) bool { return header.Height == request.Height })
	if end-request.Count < r.forgottenCount {
		return nil, errors.New("not retained")
	}
	response := api.HeadersResponse{Headers: slices.Clone(headers[end-request.Count : end])}
	slices.Reverse(response.Headers)
	return response.Append(nil), nil
}

func newWitness(attemptCount int, replicas ...*mockReplica) *witness.Witness {
	var endpoints []string
	for index := range replicas {
		endpoints = append(endpoints, fmt.Sprint("http://r", index))
	}
	post := func(_ context.Context, endpoint, path string, body []byte, decode func([]byte) error) error {
		replica := replicas[slices.Index(endpoints, endpoint)]
		response, err := replica.serve(path, body)
		if err != nil {
			return err
		}
		if replica.alter != nil {
			response = replica.alter(path, response)
		}
		return decode(response)
	}
	return witness.New(post, endpoints, trust.NewEpochChain(certificate.ClusterID{}, replicas[0].voters[0].Set), attemptCount)
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireGapCount(t *testing.T, follower *witness.Witness, expected int) *witness.Report {
	t.Helper()
	report, err := follower.Poll(t.Context())
	if err != nil || len(report.Gaps) != expected {
		t.Fatalf("the report is %v and the error %v, expected %d gaps", report, err, expected)
	}
	return report
}

// requireFork checks the evidence with the first voters alone.
func requireFork(t *testing.T, follower *witness.Witness, h *history, expectedReason string) {
	t.Helper()
	report, err := follower.Poll(t.Context())
	fork, isFork := errors.AsType[*witness.ForkError](err)
	if !isFork {
		t.Fatalf("the report is %v and the error %v, expected a fork", report, err)
	}
	if reason, err := fork.Evidence.Verify(certificate.ClusterID{}, h.voters[0].Set); err != nil || reason != fork.Reason || !strings.Contains(reason, expectedReason) {
		t.Fatalf("the evidence has the reason %q and the error %v, expected %q, which contains %q", reason, err, fork.Reason, expectedReason)
	}
}

func TestOneHistoryHasNoForkAndGapsOnlyAtRestores(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHistory(t, 5)
		liar := &mockReplica{history: h}
		liar.alter = func(_ string, response []byte) []byte {
			switch index := random.IntN(len(response)); random.IntN(4) {
			case 0:
				response[index] ^= 1 << random.IntN(8)
			case 1:
				return response[:index]
			}
			return response
		}
		replicas := []*mockReplica{liar, {history: h}, {history: h}, {history: h}}
		follower := newWitness(1, replicas...)
		restores := []uint64{}
		for range 15 {
			switch random.IntN(8) {
			case 0:
				h.changeVoters(1 + random.IntN(3))
			case 1:
				restores = append(restores, max(restoreHeight, h.next.Height-1+uint64(random.IntN(3))))
				h.restore(restores[len(restores)-1])
			case 2:
				if state := follower.SaveState(); state != nil {
					follower = newWitness(1, replicas...)
					requireSuccess(t, follower.LoadState(state))
				}
			}
			h.addBlocks(1 + random.IntN(1<<random.IntN(12)))
			liar.lag, replicas[1].lag, replicas[2].forgottenCount = random.IntN(len(h.headers)), random.IntN(50), random.IntN(len(h.headers))
			report, err := follower.Poll(t.Context())
			if delete(report.Failures, "http://r0"); err != nil || len(report.Failures) > 0 {
				t.Fatalf("seed %d: the report is %v and the error %v, expected no failure of an honest replica", seed, report, err)
			}
			for _, gap := range report.Gaps {
				if !slices.ContainsFunc(restores, func(height uint64) bool { return gap.LowerHeight <= height && height < gap.HigherHeight }) {
					t.Fatalf("seed %d: %v is a gap, expected one only across the restores %v", seed, gap, restores)
				}
			}
		}
	}
}

func TestForkIsFoundAtAnyDistance(t *testing.T) {
	t.Parallel()
	for _, distance := range []int{0, 1, 2, api.MaxHeaderCount + 1, api.MaxHeaderCount + 2, api.RetainedHeaderCount} {
		h := newHistory(t, 10).changeVoters(2)
		lower, higher := &mockReplica{history: h.fork().addBlocks(5)}, &mockReplica{history: h.addBlocks(5 + distance)}
		requireFork(t, newWitness(1, lower, higher), h, "height 16")
		requireFork(t, newWitness(1, higher, lower), h, "height 16")
	}
}

func TestForkIsFoundAcrossEpochs(t *testing.T) {
	t.Parallel()
	for name, diverge := range map[string]func(first, second *history){
		"one side changes its voters": func(first, second *history) { first.changeVoters(2).addBlocks(20); second.addBlocks(10) },
		"the lower side changes them": func(first, second *history) { first.changeVoters(2).addBlocks(5); second.addBlocks(20) },
		"each side chooses other voters": func(first, second *history) {
			first.changeVoters(2).addBlocks(30)
			second.addBlocks(9).changeVoters(3).addBlocks(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			first := newHistory(t, 10)
			second := first.fork()
			diverge(first, second)
			requireFork(t, newWitness(1, &mockReplica{history: first}, &mockReplica{history: second}), first, "follows another header")
			requireFork(t, newWitness(1, &mockReplica{history: second}, &mockReplica{history: first}), first, "follows another header")
		})
	}
}

func TestEvidenceIsValidWithTheVotersOfALaterEpoch(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 10).changeVoters(2).changeVoters(3)
	other := h.fork().addBlocks(5)
	_, err := newWitness(1, &mockReplica{history: h.addBlocks(9)}, &mockReplica{history: other}).Poll(t.Context())
	fork, isFork := errors.AsType[*witness.ForkError](err)
	if !isFork {
		t.Fatalf("the error is %v, expected a fork", err)
	}
	for _, voters := range h.voters {
		_, err := fork.Evidence.Verify(certificate.ClusterID{}, voters.Set)
		requireSuccess(t, err)
	}
}

func TestWithheldHeadersAreAGapUntilTheOtherSidePasses(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 10)
	other := h.fork().addBlocks(100)
	h.addBlocks(5)
	follower := newWitness(2, &mockReplica{history: h}, &mockReplica{history: other, forgottenCount: 110})
	for _, expected := range []int{0, 1, 0} {
		requireGapCount(t, follower, expected)
	}
	h.addBlocks(200)
	requireFork(t, follower, h, "than that of height 110")
}

func TestSecondAttemptFindsAForkBetweenStalledReplicas(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 10)
	higher := &mockReplica{history: h.fork().addBlocks(100), forgottenCount: 110}
	follower := newWitness(2, &mockReplica{history: h.addBlocks(5)}, higher)
	requireGapCount(t, follower, 0)
	higher.forgottenCount = 0
	requireFork(t, follower, h, "than that of height 15")
}

func TestHeadersOfAnotherHistoryAreNoEvidenceWithoutACertificate(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 10)
	other := &mockReplica{history: h.fork().addBlocks(20)}
	replica := &mockReplica{history: h.addBlocks(5)}
	follower := newWitness(1, replica)
	requireGapCount(t, follower, 0)
	h.addBlocks(15)
	replica.alter = func(path string, response []byte) []byte {
		if path == api.HeadersPath {
			response, _ = other.serve(path, (&api.HeadersRequest{Height: 29, Count: 14}).Append(nil))
		}
		return response
	}
	if gap := requireGapCount(t, follower, 1).Gaps[0]; !strings.Contains(gap.Cause.Error(), "a header of height 29 is not the one") {
		t.Errorf("the gap is %v, expected the wrong header as its cause", gap)
	}
}

func TestSavedStateAndGivenCertificateAreCompared(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 10).changeVoters(2)
	other := h.fork().addBlocks(5)
	h.addBlocks(50)
	earlier := newWitness(1, &mockReplica{history: other})
	requireGapCount(t, earlier, 0)
	restarted, given := newWitness(1, &mockReplica{history: h}), newWitness(1, &mockReplica{history: h})
	requireSuccess(t, restarted.LoadState(earlier.SaveState()))
	requireFork(t, restarted, h, "than that of height 16")

	valid := other.certify(other.headers[13])
	forged := *valid
	forged.Header.Timestamp++
	if err := given.AddCertificate(t.Context(), &forged); !errors.Is(err, certificate.ErrInvalid) {
		t.Fatalf("the error is %v, expected %v", err, certificate.ErrInvalid)
	}
	requireSuccess(t, given.AddCertificate(t.Context(), valid))
	requireFork(t, given, h, "than that of height 14")
}

// restartWitness returns a witness of replica with the saved state of earlier.
func restartWitness(t *testing.T, earlier *witness.Witness, attemptCount int, replica *mockReplica) *witness.Witness {
	t.Helper()
	restarted := newWitness(attemptCount, replica)
	requireSuccess(t, restarted.LoadState(earlier.SaveState()))
	return restarted
}

func TestSavedStateKeepsACertificateUntilItIsLinked(t *testing.T) {
	t.Parallel()
	// With 3 attempts, each run ends before it has reported the gap.
	for attemptCount, expectedGapCount := range map[int]int{1: 1, 3: 0} {
		h := newHistory(t, 10)
		follower := newWitness(1, &mockReplica{history: h.fork().addBlocks(5)})
		requireGapCount(t, follower, 0)
		for range 3 {
			follower = restartWitness(t, follower, attemptCount, &mockReplica{history: h.addBlocks(20), forgottenCount: 20})
			requireGapCount(t, follower, expectedGapCount)
		}
		requireFork(t, restartWitness(t, follower, 1, &mockReplica{history: h}), h, "than that of height 15")
	}
}

func TestSavedStateDropsACertificateOnceItIsLinkedOrItsPermanentGapIsReported(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		advance          func(replica *mockReplica)
		expectedGapCount int
	}{
		"the headers return": {func(replica *mockReplica) { replica.forgottenCount = 0 }, 0},
		"the retention ends": {func(replica *mockReplica) { replica.addBlocks(api.RetainedHeaderCount) }, 1},
		"a restore":          {func(replica *mockReplica) { replica.restore(restoreHeight).addBlocks(1) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			replica := &mockReplica{history: newHistory(t, 10), forgottenCount: 20}
			follower := newWitness(1, replica)
			requireGapCount(t, follower, 0)
			replica.addBlocks(20)
			requireGapCount(t, follower, 1)
			testCase.advance(replica)
			follower = restartWitness(t, follower, 1, replica)
			requireGapCount(t, follower, testCase.expectedGapCount)
			if count := len(follower.SaveState().Certificates); count != 1 {
				t.Errorf("the state has %d certificates, expected 1", count)
			}
		})
	}
}

// An honest restore has the same certificates and headers. See journal/unfixable-limits.md.
func TestKnownIssueForkThatPosesAsARestoreIsOnlyAGap(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 10)
	other := h.fork().restore(restoreHeight).addBlocks(5)
	requireGapCount(t, newWitness(1, &mockReplica{history: h.addBlocks(5)}, &mockReplica{history: other}), 1)
}

func TestStateFileOfRelease39b53940IsLoaded(t *testing.T) {
	t.Parallel()
	cluster, err := manifest.Load("testdata/39b53940/cluster.json")
	requireSuccess(t, err)
	signers, err := cluster.NewSignerSet()
	requireSuccess(t, err)
	state, err := witness.ReadFile("testdata/39b53940/witness.json")
	requireSuccess(t, err)
	follower := witness.New(nil, nil, trust.NewEpochChain(cluster.ClusterID, signers), 1)
	requireSuccess(t, follower.LoadState(state))
	if saved := follower.SaveState().Certificates; len(saved) != 1 || saved[0] != state.Certificates[0] {
		t.Errorf("the saved certificates are %v, expected %v", saved, state.Certificates)
	}
}
