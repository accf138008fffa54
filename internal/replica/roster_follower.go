package replica

import (
	"context"
	"encoding/binary"
	"fmt"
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
	// peerCallTimeout covers a call on a new connection over a slow link.
	peerCallTimeout = 10 * time.Second
)

// rosterFollower updates the roster from the membership proofs of other replicas. Execution does that too, but a replica
// that has missed changes may need the current members before it can sync, fetch the log or finish its start-up check.
type rosterFollower struct {
	replica *Replica
	// removed is closed once a peer has proven that this replica's removal is complete.
	removed       chan struct{}
	reportRemoval func()
}

func newRosterFollower(r *Replica) *rosterFollower {
	removed := make(chan struct{})
	return &rosterFollower{replica: r, removed: removed, reportRemoval: sync.OnceFunc(func() { close(removed) })}
}

// run asks peers for proofs whenever the replica needs them, until ctx ends or the replica is removed.
func (f *rosterFollower) run(ctx context.Context) error {
	r := f.replica
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-time.After(rosterPollInterval):
		case <-f.removed:
			return r.eraseKeys(ctx)
		case <-ctx.Done():
			return nil
		}
		if f.NeedsIntroduction() {
			calls.Go(func() {
				request := binary.BigEndian.AppendUint64(nil, countRosterEntries(r.roster.Load()))
				if proof := r.callRandomPeer(ctx, relay.ChannelMembership, request); len(proof) > 0 {
					f.ReceiveIntroduction(proof, true)
				}
			})
		}
	}
}

// callRandomPeer returns nil on failure.
func (r *Replica) callRandomPeer(ctx context.Context, channel relay.Channel, request []byte) []byte {
	peers := r.listPeerIndexes()
	if len(peers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, _ := r.network.Call(ctx, peers[rand.IntN(len(peers))], channel, request) // It is nil after an error.
	return response
}

// countRosterEntries grows with each update of roster.
func countRosterEntries(roster *membership.Roster) uint64 {
	return uint64(len(roster.Changes) + len(roster.EpochCertificates))
}

// serveProof answers the request of run. The response is empty if the peer is a member and knows as much.
func (f *rosterFollower) serveProof(_ context.Context, peer uint32, request []byte) ([]byte, error) {
	if len(request) != 8 {
		return nil, fmt.Errorf("membership request has %d bytes, expected 8", len(request))
	}
	roster := f.replica.roster.Load()
	members, err := roster.ListMembers()
	if err != nil || binary.BigEndian.Uint64(request) >= countRosterEntries(roster) && members[peer].Role != membership.Removed {
		return nil, err
	}
	return f.GetIntroduction(), nil
}

// NeedsIntroduction implements relay.Introducer. A replica with a fresh root has executed every change.
func (f *rosterFollower) NeedsIntroduction() bool {
	return f.replica.condition.Load().state != api.Stopped && f.replica.CheckReady() != nil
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
	isExtended, err := r.extendRoster(proven.Changes, proven.Metadata.Transitions)
	if isExtended && err == nil {
		r.logger.Info("learned of membership changes from a proof", "changes", len(proven.Changes), "height", proven.Metadata.Position.Height)
		err = r.updatePeers(r.roster.Load().GetSettledChangeCount())
	}
	if err != nil {
		r.logger.Warn("cannot update the roster", "error", err)
	} else if isFromPeer && proven.ShowsRemoval(roster.Genesis, r.config.Index) {
		f.reportRemoval()
	}
}
