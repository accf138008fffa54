package consensus

import (
	"fmt"
	"reflect"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// minCountedVoters is the voter count from which a leader uses its acknowledgementCounter.
const minCountedVoters = 100

// acknowledgementCounter keeps a leader's cost for an acknowledgement constant. The library sorts the match indexes of all
// voters for each one, so the counter records those that cannot advance the commit index in the library's tracker itself.
// It stores only the match index that the library would have stored, and only the library commits. See journal/leader-cost.md.
type acknowledgementCounter struct {
	progress *tracker.ProgressTracker
	// aheadCount, if isCounted, is the number of incoming voters whose match index is above the commit index.
	aheadCount int
	isCounted  bool
}

// newAcknowledgementCounter finds the tracker of node. The library exports its type, but returns only copies.
func newAcknowledgementCounter(node *raft.RawNode) (acknowledgementCounter, error) {
	field := reflect.ValueOf(node).Elem().FieldByName("raft").Elem().FieldByName("trk")
	if expected := reflect.TypeFor[tracker.ProgressTracker](); field.Type() != expected {
		return acknowledgementCounter{}, fmt.Errorf("raft library's field trk has type %v, expected %v", field.Type(), expected)
	}
	return acknowledgementCounter{progress: (*tracker.ProgressTracker)(field.Addr().UnsafePointer())}, nil
}

// resetCount must be called whenever the library may change a match index, the commit index or the voters.
func (a *acknowledgementCounter) resetCount() { a.isCounted = false }

// recordResponse takes a MsgAppResp for a library with status, whose log ends at lastIndex. If it returns false, the library must get m.
//
// Unlike the library, it sends no empty append to repeat the commit index, which the append after each commit has carried.
func (a *acknowledgementCounter) recordResponse(m *raftpb.Message, status *raft.BasicStatus, lastIndex uint64) bool {
	follower := a.progress.Progress[m.GetFrom()]
	isSteady := status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && m.GetTerm() == status.GetTerm() && !m.GetReject() &&
		follower != nil && follower.State == tracker.StateReplicate && !follower.IsPaused() && follower.Next > lastIndex
	if !isSteady || m.GetIndex() > status.GetCommit() && a.addAhead(m.GetFrom(), status.GetCommit()) {
		a.resetCount()
		return false
	}
	if follower.RecentActive = true; follower.MaybeUpdate(m.GetIndex()) {
		follower.Inflights.FreeLE(m.GetIndex())
	}
	return true
}

// addAhead counts id as ahead of commitIndex, and reports whether a majority of the incoming voters is. Every commit needs one.
func (a *acknowledgementCounter) addAhead(id, commitIndex uint64) (isMajority bool) {
	voters := a.progress.Voters[0]
	if !a.isCounted {
		a.aheadCount, a.isCounted = 0, true
		for voter := range voters {
			if a.progress.Progress[voter].Match > commitIndex {
				a.aheadCount++
			}
		}
	}
	if _, isVoter := voters[id]; isVoter && a.progress.Progress[id].Match <= commitIndex {
		a.aheadCount++
	}
	return a.aheadCount > len(voters)/2
}

// recordAcknowledgement reports whether the acknowledgementCounter has handled m in the library's place.
func (c *Core) recordAcknowledgement(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || len(c.voters) < minCountedVoters {
		return false
	}
	return c.raft.counter.recordResponse(m, new(c.raft.node.BasicStatus()), c.disk.last.Index)
}
