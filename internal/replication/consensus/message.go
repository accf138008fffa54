package consensus

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const messageVersion = 2

type messageKind uint8

const (
	// The Raft messages. Their fields have the library's meaning, except that
	// a heartbeat's entry.term is the term of the entry at commit, that a
	// granted vote repeats the entry of its request and has the voter's last index in rejectHint,
	// and that the rejection of a
	// pre-vote gives the voter's last entry.
	kindAppend messageKind = iota
	kindAppendResponse
	kindHeartbeat
	kindHeartbeatResponse
	kindPreVote
	kindPreVoteResponse
	kindVote
	kindVoteResponse
	kindTimeoutNow
	// kindQuery starts the start-up check. kindAnswer repeats its token, and
	// gives the sender's term, the highest entry it knows to be committed, last and changeCount.
	// A leader adds its last index in commit. A replica without a Raft id only sets reject.
	kindQuery
	kindAnswer
	// kindFetch asks for the committed entries that start in a page of commit bytes, rejectHint bytes after entry.
	// kindEntries repeats rejectHint, and gives them with the entry before them and the sender's term. It repeats entry
	// and sets reject if they are compacted.
	kindFetch
	kindEntries
	// kindJoin asks the leader to replace fromIncarnation, and gives a token.
	kindJoin
	// kindNomination asks a voter whose log is longer than that of the sender, a candidate in term, to campaign.
	kindNomination
	// kindOpening repeats the token of a kindQuery that its sender cannot answer yet.
	kindOpening
)

// getRaftTypes returns the library's message types, indexed by messageKind.
func getRaftTypes() [kindQuery]raftpb.MessageType {
	return [...]raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
	}
}

// message is everything that replicas send on relay.ChannelConsensus. The
// payload omits the replica indexes and the entries' data, so that the relay
// tree can merge equal payloads and send each entry once per link.
type message struct {
	kind messageKind
	// peer is the receiver of an outgoing message and the sender of an
	// incoming one.
	peer                           uint32
	fromIncarnation, toIncarnation uint32
	term                           uint64
	entry                          entryID
	commit                         uint64
	reject                         bool
	rejectHint                     uint64
	// last is the end of a voter's log, and changeCount that of the sender's Membership. Only kindAnswer has them.
	last        entryID
	changeCount uint64
	// isUnconfirmed marks a vote, an acknowledgement or an answer of a replica whose disk may be an old copy.
	isUnconfirmed bool
	// isForHandover is election.Message.IsForHandover.
	isForHandover bool
	// senderCommit is the sender's Position.Index. Unlike commit, it does not
	// depend on the receiver's log.
	senderCommit uint64
	// clock is the wall clock of a leader or a candidate, in microseconds.
	clock int64
	// campaignAge is by how much clock follows that of the first copy of a pre-vote. Only kindPreVote has it.
	campaignAge time.Duration
	// isRetry is election.Message.IsRetry. Only kindTimeoutNow has it.
	isRetry bool
	token   uint64
	// roundTrip and pathRoundTrip are those of an incoming relay.Message.
	roundTrip, pathRoundTrip time.Duration
	// entries follow entry.
	entries []*raftpb.Entry
}

func (m *message) encode(self uint32) relay.Message {
	payload := appendUvarints(append(make([]byte, 0, 40), messageVersion, byte(m.kind)),
		uint64(m.fromIncarnation), uint64(m.toIncarnation), m.term, m.entry.Term, m.entry.Index, m.commit,
		encodeBool(m.reject), m.rejectHint, m.senderCommit, uint64(m.clock), m.token, encodeBool(m.isUnconfirmed), encodeBool(m.isForHandover))
	switch m.kind {
	case kindAnswer:
		payload = appendUvarints(payload, m.last.Term, m.last.Index, m.changeCount)
	case kindPreVote:
		payload = appendUvarints(payload, uint64(m.campaignAge.Microseconds()))
	case kindTimeoutNow:
		payload = appendUvarints(payload, encodeBool(m.isRetry))
	}
	var bodies [][]byte
	for _, entry := range m.entries {
		payload = appendUvarints(payload, entry.GetTerm(), uint64(entry.GetType()))
		bodies = append(bodies, entry.GetData())
	}
	return relay.Message{
		From: self, To: m.peer, Channel: relay.ChannelConsensus,
		Bulk: m.kind == kindAppend || m.kind == kindEntries, IsBroadcast: m.kind == kindAppend, Payload: payload, Bodies: bodies,
	}
}

