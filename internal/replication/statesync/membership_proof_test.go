package statesync

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// proveChanges returns the membership proof of a state with changes, which the voters at signerPositions certify in epoch 0.
func proveChanges(t *testing.T, voters *certificatetest.Voters, changes []membership.Change, signerPositions ...int) []byte {
	state, err := store.Open("", store.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	defer state.Close()
	document, err := membership.EncodeChanges(changes)
	requireNoError(t, err)
	batch := state.NewBatch()
	batch.Tree(api.MembershipTree, trie.Plain).Put([]byte(api.MembershipKey), trie.NewValue(document))
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	position, err := consensus.NewGenesisPosition(consensus.Genesis{Voters: []uint32{0}, Height: testHeight, Timestamp: 1})
	requireNoError(t, err)
	header := certificate.Header{Height: testHeight, Timestamp: 1, StateRoot: snapshot.Root(), NextSignerSetHash: voters.Set.Hash()}
	metadata := &checkpoint.Metadata{Position: position, HeaderHash: header.Hash(), Certificate: voters.Certify(header, signerPositions...)}
	proof, err := EncodeMembershipProof(snapshot, metadata.Encode())
	requireNoError(t, err)
	return proof
}

func TestMembershipProofMustBeCertifiedAndExtendTheRoster(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	genesis, configuration := newGenesis(t, voters), membership.Configuration{Quorum: 3}
	for _, signer := range voters.Set.Signers() {
		identity := membership.Identity{SigningKey: signer.PublicKey, Proof: signer.Proof}
		configuration.Members = append(configuration.Members, membership.Member{Index: signer.Replica, Role: membership.Voter, Identity: identity})
	}
	newRemoval := func(index int) membership.Change {
		member := configuration.Members[index]
		member.Role, member.Endpoint = membership.Removed, ""
		return membership.Change{Member: member, Quorum: 2}
	}
	changes := []membership.Change{newRemoval(3), newRemoval(2)}
	valid, epochEnd := proveChanges(t, voters, changes), voters.Certify(certificate.Header{Height: 1}).Append(nil)
	for name, test := range map[string]struct {
		proof   []byte
		roster  membership.Roster
		isValid bool
	}{
		"valid":                  {valid, membership.Roster{Changes: changes[:1]}, true},
		"too few signers":        {proveChanges(t, voters, changes, 0, 1), membership.Roster{}, false},
		"altered document":       {bytes.Replace(valid, []byte(`"quorum":2`), []byte(`"quorum":3`), 1), membership.Roster{}, false},
		"fewer changes":          {proveChanges(t, voters, changes[:1]), membership.Roster{Changes: changes}, false},
		"other changes":          {valid, membership.Roster{Changes: changes[1:]}, false},
		"keys of an ended epoch": {valid, membership.Roster{Changes: changes[:1], EpochCertificates: [][]byte{epochEnd}}, false},
		"from before a restore":  {valid, membership.Roster{RestoreHeight: testHeight + 1}, false},
	} {
		test.roster.Genesis = configuration
		proven, err := VerifyMembershipProof(test.proof, &test.roster, genesis)
		if (err == nil) != test.isValid {
			t.Errorf("%s: VerifyMembershipProof returned %v", name, err)
		}
		// The removals are only requested, so the old quorum may still need those voters.
		if err == nil && (len(proven.Changes) != len(changes) || proven.ShowsRemoval(configuration, 3)) {
			t.Errorf("%s: the proof has %d changes, and ShowsRemoval is %t", name, len(proven.Changes), proven.ShowsRemoval(configuration, 3))
		}
	}
}
