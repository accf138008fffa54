package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/catchup"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

// These tests script the rules whose schedules are too rare for the simulation
// to draw. The Core under test is replica 0 of four voters, unless a test gives others.
type scriptedCore struct {
	t    *testing.T
	log  *raftlog.Log
	core *Core
	now  Time
	sent []message
	// isDiskBlocked leaves writes in blockedWrite.
	isDiskBlocked bool
	blockedWrite  *raftlog.Batch
}

func startScriptedCore(t *testing.T) *scriptedCore {
	return startScriptedCoreOf(t, Genesis{Voters: []uint32{0, 1, 2, 3}})
}

func startScriptedCoreOf(t *testing.T, members Genesis) *scriptedCore {
	genesis, err := NewGenesisPosition(members)
	requireNoError(t, err)
	s := &scriptedCore{t: t}
	s.log, err = raftlog.Open(vfs.NewMem(), testDirectory)
	requireNoError(t, err)
	requireNoError(t, BootstrapLog(s.log, genesis))
	s.core, err = NewCore(CoreConfig{
		BuildPayload: func(int) []byte { return nil }, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}, s.log, s.now)
	requireNoError(t, err)
	s.advanceTime(2 * TickInterval)
	return s
}

func (s *scriptedCore) flush() {
	for {
		output, err := s.core.TakeOutput()
		requireNoError(s.t, err)
		for _, encoded := range output.Messages {
			decoded, err := decodeMessage(encoded)
			requireNoError(s.t, err)
			decoded.peer = encoded.To
			s.sent = append(s.sent, decoded)
		}
		if output.Write != nil {
			s.blockedWrite = output.Write
		}
		if s.blockedWrite == nil || s.isDiskBlocked {
			return
		}
		requireNoError(s.t, s.log.Write(*s.blockedWrite))
		s.blockedWrite = nil
		s.core.FinishWrite(s.now)
	}
}

func (s *scriptedCore) advanceTime(duration time.Duration) {
	for range duration / TickInterval {
		s.now = Time{Monotonic: s.now.Monotonic + TickInterval, Wall: s.now.Wall + TickInterval.Microseconds()}
		s.core.Tick(s.now)
		s.flush()
	}
}

// receive delivers m from each sender. It adds the local clock to m.clock.
func (s *scriptedCore) receive(m message, senders ...uint32) {
	m.fromIncarnation, m.toIncarnation, m.clock = 1, max(m.toIncarnation, 1), m.clock+s.now.Wall
	for _, sender := range senders {
		requireNoError(s.t, s.core.Receive(s.now, m.encode(sender)))
		s.flush()
	}
}

func (s *scriptedCore) finishCheck(term uint64, committed entryID) {
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: term, entry: committed}, 1, 2)
	s.advanceTime(TickInterval)
}

// takeSent reports whether a message of kind without the reject flag was sent
// since the last call.
func (s *scriptedCore) takeSent(kind messageKind) bool {
	found := slices.ContainsFunc(s.sent, func(m message) bool { return m.kind == kind && !m.reject })
	s.sent = nil
	return found
}

// takeFetchPeers returns the receivers of the fetches that were sent since the last call of this or takeSent.
func (s *scriptedCore) takeFetchPeers() (peers []uint32) {
	for _, m := range s.sent {
		if m.kind == kindFetch {
			peers = append(peers, m.peer)
		}
	}
	s.sent = nil
	return peers
}

func (s *scriptedCore) requireSent(kind messageKind, expected bool) {
	s.t.Helper()
	if actual := s.takeSent(kind); actual != expected {
		s.t.Fatalf("message of kind %d sent: %t, expected %t", kind, actual, expected)
	}
}

func (s *scriptedCore) waitForPreVote() {
	for !s.takeSent(kindPreVote) {
		if s.advanceTime(TickInterval); s.now.Monotonic > 5*time.Second {
			s.t.Fatal("replica did not campaign")
		}
	}
}

