package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/election"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const positionVersion = 1

// Position is the consensus state after a committed entry. The application
// stores it with each checkpoint. The zero Position precedes genesis.
type Position struct {
	// Index and Term identify the Raft entry.
	Index, Term uint64
	// CommitTerm is a term in which the entry was known to be committed. It is
	// the only field that differs between replicas. A replica that continues
	// from this position must not follow the leader of an earlier term.
	CommitTerm uint64
	// Height and Timestamp, in microseconds since the Unix epoch, are those
	// of the last block.
	Height     uint64
	Timestamp  int64
	Membership Membership
}

// CommittedEntry identifies a committed Raft entry by the fields of its Position. The zero value identifies none.
type CommittedEntry struct{ Index, Term, CommitTerm uint64 }

// Genesis describes the first state of a new or restored cluster.
type Genesis struct {
	Voters, NonVoters []uint32
	// Height and Timestamp are those of the initial state. The first block
	// has the next height and a later timestamp.
	Height    uint64
	Timestamp int64
	// ChangeCount is the number of membership changes in the initial state.
	ChangeCount uint64
}

// NewGenesisPosition returns the position from which every replica starts.
func NewGenesisPosition(genesis Genesis) (Position, error) {
	if len(genesis.Voters) == 0 {
		return Position{}, errors.New("genesis has no voter")
	}
	var members []Member
	for role, replicas := range [][]uint32{RoleNonVoter: genesis.NonVoters, RoleVoter: genesis.Voters} {
		for _, replica := range replicas {
			if replica >= MaxReplicas {
				return Position{}, fmt.Errorf("genesis has replica index %d, expected less than %d", replica, MaxReplicas)
			}
			members = append(members, make([]Member, max(0, int(replica)+1-len(members)))...)
			if members[replica].Role != RoleNone {
				return Position{}, fmt.Errorf("genesis lists replica %d twice", replica)
			}
			members[replica] = Member{Role: Role(role), Incarnation: 1}
		}
	}
	return Position{
		Index: 1, Term: 1, CommitTerm: 1,
		Height: genesis.Height, Timestamp: genesis.Timestamp,
		Membership: Membership{ChangeCount: genesis.ChangeCount, Members: members},
	}, nil
}

// Encode returns the input of DecodePosition.
func (p Position) Encode() []byte {
	data := appendUvarints([]byte{positionVersion}, p.Index, p.Term, p.CommitTerm, p.Height, uint64(p.Timestamp),
		p.Membership.ChangeCount, uint64(len(p.Membership.Members)))
	for _, member := range p.Membership.Members {
		data = appendUvarints(data, uint64(member.Role), uint64(member.Incarnation), encodeBool(member.Replacing)|uint64(member.Half)<<1)
	}
	return data
}

// DecodePosition parses the result of Position.Encode.
func DecodePosition(data []byte) (Position, error) {
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != positionVersion {
		reader.Failf("version is %d, expected %d", version, positionVersion)
	}
	position := Position{
		Index: reader.ReadUvarint(), Term: reader.ReadUvarint(), CommitTerm: reader.ReadUvarint(),
		Height: reader.ReadUvarint(), Timestamp: int64(reader.ReadUvarint()),
		Membership: Membership{ChangeCount: reader.ReadUvarint()},
	}
	position.Membership.Members = make([]Member, reader.ReadCount("member count", min(MaxReplicas, reader.Remaining())))
	for replica := range position.Membership.Members {
		member := Member{
			Role:        Role(reader.ReadCount("role", int(RoleVoter))),
			Incarnation: readIncarnation(&reader),
		}
		flags := reader.ReadCount("joint configuration flags", int(OutgoingHalf)<<1)
		member.Replacing, member.Half = flags&1 == 1, Half(flags>>1)
		if (member.Role != RoleNone && member.Incarnation == 0) || (member.Replacing && (member.Role != RoleVoter || member.Incarnation < 2)) ||
			(member.Half != BothHalves && (member.Role != RoleVoter || member.Replacing)) {
			reader.Failf("replica %d has the inconsistent state %+v", replica, member)
		}
		position.Membership.Members[replica] = member
	}
	if position.Index == 0 || position.Term == 0 || position.CommitTerm < position.Term {
		reader.Failf("index %d, term %d and commit term %d are inconsistent", position.Index, position.Term, position.CommitTerm)
	}
	if len(position.Membership.ListVoters(OutgoingHalf)) == 0 || len(position.Membership.ListVoters(IncomingHalf)) == 0 {
		reader.Failf("membership has no voter")
	}
	if err := reader.Finish(); err != nil {
		return Position{}, fmt.Errorf("decode consensus position: %w", err)
	}
	return position, nil
}

// IsEquivalent reports whether p and other differ at most in CommitTerm.
func (p Position) IsEquivalent(other Position) bool {
	other.CommitTerm = p.CommitTerm
	return bytes.Equal(p.Encode(), other.Encode())
}

func (p Position) toBase() raftlog.Base {
	return raftlog.Base{Index: p.Index, Term: p.Term, Data: p.Encode()}
}

type entryID = election.EntryID

func (p Position) getEntryID() entryID {
	return entryID{Term: p.Term, Index: p.Index}
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func readIncarnation(reader *codec.Reader) uint32 {
	return uint32(reader.ReadCount("incarnation", math.MaxInt32))
}
