package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// The properties that the simulation checks.
var (
	errTwoLeaders   = errors.New("two leaders in one term")
	errDisagreement = errors.New("replicas disagree on a committed entry")
	errNotDurable   = errors.New("block committed without a durable majority")
	errTimestamp    = errors.New("block has a wrong timestamp")
	errStaleNonce   = errors.New("certified header is older than its nonce")
	errMessageStorm = errors.New("message budget exceeded")
	errDuplicate    = errors.New("payload or change committed twice")
	errReusedID     = errors.New("raft id assigned twice")
	errAbandonedID  = errors.New("raft id abandoned without a data loss")
	errTimeLimit    = errors.New("time limit exceeded")
	errNoProgress   = errors.New("no progress")
)

// nonceAgeLimit is the documented bound on how much a nonce exchange may set a client's time back.
const nonceAgeLimit = 2 * time.Second

type entryID struct{ index, term uint64 }

// history is what all replicas together have done.
type history struct {
	// newest is the state after the highest block, and headers[h] the header at height h.
	newest  applicationState
	headers []certificate.Header
	// blockTerms[h] is the term of the block at height h.
	blockTerms []uint64
	// terms holds the term of each index that was seen committed.
	terms        map[uint64]uint64
	leaders      map[uint64]uint32
	payloads     map[certificate.Hash]bool
	payloadBytes int
	// payloadTimes[n-1] is the true wall clock at which payload n was built.
	payloadTimes []int64
	// writers lists the replicas that have stored each entry.
	writers map[entryID][]uint32
	// leastVoterCount is the smallest voter count so far.
	leastVoterCount int
	// incarnations holds each replica's highest adopted incarnation.
	incarnations map[uint32]uint32
	// transitions holds the epochs whose last header has a certificate.
	transitions    map[uint64]bool
	stateSyncCount int
}

func newHistory(initial applicationState) history {
	return history{
		newest: initial, headers: []certificate.Header{initial.header}, blockTerms: []uint64{1}, leastVoterCount: initial.signers.Len(),
		terms: map[uint64]uint64{}, leaders: map[uint64]uint32{}, payloads: map[certificate.Hash]bool{},
		writers: map[entryID][]uint32{}, incarnations: map[uint32]uint32{}, transitions: map[uint64]bool{},
	}
}

func (h *history) recordWrite(replica uint32, entries []*raftpb.Entry) {
	for _, entry := range entries {
		if id := (entryID{entry.GetIndex(), entry.GetTerm()}); !slices.Contains(h.writers[id], replica) {
			h.writers[id] = append(h.writers[id], replica)
		}
	}
}

func (c *cluster) checkStatus(p *process, previous consensus.Status) {
	h, status, replica := &c.history, p.status, p.machine.index
	if status.Phase != previous.Phase || status.Term != previous.Term || status.Leader != previous.Leader || status.HasLeader != previous.HasLeader {
		c.tracef("replica %d: %+v", replica, status)
	}
	if p.isLeader() {
		if other, found := h.leaders[status.Term]; found && other != replica {
			c.check(fmt.Errorf("%w: replicas %d and %d in term %d", errTwoLeaders, other, replica, status.Term))
		}
		if storedTerm := p.log.GetState().Term; storedTerm != status.Term {
			c.check(fmt.Errorf("%w: replica %d leads term %d with term %d on its disk, and could lead it again after a crash", errTwoLeaders, replica, status.Term, storedTerm))
		}
		h.leaders[status.Term] = replica
	}
	if status.Incarnation != previous.Incarnation && status.Incarnation != 0 {
		if status.Incarnation <= max(h.incarnations[replica], 1) {
			c.check(fmt.Errorf("%w: replica %d adopted incarnation %d after %d", errReusedID, replica, status.Incarnation, h.incarnations[replica]))
		}
		h.incarnations[replica] = status.Incarnation
	}
	if status.Incarnation == 0 && previous.Incarnation != 0 && !p.machine.hasLostData {
		c.check(fmt.Errorf("%w: replica %d", errAbandonedID, replica))
	}
	if status.CommitIndex != previous.CommitIndex {
		position := p.core.GetPosition()
		if term, found := h.terms[position.Index]; found && term != position.Term {
			c.check(fmt.Errorf("%w: replica %d has term %d at index %d, expected %d", errDisagreement, replica, position.Term, position.Index, term))
		}
		h.terms[position.Index] = position.Term
	}
}

