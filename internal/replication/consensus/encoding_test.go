package consensus

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

func TestGenesisRejectsBadMembers(t *testing.T) {
	for _, genesis := range []Genesis{{}, {Voters: []uint32{0, 0}}, {Voters: []uint32{1}, NonVoters: []uint32{1}}, {Voters: []uint32{MaxReplicas}}} {
		if _, err := NewGenesisPosition(genesis); err == nil {
			t.Errorf("%+v was accepted", genesis)
		}
	}
}

// A position comes from a peer's checkpoint, so any that decodes must be usable.
func FuzzDecodePosition(f *testing.F) {
	genesis, err := NewGenesisPosition(Genesis{Voters: []uint32{0, 2, 3}, NonVoters: []uint32{4}, Height: 7, Timestamp: 9})
	requireNoError(f, err)
	f.Add(genesis.Encode())
	genesis.Membership, _ = genesis.Membership.applyJoins([]join{{replica: 0, replaces: 1}, {replica: 4, replaces: 1}})
	f.Add(genesis.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		position, err := DecodePosition(data)
		if err != nil {
			return
		}
		if !bytes.Equal(position.Encode(), data) {
			t.Fatalf("%x encodes as %x", data, position.Encode())
		}
		log, err := raftlog.Open(vfs.NewMem(), testDirectory)
		requireNoError(t, err)
		requireNoError(t, BootstrapLog(log, position))
		core, err := NewCore(CoreConfig{Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, log, Time{})
		requireNoError(t, err)
		_, err = core.TakeOutput()
		requireNoError(t, err)
	})
}

func FuzzDecodeMessage(f *testing.F) {
	for _, entry := range []*raftpb.Entry{
		{Term: new(uint64(2)), Data: command{kind: commandBlock, payload: []byte("a")}.encode()},
		{Term: new(uint64(2)), Type: raftpb.EntryConfChange.Enum(), Data: append([]byte{0x22, 13}, command{kind: commandChange}.encode()...)},
		{Term: new(uint64(2)), Type: raftpb.EntryConfChange.Enum(), Data: append([]byte{0x22, 13}, command{kind: commandJoins, joins: []join{{}}}.encode()...)},
	} {
		seed := (&message{kind: kindAppend, fromIncarnation: 1, term: 2, entries: []*raftpb.Entry{entry}}).encode(1)
		_, err := decodeMessage(seed)
		requireNoError(f, err)
		f.Add(seed.Payload, seed.Bodies[0])
	}
	f.Fuzz(func(t *testing.T, payload, body []byte) {
		for _, bodies := range [][][]byte{nil, {body}} {
			decoded, err := decodeMessage(relay.Message{Payload: payload, Bodies: bodies})
			if err == nil && !bytes.Equal(decoded.encode(0).Payload, payload) {
				t.Fatalf("%x encodes as %x", payload, decoded.encode(0).Payload)
			}
		}
	})
}

func TestRetentionKeepsHeldEntriesForABoundedTime(t *testing.T) {
	retention, base := NewRetention(time.Minute), raftlog.Base{}
	addCheckpoint := func(minute uint64) uint64 {
		base, _ = retention.AddCheckpoint(Position{Index: minute, Timestamp: int64(minute) * time.Minute.Microseconds()}, base)
		return base.Index
	}
	release := retention.AddHold(Position{Index: 2})
	limit := uint64(MaxRetention / time.Minute)
	for minute := uint64(1); minute < 2*limit; minute++ {
		if actual, expected := addCheckpoint(minute), max(min(minute-1, 2), max(minute, limit)-limit); actual != expected {
			t.Fatalf("base at minute %d is %d, expected %d", minute, actual, expected)
		}
	}
	release()
	if actual := addCheckpoint(2 * limit); actual != 2*limit-1 {
		t.Fatalf("base after the release is %d, expected %d", actual, 2*limit-1)
	}
}

// Each checkpoint has the index of its minute, and the state is as large as the log of retainedMinutes.
func TestRetentionFollowsTheSizeOfTheState(t *testing.T) {
	for retainedMinutes, expected := range map[uint64]uint64{0: 1, 60: 60, 150: 90} {
		retention, base := NewRetention(DefaultRetention), raftlog.Base{}
		const lastMinute = 200
		for minute := uint64(1); minute <= lastMinute; minute++ {
			retention.tailIndex = minute - min(retainedMinutes, minute)
			base, _ = retention.AddCheckpoint(Position{Index: minute, Timestamp: int64(minute) * time.Minute.Microseconds()}, base)
		}
		if actual := lastMinute - base.Index; actual != expected {
			t.Errorf("a state of %d minutes of log keeps %d minutes, expected %d", retainedMinutes, actual, expected)
		}
	}
}
