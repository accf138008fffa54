package server

import (
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func (s *server) handleEndpoints(r *request) error {
	var decoded api.EndpointsRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root = decoded.Root
	root, err := s.selectRoot(r)
	if err != nil {
		return err
	}
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return err
	}
	defer pin.Release()
	var prover store.Prover
	prover.Reset(root.Snapshot)
	if err := prover.Include(api.MembershipTree, [][]byte{[]byte(api.MembershipKey)}, trie.AllParts); err != nil {
		return err
	}
	var proven api.ProofResponse
	if root.Header.Height != decoded.Root.KnownHeight {
		proven.Certificate = root.EncodedCertificate
	}
	response := api.EndpointsResponse{ProofResponse: proven.Append(nil)}
	for _, member := range s.replica.GetRoster().Genesis.Members {
		response.GenesisEndpoints = append(response.GenesisEndpoints, []byte(member.Endpoint))
	}
	r.response.body, err = prover.AppendProof(response.Append(nil))
	return err
}
