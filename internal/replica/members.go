package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// removalDelay is how long a removed replica stays connected after the new voters have a certificate.
const removalDelay = 10 * time.Second

var errRemoved = errors.New("the replica was removed from the cluster")

// loadOwnKeys returns the keys in directory, if they are those that roster lists for index.
func loadOwnKeys(directory string, roster *membership.Roster, index uint32) (*membership.Keys, error) {
	members, err := roster.ListMembers()
	if err != nil {
		return nil, err
	}
	if int(index) >= len(members) {
		return nil, fmt.Errorf("index is %d, but %s lists %d replicas", index, membership.RosterFileName, len(members))
	}
	keys, err := membership.LoadKeys(directory)
	if errors.Is(err, os.ErrNotExist) && members[index].Role == membership.Removed {
		return nil, errRemoved
	}
	if err != nil {
		return nil, err
	}
	if !keys.Matches(members[index].Identity) {
		return nil, fmt.Errorf("%s does not hold the keys that %s lists for replica %d", membership.KeyFileName, membership.RosterFileName, index)
	}
	return keys, nil
}

// listPeers returns the members that may connect. A removed member is among them until its removal
// has settled, because it may have to sign the last header of its epoch.
func (r *Replica) listPeers(roster *membership.Roster) ([]relay.Peer, error) {
	members, err := roster.ListMembers()
	if err != nil {
		return nil, err
	}
	isUnsettled := map[uint32]bool{}
	for _, change := range roster.Changes[min(r.settledChangeCount, len(roster.Changes)):] {
		if index, isRemoval := change.GetRemovedIndex(); isRemoval {
			isUnsettled[index] = true
		}
	}
	certified := membership.Roster{Genesis: roster.Genesis, Changes: roster.Changes[:roster.GetCertifiedChangeCount()]}
	hasVoted, hasCertifiedVote := roster.GetPastAndPresentVoters(), certified.GetPastAndPresentVoters()
	var peers []relay.Peer
	for _, member := range members {
		if member.Role == membership.Removed && !isUnsettled[member.Index] {
			continue
		}
		peer := relay.Peer{ID: member.Index, Address: member.PeerAddress, PublicKey: member.Identity.PeerKey[:], IsNonVoter: !hasVoted[member.Index]}
		peer.IsPendingVoter = hasVoted[member.Index] && !hasCertifiedVote[member.Index]
		if int(member.Index) < len(r.config.Peers) && r.config.Peers[member.Index] != "" {
			peer.Address = r.config.Peers[member.Index]
		}
		peers = append(peers, peer)
	}
	return peers, nil
}

// listPeerIndexes returns the indexes of the other replicas in listPeers. A member that is being removed may
// be the only one with the last certificate of its epoch, and is a voter until then.
func (r *Replica) listPeerIndexes() []uint32 {
	r.peersMutex.Lock()
	defer r.peersMutex.Unlock()
	peers, _ := r.listPeers(r.roster.Load()) // The roster was validated before it was stored.
	var indexes []uint32
	for _, peer := range peers {
		if peer.ID != r.config.Index {
			indexes = append(indexes, peer.ID)
		}
	}
	return indexes
}

// listSyncSources is listPeerIndexes, without the non-voters if it has a voter. A replica accepts no
// blocks from those, so the log that they retain for it would be of no use.
func (r *Replica) listSyncSources() []uint32 {
	peers, hasVoted := r.listPeerIndexes(), r.roster.Load().GetPastAndPresentVoters()
	voters := slices.DeleteFunc(slices.Clone(peers), func(peer uint32) bool { return !hasVoted[peer] })
	if len(voters) > 0 {
		return voters
	}
	return peers
}

// GetRoster returns the members as far as the replica knows them. The caller must not modify it.
func (r *Replica) GetRoster() *membership.Roster { return r.roster.Load() }

// setChanges takes the membership document of the executed state, and connects to new members.
func (p *pipeline) setChanges(document []byte) (err error) {
	if p.changes, err = membership.DecodeChanges(document); err != nil {
		return err
	}
	return p.updateRoster()
}

// updateRoster saves the changes and the epoch certificates that the roster lacks.
func (p *pipeline) updateRoster() error {
	if isExtended, err := p.replica.extendRoster(p.changes, p.chain.ListTransitions(0)); !isExtended {
		return err
	}
	return p.replica.updatePeers(0)
}

// extendRoster saves what the roster lacks of verified changes and transitions, and reports whether it lacked any.
func (r *Replica) extendRoster(changes []membership.Change, transitions []*certificate.Transition) (bool, error) {
	r.peersMutex.Lock()
	defer r.peersMutex.Unlock()
	roster := *r.roster.Load()
	// The first release's `member add` saves the changes without Replaces.
	sharedCount := min(len(changes), len(roster.Changes))
	if slices.EqualFunc(changes, roster.Changes[:sharedCount], membership.Change.IsEqual) && len(transitions) <= len(roster.EpochCertificates) {
		return false, nil
	}
	roster.Changes = slices.Concat(changes, roster.Changes[sharedCount:])
	roster.AddTransitions(transitions)
	if _, err := roster.ListMembers(); err != nil {
		return false, err
	}
	if err := roster.Save(r.directory); err != nil {
		return false, err
	}
	r.roster.Store(&roster)
	return true, nil
}

