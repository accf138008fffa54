package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

// scriptedFollowers runs one Core against followers that accept everything at once.
type scriptedFollowers struct {
	t            testing.TB
	core         *Core
	now          Time
	filters      []responseFilter
	messageCount int
}

func electLeader(t testing.TB, voterCount int) *scriptedFollowers {
	voters := make([]uint32, voterCount)
	for index := range voters {
		voters[index] = uint32(index)
	}
	genesis, err := NewGenesisPosition(Genesis{Voters: voters})
	requireNoError(t, err)
	log, err := raftlog.Open(vfs.NewMem(), testDirectory)
	requireNoError(t, err)
	requireNoError(t, BootstrapLog(log, genesis))
	s := &scriptedFollowers{t: t, filters: make([]responseFilter, voterCount)}
	s.core, err = NewCore(CoreConfig{
		BuildPayload: func(int) []byte { return make([]byte, 1000) }, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}, log, s.now)
	requireNoError(t, err)
	s.commitBlocks(2)
	return s
}

func (s *scriptedFollowers) commitBlocks(count uint64) {
	deadline := s.now.Monotonic + 5*time.Second + time.Duration(count)*MaxBlockInterval
	for height := s.core.position.Height + count; s.core.position.Height < height; {
		if s.now.Monotonic > deadline {
			s.t.Fatalf("leader has height %d, expected %d", s.core.position.Height, height)
		}
		s.now = Time{Monotonic: s.now.Monotonic + TickInterval, Wall: s.now.Wall + TickInterval.Microseconds()}
		s.core.ReportExecuted(s.now.Wall)
		s.core.Tick(s.now)
		for s.exchangeMessages() {
			continue
		}
	}
}

func (s *scriptedFollowers) exchangeMessages() bool {
	output, err := s.core.TakeOutput()
	requireNoError(s.t, err)
	if output.Write != nil {
		s.core.FinishWrite(s.now)
	}
	s.messageCount += len(output.Messages)
	for _, sent := range output.Messages {
		s.respond(sent)
	}
	return output.Write != nil || len(output.Messages) > 0
}

func (s *scriptedFollowers) respond(sent relay.Message) {
	request, err := decodeMessage(sent)
	if err != nil {
		s.t.Fatal(err)
	}
	// Each response kind follows its request kind.
	response := message{kind: request.kind + 1, fromIncarnation: 1, toIncarnation: 1, term: request.term, token: request.token, entry: request.entry}
	if request.kind == kindAppend {
		response.entry = entryID{Index: request.entry.Index + uint64(len(request.entries))}
	}
	if request.kind == kindVote {
		response.rejectHint = request.entry.Index // The voter's log ends there too.
	}
	if s.filters[sent.To].isRedundant(s.now.Monotonic, &response, s.core.getAcknowledgementLifetime()) {
		return
	}
	if err := s.core.Receive(s.now, response.encode(sent.To)); err != nil {
		s.t.Fatal(err)
	}
}

func TestVoteIsGrantedOnlyToARightClock(t *testing.T) {
	for offset, expectedVote := range map[time.Duration]uint64{0: makeRaftID(1, 1), time.Hour: 0, -time.Hour: 0} {
		s := electLeader(t, 4)
		term := s.core.disk.state.Term + 1
		for _, m := range []message{
			{kind: kindHeartbeat, fromIncarnation: 1, toIncarnation: 1, term: term, clock: s.now.Wall},
			{kind: kindVote, fromIncarnation: 1, toIncarnation: 1, term: term + 1, entry: s.core.disk.last, clock: s.now.Wall + offset.Microseconds()},
		} {
			requireNoError(t, s.core.Receive(s.now, m.encode(1)))
		}
		if vote := s.core.raft.node.BasicStatus().GetVote(); vote != expectedVote {
			t.Errorf("the vote for a candidate whose clock is off by %v is %x, expected %x", offset, vote, expectedVote)
		}
	}
}

func TestLeaderMemoryIsBounded(t *testing.T) {
	s := electLeader(t, 4)
	s.commitBlocks(10 * windowEntries)
	first, err := s.core.raft.storage.FirstIndex()
	requireNoError(t, err)
	if count := s.core.disk.last.Index - first + 1; count > windowEntries {
		t.Errorf("leader holds %d entries in memory, expected at most %d", count, windowEntries)
	}
}

// BenchmarkLeaderBlock measures the leader's Core for one block and the
// heartbeats of one block interval. It includes the followers' encoding.
func BenchmarkLeaderBlock(b *testing.B) {
	for _, voterCount := range []int{4, 60, 250, 1000} {
		b.Run(fmt.Sprintf("voters=%d", voterCount), func(b *testing.B) {
			s := electLeader(b, voterCount)
			s.messageCount = 0
			for b.Loop() {
				s.commitBlocks(1)
			}
			b.ReportMetric(float64(s.messageCount)/float64(b.N), "sent/op")
		})
	}
}
