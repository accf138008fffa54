package api_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// documentReader has one leaf, or none if it is empty.
type documentReader struct {
	trie.Reader
	document string
}

func (r documentReader) Lookup(_ []trie.Entry, _ string, keys [][]byte, _ trie.PartMask) ([]trie.Entry, error) {
	if r.document == "" {
		return []trie.Entry{{}}, nil
	}
	return []trie.Entry{{Key: keys[0], Parts: [][]byte{[]byte(r.document)}}}, nil
}

func TestEndpointsFollowOnlyProvenChanges(t *testing.T) {
	const (
		addC     = `{"member":{"index":2,"role":"non-voter","endpoint":"c"}}`
		addD     = `{"member":{"index":3,"role":"non-voter","endpoint":"d"}}`
		removeA  = `{"member":{"index":0,"role":"removed","endpoint":"a"}}`
		cForA    = `{"member":{"index":2,"role":"voter","endpoint":"c"},"replaces":0}`
		dForC    = `{"member":{"index":3,"role":"voter","endpoint":"d"},"replaces":2}`
		addAgain = `{"member":{"index":2,"role":"non-voter","endpoint":"a"}}`
	)
	var response api.EndpointsResponse
	if err := response.Decode((&api.EndpointsResponse{GenesisEndpoints: [][]byte{[]byte("a"), []byte("b")}}).Append(nil)); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		configured, expected string
		changes              []string
	}{
		{"a b", "a b", nil},
		{"a b", "b c", []string{addC, removeA}},
		{"a b", "b a", []string{removeA, addAgain}},
		{"a b", "a b d", []string{addC, cForA, addD, dForC}},
		{"c", "c d", []string{addC, addD}},
		{"a", "a", []string{removeA}},
		{"balancer", "balancer", []string{addC, removeA}},
	} {
		var reader documentReader
		if test.changes != nil {
			reader.document = `{"version":1,"changes":[` + strings.Join(test.changes, ",") + `]}`
		}
		if actual, err := response.ListEndpoints(reader, strings.Fields(test.configured), map[string]bool{}, 2); err != nil || !slices.Equal(actual.Endpoints, strings.Fields(test.expected)) {
			t.Errorf("%q after %v is %q with error %v, expected %q", test.configured, test.changes, actual.Endpoints, err, test.expected)
		}
	}
}

func TestMemberCountLeavesOutReplacedGenesisMembers(t *testing.T) {
	const (
		eForA = `{"member":{"index":4,"role":"non-voter","endpoint":"e"}},{"member":{"index":4,"role":"voter","endpoint":"e"},"replaces":0}`
		addF  = `,{"member":{"index":5,"role":"non-voter","endpoint":"f"}}`
	)
	response := api.EndpointsResponse{GenesisEndpoints: [][]byte{[]byte("b")}}
	for _, test := range []struct {
		configured, changes  string
		voterCount, expected int
		soleMember           string
	}{
		{"a b c d", eForA, 4, 4, ""},
		{"a b c d", eForA, 1, 4, ""},
		{"b c d e", eForA + addF, 4, 5, ""},
		{"b e", eForA, 1, 2, "e"},
		{"b", eForA + addF, 1, 2, ""},
		{"e", eForA, 4, 1, ""},
		{"balancer1 balancer2 balancer3", eForA, 1, 3, ""},
	} {
		reader := documentReader{document: `{"changes":[` + test.changes + `]}`}
		if actual, err := response.ListEndpoints(reader, strings.Fields(test.configured), map[string]bool{}, test.voterCount); err != nil || actual.MemberCount != test.expected || actual.SoleMember != test.soleMember {
			t.Errorf("%+v: the list is %+v with error %v", test, actual, err)
		}
	}
}

func TestFalseGenesisListDoesNotRemoveProvenEndpoints(t *testing.T) {
	reader := documentReader{document: `{"changes":[{"member":{"index":1,"role":"voter","endpoint":"b"},"replaces":0}]}`}
	knownGenesis := map[string]bool{}
	for index, response := range []api.EndpointsResponse{{GenesisEndpoints: [][]byte{[]byte("a")}}, {}} {
		if actual, err := response.ListEndpoints(reader, []string{"a"}, knownGenesis, 1); err != nil || !slices.Equal(actual.Endpoints, []string{"a", "b"}) {
			t.Errorf("response %d gives %q with error %v, expected a and b", index, actual.Endpoints, err)
		}
	}
}
