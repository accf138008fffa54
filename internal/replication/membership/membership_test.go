package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func newMember(t testing.TB, index uint32, role Role) Member {
	t.Helper()
	directory := t.TempDir()
	identity, err := CreateKeys(directory)
	if err != nil {
		t.Fatal(err)
	}
	if keys, err := LoadKeys(directory); err != nil || !keys.Matches(identity) {
		t.Fatalf("the saved keys do not match their identity: %v", err)
	}
	return Member{Index: index, Role: role, PeerAddress: fmt.Sprintf("host-%d:7401", index), Identity: identity}
}

func newGenesis(t testing.TB) Configuration {
	return Configuration{Quorum: 2, Members: []Member{newMember(t, 0, Voter), newMember(t, 1, Voter), newMember(t, 2, NonVoter)}}
}

func encodeChange(t testing.TB, member Member, quorum int) []byte {
	t.Helper()
	request, err := EncodeChanges([]Change{{Member: member, Quorum: quorum}})
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func withRole(member Member, role Role) Member {
	member.Role = role
	return member
}

func TestChangesAccumulate(t *testing.T) {
	genesis, added := newGenesis(t), newMember(t, 3, NonVoter)
	var stored []byte
	for _, change := range []Change{{added, 2, nil}, {withRole(added, Voter), 3, nil}, {withRole(genesis.Members[0], Removed), 2, nil}} {
		var err error
		request := encodeChange(t, change.Member, change.Quorum)
		if stored, err = genesis.AppendChange(stored, request, true); err != nil {
			t.Fatal(err)
		}
		if _, err := genesis.AppendChange(stored, request, true); err == nil {
			t.Errorf("change of replica %d to %s was accepted twice", change.Member.Index, change.Member.Role)
		}
	}
	changes, _ := DecodeChanges(stored)
	final, err := genesis.Apply(changes)
	if voters := final.ListIndexes(Voter); err != nil || !slices.Equal(voters, []uint32{1, 3}) || genesis.Members[0].Role != Voter {
		t.Errorf("voters are %v (%v), expected [1 3] and an unchanged genesis", voters, err)
	}
}

func TestInvalidChangesAreRejected(t *testing.T) {
	genesis, added := newGenesis(t), newMember(t, 3, NonVoter)
	reusedKey, wrongProof, withoutPort, movedMember := added, added, added, withRole(genesis.Members[2], Voter)
	reusedKey.Identity.PeerKey = genesis.Members[0].Identity.PeerKey
	wrongProof.Identity.Proof = genesis.Members[0].Identity.Proof
	withoutPort.PeerAddress, movedMember.PeerAddress = "host", "other:1"
	for expectedText, request := range map[string][]byte{
		"does not exist":            encodeChange(t, newMember(t, 4, NonVoter), 2),
		`expected "non-voter"`:      encodeChange(t, withRole(added, Voter), 2),
		"has a key of replica 0":    encodeChange(t, reusedKey, 2),
		"possession":                encodeChange(t, wrongProof, 2),
		"peer address":              encodeChange(t, withoutPort, 2),
		"the voters do not change":  encodeChange(t, added, 1),
		"addresses of replica 2":    encodeChange(t, movedMember, 2),
		`from "voter" to "non-vote`: encodeChange(t, withRole(genesis.Members[0], NonVoter), 1),
		"quorum":                    encodeChange(t, withRole(genesis.Members[2], Voter), 1),
		"has 0 changes":             nil,
		"format version is 2":       []byte(`{"version": 2}`),
	} {
		if _, err := genesis.AppendChange(nil, request, true); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected %q", err, expectedText)
		}
	}
}

func TestReplacementKeepsTheVoterCount(t *testing.T) {
	genesis := newGenesis(t)
	promoted := withRole(genesis.Members[2], Voter)
	next, err := genesis.Apply([]Change{{promoted, 2, new(uint32(0))}})
	if err != nil || !slices.Equal(next.ListIndexes(Voter), []uint32{1, 2}) || next.Members[0].Role != Removed {
		t.Errorf("members are %+v (%v), expected the voters [1 2]", next.Members, err)
	}
	for name, change := range map[string]Change{
		"replaces itself":           {promoted, 2, new(uint32(2))},
		"replaces an unknown index": {promoted, 2, new(uint32(3))},
		"is a removal":              {withRole(promoted, Removed), 1, new(uint32(0))},
		"is an addition":            {newMember(t, 3, NonVoter), 1, new(uint32(0))},
	} {
		if _, err := genesis.Apply([]Change{change}); err == nil || !strings.Contains(err.Error(), "cannot replace") {
			t.Errorf("a change that %s gave the error %v", name, err)
		}
	}
}

func FuzzAppendChange(f *testing.F) {
	genesis := newGenesis(f)
	f.Add(encodeChange(f, newMember(f, 3, NonVoter), 2))
	f.Add(encodeChange(f, withRole(genesis.Members[1], Removed), 1))
	f.Fuzz(func(t *testing.T, request []byte) {
		stored, err := genesis.AppendChange(nil, request, true)
		if err != nil {
			return
		}
		changes, _ := DecodeChanges(stored)
		if next, err := genesis.Apply(changes); err != nil || len(changes) != 1 || len(next.ListIndexes(Voter)) < next.Quorum {
			t.Errorf("accepted document %s does not apply: %v", stored, err)
		}
	})
}
