package api

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The Plain tree, and the key of its one leaf, that holds the membership document.
const (
	MembershipTree = "$membership"
	MembershipKey  = "m"
)

// Limits of an EndpointsResponse.
const (
	maxEndpointCount = 1 << 16
	maxEndpointBytes = 2048
)

// EndpointsRequest asks for the proof of the membership document.
type EndpointsRequest struct{ Root RootSelector }

// Append appends the encoding of r.
func (r *EndpointsRequest) Append(destination []byte) []byte {
	return r.Root.append(append(destination, Version))
}

// Decode sets r from data.
func (r *EndpointsRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() { r.Root = readRootSelector(&reader) })
}

// EndpointsResponse lets a client learn of the replicas that have joined or left.
type EndpointsResponse struct {
	// GenesisEndpoints are those of the cluster's first members. They are not proven.
	GenesisEndpoints [][]byte
	// ProofResponse is an encoded ProofResponse, and the rest of the message.
	ProofResponse []byte
}

// Append appends the encoding of r.
func (r *EndpointsResponse) Append(destination []byte) []byte {
	return append(appendList(append(destination, Version), r.GenesisEndpoints), r.ProofResponse...)
}

// Decode sets r from data.
func (r *EndpointsResponse) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.GenesisEndpoints = readList(nil, &reader, "endpoint", maxEndpointCount, maxEndpointBytes)
		r.ProofResponse = reader.ReadBytes(reader.Remaining())
	})
}

// membershipDocument has the keys of the membership document that a client reads.
type membershipDocument struct {
	Changes []struct {
		Member struct {
			Index          uint32
			Role, Endpoint string
		}
		Replaces *uint32
	}
}

// RecordGenesis adds the elements of configured that are in GenesisEndpoints to knownGenesis.
func (r *EndpointsResponse) RecordGenesis(configured []string, knownGenesis map[string]bool) {
	for _, endpoint := range r.GenesisEndpoints {
		if slices.Contains(configured, string(endpoint)) {
			knownGenesis[string(endpoint)] = true
		}
	}
}

// EndpointList is where a client sends its requests, and whose refusals are final.
type EndpointList struct {
	Endpoints []string
	// MemberCount leaves out the replaced genesis members. A change names those only by their indexes, so their endpoints stay.
	// The configured ones may lack them already, so it is at least the number of proven members, and at least 2.
	MemberCount int
	// SoleMember is the proven endpoint of the only member, or empty.
	SoleMember string
}

// ListEndpoints returns configured with the membership changes in proof applied. If no element of
// configured is a member's own endpoint, it names load balancers, and is returned as it is. knownGenesis accumulates the
// elements of configured that any response has had in GenesisEndpoints, so that a false list cannot remove proven endpoints.
func (r *EndpointsResponse) ListEndpoints(proof trie.Reader, configured []string, knownGenesis map[string]bool, voterCount int) (EndpointList, error) {
	r.RecordGenesis(configured, knownGenesis)
	unchanged := EndpointList{Endpoints: configured, MemberCount: len(configured)}
	entries, err := proof.Lookup(nil, MembershipTree, [][]byte{[]byte(MembershipKey)}, trie.AllParts)
	if err != nil || entries[0].Key == nil {
		return unchanged, err
	}
	var document membershipDocument
	if err := json.Unmarshal(entries[0].GetPart(0), &document); err != nil {
		return EndpointList{}, fmt.Errorf("%w: membership document: %w", ErrUnknownVersion, err)
	}
	namesMember := len(knownGenesis) > 0
	endpoints, endpointsByIndex := slices.Clone(configured), map[uint32]string{}
	isNonVoter, replacedGenesisCount := map[uint32]bool{}, 0
	var lastVoter string
	removeMember := func(index uint32) {
		if removed, isProven := endpointsByIndex[index]; isProven {
			endpoints = slices.DeleteFunc(endpoints, func(endpoint string) bool { return endpoint == removed })
		} else {
			replacedGenesisCount++
		}
	}
	for _, change := range document.Changes {
		member := change.Member
		endpointsByIndex[member.Index], namesMember = member.Endpoint, namesMember || slices.Contains(configured, member.Endpoint)
		if change.Replaces != nil {
			removeMember(*change.Replaces)
		}
		if delete(isNonVoter, member.Index); member.Role == "non-voter" {
			isNonVoter[member.Index] = true
		} else if member.Role == "voter" {
			lastVoter = member.Endpoint
		}
		if member.Role == "removed" {
			removeMember(member.Index)
		} else if !slices.Contains(endpoints, member.Endpoint) {
			endpoints = append(endpoints, member.Endpoint)
		}
	}
	if !namesMember || len(endpoints) == 0 {
		return unchanged, nil
	}
	memberCount := max(len(endpoints)-replacedGenesisCount, voterCount+len(isNonVoter))
	list := EndpointList{Endpoints: endpoints, MemberCount: min(len(endpoints), max(memberCount, 2))}
	if memberCount == 1 && slices.Contains(endpoints, lastVoter) {
		list.SoleMember = lastVoter
	}
	return list, nil
}
