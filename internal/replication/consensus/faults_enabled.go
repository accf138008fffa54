//go:build faultinjection

package consensus

import "github.com/proofjoin/proofjoin/internal/replication/relay"

// ClaimCommit returns outgoing as a dishonest leader sends it: an append declares its own entries committed.
func ClaimCommit(outgoing relay.Message) relay.Message {
	m, err := decodeMessage(outgoing)
	if err != nil || m.kind != kindAppend || len(m.entries) == 0 {
		return outgoing
	}
	m.peer, m.commit = outgoing.To, m.entry.Index+uint64(len(m.entries))
	m.senderCommit = m.commit
	return m.encode(outgoing.From)
}
