package cluster

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestAdditionsLeaveSpaceForRemovals(t *testing.T) {
	addition, removal := membership.Change{Member: membership.Member{Role: membership.NonVoter}}, membership.Change{Member: membership.Member{Role: membership.Removed}}
	recorded := []membership.Change{{Member: membership.Member{Endpoint: strings.Repeat("x", trie.MaxPartBytes-reservedDocumentBytes-4000)}}}
	var acceptedCounts []int
	for _, change := range []membership.Change{addition, removal} {
		count := 0
		for ; count < 1000 && checkDocumentSize(recorded, change) == nil; count++ {
			recorded = append(recorded, change)
		}
		acceptedCounts = append(acceptedCounts, count)
	}
	if document, err := membership.EncodeChanges(recorded); err != nil || len(document) > trie.MaxPartBytes || acceptedCounts[0] == 0 || acceptedCounts[1] < 150 {
		t.Errorf("accepted %v additions and removals in %d bytes (%v), expected some and then at least 150 within the limit", acceptedCounts, len(document), err)
	}
}

// 275 epochs of 1,000 voters exceed relay.MaxMessageBytes, and the membership document has space for 700.
func TestChangesOfALargeClusterStayWithinOneMessage(t *testing.T) {
	const voterCount, quorum = 1000, 501
	newMember := func(index uint32, role membership.Role) membership.Member {
		member := membership.Member{Index: index, Role: role, PeerAddress: "replica.example:7001"}
		binary.BigEndian.PutUint32(member.Identity.PeerKey[:], index)
		binary.BigEndian.PutUint32(member.Identity.SigningKey[:], index)
		return member
	}
	roster := membership.Roster{Genesis: membership.Configuration{Quorum: quorum}}
	var changes []membership.Change
	for index := range uint32(voterCount) {
		roster.Genesis.Members = append(roster.Genesis.Members, newMember(index, membership.Voter))
		changes = append(changes, membership.Change{Member: newMember(voterCount+index, membership.NonVoter), Quorum: quorum},
			membership.Change{Member: newMember(voterCount+index, membership.Voter), Quorum: quorum, Replaces: &index})
	}
	removal := membership.Change{Member: newMember(voterCount-1, membership.Removed), Quorum: quorum}
	for replacementCount, expected := range map[int][2]bool{175: {true, true}, 185: {false, true}, 210: {false, false}} {
		roster.Changes = changes[:2*replacementCount]
		if actual := [2]bool{checkChainSize(roster, changes[2*replacementCount]) == nil, checkChainSize(roster, removal) == nil}; actual != expected {
			t.Errorf("after %d replacements, an addition and a removal are accepted: %v, expected %v", replacementCount, actual, expected)
		}
	}
}
