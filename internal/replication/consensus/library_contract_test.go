package consensus

// Core relies on behavior of the Raft library that its documentation does not state. Each test here runs the
// bare library and names the code that depends on it, so that an upgrade which changes it fails with that name.

import (
	"io"
	"log"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// libraryNode is Raft id 1 with the configuration of Core, in term 2. Its log ends at libraryLastIndex in term 1, and index 1 is committed.
type libraryNode struct {
	*raft.RawNode
	t       *testing.T
	storage *memoryStorage
}

const libraryLastIndex = 5

func newLibraryNode(t *testing.T, voters ...uint64) *libraryNode {
	storage := &memoryStorage{
		MemoryStorage: raft.NewMemoryStorage(), confState: &raftpb.ConfState{Voters: voters},
		hardState: &raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(1))},
	}
	requireNoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}))
	for index := uint64(2); index <= libraryLastIndex; index++ {
		requireNoError(t, storage.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(index)}}))
	}
	node, err := raft.NewRawNode(newLibraryConfig(1, storage, 1, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}))
	requireNoError(t, err)
	return &libraryNode{node, t, storage}
}

// newLibraryLeader returns the leader of term 3 among the voters 1 to 3, whose first entry is durable and uncommitted.
func newLibraryLeader(t *testing.T) *libraryNode {
	n := newLibraryNode(t, 1, 2, 3)
	requireNoError(t, n.Campaign())
	n.takeMessages()
	n.receive(raftpb.MsgPreVoteResp, 2, 3, 0)
	n.receive(raftpb.MsgVoteResp, 2, 3, 0)
	n.requireState(raft.StateLeader)
	return n
}

// takeMessages completes all storage work, and returns the messages to other ids.
func (n *libraryNode) takeMessages() (sent []*raftpb.Message) {
	for n.HasReady() {
		for _, m := range n.Ready().Messages {
			if m.GetType() == raftpb.MsgStorageAppend {
				requireNoError(n.t, n.storage.Append(m.GetEntries()))
			} else if m.GetType() != raftpb.MsgStorageApply {
				sent = append(sent, m)
			}
			for _, response := range m.GetResponses() {
				if response.GetTo() == 1 {
					requireNoError(n.t, n.Step(response))
				} else {
					sent = append(sent, response)
				}
			}
		}
	}
	return sent
}

func (n *libraryNode) receiveMessage(m *raftpb.Message) []*raftpb.Message {
	m.To = new(uint64(1))
	requireNoError(n.t, n.Step(m))
	return n.takeMessages()
}

func (n *libraryNode) receive(kind raftpb.MessageType, from, term, index uint64) []*raftpb.Message {
	return n.receiveMessage(&raftpb.Message{Type: kind.Enum(), From: new(from), Term: new(term), Index: new(index)})
}

// receiveVoteRequest delivers a request of id 3 for a log that is longer than any here.
func (n *libraryNode) receiveVoteRequest(term uint64) []*raftpb.Message {
	return n.receiveMessage(&raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(uint64(3)), Term: new(term), LogTerm: new(term - 1), Index: new(uint64(100))})
}

func (n *libraryNode) requireState(expected raft.StateType) {
	n.t.Helper()
	if actual := n.BasicStatus().RaftState; actual != expected {
		n.t.Fatalf("the state is %v, expected %v", actual, expected)
	}
}

func (n *libraryNode) requireCommit(expected uint64) {
	n.t.Helper()
	if status := n.BasicStatus(); status.GetCommit() != expected {
		n.t.Fatalf("the commit index is %d, expected %d", status.GetCommit(), expected)
	}
}

func (n *libraryNode) requireOnlyMessage(sent []*raftpb.Message, kind raftpb.MessageType, to, index uint64) {
	n.t.Helper()
	if len(sent) != 1 || sent[0].GetType() != kind || sent[0].GetTo() != to || sent[0].GetIndex() != index || sent[0].GetReject() {
		n.t.Fatalf("the library sent %v, expected only a %v to id %d with index %d", sent, kind, to, index)
	}
}