func TestRepeatedPreVoteHasTheCurrentClockAndItsStart(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.waitForPreVote()
	start := s.now.Wall
	for !slices.ContainsFunc(s.sent, func(m message) bool { return m.kind == kindPreVote }) {
		s.advanceTime(TickInterval)
	}
	if repeated := s.sent[len(s.sent)-1]; repeated.clock != s.now.Wall || repeated.clock-repeated.campaignAge.Microseconds() != start {
		t.Errorf("sent %+v, expected the clock %d and an age since %d", repeated, s.now.Wall, start)
	}
}

// makeBlockEntry returns an entry of term 2.
func makeBlockEntry(timestamp time.Duration) *raftpb.Entry {
	return &raftpb.Entry{Term: new(uint64(2)), Data: command{kind: commandBlock, timestamp: timestamp.Microseconds()}.encode()}
}

var genesisEntry = entryID{Term: 1, Index: 1}

func TestNoVoteBeforeAMajorityHasAnswered(t *testing.T) {
	s := startScriptedCore(t)
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token, term: 1, entry: genesisEntry}, 1, 1)
	s.receive(message{kind: kindAnswer, token: s.core.recovery.token + 1, term: 1, entry: genesisEntry}, 2)
	s.advanceTime(3 * time.Second)
	s.receive(message{kind: kindVote, term: 2, entry: genesisEntry}, 3)
	s.requireSent(kindVoteResponse, false)
	s.receive(message{kind: kindQuery}, 3)
	s.requireSent(kindAnswer, true)
}

func TestNoSupportForALogBehindTheAnswers(t *testing.T) {
	s := startScriptedCore(t)
	committed := entryID{Term: 2, Index: 9}
	s.finishCheck(2, committed)
	s.advanceTime(3 * time.Second)
	s.requireSent(kindPreVote, false)
	s.receive(message{kind: kindVote, term: 3, entry: entryID{Term: 2, Index: 8}}, 3)
	s.requireSent(kindVoteResponse, false)
	s.receive(message{kind: kindVote, term: 3, entry: committed}, 2)
	s.requireSent(kindVoteResponse, true)
	if phase := s.core.GetStatus().Phase; phase != PhaseChecking {
		t.Errorf("phase is %s, expected %s", phase, PhaseChecking)
	}
}

func TestNoVoteInTheHighestAnsweredTerm(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(5, genesisEntry)
	s.receive(message{kind: kindVote, term: 5, entry: genesisEntry}, 3)
	s.requireSent(kindVoteResponse, false)
}

func TestCandidateNeedsVotesForItsOwnLog(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.waitForPreVote()
	s.receive(message{kind: kindPreVoteResponse, term: 2}, 1, 2)
	s.requireSent(kindVote, true)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: entryID{Term: 1, Index: 7}}, 1, 2)
	s.requireSent(kindAppend, false)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: genesisEntry, rejectHint: genesisEntry.Index}, 1, 2)
	s.requireSent(kindAppend, true)
}

// The three other votes are a majority. After a crash, the candidate could get them again for the same term.
func TestCandidateNeedsADurableTerm(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.waitForPreVote()
	s.isDiskBlocked = true
	s.receive(message{kind: kindPreVoteResponse, term: 2}, 1, 2)
	s.receive(message{kind: kindVoteResponse, term: 2, entry: genesisEntry, rejectHint: genesisEntry.Index}, 1, 2, 3)
	s.advanceTime(500 * time.Millisecond)
	if s.requireSent(kindAppend, false); s.core.GetStatus().HasLeader {
		t.Fatal("the candidate leads before its term is durable")
	}
	s.isDiskBlocked = false
	s.flush()
	s.requireSent(kindAppend, true)
}

func TestEarlierWriteReleasesNoVote(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.isDiskBlocked = true
	s.receive(message{kind: kindAppend, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(0)}}, 1)
	s.receive(message{kind: kindTimeoutNow, term: 2}, 1)
	s.requireSent(kindVote, true)
	s.receive(message{kind: kindVoteResponse, term: 3, entry: entryID{Term: 2, Index: 2}, rejectHint: 2}, 1, 2, 3)
	requireNoError(t, s.log.Write(*s.blockedWrite))
	s.blockedWrite = nil
	s.core.FinishWrite(s.now)
	s.flush()
	s.requireSent(kindAppend, false)
	s.isDiskBlocked = false
	s.flush()
	s.requireSent(kindAppend, true)
}

