// Package statesync copies a certified state into a new store, from peers or from a backup file.
// It trusts no source: the certificate is verified from the genesis signers, the manifest against
// the certified root, and each chunk against the manifest. No header commits to the log position, so
// several voters must confirm it.
package statesync

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Checkpoint is a certified state that a replica has retained for a transfer.
type Checkpoint struct {
	View     *store.View
	Metadata *checkpoint.Metadata
}

// encodeOffer returns what a receiver needs before the first chunk.
func (c Checkpoint) encodeOffer() ([]byte, error) {
	manifest, err := c.View.Manifest()
	if err != nil {
		return nil, err
	}
	return append(codec.AppendPrefixed(nil, c.Metadata.Encode()), manifest...), nil
}

// offer is a verified description of a state.
type offer struct {
	metadata      *checkpoint.Metadata
	manifest      []byte
	chunkRequests [][]byte
}

func verifyOffer(data []byte, genesis *checkpoint.Chain) (*offer, error) {
	reader := codec.NewReader(data)
	encodedMetadata := reader.ReadPrefixed("metadata", len(data))
	manifest := reader.ReadBytes(reader.Remaining())
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("state offer: %w", err)
	}
	metadata, err := checkpoint.DecodeMetadata(encodedMetadata)
	if err != nil {
		return nil, err
	}
	if err := metadata.Verify(genesis); err != nil {
		return nil, err
	}
	requests, err := store.ListChunkRequests(metadata.Certificate.Header.StateRoot, manifest)
	if err != nil {
		return nil, err
	}
	return &offer{metadata, manifest, requests}, nil
}

func (o *offer) newImporter(directory string) (*store.Importer, error) {
	return store.NewImporter(directory, store.Options{}, o.metadata.Certificate.Header.StateRoot, o.manifest)
}