// appendCommitted depends on this.
func TestLibraryAcceptsAnAppendFromNoLeader(t *testing.T) {
	n := newLibraryNode(t, 1, 2, 3)
	requireNoError(t, n.Campaign())
	n.takeMessages()
	sent := n.receiveMessage(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raft.None), Term: new(uint64(2)), LogTerm: new(uint64(1)), Index: new(uint64(2)),
		Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(3))}}, Commit: new(uint64(3)),
	})
	n.requireOnlyMessage(sent, raftpb.MsgAppResp, raft.None, 3)
	n.requireState(raft.StateFollower)
	n.requireCommit(3)
	if lastIndex, _ := n.storage.LastIndex(); lastIndex != 3 || n.BasicStatus().Lead != raft.None {
		t.Errorf("the log ends at index %d and the leader is %d, expected 3 and none", lastIndex, n.BasicStatus().Lead)
	}
}

// refreshAcknowledgement depends on this.
func TestLibraryAnswersAnAppendAtIndex0WithItsCommitIndex(t *testing.T) {
	n := newLibraryNode(t, 1, 2, 3)
	n.requireOnlyMessage(n.receive(raftpb.MsgApp, 2, 2, 0), raftpb.MsgAppResp, 2, 1)
}

// skipProbes depends on this.
func TestLibraryAcceptsARejectionOfItsFirstAppendWithoutALogTerm(t *testing.T) {
	n := newLibraryLeader(t)
	sent := n.receiveMessage(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), Term: new(uint64(3)), Index: new(uint64(libraryLastIndex)), Reject: new(true), RejectHint: new(uint64(3)),
	})
	n.requireOnlyMessage(sent, raftpb.MsgApp, 2, 3)
	if match := n.Status().Progress[2].Match; match != 0 {
		t.Errorf("the matched index is %d, expected 0", match)
	}
}

// stepWithheld depends on this.
func TestLibraryAcceptsAcknowledgementsOfLowerIndexesThanItSent(t *testing.T) {
	const firstOwnIndex = libraryLastIndex + 1
	n := newLibraryLeader(t)
	requireNoError(t, n.Propose([]byte("second")))
	n.takeMessages()
	// The acknowledgement of the commit index ends the probe, and commits nothing.
	if sent := n.receive(raftpb.MsgAppResp, 2, 3, 1); len(sent) == 0 || len(sent[0].GetEntries()) == 0 {
		t.Fatalf("the library sent %v, expected further entries", sent)
	}
	n.requireCommit(1)
	for _, index := range []uint64{firstOwnIndex, firstOwnIndex, 1} {
		n.receive(raftpb.MsgAppResp, 2, 3, index)
		n.requireCommit(firstOwnIndex)
	}
	if match := n.Status().Progress[2].Match; match != firstOwnIndex {
		t.Errorf("the matched index is %d, expected %d", match, firstOwnIndex)
	}
}

// quorumGate depends on this, and so does election.Repeat.
func TestLibraryCountsEachVoteOnceAndItsOwnOnlyWhenDelivered(t *testing.T) {
	n := newLibraryNode(t, 1, 2, 3)
	requireNoError(t, n.Campaign())
	n.Ready() // This discards its own vote.
	n.receive(raftpb.MsgPreVoteResp, 2, 3, voteIndex)
	n.receive(raftpb.MsgPreVoteResp, 2, 3, voteIndex)
	n.requireState(raft.StatePreCandidate)
	n.receive(raftpb.MsgPreVoteResp, 1, 3, voteIndex)
	n.requireState(raft.StateCandidate)
}

// requestPendingVotes depends on this.
func TestLibraryOfASoleVoterSendsNoRequestAndANonVoterAnswersOne(t *testing.T) {
	sole := newLibraryNode(t, 1)
	requireNoError(t, sole.Campaign())
	if sent := sole.takeMessages(); len(sent) > 0 {
		t.Errorf("the sole voter sent %v, expected nothing", sent)
	}
	nonVoter := newLibraryNode(t, 3)
	nonVoter.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(1))})
	nonVoter.requireOnlyMessage(nonVoter.receiveVoteRequest(3), raftpb.MsgVoteResp, 3, 0)
}

