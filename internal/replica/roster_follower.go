package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
)

const (
	// rosterPollInterval is the time between two requests for a membership proof.
	rosterPollInterval = time.Second
	// soleVoterPollInterval replaces it in the start-up check of a sole voter, which lasts only 2 s.
	soleVoterPollInterval = 150 * time.Millisecond
	// peerCallTimeout covers a call on a new connection over a slow link.
	peerCallTimeout = 10 * time.Second
)

// rosterFollower updates the roster from the membership proofs of other replicas. Execution does that too, but a replica
// that has missed changes may need the current members before it can sync, fetch the log or finish its start-up check.
//
// The certificate of a proof also tells a replica how far it is behind. It hears no other that it can verify while the
// quorum needs its signature, or before it has executed the changes that it has missed.
type rosterFollower struct {
	replica *Replica
	// removed is closed once a peer has proven that this replica's removal is complete.
	removed       chan struct{}
	reportRemoval func()
	// extended has a value after a proof has extended the roster.
	extended chan struct{}
	// rollbacks has an error of checkRollback.
	rollbacks chan error
}

func newRosterFollower(r *Replica) *rosterFollower {
	removed := make(chan struct{})
	return &rosterFollower{
		replica: r, removed: removed, reportRemoval: sync.OnceFunc(func() { close(removed) }),
		extended: make(chan struct{}, 1), rollbacks: make(chan error, 1),
	}
}

// run asks peers for proofs whenever the replica needs them, until ctx ends, the replica is removed, or the roster
// contradicts its log.
func (f *rosterFollower) run(ctx context.Context) error {
	r := f.replica
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for interval := time.Duration(0); ; {
		select {
		case <-time.After(interval):
		case <-f.extended:
		case err := <-f.rollbacks:
			return err
		case <-f.removed:
			return r.eraseKeys(ctx)
		case <-ctx.Done():
			return nil
		}
		if err := r.checkSecondChain(); err != nil {
			return err
		}
		var peers []uint32
		if interval = rosterPollInterval; r.isCheckingAsSoleVoter() {
			peers, interval = r.listPeerIndexes(), soleVoterPollInterval
		} else if f.NeedsIntroduction() {
			peers = r.selectRandomPeer()
		}
		for _, peer := range peers {
			calls.Go(func() {
				if proof := r.callPeer(ctx, peer, relay.ChannelMembership, f.encodeRequest()); len(proof) > 0 {
					f.ReceiveIntroduction(proof, true)
				}
			})
		}
	}
}

// selectRandomPeer returns one index of listPeerIndexes, or none if that is empty.
func (r *Replica) selectRandomPeer() []uint32 {
	peers := r.listPeerIndexes()
	if len(peers) == 0 {
		return nil
	}
	return []uint32{peers[rand.IntN(len(peers))]}
}

// callRandomPeer returns nil on failure.
func (r *Replica) callRandomPeer(ctx context.Context, channel relay.Channel, request []byte) []byte {
	peers := r.selectRandomPeer()
	if len(peers) == 0 {
		return nil
	}
	return r.callPeer(ctx, peers[0], channel, request)
}

// callPeer returns nil on failure.
func (r *Replica) callPeer(ctx context.Context, peer uint32, channel relay.Channel, request []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, _ := r.network.Call(ctx, peer, channel, request) // It is nil after an error.
	return response
}

// countRosterEntries grows with each update of roster.
func countRosterEntries(roster *membership.Roster) uint64 {
	return uint64(len(roster.Changes) + len(roster.EpochCertificates))
}

// encodeRequest returns countRosterEntries and the timestamp above which the replica needs a certificate, in 8 bytes each.
func (f *rosterFollower) encodeRequest() []byte {
	r, timestamp := f.replica, int64(math.MaxInt64)
	if node := r.node.Load(); node != nil && r.isCheckingAsSoleVoter() {
		timestamp = node.GetStatus().Timestamp // For checkRollback.
	} else if p := r.pipeline.Load(); p != nil && p.latest.Load() != nil {
		timestamp = max(r.quorumTimestamp.Load(), p.latest.Load().Header.Timestamp) + api.MaxReadyRootAge.Microseconds()
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, countRosterEntries(r.roster.Load())), uint64(timestamp))
}

