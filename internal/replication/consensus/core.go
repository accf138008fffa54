// Package consensus orders blocks with etcd's Raft library.
//
// Core is the deterministic protocol: it takes time, randomness, messages and
// write completions as inputs and returns its effects as values. Node drives a
// Core with a real clock, a raftlog.Log and a transport. Around the library,
// Core adds block timestamps, the timers of package election, a start-up check, the fetches of
// package catchup, and a new Raft id for a replica that has lost data.
package consensus

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/catchup"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/election"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

// CoreConfig configures a Core.
type CoreConfig struct {
	// Self is this replica's index.
	Self uint32
	// Checkpoint is the position of the application's state, or zero if it
	// has none.
	Checkpoint Position
	// Committed is a result of Node.GetCommittedEntry from before the start. The log stores its commit index only
	// with the next entry, so this may be later. It is ignored unless the log has that entry.
	Committed CommittedEntry
	// GetMinHeight, unless nil, returns a height that is known to be committed from a source outside the log, such
	// as the end of the last epoch. The start-up check does not end below it, because the log's configuration may be
	// obsolete. It must not block.
	GetMinHeight func() uint64
	// LostVoters holds the replicas whose logs an operator has declared lost. Each counts as if it had answered so,
	// until it sends a message. A quorum still needs a majority.
	LostVoters []uint32
	// BuildPayload returns the next block's payload, or nil if nothing is
	// waiting. The payload should exceed targetBytes by at most one
	// item. If targetBytes is 0, it has only small items that must not wait.
	// Only a leader calls it. It must not block.
	BuildPayload func(targetBytes int) []byte
	// Pacer, unless nil, limits the payloads further than the leader's uplink does.
	Pacer Pacer
	// BlockInterval is the time between blocks with payloads, from TickInterval
	// to MaxBlockInterval. Zero selects it by the number of replicas. It must be
	// equal on all replicas.
	BlockInterval time.Duration
	// AlterTimestamp, if not nil, replaces the timestamp of each block that this
	// replica proposes. A result below minTimestamp counts as that. Only tests
	// set it, to get a dishonest leader.
	AlterTimestamp func(timestamp, minTimestamp int64) int64
	// ListFastPeers, if not nil, is the method of the relay. A replica that lags fetches from those peers.
	ListFastPeers func() []uint32
	// ListSources, if not nil, returns all peers whose entries this replica accepts, also those that its log does not know yet.
	ListSources func() []uint32
	// Random must not repeat its output after a restart.
	Random *rand.Rand
	Logger *slog.Logger
}

// Output is the work that a Core hands to its driver.
type Output struct {
	// Messages may be sent at once.
	Messages []relay.Message
	// Write, if not nil, must be made durable and then reported with
	// Core.FinishWrite. At most one write is outstanding.
	Write *raftlog.Batch
	// Fetches are peers' requests for entries. They may be dropped.
	Fetches []Fetch
}

// Core is one replica's consensus state machine. It is not safe for concurrent
// use. After any inputs, the driver calls TakeOutput.
type Core struct {
	config CoreConfig
	now    Time
	output Output
	// failure is the first fatal error.
	failure error

	// position is the last entry that is committed and durable here.
	position Position
	// voters and replicaCount cache position.Membership. The count includes
	// the non-voters. halfSize is the number of voters in each half.
	voters                 []uint32
	replicaCount, halfSize int
	// leaderID is the Raft id of election.GetLeader.
	leaderID         uint64
	nextClockWarning time.Duration
	// silentLostVoters holds those of CoreConfig.LostVoters that have sent no message.
	silentLostVoters []uint32

	raft        raftInstance
	disk        writeQueue
	election    *election.Machine
	proposer    proposer
	handover    handover
	recovery    recovery
	restore     restore
	gate        quorumGate
	catchUp     *catchup.Machine
	filter      responseFilter
	blockTime   blockTime
	clockStep   clockStep
	leaderClock leaderClock
}

