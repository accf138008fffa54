package statesync

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// A request is its kind, a height as a uvarint, and for a listing or a chunk the store's request. The
// relay's protocol version covers this format.
const (
	// requestHeight asks for the peer's newest certified height, as 8 big-endian bytes. The leader appends a byte.
	requestHeight = iota
	// requestRetain asks the peer to retain the state at a height and the log after it.
	requestRetain
	requestOffer
	// The response to requestChunk or requestListing ends with a byte that is 1 if the peer leads.
	requestChunk
	requestListing
	// requestPosition asks for the encoded consensus position of a height.
	requestPosition
)

func encodeRequest(kind byte, height uint64, chunkRequest []byte) []byte {
	return append(binary.AppendUvarint([]byte{kind}, height), chunkRequest...)
}

// Source is the replica that answers the requests of a state sync.
type Source interface {
	// GetCertifiedHeight returns the newest certified height.
	GetCertifiedHeight() (uint64, error)
	// IsLeader reports whether the replica leads, and so needs its uplink for the blocks.
	IsLeader() bool
	// RetainCheckpoint retains the state at height and the log after it, or extends their retention.
	// A height of 0 selects the newest state, and InitialHeight the initial one.
	// They remain for at least three times RenewalInterval.
	RetainCheckpoint(ctx context.Context, height uint64) (Checkpoint, error)
	// FindPosition returns the position of the block at height in the replica's own log.
	FindPosition(height uint64) (consensus.Position, error)
}

// Serve answers one request of a peer.
func Serve(ctx context.Context, source Source, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	kind, height := reader.ReadCount("request kind", requestPosition), reader.ReadUvarint()
	chunkRequest := reader.ReadBytes(reader.Remaining())
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("state sync request: %w", err)
	}
	if kind == requestHeight {
		height, err := source.GetCertifiedHeight()
		response := binary.BigEndian.AppendUint64(nil, height)
		if source.IsLeader() {
			response = append(response, 1)
		}
		return response, err
	}
	if kind == requestPosition {
		position, err := source.FindPosition(height)
		return position.Encode(), err
	}
	retained, err := source.RetainCheckpoint(ctx, height)
	switch {
	case err != nil || kind == requestRetain:
		return nil, err
	case kind == requestOffer:
		return retained.encodeOffer()
	}
	appendResponse := retained.View.AppendChunk
	if kind == requestListing {
		appendResponse = retained.View.AppendListing
	}
	response, err := appendResponse(nil, chunkRequest)
	if source.IsLeader() {
		return append(response, 1), err
	}
	return append(response, 0), err
}