func TestReplicaWithoutALogHearsALeaderUntilTheTimeout(t *testing.T) {
	log, err := raftlog.Open(vfs.NewMem(), testDirectory)
	requireNoError(t, err)
	s := &scriptedCore{t: t, log: log}
	s.core, err = NewCore(CoreConfig{Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, log, s.now)
	requireNoError(t, err)
	before := s.core.GetStatus().HearsLeader
	s.receive(message{kind: kindHeartbeat, term: 2}, 1)
	during := s.core.GetStatus().HearsLeader
	s.advanceTime(time.Second)
	if after := s.core.GetStatus().HearsLeader; before || !during || after {
		t.Errorf("HearsLeader is %t before a heartbeat, %t at it and %t a second later, expected it only at the heartbeat", before, during, after)
	}
}

func TestNewLeaderSendsAVoterWhatItsLogLacks(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.receive(message{kind: kindAppend, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(0), makeBlockEntry(0)}}, 1)
	s.waitForPreVote()
	s.receive(message{kind: kindPreVoteResponse, term: 3}, 2, 3)
	s.receive(message{kind: kindVoteResponse, term: 3, entry: entryID{Term: 2, Index: 3}, rejectHint: 2}, 2, 3)
	if !slices.ContainsFunc(s.sent, func(m message) bool { return m.kind == kindAppend && m.entry.Index == 2 && len(m.entries) == 3 }) {
		t.Errorf("the leader sent %+v, expected an append after index 2 with the missing entry, the term's first entry and a block", s.sent)
	}
}

func TestWrongClocksAreRefused(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -10 * time.Second, 0, 10 * time.Second, time.Hour} {
		s := startScriptedCore(t)
		s.finishCheck(1, genesisEntry)
		s.receive(message{kind: kindPreVote, term: 2, entry: genesisEntry, clock: offset.Microseconds()}, 1)
		s.requireSent(kindPreVoteResponse, offset == 0)
		s.receive(message{kind: kindAppend, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(offset)}}, 1)
		s.requireSent(kindAppendResponse, offset <= 0)
	}
}

func TestFutureBlockIsRefusedAlthoughDeclaredCommitted(t *testing.T) {
	for _, kind := range []messageKind{kindAppend, kindEntries} {
		s := startScriptedCore(t)
		s.finishCheck(1, genesisEntry)
		s.receive(message{kind: kind, term: 2, entry: genesisEntry, commit: 2, senderCommit: 2, entries: []*raftpb.Entry{makeBlockEntry(time.Hour)}}, 1)
		if s.log.HasEntry(2, 2) {
			t.Errorf("a message of kind %d put a block from the future into the log", kind)
		}
	}
}

func TestLeaderThatDeclaresFalseBlocksCommittedIsReplaced(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		s := startScriptedCore(t)
		s.finishCheck(1, genesisEntry)
		for last := genesisEntry; !s.takeSent(kindPreVote); last = (entryID{Term: 2, Index: last.Index + 1}) {
			s.receive(message{kind: kindAppend, term: 2, entry: last, commit: last.Index + 1, senderCommit: last.Index + 1, entries: []*raftpb.Entry{makeBlockEntry(offset)}}, 1)
			if s.advanceTime(100 * time.Millisecond); s.now.Monotonic > 2*time.Second {
				t.Fatalf("no campaign within 2s against a leader whose stamps are off by %v", offset)
			}
		}
	}
}

func TestBlocksAreLateByTheirArrival(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	requireLateIndex := func(core *Core, expected uint64) {
		t.Helper()
		if actual := core.GetLateIndex(); actual != expected {
			t.Fatalf("late index is %d, expected %d", actual, expected)
		}
	}
	s.receive(message{kind: kindEntries, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(-3 * time.Second), makeBlockEntry(0)}}, 2)
	s.advanceTime(3 * time.Second)
	requireLateIndex(s.core, 2)
	restarted, err := NewCore(s.core.config, s.log, s.now)
	requireNoError(t, err)
	requireLateIndex(restarted, 3)
}

