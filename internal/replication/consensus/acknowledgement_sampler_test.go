package consensus

import (
	"slices"
	"testing"
)

func TestSamplerUsesEveryAcknowledgementThatTheLibraryMayNeed(t *testing.T) {
	sampler := acknowledgementSampler{}
	isUsed := func(index, commitIndex uint64) bool {
		return !sampler.shouldDrop(&message{peer: 3, entry: entryID{Index: index}}, commitIndex)
	}
	var used []uint64
	for index := uint64(1); index <= 20; index++ {
		if isUsed(index, index) {
			used = append(used, index)
		}
	}
	if expected := []uint64{1, 9, 17}; !slices.Equal(used, expected) {
		t.Errorf("late acknowledgements %v were used, expected %v", used, expected)
	}
	if !isUsed(20, 20) || !isUsed(21, 20) {
		t.Error("a repeated acknowledgement or one of an uncommitted entry was dropped")
	}
	if sampler.shouldDrop(&message{peer: 3, entry: entryID{Index: 22}, reject: true}, 22) || !isUsed(22, 22) {
		t.Error("a rejection or the acknowledgement after it was dropped")
	}
}

// The followers of the upper half always answer after the commit.
func TestLeaderKeepsReplicatingToLateFollowers(t *testing.T) {
	s := electLeader(t, minSampledVoters)
	s.commitBlocks(3*maxUncommittedEntries + 1)
	progress := s.core.raft.node.Status().Progress[makeRaftID(minSampledVoters-1, 1)]
	if last := s.core.disk.last.Index; progress.Next != last+1 || progress.Match+samplingPeriod <= last {
		t.Errorf("the last follower has progress %v, expected it to have been sent entry %d and to match within %d", &progress, last, samplingPeriod)
	}
}
