package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// newElectedLeader returns the leader of term 3 among the voters 1 to voterCount.
func newElectedLeader(t *testing.T, voterCount uint64) *libraryNode {
	var voters []uint64
	for id := range voterCount {
		voters = append(voters, id+1)
	}
	n := newLibraryNode(t, voters...)
	requireNoError(t, n.Campaign())
	n.takeMessages()
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, id := range voters[1 : voterCount/2+1] {
			n.receive(kind, id, 3, 0)
		}
	}
	n.requireState(raft.StateLeader)
	return n
}

// Two leaders get the same random inputs, one of them through an acknowledgementCounter.
func TestCounterGivesTheLibrarysCommitsAndAppends(t *testing.T) {
	var recordedCount, commitCount uint64
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		voterCount := 2 + random.Uint64N(12)
		expected, actual := newElectedLeader(t, voterCount), newElectedLeader(t, voterCount)
		counter, err := newAcknowledgementCounter(actual.RawNode)
		requireNoError(t, err)
		applyToBoth := func(apply func(n *libraryNode)) {
			apply(expected)
			apply(actual)
			counter.resetCount()
		}
		for step := range 500 {
			lastIndex, _ := expected.storage.LastIndex()
			id := 2 + random.Uint64N(voterCount+1) // The last two are not members at first.
			isJoint := len(counter.progress.Voters[1]) > 0
			switch choice := random.IntN(100); {
			case choice < 8:
				size := random.IntN(2) * random.IntN(2) * maxMessageBytes / 2
				applyToBoth(func(n *libraryNode) { requireNoError(t, n.Propose(make([]byte, size))) })
			case choice == 8 && isJoint:
				applyToBoth(func(n *libraryNode) { n.ApplyConfChange(&raftpb.ConfChangeV2{}) })
			case choice == 8:
				kind := []raftpb.ConfChangeType{raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeRemoveNode}[random.IntN(3)]
				applyToBoth(func(n *libraryNode) {
					n.ApplyConfChange(&raftpb.ConfChangeV2{
						Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*raftpb.ConfChangeSingle{{Type: kind.Enum(), NodeId: new(id)}},
					})
				})
			default:
				index := lastIndex - random.Uint64N(4)
				response := &raftpb.Message{
					Type: raftpb.MsgAppResp.Enum(), From: new(id), To: new(uint64(1)), Term: new(3 - random.Uint64N(20)/19),
					Index: new(index), Reject: new(choice < 12), RejectHint: new(index - 1),
				}
				_ = expected.Step(response) // It refuses ids that are not members.
				if counter.recordResponse(response, new(actual.BasicStatus()), lastIndex) {
					recordedCount++
				} else {
					_ = actual.Step(response)
				}
			}
			if expected, actual := takeProgress(expected), takeProgress(actual); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: the commit index, progress and appends are %v, expected %v", seed, step, actual, expected)
			}
		}
		commitCount += new(actual.BasicStatus()).GetCommit() - libraryLastIndex
	}
	if recordedCount < 10_000 || commitCount < 1000 {
		t.Errorf("%d recorded responses and %d commits, expected at least 10000 and 1000", recordedCount, commitCount)
	}
}

// takeProgress returns the commit index, each follower's progress, and the receiver and range of each pending append with entries.
func takeProgress(n *libraryNode) (values []uint64) {
	for _, m := range n.takeMessages() {
		if count := len(m.GetEntries()); count > 0 {
			values = append(values, m.GetTo(), m.GetIndex(), uint64(count))
		}
	}
	status := n.Status()
	for id := range uint64(16) {
		if progress, isMember := status.Progress[id]; isMember {
			values = append(values, progress.Match, progress.Next, uint64(progress.State), uint64(progress.Inflights.Count()), encodeBool(progress.IsPaused()))
		}
	}
	return append(values, status.GetCommit())
}

func TestLibraryGetsOneAcknowledgementOfEachEntry(t *testing.T) {
	const voterCount = 200
	n := newElectedLeader(t, voterCount)
	counter, err := newAcknowledgementCounter(n.RawNode)
	requireNoError(t, err)
	acknowledgeFromAll := func(index uint64) (stepCount int) {
		for id := uint64(2); id <= voterCount; id++ {
			response := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(id), Term: new(uint64(3)), Index: new(index)}
			if !counter.recordResponse(response, new(n.BasicStatus()), index) {
				n.receiveMessage(response)
				stepCount++
			}
		}
		n.requireCommit(index)
		return stepCount
	}
	acknowledgeFromAll(libraryLastIndex + 1) // This ends the probes.
	requireNoError(t, n.Propose(nil))
	n.takeMessages()
	if stepCount := acknowledgeFromAll(libraryLastIndex + 2); stepCount != 1 {
		t.Errorf("the library got %d acknowledgements, expected 1", stepCount)
	}
}