// recordGenesis saves the digest of the state at height 0 outside the data directory, so that the replica can
// verify a peer's copy if it loses its disk before any root is certified. At any height, it sets HasRun.
func (r *Replica) recordGenesis(opened *openedStore) error {
	r.peersMutex.Lock()
	defer r.peersMutex.Unlock()
	roster := *r.roster.Load()
	if opened.metadata.Position.Height == 0 && roster.GenesisDigest == nil {
		roster.GenesisDigest = checkpoint.HashInitialState(opened.metadata.Position, opened.Latest().Root())
	} else if roster.HasRun {
		return nil
	}
	roster.HasRun = true
	if err := roster.Save(r.directory); err != nil {
		return err
	}
	r.roster.Store(&roster)
	return nil
}

// updatePeers connects to the members of the roster, of whose changes at least settledCount have settled.
func (r *Replica) updatePeers(settledCount int) error {
	r.peersMutex.Lock()
	defer r.peersMutex.Unlock()
	r.settledChangeCount = max(r.settledChangeCount, settledCount)
	peers, err := r.listPeers(r.roster.Load())
	if err != nil {
		return err
	}
	return r.network.SetPeers(peers)
}

// settleCompletedChanges settles the changes that both the roster and a committed Raft configuration show to be over. An earlier
// release may have recorded the next change during a replacement, whose outgoing voter is needed until the joint configuration ends.
func (r *Replica) settleCompletedChanges(committed consensus.Membership) error {
	completedCount := int(committed.ChangeCount)
	if committed.IsJoint() {
		completedCount--
	}
	return r.updatePeers(min(r.roster.Load().GetSettledChangeCount(), completedCount))
}

// settleChanges disconnects each removed member, at least removalDelay after the voters that
// remain have certified a header.
func (p *pipeline) settleChanges(ctx context.Context) error {
	var activeCount, settledCount uint64
	for sleep(ctx, removalDelay) {
		if settledCount < activeCount {
			settledCount = activeCount
			if err := p.replica.updatePeers(int(settledCount)); err != nil {
				return err
			}
		}
		if root := p.publisher.getCertified(); root != nil && root.Header.Epoch == root.chain.GetSigners().Epoch() && !root.position.Membership.IsJoint() {
			activeCount = root.position.Membership.ChangeCount
		}
	}
	return nil
}

// getConsensusChange returns the change with a sequence number, counted from 1, as consensus sees it.
func (p *pipeline) getConsensusChange(sequence uint64) consensus.Change {
	member := p.changes[sequence-1].Member
	change := consensus.Change{Sequence: sequence, Replica: member.Index, Role: consensus.RoleNone}
	if replaced := p.changes[sequence-1].Replaces; replaced != nil {
		change.IsSwap, change.Replaced = true, *replaced
	}
	switch member.Role {
	case membership.Voter:
		change.Role = consensus.RoleVoter
	case membership.NonVoter:
		change.Role = consensus.RoleNonVoter
	}
	return change
}

// advanceMembership proposes the next change that the admin has requested, or stops the replica once
// its own removal has taken effect.
func (p *pipeline) advanceMembership(ctx context.Context) error {
	activeCount := min(p.position.Membership.ChangeCount, uint64(len(p.changes)))
	for _, change := range p.changes[:activeCount] {
		if index, isRemoval := change.GetRemovedIndex(); isRemoval && index == p.replica.config.Index {
			return p.finishRemoval(ctx)
		}
	}
	if activeCount < uint64(len(p.changes)) {
		p.node.ProposeChange(p.getConsensusChange(activeCount + 1))
	}
	return nil
}

// finishRemoval erases the keys, so that they cannot sign for an old epoch later. It first waits for the
// certificate of a block after the removal. Its signers have stored the epoch's transition, so no crash
// can make them need this replica again. Until then the replica serves that transition, also after a restart.
// If the certificates are of a later epoch than the certifier knows, the rosterFollower erases the keys.
func (p *pipeline) finishRemoval(ctx context.Context) error {
	r := p.replica
	p.publisher.disable(errRemoved.Error()) // It executes no later block, so its clients must turn to another replica now.
	// A replaced voter is in the Raft configuration until the joint configuration ends.
	for p.node.GetStatus().Phase != consensus.PhaseRemoved {
		if !sleep(ctx, consensus.TickInterval) {
			return ctx.Err()
		}
	}
	for removalTimestamp := p.node.GetStatus().Timestamp; r.quorumTimestamp.Load() <= removalTimestamp; {
		if !sleep(ctx, consensus.TickInterval) {
			return ctx.Err()
		}
	}
	return r.eraseKeys(ctx)
}

// eraseKeys returns an error that wraps errRemoved.
func (r *Replica) eraseKeys(ctx context.Context) error {
	if err := errors.Join(os.RemoveAll(filepath.Join(r.directory, membership.KeyFileName)), checkpoint.SyncDirectory(r.directory)); err != nil {
		return fmt.Errorf("%w, but its keys were not erased: %w", errRemoved, err)
	}
	sleep(ctx, removalDelay) // Its peers still route through it.
	return errRemoved
}
