package conformance_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

const (
	vectorRunnerPath   = "../../sdk/typescript/build/test/vectors.test.js"
	sequencesPerSeed   = 24
	maxSequenceEpoch   = 3
	callsPerSequence   = 14
	clockSkew          = "clock_skew"
	conflict           = "conflict"
	sequenceQueryInput = `{"collection":"profiles","where":[{"field":"owner","value":"bob"}]}`
)

// epochChain signs one state in several epochs.
type epochChain struct {
	*certifiedState
	proof []byte
	// voters and transitions are indexed by epoch. transitions[e] leads to epoch e.
	voters      [maxSequenceEpoch + 1]*certificatetest.Voters
	transitions [maxSequenceEpoch + 1][]byte
}

func newEpochChain(t *testing.T) *epochChain {
	s := newSocialState(t)
	c := &epochChain{certifiedState: s, proof: must(s.prove(call{Template: sequenceQueryInput}, 0))}
	c.voters[1] = s.voters
	for epoch := uint64(2); epoch <= maxSequenceEpoch; epoch++ {
		c.voters[epoch] = certificatetest.NewVoters(t, epoch, 2*int(epoch+1))
		last := s.header
		last.Epoch, last.Height, last.NextSignerSetHash = epoch-1, epoch, c.voters[epoch].Set.Hash()
		c.transitions[epoch] = certificate.NewTransition(c.voters[epoch-1].Certify(last), c.voters[epoch].Set).Append(nil)
	}
	return c
}

// newStep returns a call at the time now whose response has a header with these fields, or none if
// epoch is 0. Times are seconds after rootTimestamp.
func (c *epochChain) newStep(name string, now int64, epoch, height uint64, timestamp int64) *vector {
	var encoded []byte
	if header := c.header; epoch != 0 {
		header.Epoch, header.Height, header.Timestamp = epoch, height, rootTimestamp+timestamp*second
		encoded = c.voters[epoch].Certify(header).Append(nil)
	}
	responses := map[string]response{api.QueryPath: encodeResponse(encoded, c.proof)}
	return &vector{Name: name, call: call{Template: sequenceQueryInput}, Now: rootTimestamp + now*second, Responses: responses}
}

// offerTransition lets the client of step advance to epoch.
func (c *epochChain) offerTransition(step *vector, epoch uint64) *vector {
	epochs := api.EpochsResponse{Transitions: [][]byte{c.transitions[epoch]}}
	step.Epoch, step.Responses[api.EpochsPath] = epoch, response{http.StatusOK, epochs.Append(nil)}
	return step
}

func (c *epochChain) addSequence(steps []*vector, classes ...string) {
	steps[0].Then = steps[1:]
	c.add(steps[0], classes...)
}

func generateSequenceVectors(t *testing.T) *vectorFile {
	c := newEpochChain(t)
	c.addSequence([]*vector{
		c.newStep("known header", 0, 1, 7, 0), c.newStep("within the bound", 5, 0, 0, 0), c.newStep("beyond the bound", 6, 0, 0, 0),
	}, "", "", staleRoot)
	c.addSequence([]*vector{
		c.newStep("wall clock that is set back", 10, 1, 9, 10), c.newStep("older root", 0, 1, 7, 0),
	}, "", staleRoot)
	c.addSequence([]*vector{
		c.newStep("post-dated header of retired voters", 0, 1, 99, 60),
		c.offerTransition(c.newStep("next epoch", 1, 2, 8, 1), 2),
		c.newStep("at its date", 60, 1, 99, 60),
		c.newStep("at its date, as the known header", 60, 0, 0, 0),
	}, clockSkew, "", staleRoot, staleRoot)
	c.addSequence([]*vector{
		c.newStep("verified header of retired voters", 0, 1, 7, 0),
		c.offerTransition(c.newStep("next epoch", 0, 2, 8, 0), 2),
		c.newStep("first header again", 0, 1, 7, 0),
	}, "", "", staleRoot)
	return c.file
}