// NewCore returns the Core for the content of log, which it does not retain.
func NewCore(config CoreConfig, log *raftlog.Log, now Time) (*Core, error) {
	if interval := config.BlockInterval; interval != 0 && (interval < TickInterval || interval > MaxBlockInterval) {
		return nil, fmt.Errorf("block interval is %v, expected %v to %v", interval, TickInterval, MaxBlockInterval)
	}
	c := &Core{
		config: config, now: now, election: election.NewMachine(config.Self), catchUp: catchup.NewMachine(config.Self, config.Random),
		clockStep: clockStep{acceptedOrigin: getWallOrigin(now)},
	}
	c.disk.state, c.handover.executedTimestamp = log.GetState(), config.Checkpoint.Timestamp
	c.silentLostVoters = slices.Clone(config.LostVoters)
	if stored := log.GetCheckpoint(); log.HasEntry(config.Checkpoint.Index, config.Checkpoint.Term) {
		c.position = config.Checkpoint
	} else if stored.Index > 0 {
		var err error
		if c.position, err = DecodePosition(stored.Data); err != nil {
			return nil, fmt.Errorf("raft log checkpoint: %w", err)
		}
	}
	commitIndex, commitTerm := c.disk.state.Commit, c.disk.state.Term
	if known := config.Committed; known.Index > commitIndex && log.HasEntry(known.Index, known.Term) {
		commitIndex, commitTerm = known.Index, max(commitTerm, known.CommitTerm)
	}
	for c.position.Index < commitIndex {
		entries, err := log.Read(c.position.Index, commitIndex, catchup.MaxPageBytes)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if _, err := c.position.advance(entry, commitTerm); err != nil {
				return nil, err
			}
		}
	}
	uncommitted, err := log.Read(c.position.Index, math.MaxUint64, math.MaxInt)
	if err != nil {
		return nil, err
	}
	c.resetStorage(uncommitted)
	c.blockTime.lateIndex = c.disk.last.Index // The log does not record when its entries arrived.
	c.cacheMembership()
	c.startRecovery()
	c.Restore(config.Checkpoint)
	return c, c.failure
}

// Tick advances the timers.
func (c *Core) Tick(now Time) {
	c.setTime(now)
	c.updateLag()
	if c.raft.node == nil {
		return
	}
	c.tickGate()
	if c.raft.isLeader {
		c.tickLeader()
		return
	}
	c.tickElection()
	c.sendFetch(c.catchUp.Tick(c.getCatchUpView()))
	c.tickRecovery()
}

// Receive handles a message of relay.ChannelConsensus. It returns an error,
// and changes nothing, if the message is malformed.
func (c *Core) Receive(now Time, input relay.Message) error {
	m, err := decodeMessage(input)
	if err != nil || m.peer == c.config.Self || input.IsFromNonVoter && !c.admitFromNonVoter(&m) {
		return err
	}
	c.setTime(now)
	c.revokeLostVoter(m.peer)
	if m.kind <= kindAnswer {
		delete(c.recovery.isLost, m.peer) // Of these kinds, a replica without a Raft id sends only the answer that says so.
	}
	switch {
	case m.kind == kindQuery:
		c.answerQuery(&m)
	case m.kind == kindFetch:
		c.acceptFetch(&m)
	case m.kind == kindHeartbeat && c.position.Index == 0:
		c.recovery.heartbeatExpiry = c.now.Monotonic + election.Timeout
	case c.raft.node == nil:
	case m.kind == kindAnswer:
		c.handleAnswer(&m)
	case m.kind == kindOpening:
		if m.token == c.recovery.token {
			c.recovery.check.openingTime = c.now.Monotonic
		}
	case m.kind == kindEntries:
		c.handleEntries(&m)
	case m.kind == kindJoin:
		c.handleJoin(&m)
	case m.kind == kindNomination:
		c.consultElection(election.Nomination, &m)
	case m.kind == kindAppend || m.kind == kindHeartbeat:
		c.handleLeaderMessage(&m)
	case !c.isAddressee(&m):
	case m.kind == kindPreVote:
		c.handleVoteRequest(election.PreVote, &m)
	case m.kind == kindVote:
		c.handleVoteRequest(election.Vote, &m)
	case m.kind == kindPreVoteResponse:
		c.handleVoteResponse(election.PreVoteResponse, &m)
	case m.kind == kindVoteResponse:
		c.handleVoteResponse(election.VoteResponse, &m)
	case m.kind == kindTimeoutNow && !c.consultElection(election.Transfer, &m):
	default:
		c.stepThroughGate(m.toRaft(c.raft.id), m.isUnconfirmed)
	}
	return nil
}

