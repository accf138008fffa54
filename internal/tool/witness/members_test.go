package witness_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/witness"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// mockCluster starts with the member "a". Its running replicas all answer a request for the endpoints with response.
type mockCluster struct {
	*history
	running  map[string]*history
	changes  []string
	response api.EndpointsResponse
}

func newMockCluster(t *testing.T) *mockCluster {
	h := newHistory(t, 5)
	return &mockCluster{history: h, running: map[string]*history{"a": h}, response: api.EndpointsResponse{GenesisEndpoints: [][]byte{[]byte("a")}}}
}

// proveChanges returns the root and the proof of a state with the membership changes.
func proveChanges(t *testing.T, changes ...string) (trie.Hash, []byte) {
	key, document := []byte(api.MembershipKey), []byte(`{"changes":[`+strings.Join(changes, ",")+`]}`)
	prover, err := trietest.NewProver(trie.TreeContent{Name: api.MembershipTree, Leaves: []trie.Leaf{{Key: key, Value: trie.NewValue(document)}}})
	requireSuccess(t, err)
	requireSuccess(t, prover.Include(api.MembershipTree, [][]byte{key}, trie.AllParts))
	proof, err := prover.AppendProof(nil)
	requireSuccess(t, err)
	return prover.Root(), proof
}

// replaceMember starts a replica at endpoint in place of the last member, which keeps running.
func (c *mockCluster) replaceMember(endpoint string) {
	c.changes = append(c.changes, fmt.Sprintf(`{"member":{"index":%d,"role":"voter","endpoint":%q},"replaces":%d}`, len(c.changes)+1, endpoint, len(c.changes)))
	root, proof := proveChanges(c.t, c.changes...)
	c.changeVoters(1).next.StateRoot = root
	c.response.ProofResponse = (&api.ProofResponse{Certificate: c.certify(c.next).Append(nil), Proof: proof}).Append(nil)
	c.running[endpoint] = c.addBlocks(1)
}

func (c *mockCluster) newWitness() *witness.Witness {
	post := func(_ context.Context, endpoint, path string, body []byte, decode func([]byte) error) error {
		if c.running[endpoint] == nil {
			return errors.New("connection refused")
		} else if path == api.EndpointsPath {
			return decode(c.response.Append(nil))
		}
		response, err := (&mockReplica{history: c.running[endpoint]}).serve(path, body)
		if err != nil {
			return err
		}
		return decode(response)
	}
	follower := witness.New(post, []string{"a"}, trust.NewEpochChain(certificate.ClusterID{}, c.voters[0].Set), 1)
	follower.FollowMembers()
	return follower
}

func requireEndpoints(t *testing.T, follower *witness.Witness, expected, expectedFailing string) {
	t.Helper()
	failing := strings.Join(slices.Sorted(maps.Keys(requireGapCount(t, follower, 0).Failures)), " ")
	if actual := strings.Join(slices.Sorted(slices.Values(follower.GetEndpoints())), " "); actual != expected || failing != expectedFailing {
		t.Fatalf("the endpoints are %q, of which %q fail, expected %q and %q", actual, failing, expected, expectedFailing)
	}
}

func TestWitnessFollowsReplacedMembersAcrossARestart(t *testing.T) {
	t.Parallel()
	c := newMockCluster(t)
	follower := c.newWitness()
	c.replaceMember("b")
	requireEndpoints(t, follower, "a b", "")
	delete(c.running, "a")
	c.replaceMember("c")
	requireEndpoints(t, follower, "a b c", "a")
	delete(c.running, "b")
	requireEndpoints(t, follower, "a c", "a")

	path := filepath.Join(t.TempDir(), "state.json")
	requireSuccess(t, witness.WriteFile(path, follower.SaveState()))
	state, err := witness.ReadFile(path)
	requireSuccess(t, err)
	restarted := c.newWitness()
	requireSuccess(t, restarted.LoadState(state))
	c.response.GenesisEndpoints = nil // A false list must not hide the new member.
	c.replaceMember("d")
	c.running["d"] = c.fork().addBlocks(3)
	c.addBlocks(9)
	requireFork(t, restarted, c.history, "follows another header")
}

func TestWitnessFollowsOnlyTheNewestProvenMembers(t *testing.T) {
	t.Parallel()
	c := newMockCluster(t)
	follower := c.newWitness()
	c.replaceMember("b")
	requireEndpoints(t, follower, "a b", "")
	root, proof := proveChanges(t, `{"member":{"index":9,"role":"voter","endpoint":"x"}}`)
	certifyRoot := func(epoch, height uint64) *certificate.Certificate {
		return c.certify(certificate.Header{Epoch: epoch, Height: height, StateRoot: root})
	}
	unsigned := c.certify(c.next)
	unsigned.Header.StateRoot = root
	for _, test := range []struct {
		name              string
		certificate       *certificate.Certificate
		expected, failing string
	}{
		{"another root", c.certify(c.next), "a b", ""},
		{"invalid signature", unsigned, "a b", ""},
		{"retired voters", certifyRoot(0, 100), "a b", ""},
		{"lower height", certifyRoot(1, 1), "a b", ""},
		{"valid", certifyRoot(1, 100), "a b x", "x"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c.response.ProofResponse = (&api.ProofResponse{Certificate: test.certificate.Append(nil), Proof: proof}).Append(nil)
			requireEndpoints(t, follower, test.expected, test.failing)
		})
	}
}