func decodeMessage(input relay.Message) (message, error) {
	reader := codec.NewReader(input.Payload)
	if version := reader.ReadUint8(); version != messageVersion {
		reader.Failf("version is %d, expected %d", version, messageVersion)
	}
	m := message{
		kind: messageKind(reader.ReadCount("kind", int(kindOpening))), peer: input.From, roundTrip: input.RoundTrip, pathRoundTrip: input.PathRoundTrip,
		fromIncarnation: readIncarnation(&reader), toIncarnation: readIncarnation(&reader),
		term: reader.ReadUvarint(), entry: entryID{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()},
		commit: reader.ReadUvarint(), reject: reader.ReadCount("reject flag", 1) == 1, rejectHint: reader.ReadUvarint(),
		senderCommit: reader.ReadUvarint(), clock: int64(reader.ReadUvarint()), token: reader.ReadUvarint(),
		isUnconfirmed: reader.ReadCount("unconfirmed flag", 1) == 1, isForHandover: reader.ReadCount("handover flag", 1) == 1,
	}
	switch m.kind {
	case kindAnswer:
		m.last = entryID{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
		m.changeCount = reader.ReadUvarint()
	case kindPreVote:
		m.campaignAge = time.Duration(reader.ReadCount("campaign age", math.MaxInt32)) * time.Microsecond
	case kindTimeoutNow:
		m.isRetry = reader.ReadCount("retry flag", 1) == 1
	}
	if m.kind < kindQuery && (m.term == 0 || m.fromIncarnation == 0) {
		reader.Failf("raft message has term %d and incarnation %d, expected both above 0", m.term, m.fromIncarnation)
	}
	previous := m.entry
	for _, body := range input.Bodies {
		id := entryID{Term: reader.ReadUvarint(), Index: previous.Index + 1}
		kind := raftpb.EntryType(reader.ReadCount("entry type", int(raftpb.EntryConfChangeV2)))
		if !previous.Precedes(id) || id.Term > m.term {
			reader.Failf("entry %d has term %d, expected %d to %d", id.Index, id.Term, previous.Term, m.term)
		}
		entry := &raftpb.Entry{Index: new(id.Index), Term: new(id.Term), Type: kind.Enum(), Data: body}
		if _, err := decodeCommand(entry); err != nil {
			reader.Failf("%v", err)
		}
		m.entries, previous = append(m.entries, entry), id
	}
	if err := reader.Finish(); err != nil {
		return message{}, fmt.Errorf("decode consensus message from replica %d: %w", input.From, err)
	}
	return m, nil
}

// toRaft converts an incoming Raft message.
func (m *message) toRaft(receiverID uint64) *raftpb.Message {
	var context []byte
	if m.kind == kindVote {
		// Leases apply to pre-votes only, so no vote request waits for the library's.
		context = []byte("CampaignTransfer")
	}
	return &raftpb.Message{
		Type: getRaftTypes()[m.kind].Enum(), From: new(makeRaftID(m.peer, m.fromIncarnation)), To: new(receiverID),
		Term: new(m.term), LogTerm: new(m.entry.Term), Index: new(m.entry.Index), Commit: new(m.commit),
		Reject: new(m.reject), RejectHint: new(m.rejectHint), Entries: m.entries, Context: context,
	}
}