// getConflictFreeHeight returns heights in the order of rank whose headers fit one history with any timestamps: they
// differ for each callIndex, are never adjacent, and are those of a restored cluster.
func getConflictFreeHeight(rank uint64, callIndex int) uint64 {
	const minRestoreHeight = 1e12
	return minRestoreHeight + 2*(rank*callsPerSequence+uint64(callIndex))
}

// addRandomSequence draws headers of past, present and unreachable epochs, fresh, old and post-dated,
// and often repeats one. getHeight maps a small random number to a height.
func (c *epochChain) addRandomSequence(name string, random *rand.Rand, getHeight func(rank uint64, callIndex int) uint64) {
	var steps []*vector
	epoch, now := uint64(1), int64(0)
	for index := range callsPerSequence {
		now += []int64{0, 0, 0, 1, 3, 6, -6}[random.IntN(7)]
		height, timestamp := getHeight(5+random.Uint64N(8), index), now+[]int64{0, 0, 0, 1, -4, -6, 6}[random.IntN(7)]
		step := c.newStep(fmt.Sprint(name, ", call ", index), now, epoch, height, timestamp)
		switch choice := random.IntN(10); {
		case choice == 0 && epoch < maxSequenceEpoch:
			epoch++
			step = c.offerTransition(c.newStep(step.Name, now, epoch, height, now), epoch)
		case choice == 1:
			step = c.newStep(step.Name, now, 1+random.Uint64N(maxSequenceEpoch), height, timestamp)
		case choice < 4:
			step = c.newStep(step.Name, now, 0, 0, 0)
		case choice < 7 && index > 0:
			step.Responses[api.QueryPath] = steps[random.IntN(index)].Responses[api.QueryPath]
		}
		step.SessionHeight = random.Uint64N(2) * getHeight(random.Uint64N(12), index)
		steps = append(steps, step)
	}
	c.addSequence(steps)
}

// requireAgreement runs the vectors of file, whose outcomes are the Go SDK's, with the TypeScript SDK.
func requireAgreement(t *testing.T, file *vectorFile, expectedClasses ...string) {
	for _, class := range expectedClasses {
		hasClass := func(step *vector) bool { return step.Expected.Error == class }
		if !slices.ContainsFunc(file.Vectors, func(v *vector) bool { return slices.ContainsFunc(v.Then, hasClass) }) {
			t.Errorf("no call had the error class %q", class)
		}
	}
	directory := t.TempDir()
	must(0, os.WriteFile(filepath.Join(directory, "random.json"), file.encode(), 0o600))
	runner := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", vectorRunnerPath)
	runner.Env = append(os.Environ(), "VECTOR_DIRECTORY=file://"+directory+"/")
	if output, err := runner.CombinedOutput(); err != nil {
		t.Errorf("the TypeScript SDK differs: %v\n%s", err, output)
	}
}

func TestSDKsAgreeOnSequencesOfHeaders(t *testing.T) {
	skipWithoutNode(t)
	c, random := newEpochChain(t), rand.New(rand.NewPCG(*firstSeed, 0))
	for number := range *schemaCount * sequencesPerSeed {
		c.addRandomSequence(fmt.Sprint("sequence ", number), random, getConflictFreeHeight)
	}
	requireAgreement(t, c.file, "", staleRoot, clockSkew, invalidProof)
}

// A conflict is the outcome of every call until the next epoch, so it would hide the other outcomes of the test above.
func TestSDKsAgreeOnSequencesOfConflictingHeaders(t *testing.T) {
	skipWithoutNode(t)
	c, random := newEpochChain(t), rand.New(rand.NewPCG(*firstSeed, 0))
	for number := range *schemaCount * sequencesPerSeed / 2 {
		c.addRandomSequence(fmt.Sprint("sequence ", number), random, func(rank uint64, _ int) uint64 { return rank })
	}
	requireAgreement(t, c.file, "", conflict)
}
