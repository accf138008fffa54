package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

func TestCoreStartsAtACommittedEntryOnlyIfTheLogHasIt(t *testing.T) {
	stored := CommittedEntry{Index: 2, Term: 2, CommitTerm: 2}
	for name, test := range map[string]struct{ committed, expected CommittedEntry }{
		"no entry":              {CommittedEntry{}, stored},
		"earlier entry":         {CommittedEntry{1, 1, 1}, stored},
		"later entry":           {CommittedEntry{3, 2, 2}, CommittedEntry{3, 2, 2}},
		"later commit term":     {CommittedEntry{3, 2, 5}, CommittedEntry{3, 2, 5}},
		"entry of another term": {CommittedEntry{3, 3, 3}, stored},
		"entry after the log":   {CommittedEntry{5, 2, 2}, stored},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptedCore(t)
			batch := raftlog.Batch{State: s.log.GetState()}
			batch.State.Term, batch.State.Commit = stored.Term, stored.Index
			for index := uint64(2); index <= 4; index++ {
				batch.Entries = append(batch.Entries, &raftpb.Entry{Index: new(index), Term: new(stored.Term)})
			}
			requireNoError(t, s.log.Write(batch))
			config := s.core.config
			config.Committed = test.committed
			var err error
			s.core, err = NewCore(config, s.log, s.now)
			requireNoError(t, err)
			s.advanceTime(TickInterval)
			position := s.core.GetPosition()
			if actual := (CommittedEntry{position.Index, position.Term, position.CommitTerm}); actual != test.expected {
				t.Errorf("the committed entry is %+v, expected %+v", actual, test.expected)
			}
			if term := s.log.GetState().Term; term != test.expected.CommitTerm {
				t.Errorf("the stored term is %d, expected %d", term, test.expected.CommitTerm)
			}
		})
	}
}