func TestFetchedEntriesAreNotAcknowledgedToAnEarlierLeader(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.receive(message{kind: kindHeartbeat, term: 3}, 1)
	// The entry of term 2 was committed in term 4, so the leader of term 3 may lack it.
	s.receive(message{kind: kindEntries, term: 4, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(0)}}, 2)
	s.requireSent(kindAppendResponse, false)
	if status := s.core.GetStatus(); status.Height != 1 || status.Term != 4 {
		t.Errorf("status is %+v, expected height 1 in term 4", status)
	}
}

func TestRestoreKeepsAcknowledgedEntriesAndAdoptsTheCommitTerm(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.receive(message{kind: kindAppend, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(0), makeBlockEntry(0)}}, 1)
	s.requireSent(kindAppendResponse, true)
	s.core.Restore(Position{Index: 2, Term: 2, CommitTerm: 4, Height: 1, Membership: s.core.position.Membership})
	s.flush()
	if term := s.log.GetState().Term; !s.log.HasEntry(3, 2) || term != 4 {
		t.Errorf("log has entry 3: %t, and term %d; expected the entry and term 4", s.log.HasEntry(3, 2), term)
	}
}

func TestFollowerTellsASilentLeaderWhatItFetched(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.receive(message{kind: kindEntries, term: 2, entry: genesisEntry, entries: []*raftpb.Entry{makeBlockEntry(0)}}, 2)
	s.advanceTime(400 * time.Millisecond) // The leader has stopped its appends then.
	s.requireSent(kindAppendResponse, false)
	s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 2}, 1)
	s.requireSent(kindAppendResponse, true)
}

func TestJoinerIsActiveOnlyOnceItsIDAndTheRemovalOfItsOldIDAreDurable(t *testing.T) {
	s := startScriptedCore(t)
	s.core.abandonIncarnation()
	s.flush()
	s.isDiskBlocked = true
	s.core.position.Membership, _ = s.core.position.Membership.applyJoins([]join{{replaces: 1}})
	s.core.updateIncarnation([]join{{replaces: 1, token: s.core.recovery.token}})
	requirePhase := func(expected Phase) {
		t.Helper()
		if s.flush(); s.core.GetStatus().Phase != expected {
			t.Fatalf("phase is %s, expected %s", s.core.GetStatus().Phase, expected)
		}
	}
	requirePhase(PhaseJoining)
	s.isDiskBlocked = false
	requirePhase(PhaseChecking)

	removal := entryID{Term: 2, Index: 2}
	entries := []*raftpb.Entry{{Term: &removal.Term, Type: raftpb.EntryConfChangeV2.Enum()}}
	s.receive(message{kind: kindAppend, toIncarnation: 2, term: 2, entry: genesisEntry, entries: entries}, 1)
	s.isDiskBlocked = true
	s.receive(message{kind: kindHeartbeat, toIncarnation: 2, term: 2, entry: removal, commit: removal.Index}, 1)
	if s.core.position.Membership.IsJoint() {
		t.Fatal("the configuration is still joint, expected the removal to be applied")
	}
	requirePhase(PhaseChecking)
	s.isDiskBlocked = false
	requirePhase(PhaseActive)
	if commit := s.log.GetState().Commit; commit != removal.Index {
		t.Errorf("the stored commit index is %d, expected %d", commit, removal.Index)
	}
}

func TestLaggingReplicaAsksTheLeaderLast(t *testing.T) {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	var sources []uint32
	for len(sources) < 3 && s.now.Monotonic < 5*time.Second {
		s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 100}, 1)
		s.advanceTime(TickInterval)
		sources = append(sources, s.takeFetchPeers()...)
	}
	if slices.Index(sources, 1) != 2 {
		t.Errorf("replica asked %v, expected leader 1 last", sources)
	}
}

func TestLaggingReplicaFetchesFromAFastPeer(t *testing.T) {
	for _, fastPeer := range []uint32{2, 3} {
		s := startScriptedCore(t)
		s.core.config.ListFastPeers = func() []uint32 { return []uint32{1, fastPeer} }
		s.finishCheck(1, genesisEntry)
		s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 100}, 1)
		s.advanceTime(700 * time.Millisecond) // The first fetch times out.
		if sources := s.takeFetchPeers(); !slices.Equal(sources, []uint32{fastPeer, 1}) {
			t.Errorf("sources are %v, expected a fetch from %d and then leader 1", sources, fastPeer)
		}
	}
}

