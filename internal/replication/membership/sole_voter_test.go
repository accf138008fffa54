package membership

import (
	"errors"
	"testing"
)

func TestNoChangeEndsAnEpochOfOneVoter(t *testing.T) {
	pair := newGenesis(t)
	sole := Configuration{Quorum: 1, Members: []Member{pair.Members[0], withRole(pair.Members[1], NonVoter), pair.Members[2]}}
	promoted := withRole(pair.Members[2], Voter)
	removal, growth := Change{withRole(pair.Members[1], Removed), 1, nil}, Change{withRole(pair.Members[1], Voter), 2, nil}
	for name, test := range map[string]struct {
		genesis   Configuration
		recorded  []Change
		change    Change
		isRefused bool
	}{
		"promotion":                          {sole, nil, Change{promoted, 2, nil}, true},
		"replacement":                        {sole, nil, Change{promoted, 1, new(uint32(0))}, true},
		"promotion after shrinking":          {pair, []Change{removal}, Change{promoted, 2, nil}, true},
		"replacement after shrinking":        {pair, []Change{removal}, Change{promoted, 1, new(uint32(0))}, true},
		"shrinking":                          {pair, nil, removal, false},
		"addition of a non-voter":            {sole, nil, Change{newMember(t, 3, NonVoter), 1, nil}, false},
		"removal of a non-voter":             {sole, nil, removal, false},
		"promotion after an earlier release": {sole, []Change{growth}, Change{promoted, 2, nil}, false},
	} {
		stored, _ := EncodeChanges(test.recorded)
		request, _ := EncodeChanges([]Change{test.change})
		if _, err := test.genesis.AppendChange(stored, request, false); err != nil {
			t.Errorf("%s: error is %v without keepsSoleVoter, expected nil", name, err)
		}
		var expected error
		if test.isRefused {
			expected = ErrSoleVoterIsPermanent
		}
		if _, err := test.genesis.AppendChange(stored, request, true); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, expected)
		}
	}
}
