// Package statesync brings a store to a certified state: from peers, of which it fetches only the difference, or from a backup file.
// It trusts no source: the certificate is verified from the genesis signers, the manifest against
// the certified root, and each chunk against the manifest. No header commits to the log position, so
// several voters must confirm it.
package statesync

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Checkpoint is a certified state, or the initial one, that a replica has retained for a transfer.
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
	data := codec.AppendPrefixed(nil, c.Metadata.Encode())
	if root := c.View.Root(); c.Metadata.Certificate == nil {
		data = append(data, root[:]...)
	}
	return append(data, manifest...), nil
}

// offer is a verified description of a state.
type offer struct {
	metadata      *checkpoint.Metadata
	root          trie.Hash
	manifest      []byte
	chunkRequests [][]byte
}

// splitOffer returns the unverified metadata at the start of data, and the rest.
func splitOffer(data []byte) (*checkpoint.Metadata, []byte, error) {
	reader := codec.NewReader(data)
	encodedMetadata := reader.ReadPrefixed("metadata", len(data))
	rest := reader.ReadBytes(reader.Remaining())
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("state offer: %w", err)
	}
	metadata, err := checkpoint.DecodeMetadata(encodedMetadata)
	return metadata, rest, err
}

func verifyOffer(data []byte, genesis *checkpoint.Chain) (*offer, error) {
	metadata, manifest, err := splitOffer(data)
	if err != nil {
		return nil, err
	}
	if err := metadata.Verify(genesis); err != nil {
		return nil, err
	}
	return newOffer(metadata, metadata.Certificate.Header.StateRoot, manifest)
}

// newOffer verifies manifest against the trusted root.
func newOffer(metadata *checkpoint.Metadata, root trie.Hash, manifest []byte) (*offer, error) {
	requests, err := store.ListChunkRequests(root, manifest)
	if err != nil {
		return nil, err
	}
	return &offer{metadata, root, manifest, requests}, nil
}

// getRequestHeight returns the height that selects the offered state in a request.
func (o *offer) getRequestHeight() uint64 {
	if o.metadata.Certificate == nil {
		return InitialHeight
	}
	return o.metadata.Position.Height
}

// newImporter takes the CacheBytes with which the store will be opened, if that is known.
func (o *offer) newImporter(directory string, options store.Options) (*store.Importer, error) {
	return store.NewImporter(directory, options, o.root, o.manifest)
}
