package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// MaxPayloadBytes bounds the payload of one block.
const MaxPayloadBytes = 8 << 20

// A command is the data of an EntryNormal (a block) or the context of an
// EntryConfChange (a change or joins):
//
//	version (1) | kind (1) | leader's clock in microseconds (8) | body
//
// The library adds an empty EntryNormal when a term starts, and an empty
// EntryConfChangeV2 to leave a joint configuration.
const (
	commandVersion     = 1
	commandHeaderBytes = 10
)

type commandKind uint8

const (
	commandNone commandKind = iota
	commandBlock
	commandChange
	commandJoins
)

type command struct {
	kind      commandKind
	timestamp int64
	payload   []byte
	change    Change
	joins     []join
}

// Block is a committed block.
type Block struct {
	// Position includes this block. Heights are consecutive, and timestamps
	// strictly increase.
	Position
	// Payload is a result of Config.BuildPayload, or nil in an empty block.
	Payload []byte
	// Change, if not nil, takes effect in Raft at this block, which is empty.
	Change *Change
	// IsLate means that the block may have reached this replica more than
	// MaxClockLag after its timestamp. It differs between replicas.
	IsLate bool
}

func (c command) encode() []byte {
	data := append(make([]byte, 0, commandHeaderBytes+len(c.payload)), commandVersion, byte(c.kind))
	data = binary.BigEndian.AppendUint64(data, uint64(c.timestamp))
	switch c.kind {
	case commandBlock:
		data = append(data, c.payload...)
	case commandChange:
		data = appendUvarints(data, c.change.Sequence, uint64(c.change.Replica), uint64(c.change.Role))
		if c.change.IsSwap {
			data = appendUvarints(data, uint64(c.change.Replaced))
		}
	case commandJoins:
		for _, request := range c.joins {
			data = appendUvarints(data, uint64(request.replica), uint64(request.replaces), request.token)
		}
	}
	return data
}

// decodeCommand returns a command of kind commandNone for the library's entries.
func decodeCommand(entry *raftpb.Entry) (command, error) {
	data := entry.GetData()
	if len(data) == 0 || entry.GetType() == raftpb.EntryConfChangeV2 {
		return command{}, nil
	}
	isConfChange := entry.GetType() == raftpb.EntryConfChange
	if isConfChange {
		var change raftpb.ConfChange
		if err := proto.Unmarshal(data, &change); err != nil {
			return command{}, fmt.Errorf("decode raft entry %d: %w", entry.GetIndex(), err)
		}
		data = change.GetContext()
	}
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != commandVersion {
		reader.Failf("version is %d, expected %d", version, commandVersion)
	}
	result := command{kind: commandKind(reader.ReadUint8()), timestamp: int64(reader.ReadUint64())}
	switch {
	case result.kind == commandBlock && !isConfChange:
		if reader.Remaining() > 0 {
			result.payload = reader.ReadBytes(reader.Remaining())
		}
	case result.kind == commandChange && isConfChange:
		result.change = Change{Sequence: reader.ReadUvarint(), Replica: readReplica(&reader), Role: Role(reader.ReadCount("role", int(RoleVoter)))}
		if reader.Remaining() > 0 {
			result.change.IsSwap, result.change.Replaced = true, readReplica(&reader)
		}
	case result.kind == commandJoins && isConfChange:
		for reader.Remaining() > 0 {
			result.joins = append(result.joins, join{replica: readReplica(&reader), replaces: readIncarnation(&reader), token: reader.ReadUvarint()})
		}
	default:
		reader.Failf("command kind %d is not valid in an entry of type %s", result.kind, entry.GetType())
	}
	if err := reader.Finish(); err != nil {
		return command{}, fmt.Errorf("decode raft entry %d: %w", entry.GetIndex(), err)
	}
	return result, nil
}

func readReplica(reader *codec.Reader) uint32 {
	return uint32(reader.ReadCount("replica", MaxReplicas-1))
}

// advance moves p past the next committed entry, which is known to be committed
// in commitTerm. It returns the entry's command, reduced to what took effect.
// The result depends only on the log.
func (p *Position) advance(entry *raftpb.Entry, commitTerm uint64) (command, error) {
	applied, err := decodeCommand(entry)
	if err != nil {
		return command{}, err
	}
	p.Index, p.Term, p.CommitTerm = entry.GetIndex(), entry.GetTerm(), max(p.CommitTerm, commitTerm)
	switch {
	case entry.GetType() == raftpb.EntryConfChangeV2:
		p.Membership = p.Membership.leaveJoint()
	case entry.GetType() == raftpb.EntryConfChange && p.Membership.IsJoint():
		return command{}, nil
	case applied.kind == commandJoins:
		p.Membership, applied.joins = p.Membership.applyJoins(applied.joins)
	case applied.kind == commandChange:
		if p.Membership.checkChange(applied.change) != nil {
			return command{}, nil
		}
		p.Membership = p.Membership.applyChange(applied.change)
	}
	if applied.isBlock() {
		p.Height++
		p.Timestamp = max(applied.timestamp, p.Timestamp+1)
	}
	return applied, nil
}

func (c command) isBlock() bool {
	return c.kind == commandBlock || c.kind == commandChange
}
