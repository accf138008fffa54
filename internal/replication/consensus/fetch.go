package consensus

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/replication/catchup"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

// Fetch is a peer's request for committed entries.
type Fetch struct {
	self                uint32
	skipBytes, maxBytes int
	response            message
}

// GetIndex returns the index after which the peer needs entries.
func (f Fetch) GetIndex() uint64 {
	return f.response.entry.Index
}

// BuildResponse reads the requested entries. It may run on any goroutine.
func (f Fetch) BuildResponse(log *raftlog.Log) (relay.Message, error) {
	response := &f.response
	previous, excessBytes, err := log.Skip(raftlog.Base{Index: response.entry.Index, Term: response.entry.Term}, response.senderCommit, f.skipBytes)
	if err == nil {
		response.entry = entryID{Term: previous.Term, Index: previous.Index}
		response.entries, err = log.Read(previous.Index, response.senderCommit, f.maxBytes-excessBytes)
	}
	if errors.Is(err, raftlog.ErrCompacted) {
		response.reject, err = true, nil
	}
	return response.encode(f.self), err
}

func (c *Core) acceptFetch(m *message) {
	c.output.Fetches = append(c.output.Fetches, Fetch{
		self: c.config.Self, skipBytes: int(min(m.rejectHint, catchup.MaxWindowBytes)), maxBytes: int(min(m.commit, catchup.MaxPageBytes)),
		response: message{kind: kindEntries, peer: m.peer, term: c.position.CommitTerm, entry: m.entry, rejectHint: m.rejectHint, senderCommit: c.position.Index},
	})
}