func TestWithoutALeaderEveryVoterIsAskedForBlocks(t *testing.T) {
	const fastPeer, promotedVoter = 1, 6
	s := startScriptedCore(t)
	s.core.config.ListFastPeers = func() []uint32 { return []uint32{fastPeer} }
	s.core.config.ListSources = func() []uint32 { return []uint32{fastPeer, 2, 3, promotedVoter} }
	s.advanceTime(20 * time.Second)
	if !slices.ContainsFunc(s.sent, func(m message) bool { return m.kind == kindFetch && m.peer == promotedVoter }) {
		t.Errorf("replica %d received no fetch, expected one", promotedVoter)
	}
}

// Only the source of the state sync retains the log. Its link is down for silence.
func TestSilentSourceOfAStateSyncIsAskedAgain(t *testing.T) {
	const source = 3
	for silence, expectsSync := range map[time.Duration]bool{3 * time.Second: false, 2 * catchup.HoldTime: true} {
		s := startScriptedCore(t)
		s.core.config.ListFastPeers = func() []uint32 { return []uint32{1, 2} }
		s.finishCheck(1, genesisEntry)
		s.core.Restore(s.core.position, source)
		for end := s.now.Monotonic + silence; !s.core.NeedsStateSync(); {
			s.sent = nil
			s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 100}, 1)
			s.advanceTime(TickInterval)
			peers := s.takeFetchPeers()
			if len(peers) == 0 {
				continue
			}
			if peer := peers[0]; peer != source {
				s.receive(message{kind: kindEntries, term: 2, entry: genesisEntry, reject: true, senderCommit: 100}, peer)
			} else if s.now.Monotonic > end {
				break
			}
		}
		if actual := s.core.NeedsStateSync(); actual != expectsSync {
			t.Errorf("after %v of silence, NeedsStateSync is %t, expected %t", silence, actual, expectsSync)
		}
	}
}

// On a slow disk, the cluster commits many blocks during each write.
func TestReplicaJoinsOnceAFetchReachesItsSource(t *testing.T) {
	s := startScriptedCore(t)
	s.core.recovery.isChecking, s.core.recovery.isJoining = false, true
	s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 20}, 1)
	for _, previous := range []entryID{genesisEntry, {Term: 2, Index: 2}} {
		s.advanceTime(10 * TickInterval)
		s.requireSent(kindJoin, false)
		entry := makeBlockEntry(time.Duration(previous.Index) * time.Millisecond)
		s.receive(message{kind: kindEntries, term: 2, entry: previous, entries: []*raftpb.Entry{entry}, senderCommit: 3}, 2)
	}
	s.advanceTime(10 * TickInterval)
	s.requireSent(kindJoin, true)
}

// keepsSource reports whether a source is asked again after it sent entryCount entries during commitCount commits.
func keepsSource(t *testing.T, entryCount int, commitCount uint64) bool {
	s := startScriptedCore(t)
	s.finishCheck(1, genesisEntry)
	s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 1000}, 1)
	s.advanceTime(TickInterval)
	source := s.takeFetchPeers()[0]
	s.receive(message{kind: kindHeartbeat, term: 2, senderCommit: 1000 + commitCount}, 1)
	var entries []*raftpb.Entry
	for index := range entryCount {
		entries = append(entries, makeBlockEntry(time.Duration(index+1)*time.Millisecond))
	}
	s.receive(message{kind: kindEntries, term: 2, entry: genesisEntry, entries: entries, senderCommit: 1000}, source)
	return s.takeFetchPeers()[0] == source
}

func TestCatchUpLeavesASourceThatIsSlowerThanTheWrites(t *testing.T) {
	if keepsSource(t, 2, 3) || !keepsSource(t, 2, 1) {
		t.Error("expected that only a source that is faster than the writes is kept")
	}
}

func TestCatchUpLeavesASourceThatIsBarelyFasterThanTheWrites(t *testing.T) {
	if keepsSource(t, 11, 10) {
		t.Error("the source was kept, expected another one")
	}
}