// checkBlock checks the block that p has just executed.
func (c *cluster) checkBlock(p *process, block consensus.Block) {
	h, header := &c.history, p.state.header
	if block.Height < uint64(len(h.headers)) {
		if header != h.headers[block.Height] {
			c.check(fmt.Errorf("%w: replica %d executed another block at height %d", errDisagreement, p.machine.index, block.Height))
		}
		return
	}
	if header.PreviousHash != h.newest.header.Hash() || block.Height != h.newest.header.Height+1 {
		c.check(fmt.Errorf("%w: block %d of replica %d does not extend height %d", errDisagreement, block.Height, p.machine.index, h.newest.header.Height))
	}
	if writers := h.writers[entryID{block.Index, block.Term}]; len(writers) <= h.leastVoterCount/2 {
		c.check(fmt.Errorf("%w: height %d is stored on %v of %d voters", errNotDurable, block.Height, writers, h.leastVoterCount))
	}
	if lead := time.Duration(block.Timestamp-c.getTrueWall()) * time.Microsecond; lead > consensus.ClockTolerance || block.Timestamp <= h.newest.header.Timestamp {
		c.check(fmt.Errorf("%w: height %d has %d, %v ahead of the true time, after %d", errTimestamp, block.Height, block.Timestamp, lead, h.newest.header.Timestamp))
	}
	if h.payloads[header.StateRoot] || (block.Change != nil && block.Change.Sequence != h.newest.position.Membership.ChangeCount+1) {
		c.check(fmt.Errorf("%w: height %d", errDuplicate, block.Height))
	}
	if block.Payload != nil {
		h.payloads[header.StateRoot] = true
		h.payloadBytes += len(block.Payload)
	}
	h.newest, h.headers, h.blockTerms = p.state, append(h.headers, header), append(h.blockTerms, block.Term)
	h.leastVoterCount = min(h.leastVoterCount, p.state.signers.Len())
}

func (c *cluster) checkCertificate(verified *certificate.Certificate) {
	h, header := &c.history, verified.Header
	if header.Height >= uint64(len(h.headers)) || header != h.headers[header.Height] {
		c.check(fmt.Errorf("%w: certificate at height %d", errDisagreement, header.Height))
	} else if header.NextSignerSetHash != h.headers[header.Height-1].NextSignerSetHash {
		h.transitions[header.Epoch] = true
	}
	if header.NonceRoot == emptyNonceRoot {
		return
	}
	if age := time.Duration(h.payloadTimes[binary.BigEndian.Uint64(header.NonceRoot[:])-1]-header.Timestamp) * time.Microsecond; age > nonceAgeLimit {
		c.check(fmt.Errorf("%w: by %v at height %d, expected at most %v", errStaleNonce, age, header.Height, nonceAgeLimit))
	}
}

// isCurrent reports whether m is active and serves a block stamped after since.
func (c *cluster) isCurrent(m *machine, since int64) bool {
	return m.process != nil && m.process.status.Phase == consensus.PhaseActive && m.process.certified.Timestamp > since
}

// areMembersCurrent is isCurrent for all members that are up.
func (c *cluster) areMembersCurrent(since int64) bool {
	return !slices.ContainsFunc(c.machines, func(m *machine) bool {
		return m.process != nil && !m.process.isPaused && !c.isCurrent(m, since) &&
			c.history.newest.position.Membership.GetMember(m.index).Role != consensus.RoleNone
	})
}

// requireProgress runs until all members that are up serve a new block, new
// payloads are committed and no membership change is pending.
func (c *cluster) requireProgress(timeout time.Duration) {
	since, payloadCount := c.getTrueWall()+consensus.ClockTolerance.Microseconds(), len(c.history.payloads)
	if c.runUntil(timeout, func() bool {
		return len(c.history.payloads) > payloadCount && c.history.newest.header.Timestamp > since &&
			c.pendingChange.Sequence <= c.history.newest.position.Membership.ChangeCount && c.areMembersCurrent(since)
	}) {
		return
	}
	var statuses strings.Builder
	for _, m := range c.machines[:min(len(c.machines), 16)] {
		if m.process != nil {
			fmt.Fprintf(&statuses, "\nreplica %d: executed %d, certified %d, %+v", m.index, m.process.state.header.Height, m.process.certified.Height, m.process.status)
		}
	}
	c.check(fmt.Errorf("%w within %v, membership %v:%s", errNoProgress, timeout, c.history.newest.position.Membership, &statuses))
}