// hasCertificateAfter reports whether the proof of this replica has a certificate whose timestamp is above timestamp.
func (f *rosterFollower) hasCertificateAfter(timestamp int64) bool {
	p := f.replica.pipeline.Load()
	if p == nil {
		return false
	}
	root := p.checkpointer.getNewestCertified()
	return root != nil && root.Header.Timestamp > timestamp
}

// serveProof answers the result of encodeRequest. The response is empty if the peer is a member and knows as much.
func (f *rosterFollower) serveProof(_ context.Context, peer uint32, request []byte) ([]byte, error) {
	if len(request) != 16 {
		return nil, fmt.Errorf("membership request has %d bytes, expected 16", len(request))
	}
	entryCount, timestamp := binary.BigEndian.Uint64(request), int64(binary.BigEndian.Uint64(request[8:]))
	roster := f.replica.roster.Load()
	members, err := roster.ListMembers()
	if err != nil || entryCount >= countRosterEntries(roster) && members[peer].Role != membership.Removed && !f.hasCertificateAfter(timestamp) {
		return nil, err
	}
	return f.GetIntroduction(), nil
}

// NeedsIntroduction implements relay.Introducer. A replica with a fresh root has executed every change, unless it
// has certified that root alone.
func (f *rosterFollower) NeedsIntroduction() bool {
	return f.replica.condition.Load().state != api.Stopped && (f.replica.CheckReady() != nil || f.replica.isSoleVoter())
}

// GetIntroduction implements relay.Introducer.
func (f *rosterFollower) GetIntroduction() []byte {
	p := f.replica.pipeline.Load()
	if p == nil {
		return nil
	}
	proof, _ := p.proveMembership() // It is nil after an error, and the peer asks again.
	return proof
}

// proveMembership returns the membership proof under the newest certified root, or else under the last checkpoint.
func (p *pipeline) proveMembership() ([]byte, error) {
	if root := p.publisher.getCertified(); root != nil {
		pin, err := root.Snapshot.Pin()
		if err != nil {
			return nil, err
		}
		defer pin.Release()
		return statesync.EncodeMembershipProof(root.Snapshot, root.getMetadata().Encode())
	}
	view, err := p.store.OpenView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return statesync.EncodeMembershipProof(view.Snapshot(), view.Metadata())
}

// ReceiveIntroduction implements relay.Introducer.
func (f *rosterFollower) ReceiveIntroduction(data []byte, isFromPeer bool) {
	r := f.replica
	roster := r.roster.Load()
	proven, err := statesync.VerifyMembershipProof(data, roster, r.genesis)
	if err != nil {
		r.logger.Debug("ignored a membership proof", "error", err) // A replica that is further behind sends those.
		return
	}
	// Only a peer is known to follow the same restore.
	if p := r.pipeline.Load(); p != nil && isFromPeer {
		p.addQuorumCertificate(proven.Metadata.Certificate)
	}
	isExtended, err := r.extendRoster(proven.Changes, proven.Metadata.Transitions)
	if isExtended && err == nil {
		r.logger.Info("learned of membership changes from a proof", "changes", len(proven.Changes), "height", proven.Metadata.Position.Height)
		select {
		case f.extended <- struct{}{}:
		default:
		}
		err = r.settleCompletedChanges(proven.Metadata.Position.Membership)
	}
	if err != nil {
		r.logger.Warn("cannot update the roster", "error", err)
	} else if isFromPeer && proven.ShowsRemoval(roster.Genesis, r.config.Index) {
		f.reportRemoval()
	} else if err := r.checkRollback(proven.Metadata.Certificate.Header.Height); err != nil && isFromPeer {
		select {
		case f.rollbacks <- err:
		default:
		}
	}
}
