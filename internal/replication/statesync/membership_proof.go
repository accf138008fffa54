package statesync

import (
	"bytes"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var membershipKeys = [][]byte{[]byte(api.MembershipKey)}

// MembershipProof is the list of membership changes under a certified root. Its encoding is the
// length-prefixed metadata of that root, and the proof of the membership document.
type MembershipProof struct {
	Metadata *checkpoint.Metadata
	Changes  []membership.Change
}

// EncodeMembershipProof proves the membership document of snapshot, which the caller has pinned. encodedMetadata describes snapshot.
func EncodeMembershipProof(snapshot *store.Snapshot, encodedMetadata []byte) ([]byte, error) {
	var prover store.Prover
	prover.Reset(snapshot)
	if err := prover.Include(api.MembershipTree, membershipKeys, trie.AllParts); err != nil {
		return nil, err
	}
	return prover.AppendProof(codec.AppendPrefixed(nil, encodedMetadata))
}

// VerifyMembershipProof verifies data from the genesis voters of roster. The keys of an epoch that has ended have no
// authority, so the proof must also extend all that roster has: its restore, its changes and its epochs.
func VerifyMembershipProof(data []byte, roster *membership.Roster, genesis *checkpoint.Chain) (*MembershipProof, error) {
	proven, err := decodeMembershipProof(data)
	if err != nil {
		return nil, fmt.Errorf("membership proof: %w", err)
	}
	if err := proven.checkExtends(roster); err != nil {
		return nil, fmt.Errorf("membership proof: %w", err)
	}
	if err := proven.Metadata.Verify(genesis); err != nil {
		return nil, fmt.Errorf("membership proof: %w", err)
	}
	return proven, nil
}

// decodeMembershipProof verifies the changes against the root in the certificate, but no signature.
func decodeMembershipProof(data []byte) (*MembershipProof, error) {
	metadata, encodedProof, err := splitOffer(data)
	if err != nil {
		return nil, err
	}
	if metadata.Certificate == nil {
		return nil, fmt.Errorf("%w: height %d has no certificate", certificate.ErrInvalid, metadata.Position.Height)
	}
	var proof trie.Proof
	if err := proof.Verify(encodedProof, metadata.Certificate.Header.StateRoot); err != nil {
		return nil, err
	}
	entries, err := proof.Lookup(nil, api.MembershipTree, membershipKeys, trie.AllParts)
	if err != nil || entries[0].Key == nil {
		return &MembershipProof{Metadata: metadata}, err
	}
	changes, err := membership.DecodeChanges(bytes.Clone(entries[0].GetPart(0)))
	return &MembershipProof{metadata, changes}, err
}

func (p *MembershipProof) checkExtends(roster *membership.Roster) error {
	known, err := roster.ListTransitions()
	if err != nil {
		return err
	}
	transitions := p.Metadata.Transitions
	if len(p.Changes) < len(roster.Changes) || len(transitions) < len(known) {
		return fmt.Errorf("it has %d changes and %d transitions, expected at least %d and %d", len(p.Changes), len(transitions), len(roster.Changes), len(known))
	}
	for index, change := range roster.Changes {
		if !change.IsEqual(p.Changes[index]) {
			return fmt.Errorf("change %d differs from that in %s", index+1, membership.RosterFileName)
		}
	}
	for epoch, transition := range known {
		if transition.Certificate.Header != transitions[epoch].Certificate.Header {
			return fmt.Errorf("epoch %d ends with another header than in %s", epoch, membership.RosterFileName)
		}
	}
	// The last known transition is also a certificate by the keys of its epoch.
	if header := &p.Metadata.Certificate.Header; header.Epoch < uint64(len(known)) && *header != known[len(known)-1].Certificate.Header {
		return fmt.Errorf("its header has epoch %d, expected at least %d", header.Epoch, len(known))
	}
	return roster.CheckStateHeight(p.Metadata.Position.Height)
}

// ShowsRemoval reports whether the voters that remain after the removal of a replica have certified a block. Only the end of Raft's joint
// configuration is taken on trust, from the position. genesis is the configuration of epoch 0.
func (p *MembershipProof) ShowsRemoval(genesis membership.Configuration, index uint32) bool {
	roster := membership.Roster{Genesis: genesis, Changes: p.Changes}
	for changeIndex, change := range p.Changes {
		if removed, isRemoval := change.GetRemovedIndex(); !isRemoval || removed != index {
			continue
		}
		for epoch, end := range roster.ListEpochEnds() {
			if end.ChangeIndex == changeIndex && p.Metadata.Certificate.Header.Epoch <= uint64(epoch) {
				return false
			}
		}
		active := p.Metadata.Position.Membership
		return active.ChangeCount > uint64(changeIndex) && active.GetMember(index).Role == consensus.RoleNone
	}
	return false
}
