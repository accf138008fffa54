package state_test

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

const segmentsTree = "$segments"

// signLargeWrite returns a write of about 1 MB for the cluster of a machine with default options.
func (f *fixture) signLargeWrite() *write.Signed {
	var operations []write.Operation
	for index := range 10 {
		operations = append(operations, f.newNote(fmt.Sprint(f.writeCount, "-", index), "ann", 99_000, 0, nil))
	}
	signed, err := write.Sign(f.newWrite("ann", operations...), new(certificate.ClusterID)[:], deriveKey("ann"))
	if err != nil {
		f.Fatal(err)
	}
	return signed
}

// executeSegment executes an encoded block of a small write, which must apply, and segment. It returns the outcome of segment.
func (f *fixture) executeSegment(kind write.SegmentKind, segment []byte) state.Outcome {
	f.Helper()
	block := &state.Block{Writes: [][]byte{f.signWrite("bob", f.newNote("small", "bob", int(f.height), 0, nil)).Bytes, segment}, SegmentKind: kind}
	block.Allowances = append(state.AssignAllowances(f.loadCatalog().Active, block.Writes[:1]), 100_000)
	block, err := state.ParseBlock(block.Append(nil))
	if err != nil {
		f.Fatal(err)
	}
	f.height, f.timestamp = f.height+1, f.timestamp+1
	_, effects, err := f.machine.ExecuteBlock(block.GetInput(f.height, f.timestamp, state.VerifyWrites(block.Writes, testVerifier)))
	if err != nil || effects.Outcomes[0].Result.Status != write.Applied {
		f.Fatalf("the block has the error %v and the effects %+v, expected its small write to apply", err, effects)
	}
	return effects.Outcomes[1]
}

func TestSplitWriteAppliesWithItsLastSegmentAcrossRestarts(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	abandoned, signed := f.signLargeWrite(), f.signLargeWrite()
	f.executeSegment(write.FirstSegment, abandoned.Bytes[:500_000])
	f.executeSegment(write.FirstSegment, signed.Bytes[:1])
	f.restartMachine(state.Options{})
	f.executeSegment(write.NextSegment, signed.Bytes[1:700_000])
	if f.executeBlock(); f.countLeaves("notes") != 1 {
		t.Fatalf("%d notes exist before the last segment, expected only the small one", f.countLeaves("notes"))
	}
	f.restartMachine(state.Options{})
	f.executeSegment(write.LastSegment, signed.Bytes[700_000:])
	if f.requireApplied(signed); f.countLeaves("notes") != 11 || f.countLeaves(segmentsTree) != 0 {
		t.Errorf("%d notes and %d chunks exist, expected 11 and 0", f.countLeaves("notes"), f.countLeaves(segmentsTree))
	}
}

func TestSegmentsThatFormNoSignedWriteAreIgnored(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	altered := slices.Clone(f.signLargeWrite().Bytes)
	altered[50_000] ^= 1
	f.executeSegment(write.FirstSegment, altered[:500_000])
	outcomes := []state.Outcome{
		f.executeSegment(write.LastSegment, altered[500_000:]),
		f.executeSegment(write.LastSegment, altered[500_000:]),
		// A document of a split write may hold a signed write, which must not execute.
		f.executeSegment(write.NextSegment, f.signWrite("ann", f.newNote("inner", "ann", 0, 0, nil)).Bytes),
		f.executeSegment(write.NextSegment, make([]byte, write.MaxBytesWithLayouts)),
		f.executeSegment(write.LastSegment, nil),
	}
	for index, outcome := range outcomes {
		if outcome.Result.Status != write.Pending || f.countLeaves("notes") != 1 {
			t.Errorf("segment %d has the status %v and %d notes exist, expected no result and 1", index, outcome.Result.Status, f.countLeaves("notes"))
		}
	}
}

func TestAbandonedSegmentsExpireAndArePurged(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	f.executeSegment(write.FirstSegment, f.signLargeWrite().Bytes[:500_000])
	f.timestamp += write.MaxLifetime.Microseconds()
	f.executeBlock()
	trees, err := state.ListTreesToPurge(f.store.Latest(), f.height-1)
	if err != nil || !slices.Contains(trees, segmentsTree) || f.countLeaves(segmentsTree) != 0 {
		t.Errorf("%d chunks remain, and the trees to purge are %q (%v), expected none and %s", f.countLeaves(segmentsTree), trees, err, segmentsTree)
	}
}

func TestSegmentsArePurgedUnlessTheirWriteApplies(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	requirePurge := func(signed *write.Signed, expectedStatus write.Status, isExpected bool) {
		t.Helper()
		f.executeSegment(write.FirstSegment, signed.Bytes[:500_000])
		status := f.executeSegment(write.LastSegment, signed.Bytes[500_000:]).Result.Status
		trees, err := state.ListTreesToPurge(f.store.Latest(), f.height-1)
		if err != nil || status != expectedStatus || slices.Contains(trees, segmentsTree) != isExpected {
			t.Errorf("the status is %v and the trees to purge are %q (%v), expected %v and the presence of %s to be %t", status, trees, err, expectedStatus, segmentsTree, isExpected)
		}
	}
	signed := f.signLargeWrite()
	requirePurge(signed, write.Applied, false)
	requirePurge(signed, write.Applied, true) // A takedown may have preceded this repetition.
	f.expectStatus(write.Applied, "ann", newDeleteAccount("ann"))
	requirePurge(f.signLargeWrite(), write.AccountDeleted, true)
}

// A replica prepares a block while it commits the previous one, whose memory is then reused.
func TestLastSegmentReadsASegmentWhoseCommitIsRunning(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
	var commit errgroup.Group
	submit := func(group *state.PreparedGroup) error {
		err := commit.Wait()
		commit.Go(func() error {
			_, _, commitErr := f.machine.Commit(group)
			return commitErr
		})
		return err
	}
	var writes []*write.Signed
	for range 20 {
		writes = append(writes, f.signLargeWrite())
	}
	for _, signed := range writes {
		for _, block := range []state.Block{
			{Writes: [][]byte{signed.Bytes[:900_000]}, SegmentKind: write.FirstSegment},
			{Writes: [][]byte{signed.Bytes[900_000:]}, SegmentKind: write.LastSegment},
		} {
			f.height, f.timestamp = f.height+1, f.timestamp+1
			block.Rules = state.CurrentRulesVersion
			if err := f.machine.Prepare(block.GetInput(f.height, f.timestamp, []*write.Signed{nil}), submit); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := commit.Wait(); err != nil {
		t.Fatal(err)
	}
	f.requireApplied(writes...)
}