// processReady depends on this, to send the requests only once the term is durable.
func TestLibraryListsVoteRequestsBeforeTheWriteOfTheirTerm(t *testing.T) {
	n := newLibraryNode(t, 1, 2, 3)
	requireNoError(t, n.Campaign())
	n.takeMessages()
	requireNoError(t, n.Step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(3))}))
	var actual []raftpb.MessageType
	for _, m := range n.Ready().Messages {
		if m.GetTerm() == 3 {
			actual = append(actual, m.GetType())
		}
	}
	if expected := []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVote, raftpb.MsgStorageAppend}; !slices.Equal(actual, expected) {
		t.Errorf("the messages of term 3 are %v, expected %v", actual, expected)
	}
}

// handleVoteRequest depends on this.
func TestLibraryVotesWithoutTicksOnlyAfterForgetLeader(t *testing.T) {
	n := newLibraryNode(t, 1, 2, 3)
	n.receive(raftpb.MsgHeartbeat, 2, 2, 0)
	if sent := n.receiveVoteRequest(3); len(sent) > 0 {
		t.Fatalf("the follower sent %v, expected nothing during its lease", sent)
	}
	requireNoError(t, n.ForgetLeader())
	n.requireOnlyMessage(n.receiveVoteRequest(3), raftpb.MsgVoteResp, 3, 0)
}

// quorumCheck and tickHandover depend on this.
func TestLibraryLeavesTheLeadersTimeoutsToCore(t *testing.T) {
	n := newLibraryLeader(t)
	n.TransferLeader(2)
	for range 1000 {
		n.Tick()
		n.takeMessages()
	}
	requireNoError(t, n.ForgetLeader())
	n.receiveVoteRequest(4)
	n.requireState(raft.StateLeader)
	if transferee := n.BasicStatus().LeadTransferee; transferee != 2 {
		t.Fatalf("the transferee is %d after the ticks, expected 2", transferee)
	}
	n.TransferLeader(1)
	if transferee := n.BasicStatus().LeadTransferee; transferee != raft.None {
		t.Errorf("the transferee is %d after a transfer to the leader, expected none", transferee)
	}
}

// startRaft and reconfigure depend on this.
func TestLibraryAppliesAConfigurationThatIsInNoEntry(t *testing.T) {
	n := newLibraryNode(t, 2) // Id 1 is no member, like a replica without an incarnation.
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, id := range []uint64{3, 4} {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(id)})
	}
	n.ApplyConfChange(change)
	if actual := n.ApplyConfChange(&raftpb.ConfChangeV2{}); !slices.Equal(actual.GetVoters(), []uint64{2, 3, 4}) || len(actual.GetVotersOutgoing()) > 0 {
		t.Errorf("the configuration is %v, expected only the voters 2, 3 and 4", actual)
	}
	n.requireOnlyMessage(n.receive(raftpb.MsgApp, 4, 2, 0), raftpb.MsgAppResp, 4, 1)
}

// memoryStorage and refreshAcknowledgement depend on this.
func TestLibraryResumesAFollowerThatCaughtUpWithoutASnapshot(t *testing.T) {
	n := newLibraryLeader(t)
	requireNoError(t, n.storage.Compact(4))
	sent := n.receiveMessage(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), Term: new(uint64(3)), Index: new(uint64(libraryLastIndex)), Reject: new(true), RejectHint: new(uint64(1)),
	})
	if len(sent) > 0 {
		t.Fatalf("the library sent %v, expected nothing to a follower before its log", sent)
	}
	n.requireOnlyMessage(n.receive(raftpb.MsgAppResp, 2, 3, libraryLastIndex), raftpb.MsgApp, 2, libraryLastIndex)
}