// isAddressee reports whether this process may act on the Raft message m.
func (c *Core) isAddressee(m *message) bool {
	return c.recovery.isComplete() && m.toIncarnation == c.disk.state.Incarnation
}

// handleLeaderMessage handles an append or a heartbeat.
func (c *Core) handleLeaderMessage(m *message) {
	kind, isStorable := election.Heartbeat, c.checkStamps(m)
	if m.kind == kindAppend {
		kind = election.Append
	}
	isDelivered := c.consultElection(kind, m)
	if m.term == c.election.GetLeader().Term {
		c.leaderID = makeRaftID(m.peer, m.fromIncarnation)
		c.catchUp.RaiseTarget(m.senderCommit)
		if m.kind == kindHeartbeat {
			c.leaderClock.addHeartbeat(m.term, clockSample{rawOffset: c.now.getClockOffset(m.clock), pathRoundTrip: m.pathRoundTrip})
		}
	}
	if !isDelivered || !isStorable || !c.isAddressee(m) {
		return
	}
	if m.kind == kindAppend {
		if c.disk.pendingBytes < maxPendingBytes {
			c.catchUp.RecordAppend(c.now.Monotonic)
			c.step(m.toRaft(c.raft.id))
		}
		return
	}
	if committed := (entryID{Term: m.entry.Term, Index: m.commit}); m.term >= c.disk.state.Term && m.commit > c.position.Index && !c.hasDurableEntry(committed) {
		// The leader sends only a commit index that this id acknowledged, so the disk is an old copy, and the library
		// would panic. The replica keeps its id, which a majority may need, and fetches the entry like those of its check.
		if check := &c.recovery.check; check.floor.Precedes(committed) {
			c.config.Logger.Warn("raft log lacks an entry that this replica acknowledged", "index", committed.Index, "term", committed.Term)
			check.floor = committed
		}
		return
	}
	c.step(m.toRaft(c.raft.id))
	c.refreshAcknowledgement(m)
}

// TakeOutput returns the effects of the inputs since the last call. After an
// error the Core is unusable.
func (c *Core) TakeOutput() (Output, error) {
	c.processReady()
	for c.raft.node == nil && c.disk.isIdle() && c.failure == nil && c.resume() {
		c.processReady()
	}
	if c.raft.node != nil && !c.raft.isLeader {
		c.sendFetch(c.catchUp.Continue(c.getCatchUpView()))
	}
	output := c.output
	output.Write = c.disk.takeBatch()
	c.output = Output{}
	return output, c.failure
}

// GetPosition returns the last entry that is committed and durable here.
func (c *Core) GetPosition() Position {
	return c.position
}

func (c *Core) cacheMembership() {
	c.voters = c.position.Membership.ListReplicas(RoleVoter)
	c.replicaCount = len(c.position.Membership.ListReplicas(RoleNonVoter))
	c.halfSize = len(c.position.Membership.ListVoters(IncomingHalf))
	c.recovery.isLost = map[uint32]bool{} // A change may have given those replicas new ids.
}

func (c *Core) send(m *message) {
	encoded := m.encode(c.config.Self)
	// A failover waits for the votes and for the first commit of the new term.
	encoded.Urgent = m.kind < kindQuery && m.term > c.position.Term
	c.output.Messages = append(c.output.Messages, encoded)
}

// fail records err, if it is the first error.
func (c *Core) fail(err error) {
	if c.failure == nil {
		c.failure = err
	}
}

// setTime makes a leader or candidate resign when its wall clock steps, before
// it can stamp a block with the new time. The next election checks its clock.
func (c *Core) setTime(now Time) {
	step := c.now.getClockOffset(now.Wall) - (now.Monotonic - c.now.Monotonic)
	c.now = now
	c.clockStep.update(now)
	if step.Abs() > ClockTolerance/2 && c.raft.node != nil && !c.isFollower() {
		c.config.Logger.Warn("resigning because the wall clock stepped", "step", step)
		c.stopRaft()
	}
}
