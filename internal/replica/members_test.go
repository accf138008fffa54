package replica

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

func TestPromotedPeerIsPendingUntilTheEpochEndIsCertified(t *testing.T) {
	genesis := membership.Configuration{Quorum: 1, Members: []membership.Member{{Index: 0, Role: membership.Voter}, {Index: 1, Role: membership.NonVoter}}}
	promotion := []membership.Change{{Member: membership.Member{Index: 1, Role: membership.Voter}, Quorum: 2}}
	for name, test := range map[string]struct {
		roster                membership.Roster
		isNonVoter, isPending bool
	}{
		"not promoted": {roster: membership.Roster{Genesis: genesis}, isNonVoter: true},
		"promoted":     {roster: membership.Roster{Genesis: genesis, Changes: promotion}, isPending: true},
		"certified":    {roster: membership.Roster{Genesis: genesis, Changes: promotion, EpochCertificates: make([][]byte, 1)}},
	} {
		peers, err := (&Replica{config: &config.Replica{}}).listPeers(&test.roster)
		if err != nil {
			t.Fatal(err)
		}
		if peers[0].IsPendingVoter || peers[1].IsNonVoter != test.isNonVoter || peers[1].IsPendingVoter != test.isPending {
			t.Errorf("%s: the peers are %+v, expected replica 1 with IsNonVoter %t and IsPendingVoter %t", name, peers, test.isNonVoter, test.isPending)
		}
	}
}

func TestVerifiedChangesCorrectTheRoster(t *testing.T) {
	genesis := membership.Configuration{Quorum: 2, Members: []membership.Member{{Index: 0, Role: membership.Voter}, {Index: 1, Role: membership.Voter}, {Index: 2, Role: membership.NonVoter}}}
	promotion := membership.Change{Member: membership.Member{Index: 2, Role: membership.Voter}, Quorum: 2}
	replacement := promotion
	replacement.Replaces = new(uint32)
	r := &Replica{directory: t.TempDir()}
	r.roster.Store(&membership.Roster{Genesis: genesis, Changes: []membership.Change{promotion}})
	for _, expectsSave := range []bool{true, false} {
		isSaved, err := r.extendRoster([]membership.Change{replacement}, nil)
		if changes := r.GetRoster().Changes; err != nil || isSaved != expectsSave || len(changes) != 1 || !changes[0].IsEqual(replacement) {
			t.Fatalf("extendRoster returned %t, %v and left %+v, expected %t and the replacement", isSaved, err, changes, expectsSave)
		}
	}
}
