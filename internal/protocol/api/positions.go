package api

import (
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// PositionsPath answers the POST of a PositionsRequest with a ProofResponse.
	PositionsPath = "/v1/positions"

	maxAccountBytes = 128
)

// PositionsRequest asks for the proof of all positions of an account; see package write. The proof covers the schema,
// as that of a QueryRequest does.
type PositionsRequest struct {
	Root       RootSelector
	SchemaHash trie.Hash
	Account    string
}

// Append appends the encoding of r.
func (r *PositionsRequest) Append(destination []byte) []byte {
	destination = append(r.Root.append(append(destination, Version)), r.SchemaHash[:]...)
	return codec.AppendPrefixed(destination, r.Account)
}

// Decode sets r from data.
func (r *PositionsRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Root = readRootSelector(&reader)
		reader.ReadInto(r.SchemaHash[:])
		if r.Account = string(reader.ReadPrefixed("account", maxAccountBytes)); r.Account == "" {
			reader.Failf("account is empty, expected a name")
		}
	})
}
